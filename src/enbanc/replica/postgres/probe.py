"""Looking into a running PostgreSQL."""

import asyncio
import contextlib
from typing import NamedTuple

from enbanc.replica.election.rules import Position
from enbanc.replica.postgres.disk import Disk
from enbanc.replica.postgres.patroni import recess_socket
from enbanc.replica.postgres.programs import ProgramFailed
from enbanc.replica.postgres.settings import NOBODY
from enbanc.store.postgres.servers import LOST, TIMELINE, Connection, dial, glance

_REPLAY_RETRY_S = 0.15
"""Longer than `wal_retrieve_retry_interval`."""
_SETTING_S = 10.0
_CLOSING_S = 10.0
_UNCONFIRMED = "SET synchronous_commit = local"
_NUDGE = "SELECT pg_logical_emit_message(true, 'enbanc', '') WHERE NOT pg_is_in_recovery()"
"""Commits that are already waiting go on only at a standby's next reply, which a write brings at once."""
_DROP_LOST_SLOTS = """SELECT count(pg_drop_replication_slot(slot_name)) FROM pg_replication_slots
    WHERE NOT active AND wal_status = 'lost'"""
_MAKE_SLOT = """SELECT pg_create_physical_replication_slot($1) IS NULL
    WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $1)"""
_GARBLED = """SELECT EXISTS (SELECT FROM pg_file_settings
    WHERE error <> 'setting could not be applied'
    AND concat(sourcefile, error) LIKE '%postgresql.auto.conf%')"""
_WRITERS = """SELECT count({}) FROM pg_stat_activity
    WHERE backend_type = 'client backend' AND backend_xid IS NOT NULL
        AND (application_name <> 'enbanc' OR $1)"""
"""Other programs' writing transactions, or else all."""
_SPARING = 5
"""For so many checkpoints, what calls itself enbanc is taken at its word."""
_CHECKPOINTS, _CHECKPOINT_S = 20, 600.0
_CALLERS = """
    SELECT substring(client_dn, '^/O=(coordinator|gateway)/') AS role,
        backend_start < now() - '1 s'::interval AS stays
    FROM pg_stat_activity JOIN pg_stat_ssl USING (pid)
    WHERE usename = 'enbanc' AND (state = 'active' OR state_change > now() - '1 s'::interval)
"""
"""Gateways and coordinators each ask the primary something four times a second."""
_QUESTION = f"""
    WITH callers AS (SELECT * FROM ({_CALLERS}) AS busy WHERE role IS NOT NULL)
    SELECT NOT standby,
        CASE WHEN standby THEN coalesce((SELECT received_tli FROM pg_stat_wal_receiver
                                         WHERE status = 'streaming'), 0) ELSE {TIMELINE} END,
        (CASE WHEN standby THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END
            - '0/0')::bigint,
        coalesce(pg_last_wal_receive_lsn() - '0/0', 0)::bigint,
        current_setting('primary_conninfo'),
        current_setting('synchronous_standby_names'),
        EXISTS (SELECT FROM pg_stat_activity
                WHERE backend_type = 'startup' AND wait_event = 'RecoveryRetrieveRetryInterval'),
        ARRAY(SELECT DISTINCT role FROM callers),
        ARRAY(SELECT DISTINCT role FROM callers WHERE standby AND stays),
        EXISTS (SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming'),
        ARRAY(SELECT application_name FROM pg_stat_replication)
    FROM pg_is_in_recovery() AS standby
"""


class Reading(NamedTuple):
    primary: bool
    timeline: int
    """That it is writing or receiving, or else 0."""
    lsn: int
    """How far it has written or replayed."""
    received: int
    source: str
    witnesses: str
    idle: bool
    """Whether replay is waiting for a source to come back."""
    callers: list[str]
    seekers: list[str]
    streaming: bool
    """Whether it is taking the log from a primary."""
    followers: list[str]
    """The names of the standbys that are connected to it."""

    @property
    def position(self) -> Position:
        return Position(self.timeline, self.lsn)

    @property
    def flushed(self) -> int:
        return self.lsn if self.primary else max(self.lsn, self.received)

    @property
    def recovering(self) -> bool:
        """Whether it may have yet to replay again what it had before it started."""
        return not (self.primary or self.streaming or self.idle)

    def at_rest_in(self, recess: str, *, unled: bool) -> bool:
        """`unled` says that nothing is left that could make it follow an earlier primary."""
        joined = recess_socket(recess) in self.source or (unled and not self.source)
        return not (self.primary or self.timeline) and self.idle and joined


class End(NamedTuple):
    system: str
    """The database's identifier."""
    replayed: Position
    received: int


