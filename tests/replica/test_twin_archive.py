"""A disk returns from a timeline that the store has begun anew, and brings its archive."""

from pathlib import Path

import pytest

from enbanc.store import open_store
from tests.replica.test_archive import command
from tests.replica.test_rejoining import superuser
from tests.replica.test_restorable import noted
from tests.replica.trio import Trio, until

pytestmark = pytest.mark.heavy


async def archive_note(trio: Trio, node: int, words: str) -> None:
    async with await open_store(trio.address) as store:
        await store.registry.put("note", words.encode())
    async with superuser(trio, (await trio.roles()).index("primary")) as admin:
        name = await admin.fetchval("SELECT pg_walfile_name(pg_switch_wal())")
        await admin.execute("SELECT pg_logical_emit_message(true, 'test', '')")
    await until(lambda: any((trio.folder(node) / "archive").rglob(f"{name}-*")), 0.2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LOSS-59: both logs have the same names")
async def test_the_archive_of_a_disk_from_a_twin_timeline_restores_the_store(tmp_path: Path) -> None:
    with Trio(tmp_path) as trio:
        survivor, returning, lost = await trio.healthy()
        async with await open_store(trio.address):
            await trio.archived()
        trio.kill(survivor)
        await trio.wait_for(lambda roles: {roles[returning], roles[lost]} == {"primary", "standby"})
        await archive_note(trio, returning, "given up")
        trio.kill()
        for index in returning, lost:
            trio.folder(index).rename(tmp_path / f"old {index}")
        trio.start()
        await trio.healthy()
        trio.stop(returning)
        trio.swap_disk(returning, "old")
        trio.start(returning)
        await trio.healthy()
        await archive_note(trio, returning, "confirmed")
        trio.kill()
        status, shown = await command("restore", trio.folder(returning), "--store", tmp_path / "new.db")
        assert status == 0, shown
        assert await noted(tmp_path / "new.db") == "confirmed"
