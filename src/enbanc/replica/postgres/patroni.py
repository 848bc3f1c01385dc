"""Patroni's configuration. It starts, promotes and demotes PostgreSQL, but never elects or rewinds."""

import json
import shlex
import sys

from enbanc.replica.config import Port, StoreConfig, endpoint, member_name
from enbanc.replica.postgres import relay
from enbanc.replica.postgres.disk import Disk
from enbanc.replica.postgres.programs import Process
from enbanc.replica.postgres.settings import SCOPE, SHARED
from enbanc.wire.identity.certificates import Root

_NAMESPACE = "/enbanc"
KEYS = f"{_NAMESPACE}/{SCOPE}"
RECESS = "recess"
"""The member that holds the leader key between primaries."""
_SETTINGS = "patroni.yaml"
# Patroni has no setting for these. Only an election may write the leader key, but a deposed primary would
# take a vacant one, either outright or in tying it to its lease. A standby confirms under its disk's name.
_LAUNCH = """
import logging, os, sys, time
from unittest.mock import ANY, patch
import patroni.__main__, patroni.api, patroni.config, patroni.ha, patroni.validator
from patroni.dcs.etcd3 import Etcd3
from patroni.postgresql.config import ConfigHandler
renew, link, name = Etcd3._update_leader, ConfigHandler.primary_conninfo_params, os.environ["WITNESS"]
patch.multiple(
    Etcd3,
    attempt_to_acquire_leader=lambda self: False,
    take_leader=lambda self: False,
    _update_leader=lambda self, leader: renew(self, leader._replace(session=ANY)),
).start()
logging.getLogger(Etcd3.__module__).addFilter(lambda said: "not owner of the lease" not in str(said.msg))
ConfigHandler.primary_conninfo_params = lambda *a: (found := link(*a)) and {**found, "application_name": name}
while not os.path.exists(sys.argv[1]):
    time.sleep(0.01)
patroni.__main__.main()
"""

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


def relay_name(index: int) -> str:
    """A member that stands for this node's relay. While there is none, Patroni follows the leader."""
    return f"relay-{index}"


def relay_member(disk: Disk) -> dict[str, object]:
    return {"conn_url": "postgres://relay", "conn_kwargs": {"host": str(disk.scratch), "port": relay.PORT}}


def load(index: int, disk: Disk) -> Process:
    """Starts Patroni's imports, which take most of a second. It does nothing else until `release`."""
    (disk.run / _SETTINGS).unlink(missing_ok=True)
    witness = {"WITNESS": disk.witness(member_name(index))}
    return disk.programs.start(sys.executable, "-c", _LAUNCH, disk.run / _SETTINGS, env=witness)


def release(config: StoreConfig, index: int, bind: str, disk: Disk, host: str) -> None:
    """`host` is the node whose etcd it asks. A voter names itself, so its view never goes back."""
    authority, certificate, key = (str(disk.identity / name) for name in ("ca.pem", "cert.pem", "key.pem"))
    login = {
        "username": "postgres",
        "sslmode": "verify-ca",
        "sslrootcert": authority,
        "sslcert": certificate,
        "sslkey": key,
    }
    settings = {
        "namespace": _NAMESPACE,
        "scope": SCOPE,
        "name": member_name(index),
        "log": {"level": "WARNING", "traceback_level": "DEBUG"},
        "tags": {"nofailover": True, "replicatefrom": relay_name(index)},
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
            "hosts": [endpoint(host, Port.ETCD)],
            "use_proxies": True,  # or it would find the others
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
            "bin_dir": str(disk.programs.postgres),
            "bin_name": {"pg_rewind": str(disk.rewind_request)},
            "pgpass": str(disk.scratch / "pgpass"),
            "authentication": {"superuser": login, "replication": login},
            "pre_promote": shlex.join(["rm", str(disk.permit)]),
        },
    }
    disk.write("patroni.new", json.dumps(settings, indent=2, ensure_ascii=False)).replace(
        disk.run / _SETTINGS
    )
