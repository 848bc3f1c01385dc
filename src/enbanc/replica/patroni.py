"""Patroni's configuration. It starts, promotes, demotes and rewinds PostgreSQL, but never picks a primary."""

import json
import shlex
import sys
from collections.abc import Iterable

from enbanc.replica.config import Port, StoreConfig, endpoint
from enbanc.replica.disk import LIMITS, Disk
from enbanc.replica.programs import Process, Programs
from enbanc.wire.certificates import Root

KEYS = "/enbanc/store"
RECESS = "recess"
"""The member that holds the leader key between primaries."""

SHARED_SETTINGS = {
    "loop_wait": 1,
    "retry_timeout": 3,
    "ttl": 3600,  # terms end by election, not by a lease
    "primary_start_timeout": 0,
    "postgresql": {
        "use_pg_rewind": True,
        "use_slots": False,
        "parameters": LIMITS | {"wal_keep_size": "1GB"},
    },
}

_ACCESS = [
    "hostssl enbanc enbanc all cert clientname=DN map=enbanc",
    "hostssl all,replication postgres all cert clientname=DN map=enbanc",
]
# The role is the last part of a subject, so nothing in a name can pass for it.
_ROLES = [
    'enbanc "/,O=(coordinator|gateway|store)$" enbanc',
    'enbanc "/,O=store$" postgres',
]


def recess_socket(recess: str) -> str:
    return f"/enbanc-recess-{recess}"


def any_one_of(witnesses: Iterable[str]) -> str:
    """The standbys that may confirm a commit. It is never empty, which would mean that one disk is enough."""
    return "ANY 1 ({})".format(", ".join(f'"{name}"' for name in sorted(witnesses) or ["nobody"]))


def recess_member(recess: str) -> dict[str, object]:
    """A leader that does not exist. A standby that follows it shows which recess it has joined."""
    return {"conn_url": "postgres://recess", "conn_kwargs": {"host": recess_socket(recess), "port": 1}}


def start(config: StoreConfig, bind: str, programs: Programs, disk: Disk) -> Process:
    authority, certificate, key = (str(disk.identity / name) for name in ("ca.pem", "cert.pem", "key.pem"))
    login = {
        "username": "postgres",
        "sslmode": "verify-ca",
        "sslrootcert": authority,
        "sslcert": certificate,
        "sslkey": key,
    }
    settings = {
        "namespace": KEYS.rpartition("/")[0],
        "scope": KEYS.rpartition("/")[2],
        "name": config.name,
        "log": {"level": "WARNING", "traceback_level": "DEBUG"},
        "tags": {"nofailover": True},
        "watchdog": {"mode": "off"},
        # Nothing uses the control port, but it cannot be turned off and checks no revocation list.
        # So it is local, and trusts only a root whose key is thrown away.
        "restapi": {
            "listen": "127.0.0.1:0",
            "cafile": str(disk.write("nobody.pem", Root.create("nobody").pem())),
            "certfile": certificate,
            "keyfile": key,
            "verify_client": "required",
        },
        "etcd3": {
            "hosts": [endpoint(config.node, Port.ETCD)],
            "use_proxies": True,  # only this node's member, whose view never goes backwards
            "protocol": "https",
            "cacert": authority,
            "cert": certificate,
            "key": key,
        },
        "postgresql": {
            "listen": endpoint(config.node, Port.POSTGRES, bind),
            "connect_address": config.node,
            "data_dir": str(disk.data),
            "bin_dir": str(programs.postgres),
            "bin_name": {"pg_rewind": str(disk.careful_rewind)},
            "pgpass": str(disk.run / "pgpass"),
            "authentication": {"superuser": login, "replication": login},
            "pre_promote": shlex.join(["rm", str(disk.permit)]),
            "pg_hba": _ACCESS,
            "pg_ident": _ROLES,
            "parameters": _parameters(config)
            | {"ssl": "on", "ssl_ca_file": authority, "ssl_cert_file": certificate, "ssl_key_file": key}
            | {"ssl_crl_file": str(disk.revoked_pem)},
        },
    }
    file = disk.write("patroni.yaml", json.dumps(settings, indent=2, ensure_ascii=False))
    return programs.start(sys.executable, "-m", "patroni", file)


def _parameters(config: StoreConfig) -> dict[str, str | int]:
    return {
        "synchronous_standby_names": any_one_of([]),
        "wal_receiver_status_interval": "1s",
        "wal_retrieve_retry_interval": "100ms",
        "wal_sender_timeout": "10s",
        "wal_receiver_timeout": "5s",
        "tcp_user_timeout": "3s",
        "tcp_keepalives_idle": 5,
        "tcp_keepalives_interval": 1,
        "deadlock_timeout": "100ms",
        "shared_buffers": f"{config.cache_mb}MB",
        "max_wal_size": "1GB",
        "autovacuum_naptime": "10s",
        "unix_socket_directories": "",
        "dynamic_shared_memory_type": "mmap",
        "ssl_min_protocol_version": "TLSv1.3",
        "log_checkpoints": "off",
        # The detail of an error and the text of its statement can quote a prompt.
        "log_error_verbosity": "terse",
        "log_min_error_statement": "panic",
    }
