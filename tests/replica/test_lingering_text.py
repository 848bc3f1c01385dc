"""Copies that deletions do not reach."""

import os
import time
from pathlib import Path
from unittest.mock import AsyncMock, MagicMock

import pytest

from enbanc.replica.archive import set_aside
from enbanc.replica.archive.archiver import Archiver, Place
from enbanc.replica.archive.catalog import BACKUPS, Backup, Catalog
from enbanc.replica.archive.state import ArchiveState
from enbanc.replica.election.members import Members
from enbanc.replica.election.timelines import History
from enbanc.replica.health.status import Status
from tests.replica.trio import Trio, until


@pytest.mark.heavy
async def test_a_damaged_copy_does_not_outlast_the_archive(tmp_path: Path) -> None:
    trio, long_ago = Trio(tmp_path), time.time() - 30 * 86_400
    aside = trio.folder(0) / "postgres.damaged"
    with trio:
        await trio.healthy()
        aside.mkdir()
        (aside / "page").write_text("a deleted contract")
        for path in aside / "page", aside:
            os.utime(path, (long_ago, long_ago))
        trio.stop(0)
        trio.start(0)
        await trio.healthy()
        await until(lambda: not aside.exists())


@pytest.mark.parametrize("cause", ["", "recent", "no later backup", "lost rows", "last copy", "no primary"])
def test_a_damaged_copy_stays_while_it_may_be_needed(tmp_path: Path, cause: str) -> None:
    disk, then = MagicMock(set_aside=tmp_path, surpasses=tmp_path / "mark"), time.time() - 4 * 86_400
    if cause == "last copy":
        disk.surpasses.touch()
    os.utime(tmp_path, (then, then))
    archive = ArchiveState(
        since=then + (-1 if cause == "no later backup" else 1), days=5 if cause == "recent" else 3
    )
    primary = Status(name="", role="primary", archive=ArchiveState(missing=int(cause == "lost rows")))
    own = Status(name="", role="standby", archive=archive)
    assert set_aside.has_expired(disk, own, [primary] * (cause != "no primary")) == (not cause)


@pytest.mark.parametrize(("later", "aged", "stays"), [(2, 9, False), (1, 9, True), (2, 1, True)])
async def test_a_failing_archive_gives_up_a_backup_that_the_others_have_outlived(
    tmp_path: Path, later: int, aged: int, stays: bool
) -> None:
    heard = {
        n: Status(name="", archive=ArchiveState(since=5 + (n <= later), days=3, aged=aged)) for n in (1, 2)
    }
    peers = MagicMock(members=Members.of("abc"), current=heard.copy)
    archiver = Archiver(MagicMock(archive_days=3), MagicMock(data=tmp_path / "postgres"), MagicMock(), peers)
    archiver._in_service = lambda: Place(History(1, {}), 9)
    archiver.repository._listing = AsyncMock(return_value=Catalog([Backup("last", 1, 1, 2, 5, 0, 0)], {}, {}))
    archiver.repository.open = AsyncMock(side_effect=OSError)
    (backup := archiver.repository.folder / BACKUPS / "last").mkdir(parents=True)
    for _ in range(3):
        with archiver.attempt("archiving"):
            await archiver.update(survey=True)
    assert backup.exists() == stays
