import pytest


@pytest.fixture
def unchecked(monkeypatch):
    """No session is given a second server just to compare them, so where each one is can be counted."""
    monkeypatch.setattr("enbanc.coordinator.placement.homes.CHECK_EVERY", 10**6)
