"""The checker can fail: each deliberately broken build breaks the promise that it should."""

from pathlib import Path

import pytest

from enbanc.lab.chaos import checker
from enbanc.lab.chaos.disks import can_lose_writes
from tests.chaos.small import broken_promises
from tests.sabotage.saboteur import Saboteur

pytestmark = pytest.mark.heavy


@pytest.mark.parametrize(
    ("build", "faults", "promise"),
    [
        # While all sessions stall, the last write stays unmade for as long as a reader may need.
        ("acknowledges_before_the_write", "firm-away", checker.SAVED),
        ("blends_one_firm_too_few", "gateway-kill", checker.REFERENCE),
        ("accepts_stale_answers", "server-freeze", checker.REFERENCE),
    ],
)
def test_a_broken_build_is_caught(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, build: str, faults: str, promise: str
) -> None:
    Saboteur(monkeypatch, tmp_path, f"coordinator_{build}")
    assert promise in (broken := broken_promises(tmp_path, faults))
    assert not [line for line in broken.get(checker.RESUMED, []) if "links to servers" in line]


def _overtake(folder: Path, monkeypatch: pytest.MonkeyPatch, *builds: str) -> dict[str, list[str]]:
    """A freeze alone seldom ends in a stale write to an open session, so one is arranged."""
    Saboteur(monkeypatch, folder, "coordinator_is_overtaken_in_a_commit", *builds)
    (folder / "overtake").touch()
    return broken_promises(folder, "coordinator-freeze")


def test_a_build_without_fencing_is_caught(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    assert checker.KEPT in _overtake(tmp_path, monkeypatch, "coordinator_is_not_fenced")
    assert (tmp_path / "late-write-accepted").exists()


def test_the_sound_build_refuses_the_same_late_write(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    assert _overtake(tmp_path, monkeypatch) == {}
    assert (tmp_path / "late-write-refused").exists()


@pytest.mark.skipif(not can_lose_writes(), reason="only root can make a disk lose unflushed writes")
def test_a_store_that_never_flushes_is_caught(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    Saboteur(monkeypatch, tmp_path, "store_never_flushes")
    assert broken_promises(tmp_path, "power").keys() & {checker.SAVED, checker.KEPT}
