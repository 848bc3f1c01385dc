"""One node at a time fails under load. `loaded` fails a test if anything acknowledged or shown is lost."""

import asyncio
import contextlib
import os
import signal
from collections.abc import Iterator

import psutil
import pytest

from enbanc.replica.health.status import survey
from enbanc.store.postgres.servers import LOST, dial
from enbanc.wire.identity.credentials import Role
from tests.replica.load import loaded
from tests.replica.test_rejoining import depose, hold_rewind
from tests.replica.trio import Trio

pytestmark = pytest.mark.heavy


@pytest.mark.parametrize("role", [0, 1], ids=["primary", "standby"])
async def test_commits_go_on_without_a_frozen_node(trio: Trio, role: int) -> None:
    await trio.healthy()
    async with loaded(trio.address) as load:
        victim = (await trio.healthy())[role]
        trio.signal(victim, signal.SIGSTOP)
        await load.advance()
        trio.signal(victim, signal.SIGCONT)
        await load.advance()
        await trio.healthy()


async def test_a_deposed_primary_that_still_runs_can_commit_nothing(trio: Trio) -> None:
    """Only its supervisors freeze, so nothing tells PostgreSQL to step down while clients use it."""
    primary, *_ = await trio.healthy()
    supervisors = [process for process in trio.tree(primary) if process.name() != "postgres"]
    async with loaded(trio.address) as load:
        for process in supervisors:
            process.suspend()
        await trio.wait_for(lambda roles: "primary" in roles)
        await load.advance()
        trio.signal(primary, signal.SIGCONT)
        assert (await trio.healthy())[0] != primary


async def test_a_primary_that_returns_at_once_with_an_old_disk_does_not_resume(trio: Trio) -> None:
    await trio.healthy()
    async with loaded(trio.address) as load:
        primary, *_ = await trio.healthy()
        trio.snapshot(primary)
        await load.advance(30)
        await trio.healthy()
        trio.kill(primary)
        trio.swap_disk(primary, "old")
        trio.start(primary)
        await load.advance()
        await trio.healthy()


async def test_a_crash_of_postgres_alone_is_survived(trio: Trio) -> None:
    await trio.healthy()
    async with loaded(trio.address) as load:
        primary, *_ = await trio.healthy()
        trio.program(primary, "bin/postgres").kill()
        await load.advance()
        await trio.healthy()


async def test_a_log_that_ends_in_mid_record_is_followed_without_a_new_copy(trio: Trio) -> None:
    """As on a full disk, the primary cannot make the log's next file. One standby is down meanwhile."""
    primary, standby, _ = await trio.healthy()
    wal = trio.folder(primary) / "postgres" / "pg_wal"
    admin = await dial(trio.nodes[primary], trio.issue(Role.STORE, "admin"), "postgres")
    async with loaded(trio.address) as load:
        trio.kill(standby)
        copies = trio.logs().count("copying the database")
        wal.chmod(0o500)
        with pytest.raises(LOST):
            for _ in range(40):  # more than its spare files hold
                await admin.execute("SELECT pg_logical_emit_message(true, '', repeat('x', 16000000))")
        await trio.wait_for(lambda roles: "voting" in roles)
        wal.chmod(0o700)
        await load.advance()
        assert trio.logs().count("copying the database") == copies


@contextlib.contextmanager
def _stuck_pulse(trio: Trio, index: int) -> Iterator[None]:
    """A write to a pipe that nobody reads never returns, as on a disk that hangs."""
    pulse = trio.folder(index) / "run" / "pulse"
    os.mkfifo(pipe := pulse.with_name("pipe"))
    pipe.replace(pulse)
    try:
        yield
    finally:
        pulse.replace(pipe)
        reader = os.open(pipe, os.O_RDONLY | os.O_NONBLOCK)
        pipe.unlink()
        os.close(reader)


async def test_a_primary_whose_disk_hangs_is_replaced_only_by_sounder_nodes(trio: Trio) -> None:
    await trio.healthy()
    async with loaded(trio.address) as load:
        primary, standby, _ = await trio.healthy()
        with _stuck_pulse(trio, standby), contextlib.ExitStack() as stack:
            await _ailing(trio, standby)
            stack.enter_context(_stuck_pulse(trio, primary))
            await _ailing(trio, primary)
            await load.advance(30)
            assert (await trio.roles())[primary] == "primary"
            still_stuck = stack.pop_all()
        with still_stuck:
            await trio.wait_for(lambda roles: "primary" in roles and roles[primary] != "primary")
            await load.advance()
        await trio.healthy()


async def _ailing(trio: Trio, index: int) -> None:
    async with asyncio.timeout(120):
        while (await survey(trio.nodes, trio.identity))[index].disk != "stuck":  # noqa: ASYNC110
            await asyncio.sleep(0.1)


async def test_a_rewind_whose_source_is_lost_is_given_up(trio: Trio) -> None:
    """The rewind never ends, as when its source vanishes without a word."""
    async with loaded(trio.address) as load:
        for _ in range(5):  # a node may copy instead, and a rewind may end between two looks
            first, second = await depose(trio)
            await load.advance()
            trio.signal(first, signal.SIGCONT)
            if await hold_rewind(trio, first):
                break
        else:
            pytest.fail("no rewind was held")
        await load.advance(30)
        trio.signal(second, signal.SIGSTOP)
        await trio.wait_for(lambda roles: "voting" in roles)
        trio.signal(second, signal.SIGCONT)
        await trio.healthy()


async def test_a_killed_node_takes_its_programs_with_it(trio: Trio) -> None:
    _, standby, _ = await trio.healthy()
    node, *programs = trio.tree(standby)
    assert {"etcd", "postgres"} <= {program.name() for program in programs}
    node.kill()
    async with asyncio.timeout(60):
        while any(map(_alive, programs)):  # noqa: ASYNC110
            await asyncio.sleep(0.1)
    trio.kill(standby)
    trio.start(standby)
    await trio.healthy()


def _alive(process: psutil.Process) -> bool:
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False
