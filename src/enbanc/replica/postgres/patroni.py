"""Patroni's configuration. It promotes PostgreSQL and says whom to follow, but never elects or recovers."""

import json
import shlex
import sys

from enbanc.replica.config import Port, StoreConfig, endpoint, member_name
from enbanc.replica.postgres import relay
from enbanc.replica.postgres.disk import Disk
from enbanc.replica.postgres.programs import Process
from enbanc.replica.postgres.settings import SCOPE, SHARED, slot
from enbanc.wire.identity.certificates import Root

_NAMESPACE = "/enbanc"
KEYS = f"{_NAMESPACE}/{SCOPE}"
RECESS = "recess"
"""The member that holds the leader key between primaries."""
_SETTINGS = "patroni.yaml"
# Patroni has no setting for these. Only an election may write the leader key, but a deposed primary would
# take a vacant one, either outright or in tying it to its lease. A standby confirms under its disk's name.
# Where Patroni would stop, recover or rewind PostgreSQL, it leaves that to the keeper. Only if the keeper is
# frozen does it still stop a primary.
_LAUNCH = """
import contextlib, logging, os, sys, time
from unittest.mock import ANY, patch
import patroni.__main__, patroni.api, patroni.config, patroni.ha, patroni.validator
from patroni.dcs.etcd3 import Etcd3, Etcd3Client
from patroni.postgresql import Postgresql
from patroni.postgresql.config import ConfigHandler
from patroni.postgresql.rewind import Rewind
renew, link, name = Etcd3._update_leader, ConfigHandler.primary_conninfo_params, os.environ["WITNESS"]
patch.multiple(
    Etcd3,
    attempt_to_acquire_leader=lambda self: False,
    take_leader=lambda self: False,
    _update_leader=lambda self, leader: renew(self, leader._replace(session=ANY)),
).start()
logging.getLogger(Etcd3.__module__).addFilter(lambda said: "not owner of the lease" not in str(said.msg))
recovery, start, recover = ConfigHandler.build_recovery_params, Postgresql.start, patroni.ha.Ha.recover
first_start, stop = os.environ["FIRST_START"], Postgresql.stop
def resign(wish, then=int):
    try:
        os.symlink(wish, os.environ["WISH"])
        time.sleep(2)
        then()
    finally:
        os._exit(0)
def through_slot(*a):
    if "primary_conninfo" in (found := recovery(*a)):
        found["primary_slot_name"] = os.environ["SLOT"]
    return found
def start_once(*a, **k):
    try:
        os.remove(first_start)
    except OSError:
        os._exit(0)
    return start(*a, **k)
patch.multiple(
    ConfigHandler,
    primary_conninfo_params=lambda *a: (found := link(*a)) and dict(found, application_name=name),
    build_recovery_params=through_slot,
).start()
patch.multiple(
    Postgresql,
    start=start_once,
    stop=lambda self, mode="fast", *a, **k: resign(mode, lambda: stop(self, mode, *a, **k)),
).start()
patch.multiple(
    Rewind, execute=lambda self, leader: leader.checkpoint_after_promote is not False and resign("rewind")
).start()
patch.multiple(
    patroni.ha.Ha,
    recover=lambda self: recover(self) if os.path.exists(first_start) else os._exit(0),
    _handle_crash_recovery=lambda self: None,
    _sync_replication_slots=lambda *a: [],
).start()
def assume_version(self, *a, **k):  # A cluster that is just founded gives none, and then 3.0.
    self.version_prefix, self._cluster_version = "/v3", (3, 4, 0)
patch.multiple(Etcd3Client, _ensure_version_prefix=assume_version).start()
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
    name = disk.witness(member_name(index))
    env = {"WITNESS": name, "SLOT": slot(name), "FIRST_START": str(disk.first_start), "WISH": str(disk.wish)}
    return disk.programs.start(sys.executable, "-c", _LAUNCH, disk.run / _SETTINGS, env=env)


def wish(disk: Disk) -> str:
    """What Patroni has left to the keeper, if anything: a "rewind", or a stop in a mode of `pg_ctl`."""
    return str(disk.wish.readlink()) if disk.wish.is_symlink() else ""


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
            "pgpass": str(disk.scratch / "pgpass"),
            "authentication": {"superuser": login, "replication": login},
            "pre_promote": shlex.join(["rm", str(disk.permit)]),
        },
    }
    disk.write("patroni.new", json.dumps(settings, indent=2, ensure_ascii=False)).replace(
        disk.run / _SETTINGS
    )
