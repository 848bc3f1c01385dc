"""Chooses which open sessions a model holds ready to score, where the rest can be parked. It has no clock.

A session is parked until a pass first serves it. It stays ready until its room is needed: copies give way
first, then idle sessions, then texts that are being read, and only then sessions that are writing.
"""

from collections import Counter
from collections.abc import Collection
from functools import partial

import numpy as np

from enbanc.decoding.arrays import Flags
from enbanc.wire.leases import DRAFTS
from enbanc.worker.cache import Caches
from enbanc.worker.mirror import IDLE, READING, TAIL, WRITING, Mirror, Ready
from enbanc.worker.pool import Pool

_TURN_S = 0.8
_IDLE_S = 2.0
"""A session that has asked for nothing for this long waits for another firm. If it kept its room, two firms
could each hold a text that the other has no room to read. See journal/contracts-fault-check.md."""
_NO_ROOM_S = 30.0


def _reluctance(excess: int, held: tuple[int, int, Mirror, int]) -> tuple[int, bool, float]:
    """Of each kind, one that is just enough goes first. One that writes goes later the more urgent it is."""
    kind, size, mirror, slot = held
    urgency = mirror.urgencies[slot] if kind == WRITING else 1
    return kind, size < excess, (abs(size - excess) + 64 * DRAFTS) * urgency


class Parking:
    """For the planning of one pass."""

    def __init__(self, mirrors: Collection[Mirror], caches: Caches, long: int, now: float) -> None:
        self._caches, self._now = caches, now
        pools = {mirror: caches.pool(mirror.model.fingerprint) for mirror in mirrors}
        self._pools = {mirror: pool for mirror, pool in pools.items() if pool and pool.parking}
        for mirror in self._pools:  # States arrive between passes, when no room is made for them.
            slots = mirror.forest.slots
            for slot in np.flatnonzero(
                mirror.waits & ~mirror.parked & (slots["size"] - slots["read"] > TAIL)
            ):
                self._park(mirror, int(slot))
        self._ready = {mirror: self._ranked(mirror, long) for mirror in self._pools}
        self._used = Counter[Pool]()
        for mirror, pool in self._pools.items():
            self._used[pool] += self._ready[mirror].total
        for pool in self._used:  # Sessions have grown.
            self._clear(pool, 0, WRITING)

    def make_room(self, mirror: Mirror, slot: int, more: int, *, urgent: bool, later: int = 0) -> bool:
        """Whether a slot can be served, and read so many more tokens. If `urgent`, any other gives way.

        Otherwise a parked one stays so unless those that write leave room for `later` tokens too, and to
        spare as much again, or as much as they hold.
        Nothing gives way to a copy or an idle session.
        """
        if pool := self._pools.get(mirror):
            held, kinds, _ = self._ready[mirror]
            more = max(int(mirror.forest.slots[slot]["read"]) + more + DRAFTS - held[slot], 0)
            writing = self._writing(pool) if later and mirror.parked[slot] and not urgent else 0
            if writing and writing + more + later + min(later, writing) > pool.tokens:
                return False
            own, held[slot] = held[slot], 0
            dearest = -1 if kinds[slot] <= IDLE else WRITING if urgent else READING
            if not self._clear(pool, more, dearest, own):
                held[slot] = own
                return False
            self._used[pool] += more
        return True

    def is_due(self, mirror: Mirror, slot: int) -> bool:
        """Whether a session may take the room of others that write. Each exchange costs a restoring."""
        return not self._now < mirror.clocks[slot]["parked_at"] + _TURN_S

    def overdue(self, mirror: Mirror) -> Flags:
        """The slots that count as writing until they are read: those under way, or long without room."""
        waited = self._now > mirror.clocks["fitted_at"] + _NO_ROOM_S
        return np.asarray(waited | (mirror.mine & (mirror.forest.slots["opened"] == 0)))

    def overdue_in_s(self, mirror: Mirror, slot: int) -> float:
        """If it finds no room meanwhile."""
        left_s = float(mirror.clocks[slot]["fitted_at"]) + _NO_ROOM_S - self._now
        return 0.0 if self.overdue(mirror)[slot] else left_s

    def _idle(self, mirror: Mirror) -> Flags:
        return np.asarray(self._now > mirror.clocks["idle_at"] + _IDLE_S)

    def _ranked(self, mirror: Mirror, long: int) -> Ready:
        kinds = (ready := mirror.ready(long)).kinds
        kinds[(kinds == READING) & self.overdue(mirror)] = WRITING
        kinds[mirror.mine & self._idle(mirror)] = IDLE
        return ready

    def _park(self, mirror: Mirror, slot: int) -> None:
        self._caches.add_chores([partial(self._pools[mirror].park, *mirror.park(slot))])

    def _writing(self, pool: Pool) -> int:
        ready = (each for mirror, each in self._ready.items() if self._pools[mirror] is pool)
        return sum(int(each.tokens @ (each.kinds == WRITING)) for each in ready)

    def _clear(self, pool: Pool, tokens: int, dearest: int, own: int = 0) -> bool:
        """One text alone always fits."""
        if (excess := self._used[pool] + tokens - pool.tokens) <= 0:
            return True
        held = [
            (int(ready.kinds[slot]), int(ready.tokens[slot]), mirror, slot)
            for mirror, ready in self._ready.items()
            if self._pools[mirror] is pool
            for slot in np.flatnonzero(ready.tokens * (ready.kinds <= dearest)).tolist()
        ]
        if not tokens and len(held) == 1:
            return True
        if sum(each[1] for each in held) < min(excess, self._used[pool] - own):
            return False
        while excess > 0 and held:
            chosen = min(held, key=partial(_reluctance, excess))
            held.remove(chosen)
            _, size, mirror, slot = chosen
            self._park(mirror, slot)
            self._ready[mirror].tokens[slot], mirror.clocks[slot]["parked_at"] = 0, self._now
            self._used[pool] -= size
            excess -= size
        return True
