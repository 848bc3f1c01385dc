"""libpq's connection settings, from a URI, a service file and the environment.

The driver reads only some of them, and passes over the rest in silence, even those that demand a check
of the server. So all are gathered here, and each is handed on, met in another way, or refused.
"""

import configparser
import os
import re
import ssl
from pathlib import Path
from typing import NamedTuple
from urllib.parse import unquote

from enbanc.store.address import split_uri
from enbanc.store.postgres.servers import Unfit
from enbanc.wire.address import is_loopback

_HANDED_ON = {
    *("user", "password", "passfile", "dbname", "options", "krbsrvname", "gsslib"),
    *("sslmode", "sslnegotiation", "sslcert", "sslkey", "sslpassword", "sslrootcert", "sslcrl"),
    *("ssl_min_protocol_version", "ssl_max_protocol_version"),
}
_READ_HERE = {"host", "port", "service", "connect_timeout", "requiressl", "ssl", "promotes"}
_THE_STORES_OWN = {
    *("keepalives", "keepalives_idle", "keepalives_interval", "keepalives_count", "tcp_user_timeout"),
    *("application_name", "fallback_application_name", "client_encoding", "load_balance_hosts"),
}
"""The store sets these for itself. None of them makes a connection safer."""
_ONLY_AT = {
    "channel_binding": ("prefer", "disable"),
    "gssencmode": ("prefer", "disable"),
    "gssdelegation": ("0",),
    "target_session_attrs": ("any", "primary", "read-write", "prefer-standby"),
    "sslcertmode": ("allow",),
    "sslcompression": ("0",),
    "sslsni": ("1",),
    "min_protocol_version": ("3.0",),
    "max_protocol_version": ("3.0", "3.2", "latest"),
    "replication": ("0", "false", "off", "no"),
    **dict.fromkeys(("require_auth", "requirepeer", "hostaddr", "sslcrldir", "sslkeylogfile"), ()),
    **dict.fromkeys(("scram_client_key", "scram_server_key", "oauth_issuer", "oauth_scope"), ()),
    **dict.fromkeys(("oauth_client_id", "oauth_client_secret"), ()),
}
"""What the driver cannot do, with the values that demand nothing of it."""
_KNOWN = _HANDED_ON | _READ_HERE | _THE_STORES_OWN | _ONLY_AT.keys()
_VARIABLES = {
    **{name: f"PG{name.replace('_', '').upper()}" for name in _KNOWN - {"ssl", "promotes"}},
    "dbname": "PGDATABASE",
    "application_name": "PGAPPNAME",
    "connect_timeout": "PGCONNECT_TIMEOUT",
}
_HOST = re.compile(r"(?:\[([^\]]+)\]|([^:]*))(?::([0-9]*))?")
_NOT_A_URI = "the address is not a valid postgresql:// URI: percent-encode the password"
"""It quotes nothing, since any part of a broken address may be a piece of the password."""


class Host(NamedTuple):
    name: str | None
    """A socket's folder if it starts with a slash. None is the driver's default."""
    port: int

    def __str__(self) -> str:
        return f"{self.name or 'localhost'}:{self.port}"


class Settings(NamedTuple):
    hosts: list[Host]
    timeout_s: int
    """0 if none is given."""
    for_driver: dict[str, str]
    promotes: str
    """Which standbys the operator may promote. This one is ours, not libpq's."""
    asks_for_tls: bool
    """By one of the spellings that name no mode. They can only make the default stricter."""

    def insists_on_tls(self, host: Host) -> bool:
        """libpq's default would let anybody on the way to another machine read every prompt."""
        is_here = host.name is None or host.name.startswith("/") or is_loopback(host.name)
        return not is_here and "sslmode" not in self.for_driver

    def for_host(self, host: Host) -> dict[str, str]:
        if not self.insists_on_tls(host):
            return ({"sslmode": "require"} if self.asks_for_tls else {}) | self.for_driver
        own = os.path.expanduser("~/.postgresql/root.crt")
        trusted = own if os.path.exists(own) else _system_authorities()
        return {"sslmode": "verify-full", "sslrootcert": trusted} | self.for_driver


