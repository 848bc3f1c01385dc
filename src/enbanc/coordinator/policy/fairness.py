"""Shares the firms' time between users by what their sessions cost. The servers see none of it.

Cost is counted in tokens: one for each that is read or scored, and more for a dear list. Every user earns
the same share of all that is spent, and what she spends beyond that is her *debt*. One number, the *level*,
holds the earnings, so a user's account is only the level at which she will owe nothing.

| Her debt, in bursts | What happens |
| --- | --- |
| For lists, from 1 to 2 | Her trees shrink, in the end to their roots |
| In all, above 1.5 | Her new sessions wait |
| For lists, above 2, and still growing | Some of her sessions go back to the queue |

One ordinary session runs up no debt for lists. Its tree is as wide as the firms have time for, which is the
planner's choice and not her demand.
"""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

import numpy as np

from enbanc.coordinator.draft_trees import DraftTrees, Nodes
from enbanc.coordinator.verify.answers import Taken
from enbanc.coordinator.verify.terms import Arrival
from enbanc.decoding.arrays import I64, Records
from enbanc.decoding.codes import UNIT
from enbanc.forest.arena import grown
from enbanc.forest.work import Terms
from enbanc.jit import kernel
from enbanc.tuning import Tuning
from enbanc.wire.feed import Spenders

_SHRINK, _WAIT, _PARK = 1.0, 1.5, 2.0
_UNREAD = 2.0
"""The bursts of prompts, beyond `least_unread`, that a user may have waiting at the firms."""
_LEAST_NEED = 1e-3
_YIELDING = 6
"""Beyond a burst, urgency falls with this power of the debt. A wait raises it with only the third."""
_REVIEW_S = 0.25
_STALE_S = 2.0
"""After this long, neither a review nor a gateway's word says what is being spent."""
_MEMORY_S = 8.0
"""About how long the rate of spending is remembered."""
_ENTRIES_A_TOKEN = 16
"""A list of this many entries costs as much as scoring its node."""
_MOST_EFFORT = 16
_OPENING = 150
"""What a session costs the coordinator and the store, however short it is."""
_LEAST_SHARE = 0.16
"""However full the firms are, since the busiest ordinary user spends 12%."""
_FOR_LISTS = 0.8
"""The part of her share that a user's lists alone may take. They lengthen every round, and prompts only
some. A smaller share for both would make the busiest ordinary user's long prompts wait."""
_FORGIVING_S = 1.0
"""While there are other users, forgiving a burst takes this long, since a hog shows only after seconds."""
_ALL_HERE = 0.85
"""With this part of a user's spending, a coordinator takes it that it has all. A gateway's word is late."""
_MODEST_SHARE, _MANY_USERS, _MODEST_BURSTS = 0.2, 16, 4
"""A user who spends less than that share in the whole cluster, among so many, has a burst so many times as
large. The busiest ordinary one often has far more than her usual share at one coordinator."""
_MODEST_HERE = 1 / 2
"""So she may spend this share there. Sessions that wait keep other users' away, and so raise her share."""
_NOBODY = Spenders(0, {})

