import pytest

from enbanc.coordinator import sessions


@pytest.fixture(autouse=True)
def small_backlog(monkeypatch: pytest.MonkeyPatch) -> None:
    """So that sessions of a few tokens also reach the limit on what may wait for the store."""
    monkeypatch.setattr(sessions, "MAX_UNSAVED", 6)
