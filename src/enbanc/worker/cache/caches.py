"""Follows the sessions of every mirror, and spares a new one whatever this server has read already.

A new session can take over the model's cache of its own handle, or borrow from a published precedent,
or from an open or ended session that has one of its tags. A slot's `read` rises only together with a
chore that puts those tokens in the model's cache.
"""

from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import I32, Flags
from enbanc.forest.prefixes import shared_length
from enbanc.forest.work import Tagged
from enbanc.models.base import Model
from enbanc.wire.leases import DRAFTS
from enbanc.wire.reuse import CacheUse, Erased, Published
from enbanc.worker.cache.chores import Chore, restore, save
from enbanc.worker.cache.library import Library
from enbanc.worker.cache.shelf import Bounds, Entry, Shelf
from enbanc.worker.cache.tags import Tags
from enbanc.worker.effort import Effort
from enbanc.worker.mirror import Mirror
from enbanc.worker.pool import Pool

ORPHAN_S = 120.0
"""How long the model's cache of a session outlives its coordinator's connection, if there is room."""
LEAST_LOAN = 16
"""Fewer tokens are read again, since a loan copies the states of the whole prefix."""
_LIBRARY_SHARE = 8
"""A busy pass may grow by one part in this many to read published precedents."""


class _Place(NamedTuple):
    mirror: Mirror
    slot: int

    @property
    def row(self) -> np.void:
        row: np.void = self.mirror.forest.slots[self.slot]
        return row

    @property
    def cached(self) -> I32:
        """What the model has read. It stays valid just after the slot has closed."""
        return self.mirror.forest.tokens[self.row["start"] :][: self.row["read"]]


@dataclass(slots=True)
class _Session:
    feed: int
    first_size: int
    """Of its trunk. Once that has grown, there is nothing left to borrow."""
    borrowed: int = 0


