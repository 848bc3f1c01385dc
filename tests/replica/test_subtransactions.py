"""enbanc makes no subtransactions in PostgreSQL, but another client of its database may."""

import asyncio
import contextlib
import os
import re
import subprocess
from pathlib import Path
from unittest.mock import AsyncMock, MagicMock

import asyncpg
import pytest

from enbanc.replica.election.timelines import file_name
from enbanc.replica.postgres.installed import postgres_for
from enbanc.replica.postgres.savepoints import shut_out
from enbanc.store.postgres.servers import LOST, dial
from tests.replica.load import loaded
from tests.replica.test_blank_outcomes import administrator, condemned_since, reports, restartpoint
from tests.replica.test_rejoining import superuser
from tests.replica.trio import Trio


def put_a_blank_file_first(log: Path) -> None:
    """A spare for later log, which the folder lists before every used file, if its order allows that."""
    files = [path for path in log.iterdir() if len(path.name) == 24]
    for later in range(1 << 20, 1 << 20 | 2000):
        (spare := log / file_name(int(max(files).name[:8], 16), later << 24)).touch(0o600)
        if next(path for path in log.iterdir() if len(path.name) == 24) == spare:
            os.truncate(spare, 1 << 24)
            os.chown(spare, log.stat().st_uid, -1)
            return
        spare.unlink()


@pytest.mark.parametrize(("listed", "shut"), [("; subxid overflowed", True), ("", False)])
async def test_the_start_of_a_checkpoint_is_no_list_of_transactions(
    tmp_path: Path, listed: str, shut: bool
) -> None:
    """PostgreSQL 17 and later log it."""
    records = (
        "CHECKPOINT_REDO wal_level replica",
        f"RUNNING_XACTS nextXid 9{listed}",
        "CHECKPOINT_ONLINE redo 0/1;",
    )
    dump = "".join(f"rmgr: XLOG lsn: 0/1, prev 0/0, desc: {record}\n" for record in records)
    programs = MagicMock(run=AsyncMock(return_value=dump))
    assert await shut_out(programs, tmp_path, "REDO location: 0/1\ncheckpoint's TimeLineID: 1") == shut


@pytest.mark.heavy
@pytest.mark.parametrize("savepoints", [64, 70])
async def test_the_store_opens_after_a_power_cut_amid_savepoints(trio: Trio, savepoints: int) -> None:
    """On all three nodes the last checkpoint has met them, and the last without them is files of log away."""
    await trio.healthy()
    async with loaded(trio.address) as load:
        primary, *standbys = await trio.healthy()
        outsider = await dial(trio.nodes[primary], trio.identity)
        await outsider.execute("CREATE TABLE IF NOT EXISTS marks (n int)")
        await outsider.execute("BEGIN" + "; SAVEPOINT step; INSERT INTO marks VALUES (1)" * savepoints)
        for standby in standbys:
            async with superuser(trio, primary) as admin:
                await admin.execute("SELECT pg_switch_wal()")
            await restartpoint(trio, primary, standby)
        await load.advance()
        trio.kill()
        outsider.terminate()
        for node in range(3):
            put_a_blank_file_first(trio.folder(node) / "postgres/pg_wal")
        trio.start()
        primary, *_ = await trio.healthy()
    owner = await dial(trio.nodes[primary], trio.identity)
    assert await owner.fetchval("SELECT count(*) FROM marks") == 0
    owner.terminate()
    assert condemned_since(trio, [0, 0, 0]) == []


@pytest.mark.heavy
@pytest.mark.xfail(strict=True, raises=asyncpg.CannotConnectNowError, reason="no complete list is left")
async def test_a_database_opens_though_savepoints_have_outlasted_its_log(tmp_path: Path) -> None:
    """A node that does not open cannot vote, and a power cut leaves all three so."""
    with Trio(tmp_path) as trio:
        primary, standby, _ = await trio.healthy()
        with contextlib.ExitStack() as stack:
            stack.callback((outsider := await administrator(trio, primary)).terminate)
            await outsider.execute("CREATE TABLE public.marks (n int)")
            await outsider.execute("BEGIN" + "; SAVEPOINT step; INSERT INTO public.marks VALUES (1)" * 70)
            async with superuser(trio, primary) as admin:
                await admin.execute("SELECT pg_switch_wal()")
                await restartpoint(trio, primary, standby)
                first = await admin.fetchval("SELECT pg_walfile_name(redo_lsn) FROM pg_control_checkpoint()")
            trio.kill()
        for file in (trio.folder(standby) / "postgres/pg_wal").glob("?" * 24):
            if file.name[8:] < first[8:]:
                file.unlink()  # as a gigabyte of writes would
        since = len(trio.log(standby))
        trio.start(standby)
        await trio.logged(standby, "waiting for WAL to become available", since)
        async with superuser(trio, standby):
            pass


