"""Merges what every coordinator wants into passes. It has no clock and no socket."""

import numpy as np

from enbanc.decoding.arrays import I32, I64
from enbanc.memory import keep_freed_memory
from enbanc.models.base import Model
from enbanc.models.flat import FlatModel
from enbanc.wire.errors import ProtocolError
from enbanc.wire.forest import Forest
from enbanc.wire.work import Open, Terms, Work
from enbanc.worker.gathering import Gathering
from enbanc.worker.meter import Meter
from enbanc.worker.mirror import Mirror
from enbanc.worker.passes import Pass, Share

READ_S = 0.06
"""A pass reads prompts for about this long, or twice as long as it scores, so nobody waits much."""
BACKLOG_S = 0.5
"""Each this much of reading left over after a pass adds the plain price again, so that trees make way."""
READ_PATIENCE = 100
"""For each token that a session has yet to write, its prompt lets this many of later ones go first."""
ORPHAN_PASSES = 2000
"""How long the cache of a session outlives its coordinator's connection."""


class Scorer:
    def __init__(self, *, max_entries: int, audits: bool) -> None:
        self._caps = np.array([max_entries, max_entries if audits else 0])
        self._models: dict[int, Model] = {}
        self._mirrors: dict[int, Mirror] = {}
        self._orphans: dict[tuple[Model, int], tuple[int, I32]] = {}
        self._over: list[tuple[Model, int]] = []
        self._passes = self._scored = self._read = self._backlog = 0
        self._gathering = Gathering()
        self._meter = Meter()
        self._running: tuple[Pass, float] | None = None

    def attach(self, feed: int, model: Model) -> None:
        self._models[feed] = model

    def detach(self, feed: int) -> None:
        self._orphan(feed)
        self._models.pop(feed, None)

    def receive(self, feed: int, payload: bytes) -> None:
        work = Work.decode(payload)
        if work.mirror is not None:
            self._orphan(feed)
            self._mirrors[feed] = Mirror(self._models[feed], work.mirror, work.serial)
        if (mirror := self._mirrors.get(feed)) is None:
            raise ProtocolError("edits came before a snapshot")
        before = mirror.forest.slots["size"] > 0
        try:
            mirror.follow(work)
        except ProtocolError:
            self._orphan(feed)
            raise
        if len(mirror.handles()):
            self._gathering.note(feed, work.origin, in_step=work.in_step)
        else:
            self._gathering.leave(feed)
        slots = mirror.forest.slots[: len(before)]
        self._over += [
            (mirror.model, int(handle)) for handle in slots["handle"][before & (slots["size"] == 0)]
        ]
        for opening in work.opens:
            self._inherit(mirror, opening)

    def linger(self, now: float) -> float:
        """How much longer to wait for other coordinators before the next pass."""
        self._end_pass(now)
        return self._gathering.linger(now, self._meter.usual_s)

    def next_pass(self, now: float = 0.0) -> Pass | None:
        """Fix the tokens of the next pass, if there is anything to do. Call it as soon as a pass ends."""
        self._end_pass(now)
        work = self._plan(self._gathering.begin()) or self._plan(set())
        if work:
            self._passes += 1
            self._running, work.forgets = (work, now), self._expired()
        return work

    def _plan(self, left_out: set[int]) -> Pass | None:
        work = Pass()
        mirrors = {feed: mirror for feed, mirror in self._mirrors.items() if feed not in left_out}
        reading = self._read_prompts(work, mirrors)
        for feed, mirror in mirrors.items():
            chosen = mirror.claim()
            if len(chosen) or feed in reading:
                work.shares.append(self._share(feed, mirror, chosen))
        return work if work.shares else None

    def _allowance(self) -> int:
        """How many tokens of prompts a pass may read."""
        most, token_s = min(model.read_tokens for model in self._models.values()), self._meter.token_s
        usual = min(max(int(READ_S / token_s), most // 8), most) if token_s else most
        return max(usual, 2 * self._scored, min(self._backlog // 8, 4 * usual))

    def _end_pass(self, now: float) -> None:
        if self._running:
            last, started = self._running
            self._meter.record(last.tokens, now - started)
            self._scored, self._running = last.scored, None

    def _read_prompts(self, work: Pass, mirrors: dict[int, Mirror]) -> set[int]:
        """Spend the allowance on the prompts that are due first. Returns the feeds that wait for it."""
        waiting = []
        for feed, mirror in mirrors.items():
            unread, due = mirror.unread(), mirror.forest.slots["due"]
            waiting += [
                (due[slot], feed, slot, int(unread[slot])) for slot in np.flatnonzero(unread).tolist()
            ]
        for _, feed, slot, unread_size in sorted(waiting):
            size = min(unread_size, self._allowance() - work.read)
            if size == 0:
                break
            mirror = self._mirrors[feed]
            row = mirror.forest.slots[slot]
            row["read"] += size
            work.read += size
            if size < unread_size:
                work.reads.append(
                    (mirror.model, int(row["handle"]), mirror.forest.trunk(slot)[: row["read"]])
                )
        self._read += work.read
        self._backlog = sum(unread_size for *_, unread_size in waiting) - work.read
        return {feed for _, feed, *_ in waiting}

    def _price(self) -> float:
        token_s, sessions = self._meter.token_s, sum(len(m.handles()) for m in self._mirrors.values())
        return token_s * sessions * (1 + self._backlog * token_s / BACKLOG_S)

    def _share(self, feed: int, mirror: Mirror, chosen: I64) -> Share:
        forest = mirror.forest
        batch = forest.batch(chosen)
        nodes = forest.nodes[chosen]
        batch.asks["k"] = np.minimum(batch.asks["k"], self._caps[forest.slots["audit"][nodes["slot"]]])
        head = mirror.next_head(self._price())
        return Share(
            feed, mirror.model, head, chosen, nodes["digest"], nodes["level"].astype(np.int64), batch
        )

    def _orphan(self, feed: int) -> None:
        self._gathering.leave(feed)
        if mirror := self._mirrors.pop(feed, None):
            slots = mirror.forest.slots
            for slot in np.flatnonzero(slots["size"]).tolist():
                read = mirror.forest.trunk(slot)[: slots[slot]["read"]].copy()
                self._orphans[mirror.model, int(slots[slot]["handle"])] = self._passes + ORPHAN_PASSES, read

    def _inherit(self, mirror: Mirror, opening: Open) -> None:
        """Keep what the model has already read of a session that has moved or reconnected."""
        handle, row = opening.terms.handle, mirror.forest.slots[opening.slot]
        known = [other.cached(handle) for other in self._mirrors.values() if other.model is mirror.model]
        if orphan := self._orphans.pop((mirror.model, handle), None):
            known.append(orphan[1])
        trunk, cached = mirror.forest.trunk(opening.slot)[:-1], max(known, key=len)
        size = min(len(trunk), len(cached))
        row["read"] = np.argmin(np.append(trunk[:size] == cached[:size], False))
        row["due"] = self._read + row["size"] - row["read"] + READ_PATIENCE * (row["room"] - row["size"])

    def _expired(self) -> list[tuple[Model, int]]:
        """The caches that no session needs any more."""
        old = [key for key, (until, _) in self._orphans.items() if until < self._passes]
        for key in old:
            del self._orphans[key]
        over, self._over = self._over + old, []
        return [
            key for key in over if not any(key[1] in mirror.handles() for mirror in self._mirrors.values())
        ]


def warm() -> None:
    """Compile or load the kernels that do not depend on the model."""
    keep_freed_memory()
    forest = Forest()
    forest.widen(1, 1)
    forest.open(0, 0, Terms(0, 2, 1, 0, 0, 0, 0, 0), np.zeros(1, np.int64))
    scorer = Scorer(max_entries=1, audits=False)
    scorer.attach(0, FlatModel())
    scorer.receive(0, Work(0, 0, 1, 1, [forest.opening(0)], b"").encode())
    if work := scorer.next_pass():
        work.run()
