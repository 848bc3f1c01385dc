"""Which servers ought to be connected. Coordinators know only those that are.

The list is in the store, so that a lost server is still missed after every node has restarted.
"""

from collections.abc import Iterable

import msgspec

from enbanc.store import Store
from enbanc.store.standing import ServerId, Standings
from enbanc.wire.feed import Status

_DOCUMENT = "servers"
Servers = set[tuple[str, int]]
"""Each server's firm and number."""


async def expected(store: Store, statuses: Iterable[Status]) -> Servers:
    """Every server that has served and was not forgotten. Notes any that serve for the first time."""
    known = await _load(store)
    serving = {(s.firm, s.server) for status in statuses for s in status.servers if s.state == "serving"}
    if serving - known:  # If two gateways write at once, the next call mends the list.
        await _save(store, known | serving)
    return known | serving


async def forget(store: Store, firm: str, number: int) -> bool:
    """Whether the server was expected. It is again if it comes back."""
    known, standings, server = await _load(store), Standings(store), ServerId(firm, number)
    counted_on = server in (await standings.read()).caps
    await standings.forget_cap(server)
    await _save(store, known - {server})
    return counted_on or server in known


async def _load(store: Store) -> Servers:
    return msgspec.json.decode(await store.registry.get(_DOCUMENT) or b"[]", type=Servers)


async def _save(store: Store, servers: Servers) -> None:
    await store.registry.put(_DOCUMENT, msgspec.json.encode(sorted(servers)))
