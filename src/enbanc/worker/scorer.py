"""Merges what every coordinator wants into passes. It has no clock and no socket."""

import numpy as np

from enbanc.decoding.arrays import I64, Flags
from enbanc.decoding.blend import UNIFORM
from enbanc.memory import keep_freed_memory
from enbanc.models.base import Model
from enbanc.models.flat import FlatModel
from enbanc.wire.errors import ProtocolError
from enbanc.wire.forest import Forest
from enbanc.wire.work import Terms, Work
from enbanc.worker.cache import Caches
from enbanc.worker.disclosure import Disclosure
from enbanc.worker.gathering import Gathering
from enbanc.worker.meter import Meter
from enbanc.worker.mirror import Mirror
from enbanc.worker.passes import Pass, Share
from enbanc.worker.reading import Reader


class Scorer:
    def __init__(self, *, max_entries: int, audits: bool, caches: Caches | None = None) -> None:
        self._disclosure = Disclosure(max_entries=max_entries, audits=audits)
        self._models: dict[int, Model] = {}
        self._mirrors: dict[int, Mirror] = {}
        self.caches = caches or Caches()
        self._reader = Reader(self.caches)
        self._gathering = Gathering()
        self._meter = Meter()
        self._running: tuple[Pass, float] | None = None
        self._recovering = False

    def attach(self, feed: int, model: Model) -> None:
        self._models[feed] = model

    def model(self, feed: int) -> Model:
        return self._models[feed]

    def detach(self, feed: int) -> None:
        self._orphan(feed)
        self._models.pop(feed, None)
        self.caches.release(feed)

    def receive(self, feed: int, payload: bytes) -> None:
        work = Work.decode(payload)
        if work.mirror is not None:
            self._orphan(feed)
            self._mirrors[feed] = Mirror(self._models[feed], work.mirror, work.serial)
        if (mirror := self._mirrors.get(feed)) is None:
            raise ProtocolError("edits came before a snapshot")
        try:
            mirror.follow(work)
        except ProtocolError:
            self._orphan(feed)
            raise
        if len(mirror.handles()):
            self._gathering.note(feed, work)
        else:
            self._gathering.leave(feed)
        self.caches.follow(feed, mirror)
        for opening in work.opens:
            self._reader.enqueue(mirror, opening.slot)

    def linger(self, now: float) -> float:
        """How much longer to wait for other coordinators before the next pass."""
        self._end_pass(now)
        return 0.0 if self._recovering else self._gathering.linger(now, self._meter.usual_s)

    def next_pass(self, now: float = 0.0) -> Pass | None:
        """Fix the tokens of the next pass, if there is anything to do. Call it as soon as a pass ends."""
        self._end_pass(now)
        work = None if self._recovering else self._recovery()
        self._recovering = work is not None
        work = work or self._usual(self._gathering.begin()) or self._usual(set())
        if work:
            work.read += self.caches.read_precedents(max(work.tokens, 1))
            self._running, work.chores = (work, now), self.caches.take_chores()
        return work

    def _usual(self, left_out: set[int]) -> Pass | None:
        return self._plan({feed: True for feed in self._mirrors if feed not in left_out})

    def _recovery(self) -> Pass | None:
        """After a stall, a short pass for what is most awaited. The rest follows at once.

        Every session waits for a firm's only server, so that scores and leaves the prompts unread,
        unless coordinators take turns, when no pass is short.
        If there is a twin and anybody still waits, both have stalled, and the first tokens go first.
        """
        stalled = [mirror for mirror in self._mirrors.values() if mirror.stalled]
        twinned = any(mirror.duty.twinned for mirror in stalled)
        if not stalled or (self._gathering.turns and not twinned):
            return None
        first = {feed: m.overdue() if twinned else m.ready() for feed, m in self._mirrors.items()}
        return self._plan({feed: slots for feed, slots in first.items() if slots.any()})

    def _plan(self, among: dict[int, Flags | bool]) -> Pass | None:
        """A pass over those slots of those feeds."""
        work = Pass(self._disclosure)
        mirrors = {feed: self._mirrors[feed] for feed in among}
        reading = self._reader.read(work, mirrors, among, self._meter.token_s)
        for feed, mirror in mirrors.items():
            chosen = mirror.claim(among[feed])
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
        questions = self._disclosure.questions(forest, chosen, mirror.model.vocabulary.size)
        nodes = forest.nodes[chosen]
        digests, levels = (np.ascontiguousarray(nodes[name], np.int64) for name in ("digest", "level"))
        return Share(feed, mirror.model, mirror.next_head(), chosen, digests, levels, questions)

    def _orphan(self, feed: int) -> None:
        self._gathering.leave(feed)
        if mirror := self._mirrors.pop(feed, None):
            self.caches.orphan(mirror)


def warm() -> None:
    """Compile or load the kernels that do not depend on the model."""
    keep_freed_memory()
    forest = Forest()
    forest.widen(1, 1)
    forest.open(0, 0, Terms(0, 2, 1, 0, 0, 0, 1, 0, rebuild=UNIFORM, top_k=1), np.zeros(1, np.int64))
    scorer = Scorer(max_entries=1, audits=False)
    scorer.attach(0, FlatModel())
    scorer.receive(0, Work(0, 0, 1, 1, [forest.opening(0)], b"").encode())
    if work := scorer.next_pass():
        work.run()
