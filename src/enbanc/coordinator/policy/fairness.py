"""Shares the firms' time between users by what their sessions cost. The servers see none of it.

Cost is counted in tokens: one for each that is read or scored, and more for a long list. Every user earns
the same share of all that is spent, and what she spends beyond that is her *debt*. One number, the *level*,
holds the earnings, so a user's account is only the level at which she will owe nothing.

| Her debt, in bursts | What happens |
| --- | --- |
| For lists, from 1 to 2 | Her trees shrink, in the end to their roots |
| In all, above 1.5 | Her new sessions wait |
| For lists, above 2, and still growing | Some of her sessions go back to the queue |
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

import numpy as np

from enbanc.coordinator.trees import Editor
from enbanc.coordinator.verify.answers import Taken
from enbanc.coordinator.verify.terms import Arrival
from enbanc.decoding.arrays import I64, Records
from enbanc.jit import kernel
from enbanc.tuning import Tuning
from enbanc.wire.arena import grown

_SHRINK, _WAIT, _PARK = 1.0, 1.5, 2.0
_LEAST_NEED = 1e-3
_YIELDING = 6
"""Beyond a burst, urgency falls with this power of the debt. A wait raises it with only the third."""
_REVIEW_S = 0.25
_MEMORY_S = 8.0
"""About how long the rate of spending is remembered."""
_ENTRIES_A_TOKEN = 16
"""A list of this many entries costs as much again as scoring its node."""
_OPENING = 150
"""What a session costs the coordinator and the store, however short it is."""
_EQUAL_SHARES = 1.5
"""However few the users are, each may spend this multiple of an equal share."""

_SEAT = np.dtype(
    [
        ("user", np.int64),
        ("began_with", np.int64),  # the size of the trunk when the session got its slot
        ("spent", np.float64),  # on lists, since the last review
    ]
)


STANDING = np.dtype([("need", np.float64), ("urgency", np.float64), ("voice", np.float64)])
"""Factors, which are 1 for an ordinary user: on a session's need, on its urgency, and on its weight in the
means by which the other sessions are judged."""


@dataclass(slots=True)
class _Account:
    clear_at: float = 0.0
    lists_clear_at: float = 0.0
    """The same, counting only lists. So one long prompt does not shrink the trees that follow it."""


@kernel
def _charge(
    nodes: Records, marks: Records, seats: Records, numbers: I64, ends: I64, serial: int, part: float
) -> None:
    """A list counts even if its node has been dropped, unless the node's number is in use again."""
    for index, number in enumerate(numbers):
        if marks[number]["born"] <= serial and 0 <= nodes[number]["slot"] < len(seats):
            entries = ends[index + 1] - ends[index]
            seats[nodes[number]["slot"]]["spent"] += part * max(entries / _ENTRIES_A_TOKEN, 1)


