"""The members change under load. `loaded` fails a test if anything acknowledged or shown is lost."""

import asyncio
import signal
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from enbanc.gateway.status.store import StoreWatch
from enbanc.replica.election import changes
from enbanc.replica.election.members import Members
from enbanc.replica.health.status import discover, https, tell
from enbanc.store import StoreError, open_store
from enbanc.store.postgres.servers import postgres_address
from tests.replica.load import loaded
from tests.replica.test_disks import leave_behind
from tests.replica.test_rejoining import superuser
from tests.replica.trio import Trio, until

pytestmark = pytest.mark.heavy


@pytest.fixture
def trio(tmp_path: Path) -> Iterator[Trio]:
    with Trio(tmp_path) as running:
        yield running


def wanted(trio: Trio) -> list[str]:
    return [trio.nodes[index] for index in trio.members]


async def command(trio: Trio) -> asyncio.subprocess.Process:
    line = "-m", "enbanc", "store", "members", *wanted(trio), "--store", trio.address
    return await asyncio.create_subprocess_exec(sys.executable, *line, stdout=subprocess.PIPE)


async def change(trio: Trio, *, force: bool = False) -> None:
    """With an identity of its own, so that the load learns nothing from the operator's folder."""
    desk = trio.address.replace("coordinator-0", "store-0")
    async with asyncio.timeout(180):
        await changes.change(desk, wanted(trio), print, force=force)


async def reached(trio: Trio, condition: Callable[[Members], bool]) -> None:
    async with asyncio.timeout(120):
        while not condition((await discover(trio.address))[0]):  # noqa: ASYNC110
            await asyncio.sleep(0.01)


async def test_clients_follow_as_every_node_is_replaced(trio: Trio) -> None:
    """First a dead node, then a live standby, then the primary. Then the power fails."""
    await trio.healthy()
    watching = asyncio.create_task((watch := StoreWatch(trio.address)).run())
    async with loaded(trio.address) as load:
        originals = await trio.healthy()
        trio.kill(originals[-1])
        for leaving in reversed(originals):
            trio.recruit(index for index in trio.members if index != leaving)
            await change(trio)
            await load.advance()
            print(f"longest pause so far: {load.longest_pause_s:.2f} s")
        trio.kill(*originals[:-1])
        await until(lambda: {name for name, _ in watch.grants()} == {"store-3", "store-4", "store-5"})
        trio.kill()
        trio.start()
        trio.start(*originals)
        await trio.healthy()
        async with await open_store(trio.address) as restarted:
            await restarted.registry.put("note", b"found")
        assert await trio.wait_for(lambda roles: roles[:3] == ["waiting"] * 3)
        assert trio.nodes[5] in await trio.command("status", "--store", trio.address)
    watching.cancel()
    await asyncio.wait([watching])


async def test_five_nodes_outlive_two_and_become_three_again(trio: Trio) -> None:
    await trio.healthy()
    async with loaded(trio.address) as load:
        trio.recruit(trio.members, 2)
        await change(trio)
        print(f"longest pause in growing: {load.longest_pause_s:.2f} s")
        primary, restarted, *_ = await trio.healthy()
        trio.kill(primary, restarted)
        await load.advance()
        trio.start(restarted)
        await trio.wait_for(lambda roles: roles[restarted] == "standby")
        trio.start(primary)

        primary, witness, only_holder, *laggards = await trio.healthy()
        async with superuser(trio, primary) as admin:
            assert (await admin.fetchval("SHOW synchronous_standby_names")).startswith("ANY 2 ")
        await trio.stop_intake(laggards[0])
        await leave_behind(trio, load, laggards[1])
        trio.kill()
        for index in primary, witness:
            trio.swap_disk(index, "empty")
        trio.start()
        assert (await trio.healthy())[0] == only_holder
        await load.advance()

        trio.members, load.longest_pause_s = [only_holder, *laggards], 0
        await change(trio)
        print(f"longest pause in shrinking: {load.longest_pause_s:.2f} s")
        trio.kill(primary, witness, only_holder)


