"""PostgreSQL's settings. Patroni includes them in its own file, which adds whom to follow."""

import contextlib
from collections.abc import Iterable, Iterator, Mapping
from typing import Literal

from enbanc.replica.config import StoreConfig
from enbanc.replica.postgres.disk import Disk, quoted
from enbanc.store.postgres.servers import NODES_SETTING
from enbanc.wire import address

SHARED = {"max_connections": 400, "max_wal_senders": 10, "max_replication_slots": 32, "wal_keep_size": "1GB"}
"""Patroni insists on setting these. A standby needs the first two at least as high as its primary."""
SCOPE = "store"
"""Patroni's name for the store."""
GUARDED = "enbanc.guarded"
"""While it is on, a change of the schema first checks the catalogue's pages."""

Duty = Literal["primary", "standby", "slow standby"]
_Values = Mapping[str, object]
_OURS = "postgresql.base.conf"
_LOGINS = "logins.conf"
_ACCESS = """
hostssl enbanc enbanc all cert clientname=DN map=enbanc
hostssl all,replication postgres all cert clientname=DN map=enbanc
"""
# The role is the last part of a subject, so nothing in a name can pass for it.
_ROLES = """
enbanc "/,O=(coordinator|gateway|store)$" enbanc
enbanc "/,O=store$" postgres
"""
_CHECKPOINTS: Mapping[Duty, _Values] = {
    # After a loss of power a node replays the log since its last checkpoint, so they are frequent. One
    # counts only once it has ended.
    "primary": {"checkpoint_timeout": "30s", "checkpoint_completion_target": 0.3},
    # Brief, so that a disk that turns slow is seldom in the middle of one.
    "standby": {
        "checkpoint_timeout": "30s",
        "checkpoint_completion_target": 0.1,
        "checkpoint_flush_after": 0,
    },
    # Commits may be waiting for this disk to flush the log, so tables wait until `max_wal_size` is reached.
    "slow standby": {"checkpoint_timeout": "1h", "checkpoint_flush_after": 0, "bgwriter_lru_maxpages": 0},
}


def any_of(count: int, witnesses: Iterable[str]) -> str:
    """A commit waits for the first `count` of these standbys to answer, and so for the nearest."""
    return "ANY {} ({})".format(count, ", ".join(f'"{name}"' for name in sorted(witnesses)))


def slot(witness: str) -> str:
    """PostgreSQL counts connections, and a standby's old one may linger. But only one can use its slot."""
    return witness.replace("-", "_")


NOBODY = any_of(1, ["nobody"])
"""An empty setting would mean that one disk is enough."""


@contextlib.contextmanager
def logins_without_indexes(disk: Disk) -> Iterator[None]:
    """A login looks its role and its database up before it heeds any setting of its own."""
    try:
        disk.write(disk.settings / _LOGINS, "ignore_system_indexes = on\n")
        disk.reload()
        yield
    finally:
        disk.write(disk.settings / _LOGINS, "")
        disk.reload()


class Settings:
    def __init__(self, config: StoreConfig, bind: str, disk: Disk) -> None:
        self.duty: Duty = "standby"
        self.nodes = ""
        self.inspected = False
        self._disk = disk
        self._fixed = SHARED | {
            "include": disk.settings / _LOGINS,
            "listen_addresses": bind,
            "port": address.split(config.node)[1],
            "cluster_name": SCOPE,
            GUARDED: "on" if config.check_pages else "off",
            "restart_after_crash": "off",  # it would take a bad block for the log's end, and write on
            "max_slot_wal_keep_size": SHARED["wal_keep_size"],
            "wal_log_hints": "on",
            "wal_compression": "on",
            "synchronous_standby_names": NOBODY,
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
            "min_wal_size": "256MB",  # spare files of log: making one stops a slow disk for seconds
            "autovacuum_naptime": "10s",
            "unix_socket_directories": "",
            "dynamic_shared_memory_type": "mmap",
            "hba_file": disk.settings / "pg_hba.conf",
            "ident_file": disk.settings / "pg_ident.conf",
            "ssl": "on",
            "ssl_min_protocol_version": "TLSv1.3",
            "ssl_ca_file": disk.identity / "ca.pem",
            "ssl_cert_file": disk.identity / "cert.pem",
            "ssl_key_file": disk.identity / "key.pem",
            "ssl_crl_file": disk.revoked_pem,
            "log_timezone": "UTC",
            "log_checkpoints": "off",
            # The detail of an error and the text of its statement can quote a prompt.
            "log_error_verbosity": "terse",
            "log_min_error_statement": "panic",
        }

    def reset(self) -> None:
        """For a standby that follows nobody."""
        files = {"postgresql.conf": f"include '{_OURS}'\n", "pg_hba.conf": _ACCESS, "pg_ident.conf": _ROLES}
        for name, text in files.items():
            self._disk.write(self._disk.settings / name, text)
        self._disk.write(self._disk.settings / _LOGINS, "")
        self.assume("standby")

    def assume(self, duty: Duty, nodes: str = "", inspected: bool = False) -> None:
        """It takes effect when PostgreSQL next reloads. Clients read `nodes` to follow the members."""
        # A vote waits for replay, but also for the first check, which replay must therefore not cancel.
        delay = {"max_standby_streaming_delay": "500ms" if inspected else "10min"}
        values = {**self._fixed, **_CHECKPOINTS[duty], **delay, NODES_SETTING: nodes}
        text = "".join(f"{name} = {quoted(value)}\n" for name, value in values.items())
        self._disk.write(self._disk.settings / "next.conf", text).replace(self._disk.settings / _OURS)
        self.duty, self.nodes, self.inspected = duty, nodes, inspected
