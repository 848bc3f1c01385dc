"""Your own PostgreSQL fails over behind one name, while the former primary keeps its connections open."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

from enbanc.store.postgres.ordinary import OrdinaryServers


async def test_a_search_finds_the_primary_that_a_name_has_come_to_stand_for() -> None:
    former, heir = (MagicMock(fetch=AsyncMock(return_value=[(timeline,)])) for timeline in (1, 2))
    nodes = OrdinaryServers("postgresql://drafting@127.0.0.1/enbanc")
    async with asyncio.timeout(30):
        found = await nodes.find_primary(1, AsyncMock(side_effect=[former, heir]))
    assert found.timeline == 2
    former.terminate.assert_called()
