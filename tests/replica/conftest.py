from collections.abc import Iterator

import pytest

from tests.replica.trio import Trio


@pytest.fixture(scope="module")
def _running(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Trio]:
    with Trio(tmp_path_factory.mktemp("store")) as running:
        yield running


@pytest.fixture
def trio(_running: Trio) -> Iterator[Trio]:
    """Shared by a file's tests. One that fails leaves no node frozen or dead for the next."""
    yield _running
    _running.revive()
