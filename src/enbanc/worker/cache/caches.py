"""Follows the sessions of every mirror, and spares a new one whatever this server has read already.

A new session can take over the model's cache of its own handle, or borrow from a published precedent,
or from an open or ended session that has one of its tags. A slot's `read` rises only together with a
chore that puts those tokens in the model's cache.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Iterator
from functools import partial

import numpy as np
import structlog

from enbanc.decoding.arrays import I32, U8
from enbanc.forest.prefixes import shared_length
from enbanc.forest.work import HOME, LAST_TURN, Tagged
from enbanc.models.base import Model
from enbanc.wire.reuse import CacheUse, Erased, Published
from enbanc.worker.cache.chores import Chore, restore, save
from enbanc.worker.cache.library import Library
from enbanc.worker.cache.shelf import Bounds, Entry
from enbanc.worker.cache.table import Orphaned, Place, Prefix, Table, User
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
_CHECK_S = 60.0


class Caches:
    """It has no clock: `tick` tells it the time."""

    def __init__(
        self, bounds: Bounds | None = None, pool: Callable[[str], Pool | None] = lambda _: None
    ) -> None:
        """`pool` gives the budget of the model with a fingerprint."""
        self._now, self._checked_at = 0.0, -math.inf
        self._chores: list[Chore] = []
        self.table = Table(bounds or Bounds(), pool, self._chores)
        self._shelf, self._prefixes = self.table.shelf, self.table.prefixes
        self._library = Library(self._shelf, self._chores, self.table.has_room)
        self._tags = Tags()
        self.last_turn = 0
        """The highest in any ticket."""
        self._roles: dict[Mirror, U8] = {}
        """As they were before the mirror's last work."""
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
            self._tags.tickets[news.handle] = news.ticket
            self.last_turn = max(self.last_turn, news.ticket & LAST_TURN)
            return
        for handle in news.handles:
            self._tags.erase(handle, self._now)
            self._shelf.erase(handle)
        erased = set(news.handles)
        for prefix in self.table.orphans():
            if prefix.handle in erased:
                self._end(prefix)

    def publish(self, feed: int, model: Model, news: Published) -> None:
        self._library.hear(feed, model, news)

    def release(self, feed: int) -> None:
        """The feed has gone for good."""
        self._library.leave(feed, self._now)
        self._reused.pop(feed, None)

    def keep_only(self, fingerprints: Container[str]) -> None:
        """Let go of every other model, so that its weights can be freed."""
        for prefix in self.table.orphans():
            if prefix.model.fingerprint not in fingerprints:
                del self._prefixes[prefix.model, prefix.handle]
        self._shelf.keep_only(fingerprints)

    def follow(self, feed: int, mirror: Mirror) -> None:
        """Take note of the slots that the mirror's last edits opened or closed."""
        self.table.mirrors[mirror] = self.table.pool(mirror.model)
        for slot in mirror.changed:
            if mirror.in_use[slot]:
                self._enter(Place(mirror, slot), feed)
            elif prefix := self._leave(Place(mirror, slot)):
                self._end(prefix)
        self._roles[mirror] = mirror.roles
        if opened := [slot for slot in mirror.changed if mirror.in_use[slot]]:
            self.fit()
        for slot in opened:
            self.lend(mirror, slot)

    def orphan(self, mirror: Mirror) -> None:
        """The mirror's connection has gone. Its sessions will probably return on another."""
        for slot in np.flatnonzero(mirror.in_use).tolist():
            self._leave(Place(mirror, slot))
        self.table.mirrors.pop(mirror, None)
        self._roles.pop(mirror, None)

    def fit(self) -> None:
        """Evict the sessions for which the table has no room, and let in those for which it now has."""
        if not any(self.table.mirrors.values()):
            return
        for prefix, fits in list(self.table.share_out(lambda handle: self._tags.tickets.get(handle, 0))):
            if not fits and (prefix.orphaned or len(prefix.cached)):
                self._end(prefix)
            for place, user in prefix.users.items():
                mirror, slot = place
                returns, mirror.evicted[slot] = fits and mirror.evicted[slot], not fits
                if not fits:
                    place.row["read"], mirror.parked[slot] = 0, self.table.parks(prefix.model)
                elif returns:
                    user.first_size, user.borrowed, mirror.rests = int(place.row["size"]), 0, False
                    self.lend(mirror, slot)

    def check(self) -> list[str]:
        """Whatever does not add up."""
        self.fit()
        self._shelf.set_aside(self.table.parked())
        return self.table.check()

    def lend(self, mirror: Mirror, slot: int) -> int:
        """Raise a slot's `read` to the most that it may borrow now, and return the rise.

        Call it just before reading a prompt, so that sessions that arrive together read their start once.
        """
        place, model = Place(mirror, slot), mirror.model
        row = place.row
        handle, read = int(row["handle"]), int(row["read"])
        session = self._prefixes[model, handle].users[place]
        if mirror.evicted[slot]:
            return 0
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
        for prefix in self.table.orphans():
            if prefix.orphaned and now - prefix.orphaned.since >= ORPHAN_S:
                self._end(prefix)
        self._tags.expire(now, {handle for _, handle in self._prefixes})
        self._shelf.expire(now)
        self._shelf.set_aside(self.table.parked())
        if now >= self._checked_at + _CHECK_S:
            self._checked_at = now
            for rule in self.check():
                structlog.get_logger().error("the table of prefixes does not add up", rule=rule)
        self._library.expire(now)
        self._library.retry()

    def forget_sessions(self) -> None:
        """Drop all that was read or taken for sessions, open or ended, and read published texts again."""
        for key, prefix in list(self._prefixes.items()):
            self._chores.append(partial(prefix.model.forget, prefix.handle))
            for place in prefix.users:
                place.row["read"] = 0
            if prefix.orphaned:
                del self._prefixes[key]
        self._shelf.keep_only(())
        self._library.begin_again()

    def texts_like(self, model: Model, tags: Iterable[int]) -> Iterator[I32]:
        """Of the open sessions and the latest ended ones that have one of these tags."""
        for handle in self._tags.having(tags):
            if prefix := self._prefixes.get((model, handle)):
                yield from (mirror.forest.trunk(slot) for mirror, slot in prefix.users)
        yield from self._shelf.latest(model, tags)

    def stock(self, model: Model, least: int) -> tuple[dict[int, int], dict[int, int]]:
        """The tokens held of each orphan, and the most of any text with each tag, if it is `least` long."""
        orphans = {x.handle: len(x.cached) for x in self.table.orphans() if x.model == model}
        texts = [(self._tags.of(handle), size) for handle, size in orphans.items() if size >= least]
        for mirror in (mirror for mirror in self.table.mirrors if mirror.model == model):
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

    def _enter(self, place: Place, feed: int) -> None:
        mirror, slot = place
        key, trunk = (mirror.model, int(place.row["handle"])), mirror.forest.trunk(slot)
        prefix = self._prefixes.setdefault(key, Prefix(*key))
        place.row["read"] = shared_length(trunk[:-1], prefix.cached)
        prefix.users[place], prefix.orphaned = User(feed, len(trunk)), None
        mirror.parked[slot] = self.table.parks(mirror.model)

    def _leave(self, place: Place) -> Prefix | None:
        """Its prefix, if that is now an orphan."""
        prefix = self._prefixes.pop(key := (place.mirror.model, int(place.row["handle"])))
        del prefix.users[place]
        self._prefixes[key] = prefix
        if not prefix.users:
            was_copy = bool(self._roles[place.mirror][place.slot] != HOME)
            prefix.orphaned = Orphaned(self._now, place.cached.copy(), was_copy)
        return None if prefix.users else prefix

    def _end(self, prefix: Prefix) -> None:
        """Its states leave the model, for the shelf if they may."""
        model, handle, cached = prefix.model, prefix.handle, prefix.cached.copy()
        spare = all(place.role != HOME for place in prefix.users)
        if prefix.orphaned:
            spare = prefix.orphaned.was_copy
            del self._prefixes[model, handle]
        tags = self._tags.of(handle)
        if tags and model.state_bytes and (length := self._shelf.fitting(model, cached)) >= LEAST_LOAN:
            expendable = handle in self._tags.expendable
            self._shelf.keep(Entry(model, handle, cached[:length], tags, self._now, expendable, spare))
        self._chores.append(partial(model.forget, handle))

    def _open_kin(self, model: Model, handle: int, wanted: I32) -> Iterator[tuple[int, int]]:
        """How much of `wanted` each other session with one of the handle's tags has read, and its handle."""
        for other in self._tags.kin(handle):
            if prefix := self._prefixes.get((model, other)):
                yield shared_length(wanted, prefix.cached), other


def _copy(model: Model, source: int, target: int, prefix: I32) -> None:
    restore(model, target, prefix, [save(model, source, prefix, 0)])
