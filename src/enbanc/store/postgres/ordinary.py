"""A PostgreSQL that somebody else runs, named by a libpq URI."""

import ssl
from urllib.parse import parse_qsl, quote, urlencode

import asyncpg
import structlog

from enbanc.store.address import split_uri
from enbanc.store.errors import StoreError
from enbanc.store.postgres.servers import Connection, Nodes, Unfit, connect, glance

_CONNECT_S = 10.0
_OURS = {
    *("keepalives", "keepalives_idle", "keepalives_interval", "keepalives_count", "tcp_user_timeout"),
    *("target_session_attrs", "load_balance_hosts", "fallback_application_name"),
}
"""libpq's parameters for what the store decides itself."""
_NOT_IN_THE_DRIVER = ("channel_binding", "gssencmode")
_REFUSALS = (
    asyncpg.InvalidAuthorizationSpecificationError,
    asyncpg.InvalidCatalogNameError,
    asyncpg.InvalidParameterValueError,
    asyncpg.SyntaxOrAccessError,
    ssl.SSLCertVerificationError,
)
_REQUIRED = {
    "fsync": ("on", "a power cut could lose commits"),
    "full_page_writes": ("on", "a power cut could tear pages"),
    "synchronous_commit": ("on", "a crash could lose commits"),
    "server_encoding": ("UTF8", "some text could not be stored"),
}
_SURVEY = f"""SELECT {", ".join(f"current_setting('{name}')" for name in _REQUIRED)},
    current_setting('synchronous_standby_names') = '' AND EXISTS (SELECT FROM pg_stat_replication)"""


class OrdinaryServers(Nodes):
    """Each host of the URI is dialled apart. The driver reads the rest, the environment and `.pgpass`."""

    silence = "the database did not answer"

    def __init__(self, address: str) -> None:
        self._scheme, self._login, hosts, self._path, query = split_uri(address)
        super().__init__(hosts.split(","))
        given = dict(parse_qsl(query.replace("+", "%2B")))
        for name in _NOT_IN_THE_DRIVER:
            if given.pop(name, None) == "require":
                raise Unfit(f"{name}=require is not supported: use sslmode=verify-full")
        if given.get("sslrootcert") == "system":
            paths = ssl.get_default_verify_paths()
            given |= {"sslrootcert": paths.cafile or paths.openssl_cafile, "sslmode": "verify-full"}
        if not (seconds := given.pop("connect_timeout", "0")).isdecimal():
            raise Unfit("connect_timeout must be a whole number of seconds")
        self._timeout_s = int(seconds) or _CONNECT_S
        self._query = urlencode({name: given[name] for name in given.keys() - _OURS}, quote_via=quote)
        self._warned = False

    async def dial(self, node: str) -> Connection:
        uri = f"{self._scheme}://{self._login}{node}{self._path}?{self._query}"
        try:
            # With no host here, the driver may get several from elsewhere, and must choose among them.
            wanted = "any" if node else "primary"
            connection = await connect(dsn=uri, timeout=self._timeout_s, target_session_attrs=wanted)
        except (*_REFUSALS, asyncpg.ClientConfigurationError) as error:
            raise Unfit(f"cannot connect to PostgreSQL: {error}") from None
        except (ValueError, IndexError):  # its message could quote the password
            raise Unfit("the address is not a valid postgresql:// URI: percent-encode the password") from None
        except asyncpg.TargetServerAttributeNotMatched:
            raise StoreError("no host is a primary") from None
        try:
            self._judge(*await glance(connection, _SURVEY, self._timeout_s))
        except BaseException:
            connection.terminate()
            raise
        return connection

    def _judge(self, *survey: object) -> None:
        *settings, only_asynchronous = survey
        for found, (name, (wanted, risk)) in zip(settings, _REQUIRED.items(), strict=True):
            if found != wanted:
                raise Unfit(f"PostgreSQL has {name} = {found}, so {risk}: it must be {wanted}")
        if only_asynchronous and not self._warned:
            self._warned = True
            structlog.get_logger().warning("no standby is synchronous: promoting one can lose commits")
