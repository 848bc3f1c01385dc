"""The primary has a bad page that its own check does not find, and another node needs a copy."""

import asyncio
import os
import signal
from pathlib import Path

import pytest

from enbanc.replica.health.status import survey
from tests.replica.load import loaded
from tests.replica.test_pages import PAGE, ROWS, overwritten, rows, settled
from tests.replica.test_rejoining import replace_disk
from tests.replica.trio import Trio

pytestmark = pytest.mark.heavy

TEMPLATE = "postgres/base/4/1255"


def spoil(pages: int, *files: Path) -> None:
    for file in files:
        for page in range(pages):
            overwritten(page * PAGE + 6000, os.urandom(16))(file)


async def disks(trio: Trio, damaged: set[int]) -> None:
    """Waits until all three are in service, and the status calls exactly these disks damaged."""
    async with asyncio.timeout(120):
        while True:
            statuses = await survey(trio.nodes, trio.identity)
            roles = sorted(status.role for status in statuses if status)
            named = {n for n, status in enumerate(statuses) if status and status.disk == "damaged"}
            if roles == ["primary", "standby", "standby"] and named == damaged:
                return
            await asyncio.sleep(0.1)


async def test_a_bad_page_of_a_template_is_not_passed_on_and_is_healed(trio: Trio) -> None:
    await trio.archived()  # or the first backup may find the page before the copy does
    primary, standby, _ = await trio.healthy()
    sound = (trio.folder(primary) / TEMPLATE).read_bytes()
    spoil(1, trio.folder(primary) / TEMPLATE)
    async with loaded(trio.address) as load:
        since = len(trio.log(standby))
        await replace_disk(trio, standby)
        await trio.logged(standby, "caught up", since)
        assert (trio.folder(standby) / TEMPLATE).read_bytes() == sound
        await trio.logged(standby, f"The disk of store-{primary} is damaged.", since)
        await disks(trio, set())
        assert [(trio.folder(n) / TEMPLATE).read_bytes() == sound for n in range(3)] == [True] * 3
        await load.advance()
        frozen, *_ = await trio.healthy()
        trio.signal(frozen, signal.SIGSTOP)  # the copies must serve in an election, and confirm commits
        await trio.wait_for(lambda roles: {"primary", "standby"} <= set(roles))
        await load.advance()
    trio.revive()
    await trio.healthy()


async def test_a_bad_page_of_rows_that_the_primary_has_cached_stops_no_copy(trio: Trio) -> None:
    primary, file = await settled(trio, "fragile")
    _, standby, _ = await trio.healthy()
    assert await rows(trio, primary) == ROWS
    spoil(1, file)
    spoilt = file.read_bytes()
    await replace_disk(trio, standby)
    await disks(trio, set())
    assert file.read_bytes() != spoilt
    assert [await rows(trio, index) for index in range(3)] == [ROWS] * 3


async def test_bad_pages_that_hold_no_data_stop_no_copy_though_both_sources_have_them(tmp_path: Path) -> None:
    with Trio(tmp_path) as trio:
        await trio.archived()
        primary, standby, third = await trio.healthy()
        spoil(20, trio.folder(primary) / TEMPLATE, trio.folder(third) / TEMPLATE)
        await replace_disk(trio, standby)
        await disks(trio, {primary, third})
        assert (await trio.healthy())[0] == primary
