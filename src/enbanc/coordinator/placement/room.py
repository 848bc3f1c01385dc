"""Each server's budget for open sessions, in tokens. A firm's servers add up.

A session advances only while every firm holds it. A server that several coordinators share chooses among
their sessions by ticket (`worker/cache/table.py`). Each of them keeps to two rules in all that it sends:

- The sessions that have their home at a server fit in its budget, unless there is only one.
- Copies have only what room the homes leave, so a copy never keeps a session waiting. But a former home that
  is leaving, or has nothing else, stands in until the new one has the text.
"""

from collections.abc import Sequence

import numpy as np

from enbanc.coordinator.placement.servers import is_overdue, willing
from enbanc.decoding.arrays import F64, I64, U8, Flags, Records
from enbanc.forest.trees import NONE
from enbanc.forest.work import ABSENT, DRAFTS, FILL, NO_SOURCE
from enbanc.jit import kernel, lean_kernel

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

    def takers(self, size: int) -> Flags:
        """The servers that could become a home. A session that is too long for all of them runs alone.

        Where other coordinators fill all of a firm's servers, it must open to be given its turn.
        """
        if not self.is_limited:
            return self._willing
        free = self._takers(size, self._used + self.servers["others_held"])
        return np.where(free.any(axis=1, keepdims=True), free, self._takers(size, self._used))

    def _takers(self, size: int, used: F64) -> Flags:
        needed = np.minimum(size + DRAFTS, self._offered.max(axis=1, keepdims=True))
        fits = (used == 0) | (used + size + DRAFTS <= FILL * self._budgets)
        return np.asarray(self._willing & (self._budgets >= needed) & fits)

    def in_the_way(self, size: int, slots: Sequence[int]) -> list[int]:
        """The fewest of these slots without which a session would fit, if it can. The first are spared."""
        (takes := _takes(self._slots))[list(slots)] = 0
        used, going = _used(takes, self._places, self.servers), []
        for slot in slots if not self._full(size, used).any() else ():
            (more := used.copy())[_at(self._places["home"][slot])] += self._slots[slot]["size"] + DRAFTS
            if self._full(size, more).any():
                going.append(slot)
            else:
                used = more
        return going

    def _full(self, size: int, used: F64) -> Flags:
        return np.asarray(self._willing.any(axis=1) & ~self._takers(size, used).any(axis=1))

    def full_firm(self, size: int) -> int | None:
        """Of the firms that have servers but no taker, the one with the least room in all."""
        if not self.is_limited:
            return None
        full = self._full(size, self._used)
        return int(np.where(full, self._offered.sum(axis=1), np.inf).argmin()) if full.any() else None

    def take(self, homes: I64, size: int) -> None:
        if self.is_limited:
            self._used[_at(homes)] += size + DRAFTS

    def used_at(self, firm: int) -> F64:
        return np.asarray(self._used[firm])

    @property
    def overflows(self) -> bool:
        return bool((self._used > self._budgets).any())

    def relieve(self, slot: int) -> bool:
        """Count a session out if a home is overfull, unless it has that server to itself. Returns whether."""
        at, taken = _at(self._places["home"][slot]), self._slots[slot]["size"] + DRAFTS
        most = np.maximum(self._budgets[at], taken)
        if crowded := bool((self._used[at] > most).any()):
            self._used[at] -= taken
        return crowded


def _at(homes: I64) -> tuple[I64, I64]:
    firms = np.flatnonzero(homes != NONE)
    return firms, homes[firms]
