"""The parts of a check of the pages that need no database."""

import asyncio
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest

from enbanc.replica import pages


async def rest_after_a_freeze(monkeypatch: pytest.MonkeyPatch, leisure_s: float) -> float:
    """How long the check sleeps after a batch of 20 s, if the node takes office `leisure_s` after that."""
    now = 0.0

    async def sleep(seconds: float) -> None:
        nonlocal now
        now += seconds

    monkeypatch.setattr(pages, "time", SimpleNamespace(monotonic=lambda: now))
    monkeypatch.setattr(pages, "fetch", AsyncMock(return_value=[]))
    monkeypatch.setattr(asyncio, "sleep", sleep)
    connection = MagicMock(execute=lambda _: sleep(0 if now else 20))
    inspection = pages._Inspection(connection, Path(), lambda: 50 * (now < 20 + leisure_s))
    for _ in range(2):
        await inspection._batch("keys", None, "SELECT")
    return now - 20


async def test_a_batch_that_was_frozen_is_followed_by_no_long_rest(monkeypatch: pytest.MonkeyPatch) -> None:
    assert await rest_after_a_freeze(monkeypatch, 10_000) == pytest.approx(5)


async def test_a_rest_ends_when_the_node_takes_office(monkeypatch: pytest.MonkeyPatch) -> None:
    assert 1 <= await rest_after_a_freeze(monkeypatch, 1) < 1.5
