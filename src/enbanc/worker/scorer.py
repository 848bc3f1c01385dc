"""Merges what every coordinator wants into passes. It has no clock and no socket."""

from collections.abc import Iterator

import numpy as np
from msgspec.structs import replace

from enbanc.decoding.arrays import I64, Flags
from enbanc.decoding.blend import UNIFORM
from enbanc.forest.errors import ProtocolError
from enbanc.forest.scores import Head
from enbanc.forest.trees import Forest
from enbanc.forest.work import Terms, Work
from enbanc.jit import kernel, lean_kernel
from enbanc.memory import keep_freed_memory
from enbanc.models.base import Model
from enbanc.models.flat import FlatModel
from enbanc.tuning import Tuning
from enbanc.wire.link import Load
from enbanc.worker.budget import Budget
from enbanc.worker.cache import Caches
from enbanc.worker.disclosure import Disclosure
from enbanc.worker.gathering import Gathering
from enbanc.worker.meter import Meter
from enbanc.worker.mirror import Mirror
from enbanc.worker.passes import Pass, Share
from enbanc.worker.recovery import Recovery
from enbanc.worker.texts import Texts
from enbanc.worker.twins import books
from enbanc.worker.twins.exchange import Exchange

_LEAST_TOKEN_S = 1e-9
"""So that a backlog shows before any pass has been timed."""


@lean_kernel
def _left(nodes: I64, unread: I64, reads: I64, served: Flags, drafts: bool) -> int:
    """The tokens that a pass leaves for later ones."""
    left = 0
    for at in range(len(nodes)):
        left += unread[at] - reads[at] + nodes[at] * (reads[at] < unread[at] or not (served[at] and drafts))
    return left


@kernel
def _readers(unread: I64, new: Flags, reads: I64) -> tuple[I64, int]:
    """The slots that are read, and how much that leaves unread of the sessions under way.

    The longest come first, so that of sessions with one prompt the others can borrow all that is read.
    """
    slots = np.flatnonzero(reads)
    return slots[np.argsort(-reads[slots], kind="mergesort")], ((unread - reads) * ~new).sum()


