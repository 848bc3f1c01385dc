import asyncio
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import pytest

from enbanc.store import Store, open_store
from tests.replica.trio import Trio
from tests.store.samples import ROSTER


@pytest.fixture(scope="package")
def replicated(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Trio]:
    with Trio(tmp_path_factory.mktemp("store")) as trio:
        asyncio.run(trio.healthy())
        yield trio


@pytest.fixture(params=["sqlite", pytest.param("postgres", marks=pytest.mark.heavy)])
def address(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[str]:
    """An empty store of each kind."""
    if request.param == "sqlite":
        yield f"sqlite://{tmp_path}/store.db"
        return
    trio: Trio = request.getfixturevalue("replicated")
    asyncio.run(trio.drop_tables())
    yield trio.address
    asyncio.run(trio.drop_tables())  # the test may have left a schema that nothing else can open


@pytest.fixture
async def store(address: str) -> AsyncIterator[Store]:
    async with await open_store(address) as opened:
        await opened.rosters.add(ROSTER)
        yield opened
