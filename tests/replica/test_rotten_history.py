"""A node's history of timelines is damaged. PostgreSQL has no checksum of it."""

import re
from pathlib import Path

import pytest

from enbanc.replica.archive import repository
from enbanc.replica.archive.catalog import STANZA
from enbanc.replica.election.timelines import History, Timelines, is_history
from tests.replica.test_archive import command
from tests.replica.test_offsite import shipped
from tests.replica.test_pages import overwritten
from tests.replica.test_restorable import note
from tests.replica.trio import Trio

TEXT = b"1\t0/3000000\tno recovery target specified\n# cafe\n\n2\t0/5000A28\tno recovery target specified\n"


def with_history(folder: Path, text: bytes = TEXT) -> tuple[Timelines, Path, Path]:
    """Returns the history and its copy too."""
    (folder / "pg_wal").mkdir()
    (file := (timelines := Timelines(folder, folder)).history_file(3)).write_bytes(text)
    for skipped in range(4, 20):
        timelines.history_file(skipped).touch()
    assert timelines.mend_histories()
    return timelines, file, *file.parent.glob(f"{file.name}.*")


def test_a_history_and_its_copy_mend_each_other(tmp_path: Path) -> None:
    timelines, *files = with_history(tmp_path)
    flipped = [TEXT[:at] + bytes([TEXT[at] ^ 1]) + TEXT[at + 1 :] for at in (0, 4, 11, 16, 44, 55)]
    for file in files:
        for wrong in *flipped, b"", bytes(len(TEXT)), None:
            file.unlink() if wrong is None else file.write_bytes(wrong)
            assert timelines.history(3) == History(3, {1: 0x3000000, 2: 0x5000A28}, {2: "cafe"})
            assert timelines.mend_histories()
            assert [each.read_bytes() for each in files] == [TEXT, TEXT]
    for file in files:
        file.write_bytes(flipped[1])
    assert not timelines.mend_histories()


def test_a_mark_and_another_timeline_of_the_same_number_are_no_damage(tmp_path: Path) -> None:
    timelines, file, _ = with_history(tmp_path)
    timelines.mark_next(3, "beef")
    assert timelines.mend_histories() and file.read_bytes() == TEXT + b"# beef\n"
    timelines.forget_unentered(2)
    file.write_bytes(twin := TEXT.replace(b"cafe", b"face"))
    assert timelines.mend_histories() and file.read_bytes() == twin


def test_free_text_that_rotted_under_a_release_is_dropped(tmp_path: Path) -> None:
    timelines, file, _ = with_history(tmp_path, TEXT.replace(b"no r", b"no \xf2", 1))
    assert is_history(file.read_bytes()) and timelines.history(3) == History.parse(3, TEXT.decode())


@pytest.mark.parametrize(
    "rotten",
    [
        pytest.param(bytes(len(TEXT)), id="blank"),
        pytest.param(TEXT.replace(b"/5", b".5"), id="garbled"),
        pytest.param(
            TEXT.replace(b"A28", b"A38"),
            id="another digit",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="STOP-90: either may be right"
            ),
        ),
    ],
)
def test_a_history_that_rotted_under_a_release_is_mended_from_the_archive(
    tmp_path: Path, rotten: bytes
) -> None:
    (archived := tmp_path / repository.FOLDER / "archive" / STANZA / "15-1").mkdir(parents=True)
    (archived / "00000003.history").write_bytes(TEXT)
    assert with_history(tmp_path, rotten)[1].read_bytes() == TEXT


async def status_after_a_flip(root: Path, before: bytes, bit: int, *, cold: bool) -> str:
    """It is in text that PostgreSQL ignores, on a standby that then wins."""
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


@pytest.mark.heavy
async def test_a_bit_that_flips_in_one_nodes_mark_does_not_stop_the_store(tmp_path: Path) -> None:
    assert "writes are stopped" not in await status_after_a_flip(tmp_path, rb"# [a-f]*", 1, cold=True)


@pytest.mark.heavy
async def test_a_bit_that_flips_in_one_nodes_history_ends_no_archive(tmp_path: Path) -> None:
    assert "timelines is damaged" not in await status_after_a_flip(tmp_path, rb"no ", 128, cold=False)
