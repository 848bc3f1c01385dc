"""Stores and backups of each release: 34a7c3e has schema 1, and 5b9b6e0 and 4306bb9 schema 5."""

from pathlib import Path

import pytest

from tests.upgrade.releases import unpack
from tests.upgrade.stores import upgrade

pytestmark = pytest.mark.heavy


@pytest.mark.parametrize("store", ["sqlite", "postgres"])
@pytest.mark.parametrize("release", ["34a7c3e", "5b9b6e0", "4306bb9"])
def test_a_store_and_its_backup_open_whole(tmp_path: Path, release: str, store: str) -> None:
    upgrade(tmp_path, unpack(release), store)
