"""Patroni's configuration. It starts, promotes, demotes and rewinds PostgreSQL, but never picks a primary."""

import json
import shlex
import sys

from enbanc.replica.config import Port, StoreConfig, endpoint
from enbanc.replica.disk import Disk
from enbanc.replica.programs import Process, Programs
from enbanc.replica.settings import SHARED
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
        "parameters": SHARED,
    },
}


def recess_socket(recess: str) -> str:
    return f"/enbanc-recess-{recess}"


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
            "config_dir": str(disk.settings),
            "bin_dir": str(programs.postgres),
            "bin_name": {"pg_rewind": str(disk.careful_rewind)},
            "pgpass": str(disk.scratch / "pgpass"),
            "authentication": {"superuser": login, "replication": login},
            "pre_promote": shlex.join(["rm", str(disk.permit)]),
        },
    }
    file = disk.write("patroni.yaml", json.dumps(settings, indent=2, ensure_ascii=False))
    return programs.start(sys.executable, "-m", "patroni", file)
