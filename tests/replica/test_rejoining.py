"""A former primary comes back, and something else goes wrong before it is a standby."""

import asyncio
import contextlib
import os
import re
import signal

import psutil
import pytest

from enbanc.lab import processes
from enbanc.replica.health.status import survey
from enbanc.store import open_store
from enbanc.store.postgres.servers import LOST, Connection, dial
from enbanc.wire.identity.credentials import Role
from tests.replica.load import loaded
from tests.replica.test_disks import leave_behind
from tests.replica.trio import Trio, until

pytestmark = pytest.mark.heavy


@contextlib.asynccontextmanager
async def superuser(trio: Trio, index: int) -> Connection:
    """Its writes wait for no standby."""
    connection = await dial(trio.nodes[index], trio.issue(Role.STORE, "admin"), "postgres")
    with contextlib.ExitStack() as stack:
        stack.callback(connection.terminate)
        await connection.execute("SET synchronous_commit = local")
        yield connection


def named(trio: Trio, index: int, part_of_command: str) -> list[psutil.Process]:
    found = []
    for process in trio.tree(index):
        with contextlib.suppress(psutil.NoSuchProcess):
            found += [process] * (part_of_command in " ".join(process.cmdline()))
    return found


async def outrun(trio: Trio, primary: int) -> None:
    """Gives the primary some log that no other node has."""
    async with superuser(trio, primary) as admin:
        processes.send(named(trio, primary, "walsender"), signal.SIGSTOP)
        await admin.execute("SELECT pg_logical_emit_message(true, '', repeat('x', 100000)); CHECKPOINT")


async def diverge(trio: Trio) -> tuple[int, ...]:
    """The same for whichever node is primary now. Returns the roles. A busy machine can change them."""
    for _ in range(2):
        roles = await trio.healthy()
        with contextlib.suppress(*LOST):
            await outrun(trio, roles[0])
            return roles
        trio.signal(roles[0], signal.SIGCONT)
    await outrun(trio, (roles := await trio.healthy())[0])
    return roles


async def depose(trio: Trio) -> tuple[int, int]:
    """Leaves the primary frozen and diverged. Returns it and its successor."""
    primary, *_ = await diverge(trio)
    trio.signal(primary, signal.SIGSTOP)
    roles = await trio.wait_for(lambda roles: {"primary", "standby"} <= set(roles))
    return primary, roles.index("primary")


async def hold_rewind(trio: Trio, index: int) -> bool:
    """Stops a rewind halfway, with as much damage as it could have done. False if it rejoined first."""
    since, caught = len(trio.log(index)), False

    def held() -> bool:
        nonlocal caught
        with contextlib.suppress(LookupError, psutil.NoSuchProcess):
            trio.program(index, "bin/pg_rewind -D").suspend()
            (trio.folder(index) / "postgres/global/1260").unlink()
            caught = True
        return caught or "caught up" in trio.log(index)[since:]

    await until(held, 0.002)
    return caught


async def replace_disk(trio: Trio, index: int) -> None:
    trio.kill(index)
    trio.swap_disk(index, "empty")
    trio.start(index)


async def test_one_of_only_two_copies_is_not_rewound(trio: Trio) -> None:
    await trio.healthy()
    async with loaded(trio.address) as load:
        first, second, laggard = await trio.healthy()
        await leave_behind(trio, load, laggard)
        roles = await trio.wait_for(lambda roles: {roles[first], roles[second]} == {"primary", "standby"})
        first, second = sorted((first, second), key=roles.__getitem__)
        await outrun(trio, first)
        trio.signal(first, signal.SIGSTOP)
        since = len(trio.log(laggard))
        trio.drop_intake(laggard)
        await trio.logged(laggard, "enbanc-recess-", since)
        (trio.folder(laggard) / "postgres/pg_wal").chmod(0o500)  # It can vote, but not catch up.
        try:
            await trio.wait_for(lambda roles: roles[second] == "primary")
            trio.signal(laggard, signal.SIGSTOP)
            trio.signal(first, signal.SIGCONT)
            await hold_rewind(trio, first)
            trio.kill(laggard)
        finally:
            (trio.folder(laggard) / "postgres/pg_wal").chmod(0o700)
        await replace_disk(trio, second)
        trio.revive()
        await trio.healthy()


