"""A store node is told to stop just as something else goes wrong."""

import asyncio
import os
import subprocess
from pathlib import Path
from unittest.mock import AsyncMock, MagicMock

import pytest

from enbanc.replica.integrity import pages
from enbanc.replica.node import Node
from enbanc.replica.postgres.programs import ProgramFailed, Programs
from enbanc.store.postgres.servers import dial
from tests.replica.trio import Trio, until


async def test_a_node_that_is_stopped_as_a_program_fails_does_not_start_afresh() -> None:
    disk, stop = MagicMock(shut_down=AsyncMock()), asyncio.Event()
    disk.members.read_bytes.side_effect = FileNotFoundError
    node = Node(MagicMock(), "", disk, MagicMock(), MagicMock())

    async def fail() -> None:
        stop.set()
        running.cancel()
        raise ProgramFailed("etcd ended")

    async def live(_: object) -> None:
        assert not stop.is_set()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(fail())

    node._live = live  # type: ignore[method-assign]
    running = asyncio.create_task(node.run(MagicMock(), stop))
    await asyncio.wait([running])
    assert disk.prepare.call_count == 1


def test_a_child_that_another_thread_has_waited_for_ends_no_node(monkeypatch: pytest.MonkeyPatch) -> None:
    (child := subprocess.Popen(["true"])).wait()
    monkeypatch.setattr(os, "waitid", looks := MagicMock(side_effect=[MagicMock(si_pid=child.pid), None]))
    Programs.reap(MagicMock(_known={}))
    assert looks.call_count == 2


@pytest.mark.heavy
async def test_a_check_that_is_cancelled_as_its_connection_is_lost_stays_cancelled(trio: Trio) -> None:
    """The inspector takes any other error for an interruption, and checks again for ever."""
    _, standby, _ = await trio.healthy()
    connection = await dial(trio.nodes[standby], trio.identity)
    inspection = pages._Inspection(connection, Path(), float)
    checking = asyncio.create_task(inspection._batch("pg_class", None, "SELECT 0 FROM pg_sleep(100)"))
    await until(lambda: inspection._watchdog)
    checking.cancel()
    connection.terminate()
    await asyncio.wait([checking])
    assert checking.cancelled()
