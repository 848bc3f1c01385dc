from collections.abc import Iterator

import pytest

from tests.replica.trio import Trio


@pytest.fixture(scope="module")
def trio(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Trio]:
    with Trio(tmp_path_factory.mktemp("store")) as running:
        yield running