async def test_a_disk_that_is_lost_during_a_rewind_heals_unaided(trio: Trio) -> None:
    await trio.healthy()
    async with loaded(trio.address) as load:
        first, second = await depose(trio)
        await load.advance()
        trio.signal(first, signal.SIGCONT)
        await hold_rewind(trio, first)
        await load.advance()
        trio.kill()
        (trio.folder(second) / "postgres/global/pg_control").write_bytes(b"")
        trio.start()
        await trio.healthy()


async def test_a_power_cut_before_the_rewind_is_no_damage(trio: Trio) -> None:
    await trio.healthy()
    async with loaded(trio.address):
        first, second = await depose(trio)
        trio.kill()
        history = max((trio.folder(second) / "postgres/pg_wal").glob("*.history"))
        # As the former primary would have fetched it, on meeting its successor.
        (trio.folder(first) / "postgres/pg_wal" / history.name).write_bytes(history.read_bytes())
        since = len(trio.log(first))
        trio.swap_disk(second, "empty")
        trio.start()
        await until(lambda: "voted" in (said := trio.log(first)[since:]) or "is damaged" in said)
        assert "is damaged" not in trio.log(first)[since:]
        await trio.healthy()


async def test_a_timeline_that_nobody_followed_keeps_its_number(trio: Trio) -> None:
    """Its disk is away while the others go on, and then it comes back."""
    await trio.healthy()
    async with loaded(trio.address) as load:
        first, *others = await diverge(trio)
        with contextlib.ExitStack() as stack:
            trio.kill()
            for log in (trio.folder(other) / "postgres/pg_wal" for other in others):
                log.chmod(0o500)  # They can vote, but take no new history.
                stack.callback(log.chmod, 0o700)
            for _ in range(2):
                trio.start()
                await trio.wait_for(lambda roles: roles[first] == "primary")
                trio.kill()
        unfollowed = int(max((trio.folder(first) / "postgres/pg_wal").glob("*.history")).stem, 16)
        trio.folder(first).rename(trio.root / f"old {first}")
        trio.start()
        primary, *_ = await trio.healthy()
        assert (await survey(trio.nodes, trio.identity))[primary].position.timeline > unfollowed
        await load.advance()
        trio.kill()
        trio.swap_disk(first, "old")
        trio.start()
        await trio.healthy()


async def test_a_former_primary_whose_log_is_gone_copies_at_once(trio: Trio) -> None:
    first, second = await depose(trio)
    async with superuser(trio, second) as admin:
        await admin.execute("SELECT pg_switch_wal(); CHECKPOINT")
        needed = await admin.fetchval("SELECT pg_walfile_name(redo_lsn) FROM pg_control_checkpoint()")
    async with await open_store(trio.address) as store:
        await store.registry.put("note", note := os.urandom(8))
    await trio.wait_for(lambda roles: "standby" in roles)
    for file in (trio.folder(second) / "postgres/pg_wal").glob("?" * 24):
        if file.name[8:] < needed[8:]:
            file.unlink()  # as a gigabyte of writes would
    trio.signal(first, signal.SIGCONT)
    async with asyncio.timeout(120), await open_store(trio.address) as store:
        await trio.healthy()
        assert await store.registry.get("note") == note


async def test_no_rewind_begins_if_its_source_cannot_make_a_checkpoint(trio: Trio) -> None:
    """pg_rewind would go by an earlier one. A busy machine can choose a copy, which needs one too."""
    first, second = await depose(trio)
    since = len(trio.log(first))
    needed = trio.folder(second) / "postgres/pg_logical/snapshots"
    hidden = needed.rename(trio.root / needed.name)
    try:
        trio.signal(first, signal.SIGCONT)
        await until(lambda: re.search("checkpoint request failed|caught up", trio.log(first)[since:]))
        said = trio.log(first)[since:]
    finally:
        hidden.rename(needed)
    assert "checkpoint request failed" in said
    assert "rewinding the database" not in said or re.search("psql failed: .*checkpoint request", said)
    await trio.healthy()
