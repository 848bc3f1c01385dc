"""`scale.py` writes SQL of its own, which must keep up with the schema."""

from collections import defaultdict

import pytest

from enbanc.store import open_store
from tests.replica import scale
from tests.replica.trio import Trio


@pytest.mark.heavy
async def test_its_copies_are_whole_sessions_that_searches_have_read(trio: Trio) -> None:

    await trio.healthy()
    async with await open_store(trio.address) as store:
        await scale.fill(store, trio.root, 600_000, keep_free=0)
        assert await store.search.unread(None, 1) == []
        first, copy = await store.database.read(
            "SELECT id FROM sessions WHERE number IN (1, $1) ORDER BY number", scale.SEEDS + 1
        )
        assert (await store.sessions.read(*first)).tokens == (await store.sessions.read(*copy)).tokens != []
        await scale.operations(store, times := defaultdict(list))
    assert len(times["create"]) == 400
