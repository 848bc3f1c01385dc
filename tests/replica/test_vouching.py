"""The log or the seal that must vouch for `pg_xact` is hard to read."""

import errno
import functools
import json
import os
import shutil
from collections.abc import Sequence
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import AsyncMock, MagicMock

import asyncpg
import pytest
from msgspec.structs import replace

from enbanc.replica.integrity import outcomes, pages
from enbanc.store.postgres.servers import fetch
from tests.replica.test_blank_outcomes import (
    administrator,
    condemned_since,
    flip,
    restartpoint,
    seal_on_trust,
    verified,
)
from tests.replica.test_rejoining import superuser
from tests.replica.trio import Trio, until

FILE = 1 << 24
"""The size of a file of log."""
SEALED = 5 * FILE


class Database:
    """Stands for one with a single commit, which is sealed, and one more file of log."""

    def __init__(self, data: Path) -> None:
        self.data = data
        self.now = {outcomes._WRITTEN: SEALED, outcomes._END: SEALED, outcomes._OLDEST: 3}
        self.errors: list[Exception | None] = []
        self.starts: list[int] = []

    async def ask(self, sql: str, *span: Any) -> Sequence[Any]:
        if sql != outcomes._COMMITS:
            return [(7, 1) if sql == outcomes._HISTORY else (self.now.get(sql),)]
        self.starts.append(span[0])
        if self.errors and (error := self.errors.pop(0)):
            raise error
        if span[0] < SEALED:
            raise asyncpg.UndefinedFileError("requested WAL segment has already been removed")
        return [(span[1] - 8, None, None)]

    async def damage(self) -> str:
        return await outcomes.damage(self.ask, self.data)


@pytest.fixture
async def database(tmp_path: Path) -> Database:
    (tmp_path / "pg_xact").mkdir()
    (tmp_path / "pg_xact/0000").write_bytes(b"\0\1")
    made = Database(tmp_path)
    await seal_on_trust(made.ask, tmp_path)
    made.starts.clear()
    made.now |= {outcomes._WRITTEN: SEALED + FILE, outcomes._END: SEALED + FILE}
    return made


@pytest.mark.parametrize(
    ("code", "words", "verdict"),
    [
        ("XX001", "could not read from log segment 0001, offset 0: read 0 of 8192", "damage"),
        ("58030", "could not read from log segment 0001, offset 0: Input/output error", "damage"),
        ("58030", 'could not open file "pg_wal/0001": Input/output error', "damage"),
        ("XX000", "could not find a valid record after 0/5000000", "damage"),
        ("XX000", "could not read WAL at 0/5000000: invalid magic number", "damage"),
        ("58P01", "could not read WAL at 0/5000000: invalid magic number", "damage"),
        ("42501", "could not read WAL at 0/5000000: invalid magic number", "damage"),
        ("58P01", "requested WAL segment pg_wal/0001 has already been removed", "no evidence"),
        ("XX000", "could not read WAL at 0/5000000", "no evidence"),
        ("XX000", "invalid memory alloc request size 1073741824", "no evidence"),
        ("22023", "cannot accept future end LSN", "no evidence"),
        ("53200", "out of memory", "try again"),
        ("53000", 'could not open file "pg_wal/0001": Too many open files', "try again"),
        ("42501", 'could not open file "pg_wal/0001": Permission denied', "try again"),
    ],
)
async def test_each_error_of_the_reader_of_the_log_has_its_verdict(
    database: Database, code: str, words: str, verdict: str
) -> None:
    database.errors = [error := asyncpg.PostgresError.new({"C": code, "M": words})]
    if verdict == "try again":
        with pytest.raises(type(error)):
            await database.damage()
        assert not code.startswith(pages._BAD_FILES)
    else:
        assert bool(await database.damage()) == (verdict == "damage")
        assert verdict == "damage" or not verified(database.data)


async def test_a_reading_that_replay_cancels_goes_on_where_it_was(database: Database) -> None:
    database.errors = [None, asyncpg.SerializationError("conflict with recovery")] * 8
    flip(database.data, 4, 1)
    assert "pg_xact/0000" in await database.damage()
    assert database.starts.count(SEALED) == 1


@pytest.mark.parametrize("name", outcomes._SEALS)
@pytest.mark.parametrize("wrong", [9 * FILE, FILE], ids=["beyond the log", "before the log"])
@pytest.mark.parametrize("harmed", [False, True])
async def test_a_wrong_place_in_one_seal_does_not_end_the_check(
    database: Database, name: str, wrong: int, harmed: bool
) -> None:
    seal = database.data / name
    seal.write_text(json.dumps(json.loads(seal.read_bytes()) | {"lsn": wrong}))
    flip(database.data, 4, harmed)
    for _ in "a finding must recur", "to count":
        assert bool(await database.damage()) == harmed
    assert harmed or [seal.lsn for seal in outcomes._load(database.data)] == [SEALED + FILE]