_SEAT = np.dtype(
    [
        ("user", np.int64),
        ("prompt", np.int64),
        ("began_with", np.int64),  # the size of the trunk when the session got its slot
        ("effort", np.float64),  # the least that one of its nodes costs
        ("spent", np.float64),  # on lists, since the last review
        ("nodes", np.float64),  # the number of those lists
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
    recent: float = 0.0
    """What she has spent, fading with time."""


@kernel
def _charge(nodes: Nodes, seats: Records, numbers: I64, ends: I64, serial: int) -> None:
    """A list counts even if its node has been dropped, unless the node's number is in use again."""
    for index, number in enumerate(numbers):
        if nodes.born[number] <= serial and 0 <= nodes.slot[number] < len(seats):
            seat, entries = seats[nodes.slot[number]], ends[index + 1] - ends[index]
            seat["spent"] += max(entries / _ENTRIES_A_TOKEN, seat["effort"])
            seat["nodes"] += 1


def _effort(terms: Terms) -> float:
    """A firm sorts more of its row the less `top_p` leaves out: 0.99 costs 3 times as much, and 0.999 15.

    Under a penalty that rewards, it can rule no token out without scoring it.
    """
    if terms.reach and min(terms.frequency, terms.frequency + terms.presence) < 0:
        return _MOST_EFFORT
    if terms.top_p >= UNIT:
        return 1
    return min(1 + _MOST_EFFORT * UNIT / 1000 / (UNIT - terms.top_p), _MOST_EFFORT)


class Fairness:
    def __init__(self, trees: DraftTrees, tuning: Tuning) -> None:
        self._trees, self._tuning = trees, tuning
        self._seats: Records = np.zeros(0, _SEAT)
        self._accounts: defaultdict[int, _Account] = defaultdict(_Account)
        self._present: Counter[int] = Counter()
        """Each user's sessions, running or waiting."""
        self._answers = itertools.count()
        self._level, self._share = 0.0, 1.0
        self._bonus, self._unreviewed = 0.0, 0.0
        """What idle firms add to a share above a half, and the spending on which it has yet to be earned."""
        self._markup = 1.0
        """On lists, in the debt for lists: her share of all over her share for them."""
        self._reviewed_at, self._reviewed_level, self._recent = -math.inf, 0.0, 0.0
        self._spenders, self._overheard_at = _NOBODY, -math.inf
        self._load, self._forgivable = 1.0, 0.0
        """As of the last review, and how much may still be forgiven before the next."""
        self._hogs: set[int] = set()
        """The users who are over their share of the whole cluster."""
        self.standing: Records = np.zeros(0, STANDING)
        """A row for each slot."""

    def enter(self, user: int) -> None:
        self._present[user] += 1
        if self._present[user] == 1:  # or all that she sends before the next review would be free
            self._set_share()

    def leave(self, user: int, slot: int | None) -> None:
        """Her debt stays, so cancelling saves nothing that was already asked of the firms."""
        if slot is not None:
            seat = self._seats[slot]
            self._pay_for_lists(user, float(seat["spent"]), float(seat["nodes"]))
            seat["spent"] = seat["nodes"] = 0
        self._present[user] -= 1
        if not self._present[user]:
            del self._present[user]

    def must_wait(self, user: int) -> bool:
        """A prompt cannot be taken back, so even a user who is alone has only so much waiting to be read."""
        seats, burst = self._seats, self._burst_of(user)
        if self._debt(user) > _WAIT * burst:
            self._forgive()
            if self._debt(user) > _WAIT * burst:
                return True
        sizes = self._trees.trunks.size[: len(seats)]
        unread = (seats["user"] == user) & (seats["prompt"] == sizes)
        prompts = seats["prompt"][unread]
        return bool(len(prompts) > 1 and prompts.sum() > self._tuning.least_unread + _UNREAD * self._burst)

    def seat(self, slot: int, user: int, arrival: Arrival, *, charged: bool) -> None:
        """Charge for reading the session's text, once. `k` is a deposit, so few long lists start at once.

        A contract and a draft for it are no more than her due, since reading takes turns with writing.
        """
        self._seats, self.standing = (grown(each, slot + 1) for each in (self._seats, self.standing))
        effort = _effort(arrival.terms)
        self._seats[slot] = user, arrival.plan["prompt"], len(arrival.prefix), effort, 0, 0
        self.standing[slot] = self._standing(user)
        most = self._tuning.long_text if self._present[user] <= 2 and user not in self._hogs else math.inf
        self._spend(user, (0 if charged else min(len(arrival.prefix), most)) + arrival.terms.k + _OPENING)

    def refund(self, user: int, tokens: int) -> None:
        """The firms had that much of one of her prompts in their caches. Her share of it is hers already."""
        account = self._accounts[user]
        account.clear_at -= (1 - self._share) * tokens
        account.recent = max(account.recent - tokens, 0)

    def spending(self, now: float) -> Counter[int]:
        """What each user who is present has lately spent. Nobody counts while the sessions are stuck."""
        users = self._present if now < self._reviewed_at + _STALE_S else ()
        return Counter({user: round(self._accounts[user].recent) for user in users})

    def overhear(self, spenders: Spenders, now: float) -> None:
        """Word of other users stands until it is stale, so the gap between two sessions frees nobody."""
        if self._names_others(spenders):
            self._spenders, self._overheard_at = spenders, now

    @property
    def review_at(self) -> float:
        return self._reviewed_at + _REVIEW_S

    def hear(self, taken: Taken) -> None:
        """All firms are asked the same, so of as many answers with lists as firms, one is charged."""
        if len(taken.first) and next(self._answers) % self._trees.firms == 0:
            scores = taken.scores
            _charge(self._trees.nodes, self._seats, scores.nodes, scores.lists.ends, taken.head.serial)

    def review(self, now: float, load: float) -> list[int]:
        """Settle the accounts, a few times a second. Returns the slots whose sessions must now wait.

        `load` is the share of a round that grows with the work. The lighter it is, the less a user's
        share of the work holds the others up, so the more she may have.
        """
        if now < self.review_at:
            return []
        seats, passed_s = self._seats, now - self._reviewed_at
        if now >= self._overheard_at + _STALE_S:
            self._spenders = _NOBODY
        self._load, self._forgivable = load, self._burst * min(passed_s / _FORGIVING_S, 1)
        self._set_share()
        live = np.flatnonzero(self._trees.trunks.size)
        users, places = np.unique(seats["user"][live], return_inverse=True)
        spent, nodes = (
            dict(zip(users.tolist(), np.bincount(places, seats[name][live]).tolist(), strict=True))
            for name in ("spent", "nodes")
        )
        seats["spent"] = seats["nodes"] = 0
        self._settle(spent, nodes, passed_s)
        earned = (self._level - self._reviewed_level) / self._markup
        self._reviewed_at, self._reviewed_level = now, self._level
        self.standing[live] = np.array([self._standing(user) for user in spent], STANDING)[places]
        return [
            slot
            for user, tokens in spent.items()
            if tokens > earned and self._list_debt(user) > _PARK * self._burst_of(user)
            for slot in self._longest_served(user, live, 1 - earned / tokens)
        ]

    @property
    def _burst(self) -> float:
        return max(self._tuning.burst_s * self._recent / _MEMORY_S, self._tuning.least_burst)

    def _is_modest(self, user: int) -> bool:
        return self._spenders.users >= _MANY_USERS and self._spenders.shares.get(user, 1) < _MODEST_SHARE

    def _burst_of(self, user: int) -> float:
        return self._burst * (_MODEST_BURSTS if self._is_modest(user) else 1)

    def _names_others(self, spenders: Spenders) -> bool:
        """Whether a user here has company in the cluster."""
        return spenders.users > 1 or not spenders.shares.keys() <= self._present.keys()

    def _set_share(self) -> None:
        def among(users: int, part: float = 1) -> float:
            """However few the users are, each may spend an equal share."""
            usual = part * self._tuning.round_share
            return max(usual / max(self._load, usual), part * _LEAST_SHARE, 1 / max(users, 1))

        everywhere = self._spenders
        self._hogs = {user for user, share in everywhere.shares.items() if share > among(everywhere.users)}
        users = max(
            len(self._present), everywhere.users if self._hogs else 0, 1 + self._names_others(everywhere)
        )
        self._share = min(among(users), 1 / 2) if users > 1 else 1
        self._bonus, self._markup = among(users) - self._share, among(users) / among(users, _FOR_LISTS)

    def _forgive(self) -> None:
        """Whoever owes least here owes nothing, unless she is in the way of other coordinators' users."""
        least = min(map(self._debt, self._present.keys() - self._hogs), default=0)
        if self._share < 1:
            least = min(least, self._forgivable)
            self._forgivable -= least
        self._level += least

    def _spend(self, user: int, tokens: float) -> None:
        account = self._accounts[user]
        account.clear_at = max(account.clear_at, self._level) + tokens
        account.recent += tokens
        self._level += self._share * tokens
        self._recent += tokens
        self._unreviewed += tokens

    def _debt(self, user: int) -> float:
        return max(self._accounts[user].clear_at - self._level, 0)

    def _list_debt(self, user: int) -> float:
        return max(self._accounts[user].lists_clear_at - self._level, 0)

    def _standing(self, user: int) -> tuple[float, float, float]:
        burst = self._burst_of(user)
        need = min(max((_PARK - self._list_debt(user) / burst) / (_PARK - _SHRINK), _LEAST_NEED), 1)
        urgency = max(self._debt(user) / burst, 1) ** -_YIELDING
        voices = self._share * len(self._present) if self._share < 1 else math.inf
        return need, urgency, need * min(voices / self._present[user], 1)

    def _pay_for_lists(self, user: int, tokens: float, nodes: float) -> None:
        account, free = self._accounts[user], nodes * self._has_one_session(user)
        account.lists_clear_at = max(account.lists_clear_at, self._level) + self._markup * (tokens - free)
        self._spend(user, tokens)
        account.clear_at -= free

    def _has_one_session(self, user: int) -> bool:
        """In the whole cluster, going by where she spends."""
        everywhere = self._spenders.shares.get(user, 0) * self._spenders.total
        return self._present[user] == 1 and self._accounts[user].recent >= _ALL_HERE * everywhere

    def _settle(self, spent: Mapping[int, float], nodes: Mapping[int, float], passed_s: float) -> None:
        fading = math.exp(-passed_s / _MEMORY_S)
        self._recent *= fading
        for account in self._accounts.values():
            account.recent *= fading
        for user, tokens in spent.items():
            self._pay_for_lists(user, tokens, nodes[user])
        self._level += self._bonus * self._unreviewed  # only if the firms have stayed idle
        extra = max(_MODEST_HERE - self._share, 0) * self._unreviewed
        for user in filter(self._is_modest, self._present.keys() - self._hogs):
            self._accounts[user].clear_at -= extra
            self._accounts[user].lists_clear_at -= extra
        self._unreviewed = 0
        self._forgive()
        least = self._tuning.least_earnings * min(passed_s, _MEMORY_S)
        self._level = max(self._level, self._reviewed_level + least)
        for user in self._accounts.keys() - self._present.keys():
            if not self._debt(user):
                del self._accounts[user]

    def _longest_served(self, user: int, live: I64, part: float) -> Iterable[int]:
        """That part of her slots. None goes without having written, so every session ends some time.

        If some of her sessions wait already it is rounded up, since the last few still keep her in debt.
        """
        slots = live[self._seats["user"][live] == user]
        written = self._trees.trunks.size[slots] - self._seats["began_with"][slots]
        rounded = math.ceil if self._present[user] > len(slots) else math.floor
        order = np.argsort(-written)[: rounded(part * len(slots))]
        return list(slots[order[written[order] > 0]].tolist())
