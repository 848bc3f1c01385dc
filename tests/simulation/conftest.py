import pytest

from enbanc.coordinator import sessions, space


@pytest.fixture(autouse=True)
def small_limits(monkeypatch: pytest.MonkeyPatch) -> None:
    """So that short sessions also reach the limit on what may wait for the store, and end a turn."""
    monkeypatch.setattr(sessions, "MAX_UNSAVED", 6)
    monkeypatch.setattr(space, "LEAST_TURN", 3)
    monkeypatch.setattr(space, "DRAFTS", 2)
