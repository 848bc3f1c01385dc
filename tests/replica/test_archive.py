"""Each node's archive stays complete and within its bounds, and costs no commit when it fails."""

import asyncio
import contextlib
import fcntl
import os
import subprocess
import sys
from pathlib import Path

import pytest

from enbanc.replica.archive.catalog import Backup, Catalog
from enbanc.replica.archive.search import stretches
from enbanc.replica.election.timelines import SEGMENT, History
from enbanc.replica.health.status import survey
from tests.replica.load import loaded
from tests.replica.test_rejoining import superuser
from tests.replica.trio import Trio, until

HISTORY = History(7, {2: 5 * SEGMENT + 100})


def backup(segment: int, timeline: int = 2) -> Backup:
    start = segment * SEGMENT + 40
    return Backup(
        f"{segment:02}F", timeline, start, start + 200, began_at=segment, size=100, restored_size=900
    )


def catalog(backups: list[Backup], segments: list[int]) -> Catalog:
    names = [HISTORY.file(number * SEGMENT) for number in segments]
    return Catalog(backups, {name: name for name in names}, dict.fromkeys(names, 10))


@pytest.mark.parametrize(
    ("aged", "room", "kept"),
    [(0, 390, 3), (0, 389, 2), (2, 999, 3), (5, 999, 2), (0, 259, 1), (99, 999, 1), (0, 0, 1)],
)
def test_backups_go_by_age_and_by_size_but_the_last_stays(aged: int, room: int, kept: int) -> None:
    """A moment needs the last backup before it, so one goes only once its successor is old."""
    backups = [backup(1), backup(4), backup(8, 7)]
    held = catalog(backups, [*range(1, 10)])
    assert held.worth_keeping(HISTORY, aged * SEGMENT, 99, room) == backups[-kept:]


@pytest.mark.parametrize("fault", [{"bad_page": True}, {"spoiled": True}, {"began_at": 9999}])
def test_an_unsound_backup_replaces_none_and_goes_unless_it_alone_spans_a_gap(fault: dict) -> None:
    backups = [backup(1), backup(4)._replace(**fault)]
    assert catalog(backups, [1, 2, 3, 4]).worth_keeping(HISTORY, 99 * SEGMENT, 99) == backups[:1]
    assert catalog(backups, [1, 2, 4]).worth_keeping(HISTORY, 99 * SEGMENT, 99) == backups


def test_a_search_leaves_out_gaps_and_backups_of_a_deposed_primary() -> None:
    early, late, deposed, bare = backup(1), backup(4), backup(5), backup(9, 7)
    held = catalog([early, late, deposed, bare], [1, 2, 4, 5, 6])
    assert list(stretches(held, HISTORY, 10 * SEGMENT)) == [(late, 7 * SEGMENT), (early, 3 * SEGMENT)]


async def command(*arguments: str) -> tuple[int, str]:
    line = sys.executable, "-m", "enbanc", "store", *arguments
    done = await asyncio.to_thread(subprocess.run, line, capture_output=True, text=True, timeout=180)
    return done.returncode, done.stdout + done.stderr


async def fill_log(trio: Trio, megabytes: int) -> None:
    """With bytes that no archive can compress."""
    async with superuser(trio, (await trio.healthy())[0]) as admin:
        await admin.execute(
            "SELECT pg_logical_emit_message(true, 'test', $1::bytea)", os.urandom(megabytes << 20)
        )
        await admin.execute("SELECT pg_switch_wal()")


def size(folder: Path) -> int:
    return int(subprocess.run(["du", "-sb", folder], capture_output=True).stdout.split()[0])


@pytest.mark.heavy
async def test_an_archive_keeps_to_its_size_and_its_failure_stops_no_commit(tmp_path: Path) -> None:
    with Trio(tmp_path, archive_gb=0.1) as trio:
        await trio.archived()
        folders = [trio.folder(index) / "archive" for index in range(3)]
        first = (await survey(trio.nodes, trio.identity))[0].archive.since
        async with loaded(trio.address) as load:
            for _ in range(14):
                await fill_log(trio, 10)
                await load.advance()
                assert max(map(size, folders)) <= 100e6
            await trio.archived(after=first)

            broken = {file: file.read_bytes() for each in folders for file in each.glob("*/*/archive.info*")}
            for file in broken:
                file.write_bytes(b"")
            await fill_log(trio, 1)
            async with asyncio.timeout(120):
                while (shown := await command("status", "--store", trio.address))[1].count("is failing") < 3:
                    await load.advance()
            assert shown[0] == 1 and "The archive of store-2 is failing" in shown[1]
            async with superuser(trio, (await trio.healthy())[0]) as admin:  # So no log waits for it.
                assert await admin.fetchval("SHOW archive_mode") == "off"

            for file, content in broken.items():
                file.write_bytes(content)
            async with asyncio.timeout(120):
                while "is failing" in (shown := await command("status", "--store", trio.address))[1]:
                    await load.advance()
            assert shown[1].count("; archive of ") == 3


@pytest.mark.heavy
async def test_two_full_standbys_that_ask_each_other_first_still_get_the_newer_backup(tmp_path: Path) -> None:
    def locked() -> bool:
        with contextlib.suppress(BlockingIOError):
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return True
        return False

    with Trio(tmp_path, archive_gb=0.1) as trio:
        trio.kill(0)  # It creates the database and leads, and the others hear of it last.
        await trio.shows(lambda statuses: all(statuses[1:]))
        trio.start(0)
        await trio.archived()
        first = (await survey(trio.nodes, trio.identity))[0].archive.since
        etcd = next(each for each in trio.program(0, "--data-dir=").cmdline() if "--data-dir=" in each)
        file = next(Path(etcd.partition("=")[2]).parent.rglob("*.locks")) / "enbanc-backup.lock"
        with file.open("a") as lock:
            await until(locked)  # So the next backup is late.
            for _ in range(10):
                await fill_log(trio, 10)
            await trio.shows(lambda statuses: all(each and each.archive.failure for each in statuses))
            file.unlink()
        await trio.archived(after=first)
