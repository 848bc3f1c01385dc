"""A node's archive and its database are on different timelines."""

import shutil
import signal
from pathlib import Path
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from enbanc.replica.archive import mirror
from enbanc.replica.archive.catalog import Catalog
from enbanc.replica.archive.rivals import is_rival
from enbanc.replica.election.timelines import History
from enbanc.store import open_store
from tests.replica.load import loaded
from tests.replica.test_archive import command
from tests.replica.test_rejoining import superuser
from tests.replica.test_restorable import noted
from tests.replica.trio import Trio, until


@pytest.mark.parametrize(
    ("archived", "rival"),
    [
        (History(2, {1: 10}), False),
        (History(3, {1: 10, 2: 30}), False),
        (History(4, {1: 10, 2: 20}, {2: "a"}), False),
        (History(5, {1: 10, 2: 20, 4: 40}, {2: "a"}), False),
        (History(2, {1: 11}), True),
        (History(4, {1: 10, 2: 20}), True),
        (History(4, {1: 10, 2: 21}, {2: "a"}), True),
        (History(5, {1: 10, 2: 20}), True),
        (History(5, {1: 10, 2: 20, 4: 40}, {2: "b"}), True),
    ],
)
def test_an_archive_is_a_rival_if_a_restore_could_take_it_for_ours(archived: History, rival: bool) -> None:
    assert is_rival(archived, History(4, {1: 10, 2: 20}, {2: "a"})) == rival


@pytest.mark.parametrize("rotten", [2, 4])
async def test_another_nodes_archive_is_judged_by_its_newest_history(
    monkeypatch: pytest.MonkeyPatch, rotten: int
) -> None:
    files = {"00000004.history": b"1\t0/A\t\n2\t0/14\t\n", "00000002.history": b"1\t0/A\t\n"}
    files[f"{rotten:08}.history"] = files[f"{rotten:08}.history"].replace(b"0/A", b"0/B")
    monkeypatch.setattr(mirror, "glance", AsyncMock(side_effect=lambda *x: [[*map(files.get, x[-1])]]))
    source = mirror.Source(Mock(), Catalog([], {name: name for name in files}, {}), Mock(), MagicMock())
    assert await source.is_rival(History(4, {1: 10, 2: 20})) == (rotten == 4)


async def archive_note(trio: Trio, node: int, words: str) -> None:
    async with await open_store(trio.address) as store:
        await store.registry.put("note", words.encode())
    roles = await trio.wait_for(lambda roles: "primary" in roles)
    async with superuser(trio, roles.index("primary")) as admin:
        name = await admin.fetchval("SELECT pg_walfile_name(pg_switch_wal())")
        await admin.execute("SELECT pg_logical_emit_message(true, 'test', '')")
    await until(lambda: any((trio.folder(node) / "archive").rglob(f"{name}-*")), 0.2)


@pytest.mark.heavy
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
        await trio.archived()  # Its log reaches its new archive before another node's backup does.
        await archive_note(trio, returning, "confirmed")
        trio.kill()
        status, shown = await command("restore", trio.folder(returning), "--store", tmp_path / "new.db")
        assert status == 0, shown
        assert await noted(tmp_path / "new.db") == "confirmed"

        [rival] = trio.folder(returning).glob("postgres.damaged/archive-*")
        shutil.rmtree(trio.folder(returning) / "archive")
        rival.rename(trio.folder(returning) / "archive")
        status, shown = await command("restore", trio.folder(returning), "--store", tmp_path / "rival.db")
        assert status == 1 and "of another history" in shown


@pytest.mark.heavy
async def test_a_nodes_folder_restores_while_it_runs_and_just_after_an_election(tmp_path: Path) -> None:
    with Trio(tmp_path) as trio:
        await trio.archived()
        primary, standby, _ = await trio.healthy()
        async with loaded(trio.address):
            status, shown = await command("restore", trio.folder(primary), "--store", tmp_path / "live.db")
        assert status == 0, shown

        archive = trio.folder(standby) / "archive"
        trio.kill(primary)
        trio.signal(standby, signal.SIGSTOP)
        shutil.copytree(archive, tmp_path / "behind", symlinks=True)
        trio.signal(standby, signal.SIGCONT)
        async with await open_store(trio.address, patience_s=120) as store:
            await store.registry.put("note", b"last")
        trio.kill()
        shutil.rmtree(archive)
        (tmp_path / "behind").rename(archive)
        status, shown = await command("restore", trio.folder(standby), "--store", tmp_path / "new.db")
        assert status == 0, shown
        assert await noted(tmp_path / "new.db") == "last"
