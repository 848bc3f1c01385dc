"""The primary has a bad page that its own check does not find, and another node needs a copy."""

import contextlib
import os
import signal
from collections.abc import Iterator
from pathlib import Path

import pytest

from enbanc.replica.status import survey
from tests.replica.load import loaded
from tests.replica.test_pages import PAGE, ROWS, overwritten, rows, settled
from tests.replica.test_rejoining import replace_disk
from tests.replica.trio import Trio

pytestmark = pytest.mark.heavy

TEMPLATE = "postgres/base/4/1255"


@contextlib.contextmanager
def spoilt(pages: int, *files: Path) -> Iterator[None]:
    sound = {file: file.read_bytes() for file in files}
    for file in files:
        for page in range(pages):
            overwritten(page * PAGE + 6000, os.urandom(16))(file)
    try:
        yield
    finally:
        for file, content in sound.items():
            overwritten(0, content)(file)


async def test_a_bad_page_of_a_template_is_not_passed_on(trio: Trio) -> None:
    primary, standby, third = await trio.healthy()
    with spoilt(1, trio.folder(primary) / TEMPLATE):
        async with loaded(trio.address) as load:
            await replace_disk(trio, standby)
            assert (await trio.healthy())[0] == primary
            await load.advance()
            assert (trio.folder(standby) / TEMPLATE).read_bytes() == (
                trio.folder(third) / TEMPLATE
            ).read_bytes()
            trio.signal(primary, signal.SIGSTOP)  # the copy must serve in an election, and confirm commits
            await trio.wait_for(lambda roles: {"primary", "standby"} <= set(roles))
            await load.advance()
    trio.revive()
    await trio.healthy()


async def test_bad_pages_that_hold_no_data_stop_no_copy_though_both_sources_have_them(trio: Trio) -> None:
    primary, standby, third = await trio.healthy()
    with spoilt(20, trio.folder(primary) / TEMPLATE, trio.folder(third) / TEMPLATE):
        await replace_disk(trio, standby)
        assert (await trio.healthy())[0] == primary
    await replace_disk(trio, standby)
    await trio.healthy()


async def test_a_bad_page_of_rows_that_the_primary_has_cached_stops_no_copy(trio: Trio) -> None:
    primary, file = await settled(trio, "fragile")
    _, standby, _ = await trio.healthy()
    assert await rows(trio, primary) == ROWS
    with spoilt(1, file):
        await replace_disk(trio, standby)
        assert (await trio.healthy())[0] == primary
        assert await rows(trio, standby) == ROWS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the log of the node that copied says so")
async def test_the_status_names_a_disk_on_which_a_copy_met_a_bad_page(trio: Trio) -> None:
    primary, standby, _ = await trio.healthy()
    with spoilt(1, trio.folder(primary) / TEMPLATE):
        await replace_disk(trio, standby)
        await trio.healthy()
        [status] = await survey([trio.nodes[primary]], trio.identity)
        assert status and status.disk == "damaged"
