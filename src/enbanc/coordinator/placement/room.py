"""Each server's budget for open sessions, in tokens. A firm's servers add up.

A session advances only while every firm holds it, so the servers cannot each choose whom to evict. The
coordinator keeps to two rules in all that it sends, within the lease that each server has given it:

- The sessions that have their home at a server fit in its budget, unless there is only one.
- Copies have only what room the homes leave, so a copy never keeps a session waiting. But a former home that
  is leaving, or has nothing else, stands in until the new one has the text.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import Self

import numpy as np

from enbanc.coordinator.placement.servers import is_overdue, willing
from enbanc.coordinator.placement.tenancy import Place
from enbanc.decoding.arrays import F64, I64, U8, Flags, Records
from enbanc.forest.trees import NONE
from enbanc.forest.work import ABSENT, NO_SOURCE
from enbanc.jit import kernel, lean_kernel
from enbanc.wire.leases import DRAFTS, FILL, Lease

__all__ = ["DRAFTS", "FILL", "Room", "is_limited", "trim_copies"]


def is_limited(servers: Records) -> bool:
    return bool((servers["present"] & (servers["budget"] < np.inf)).any())


def _takes(slots: Records) -> I64:
    """The room that each slot takes at a server that holds it."""
    return np.where(slots["size"] > 0, slots["size"] + DRAFTS, 0).astype(np.int64)


@kernel
def _used(takes: I64, places: Records, servers: Records) -> F64:
    used = np.zeros(servers.shape)
    for slot, firm in np.ndindex(places.shape):
        if takes[slot] and places[slot, firm]["home"] != NONE:
            used[firm, places[slot, firm]["home"]] += takes[slot]
    return used


@lean_kernel
def _can_keep(server: np.void, used: float) -> bool:
    """Whether a server that answers can stand in beyond its budget, at no other session's cost."""
    return bool((server["leaving"] or not used) and not is_overdue(server))


@kernel
def _trim(takes: I64, places: Records, former: I64, servers: Records, roles: U8, sources: U8) -> None:
    used = _used(takes, places, servers)
    for new in (False, True):
        for slot, firm in np.ndindex(places.shape):
            copy = places[slot, firm]["copy"]
            if takes[slot] and copy != NONE and (copy != former[slot, firm]) == new:
                place, server = places[slot, firm], servers[firm, copy]
                only_text = not new and place["copy_leads"]
                fits = used[firm, copy] + takes[slot] <= (FILL if new else 1) * server["budget"]
                if fits or (only_text and _can_keep(server, used[firm, copy])):
                    used[firm, copy] += takes[slot]
                else:
                    places[slot, firm]["copy"], roles[firm, copy, slot] = NONE, ABSENT
                    sources[firm, :, slot] = NO_SOURCE


def trim_copies(
    slots: Records, places: Records, former: I64, servers: Records, roles: U8, sources: U8
) -> None:
    """Drop the copies that do not fit. Those that were among the `former` ones have the first claim."""
    _trim(_takes(slots), places, former, servers, roles, sources)


