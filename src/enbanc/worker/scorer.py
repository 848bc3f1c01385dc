"""Follows every coordinator's work, and gives out passes. It has no clock and no socket."""

from collections.abc import Iterable, Iterator
from itertools import chain, islice

import numpy as np
from msgspec.structs import replace

from enbanc.decoding.arrays import I64
from enbanc.decoding.batches import merged
from enbanc.decoding.blend import UNIFORM
from enbanc.forest.changes import pack_edits
from enbanc.forest.errors import ProtocolError
from enbanc.forest.trees import Forest
from enbanc.forest.work import HOME, REFINE, Terms, Work
from enbanc.memory import keep_freed_memory
from enbanc.models.base import Model
from enbanc.models.flat import FlatModel
from enbanc.tuning import Tuning
from enbanc.wire.link import MAX_ROOMLESS, Load
from enbanc.worker import guiding, meter
from enbanc.worker.batcher import Batcher
from enbanc.worker.cache import Caches, table
from enbanc.worker.disclosure import Disclosure
from enbanc.worker.gathering import Gathering
from enbanc.worker.inventory import Inventory
from enbanc.worker.mirror import Mirror
from enbanc.worker.passes import Pass
from enbanc.worker.seals import digest_of
from enbanc.worker.texts import Texts
from enbanc.worker.twins import books
from enbanc.worker.twins.exchange import Exchange


class Scorer:
    def __init__(
        self,
        *,
        max_entries: int,
        audits: bool,
        guided_entries: int | None = None,
        caches: Caches | None = None,
        tuning: Tuning | None = None,
        probed: bool = False,
    ) -> None:
        """With `probed`, each pass's lists wait for a probe, which the caller must add to the next pass."""
        self._tuning = tuning or Tuning()
        self._models: dict[int, Model] = {}
        self._mirrors: dict[int, Mirror] = {}
        self.caches = caches or Caches()
        self.caches.table.long = self._tuning.long_text
        self.texts = Texts(
            self._texts_of, lambda feed, tags: self.caches.texts_like(self._models[feed], tags)
        )
        self.exchange = Exchange(self._mirrors, self._tuning)
        self.inventory = Inventory(self._mirrors, self.caches, int(self._tuning.long_text))
        self._gathering = Gathering()
        disclosure = Disclosure(max_entries=max_entries, audits=audits, guided_entries=guided_entries)
        self.batcher = Batcher(self._mirrors, self.caches, disclosure, self._tuning)
        self.batcher.probed = probed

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
        meter, mirrors = self.batcher.meter, self._mirrors.values()
        roomless = (x.forest.slots["handle"][x.evicted & (x.roles == HOME)].tolist() for x in mirrors)
        return Load(
            homes=self.homes,
            token_s=meter.sure_token_s,
            leaving=self.leaving,
            held=sum(mirror.held for mirror in mirrors),
            reading_s=min(self.batcher.reading_s, 3600),
            pair_s=meter.each_s.pairs,
            diverted=meter.diverted,
            last_turn=self.caches.last_turn,
            roomless=tuple(islice(chain.from_iterable(roomless), MAX_ROOMLESS)),
        )

    @property
    def leaving(self) -> bool:
        return self.batcher.leaving

    @leaving.setter
    def leaving(self, leaving: bool) -> None:
        self.batcher.leaving = leaving

    def progress(self, feeds: Iterable[int]) -> dict[int, tuple[int, float]]:
        """As `ServerReport.unread`."""
        return {handle: each for feed in feeds for handle, each in self.batcher.progress(feed).items()}

    def note_silent(self, feeds: Iterable[int]) -> None:
        """These feeds' coordinators may hang, so their sessions keep only the room that no other wants."""
        self.caches.table.silent = {self._mirrors[feed] for feed in feeds if feed in self._mirrors}

    @property
    def token_s(self) -> float:
        """As in `load`, but a guess while it is not measured."""
        return self.batcher.meter.token_s

    def held(self, feed: int) -> int:
        """The room that a feed's homes take."""
        return mirror.held if (mirror := self._mirrors.get(feed)) else 0

    def holds(self, feed: int) -> I64:
        """By slot, how many tokens of its text this server need not read: ready, parked or cached."""
        slots = self._mirrors[feed].forest.slots
        return np.asarray(np.minimum(slots["read"], slots["size"]))

    def attach(self, feed: int, model: Model) -> None:
        self._models[feed] = model

    def model(self, feed: int) -> Model:
        return self._models[feed]

    def detach(self, feed: int) -> None:
        self._orphan(feed)
        self._models.pop(feed, None)
        self.caches.release(feed)
        self.texts.leave(feed)

    def receive(self, feed: int, payload: bytes, now: float = 0.0) -> None:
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
            self._gathering.note(feed, mirror.scored, now, awaited=work.awaited)
        else:
            self._gathering.leave(feed)
        self.caches.follow(feed, mirror)
        self.inventory.follow(feed, work)

    def linger(self, now: float) -> float:
        """How much longer to wait for coordinators before the next pass."""
        self.batcher.end_pass(now)
        if self.batcher.budget.is_behind:
            return 0
        usual_s, tuning = self.batcher.meter.usual_s, self._tuning
        if self.batcher.only_probe_left and (wait_s := self._gathering.lull(now, tuning.lull * usual_s)):
            return wait_s
        return self._gathering.linger(now, tuning.linger * usual_s)

    def next_pass(self, now: float = 0.0) -> Pass | None:
        """Fix the tokens of the next pass, if there is anything to do. Call it as soon as a pass ends."""
        self.batcher.end_pass(now)
        self._gathering.begin()
        self.caches.add_chores(self.exchange.take(now, self.batcher.meter.token_s))
        idle: list[Mirror] = []
        if work := self.batcher.plan(now, idle):
            work.afterwards = self.exchange.give(now)
            for at, share in enumerate(work.shares):
                if stock := self.inventory.news(share.feed):
                    work.shares[at] = share._replace(head=share.head._replace(stock=stock))
        else:
            self.caches.add_chores(self.exchange.give(now))
        for mirror in idle:
            mirror.rests = True
        return work

    def lasts_s(self, work: Pass) -> float:
        """How long a pass should take."""
        return self.batcher.meter.lasts_s(work.effort)

    def _orphan(self, feed: int) -> None:
        self._gathering.leave(feed)
        self.inventory.leave(feed)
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
    meter.warm()
    guiding.warm()
    digest_of(forest.tokens[:1])
    table.warm(forest.slots)
    scorer = Scorer(max_entries=1, audits=False)
    scorer.attach(0, FlatModel())
    edits = pack_edits(np.array([[REFINE, 0, 0, 0]]))
    scorer.receive(0, Work(0, 0, 1, 1, [forest.opening(0)], edits, urgencies=bytes(1)).encode())
    if work := scorer.next_pass():
        list(work.finish(work.run()))
        work.shares[0].mirror.fine_lists.take(forest.nodes, 0)
        merged([work.shares[0].questions.batch])
    scorer.next_pass()
