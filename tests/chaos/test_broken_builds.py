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
        ("acknowledges_before_the_write", "gateway-kill", checker.SAVED),
        ("blends_one_firm_too_few", "gateway-kill", checker.REFERENCE),
        ("is_not_fenced", "coordinator-freeze,coordinator-freeze", checker.KEPT),
        ("accepts_stale_answers", "server-freeze", checker.REFERENCE),
    ],
)
def test_a_broken_build_is_caught(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, build: str, faults: str, promise: str
) -> None:
    Saboteur(monkeypatch, tmp_path, f"coordinator_{build}")
    assert promise in broken_promises(tmp_path, faults)


@pytest.mark.skipif(not can_lose_writes(), reason="only root can make a disk lose unflushed writes")
def test_a_store_that_never_flushes_is_caught(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    Saboteur(monkeypatch, tmp_path, "store_never_flushes")
    assert broken_promises(tmp_path, "power").keys() & {checker.SAVED, checker.KEPT}