class Caches:
    """It has no clock: `tick` tells it the time."""

    def __init__(
        self, bounds: Bounds | None = None, pool: Callable[[str], Pool | None] = lambda _: None
    ) -> None:
        """`pool` gives the budget of the model with a fingerprint."""
        self.pool = pool
        self._now = 0.0
        self._chores: list[Chore] = []
        self._shelf = Shelf(bounds or Bounds(), self._chores)
        self._library = Library(self._shelf, self._chores, self.has_room)
        self._tags = Tags()
        self._in_use: dict[Mirror, Flags] = {}
        self._open: dict[tuple[Model, int], dict[_Place, _Session]] = {}
        """A session is in two places while it moves between coordinators."""
        self._orphans: dict[tuple[Model, int], tuple[float, I32]] = {}
        self._reused: defaultdict[int, dict[int, int]] = defaultdict(dict)

    @property
    def use(self) -> CacheUse:
        return CacheUse(self._shelf.tokens, self._shelf.published, self._library.warm, self._library.cold)

    @property
    def has_chores(self) -> bool:
        return bool(self._chores) or self._library.can_read

    def hear(self, news: Tagged | Erased) -> None:
        if isinstance(news, Tagged):
            self._tags.assign(news.handle, news.tags, news.expendable)
            return
        for handle in news.handles:
            self._tags.erase(handle, self._now)
            self._shelf.erase(handle)
        erased = set(news.handles)
        for model, handle in [key for key in self._orphans if key[1] in erased]:
            self._end(model, handle, self._orphans.pop((model, handle))[1])

    def publish(self, feed: int, model: Model, news: Published) -> None:
        self._library.hear(feed, model, news)

    def release(self, feed: int) -> None:
        """The feed has gone for good."""
        self._library.leave(feed, self._now)
        self._reused.pop(feed, None)

    def keep_only(self, fingerprints: Container[str]) -> None:
        """Let go of every other model, so that its weights can be freed."""
        self._orphans = {
            key: orphan for key, orphan in self._orphans.items() if key[0].fingerprint in fingerprints
        }
        self._shelf.keep_only(fingerprints)

    def follow(self, feed: int, mirror: Mirror) -> None:
        """Take note of the slots that the mirror's last edits opened or closed."""
        in_use, changed = mirror.in_use, mirror.changed
        self._in_use[mirror] = in_use
        for slot in changed:
            place = _Place(mirror, slot)
            if in_use[slot]:
                self._enter(place, feed)
            elif key := self._leave(place):
                self._end(*key, place.cached.copy())
        if self._orphans and (pool := self.pool(mirror.model.fingerprint)):
            self._evict_orphans(pool)
        for slot in changed:
            if in_use[slot]:
                self.lend(mirror, slot)

    def orphan(self, mirror: Mirror) -> None:
        """The mirror's connection has gone. Its sessions will probably return on another."""
        for slot in np.flatnonzero(self._in_use.pop(mirror, ())).tolist():
            place = _Place(mirror, slot)
            if key := self._leave(place):
                self._orphans[key] = self._now, place.cached.copy()

    def lend(self, mirror: Mirror, slot: int) -> int:
        """Raise a slot's `read` to the most that it may borrow now, and return the rise.

        Call it just before reading a prompt, so that sessions that arrive together read their start once.
        """
        place, model = _Place(mirror, slot), mirror.model
        row = place.row
        handle, read = int(row["handle"]), int(row["read"])
        session = self._open[model, handle][place]
        if not model.state_bytes or row["size"] > session.first_size or row["size"] - 1 - read < LEAST_LOAN:
            return 0
        wanted = mirror.forest.trunk(slot)[:-1]
        shelved, entry = self._shelf.longest(model, wanted, self._tags.of(handle))
        length, source = max(self._open_kin(model, handle, wanted), default=(0, handle))
        if max(shelved, length) - read < LEAST_LOAN:
            return 0
        if entry and shelved >= length:
            self._shelf.lend(entry, length := shelved, handle, self._now)
        else:
            self._chores.append(partial(_copy, model, source, handle, wanted[:length].copy()))
        row["read"], mirror.parked[slot] = length, True
        session.borrowed += length - read
        self._reused[session.feed][handle] = session.borrowed
        return length - read

    def read_precedents(self, pass_tokens: int) -> Effort:
        """Add some of the published texts to a pass of that many tokens."""
        return self._library.read(-(-pass_tokens // _LIBRARY_SHARE) or None, self._now)

    def tick(self, now: float) -> None:
        """Let whatever has been idle for too long expire."""
        self._now = now
        for key in [key for key, (since, _) in self._orphans.items() if now - since >= ORPHAN_S]:
            self._end(*key, self._orphans.pop(key)[1])
        self._tags.expire(now, {handle for _, handle in (*self._open, *self._orphans)})
        self._shelf.expire(now)
        self._shelf.set_aside(self._parked())
        self._library.expire(now)
        self._library.retry()

    def forget_sessions(self) -> None:
        """Drop all that was read or taken for sessions, open or ended, and read published texts again."""
        for (model, handle), places in self._open.items():
            self._chores.append(partial(model.forget, handle))
            for place in places:
                place.row["read"] = 0
        self._chores += [partial(model.forget, handle) for model, handle in self._orphans]
        self._orphans.clear()
        self._shelf.keep_only(())
        self._library.begin_again()

    def texts_like(self, model: Model, tags: Iterable[int]) -> Iterator[I32]:
        """Of the open sessions and the latest ended ones that have one of these tags."""
        for handle in self._tags.having(tags):
            yield from (
                place.mirror.forest.trunk(place.slot) for place in self._open.get((model, handle), ())
            )
        yield from self._shelf.latest(model, tags)

    def stock(self, model: Model, least: int) -> tuple[dict[int, int], dict[int, int]]:
        """The tokens held of each orphan, and the most of any text with each tag, if it is `least` long."""
        orphans = {
            handle: len(cached) for (each, handle), (_, cached) in self._orphans.items() if each == model
        }
        texts = [(self._tags.of(handle), size) for handle, size in orphans.items() if size >= least]
        for mirror in (mirror for mirror in self._in_use if mirror.model == model):
            rows = mirror.forest.slots[["handle", "read"]][mirror.forest.slots["size"] >= least]
            texts += [(self._tags.of(handle), read) for handle, read in rows.tolist() if read]
        texts += self._shelf.tagged(model, least)
        return orphans, {tag: size for tags, size in sorted(texts, key=lambda x: x[1]) for tag in tags}

    def add_chores(self, chores: list[Chore]) -> None:
        self._chores += chores

    def take_chores(self) -> list[Chore]:
        """They must run in this order, before the model does anything else."""
        chores, self._chores[:] = self._chores[:], []
        return chores

    def take_reused(self) -> dict[int, dict[int, int]]:
        """For each feed, the handles that have borrowed since the last call, with their totals."""
        reused, self._reused = self._reused, defaultdict(dict)
        return reused

    def _enter(self, place: _Place, feed: int) -> None:
        mirror, slot = place
        key, trunk = (mirror.model, int(place.row["handle"])), mirror.forest.trunk(slot)
        places = self._open.setdefault(key, {})
        own = [other.cached for other in places]
        if orphan := self._orphans.pop(key, None):
            own.append(orphan[1])
        place.row["read"] = shared_length(trunk[:-1], max(own, key=len, default=trunk[:0]))
        places[place] = _Session(feed, len(trunk))
        mirror.parked[slot] = bool((pool := self.pool(mirror.model.fingerprint)) and pool.parking)

    def _open_tokens(self, pool: Pool) -> int:
        mirrors = (mirror for mirror in self._in_use if self.pool(mirror.model.fingerprint) is pool)
        return sum(
            int((x.forest.slots["size"][: len(self._in_use[x])] + DRAFTS)[self._in_use[x]].sum())
            for x in mirrors
        )

    def _parked(self) -> Bounds:
        """What open sessions take of the shelf's room. A loan goes straight to a model that parks nothing."""
        mirrors = (x for x in self._in_use if (pool := self.pool(x.model.fingerprint)) and pool.parking)
        sizes = [(x.model, int(x.forest.slots["read"] @ (x.parked & x.in_use))) for x in mirrors]
        return Bounds(sum(size for _, size in sizes), sum(size * model.state_bytes for model, size in sizes))

    def has_room(self, model: Model, tokens: int) -> bool:
        """Whether a text can be read without pushing out an open session."""
        if (pool := self.pool(model.fingerprint)) is None:
            return True
        return not (held := self._open_tokens(pool)) or held + tokens <= pool.whole

    def _evict_orphans(self, pool: Pool) -> None:
        """The oldest end early, as many as the open sessions need the room of."""
        models = {
            model for model in {key[0] for key in self._orphans} if self.pool(model.fingerprint) is pool
        }
        sizes = {key: len(cached) for key, (_, cached) in self._orphans.items() if key[0] in models}
        excess = self._open_tokens(pool) + sum(sizes.values()) - pool.whole
        for key, size in sizes.items():
            if excess > 0:
                self._end(*key, self._orphans.pop(key)[1])
                excess -= size

    def _leave(self, place: _Place) -> tuple[Model, int] | None:
        """The session's key, if that was its last place."""
        key = place.mirror.model, int(place.row["handle"])
        del self._open[key][place]
        if self._open[key]:
            return None
        del self._open[key]
        return key

    def _end(self, model: Model, handle: int, cached: I32) -> None:
        tags = self._tags.of(handle)
        if tags and model.state_bytes and (length := self._shelf.fitting(model, cached)) >= LEAST_LOAN:
            expendable = handle in self._tags.expendable
            self._shelf.keep(Entry(model, handle, cached[:length], tags, self._now, expendable))
        self._chores.append(partial(model.forget, handle))

    def _open_kin(self, model: Model, handle: int, wanted: I32) -> Iterator[tuple[int, int]]:
        """How much of `wanted` each other session with one of the handle's tags has read, and its handle."""
        for other in self._tags.kin(handle):
            for place in self._open.get((model, other), ()):
                yield shared_length(wanted, place.cached), other
            if orphan := self._orphans.get((model, other)):
                yield shared_length(wanted, orphan[1]), other


def _copy(model: Model, source: int, target: int, prefix: I32) -> None:
    restore(model, target, prefix, [save(model, source, prefix, 0)])
