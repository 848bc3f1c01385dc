"""The order of the queue.

A free seat goes to the firm that has the fewest sessions running, within it to the user who has the fewest,
and among equals to the earliest. That needs no memory of past turns, so every gateway finds the same order
from the store alone. A prompt's length plays no part in it.
"""

import math
from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import I64, Flags
from enbanc.store.tables.queue import Open, Tier

_NUMBER, _ID, _USER, _FIRM, _ROSTER, _TIER, _UNREAD = _COLUMNS = range(7)


def _table(sessions: Iterable[Open]) -> I64:
    rows = [(x.number, *map(hash, (x.id, x.user, x.firm, x.roster)), x.tier, x.unread) for x in sessions]
    return np.array(rows, np.int64).reshape(-1, len(_COLUMNS))


def _hashes(names: Iterable[str]) -> I64:
    return np.fromiter(map(hash, names), np.int64)


def _count(hashes: I64, wanted: int) -> int:
    return int(np.count_nonzero(hashes == wanted))


def _turns(groups: I64, running: I64, order: I64) -> I64:
    """For each waiter, how many of its group run or come before it in `order`."""
    everybody = np.concatenate((running, groups[order]))
    by_group, turns = np.argsort(everybody, kind="stable"), np.empty_like(everybody)
    turns[by_group] = np.arange(len(by_group)) - np.searchsorted(everybody[by_group], everybody[by_group])
    own = np.empty_like(order)
    own[order] = turns[len(running) :]
    return own


class Turn(NamedTuple):
    user: int
    firm: int
    """These are hashes."""
    own: int
    in_firm: int
    """How many of her sessions, and of her firm's, wait before this one."""


class Line:
    """Those who wait in one band, in the order in which they would start if nobody else came."""

    def __init__(self, table: I64, running: Sequence[Open]) -> None:
        """`table` is in order of arrival."""
        running = running if len(table) else ()
        self._users, self._firms = _hashes(x.user for x in running), _hashes(x.firm for x in running)
        user_turns = _turns(table[:, _USER], self._users, np.arange(len(table)))
        firm_turns = _turns(table[:, _FIRM], self._firms, np.argsort(user_turns, kind="stable"))
        order = np.argsort(firm_turns, kind="stable")
        self._columns = np.ascontiguousarray(table[order].T)
        self.user_turns, self._firm_turns = user_turns[order], firm_turns[order]
        self.numbers, self.unread = self._columns[_NUMBER], self._columns[_UNREAD]
        self._by_id = np.argsort(self._columns[_ID])
        self._ids = self._columns[_ID, self._by_id]
        self._since = np.full(len(table), math.inf)

    def __len__(self) -> int:
        return len(self._ids)

    def follow(self, before: "Line", now: float) -> I64:
        """Take over from the line of the last review. Returns the users and firms of those who have left."""
        _, here, there = np.intersect1d(self.numbers, before.numbers, assume_unique=True, return_indices=True)
        self._since[:], self._since[here] = now, before._since[there]
        return np.delete(before._columns[_USER : _FIRM + 1], there, axis=1)

    def since(self, count: int) -> float:
        """When the earliest of the first so many was first seen."""
        return float(self._since[:count].min(initial=math.inf))

    def of_users(self, users: Iterable[str]) -> Flags:
        return np.isin(self._columns[_USER], _hashes(users))

    def find(self, session: str) -> tuple[int, Turn] | None:
        """How many a waiter is behind, and her turn."""
        found = np.searchsorted(self._ids, key := hash(session))
        if found == len(self) or self._ids[found] != key:
            return None
        user, firm = self._columns[_USER : _FIRM + 1, at := int(self._by_id[found])].tolist()
        own, in_firm = self.user_turns[at] - _count(self._users, user), self._firm_turns[at]
        return at, Turn(user, firm, int(own), int(in_firm) - _count(self._firms, firm))

    def find_new(self, session: Open) -> tuple[int, Turn]:
        """The same for one that has yet to join."""
        user, firm = hash(session.user), hash(session.firm)
        own = _count(self._columns[_USER], user)
        in_firm = _count(self._columns[_FIRM, self.user_turns <= own + _count(self._users, user)], firm)
        ahead = np.searchsorted(self._firm_turns, in_firm + _count(self._firms, firm), "right")
        return int(ahead), Turn(user, firm, own, in_firm)


class Waiters:
    """A copy of the store's queue, renewed a page at a time. It holds no text."""

    def __init__(self) -> None:
        self.sessions: dict[int, Open] = {}
        """By number."""
        self._table = _table(())

    def renew(self, page: Sequence[Open], after: int = 0, until: float = math.inf) -> None:
        """`page` has all that wait with numbers in that range, in order."""
        table, numbers = self._table, self._table[:, _NUMBER]
        start = np.searchsorted(numbers, after, "right")
        stop = len(table) if until == math.inf else np.searchsorted(numbers, until, "right")
        for number in numbers[start:stop].tolist():
            del self.sessions[number]
        self.sessions.update((each.number, each) for each in page)
        self._table = np.concatenate((table[:start], _table(page), table[stop:]))

    def discard(self, sessions: Iterable[Open]) -> None:
        if gone := [each.number for each in sessions if self.sessions.pop(each.number, None)]:
            self._table = np.delete(self._table, np.searchsorted(self._table[:, _NUMBER], gone), axis=0)

    def rosters(self) -> set[str]:
        return {each.roster for each in self._one_of_each(self._table, _ROSTER)}

    def flooders(self) -> set[str]:
        return {x.user for x in self._one_of_each(self._table[self._table[:, _TIER] == Tier.FLOOD], _USER)}

    def band(
        self, running: Sequence[Open], flooders: Collection[str], served: Iterable[str], *, bulk: bool
    ) -> tuple[Line, I64]:
        """The line of those whose rosters are served, and the hashed user of everybody in the band."""
        table = self._table
        table = table[
            ((table[:, _TIER] != Tier.ORDINARY) | np.isin(table[:, _USER], _hashes(flooders))) == bulk
        ]
        return Line(table[np.isin(table[:, _ROSTER], _hashes(served))], running), table[:, _USER].copy()

    def _one_of_each(self, table: I64, column: int) -> list[Open]:
        firsts = np.unique(table[:, column], return_index=True)[1]
        return [self.sessions[number] for number in table[firsts, _NUMBER].tolist()]
