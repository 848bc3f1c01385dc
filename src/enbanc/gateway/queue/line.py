"""The order of the queue.

A free place goes to the firm that has the fewest sessions running, within it to the user who has the fewest,
and among equals to the earliest. That needs no memory of past turns, so every gateway finds the same order
from the store alone. A prompt's length plays no part in it.

A text that is still warm passes cold ones, since after a long wait it would have to be read again. It does so
only while warm ones have under two thirds of the firm's sessions.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import I64
from enbanc.store.tables.queue import Open, Tier

_NUMBER, _ID, _USER, _FIRM, _ROSTER, _TIER, _UNREAD, _COLD = _COLUMNS = range(8)
_WARM_PER_COLD = 2


def _table(sessions: Iterable[Open]) -> I64:
    rows = [
        (x.number, *map(hash, (x.id, x.user, x.firm, x.roster)), x.tier, x.unread, x.is_cold)
        for x in sessions
    ]
    return np.array(rows, np.int64).reshape(-1, len(_COLUMNS))


def _hashes(names: Iterable[str]) -> I64:
    return np.fromiter(map(hash, names), np.int64)


def _turns(groups: I64, running: I64, order: I64) -> I64:
    """For each waiter, how many of its group run or come before it in `order`."""
    everybody = np.concatenate((running, groups[order]))
    by_group, turns, own = (
        np.argsort(everybody, kind="stable"),
        np.empty_like(everybody),
        np.empty_like(order),
    )
    turns[by_group] = np.arange(len(by_group)) - np.searchsorted(everybody[by_group], everybody[by_group])
    own[order] = turns[len(running) :]
    return own


def _counts(wanted: I64, among: I64) -> I64:
    among = np.sort(among)
    return np.searchsorted(among, wanted, "right") - np.searchsorted(among, wanted)


class Turn(NamedTuple):
    user: int
    firm: int
    """These are hashes."""
    own: int
    in_firm: int
    """How many of her sessions, and of her firm's, run or wait before this one."""


