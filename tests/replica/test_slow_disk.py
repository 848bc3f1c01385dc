"""A standby whose disk flushes only a few times a second."""

import asyncio
import contextlib
import os
import signal
from collections.abc import Iterator
from pathlib import Path
from unittest.mock import patch

import pytest

from enbanc.lab.chaos.machine import Shim
from enbanc.store import open_store
from enbanc.store.postgres.servers import dial
from tests.replica.load import loaded
from tests.replica.trio import Trio

pytestmark = pytest.mark.heavy

FLUSH_NS = 250_000_000
BACKLOG = 3 << 20


def start_on(disk: Shim, trio: Trio, index: int) -> None:
    disk.preload(environment := {})
    with patch.dict(os.environ, environment):
        trio.start(index)


@pytest.fixture
def slowable(tmp_path: Path) -> Iterator[tuple[Trio, list[Shim]]]:
    disks, trio = [Shim(tmp_path, str(index), "flushes") for index in range(3)], Trio(tmp_path)
    with contextlib.ExitStack() as stack:
        stack.push(trio)
        for index, disk in enumerate(disks):
            start_on(disk, trio, index)
        yield trio, disks


def socket_room() -> int:
    return 2 * int(Path("/proc/sys/net/core/wmem_max").read_text())


async def ask(trio: Trio, node: int, sql: str) -> object:
    connection = await dial(trio.nodes[node], trio.root / "identities" / "store-0", "postgres")
    with contextlib.closing(connection._transport):
        return await connection.fetchval(sql)


async def relayed(trio: Trio, node: int) -> None:
    source = "SELECT sender_host LIKE '/%' FROM pg_stat_wal_receiver WHERE status = 'streaming'"
    async with asyncio.timeout(60):
        while not await ask(trio, node, source):  # noqa: ASYNC110
            await asyncio.sleep(0.2)


async def test_it_saves_a_backlog_in_a_few_flushes_and_still_joins_an_election(slowable) -> None:
    trio, disks = slowable
    await trio.healthy()
    async with loaded(trio.address) as load, await open_store(trio.address) as store:
        primary, slow, fit = await trio.healthy()
        disks[slow].set(FLUSH_NS)
        await relayed(trio, slow)
        flushed = "SELECT (pg_last_wal_receive_lsn() - '0/0')::bigint"
        (receiver := trio.program(slow, "walreceiver")).suspend()
        for number in range(BACKLOG // 40_000):  # each is a message of several TLS records
            await store.registry.put(str(number), os.urandom(40_000))
        goal, steps = await ask(trio, fit, flushed), set()
        receiver.resume()
        while (position := await ask(trio, slow, flushed)) < goal:
            steps.add(position)
        assert len(steps) <= BACKLOG // socket_room() + 3

        trio.signal(primary, signal.SIGSTOP)  # the new primary needs the slow node's vote, and then its disk
        await load.advance(3)
        await relayed(trio, slow)
        await load.advance(3)


async def test_its_recovery_from_a_crash_is_not_begun_again(slowable) -> None:
    """PostgreSQL first flushes over a thousand files, one by one."""
    trio, disks = slowable
    _, slow, _ = await trio.healthy()
    trio.kill(slow)
    since = len(trio.log(slow))
    start_on(disks[slow], trio, slow)
    disks[slow].set(10_000_000)
    await trio.logged(slow, opened := "ready to accept read-only connections", since)
    assert trio.log(slow)[since:].partition(opened)[0].count("starting PostgreSQL") == 1
    await trio.healthy()
