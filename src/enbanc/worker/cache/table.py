"""One table of the texts whose states a server holds. It alone decides which has room, and in which tier.

| Tier | Holds | Bound |
| --- | --- | --- |
| Ready | Open sessions that the model can score at once | `open_tokens` |
| Parked | Other open sessions, in the host's memory | `cache_tokens`, with the next |
| Cached | Ended sessions and published precedents, on the `Shelf` | `cache_tokens` |

Open sessions get room in the order of their tickets, and whatever does not fit is passed over. Every firm is
told the same tickets, so the first session has room everywhere, and no two firms can each keep it for the
other's loser. A coordinator gives a session a later ticket when its turn is over, so nobody waits for ever.

`Pool` keeps the parked states, and guards the model against a mistake here. It has no clock.
See journal/one-table.md.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import I32, I64, Flags, Records
from enbanc.forest.work import DRAFTS, FILL, STANDBY
from enbanc.jit import kernel
from enbanc.models.base import Model
from enbanc.worker.budget import TAIL
from enbanc.worker.cache.chores import Chore
from enbanc.worker.cache.shelf import Bounds, Shelf
from enbanc.worker.mirror import Mirror
from enbanc.worker.pool import Pool

_COPY, _IDLE, _READING, _WRITING, _CHOSEN = range(5)
"""What a server does with a session, in the order in which they are parked. The last is in the next pass."""
_EXCHANGE_S = 0.8
"""A session that was parked may then take the place of others that write. Each exchange costs a restoring."""
_IDLE_S = 2.0
"""A session that has asked for nothing for this long waits for another firm. If it stayed ready, two firms
could each hold a text that the other has no room to read. See journal/contracts-fault-check.md."""
_PUT_OFF_S = 30.0
"""A new long text waits this long for the sessions that write to leave it room, and then takes turns."""


class Place(NamedTuple):
    mirror: Mirror
    slot: int

    @property
    def row(self) -> np.void:
        row: np.void = self.mirror.forest.slots[self.slot]
        return row

    @property
    def role(self) -> int:
        return int(self.mirror.roles[self.slot])

    @property
    def cached(self) -> I32:
        """What the model has read. It stays valid just after the slot has closed."""
        return self.mirror.forest.tokens[self.row["start"] :][: self.row["read"]]


@dataclass(slots=True)
class User:
    """One slot's use of a prefix."""

    feed: int
    first_size: int
    """Of its trunk. Once that has grown, there is nothing left to borrow."""
    borrowed: int = 0


class Orphaned(NamedTuple):
    since: float
    cached: I32
    was_copy: bool


@dataclass(slots=True, eq=False)
class Prefix:
    """An open session's text."""

    model: Model
    handle: int
    users: dict[Place, User] = field(default_factory=dict)
    """It has two while it moves between coordinators, and none once its coordinator's connection has gone."""
    orphaned: Orphaned | None = None

    @property
    def cached(self) -> I32:
        texts = [self.orphaned.cached] if self.orphaned else (place.cached for place in self.users)
        return max(texts, key=len, default=np.zeros(0, np.int32))


@kernel
def _ready(slots: Records, mine: Flags, parked: Flags, long: float) -> tuple[I64, I64]:
    """By slot: the tokens that the model holds ready, and what they are for."""
    tokens, kinds = np.zeros(len(slots), np.int64), np.empty(len(slots), np.int64)
    for index, slot in enumerate(slots):
        tokens[index] = (slot["read"] + DRAFTS) * (slot["size"] > 0 and not parked[index])
        is_read = slot["size"] >= long and slot["size"] - slot["read"] > TAIL
        kinds[index] = _COPY if not mine[index] else _READING if is_read else _WRITING
    return tokens, kinds


def warm(slots: Records) -> None:
    _ready(slots, none := np.zeros(len(slots), np.bool_), none, 1.0)


def _reluctance(excess: int, held: tuple[int, int, Mirror, int]) -> tuple[int, bool, float]:
    """Of each kind, one that is just enough goes first. One that writes goes later the more urgent it is."""
    kind, size, mirror, slot = held
    urgency = mirror.urgencies[slot] if kind == _WRITING else 1
    return kind, size < excess, (abs(size - excess) + 64 * DRAFTS) * urgency


