"""A log that ends in part of a record is told from one that is damaged."""

import struct
from pathlib import Path
from unittest.mock import MagicMock

import pytest

from enbanc.replica.election.records import PAGE, SEGMENT
from enbanc.replica.election.timelines import Timelines, file_name
from enbanc.replica.postgres import spare

START, END = SEGMENT + 4096, SEGMENT + 3 * PAGE


def log_with(folder: Path, length: int, zeroed: int | None = None) -> Timelines:
    """Three pages, with a record of this length from `START`."""
    content, left = bytearray(3 * PAGE), length - (PAGE - START % PAGE)
    for page in range(3):
        struct.pack_into("=8xQI", content, page * PAGE, SEGMENT + page * PAGE, max(left, 0) * bool(page))
        left -= (PAGE - 24) * bool(page)
    struct.pack_into("=I4xQ", content, START % SEGMENT, length, START - 64)
    if zeroed is not None:
        content[zeroed : zeroed + 4096] = bytes(4096)
    (folder / "pg_wal").mkdir()
    (folder / "pg_wal" / file_name(1, START)).write_bytes(content)
    return Timelines(folder, folder)


def test_part_of_a_record_reaches_to_the_last_page_that_has_it(tmp_path: Path) -> None:
    timelines = log_with(tmp_path, 100_000)
    assert timelines.torn_to(START) == END
    assert [timelines.accounts_for(START, end) for end in (END, END - 8, END + PAGE)] == [True, False, False]


@pytest.mark.parametrize(("length", "zeroed"), [(5000, None), (100_000, 4096), (100_000, PAGE)])
def test_a_whole_record_or_a_bad_block_is_no_torn_record(
    tmp_path: Path, length: int, zeroed: int | None
) -> None:
    assert not log_with(tmp_path, length, zeroed).accounts_for(START, END)


@pytest.mark.parametrize("cleared", [False, True])
async def test_a_spare_copy_that_is_cleared_during_a_mend_is_not_put_back(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, cleared: bool
) -> None:
    file, copy = (tmp_path / folder / file_name(1, START) for folder in ("postgres/pg_wal", spare.FOLDER))
    for path, content in (file, bytes(SEGMENT)), (copy, b"sound"):
        path.parent.mkdir(parents=True)
        path.write_bytes(content)
    log = spare.SpareLog(tmp_path / "postgres", tmp_path / "postgres", MagicMock(), MagicMock())

    async def flaw(_: object, judged: Path, *__: int) -> str:
        if cleared:
            log.clear()
        return "a bad block" * (judged == file)

    monkeypatch.setattr(spare, "flaw", flaw)
    await log.mend()
    assert file.read_bytes().startswith(b"sound") != cleared
