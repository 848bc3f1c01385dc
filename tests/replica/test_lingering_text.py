"""Copies that deletions do not reach."""

import os
import time
from pathlib import Path

import pytest

from tests.replica.trio import Trio


@pytest.mark.heavy
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LEAK-38: nothing removes postgres.damaged")
async def test_a_damaged_copy_does_not_outlast_the_archive(tmp_path: Path) -> None:
    trio, long_ago = Trio(tmp_path), time.time() - 30 * 86_400
    aside = trio.folder(0) / "postgres.damaged"
    with trio:
        await trio.healthy()
        aside.mkdir()
        (aside / "page").write_text("a deleted contract")
        for path in aside / "page", aside:
            os.utime(path, (long_ago, long_ago))
        trio.stop(0)
        trio.start(0)
        await trio.healthy()
        assert not aside.exists()
