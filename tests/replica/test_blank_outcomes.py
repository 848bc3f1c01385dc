"""One node's record of which transactions committed is damaged."""

import asyncio
import contextlib
import functools
import json
import re
import shutil
import signal
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import asyncpg
import pytest

from enbanc.replica.health.status import Status, survey
from enbanc.replica.integrity import inspector, outcomes, pages
from enbanc.replica.postgres import disk
from enbanc.store import open_store
from enbanc.store.postgres.servers import Connection, connect, dial, fetch, tls
from enbanc.wire import address
from tests.replica.test_copies import disks
from tests.replica.test_pages import overwritten
from tests.replica.test_rejoining import depose, diverge, outrun, replace_disk, superuser
from tests.replica.trio import Trio, until

SECTOR = 2048
"""The transactions whose outcomes take 512 bytes."""


async def burn(trio: Trio, primary: int, until: int) -> None:
    """Commits empty transactions, of which `until` is the last."""
    async with superuser(trio, primary) as admin:
        await admin.execute("SET synchronous_commit = off")
        await admin.execute(f"DO $$ BEGIN WHILE txid_current() < {until} LOOP COMMIT; END LOOP; END $$")


async def next_sector(trio: Trio, primary: int) -> int:
    async with superuser(trio, primary) as admin:
        return int(await admin.fetchval("SELECT txid_current()")) // SECTOR + 1


