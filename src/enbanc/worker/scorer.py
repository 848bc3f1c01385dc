"""Merges what every coordinator wants into passes. It has no clock and no socket."""

import numpy as np

from enbanc.decoding.arrays import I64
from enbanc.memory import keep_freed_memory
from enbanc.models.base import Model
from enbanc.models.flat import FlatModel
from enbanc.wire.errors import ProtocolError
from enbanc.wire.forest import Forest
from enbanc.wire.work import Terms, Work
from enbanc.worker.caches import Caches
from enbanc.worker.gathering import Gathering
from enbanc.worker.meter import Meter
from enbanc.worker.mirror import Mirror
from enbanc.worker.passes import Pass, Share
from enbanc.worker.reading import Reader

EXPRESS = 1


class Scorer:
    def __init__(self, *, max_entries: int, audits: bool) -> None:
        self._caps = np.array([max_entries, max_entries if audits else 0])
        self._models: dict[int, Model] = {}
        self._mirrors: dict[int, Mirror] = {}
        self._caches = Caches()
        self._reader = Reader()
        self._gathering = Gathering()
        self._meter = Meter()
        self._hurried = False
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
            self._gathering.note(feed, work)
        else:
            self._gathering.leave(feed)
        slots = mirror.forest.slots[: len(before)]
        self._caches.close(mirror.model, slots["handle"][before & (slots["size"] == 0)])
        for opening in work.opens:
            self._caches.inherit(mirror, opening.slot, self._mirrors.values())
            self._reader.enqueue(mirror, opening.slot)

    def linger(self, now: float) -> float:
        """How much longer to wait for other coordinators before the next pass."""
        self._end_pass(now)
        if self._hurried:
            return 0.0
        return self._gathering.linger(now, self._meter.usual_s)

    def next_pass(self, now: float = 0.0) -> Pass | None:
        """Fix the tokens of the next pass, if there is anything to do. Call it as soon as a pass ends."""
        self._end_pass(now)
        work = self._express() or self._plan(self._gathering.begin()) or self._plan(set())
        if work:
            self._running, work.forgets = (work, now), self._caches.expire(self._mirrors.values())
        return work

    def _express(self) -> Pass | None:
        if self._hurried or not EXPRESS:
            self._hurried = False
            return None
        only = {feed: mirror.awaited() for feed, mirror in self._mirrors.items()}
        mirrors = {feed: self._mirrors[feed] for feed, (a, b) in only.items() if a.any() or b.any()}
        if not mirrors:
            return None
        work, self._hurried = Pass(), True
        self._reader.read(work, mirrors, self._meter.token_s, only)
        for feed, mirror in mirrors.items():
            work.shares.append(self._share(feed, mirror, mirror.claim(only[feed])))
        return work

    def _plan(self, left_out: set[int]) -> Pass | None:
        work = Pass()
        mirrors = {feed: mirror for feed, mirror in self._mirrors.items() if feed not in left_out}
        reading = self._reader.read(work, mirrors, self._meter.token_s)
        for feed, mirror in mirrors.items():
            chosen = mirror.claim()
            if len(chosen) or feed in reading or mirror.owes:
                work.shares.append(self._share(feed, mirror, chosen))
        work.shares.sort(key=lambda share: -len(share.nodes))  # the busiest coordinator needs longest
        return work if work.shares else None

    def _end_pass(self, now: float) -> None:
        if self._running:
            last, started = self._running
            self._meter.record(last.tokens, now - started)
            self._reader.scored, self._running = last.scored, None

    def _share(self, feed: int, mirror: Mirror, chosen: I64) -> Share:
        forest = mirror.forest
        batch = forest.batch(chosen)
        nodes = forest.nodes[chosen]
        batch.asks["k"] = np.minimum(batch.asks["k"], self._caps[forest.slots["audit"][nodes["slot"]]])
        head = mirror.next_head()
        return Share(
            feed, mirror.model, head, chosen, nodes["digest"], nodes["level"].astype(np.int64), batch
        )

    def _orphan(self, feed: int) -> None:
        self._gathering.leave(feed)
        if mirror := self._mirrors.pop(feed, None):
            self._caches.orphan(mirror)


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
