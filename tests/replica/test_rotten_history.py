"""A bit flips in one standby's history of timelines, in text that PostgreSQL ignores, and that node wins."""

import re
from pathlib import Path

import pytest

from tests.replica.test_archive import command
from tests.replica.test_offsite import shipped
from tests.replica.test_pages import overwritten
from tests.replica.test_restorable import note
from tests.replica.trio import Trio

pytestmark = pytest.mark.heavy


async def status_after_a_flip(root: Path, before: bytes, bit: int, *, cold: bool) -> str:
    (far := root / "offsite").mkdir()
    with Trio(root, offsite=str(far)) as trio:
        await note(trio, "early")
        if cold:
            trio.kill()
            trio.start()
            await note(trio, "marked")
        primary, rotten, lagging = await trio.healthy()
        file = max(trio.folder(rotten).glob("postgres/pg_wal/*.history"))
        at = re.search(before, text := file.read_bytes()).end()
        overwritten(at, bytes([text[at] ^ bit]))(file)
        await trio.stop_intake(lagging)
        await note(trio, "last")
        trio.kill(primary)
        trio.drop_intake(lagging)
        trio.start(primary)
        await trio.healthy()
        await shipped(trio.address, lambda state: bool(state.until or state.failure))
        return (await command("status", "--store", trio.address))[1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="STOP-75: it looks like old disks")
async def test_a_bit_that_flips_in_one_nodes_mark_does_not_stop_the_store(tmp_path: Path) -> None:
    assert "writes are stopped" not in await status_after_a_flip(tmp_path, rb"# [a-f]*", 1, cold=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-58: every later history inherits it")
async def test_a_bit_that_flips_in_one_nodes_history_ends_no_archive(tmp_path: Path) -> None:
    assert "timelines is damaged" not in await status_after_a_flip(tmp_path, rb"no ", 128, cold=False)
