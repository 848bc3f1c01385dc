"""While the status is clean, a restore works: whatever went missing or bad is noticed and made good."""

# ruff: noqa: ASYNC240

import os
import re
import shutil
import time
import zlib
from datetime import datetime
from pathlib import Path

import pytest

from enbanc.lab.chaos.machine import Shim
from enbanc.replica.election.timelines import file_name
from enbanc.replica.health.status import survey
from enbanc.store import Store, StoreError, open_store
from enbanc.store.opening import connect
from tests.replica.test_archive import command, fill_log
from tests.replica.test_offsite import restore, restored_until, shipped
from tests.replica.test_pages import PAGE, overwritten
from tests.replica.test_rejoining import superuser
from tests.replica.trio import Trio, until
from tests.store.samples import ROSTER, tokens
from tests.store.test_repair import TEXT, written
from tests.upgrade.releases import unpack

pytestmark = pytest.mark.heavy

DAY_S = 86400


@pytest.fixture
def far(tmp_path: Path) -> Path:
    (folder := tmp_path / "offsite").mkdir()
    return folder


@pytest.fixture
def clock(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Shim:
    """The time of day of every program that the test starts."""
    shim, environment = Shim(tmp_path, "all", "clock"), dict[str, str]()
    shim.preload(environment)
    for name, value in environment.items():
        monkeypatch.setenv(name, value)
    return shim


async def note(trio: Trio, words: str) -> str:
    """Commits and ships the words. Returns a moment at which they were the last."""
    async with await open_store(trio.address, patience_s=120) as store:
        await store.registry.put("note", words.encode())
    moment = datetime.now().isoformat()
    await shipped(trio.address)
    return moment


async def noted(store: Path) -> str:
    async with await open_store(store) as restored:
        return (await restored.registry.get("note")).decode()


async def restored_note(trio: Trio, far: Path, *flags: str) -> str:
    status, shown = await restore(trio, far, file := trio.root / f"{time.monotonic_ns()}.db", *flags)
    assert status == 0, shown
    return await noted(file)


def labels(repository: Path) -> list[str]:
    return sorted(file.parent.name for file in repository.glob("backup/*/*F/backup.manifest"))


async def settled(trio: Trio, far: Path) -> None:
    """No further backup is due."""
    await trio.archived()
    await until(lambda: labels(far)[-1:] >= labels(trio.folder(0) / "archive")[-1:])
    await shipped(trio.address)
    await shipped(trio.address)


async def long_part(trio: Trio) -> None:
    async with superuser(trio, (await trio.healthy())[0]) as admin:
        await admin.execute("SELECT pg_logical_emit_message(true, 'test', $1::bytea)", os.urandom(300_000))
    await shipped(trio.address)


async def test_uploads_that_land_late_cut_nothing_and_a_missing_part_is_refused(
    tmp_path: Path, far: Path
) -> None:
    with Trio(tmp_path, offsite=str(far)) as trio:
        await note(trio, "early")
        await settled(trio, far)
        await fill_log(trio, 1)
        await shipped(trio.address)
        late = {file: file.read_bytes() for file in sorted(far.rglob("*.part"))[-3:]}
        await long_part(trio)
        await note(trio, "last")
        trio.kill()
        for file, content in late.items():
            file.write_bytes(content)
        assert await restored_note(trio, far) == "last"

        for file in list(far.rglob(f"{max(far.rglob('*.part')).name[:24]}.00000000.*")):
            file.unlink()
        status, shown = await restore(trio, far, tmp_path / "short.db")
        assert status == 1 and "cannot be read beyond" in shown


async def test_what_a_release_shipped_is_restored_and_then_continued(
    tmp_path: Path, far: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("PYTHONPATH", unpack("988ffa1c")["PYTHONPATH"])
    with Trio(tmp_path, offsite=str(far)) as trio:
        monkeypatch.undo()
        await settled(trio, far)
        await long_part(trio)
        await note(trio, "old")
        trio.kill()
        assert await restored_note(trio, far) == "old"
        overwritten(8, b"rotten")(max(far.rglob("0*.history")))  # which must not keep the store waiting
        trio.start()
        await note(trio, "new")
        trio.kill()
        assert await restored_note(trio, far) == "new"


async def test_files_that_vanish_off_site_are_shipped_again(tmp_path: Path, far: Path) -> None:
    with Trio(tmp_path, offsite=str(far)) as trio:
        await settled(trio, far)
        await fill_log(trio, 1)
        await long_part(trio)
        await note(trio, "kept")
        gone = [max(far.rglob("0*.history")), max(far.glob("archive/**/*.zst"))]
        first_parts = f"{max(far.rglob('*.part')).name[:24]}.00000000.*part"
        for file in *gone, *far.rglob(first_parts):
            file.unlink(missing_ok=True)
        await until(lambda: all(map(Path.exists, gone)) and any(far.rglob(first_parts)), 0.5)
        assert await restored_note(trio, far) == "kept"

        near = max((trio.folder((await trio.healthy())[0]) / "archive").rglob("0*.history"))
        right = near.read_bytes()
        for history in gone[0], near:  # No checksum covers these.
            overwritten(20, b"\xff\0")(history)
        rotten = gone[0].read_bytes()
        await until(lambda: gone[0].read_bytes() != rotten, 0.5)
        old = labels(far)
        for file in far.glob("backup/*/*F/bundle/1"):
            file.unlink()
        await until(lambda: labels(far)[-1] not in old and near.read_bytes() == right, 0.5)
        await shipped(trio.address)
        trio.kill()
        assert await restored_note(trio, far) == "kept"


async def test_files_that_rot_are_found_before_they_are_needed(
    tmp_path: Path, far: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The nodes read their archives back when a file appears, and not after an hour."""
    (tmp_path / "sitecustomize.py").write_text(
        "import asyncio, os, sys\n"
        "async def sleep(seconds, real=asyncio.sleep):\n"
        "    if seconds != 3600:\n"
        "        return await real(seconds)\n"
        f"    while not os.path.exists({str(tmp_path / 'later')!r}):\n"
        "        await real(0.1)\n"
        "if 'node' in sys.orig_argv:\n"
        "    asyncio.sleep = sleep\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with Trio(tmp_path, offsite=str(far)) as trio:
        await settled(trio, far)
        await note(trio, "kept")
        await fill_log(trio, 1)
        await shipped(trio.address)
        node = trio.folder((await trio.healthy())[1])
        name = max(far.glob("archive/**/*.zst")).name
        await until(lambda: any(node.glob(f"archive/**/{name[:24]}-*.zst")))
        patterns = "backup/*/*F/bundle/1", f"archive/**/{name[:24]}-*.zst"
        rotten = [file for place in (far, node / "archive") for each in patterns for file in place.glob(each)]
        for file in rotten:
            overwritten(5000, b"rot" * 9)(file)

        def mended(file: Path) -> bool:
            try:
                return b"rot" * 9 not in file.read_bytes()
            except FileNotFoundError:
                return False

        old = labels(far)
        (tmp_path / "later").touch()
        await until(lambda: labels(far)[-1] not in old, 0.5)
        await until(lambda: all(mended(file) for file in rotten if far / "backup" not in file.parents), 0.5)
        await shipped(trio.address)
        await shipped(trio.address)
        trio.kill()
        assert await restored_note(trio, far) == "kept"
        assert (await command("restore", str(node), "--store", str(tmp_path / "near.db")))[0] == 0
        assert await noted(tmp_path / "near.db") == "kept"


async def test_a_backup_of_a_bad_page_is_not_used_and_its_disk_is_replaced(
    tmp_path: Path, far: Path, clock: Shim
) -> None:
    with Trio(tmp_path, offsite=str(far)) as trio:
        await note(trio, "kept")
        async with await open_store(trio.address) as store:
            await store.accounts.add_user("Ada", "firm-00")
            [(path,)] = await store.database.read("SELECT pg_relation_filepath('users') FROM users")
        await settled(trio, far)
        primary = (await trio.healthy())[0]
        async with superuser(trio, primary) as admin:
            await admin.execute("CHECKPOINT")
        edition, old = (await survey(trio.nodes, trio.identity))[primary].edition, labels(far)
        overwritten(PAGE - 12, b"\xaa")(trio.folder(primary) / "postgres" / path)  # It stays sound in memory.
        clock.set(DAY_S + 60)
        await trio.shows(lambda each: bool(each[primary]) and each[primary].edition not in (edition, ""))
        await until(lambda: labels(far)[-1] not in old)
        trio.kill()
        assert await restored_note(trio, far) == "kept"


async def test_a_wrong_date_costs_no_history_and_hides_no_moment(
    tmp_path: Path, far: Path, clock: Shim
) -> None:
    with Trio(tmp_path, offsite=str(far)) as trio:
        await settled(trio, far)
        moments, old = {"before": await note(trio, "before")}, labels(far)
        await note(trio, "a mistake")
        clock.set(30 * DAY_S)
        await until(lambda: labels(far)[-1] not in old)
        await shipped(trio.address, lambda state: state.until > time.time() + DAY_S)
        clock.set(0)
        await shipped(trio.address, lambda state: 0 < state.until < time.time())
        moments["after"] = await note(trio, "after")
        await note(trio, "a mistake")
        for words, moment in moments.items():
            status, shown = await restore(trio, far, tmp_path / words, "--at", moment)
            assert status == 0, shown
            assert await noted(tmp_path / words) == words
            assert restored_until(shown) <= datetime.fromisoformat(moment).timestamp()

        clock.set(2 * DAY_S)
        soon = time.strftime("%Y%m%d", time.gmtime(time.time() + 3 * DAY_S))
        await until(lambda: old[-1] < labels(far)[-1] < soon)
        assert labels(far)[0] == old[0]


async def test_a_nodes_folder_gives_the_log_that_its_archive_had_yet_to_take(tmp_path: Path) -> None:
    with Trio(tmp_path) as trio:
        await trio.archived()
        node = trio.folder((await trio.healthy())[0])
        shutil.copytree(node / "archive", tmp_path / "behind", symlinks=True)
        for _ in range(3):
            await fill_log(trio, 1)
        async with await open_store(trio.address) as store:
            await store.registry.put("note", b"last")
        trio.kill()
        shutil.rmtree(node / "archive")
        (tmp_path / "behind").rename(node / "archive")
        status, shown = await command("restore", str(node), "--store", str(tmp_path / "whole.db"))
        assert status == 0 and await noted(tmp_path / "whole.db") == "last", shown

        last = max(file.name[:24] for file in node.glob("archive/archive/**/*.zst"))
        later = [file for file in node.glob("postgres/pg_wal/0*") if file.name > last]
        filled = next(file for file in sorted(later) if len(zlib.compress(file.read_bytes(), 1)) > 1 << 20)
        overwritten(10 * PAGE + 4096, bytes(4096))(filled)
        status, shown = await command("restore", str(node), "--store", str(tmp_path / "short.db"))
        assert status == 1 and "cannot be read beyond" in shown

        files = sorted(each for each in node.glob("postgres/pg_wal/0*") if re.fullmatch(r"\w+", each.name))
        for file in files[: [each.name for each in files].index(last) + 2]:
            file.unlink()  # as more log would have made PostgreSQL do
        status, shown = await command("restore", str(node), "--store", str(tmp_path / "short.db"))
        assert status == 1 and "cannot be read beyond" in shown


async def test_rows_are_not_written_off_while_the_archive_cannot_be_searched(tmp_path: Path) -> None:
    with Trio(tmp_path) as trio:
        await trio.archived()
        bundles = {file: file.read_bytes() for file in tmp_path.glob("node */archive/backup/*/*F/bundle/1")}
        async with await open_store(trio.address) as store:
            await store.rosters.add(ROSTER)
            session = await written(store)
            await store.database.write("DELETE FROM pages")
            for file in bundles:  # Not before, since a primary that is whole replaces a damaged backup.
                file.write_bytes(b"")
            status, shown = await command("repair", "--store", trio.address, "--write-off")
            assert status == 1 and "could not be searched" in shown
            for file, content in bundles.items():
                file.write_bytes(content)
            assert (await command("repair", "--store", trio.address))[0] == 0
            assert await tokens(store, session) == TEXT


async def test_old_disks_confirm_nothing_before_the_archive_has_been_read(tmp_path: Path, far: Path) -> None:
    with Trio(tmp_path, offsite=str(far)) as trio:
        await note(trio, "old")
        trio.snapshot(standby := (await trio.healthy())[1])
        await note(trio, "new")
        trio.kill()
        for index in range(3):
            trio.swap_disk(index, "old" if index == standby else "empty")
        far.rename(tmp_path / "unmounted")
        trio.start()
        await trio.healthy()
        with pytest.raises(StoreError):
            async with await open_store(trio.address) as store:
                await store.registry.put("note", b"never shipped")
        with pytest.raises(StoreError, match="has made itself read-only"):
            async with Store(connect(trio.address)) as store:
                await store.registry.get("note")
        await shipped(trio.address, lambda state: "writes are stopped until it is read" in state.failure)


async def test_a_bad_block_in_the_primarys_log_reaches_no_archive(tmp_path: Path, far: Path) -> None:
    with Trio(tmp_path, offsite=str(far)) as trio:
        await note(trio, "early")
        await settled(trio, far)
        await fill_log(trio, 1)
        for _ in range(2):
            await long_part(trio)
        node = trio.folder(primary := (await trio.healthy())[0])
        name = file_name(*(await survey(trio.nodes, trio.identity))[primary].position)
        overwritten(10 * PAGE, bytes(4096))(node / "postgres" / "pg_wal" / name)
        await fill_log(trio, 1)
        await note(trio, "last")
        await until(lambda: any(node.glob(f"archive/**/{name}-*.zst")), 0.5)
        await shipped(trio.address)
        trio.kill()
        assert await restored_note(trio, far) == "last"
        assert (await command("restore", str(node), "--store", str(tmp_path / "near.db")))[0] == 0
        assert await noted(tmp_path / "near.db") == "last"
