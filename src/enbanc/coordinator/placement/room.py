"""Each server's budget for open sessions, in tokens. A firm's servers add up.

A session advances only while every firm holds it, so the servers cannot each choose whom to evict. The
coordinator keeps to two rules in all that it sends:

- The sessions that have their home at a server fit in its budget, unless there is only one.
- Copies have only what room the homes leave, so a copy never keeps a session waiting.
"""

import numpy as np

from enbanc.coordinator.placement.loads import Loads, costs
from enbanc.decoding.arrays import F64, I64, U8, Flags, Records
from enbanc.jit import kernel
from enbanc.wire.forest import NONE
from enbanc.wire.work import ABSENT

DRAFTS = 64
"""Tokens set aside for each session's tree of drafts."""
FILL = 0.8
"""New homes and copies fill only this share of a budget, so that those under way have room to grow."""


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


@kernel
def _trim(takes: I64, places: Records, former: I64, servers: Records, roles: U8) -> None:
    used = _used(takes, places, servers)
    for new in (False, True):
        for slot, firm in np.ndindex(places.shape):
            copy = places[slot, firm]["copy"]
            if takes[slot] and copy != NONE and (copy != former[slot, firm]) == new:
                if used[firm, copy] + takes[slot] <= (FILL if new else 1) * servers[firm, copy]["budget"]:
                    used[firm, copy] += takes[slot]
                else:
                    places[slot, firm]["copy"], roles[firm, copy, slot] = NONE, ABSENT


def spare_room(slots: Records, places: Records, servers: Records) -> F64:
    """The part of each server's budget that its homes leave."""
    return np.asarray(servers["budget"] - _used(_takes(slots), places, servers))


def trim_copies(slots: Records, places: Records, former: I64, servers: Records, roles: U8) -> None:
    """Drop the copies that do not fit. Those that were among the `former` ones have the first claim."""
    _trim(_takes(slots), places, former, servers, roles)


class Room:
    """What the homes take at each server, at one moment. A size is a prompt plus the output so far."""

    def __init__(self, slots: Records, places: Records, servers: Records, loads: Loads) -> None:
        self.is_limited, self.ours = is_limited(servers), loads.ours
        self._slots, self._places, self._loads = slots, places, loads
        self._used = _used(_takes(slots), places, servers) if self.is_limited else np.zeros(servers.shape)
        self._willing = costs(servers) < np.inf
        self._budgets = np.where(servers["present"], servers["budget"], np.inf)
        self._offered = np.where(self._willing, self._budgets, 0)

    def takers(self, size: int) -> Flags:
        """The servers that could become a home. A session that is too long for all of them runs alone."""
        if not self.is_limited:
            return self._willing
        needed = np.minimum(size + DRAFTS, self._offered.max(axis=1, keepdims=True))
        alone = (self._used == 0) & (self._budgets >= needed)
        return np.asarray(self._willing & (alone | (self._used + size + DRAFTS <= FILL * self._budgets)))

    def full_firm(self, size: int) -> int | None:
        """Of the firms that have servers but no taker, the one with the least room in all."""
        if not self.is_limited:
            return None
        full = self._willing.any(axis=1) & ~self.takers(size).any(axis=1)
        return int(np.where(full, self._offered.sum(axis=1), np.inf).argmin()) if full.any() else None

    def choose(self, size: int, position: float, loyalty: float, *, roams: bool) -> I64:
        """As `Loads.choose`, among the takers. The room is then taken."""
        homes = self._loads.choose(position, loyalty, self.takers(size), roams=roams)
        if self.is_limited:
            self._used[_at(homes)] += size + DRAFTS
        return homes

    @property
    def overflows(self) -> bool:
        return bool((self._used > self._budgets).any())

    def relieve(self, slot: int) -> bool:
        """Count a session out if it shares a home that is over its budget. Returns whether it does."""
        at, taken = _at(self._places["home"][slot]), self._slots[slot]["size"] + DRAFTS
        if crowded := bool((self._used[at] > np.maximum(self._budgets[at], taken)).any()):
            self._used[at] -= taken
        return crowded


def _at(homes: I64) -> tuple[I64, I64]:
    firms = np.flatnonzero(homes != NONE)
    return firms, homes[firms]
