from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from enbanc.store import Store, open_store
from tests.store.samples import ROSTER


@pytest.fixture
def address(tmp_path: Path) -> str:
    return f"sqlite://{tmp_path}/store.db"


@pytest.fixture
async def store(address: str) -> AsyncIterator[Store]:
    async with await open_store(address) as opened:
        await opened.rosters.add(ROSTER)
        yield opened