async def test_a_change_outlives_its_command_and_its_primary(trio: Trio) -> None:
    await trio.healthy()
    async with loaded(trio.address) as load:
        primary, staying, leaving = await trio.healthy()
        [new] = trio.recruit([primary, staying])
        first = await command(trio)
        await reached(trio, lambda members: members.changing)
        trio.signal(new, signal.SIGSTOP)
        first.kill()
        await first.wait()
        await load.advance()
        trio.kill(new, primary)
        await load.advance()
        trio.start(new, primary)

        await until(lambda: "step=joint" in trio.logs(), 0.002)
        trio.kill()
        trio.start(*trio.members, leaving)
        async with asyncio.timeout(180):
            assert b"The members are" in (await (await command(trio)).communicate())[0]
        trio.kill(leaving, (await trio.healthy())[0])


async def test_a_newcomer_without_a_vote_can_be_lost_with_the_primary(trio: Trio) -> None:
    """It has caught up, and the change is held at that step by a second newcomer that never starts."""
    await trio.healthy()
    async with loaded(trio.address) as load:
        primary, *_ = await trio.healthy()
        new, absent = trio.recruit(trio.members, 2)
        trio.kill(absent)
        async with https(trio.identity, 60) as client:
            assert await tell(client, trio.nodes[primary], changes.CHANGE, wanted(trio))
        await trio.wait_for(lambda roles: roles[new] == "standby")
        trio.kill(new, primary)
        await load.advance()
        trio.start(new, absent)
        await reached(trio, lambda members: len(members.voters) == 5)
        await load.advance()


async def test_a_node_that_was_lost_in_a_power_cut_is_replaced_only_by_force(
    trio: Trio, monkeypatch: pytest.MonkeyPatch
) -> None:
    await trio.healthy()
    async with loaded(trio.address):
        lost, *staying = await trio.healthy()
        trio.kill()
        trio.start(*staying)
        trio.recruit(staying)
        await trio.wait_for(lambda roles: roles.count("waiting") == 3)
        monkeypatch.setattr(changes, "_PATIENCE_S", 4)
        with pytest.raises(StoreError, match=f"without {trio.nodes[lost]}.*--force"):
            await change(trio)
        await change(trio, force=True)


async def test_two_of_three_restart_in_turn_but_not_from_a_copy(trio: Trio) -> None:
    await trio.healthy()
    async with loaded(trio.address) as load:
        *trio.members, dead = await trio.healthy()
        trio.kill(dead)
        for role in 1, 0:
            trio.stop(restarted := (await trio.healthy())[role])
            copy = await asyncio.create_subprocess_exec(
                "cp", "-aT", trio.folder(restarted), trio.root / f"old {role} {restarted}"
            )
            assert not await copy.wait()
            await trio.wait_for(lambda roles: "primary" not in roles)
            trio.start(restarted)
            await load.advance()
        await trio.healthy()
        trio.stop(restarted)
        (trio.root / f"old 0 {restarted}").rename(trio.root / f"old {restarted}")
        trio.swap_disk(restarted, "old")
        since = len(trio.log(restarted))
        trio.start(restarted)
        await trio.wait_for(lambda roles: roles[restarted] == "waiting")
        trio.start(dead)
        await load.advance()
        assert "resuming" not in trio.log(restarted)[since:]


async def test_the_store_moves_only_with_most_of_its_disks(trio: Trio) -> None:
    """One node goes ahead and meets two empty ones, while the others serve. Then those follow it."""
    ahead, *behind = reversed(await trio.healthy())
    trio.kill(ahead)
    trio.folder(ahead).rename(trio.folder(3))
    first, *others = trio.recruit([], 3)
    await until(lambda: "most of the former members' disks" in trio.log(first) or "voted" in trio.log(first))
    async with await open_store(trio.address) as store:
        await store.registry.put("note", b"confirmed")
    roles = await trio.wait_for(lambda roles: roles[3:] == ["waiting"] * 3 or "primary" in roles[3:])
    assert roles.count("primary") <= 1
    assert "voted" not in trio.log(first)

    trio.kill(*behind, *others)
    for old, new in zip(behind, others, strict=True):
        trio.swap_disk(new, "empty")
        trio.folder(old).rename(trio.folder(new))
    trio.start(*others)
    await trio.healthy()
    async with await open_store(postgres_address(wanted(trio), trio.identity)) as store:
        assert await store.registry.get("note") == b"confirmed"