class Probe:
    def __init__(self, node: str, disk: Disk, timeout_s: float) -> None:
        self._node = node
        self._disk = disk
        self._timeout_s = timeout_s
        self._connection: Connection = None

    async def read(self) -> Reading | None:
        try:
            self._connection = self._connection or await dial(self._node, self._disk.identity, "postgres")
            return Reading(*await glance(self._connection, _QUESTION, self._timeout_s))
        except LOST:
            self.close()
            return None

    async def final_position(self, recess: str, *, unled: bool) -> End | None:
        """The end of the log, if that can no longer grow in this recess.

        Replay also pauses once when its source goes, before it turns to what is left on the disk.
        So it must be seen at the same place on both sides of one such pause.
        """
        before = await self.read()
        if not (before and before.at_rest_in(recess, unled=unled)) or before.witnesses != NOBODY:
            return None  # a winner must begin with no witnesses
        await asyncio.sleep(_REPLAY_RETRY_S)
        programs, login = self._disk.programs, f"{self._disk.login(self._node)} replication=true"
        try:
            answer = await programs.run(programs.postgres / "psql", "-XAtw", "-c", "IDENTIFY_SYSTEM", login)
        except ProgramFailed:
            return None
        system, timeline, *_ = answer.splitlines()[-1].split("|")
        after = await self.read()
        if not (after and after.at_rest_in(recess, unled=unled) and after.lsn == before.lsn):
            return None
        return End(system, Position(int(timeline), after.lsn), after.received)

    async def stop_confirming(self) -> int | None:
        """Returns a place beyond which this PostgreSQL has confirmed nothing, and never will.

        Its settings must name nobody to follow. Its processes do not all reload at once, so it looks twice.
        """
        quiet = False
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_CLOSING_S):
                while reading := await self.read():
                    if reading.witnesses != NOBODY:
                        quiet = False
                        await self.accept_witnesses(NOBODY)
                    elif not reading.primary and (reading.source or reading.streaming):
                        quiet = False
                        await self.reload()
                    elif quiet:
                        return reading.flushed
                    else:
                        quiet = True
                    await asyncio.sleep(_REPLAY_RETRY_S / 3)
        return None

    async def make_slot(self, name: str) -> None:
        """One whose log is gone may be refused, and its standby may never return, so those are dropped."""
        if await self.read():
            with contextlib.suppress(*LOST):
                await glance(self._connection, _DROP_LOST_SLOTS, _SETTING_S)
                await glance(self._connection, _MAKE_SLOT, _SETTING_S, name)

    async def accept_witnesses(self, witnesses: str) -> None:
        """Sets which standbys may confirm commits. A later reading shows whether it worked."""
        setting = f"ALTER SYSTEM SET synchronous_standby_names = '{witnesses}'"
        await self._tell(setting, "SELECT pg_reload_conf(), pg_sleep(0.02)", _UNCONFIRMED, _NUDGE)

    async def settings_are_garbled(self) -> bool:
        """PostgreSQL then applies no change of any setting."""
        with contextlib.suppress(*LOST):
            return bool(await self.read() and (await glance(self._connection, _GARBLED, self._timeout_s))[0])
        return False

    async def end_lasting_savepoints(self) -> bool:
        """Ends other programs' writing transactions until a checkpoint finds over 64 savepoints in none."""
        ending, everybody = None, asyncio.Event()
        with contextlib.suppress(*LOST, ProgramFailed), contextlib.ExitStack() as stack:
            for tried in range(_CHECKPOINTS):
                await glance(self._connection, "CHECKPOINT", _CHECKPOINT_S)
                if not await self._disk.is_shut_out():
                    break
                if tried == _SPARING:
                    everybody.set()
                if not ending:
                    stack.callback((ending := asyncio.create_task(self._keep_ending(everybody))).cancel)
                await asyncio.sleep(_REPLAY_RETRY_S)
        return bool(ending)

    async def _keep_ending(self, everybody: asyncio.Event) -> None:
        """One may begin again at once."""
        with contextlib.suppress(*LOST), contextlib.ExitStack() as stack:
            stack.callback((usher := await dial(self._node, self._disk.identity, "postgres")).terminate)
            while True:
                await glance(
                    usher, _WRITERS.format("pg_terminate_backend(pid)"), _SETTING_S, everybody.is_set()
                )
                await asyncio.sleep(0.001)

    async def may_have_savepoints(self) -> bool:
        """Whether another program is amid a transaction that has written, or the last checkpoint met many."""
        with contextlib.suppress(*LOST, ProgramFailed):
            if await self.read():
                (outsiders,) = await glance(self._connection, _WRITERS.format("*"), _SETTING_S, False)
                return bool(outsiders) or await self._disk.is_shut_out()
        return False

    async def pad_log(self, size: int) -> None:
        await self._tell(_UNCONFIRMED, f"SELECT pg_logical_emit_message(true, 'enbanc', repeat('x', {size}))")

    async def reload(self) -> None:
        await self._tell("SELECT pg_reload_conf()")

    async def _tell(self, *statements: str) -> None:
        if await self.read():
            with contextlib.suppress(*LOST):
                for statement in statements:
                    await glance(self._connection, statement, _SETTING_S)

    def close(self) -> None:
        if self._connection:
            self._connection.terminate()
            self._connection = None