@pytest.mark.parametrize("name", [*outcomes._SEALS, "pg_xact/0000"])
@pytest.mark.parametrize("number", [errno.EIO, errno.EMFILE])
async def test_a_file_that_the_disk_cannot_read_is_damage(
    database: Database, monkeypatch: pytest.MonkeyPatch, name: str, number: int
) -> None:
    def read_bytes(path: Path) -> bytes:
        if path == database.data / name:
            raise OSError(number, os.strerror(number))
        with path.open("rb") as file:
            return file.read()

    monkeypatch.setattr(Path, "read_bytes", read_bytes)
    monkeypatch.setattr(pages, "login", AsyncMock(return_value=MagicMock(execute=AsyncMock())))
    monkeypatch.setattr(pages._Inspection, "_ask", database.ask)
    disk: Any = SimpleNamespace(data=database.data)
    if number == errno.EIO:
        assert name in await pages.damage("", disk)
    else:
        with pytest.raises(OSError, match="Too many"):
            await pages.damage("", disk)


@pytest.mark.heavy
@pytest.mark.parametrize("size", [0, FILE // 2])
async def test_a_node_whose_old_log_is_cut_short_is_condemned(trio: Trio, size: int) -> None:
    """Recovery does not read that file, which is before the last checkpoint."""
    primary, victim, _ = await trio.healthy()
    data = trio.folder(victim) / "postgres"
    await until((data / "enbanc_outcomes").exists)
    earlier = (data / "enbanc_outcomes").read_bytes()
    async with superuser(trio, primary) as admin:
        await admin.execute("SELECT pg_switch_wal()")
        await admin.execute(
            "SELECT pg_logical_emit_message(true, '', repeat('x', 200000)) FROM generate_series(1, 50)"
        )
        file = await admin.fetchval("SELECT pg_walfile_name(pg_switch_wal())")
        await admin.execute("SELECT txid_current()")
    await restartpoint(trio, primary, victim)
    trio.kill(victim)
    for name in outcomes._SEALS:  # in case a check has come between
        (data / name).write_bytes(earlier)
    os.truncate(data / "pg_wal" / file, size)
    since = [len(trio.log(index)) for index in range(3)]
    trio.start(victim)
    await trio.healthy()
    assert condemned_since(trio, since) == [victim]


@pytest.mark.heavy
async def test_a_record_that_ends_in_a_later_timelines_file_hides_no_wrong_outcome(
    trio: Trio, tmp_path: Path
) -> None:
    """That timeline began in the second file, and has since ended in a third.

    The log can be read across that record, but PostgreSQL cannot begin at it.
    """
    primary, *_ = await trio.healthy()
    admin = await administrator(trio, primary)
    await admin.execute("SELECT txid_current(); SELECT pg_switch_wal()")
    emit = "SELECT (pg_logical_emit_message(true, '', repeat('x', $1)) - '0/0')::bigint"
    start = place = await admin.fetchval(emit, 1)
    while place % FILE < FILE - 1_000_000:
        start, place = place, await admin.fetchval(emit, 200_000)
    # Each is longer than a step, so one of the steps ends with the first, which crosses the boundary.
    two = "SELECT pg_logical_emit_message(true, '', repeat('x', 1200000)) FROM generate_series(1, 2)"
    await admin.execute(two)
    crossing = await admin.fetchval(
        """SELECT (start_lsn - '0/0')::bigint FROM pg_get_wal_records_info($1, pg_current_wal_flush_lsn())
        WHERE record_length > 1000000 LIMIT 1""",
        place,
    )
    xid = await admin.fetchval("SELECT txid_current()")
    admin.terminate()
    for _ in range(2):
        trio.stop(primary)
        await trio.wait_for(lambda roles: "primary" in roles)
        trio.start(primary)
        primary, *_ = await trio.healthy()
        async with superuser(trio, primary) as leader:
            await leader.execute("SELECT txid_current(); SELECT pg_switch_wal(); SELECT txid_current()")
    admin = await administrator(trio, primary)
    ask = functools.partial(fetch, admin)
    [(end,)] = await ask(outcomes._END)
    assert xid in (await outcomes._commits(ask, start, end) or ())
    await admin.execute("CHECKPOINT")
    data = trio.folder(primary) / "postgres"
    shutil.copytree(data / "pg_xact", tmp_path / "pg_xact")
    (tmp_path / "pg_wal").symlink_to(data / "pg_wal")
    theirs = outcomes.latest(data)
    assert theirs
    outcomes._save(tmp_path, replace(theirs, lsn=crossing))
    flip(tmp_path, xid, 1)
    assert await outcomes.damage(ask, tmp_path) or not verified(tmp_path)
    assert "pg_xact/0000" in await outcomes.compare(ask, tmp_path, [theirs])
    admin.terminate()