class Line:
    """Those who wait in one band, in the order in which they would start if nobody else came."""

    def __init__(self, table: I64, running: Sequence[Open]) -> None:
        """`table` is in order of arrival."""
        self._users, self._firms = _hashes(x.user for x in running), _hashes(x.firm for x in running)
        self._running = Counter[int](self._users.tolist())
        self._running_at = Counter[int](self._firms.tolist())
        self._users_of = Counter[int](
            dict(zip(self._users.tolist(), self._firms.tolist(), strict=True)).values()
        )
        cold, running_cold = table[:, _COLD], np.array([x.is_cold for x in running], np.int64)
        turns = _turns(table[:, _FIRM] ^ cold, self._firms ^ running_cold, np.arange(len(table)))
        order = np.argsort(np.where(cold, _WARM_PER_COLD * turns, turns), kind="stable")
        user_turns = _turns(table[:, _USER], self._users, order)
        firm_turns = _turns(table[:, _FIRM], self._firms, order[np.argsort(user_turns[order], kind="stable")])
        order = np.argsort(firm_turns, kind="stable")
        self._columns = np.ascontiguousarray(table[order].T)
        self._user_turns, self._firm_turns = user_turns[order], firm_turns[order]
        self._unread = np.concatenate(([0], self._columns[_UNREAD].cumsum()))
        self._cold = np.concatenate(([0], self._columns[_COLD].cumsum()))
        self._per_cold = min((len(running) + 1) / (int(running_cold.sum()) + 1), 1 + _WARM_PER_COLD)
        self._by_id = np.argsort(self._columns[_ID])
        self._ids = self._columns[_ID, self._by_id]
        self._lookups: dict[tuple[int, int, bool], tuple[int, int, int]] = {}

    def __len__(self) -> int:
        return len(self._ids)

    def numbers(self, unread: float = math.inf, without: Iterable[str] = ()) -> Iterator[int]:
        """Of those with less than that to read, apart from those users'."""
        wanted = (self._columns[_UNREAD] < unread) & ~np.isin(self._columns[_USER], _hashes(without))
        return map(int, self._columns[_NUMBER, wanted])

    def unread(self, count: int) -> int:
        """Of the first so many together."""
        return int(self._unread[count])

    def sessions(self, count: int) -> float:
        """What the first so many will come to, with the warm ones that follow from them and pass the rest."""
        return max(count, self._per_cold * int(self._cold[count]))

    def ahead_of(self, session: str) -> int | None:
        at = np.searchsorted(self._ids, key := hash(session))
        return int(self._by_id[at]) if at < len(self) and self._ids[at] == key else None

    def turn_at(self, ahead: int) -> Turn:
        """Of the one behind so many."""
        columns = self._columns[_USER], self._columns[_FIRM], self._user_turns, self._firm_turns
        return Turn(*(int(column[ahead]) for column in columns))

    def next_turn(self, session: Open, newcomers: int) -> Turn:
        """Of a new session, whose user has so many others that are not in the line yet."""
        user, firm, (_, own, in_firm) = hash(session.user), hash(session.firm), self._look_up(session)
        own += self._running[user]
        return Turn(user, firm, own + newcomers, self._running_at[firm] + in_firm + newcomers)

    def rounds(self, turn: Turn) -> float:
        """How many sessions' lengths it waits, if its firm and its user have only their shares."""
        users = self._users_of[turn.firm] + (turn.user not in self._running)
        places = len(self._users) / (len(self._users_of) + (turn.firm not in self._users_of))
        return max(
            (turn.in_firm - self._running_at[turn.firm] + 1) / max(places, 1),
            (turn.own - self._running[turn.user] + 1) / max(places / users, 1),
        )

    def open_counts(self, users: I64, firms: I64) -> tuple[I64, I64]:
        """How many sessions of each of these run or wait."""
        own = _counts(users, np.concatenate((self._users, self._columns[_USER])))
        return own, _counts(firms, np.concatenate((self._firms, self._columns[_FIRM])))

    def ahead_of_new(self, session: Open) -> tuple[int, int]:
        """How many a new session would wait behind, and how many of all are its user's."""
        return self._look_up(session)[:2]

    def _look_up(self, session: Open) -> tuple[int, int, int]:
        """Those, and how many of its firm's it would wait behind."""
        if not len(self):
            return 0, 0, 0
        user, firm, cold = key = hash(session.user), hash(session.firm), session.is_cold
        if key not in self._lookups:
            own = int(np.count_nonzero(self._columns[_USER] == user))
            before = self._user_turns < own + self._running[user] + (self._columns[_COLD] <= cold)
            in_firm = int(np.count_nonzero(before & (self._columns[_FIRM] == firm)))
            ahead = np.searchsorted(self._firm_turns, in_firm + self._running_at[firm], "right")
            self._lookups[key] = int(ahead), own, in_firm
        return self._lookups[key]


class Waiters:
    """A copy of the store's queue, renewed a page at a time. It holds no text."""

    def __init__(self) -> None:
        self.sessions: dict[int, Open] = {}
        """By number."""
        self._table = _table(())

    @property
    def last(self) -> int:
        return int(self._table[-1, _NUMBER]) if self.sessions else 0

    def after(self, number: int) -> list[Open]:
        numbers = self._table[:, _NUMBER]
        return [self.sessions[each] for each in numbers[numbers > number].tolist()]

    def renew(self, after: int, page: Sequence[Open], *, to_the_end: bool) -> None:
        """`page` has all that wait from after that number until its own last, or until the end."""
        table, numbers = self._table, self._table[:, _NUMBER]
        start = np.searchsorted(numbers, after, "right")
        stop = len(table) if to_the_end else np.searchsorted(numbers, page[-1].number, "right")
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
        flood = self._table[self._table[:, _TIER] == Tier.FLOOD]
        return {each.user for each in self._one_of_each(flood, _USER)}

    def line(
        self, running: Sequence[Open], flooders: Collection[str], rosters: Iterable[str], *, bulk: bool
    ) -> Line:
        """One band of those whose rosters are among these."""
        table = self._table
        yielding = (table[:, _TIER] != Tier.ORDINARY) | np.isin(table[:, _USER], _hashes(flooders))
        return Line(table[(yielding == bulk) & np.isin(table[:, _ROSTER], _hashes(rosters))], running)

    def _one_of_each(self, table: I64, column: int) -> list[Open]:
        firsts = np.unique(table[:, column], return_index=True)[1]
        return [self.sessions[number] for number in table[firsts, _NUMBER].tolist()]
