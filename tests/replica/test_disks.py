"""A node returns without what it once acknowledged, while another lags."""

import asyncio
import os
import signal

import pytest

from enbanc.store import open_store
from tests.replica.load import Load, loaded
from tests.replica.trio import Trio

pytestmark = pytest.mark.heavy


async def copy_primarys_disk(trio: Trio, load: Load) -> tuple[int, ...]:
    """Returns the roles. Copying freezes the primary, on a busy machine for long enough to replace it."""
    while True:
        trio.snapshot(copied := (await trio.healthy())[0])
        await load.advance()
        await asyncio.sleep(1)  # An election that began during the copy shows in the roles only now.
        if (roles := await trio.healthy())[0] == copied:
            return roles


async def leave_behind(trio: Trio, load: Load, standby: int) -> None:
    """Stops the standby's intake, and writes more than its sockets can hold for it."""
    await trio.stop_intake(standby)
    async with await open_store(trio.address) as store:
        await store.registry.put("ballast", os.urandom(20 << 20))
    await load.advance(30)


@pytest.mark.parametrize("disk", ["old", "empty"])
async def test_two_nodes_that_lack_a_commit_wait_for_the_third(trio: Trio, disk: str) -> None:
    await trio.healthy()
    async with loaded(trio.address) as load:
        primary, witness, laggard = await trio.healthy()
        if disk == "old":
            primary, witness, laggard = await copy_primarys_disk(trio, load)
        await leave_behind(trio, load, laggard)
        # The witness keeps its place in etcd, so that the other two get as far as an election.
        witness_database = [process for process in trio.tree(witness) if process.name() == "postgres"]
        for process in witness_database:
            process.suspend()
        trio.kill(primary)
        trio.program(laggard, "walreceiver").kill()
        trio.swap_disk(primary, disk)
        trio.start(primary)
        await trio.votes(primary, laggard)
        await asyncio.sleep(2)
        assert await trio.wait_for(all) == ["voting"] * 3  # A busy node may not answer at once.
        trio.signal(witness, signal.SIGCONT)
        assert (await trio.healthy())[0] == witness


async def test_a_cold_start_picks_the_only_disk_that_has_everything(trio: Trio) -> None:
    await trio.healthy()
    async with loaded(trio.address) as load:
        primary, witness, laggard = await copy_primarys_disk(trio, load)
        await leave_behind(trio, load, laggard)
        trio.kill()
        trio.swap_disk(primary, "old")
        trio.start(primary, laggard)
        await trio.wait_for(lambda roles: roles.count("waiting") == 2)
        trio.start(witness)
        assert (await trio.healthy())[0] == witness
