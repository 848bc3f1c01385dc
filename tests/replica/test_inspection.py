"""The parts of a check of the pages that need no database."""

import asyncio
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest

from enbanc.replica import outcomes, pages

COMMITTED = b"\x55"


async def test_a_batch_that_was_frozen_is_followed_by_no_long_rest(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(pages, "time", SimpleNamespace(monotonic=iter([0, 20, 20, 21]).__next__))
    monkeypatch.setattr(pages, "fetch", AsyncMock(return_value=[]))
    monkeypatch.setattr(asyncio, "sleep", sleep := AsyncMock())
    inspection = pages._Inspection(MagicMock(execute=AsyncMock()), lambda: 50)
    for _ in range(2):
        await inspection._batch("keys", None, "SELECT")
    assert 0 < sleep.call_args.args[0] <= 5


def test_only_a_long_blank_among_ended_transactions_is_damage(tmp_path: Path) -> None:
    (tmp_path / "pg_xact").mkdir()
    (tmp_path / "pg_xact/0FFF").write_bytes(COMMITTED * (1 << 18))
    (tmp_path / "pg_xact/0000").write_bytes(COMMITTED * 512 + bytes(1024))
    for first in (700, (1 << 32) - 2_000_000):  # the numbers wrap around, and old files are removed
        assert outcomes.blank(tmp_path, first, 2048 + 400) == ""
        assert outcomes.blank(tmp_path, first, 5000) == "pg_xact/0000 is blank for transactions 2048 to 4095"
    assert outcomes.blank(tmp_path, 700, 699) == ""