class Table:
    def __init__(self, bounds: Bounds, pool: Callable[[str], Pool | None], chores: list[Chore]) -> None:
        """`pool` gives the budget of the model with a fingerprint."""
        self.shelf = Shelf(bounds, chores)
        self.prefixes: dict[tuple[Model, int], Prefix] = {}
        """By model and handle. Orphans are in the order in which they lost their users."""
        self.mirrors: dict[Mirror, Pool | None] = {}
        self.silent: set[Mirror] = set()
        """Those whose coordinators may hang, and would then never end a turn."""
        self.reserved = Counter[Pool]()
        """For texts that are no session's, and go before them all."""
        self.long = math.inf
        """A text of so many tokens is long."""
        self._bounds, self._pool, self._chores, self._now = bounds, pool, chores, 0.0
        self._ready: dict[Mirror, tuple[I64, I64]] = {}
        """As `_ready` gives it, for the mirrors whose models park. `survey` brings it up to date."""

    def pool(self, model: Model) -> Pool | None:
        return self._pool(model.fingerprint)

    def parks(self, model: Model) -> bool:
        return bool((pool := self.pool(model)) and pool.parking)

    def has_room(self, model: Model, tokens: int) -> bool:
        """Whether a text can be read without pushing out an open session."""
        pool = self.pool(model)
        held = sum(mirror.taken for mirror, own in self.mirrors.items() if own is pool)
        return pool is None or not held or held + tokens <= pool.whole

    def orphans(self) -> list[Prefix]:
        return [prefix for prefix in self.prefixes.values() if prefix.orphaned]

    def parked(self) -> Bounds:
        """What open sessions take of the prefix cache. A loan goes straight to a model that parks nothing."""
        orphans = (x for x in self.orphans() if (pool := self.pool(x.model)) and pool.is_parked(x.handle))
        sizes = [(prefix.model, len(prefix.cached)) for prefix in orphans]
        for mirror, pool in self.mirrors.items():
            if pool and pool.parking:
                sizes.append(
                    (mirror.model, int(mirror.forest.slots["read"] @ (mirror.parked & mirror.in_use)))
                )
        return Bounds(sum(size for _, size in sizes), sum(size * model.state_bytes for model, size in sizes))

    def share_out(self, ticket: Callable[[int], int]) -> Iterator[tuple[Prefix, bool]]:
        """Each prefix of the models that are short of room, and whether it has any. `ticket` is by handle."""
        for pool in filter(None, set(self.mirrors.values())):
            mirrors = [mirror for mirror, own in self.mirrors.items() if own is pool]
            taken, homes = sum(mirror.taken for mirror in mirrors), sum(mirror.held for mirror in mirrors)
            for_copies = self._for_copies(pool, mirrors) if pool.parking else pool.whole
            is_short = taken + self.reserved[pool] > FILL * pool.whole or taken - homes > for_copies
            if is_short or self.orphans() or any(mirror.evicted.any() for mirror in mirrors):
                yield from self._share_out(pool, ticket, for_copies)

    def survey(self, now: float) -> bool:
        """Before a pass is planned, park what sessions have outgrown. Returns whether any model parks."""
        self._now, self._ready = now, {}
        for mirror in (mirror for mirror, pool in self.mirrors.items() if pool and pool.parking):
            slots, clocks = mirror.forest.slots, mirror.clocks
            # States arrive between passes, when no room is made for them.
            for slot in np.flatnonzero(
                mirror.waits & ~mirror.parked & (slots["size"] - slots["read"] > TAIL)
            ):
                self._park(mirror, int(slot))
            clocks["idle_at"] = np.where(mirror.demands().unscored, np.nan, np.fmin(clocks["idle_at"], now))
            self._ready[mirror] = (ready := _ready(slots, mirror.mine, mirror.parked, float(self.long)))
            overdue = (now > clocks["put_off_at"] + _PUT_OFF_S) | (slots["opened"] == 0)
            ready[1][(ready[1] == _READING) & overdue] = _WRITING
            ready[1][mirror.mine & (now > clocks["idle_at"] + _IDLE_S)] = _IDLE
        for pool in filter(None, {self.mirrors[mirror] for mirror in self._ready}):
            self._clear(pool, 0, _WRITING)
        return bool(self._ready)

    def make_ready(self, mirror: Mirror, slot: int, more: int) -> bool:
        """Whether a slot can be served, and read so many more tokens. Nothing gives way to a copy.

        A new long text begins only if those that write leave room for all of it, and some to spare.
        """
        if mirror not in self._ready or not (pool := self.mirrors[mirror]):
            return True
        (held, kinds), row, clock = self._ready[mirror], mirror.forest.slots[slot], mirror.clocks[slot]
        is_due = not self._now < clock["parked_at"] + _EXCHANGE_S
        dearest = -1 if kinds[slot] <= _IDLE else _WRITING if kinds[slot] == _WRITING and is_due else _READING
        is_new = kinds[slot] == _READING and mirror.parked[slot]
        writing = self._held(pool, _WRITING) if is_new else 0
        spare = min(row["size"] - row["read"], writing)
        own, held[slot] = held[slot], 0
        size = max(int(row["read"]) + more + DRAFTS, own)
        is_cramped = writing and writing + row["size"] + DRAFTS + spare > pool.tokens
        fits = not is_cramped and self._clear(pool, size, dearest)
        held[slot] = size if fits else own
        if kinds[slot] == _READING:
            clock["put_off_at"] = np.nan if fits else np.fmin(clock["put_off_at"], self._now)
        kinds[slot] = _CHOSEN if fits else kinds[slot]
        return fits

    def is_ready(self, mirror: Mirror) -> Flags:
        """By slot, whether it may be served in the pass that is being planned."""
        return self._ready[mirror][0] > 0 if mirror in self._ready else np.ones(len(mirror.mine), np.bool_)

    def put_off_s(self, mirror: Mirror, slot: int) -> float:
        """For how much longer a text may find no room to be read."""
        return float(np.fmax(mirror.clocks[slot]["put_off_at"] + _PUT_OFF_S - self._now, 0))

    def check(self) -> list[str]:
        """Whatever does not add up. It must follow `Caches.fit`."""
        places = {Place(x, slot) for x in self.mirrors for slot in np.flatnonzero(x.in_use).tolist()}
        users = [place for prefix in self.prefixes.values() for place in prefix.users]
        rules = {
            "each open slot uses one prefix": len(users) == len(places) and places == set(users),
            "only an orphan has no user": all(
                bool(x.users) != bool(x.orphaned) for x in self.prefixes.values()
            ),
            "a slot without room holds nothing": not any(
                x.row["read"] for x in users if x.mirror.evicted[x.slot]
            ),
            "the cache's count is that of its segments": self.shelf.adds_up(),
            "ended sessions leave room for the parked": self.shelf.leaves(self.parked()),
        }
        for pool in filter(None, set(self.mirrors.values())):
            own = (x for x in self.prefixes.values() if self.pool(x.model) is pool)
            sizes = [size for x in own if (size := len(x.cached))]
            rules[f"open sessions fit in {pool.whole}"] = len(sizes) < 2 or sum(sizes) <= pool.whole
        return [rule for rule, holds in rules.items() if not holds]

    def _for_copies(self, pool: Pool, mirrors: list[Mirror]) -> int:
        """A copy is seldom needed, and a contract that has just been used usually is, so that goes first."""
        scored = sum(int(x.forest.slots["read"] @ (x.parked & x.in_use & x.mine)) for x in mirrors)
        kept = self.shelf.published + self.shelf.recent
        return min(self._bounds.tokens - kept - scored, pool.parking)

    def _share_out(
        self, pool: Pool, ticket: Callable[[int], int], for_copies: int
    ) -> Iterator[tuple[Prefix, bool]]:
        """Homes go first, then stand-ins and copies, and then the latest orphans."""
        own = [prefix for prefix in self.prefixes.values() if self.pool(prefix.model) is pool]
        places = {x: max(x.users, key=lambda place: place.role) for x in own if x.users}

        def rank(prefix: Prefix) -> tuple[int, bool, int, int]:
            return (
                -places[prefix].role,
                places[prefix].mirror in self.silent,
                ticket(prefix.handle),
                prefix.handle,
            )

        taken, copies = self.reserved[pool], 0
        for prefix in sorted(places, key=rank):
            (mirror, slot), row = (place := places[prefix]), place.row
            # One that has yet to be read leaves the others room to grow, or it would soon be dropped again.
            fill = FILL if mirror.evicted[slot] else 1 if row["read"] or not row["opened"] else (1 + FILL) / 2
            size, is_parked = int(row["size"]) + DRAFTS, bool(pool.parking) and place.role == STANDBY
            fits = not taken or taken + size <= fill * pool.whole
            fits = fits and not (is_parked and copies + size > fill * for_copies)
            taken, copies = taken + size * fits, copies + size * (fits and is_parked)
            yield prefix, fits
        for prefix in (prefix for prefix in reversed(own) if prefix.orphaned):
            fits = not taken or taken + len(prefix.cached) <= pool.whole
            taken += len(prefix.cached) * fits
            yield prefix, fits

    def _held(self, pool: Pool, least: int) -> int:
        """The ready tokens of that kind of session, and of those that are parked later."""
        ready = (each for mirror, each in self._ready.items() if self.mirrors[mirror] is pool)
        return sum(int(tokens @ (kinds >= least)) for tokens, kinds in ready)

    def _park(self, mirror: Mirror, slot: int) -> None:
        if pool := self.mirrors[mirror]:
            self._chores.append(partial(pool.park, *mirror.park(slot)))

    def _clear(self, pool: Pool, tokens: int, dearest: int) -> bool:
        """Park sessions of no dearer a kind until so many more tokens fit. One text alone always does."""
        used = self._held(pool, _COPY)
        if (excess := used + self.reserved[pool] + tokens - pool.tokens) <= 0:
            return True
        held = [
            (int(kinds[slot]), int(sizes[slot]), mirror, slot)
            for mirror, (sizes, kinds) in self._ready.items()
            if self.mirrors[mirror] is pool
            for slot in np.flatnonzero(sizes * (kinds <= dearest)).tolist()
        ]
        if not tokens and len(held) == 1:
            return True
        if sum(each[1] for each in held) < min(excess, used):
            return False
        while excess > 0 and held:
            held.remove(chosen := min(held, key=partial(_reluctance, excess)))
            _, size, mirror, slot = chosen
            self._park(mirror, slot)
            self._ready[mirror][0][slot], mirror.clocks[slot]["parked_at"] = 0, self._now
            excess -= size
        return True
