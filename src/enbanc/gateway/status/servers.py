"""Which servers, coordinators and gateways ought to be there. A status tells only of those that are.

The list is in the store, so that a lost server is still missed after every node has restarted.
"""

import time
from collections.abc import Sequence

import msgspec

from enbanc.domain.health import Concern
from enbanc.store import Store
from enbanc.store.tables.standing import ServerId, Standings
from enbanc.wire.feed import Status

_COORDINATORS, _GATEWAYS = "served coordinators", "served gateways"
_SETTLING_S = 10.0
"""After a server has come or left, its links are made and the cells are redrawn within this time."""
Servers = set[tuple[str, int]]
"""Each server's firm and number."""


async def expected(store: Store) -> tuple[Servers, Servers]:
    """Every server that has served, unless it was stopped, replaced or forgotten. Then those in transit."""
    standing = await Standings(store).read()
    return set(standing.expected()), set(standing.changing(time.time() - _SETTLING_S))


async def missed_nodes(store: Store, statuses: Sequence[Status], own: str) -> tuple[set[str], list[Concern]]:
    """The coordinators that are not heard, and what to say of those and of the gateways.

    Each that was ever heard is listed, as if it were a firm's server 0.
    """
    gateways = {name for status in statuses for name in status.gateways}
    missed = coordinators = await _missed(store, _COORDINATORS, {status.coordinator for status in statuses})
    if statuses:  # Only coordinators hear gateways.
        missed = missed | (await _missed(store, _GATEWAYS, gateways) - {own})
    found = [
        Concern("node", name, f"{name} is not heard. If it is gone for good: enbanc status --forget {name}")
        for name in sorted(missed)
    ]
    for name in sorted(gateways - {own}):
        if deaf := sorted(status.coordinator for status in statuses if name not in status.gateways):
            found.append(Concern("node", name, f"{name} does not reach {', '.join(deaf)}."))
    return coordinators, found


async def forget(store: Store, firm: str, number: int) -> bool:
    """Whether the server was expected. It is again if it comes back."""
    standings, server = Standings(store), ServerId(firm, number)
    if found := server in (await standings.read()).caps:
        await standings.forget(server)
    for document in (_COORDINATORS, _GATEWAYS):
        if server in (known := await _load(store, document)):
            await _save(store, document, known - {server})
            found = True
    if found:
        await store.registry.note_change()
    return found


async def _missed(store: Store, document: str, heard: set[str]) -> set[str]:
    return {name for name, _ in await _note(store, document, {(name, 0) for name in heard})} - heard


async def _note(store: Store, document: str, present: Servers) -> Servers:
    known = await _load(store, document)
    if present - known:  # If two gateways write at once, the next call mends the list.
        await _save(store, document, known | present)
    return known | present


async def _load(store: Store, document: str) -> Servers:
    return msgspec.json.decode(await store.polled.registry.get(document) or b"[]", type=Servers)


async def _save(store: Store, document: str, servers: Servers) -> None:
    await store.registry.put(document, msgspec.json.encode(sorted(servers)))
