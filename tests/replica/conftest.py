import asyncio
import shutil
from collections.abc import Iterator

import pytest

from tests.replica.trio import Trio


@pytest.fixture(scope="module")
def _running(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Trio]:
    with Trio(tmp_path_factory.mktemp("store")) as running:
        asyncio.run(running.healthy())  # Not every test waits for that, and any may be run alone.
        yield running


@pytest.fixture
def trio(_running: Trio, request: pytest.FixtureRequest) -> Iterator[Trio]:
    """Shared by a file's tests. One that fails shows the logs, and leaves the next a new store."""
    failures = request.session.testsfailed
    before = [len(_running.log(index)) for index in range(len(_running.nodes))]
    yield _running
    for index, since in enumerate(before):
        print(f"node {index}:", _running.log(index)[since:][-20_000:], sep="\n")
    if request.session.testsfailed > failures:
        _running.kill()
        for folder in _running.root.glob("node *"):
            shutil.rmtree(folder)
    _running.revive()
