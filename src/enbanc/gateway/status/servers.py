"""Which servers and coordinators ought to be connected. A status tells only of those that are.

The list is in the store, so that a lost server is still missed after every node has restarted.
"""

from collections.abc import Sequence

import msgspec

from enbanc.store import Store
from enbanc.store.tables.standing import ServerId, Standings
from enbanc.wire.feed import Status

_SERVERS, _COORDINATORS = "servers", "served coordinators"
Servers = set[tuple[str, int]]
"""Each server's firm and number."""


async def expected(store: Store, statuses: Sequence[Status]) -> Servers:
    """Every server that has served and was not forgotten. Notes any that serve for the first time."""
    serving = {(s.firm, s.server) for status in statuses for s in status.servers if s.state == "serving"}
    return await _note(store, _SERVERS, serving)


async def missed_coordinators(store: Store, statuses: Sequence[Status]) -> list[str]:
    """Those that were heard before and are not now. Each is listed as if it were a firm's server 0."""
    heard = {(status.coordinator, 0) for status in statuses}
    return sorted(name for name, _ in await _note(store, _COORDINATORS, heard) - heard)


async def forget(store: Store, firm: str, number: int) -> bool:
    """Whether the server was expected. It is again if it comes back."""
    standings, server = Standings(store), ServerId(firm, number)
    found = server in (await standings.read()).caps
    await standings.forget_cap(server)
    for document in (_SERVERS, _COORDINATORS):
        if server in (known := await _load(store, document)):
            await _save(store, document, known - {server})
            found = True
    if found:
        await store.registry.note_change()
    return found


async def _note(store: Store, document: str, present: Servers) -> Servers:
    known = await _load(store, document)
    if present - known:  # If two gateways write at once, the next call mends the list.
        await _save(store, document, known | present)
    return known | present


async def _load(store: Store, document: str) -> Servers:
    return msgspec.json.decode(await store.registry.get(document) or b"[]", type=Servers)


async def _save(store: Store, document: str, servers: Servers) -> None:
    await store.registry.put(document, msgspec.json.encode(sorted(servers)))