def read(address: str) -> Settings:
    """As in libpq, the URI overrides its service, which overrides the environment."""
    environment = {name: os.environ[each] for name, each in _VARIABLES.items() if each in os.environ}
    given = _of_uri(address)
    service = (environment | given).get("service")
    merged = environment | (_of_service(service) if service else {}) | given
    settings = {name: value for name, value in merged.items() if value}
    for name, value in settings.items():
        if name not in _KNOWN:
            raise Unfit(f"{name} is not a setting of libpq's" if name.isidentifier() else _NOT_A_URI)
        if name in _ONLY_AT and value not in _ONLY_AT[name]:
            where = f" (from {_VARIABLES[name]})" if value == environment.get(name) else ""
            harmless = "".join(f", or give {each}" for each in _ONLY_AT[name][:1])
            raise Unfit(
                f"{name}{where} is not supported: leave it out{harmless}. "
                "To check the server, use sslmode=verify-full"
            )
    if settings.get("sslrootcert") == "system":
        settings |= {"sslrootcert": _system_authorities(), "sslmode": "verify-full"}
    if not (seconds := settings.get("connect_timeout", "0")).isdecimal():
        raise Unfit("connect_timeout must be a whole number of seconds")
    handed_on = {name: value for name, value in settings.items() if name in _HANDED_ON}
    if (promotes := settings.get("promotes", "any")) not in ("any", "synchronous", "none"):
        raise Unfit("promotes must be any, synchronous or none")
    hosts = _hosts(settings.get("host", ""), settings.get("port", ""))
    asks_for_tls = settings.get("requiressl") == "1" or settings.get("ssl") == "true"
    return Settings(hosts, int(seconds), handed_on, promotes, asks_for_tls)


def _system_authorities() -> str:
    paths = ssl.get_default_verify_paths()
    return paths.cafile or paths.openssl_cafile


def _of_uri(address: str) -> dict[str, str]:
    _, login, hosts, path, query = split_uri(address)
    user, _, password = login.removesuffix("@").partition(":")
    names, ports = [], []
    for host in hosts.split(","):
        if not (found := _HOST.fullmatch(host)):
            raise Unfit(_NOT_A_URI)
        names.append(found[1] or found[2])
        ports.append(found[3] or "")
    parts = {"user": user, "password": password, "dbname": path[1:], "host": ",".join(names)}
    given = {name: value for name, value in parts.items() if value}
    if any(ports):
        given["port"] = ",".join(ports)
    for name, equals, value in (pair.partition("=") for pair in query.split("&") if pair):
        if not equals:
            raise Unfit(_NOT_A_URI)
        given[unquote(name)] = value
    return {name: unquote(value) for name, value in given.items()}


def _of_service(service: str) -> dict[str, str]:
    files = [Path(os.environ.get("PGSERVICEFILE") or os.path.expanduser("~/.pg_service.conf"))]
    if folder := os.environ.get("PGSYSCONFDIR"):
        files.append(Path(folder, "pg_service.conf"))
    for file in files:
        services = configparser.ConfigParser(interpolation=None, delimiters="=", strict=False)
        try:
            services.read(file, encoding="utf-8-sig")
        except (configparser.Error, UnicodeDecodeError):  # Its message could quote a password.
            raise Unfit(f"{file} is not a valid service file") from None
        if services.has_section(service):
            return dict(services[service])
    raise Unfit(f"the service {service} is not in {' or '.join(map(str, files))}")


def _hosts(names: str, ports: str) -> list[Host]:
    """Both are lists with commas. One port serves for every host."""
    hosts, numbers = names.split(","), [port or "5432" for port in ports.split(",")]
    if len(numbers) == 1:
        numbers *= len(hosts)
    if len(numbers) != len(hosts) or not all(port.isdecimal() and int(port) < 1 << 16 for port in numbers):
        raise Unfit("port must be one port number, or one for each host")
    return [Host(name or None, int(port)) for name, port in zip(hosts, numbers, strict=True)]
