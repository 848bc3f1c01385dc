"""Every node is lost, and an object off site is missing or has a flipped bit. A restore still works."""

import asyncio
import re
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import pytest

from tests.replica.test_archive import fill_log
from tests.replica.test_offsite import restore, shipped
from tests.replica.test_restorable import labels, note, noted
from tests.replica.trio import Trio, until

pytestmark = pytest.mark.heavy


class Lost(NamedTuple):
    trio: Trio
    far: Path
    moment: str
    """Of the first note, which was before a failover."""


@pytest.fixture(scope="module")
def lost(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Lost]:
    async def serve() -> str:
        await trio.archived()
        await until(lambda: len(labels(far)) > 1)
        await shipped(trio.address)
        moment = await note(trio, "first")
        trio.kill(former := (await trio.healthy())[0])
        trio.start(former)
        await note(trio, "after a failover")
        await fill_log(trio, 1)
        await note(trio, "last")
        return moment

    (far := (root := tmp_path_factory.mktemp("lost")) / "offsite").mkdir()
    with Trio(root, offsite=str(far)) as trio:
        moment = asyncio.run(serve())
        trio.kill()
        yield Lost(trio, far, moment)


@pytest.fixture
def far(lost: Lost, tmp_path: Path) -> Path:
    return shutil.copytree(lost.far, tmp_path / "offsite", symlinks=True)


def harm(how: str, *files: Path) -> None:
    assert files
    for file in files:
        content = bytearray(file.read_bytes())
        content[len(content) // 2] ^= 1
        file.unlink() if how == "missing" else file.write_bytes(content)


def found(far: Path, *patterns: str) -> list[Path]:
    each = [sorted(far.glob(pattern)) for pattern in patterns]
    assert all(each)
    return [file for files in each for file in files]


async def restored(lost: Lost, far: Path, *flags: str) -> str:
    status, shown = await restore(lost.trio, far, store := far.with_name(f"{len(flags)}.db"), *flags)
    assert status == 0, shown
    return await noted(store)


@pytest.mark.parametrize(("how", "suffix"), [("missing", ""), ("flipped", ""), ("flipped", ".copy")])
async def test_a_small_file_and_its_copy_stand_in_for_each_other(
    lost: Lost, far: Path, how: str, suffix: str
) -> None:
    small = "archive/*/archive.info", "backup/*/backup.info", "archive/**/*.history"
    harm(how, *found(far, *(each + suffix for each in (*small, f"backup/*/{labels(far)[-1]}/*.manifest"))))
    assert await restored(lost, far) == "last"
    assert await restored(lost, far, "--at", lost.moment) == "first"


@pytest.mark.parametrize(("how", "backup"), [("missing", 0), ("flipped", -1)])
async def test_a_young_archive_has_a_second_backup(lost: Lost, far: Path, how: str, backup: int) -> None:
    harm(how, *found(far, f"backup/*/{labels(far)[backup]}/bundle/1"))
    assert await restored(lost, far) == "last"


async def test_a_restore_passes_or_stops_at_any_missing_file_of_log(lost: Lost, far: Path) -> None:
    """Those of the first two backups are among these, and the one that follows."""
    for file in found(far, "archive/**/*.zst")[1:6]:
        file.rename(away := far.with_name("away"))
        status, shown = await restore(lost.trio, far, store := far.with_name(f"{file.name}.db"))
        if status:
            [moment] = re.findall("cannot be read beyond (.*?),", shown)
            status, shown = await restore(lost.trio, far, store, "--at", moment)
            assert status == 0, shown
        else:
            assert await noted(store) == "last"
        away.rename(file)