class Room:
    """What the homes take at each server, at one moment. A size is a prompt plus the output so far."""

    def __init__(self, slots: Records, places: Records, servers: Records) -> None:
        self.servers, self.is_limited = servers, is_limited(servers)
        self._slots, self._places = slots, places
        self._used = _used(_takes(slots), places, servers) if self.is_limited else np.zeros(servers.shape)
        self._willing = willing(servers)
        self._budgets = np.where(servers["present"], servers["budget"], np.inf)
        self._offered = np.where(self._willing, self._budgets, 0)
        self._openings = FILL * self._budgets
        self._ceilings, self._wholes = self._budgets.copy(), self._budgets.copy()
        self._loans = np.zeros(servers.shape)

    def under(self, leases: Mapping[Place, Lease | None]) -> Self:
        """Go by these leases. Any other server's budget is all that it has, and all ours."""
        for at, lease in ((self._at(place), lease) for place, lease in leases.items()):
            terms = (lease.opening, lease.ceiling, lease.whole) if lease else (0, np.inf, self._wholes[at])
            self._openings[at], self._ceilings[at], self._wholes[at] = terms
            self._loans[at] = lease.loan if lease and lease.pressed else 0
        self._offered = np.where(self._willing, self._wholes, 0)
        return self

    def keep_to_bulk(self, leases: Mapping[Place, Lease | None]) -> None:
        """Offer from now on only what these leases leave to bulk work."""
        for at, lease in ((self._at(place), lease) for place, lease in leases.items()):
            if lease and lease.bulk_opening is not None:
                self._loans[at] = min(lease.loan, self._openings[at])
                self._openings[at] = min(lease.bulk_opening, self._openings[at])

    def suitable(self, size: int) -> Flags:
        """The servers that could become a home once they were empty."""
        return np.asarray(self._willing & (self._wholes >= self._needed(size)))

    def takers(self, size: int) -> Flags:
        """The servers that could become a home. A session that is too long for all of them runs alone."""
        if not self.is_limited:
            return self._willing
        return self._takers(size, self._used)

    def _takers(self, size: int, used: F64) -> Flags:
        alone = (used == 0) & (self._budgets >= self._needed(size)) & (self._openings > 0)
        return np.asarray(self.suitable(size) & (alone | (used + size + DRAFTS <= self._openings)))

    def homes(self, slot: int) -> set[Place]:
        return self.named(self._places["home"][slot, :, None] == np.arange(self.servers.shape[1]))

    def named(self, flags: Flags) -> set[Place]:
        return {(firm, int(self.servers["number"][firm, at])) for firm, at in np.argwhere(flags).tolist()}

    def used_without(self, slots: Sequence[int]) -> F64:
        (takes := _takes(self._slots))[list(slots)] = 0
        return _used(takes, self._places, self.servers)

    def freed_by(self, slots: Sequence[int], size: int) -> Flags:
        """The servers that would be takers without those slots, at the firms that have none."""
        full = ~self.takers(size).any(axis=1, keepdims=True)
        return np.asarray(full & self._takers(size, self.used_without(slots)))

    def borrow(self, clearing: Iterable[Place]) -> None:
        """Offer the leases' loans too, but nothing where room is being made for a waiter."""
        self._openings = np.maximum(self._openings, self._loans)
        for at in map(self._at, clearing):
            self._openings[at] = 0

    def keep_for(self, size: int) -> None:
        """Offer none of the room that a waiter of this size has already found."""
        self._openings = self._openings - (size + DRAFTS) * self.takers(size)

    def full_firm(self, size: int) -> int | None:
        """Of the firms that have servers but no taker, the one with the least room in all."""
        if not self.is_limited:
            return None
        full = self._willing.any(axis=1) & ~self.takers(size).any(axis=1)
        return int(np.where(full, self._offered.sum(axis=1), np.inf).argmin()) if full.any() else None

    def take(self, homes: I64, size: int) -> None:
        if self.is_limited:
            self._used[_at(homes)] += size + DRAFTS

    def used_at(self, firm: int) -> F64:
        return np.asarray(self._used[firm])

    @property
    def overflows(self) -> bool:
        return bool((self._used > self._ceilings).any())

    def relieve(self, slot: int) -> bool:
        """Count a session out if a home is overfull, unless it has that server to itself. Returns whether."""
        at, taken = _at(self._places["home"][slot]), self._slots[slot]["size"] + DRAFTS
        most = np.maximum(self._ceilings[at], taken * (self._ceilings[at] >= self._wholes[at]))
        if crowded := bool((self._used[at] > most).any()):
            self._used[at] -= taken
        return crowded

    def _at(self, place: Place) -> tuple[int, int]:
        return place[0], self.servers["number"][place[0]].tolist().index(place[1])

    def _needed(self, size: int) -> F64:
        return np.asarray(np.minimum(size + DRAFTS, self._offered.max(axis=1, keepdims=True)))


def _at(homes: I64) -> tuple[I64, I64]:
    firms = np.flatnonzero(homes != NONE)
    return firms, homes[firms]