@pytest.mark.heavy
@pytest.mark.parametrize("name", ["other", "enbanc"])
async def test_another_programs_savepoints_are_ended_before_they_outlast_the_log(
    trio: Trio, name: str
) -> None:
    """It begins again at once. The log must get a list of transactions from which a node could open."""
    primary, *_ = await trio.healthy()
    begun = asyncio.Event()

    async def persist() -> None:
        while True:
            with contextlib.suppress(*LOST), contextlib.ExitStack() as stack:
                stack.callback((outsider := await administrator(trio, primary)).terminate)
                steps = "; SAVEPOINT step; INSERT INTO public.steps VALUES (1)" * 70
                await outsider.execute(f"SET application_name = {name}; BEGIN{steps}")
                begun.set()
                await outsider.execute("SELECT pg_sleep(3600)")

    def lists() -> list[str]:
        log = trio.folder(primary) / "postgres/pg_wal"
        files = log / first, max(log.glob(first[:8] + "?" * 16))
        command = postgres_for(log.parent) / "pg_waldump", "-r", "Standby", *files
        return re.findall(
            "RUNNING_XACTS.*", subprocess.run(command, capture_output=True, text=True, check=False).stdout
        )

    with contextlib.ExitStack() as stack:
        stack.callback((admin := await administrator(trio, primary)).terminate)
        await admin.execute("CREATE TABLE IF NOT EXISTS public.steps (n int)")
        stack.callback((task := asyncio.create_task(persist())).cancel)
        await begun.wait()
        if name == "enbanc":
            await admin.execute("CHECKPOINT")  # as every 30 s
        await admin.execute("SELECT pg_switch_wal(), txid_current()")
        first = await admin.fetchval("SELECT pg_walfile_name(pg_current_wal_insert_lsn())")
        since = len(trio.log(primary))
        for _ in range(64):
            if "transactions were ended" in trio.log(primary)[since:]:
                break
            with contextlib.suppress(*LOST * (name == "enbanc")):  # It may then be ended too.
                async with superuser(trio, primary) as writer:
                    end = await writer.fetchval("SELECT (pg_switch_wal() - '0/0')::bigint, txid_current()")
                await reports(trio, primary, lambda status, end=end: status.position.lsn >= end)
        await trio.logged(primary, "transactions were ended", since)
        found = await asyncio.to_thread(lists)
        task.cancel()
        await admin.execute(
            "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE relation = 'public.steps'::regclass"
        )
    assert any("subxid ov" not in each for each in found)


@pytest.mark.heavy
@pytest.mark.xfail(strict=True, raises=asyncpg.UndefinedTableError, reason="no archive mends the catalogue")
async def test_a_row_of_the_catalogue_that_every_node_has_lost_comes_back(trio: Trio) -> None:
    """That is what a blank page of it leaves, once the primary has used the page again."""
    await trio.healthy()
    async with loaded(trio.address):
        await trio.archived()
    with contextlib.ExitStack() as stack:
        stack.callback((admin := await administrator(trio, (await trio.healthy())[0])).terminate)
        row = "FROM pg_class WHERE relname = 'rosters'"
        await admin.execute(f"CREATE TEMP TABLE kept AS SELECT * {row}; DELETE {row}")
        try:
            await trio.command("repair", "--store", trio.address)
            await admin.execute("SELECT FROM enbanc.rosters")
        finally:
            await admin.execute(f"INSERT INTO pg_class SELECT * FROM kept WHERE NOT EXISTS (SELECT {row})")


@pytest.mark.heavy
async def test_a_standby_restarts_under_load_after_a_very_large_record(trio: Trio) -> None:
    """Its first check takes longer to read that than replay usually waits for a query."""
    primary, standby, _ = await trio.healthy()

    async def churn() -> None:
        while True:
            await outsider.execute("UPDATE public.counts SET n = n + 1; SELECT pg_sleep(0.01)")

    with contextlib.ExitStack() as stack:
        stack.callback((outsider := await administrator(trio, primary)).terminate)
        await outsider.execute("CREATE TABLE public.counts AS SELECT generate_series(1, 50) AS n")
        await outsider.execute("SELECT pg_logical_emit_message(true, '', repeat('x', 40000000))")
        stack.callback(asyncio.create_task(churn()).cancel)
        trio.kill(standby)
        trio.start(standby)
        assert standby in await trio.healthy()
