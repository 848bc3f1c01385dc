"""Stores and backups of each release: 34a7c3e has schema 1, and 5b9b6e0 and 4306bb9 schema 5."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.upgrade.releases import unpack
from tests.upgrade.stores import enbanc, upgrade

pytestmark = pytest.mark.heavy

RELEASES = ["34a7c3e", "5b9b6e0", "4306bb9"]


@pytest.mark.parametrize("store", ["sqlite", "postgres"])
@pytest.mark.parametrize("release", RELEASES)
def test_a_store_and_its_backup_open_whole(tmp_path: Path, release: str, store: str) -> None:
    upgrade(tmp_path, unpack(release), store)


@pytest.mark.parametrize("release", RELEASES)
def test_a_release_refuses_a_store_that_today_has_opened(tmp_path: Path, release: str) -> None:
    """It would drop settings that it does not know, such as `stop_at_clause_end`, and write other text."""
    command = "users", "admin", "--store", str(tmp_path / "store.db")
    enbanc(*command, env=(released := unpack(release)))
    enbanc(*command, env={})
    old = [sys.executable, "-m", "enbanc", *command]
    refusal = subprocess.run(old, env=os.environ | released, capture_output=True, text=True)
    assert refusal.returncode and "upgrade enbanc" in refusal.stderr
