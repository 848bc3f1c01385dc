"""The release with store schema 5. Each release has its own file, so that they run side by side."""

from pathlib import Path

import pytest

from tests.upgrade.releases import unpack
from tests.upgrade.stores import upgrade

pytestmark = pytest.mark.heavy


@pytest.fixture(scope="module")
def released(tmp_path_factory: pytest.TempPathFactory) -> dict[str, str]:
    return unpack("5b9b6e0", tmp_path_factory.mktemp("released"))


@pytest.mark.parametrize("store", ["sqlite", "postgres"])
def test_a_store_and_its_backup_open_whole(tmp_path: Path, released: dict[str, str], store: str) -> None:
    upgrade(tmp_path, released, store)