class Scorer:
    def __init__(
        self, *, max_entries: int, audits: bool, caches: Caches | None = None, tuning: Tuning | None = None
    ) -> None:
        self._tuning = tuning or Tuning()
        self._disclosure = Disclosure(max_entries=max_entries, audits=audits)
        self._models: dict[int, Model] = {}
        self._mirrors: dict[int, Mirror] = {}
        self.caches = caches or Caches()
        self.texts = Texts(self._texts_of)
        self.exchange = Exchange(self._mirrors, self._tuning)
        self._budget = Budget(self._tuning)
        self._recovery = Recovery(self._tuning)
        self._gathering = Gathering()
        self._meter = Meter()
        self.leaving = False
        """Set it to have the coordinators move this server's sessions to the firm's others."""
        self._running: tuple[int, float] | None = None
        """The tokens of the pass under way, and when it began."""

    @property
    def sessions(self) -> int:
        return sum(mirror.sessions for mirror in self._mirrors.values())

    @property
    def in_use(self) -> set[int]:
        """The feeds that have a session here."""
        return {feed for feed, mirror in self._mirrors.items() if mirror.sessions}

    @property
    def homes(self) -> int:
        """How many of those sessions have their home here."""
        return sum(mirror.homes for mirror in self._mirrors.values())

    @property
    def load(self) -> Load:
        return Load(self.homes, self._meter.token_s if self._meter.is_sure else 0, self.leaving)

    @property
    def token_s(self) -> float:
        """As in `load`, but a guess while it is not measured."""
        return self._meter.token_s

    def held(self, feed: int) -> int:
        """The room that a feed's homes take."""
        return mirror.held if (mirror := self._mirrors.get(feed)) else 0

    def attach(self, feed: int, model: Model) -> None:
        self._models[feed] = model

    def model(self, feed: int) -> Model:
        return self._models[feed]

    def detach(self, feed: int) -> None:
        self._orphan(feed)
        self._models.pop(feed, None)
        self.caches.release(feed)
        self.texts.leave(feed)

    def receive(self, feed: int, payload: bytes) -> None:
        work = Work.decode(payload)
        if work.mirror is not None:
            self._orphan(feed)
            self._mirrors[feed] = Mirror(self._models[feed], work.mirror, work.serial)
        if (mirror := self._mirrors.get(feed)) is None:
            raise ProtocolError("edits came before a snapshot")
        if work.opens:
            work = replace(work, opens=[self.texts.complete(feed, opening) for opening in work.opens])
        for tagged in work.tags:
            self.caches.hear(tagged)
        try:
            mirror.follow(work)
        except ProtocolError:
            self._orphan(feed)
            raise
        if mirror.sessions:
            self._gathering.note(feed, mirror.scored, awaited=work.awaited)
        else:
            self._gathering.leave(feed)
        self.caches.follow(feed, mirror)

    def linger(self, now: float) -> float:
        """How much longer to wait for other coordinators before the next pass."""
        self._end_pass(now)
        return self._gathering.linger(now, self._tuning.linger * self._meter.usual_s)

    def next_pass(self, now: float = 0.0) -> Pass | None:
        """Fix the tokens of the next pass, if there is anything to do. Call it as soon as a pass ends."""
        self._end_pass(now)
        self._gathering.begin()
        self.caches.add_chores(self.exchange.take(now, self._meter.token_s))
        idle: list[Mirror] = []
        if work := self._plan(now, idle):
            work.afterwards = self.exchange.give(now)
        else:
            self.caches.add_chores(self.exchange.give(now))
        for mirror in idle:
            mirror.rests = True
        return work

    def lasts_s(self, work: Pass) -> float:
        """How long a pass should take."""
        return self._meter.lasts_s(work.tokens)

    def _plan(self, now: float, idle: list[Mirror]) -> Pass | None:
        """The mirrors that need nothing are added to `idle`."""
        feeds, demands = {}, []
        for feed, mirror in self._mirrors.items():
            if not mirror.rests:
                demand = mirror.demands()
                if mirror.owes or mirror.scored or demand.tokens:
                    feeds[feed] = mirror
                    demands.append(demand)
                else:
                    idle.append(mirror)
        mirrors = feeds.values()
        if not (any(demand.tokens for demand in demands) or any(mirror.owes for mirror in mirrors)):
            return None
        nodes, unread, new = map(np.concatenate, zip(*(demand[:3] for demand in demands), strict=True))
        reading = self._budget.reading(
            min(mirror.model.read_tokens for mirror in mirrors), self._meter.token_s
        )
        urgencies = np.concatenate([mirror.urgencies for mirror in mirrors])
        if (reads := self._recovery.reads(unread, new, urgencies, reading)) is None:
            (reads, served), drafts = self._budget.fit(nodes, unread, new, urgencies, reading), True
        else:
            served, drafts = np.ones(len(nodes), np.bool_), False
        left = _left(nodes, unread, reads, served, drafts) + sum(demand.awaited for demand in demands)
        backlog_s = left * max(self._meter.token_s, _LEAST_TOKEN_S)
        work, start, load = Pass(self._disclosure), 0, self.load
        for (feed, mirror), demand in zip(feeds.items(), demands, strict=True):
            part = slice(start, start := start + len(mirror.mine))
            if mirror.owes or demand.tokens:  # Even an empty answer shows life.
                order, behind = _readers(demand.unread, demand.new, own := reads[part])
                self._read(work, mirror, own, order.tolist())
                chosen, behind = mirror.claim(served[part], drafts=drafts), behind + demand.awaited_under_way
                head = mirror.next_head()._replace(
                    warm=bool(behind <= reading / len(self._mirrors)),
                    backlog_s=backlog_s,
                    token_s=load.token_s,
                    elsewhere=load.homes - mirror.homes,
                    leaving=load.leaving,
                )
                work.shares.append(self._share(feed, mirror, chosen, head))
        work.read += self.caches.read_precedents(max(work.tokens, 1))
        self._running, work.chores = (work.tokens, now), self.caches.take_chores()
        return work

    def _read(self, work: Pass, mirror: Mirror, reads: I64, order: list[int]) -> None:
        forest = mirror.forest
        for slot in order:
            self.caches.lend(mirror, slot)
            row = forest.slots[slot]
            unread = int(row["size"] - 1 - row["read"])
            if size := min(int(reads[slot]), unread):
                row["read"] += size
                work.read += size
                if size < unread or not (mirror.mine[slot] or row["opened"]):  # else scoring reads it
                    work.reads.append((mirror.model, int(row["handle"]), forest.trunk(slot)[: row["read"]]))

    def _end_pass(self, now: float) -> None:
        if self._running:
            (tokens, started), self._running = self._running, None
            self._meter.record(tokens, now - started)

    def _share(self, feed: int, mirror: Mirror, chosen: tuple[I64, I64, I64], head: Head) -> Share:
        questions = self._disclosure.questions(mirror.forest, chosen[0], mirror.model.vocabulary.size)
        return Share(feed, mirror.model, head, *chosen, questions)

    def _orphan(self, feed: int) -> None:
        self._gathering.leave(feed)
        if mirror := self._mirrors.pop(feed, None):
            self.caches.orphan(mirror)
            for slot in np.flatnonzero(mirror.forest.slots["size"]).tolist():
                self.texts.keep(None, (opening := mirror.forest.opening(slot)).terms.handle, opening.prefix)

    def _texts_of(self, handle: int) -> Iterator[bytes]:
        for forest in (mirror.forest for mirror in self._mirrors.values()):
            for slot in np.flatnonzero((forest.slots["handle"] == handle) & (forest.slots["size"] > 0)):
                yield forest.opening(int(slot)).prefix


def warm() -> None:
    """Compile or load the kernels that do not depend on the model."""
    keep_freed_memory()
    forest = Forest()
    forest.widen(1, 1)
    forest.open(0, 0, Terms(0, 2, 1, 0, 0, 0, 1, 0, rebuild=UNIFORM, top_k=1), np.zeros(1, np.int64))
    books.warm(forest.slots, forest.tokens)
    scorer = Scorer(max_entries=1, audits=False)
    scorer.attach(0, FlatModel())
    scorer.receive(0, Work(0, 0, 1, 1, [forest.opening(0)], b"").encode())
    if work := scorer.next_pass():
        work.run()
    scorer.next_pass()
