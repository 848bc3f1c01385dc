"""A replicated store that leaves its repairs to the test, which would otherwise race the primary's."""

import asyncio
from collections.abc import Iterator

from enbanc.store import Store
from enbanc.store.migrations import MIGRATIONS
from enbanc.store.opening import connect
from enbanc.store.schema import migrate
from tests.replica.trio import Trio


def repaired_by_hand(trio: Trio) -> Iterator[str]:
    """Its address. The primary mends nothing while it counts more migrations than its release has."""

    async def prepare() -> None:
        await trio.healthy()
        await trio.drop_tables()
        async with Store(connect(trio.address)) as store:
            await migrate(store.database, [])
            await store.database.write(
                f"INSERT INTO migrations SELECT generate_series(-{len(MIGRATIONS)}, 0)"
            )

    asyncio.run(prepare())
    yield trio.address
    asyncio.run(trio.drop_tables())