class Fairness:
    def __init__(self, editor: Editor, tuning: Tuning) -> None:
        self._editor, self._tuning = editor, tuning
        self._seats: Records = np.zeros(0, _SEAT)
        self._accounts: defaultdict[int, _Account] = defaultdict(_Account)
        self._present: Counter[int] = Counter()
        """Each user's sessions, running or waiting."""
        self._level, self._share = 0.0, 1.0
        self._reviewed_at, self._reviewed_level, self._recent = -math.inf, 0.0, 0.0
        self.standing: Records = np.zeros(0, STANDING)
        """A row for each slot."""

    def enter(self, user: int) -> None:
        self._present[user] += 1

    def leave(self, user: int, slot: int | None) -> None:
        """Her debt stays, so cancelling saves nothing that was already asked of the firms."""
        self._present[user] -= 1
        if not self._present[user]:
            del self._present[user]
        if slot is not None:
            self._pay_for_lists(user, float(self._seats[slot]["spent"]))
            self._seats[slot]["spent"] = 0

    def must_wait(self, user: int) -> bool:
        """The user who owes least never waits. So one who is alone has the firms to herself."""
        if self._debt(user) > _WAIT * self._burst:
            self._level += min(map(self._debt, self._present))
        return self._debt(user) > _WAIT * self._burst

    def seat(self, slot: int, user: int, arrival: Arrival) -> None:
        """Charge for reading the session's text. `k` is a deposit, so few long lists start at once."""
        self._seats, self.standing = (grown(each, slot + 1) for each in (self._seats, self.standing))
        self._seats[slot], self.standing[slot] = (user, len(arrival.prefix), 0), self._standing(user)
        self.charge(user, len(arrival.prefix) + arrival.terms.k + _OPENING)

    def charge(self, user: int, tokens: float) -> None:
        """A negative number gives back the price of tokens that no firm had to read after all."""
        account = self._accounts[user]
        account.clear_at = max(account.clear_at, self._level) + tokens
        self._level += self._share * max(tokens, 0)
        self._recent += max(tokens, 0)

    def hear(self, taken: Taken) -> None:
        editor, scores = self._editor, taken.scores
        columns = editor.forest.nodes, editor.marks, self._seats, scores.nodes, scores.lists.ends
        _charge(*columns, taken.head.serial, 1 / editor.cells.shape[1])

    def review(self, now: float, load: float) -> list[int]:
        """Settle the accounts, a few times a second. Returns the slots whose sessions must now wait.

        `load` is the share of a round that grows with the work. The lighter it is, the less a user's
        share of the work holds the others up, so the more she may have.
        """
        if (passed_s := now - self._reviewed_at) < _REVIEW_S:
            return []
        tuning, seats = self._tuning, self._seats
        self._recent *= math.exp(-passed_s / _MEMORY_S)
        self._share = max(tuning.user_share / max(load, tuning.user_share), self._equal_share)
        live = np.flatnonzero(self._editor.forest.slots["size"])
        users, places = np.unique(seats["user"][live], return_inverse=True)
        spent = dict(zip(users.tolist(), np.bincount(places, seats["spent"][live]).tolist(), strict=True))
        seats["spent"] = 0
        self._settle(spent, min(passed_s, _MEMORY_S))
        earned = self._level - self._reviewed_level
        self._reviewed_at, self._reviewed_level = now, self._level
        self.standing[live] = np.array([self._standing(user) for user in spent], STANDING)[places]
        return [
            slot
            for user, tokens in spent.items()
            if tokens > earned and self._list_debt(user) > _PARK * self._burst
            for slot in self._longest_served(live[seats["user"][live] == user], 1 - earned / tokens)
        ]

    @property
    def _burst(self) -> float:
        return max(self._tuning.burst_s * self._recent / _MEMORY_S, self._tuning.least_burst)

    @property
    def _equal_share(self) -> float:
        return _EQUAL_SHARES / max(len(self._present), _EQUAL_SHARES)

    def _debt(self, user: int) -> float:
        return max(self._accounts[user].clear_at - self._level, 0)

    def _list_debt(self, user: int) -> float:
        return max(self._accounts[user].lists_clear_at - self._level, 0)

    def _standing(self, user: int) -> tuple[float, float, float]:
        burst = self._burst
        need = min(max((_PARK - self._list_debt(user) / burst) / (_PARK - _SHRINK), _LEAST_NEED), 1)
        urgency = max(self._debt(user) / burst, 1) ** -_YIELDING
        voices = self._share * len(self._present) if self._share < 1 else math.inf
        return need, urgency, need * min(voices / self._present[user], 1)

    def _pay_for_lists(self, user: int, tokens: float) -> None:
        account = self._accounts[user]
        account.lists_clear_at = max(account.lists_clear_at, self._level) + tokens
        self.charge(user, tokens)

    def _settle(self, spent: Mapping[int, float], passed_s: float) -> None:
        for user, tokens in spent.items():
            self._pay_for_lists(user, tokens)
        self._level += min(map(self._debt, self._present), default=0)
        self._level = max(self._level, self._reviewed_level + self._tuning.least_earnings * passed_s)
        for user in [user for user in self._accounts if not self._debt(user)]:
            del self._accounts[user]

    def _longest_served(self, slots: I64, part: float) -> Iterable[int]:
        """That part of the slots. None goes without having written, so every session ends some time."""
        written = self._editor.forest.slots["size"][slots] - self._seats["began_with"][slots]
        order = np.argsort(-written)[: int(part * len(slots))]
        return list(slots[order[written[order] > 0]].tolist())