def flip(data: Path, xid: int, bits: int) -> None:
    file = data / "pg_xact/0000"
    overwritten(xid // 4, bytes([file.read_bytes()[xid // 4] ^ bits << xid % 4 * 2]))(file)


def committed(trio: Trio, node: int, xid: int) -> bool:
    return (trio.folder(node) / "postgres/pg_xact/0000").read_bytes()[xid // 4] >> xid % 4 * 2 & 3 == 1


async def administrator(trio: Trio, node: int, database: str = "enbanc") -> Connection:
    """By default in the database that has the extensions."""
    host, port = address.split(trio.nodes[node])
    ssl = tls(trio.folder(node) / "run/identity")
    return await connect(host=host, port=port, ssl=ssl, user="postgres", database=database, direct_tls=False)


async def restartpoint(trio: Trio, primary: int, standby: int) -> None:
    """Afterwards the standby's files hold every commit so far, and a restart replays none of them."""
    async with superuser(trio, primary) as leader, superuser(trio, standby) as follower, asyncio.timeout(120):
        await leader.execute("CHECKPOINT")
        redo = "SELECT redo_lsn FROM pg_control_checkpoint()"
        wanted = await leader.fetchval(redo)
        while await follower.fetchval(redo) < wanted:
            await follower.execute("CHECKPOINT")


async def reports(trio: Trio, node: int, wanted: Callable[[Status], bool]) -> None:
    async with asyncio.timeout(120):
        while True:
            [status] = await survey([trio.nodes[node]], trio.identity)
            if status and wanted(status):
                return
            await asyncio.sleep(0.1)


async def seal_on_trust(ask: outcomes.Ask, data: Path) -> None:
    outcomes.trust(data)
    assert await outcomes.compare(ask, data, []) == ""
    outcomes.end_trust(data)


def verified(data: Path) -> bool:
    return bool((seal := outcomes.latest(data)) and not seal.doubt)


def stand_in(now: dict[str, int], commits: Callable[..., tuple[Any, ...]] | None = None) -> outcomes.Ask:
    """Answers for PostgreSQL. `commits` takes a span of the log, which by default has none."""

    async def ask(sql: str, *span: int) -> Sequence[Any]:
        if sql == outcomes._COMMITS:
            return [commits(*span) if commits else (None, None, None)]
        return [(7, 1) if sql == outcomes._HISTORY else (now.get(sql),)]

    return ask


def condemned_since(trio: Trio, since: list[int]) -> list[int]:
    return [node for node in range(3) if "the database is damaged" in trio.log(node)[since[node] :]]


@pytest.mark.heavy
async def test_any_changed_outcome_is_found_before_and_after_it_is_sealed(trio: Trio, tmp_path: Path) -> None:
    """On copies of the primary's record, with a seal of their own."""
    primary, *_ = await trio.healthy()
    admin = await administrator(trio, primary)
    check = functools.partial(outcomes.damage, functools.partial(fetch, admin), tmp_path)

    async def checkpoint() -> None:
        await admin.execute("CHECKPOINT")
        await admin.execute("SET synchronous_commit = local")
        shutil.copytree(trio.folder(primary) / "postgres/pg_xact", tmp_path / "pg_xact", dirs_exist_ok=True)

    await admin.execute("CREATE TABLE public.ended (n int)")
    await checkpoint()
    await seal_on_trust(functools.partial(fetch, admin), tmp_path)
    xids = []
    for begin, end in ("BEGIN", "COMMIT"), ("BEGIN", "ROLLBACK"), ("BEGIN; SAVEPOINT inside", "COMMIT"):
        await admin.execute(begin)
        xids.append(await admin.fetchval("INSERT INTO public.ended VALUES (1) RETURNING xmin::text::int"))
        await admin.execute("SELECT pg_logical_emit_message(true, '', repeat('x', 2500000))")
        await admin.execute(end)
    for _ in "named by the log", "sealed":
        await checkpoint()
        for xid in xids:
            flip(tmp_path, xid, 3)
            assert "pg_xact/0000" in await check()
            flip(tmp_path, xid, 3)
        assert await check() == ""
    admin.terminate()


@pytest.mark.heavy
@pytest.mark.parametrize("harm", ["long blank", "short blank", "one bit"])
async def test_the_longest_log_does_not_win_with_blank_outcomes(trio: Trio, harm: str) -> None:
    """One of the transactions wrote a row, which nobody has read."""
    victim, *_ = await trio.healthy()
    owner, table = await dial(trio.nodes[victim], trio.identity), harm.replace(" ", "_")
    await owner.execute(f"CREATE SCHEMA IF NOT EXISTS enbanc; CREATE TABLE {table} (n int)")
    sector = await next_sector(trio, victim)
    await burn(trio, victim, sector * SECTOR)
    xid = await owner.fetchval(f"INSERT INTO {table} VALUES (1) RETURNING xmin::text::int")
    owner.terminate()
    await burn(trio, victim, sector * SECTOR + (SECTOR if harm == "long blank" else 50))
    async with superuser(trio, victim) as admin:
        await admin.execute("CHECKPOINT")
    victim, *_ = await diverge(trio)
    trio.kill()
    if harm == "one bit":
        flip(trio.folder(victim) / "postgres", xid, 1)
    else:
        overwritten(sector * 512, bytes(512))(trio.folder(victim) / "postgres/pg_xact/0000")
    since = [len(trio.log(index)) for index in range(3)]
    trio.start()
    assert (await trio.healthy())[0] != victim
    assert condemned_since(trio, since) == [victim]


@pytest.mark.heavy
@pytest.mark.parametrize("blank", ["in a record", "at the seal"])
async def test_the_longest_log_does_not_win_if_the_log_that_could_expose_it_is_damaged(
    trio: Trio, blank: str
) -> None:
    """Recovery does not read the damaged part, which is before the last checkpoint."""
    victim, *_ = await trio.healthy()
    data = trio.folder(victim) / "postgres"
    await until((seal := data / "enbanc_outcomes").exists)
    earlier = seal.read_bytes()
    async with superuser(trio, victim) as admin:
        xid = await admin.fetchval("SELECT txid_current()")
        place = await admin.fetchval("SELECT pg_logical_emit_message(true, '', repeat('x', 100000))")
        place, size = (place - 50000, 512) if blank == "in a record" else (json.loads(earlier)["lsn"], 8192)
        file, offset = await admin.fetchrow("SELECT * FROM pg_walfile_name_offset($1)", place)
        await admin.execute("CHECKPOINT")
    await outrun(trio, victim)
    trio.kill()
    seal.write_bytes(earlier)  # in case a check has come between
    flip(data, xid, 1)
    of_the_last_timeline = max((data / "pg_wal").glob("?" * 8 + file[8:]))
    overwritten(offset - offset % size, bytes(size))(of_the_last_timeline)
    since = [len(trio.log(index)) for index in range(3)]
    trio.start()
    assert (await trio.healthy())[0] != victim
    assert condemned_since(trio, since) == [victim]


@pytest.mark.heavy
async def test_a_copy_does_not_take_over_a_wrong_outcome(trio: Trio) -> None:
    """The primary writes only its newest page of outcomes again, and this is on an earlier one."""
    primary, standby, _ = await trio.healthy()
    async with superuser(trio, primary) as admin:
        xid = await admin.fetchval("SELECT txid_current()")
        await burn(trio, primary, xid + 16 * SECTOR)
        await admin.execute("CHECKPOINT")
    with contextlib.ExitStack() as stack:  # or the primary's own check might make it a second lost disk
        stack.callback((holder := await administrator(trio, primary)).terminate)
        await holder.execute("BEGIN; LOCK pg_extension")
        flip(trio.folder(primary) / "postgres", xid, 1)
        await replace_disk(trio, standby)
        await until((trio.folder(standby) / "postgres").exists)
    await disks(trio, set())
    for node in standby, primary:
        assert committed(trio, node, xid)


@pytest.mark.heavy
async def test_a_rewind_does_not_take_over_a_wrong_outcome(trio: Trio) -> None:
    """Replay would mend the bit if it began before that commit, so a checkpoint follows it."""
    primary, *_ = await trio.healthy()
    async with superuser(trio, primary) as admin:
        xid = await admin.fetchval("SELECT txid_current()")
    await burn(trio, primary, xid + 16 * SECTOR)
    primary, *standbys = await trio.healthy()
    for standby in standbys:
        await restartpoint(trio, primary, standby)
    former, primary = await depose(trio)
    await reports(trio, primary, lambda status: not status.unchecked)
    since = len(trio.log(former))
    with contextlib.ExitStack() as stack:  # or the primary's own check might come first
        stack.callback((holder := await administrator(trio, primary)).terminate)
        await holder.execute("CHECKPOINT")
        await holder.execute("BEGIN; LOCK pg_extension")
        flip(trio.folder(primary) / "postgres", xid, 1)
        trio.signal(former, signal.SIGCONT)
        await until(lambda: re.search("(rewinding|copying) the database", trio.log(former)[since:]))
        await until(lambda: not (trio.folder(former) / "surplus").exists())
        assert committed(trio, former, xid)
    await disks(trio, set())
    assert "the database is damaged" not in trio.log(former)[since:]
    assert all(committed(trio, node, xid) for node in range(3))


@pytest.mark.heavy
async def test_a_copy_is_checked_though_its_source_has_sealed_again(trio: Trio, tmp_path: Path) -> None:
    """The copy's record is read before the source's next checkpoint and check, and its seal after them."""
    primary, *_ = await trio.healthy()
    admin = await administrator(trio, primary)
    ask, record = functools.partial(fetch, admin), trio.folder(primary) / "postgres/pg_xact"
    source, copy = tmp_path / "source", tmp_path / "copy"
    xid = await admin.fetchval("SELECT txid_current()")
    await admin.execute("CHECKPOINT")
    [(written,)] = await ask(outcomes._WRITTEN)
    shutil.copytree(record, copy / "pg_xact")
    await burn(trio, primary, xid + 16 * SECTOR)
    await admin.execute("CHECKPOINT")
    shutil.copytree(record, source / "pg_xact")
    await seal_on_trust(ask, source)
    await burn(trio, primary, xid + 17 * SECTOR)
    shutil.copy(source / "enbanc_outcomes", copy)
    flip(copy, xid, 1)
    assert "pg_xact/0000" in await outcomes.damage_in_copy(ask, copy, written)
    flip(copy, xid, 1)
    (copy / "pg_xact/0FFF").write_bytes(b"\0\1")  # as if a vacuum had since removed it from the source
    assert await outcomes.damage_in_copy(ask, copy, written) == ""
    (copy / "pg_xact/0FFF").unlink()
    await admin.execute("CHECKPOINT")
    shutil.copytree(record, copy / "pg_xact", dirs_exist_ok=True)  # as replay would leave it
    assert await outcomes.damage(ask, copy) == ""
    assert verified(copy)
    admin.terminate()


@pytest.mark.heavy
async def test_a_standby_that_lacks_the_log_since_its_seal_is_verified_by_anothers(
    trio: Trio, tmp_path: Path
) -> None:
    """A new copy with an older seal stands for one that was not checked, or whose replay lags."""
    primary, standby, _ = await trio.healthy()
    await until((seal := trio.folder(primary) / "postgres/enbanc_outcomes").exists)
    (tmp_path / seal.name).write_bytes(earlier := seal.read_bytes())
    await replace_disk(trio, standby)
    await trio.healthy()
    admin = await administrator(trio, standby)
    shutil.copytree(trio.folder(standby) / "postgres/pg_xact", tmp_path / "pg_xact")
    ask = functools.partial(fetch, admin)
    [(end,)] = await ask(outcomes._END)
    assert await outcomes._commits(ask, json.loads(earlier)["lsn"], end) is None
    assert await outcomes.damage(ask, tmp_path) == ""
    assert not verified(tmp_path)
    theirs = outcomes.latest(trio.folder(standby) / "postgres")
    assert theirs
    assert await outcomes.compare(ask, tmp_path, [theirs]) == ""
    assert verified(tmp_path)
    admin.terminate()


@pytest.mark.heavy
@pytest.mark.parametrize("restarted", [False, True])
async def test_an_old_disk_does_not_win_over_what_a_damaged_standby_had_replayed(
    trio: Trio, restarted: bool
) -> None:
    """Both other nodes come back with old disks, and then with their newer ones."""
    _, victim, _ = await trio.healthy()
    others = sorted({0, 1, 2} - {victim})
    for node in others:
        await trio.healthy()
        trio.snapshot(node)
    async with await open_store(trio.address) as store:
        await store.registry.put("late", b"confirmed")
    if (await trio.healthy())[0] == victim:
        trio.kill(victim)
        await trio.wait_for(lambda roles: "primary" in roles)
        trio.start(victim)
    async with superuser(trio, (await trio.healthy())[0]) as admin:
        lsn = await admin.fetchval("SELECT pg_current_wal_flush_lsn()")
    await reports(trio, victim, lambda status: status.role == "standby" and status.position.lsn >= lsn)
    since = len(trio.log(victim))
    trio.kill(*others)
    (trio.folder(victim) / "postgres/global/pg_control").unlink()
    for node in others:
        trio.folder(node).rename(trio.root / f"newer {node}")
        (trio.root / f"old {node}").rename(trio.folder(node))
    trio.start(*others)
    await until(lambda: re.search("has an old one|copying the database", trio.log(victim)[since:]))
    if restarted:
        trio.kill(victim)
        since = len(trio.log(victim))
        trio.start(victim)
        await until(lambda: re.search("has an old one|copying the database", trio.log(victim)[since:]))
    assert "primary" not in await trio.roles()
    trio.kill(*others)
    for node in others:
        trio.swap_disk(node, "empty")
        (trio.root / f"newer {node}").rename(trio.folder(node))
    trio.start(*others)
    await trio.healthy()
    async with await open_store(trio.address) as store:
        assert await store.registry.get("late")
    assert not list(trio.folder(victim).glob("followed-*"))


@pytest.mark.heavy
async def test_after_a_clean_stop_only_a_damaged_record_is_condemned(trio: Trio) -> None:
    victim, *_ = await trio.healthy()
    await burn(trio, victim, (await next_sector(trio, victim) + 2) * SECTOR)
    for harmed in False, True:
        owner = await dial(trio.nodes[victim], trio.identity)
        xid = await owner.fetchval("SELECT txid_current()")
        owner.terminate()
        since = [len(trio.log(index)) for index in range(3)]
        trio.stop()
        if harmed:
            flip(trio.folder(victim) / "postgres", xid, 1)
        trio.start()
        primary, *_ = await trio.healthy()
        assert condemned_since(trio, since) == [victim] * harmed
        victim = primary


@pytest.mark.heavy
async def test_a_primary_that_stopped_cleanly_and_replays_later_checkpoints_is_sound(trio: Trio) -> None:
    """Its control file moves on with replay, and its `pg_xact` only at its first restartpoint."""
    former, *_ = await trio.healthy()
    since = [len(trio.log(index)) for index in range(3)]
    trio.stop(former)
    primary = (await trio.wait_for(lambda roles: "primary" in roles)).index("primary")
    await burn(trio, primary, (await next_sector(trio, primary) + 2) * SECTOR)
    async with superuser(trio, primary) as admin:
        await admin.execute("CHECKPOINT")
    trio.start(former)
    await trio.healthy()
    for _ in "before its restartpoint", "after it":
        admin = await administrator(trio, former)
        data = trio.folder(former) / "postgres"
        assert await outcomes.damage(functools.partial(fetch, admin), data) == ""
        admin.terminate()
        await restartpoint(trio, primary, former)
    assert condemned_since(trio, since) == []


@pytest.mark.heavy
@pytest.mark.parametrize("extension", ["pg_walinspect", "pageinspect"])
async def test_damage_that_hides_an_extension_does_not_end_the_check(
    trio: Trio, tmp_path: Path, extension: str
) -> None:
    """On a copy of the record. The extension is hidden from this connection alone."""
    primary, standby, _ = await trio.healthy()
    async with superuser(trio, primary) as admin:
        xid = await admin.fetchval("SELECT txid_current()")
    await restartpoint(trio, primary, standby)
    admin = await administrator(trio, standby)
    shutil.copytree(trio.folder(standby) / "postgres/pg_xact", tmp_path / "pg_xact")

    async def ask(sql: str, *values: object) -> Sequence[Any]:
        return (
            [] if "FROM pg_extension" in sql and values == (extension,) else await fetch(admin, sql, *values)
        )

    inspection = pages._Inspection(admin, tmp_path, float)
    inspection._ask = ask  # type: ignore[method-assign]
    await inspection.run()  # as in a database that an earlier release made
    await seal_on_trust(ask, tmp_path)
    flip(tmp_path, xid, 1)
    with pytest.raises(pages._Lost, match="pg_xact"):
        await inspection.run()
    admin.terminate()


@pytest.mark.parametrize("first", [0, 7, 0xFFE, 0xFFF])
@pytest.mark.parametrize("sealed", [False, True])
async def test_only_files_that_a_vacuum_removes_may_be_missing(
    tmp_path: Path, first: int, sealed: bool
) -> None:
    """Three files with one commit each, whose numbers may wrap around. A stand-in answers for PostgreSQL."""
    files = [(first + later) % 0x1000 for later in range(3)]
    xids = [(file << 20) + 4 for file in files]
    now = {outcomes._WRITTEN: 100, outcomes._END: 110, outcomes._OLDEST: xids[0]}

    def commits(start: int, stop: int) -> tuple[Any, ...]:
        return (150, [150] * 3, list(map(str, xids))) if start <= 150 < stop else (None, None, None)

    ask = stand_in(now, commits)
    (tmp_path / "pg_xact").mkdir()
    await seal_on_trust(ask, tmp_path)
    now[outcomes._END] = 210
    assert await outcomes.damage(ask, tmp_path) == ""  # no checkpoint has had to write them yet
    now[outcomes._WRITTEN] = 200
    paths = [tmp_path / f"pg_xact/{file:04X}" for file in files]
    for path in paths:
        path.write_bytes(b"\0\1")
    if sealed:
        assert await outcomes.damage(ask, tmp_path) == ""
    for path in paths:
        path.unlink()
        assert f"pg_xact/{path.name}" in await outcomes.damage(ask, tmp_path)
        path.write_bytes(b"\0\1")
    now[outcomes._OLDEST] = xids[2]
    for path in paths[:2]:
        path.unlink()
    assert await outcomes.damage(ask, tmp_path) == ""


async def test_a_standby_that_has_yet_to_replay_the_extension_need_not_have_it(tmp_path: Path) -> None:
    """A restarted standby can let clients in at an earlier place than it had reached."""
    now = {outcomes._WRITTEN: 100, outcomes._END: 150, outcomes._OLDEST: 3}
    ask = stand_in(now)
    assert not await outcomes.has_begun(ask, tmp_path)
    await seal_on_trust(ask, tmp_path)
    now[outcomes._END] = 120
    assert not await outcomes.has_begun(ask, tmp_path)
    now |= {outcomes._WRITTEN: 200, outcomes._END: 250}
    await outcomes.damage(ask, tmp_path)
    now[outcomes._END] = 220
    assert await outcomes.has_begun(ask, tmp_path)


@pytest.mark.heavy
async def test_a_standby_that_lost_its_newest_file_of_outcomes_is_condemned(
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    """It has nodes of its own, since the other tests expect a single file."""
    with Trio(tmp_path_factory.mktemp("store")) as trio:
        primary, *_ = await trio.healthy()
        await burn(trio, primary, (1 << 20) + SECTOR)
        primary, victim, _ = await trio.healthy()
        await until((trio.folder(victim) / "postgres/enbanc_outcomes").exists)
        await restartpoint(trio, primary, victim)
        trio.kill(victim)
        (trio.folder(victim) / "postgres/pg_xact/0001").unlink()
        trio.start(victim)
        await trio.healthy()
        assert condemned_since(trio, [0, 0, 0]) == [victim]


@pytest.mark.heavy
async def test_a_standby_that_has_yet_to_replay_a_vacuum_again_is_sound(
    tmp_path_factory: pytest.TempPathFactory,
) -> None:
    """The vacuum removed a file of outcomes just before a power cut. Replay is held while it is checked."""
    with Trio(tmp_path_factory.mktemp("store")) as trio:
        primary, *_ = await trio.healthy()
        await burn(trio, primary, (1 << 20) + SECTOR)
        primary, victim, _ = await trio.healthy()
        data = trio.folder(victim) / "postgres"
        await until((seal := data / "enbanc_outcomes").exists)
        earlier = seal.read_bytes()
        async with superuser(trio, primary) as admin:
            await admin.execute("ALTER DATABASE template0 ALLOW_CONNECTIONS true")
            for database in "template0", "template1", "enbanc":
                other = await administrator(trio, primary, database)
                await other.execute("VACUUM FREEZE")
                other.terminate()
            await restartpoint(trio, primary, victim)
            await admin.execute("CREATE TABLE public.last_commit ()")
            await admin.execute("VACUUM (FREEZE, TRUNCATE false)")  # or a restart would open after it
        await until(lambda: not (data / "pg_xact/0000").exists())
        trio.kill()
        seal.write_bytes(earlier)  # in case a check has come between
        with (data / "postgresql.auto.conf").open("a") as settings:
            settings.write("recovery_min_apply_delay = '1h'\n")  # Patroni removes it
        since = len(trio.log(victim))
        trio.start(victim)
        await trio.logged(victim, "ready to accept read-only connections", since)
        async with superuser(trio, victim) as admin, asyncio.timeout(120):
            held = "SELECT FROM pg_stat_activity WHERE wait_event = 'RecoveryApplyDelay'"
            while not await admin.fetch(held):  # noqa: ASYNC110
                await asyncio.sleep(0.02)
        (replay := trio.program(victim, "startup")).suspend()
        trio.start(*{0, 1, 2} - {victim})
        await until(lambda: "disagrees with the log" in trio.log(victim)[since:])
        replay.resume()
        await trio.healthy()
        assert condemned_since(trio, [0, 0, 0]) == []


@pytest.mark.heavy
async def test_a_check_that_replay_ousts_is_no_crash(trio: Trio) -> None:
    """Replay cannot cancel a statement inside a savepoint, so it ends the connection."""
    primary, standby, _ = await trio.healthy()
    writer = await administrator(trio, primary)
    await writer.execute("CREATE TABLE public.contested (n int)")
    await restartpoint(trio, primary, standby)
    reader = await administrator(trio, standby)
    await reader.execute("BEGIN; SELECT FROM public.contested; SAVEPOINT inside")
    reading = asyncio.create_task(reader.execute("SELECT pg_sleep(120)"))
    await writer.execute("SET synchronous_commit = local; DROP TABLE public.contested")
    with pytest.raises(asyncpg.ConnectionDoesNotExistError, match="conflict with recovery") as ousted:
        await reading
    assert not inspector._suggests_a_crash(ousted.value)
    writer.terminate()
    assert inspector._suggests_a_crash(asyncpg.ConnectionDoesNotExistError("connection was closed"))


def test_a_bad_page_in_the_database_that_nodes_log_in_to_is_not_harmless() -> None:
    assert disk._HOLDS_NO_DATA.fullmatch("base/1/1259")
    assert not disk._HOLDS_NO_DATA.fullmatch("base/5/1259")
