"""What a node says of its log is true. `loaded` fails a test if anything acknowledged is lost."""

import asyncio
import base64
import os
import re
import signal
from pathlib import Path

import pytest

from enbanc.lab import processes
from enbanc.replica.config import Port, endpoint
from enbanc.replica.election.rules import Position, Vote
from enbanc.replica.election.timelines import SEGMENT, History, file_name
from enbanc.replica.health.status import Status, https, survey
from enbanc.replica.postgres import patroni
from tests.replica.load import Load, loaded
from tests.replica.test_disks import leave_behind
from tests.replica.test_rejoining import named, superuser
from tests.replica.trio import Trio, until

pytestmark = pytest.mark.heavy

BLOCK = 4096


async def status(trio: Trio, index: int) -> Status:
    async with asyncio.timeout(120):
        while not (found := (await survey([trio.nodes[index]], trio.identity))[0]):  # noqa: ASYNC110
            await asyncio.sleep(0.05)
    return found


async def commit_past_a_block(trio: Trio, load: Load, primary: int) -> Position:
    """A block of log after the last checkpoint, with confirmed commits beyond it."""
    async with superuser(trio, primary) as admin:
        await admin.execute("CHECKPOINT")
        filled = "SELECT (pg_logical_emit_message(true, '', repeat('x', 30000)) - '0/0')::bigint"
        end = await admin.fetchval(filled)
    await load.advance()
    return Position((await status(trio, primary)).position.timeline, (end // BLOCK - 2) * BLOCK)


def log_file(trio: Trio, index: int, place: Position) -> Path:
    return trio.folder(index) / "postgres/pg_wal" / file_name(*place)


def spoil(trio: Trio, index: int, place: Position, size: int = BLOCK) -> None:
    with trio.without_spare_log(index), log_file(trio, index, place).open("r+b") as file:
        os.pwrite(file.fileno(), bytes(size), place.lsn % SEGMENT)


async def next_vote(trio: Trio, index: int, last: Vote | None) -> Vote:
    async with asyncio.timeout(120):
        while (vote := (await status(trio, index)).vote) in (None, last):  # noqa: ASYNC110
            await asyncio.sleep(0.05)
    return vote


@pytest.mark.parametrize("victim", ["walwriter", "bin/postgres"])
async def test_a_primary_that_crashes_over_a_bad_block_gives_way_to_the_whole_log(
    trio: Trio, victim: str
) -> None:
    """The only other node with the last commits is slow to vote, and the third lacks them."""
    await trio.archived()
    async with loaded(trio.address) as load:
        primary, witness, laggard = await trio.healthy()
        await leave_behind(trio, load, laggard)
        spoil(trio, primary, await commit_past_a_block(trio, load, primary))
        last = (await status(trio, primary)).vote
        processes.send([trio.tree(witness)[0], trio.program(witness, "patroni")], signal.SIGSTOP)
        trio.program(primary, victim).kill()
        trio.drop_intake(laggard)
        vote = await next_vote(trio, primary, last)
        assert (vote.proven, vote.damaged) == (False, True)
        trio.signal(witness, signal.SIGCONT)
        await trio.healthy()


async def test_a_crash_of_the_primarys_postgres_only_pauses_a_store_with_a_dead_node(trio: Trio) -> None:
    await trio.healthy()
    async with loaded(trio.address) as load:
        primary, _, dead = await trio.healthy()
        trio.kill(dead)
        await until(lambda: trio.log(primary).rpartition("witnesses=")[2].startswith("1"))
        await load.advance()
        last = (await status(trio, primary)).vote
        trio.program(primary, "walwriter").kill()
        await next_vote(trio, primary, last)
        await load.advance()
        trio.start(dead)
        await trio.healthy()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="STOP-68: a bad last block would look the same")
async def test_a_standby_whose_postgres_crashed_as_the_primary_died_helps_to_elect(tmp_path: Path) -> None:
    with Trio(tmp_path) as trio:
        await trio.archived()
        primary, crashed, _ = await trio.healthy()
        async with superuser(trio, primary) as admin:  # A log that fills its last file is known as whole.
            await admin.execute("SELECT pg_logical_emit_message(true, '', '')")
        await trio.shows(lambda statuses: all(each and each.position.lsn % SEGMENT for each in statuses))
        await trio.stop_intake(crashed)
        trio.signal(primary, signal.SIGSTOP)
        last = (await status(trio, crashed)).vote
        trio.program(crashed, "walreceiver").kill()
        assert (await next_vote(trio, crashed, last)).proven
        await trio.wait_for(lambda roles: "primary" in roles)


async def test_a_standby_does_not_vote_with_log_that_it_cannot_replay(trio: Trio) -> None:
    await trio.healthy()
    async with loaded(trio.address) as load:
        primary, sound, lagging = await trio.healthy()
        since = len(trio.log(lagging))
        trio.program(lagging, ": startup").suspend()
        block = await commit_past_a_block(trio, load, primary)
        await leave_behind(trio, load, sound)
        spoil(trio, lagging, block)
        trio.kill(primary)
        trio.revive()
        await load.advance()
        await trio.healthy()
    assert "and is unreadable at" in trio.log(lagging)[since:]


async def test_a_timeline_that_was_half_fetched_hides_no_log(trio: Trio) -> None:
    """The winner of a cold start is lost for good, while the others have a part of its first file."""
    await trio.healthy()
    async with loaded(trio.address):
        heir, *others = await trio.healthy()
        async with superuser(trio, heir) as admin:
            processes.send(named(trio, heir, "walsender"), signal.SIGSTOP)
            await admin.execute("SELECT pg_logical_emit_message(true, '', repeat('x', 30000))")
        trio.kill()
        logs = [trio.folder(other) / "postgres/pg_wal" for other in others]
        for log in logs:
            log.chmod(0o500)  # They can vote, but fetch nothing.
        trio.start()
        await trio.wait_for(lambda roles: roles[heir] == "primary")
        trio.kill()
        history = max((trio.folder(heir) / "postgres/pg_wal").glob("*.history"))
        timeline = int(history.stem, 16)
        fork = max(History.parse(timeline, history.read_text()).forks.values())
        first = log_file(trio, heir, Position(timeline, fork))
        fetched = {history.name: history.read_bytes(), first.name: first.read_bytes()[: 2 * BLOCK]}
        for log in logs:
            log.chmod(0o700)
            for name, content in fetched.items():
                (log / name).write_bytes(content)
                os.chown(log / name, log.stat().st_uid, -1)
            os.truncate(log / first.name, SEGMENT)
        since = [len(trio.log(index)) for index in range(3)]
        trio.swap_disk(heir, "empty")
        trio.start()
        await trio.healthy()
    assert not any("is damaged" in trio.log(other)[since[other] :] for other in others)


async def test_a_standby_that_reconnects_is_not_counted_twice(trio: Trio) -> None:
    """Its old sender lingers, as after a reset that only the standby heard. Of five, two would confirm."""
    primary, standby, _ = await trio.healthy()
    name, since = (await status(trio, standby)).name, len(trio.log(standby))
    counted = "SELECT pid FROM pg_stat_replication WHERE application_name = $1 AND state <> 'startup'"
    async with superuser(trio, primary) as admin:
        [(lingering,)] = await admin.fetch(counted, name)
        os.kill(lingering, signal.SIGSTOP)
        trio.drop_intake(standby)
        await until(lambda: "streaming" in trio.log(standby)[since:])
        assert [pid for (pid,) in await admin.fetch(counted, name)] == [lingering]
        os.kill(lingering, signal.SIGCONT)
    await trio.logged(standby, "started streaming", since)


async def test_a_clean_restart_only_pauses_the_store_beside_a_node_that_cannot_vote(trio: Trio) -> None:
    await trio.healthy()
    async with loaded(trio.address) as load:
        primary, _, mute = await trio.healthy()
        processes.send([each for each in trio.tree(mute) if each.name() == "postgres"], signal.SIGSTOP)
        last = (await status(trio, primary)).vote
        trio.stop(primary)
        trio.start(primary)
        assert (await next_vote(trio, primary, last)).proven
        await load.advance()


async def test_a_primary_that_stalls_while_a_node_is_dead_keeps_its_vote(trio: Trio) -> None:
    """Its PostgreSQL takes no connection for longer than the keeper waits for one, and must be restarted."""
    await trio.healthy()
    async with loaded(trio.address) as load:
        primary, _, dead = await trio.healthy()
        trio.kill(dead)
        last, since = (await status(trio, primary)).vote, len(trio.log(primary))
        trio.program(primary, "bin/postgres").suspend()
        trio.program(primary, "patroni").kill()
        await until(lambda: re.search("does not say where|restarting the data", trio.log(primary)[since:]))
        trio.signal(primary, signal.SIGCONT)
        assert (await next_vote(trio, primary, last)).proven
        await load.advance()


async def test_a_needless_election_only_pauses_a_store_of_which_one_node_is_dead(trio: Trio) -> None:
    """The primary's PostgreSQL is stopped, but at a known place in its log."""
    await trio.healthy()
    async with loaded(trio.address) as load:
        primary, _, dead = await trio.healthy()
        trio.kill(dead)
        last = (await status(trio, primary)).vote
        key = {"key": base64.b64encode(f"{patroni.KEYS}/leader".encode()).decode()}
        url = f"https://{endpoint(trio.nodes[primary], Port.ETCD)}/v3/kv/deleterange"
        async with https(trio.identity, 60) as client, asyncio.timeout(120):
            while not (await client.post(url, json=key)).ok:  # noqa: ASYNC110
                await asyncio.sleep(0.1)  # The dead node may have led etcd.
        assert (await next_vote(trio, primary, last)).proven
        await load.advance()
