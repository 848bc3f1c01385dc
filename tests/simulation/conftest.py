import pytest

from enbanc.coordinator import sessions
from enbanc.coordinator.placement import admission, room


@pytest.fixture(autouse=True)
def small_limits(monkeypatch: pytest.MonkeyPatch) -> None:
    """So that short sessions also reach the limit on what may wait for the store, and end a turn."""
    monkeypatch.setattr(sessions, "MAX_UNSAVED", 6)
    monkeypatch.setattr(admission, "LEAST_TURN", 3)
    monkeypatch.setattr(room, "DRAFTS", 2)
