"""The saved states of ended sessions and published precedents, within a bound.

An entry is one text. Its states are a chain of segments: first those of an earlier entry, as far as the
two texts agree, and then one of its own. A segment is always cut to the longest part that an entry uses,
so a shared start is held once, and dropping an entry drops exactly the tokens that no other has.
"""

import operator
from collections import Counter
from collections.abc import Container, Iterable
from dataclasses import dataclass, field
from functools import partial
from itertools import takewhile
from typing import NamedTuple

from enbanc.config import DEFAULT_CACHE_MIB, DEFAULT_CACHE_TOKENS
from enbanc.decoding.arrays import I32
from enbanc.forest.prefixes import Prefixes
from enbanc.models.base import Model, Saved
from enbanc.wire.reuse import IDLE_S
from enbanc.worker.cache.chores import Chore, restore, save
from enbanc.worker.seals import DamagedStates, Sealed

_MOST_SESSIONS = 4096
"""An entry that shares all its states still costs a copy of its tokens."""
_EXPENDABLE_SHARE = 1 / 8
"""Expendable sessions go first until they hold only this share of each bound, so a bulk job can still reuse
its own text when the shelf is full of old sessions."""
_SPARE_AGEING = 8
"""A spare text ages so many times as fast. So a firm that is short of room keeps each text once, and one that
is not can still lose a server without reading anything again."""
_RECENT_S = 30.0
"""Most further questions about a contract come within this time."""


class Bounds(NamedTuple):
    """The most that the shelf holds, for all models together."""

    tokens: int = DEFAULT_CACHE_TOKENS
    state_bytes: int = DEFAULT_CACHE_MIB << 20


@dataclass(slots=True, eq=False)
class _Segment:
    size: int
    used: dict["Entry", int] = field(default_factory=dict)
    """How many of its leading tokens each entry uses. The greatest is `size`."""
    states: Sealed | None = None
    """Only chores touch it."""
    lost: bool = False
    """Whether the model failed to save it, or it has been damaged since."""

    def fill(self, model: Model, handle: int, prefix: I32, start: int) -> None:
        try:
            self.states = Sealed.of(save(model, handle, prefix, start))
        finally:
            self.lost = self.states is None

    def first(self, size: int) -> Saved:
        assert self.states is not None
        try:
            return self.states[:size].opened()
        except DamagedStates:
            self.states, self.lost = None, True
            raise

    def trim(self, size: int) -> None:
        self.states = self.states[:size].copy() if size and self.states is not None else None


@dataclass(slots=True, eq=False)
class Entry:
    model: Model
    handle: int
    tokens: I32
    tags: frozenset[int] = frozenset()
    """Who may reuse an ended session. A published text has none: it is for all, and is never evicted."""
    used_at: float = 0.0
    expendable: bool = False
    """Its user was over her share of the cache."""
    spare: bool = False
    """Another server was its home, or an open session has all but its end and will be kept in its turn."""
    chain: list[_Segment] = field(default_factory=list)

    def start(self, length: int) -> list[tuple[_Segment, int]]:
        """The segments that hold the first `length` tokens, and how many of those each holds."""
        parts = []
        for segment in self.chain:
            if size := min(segment.used[self], length):
                parts.append((segment, size))
                length -= size
        return parts


class Shelf:
    def __init__(self, bounds: Bounds, chores: list[Chore]) -> None:
        self.tokens = self._bytes = 0
        self.recent = 0
        """The tokens of the sessions that are likely to be reused soon, as of the last `expire`."""
        self._now = 0.0
        self._bounds = self._whole = bounds
        self._chores = chores
        self._indexes: dict[tuple[Model, int | None], Prefixes[Entry]] = {}
        """By model and tag. None stands for the published texts. An empty index is removed."""
        self._published: Counter[Model] = Counter()
        self._sessions: dict[int, Entry] = {}
        """By handle, the least recently used first."""
        self._expendable: dict[int, Entry] = {}
        self._by_spare: tuple[dict[int, Entry], dict[int, Entry]] = {}, {}
        """Those of them that are expendable, that are not spare, and that are spare, in the same order."""
        self._expendable_tokens = self._expendable_bytes = 0
        """A shared start counts for each of them, since any may be the last to hold it."""

    @property
    def published(self) -> int:
        return self._published.total()

    def longest(self, model: Model, tokens: I32, tags: Iterable[int] = ()) -> tuple[int, Entry | None]:
        """The most of `tokens` that a published text holds, or an ended session with one of the tags."""
        indexes = (self._indexes.get((model, tag)) for tag in (None, *tags))
        best: tuple[int, Entry | None] = 0, None
        for length, entry in (index.longest(tokens) for index in indexes if index):
            if entry and length > best[0] and not any(segment.lost for segment in entry.chain):
                best = length, entry
        return best

    def fitting(self, model: Model, tokens: I32) -> int:
        """How much of `tokens` there is room for, if every ended session gave way."""
        pinned_bytes = sum(count * each.state_bytes for each, count in self._published.items())
        by_bytes = (self._bounds.state_bytes - pinned_bytes) // model.state_bytes
        room = min(self._bounds.tokens - self.published, by_bytes)
        return min(len(tokens), self.longest(model, tokens)[0] + room)

    def lend(self, entry: Entry, length: int, handle: int, now: float) -> None:
        """Give the cache of `handle` the entry's first `length` tokens."""
        if entry.tags:
            entry.used_at, self._sessions[entry.handle] = now, self._sessions.pop(entry.handle)
            del self._by_spare[entry.spare][entry.handle]
            entry.spare |= 8 * length >= 7 * len(entry.tokens)
            self._by_spare[entry.spare][entry.handle] = entry
        if entry.expendable:
            self._expendable[entry.handle] = self._expendable.pop(entry.handle)
        self._chores.append(
            partial(_restore, entry.model, handle, entry.tokens[:length], entry.start(length))
        )

    def keep(self, entry: Entry) -> None:
        """Save the entry's tokens from the cache of its handle. The idlest sessions make room for it."""
        model, tokens = entry.model, entry.tokens
        shared, elder = self.longest(model, tokens, entry.tags)
        own = _Segment(len(tokens) - shared)
        for segment, size in (*(elder.start(shared) if elder else ()), (own, own.size)):
            segment.used[entry] = size
            entry.chain.append(segment)
        self._count(model, own.size)
        for tag in entry.tags or [None]:
            self._indexes.setdefault((model, tag), Prefixes()).add(tokens, entry)
        self._recount_published(model)
        if entry.tags:
            self.erase(entry.handle)
            self._sessions[entry.handle] = self._by_spare[entry.spare][entry.handle] = entry
        if entry.expendable:
            self._expendable[entry.handle] = entry
            self._count_expendable(model, len(tokens))
        self._trim()
        if own.size:
            self._chores.append(partial(own.fill, model, entry.handle, tokens, shared))

    def latest(self, model: Model, tags: Iterable[int]) -> list[I32]:
        """The texts of the ended sessions that have one of the tags, the last used first."""
        entries = {entry for tag in tags for entry in self._indexes.get((model, tag), ())}
        return [entry.tokens for entry in sorted(entries, key=lambda entry: -entry.used_at)]

    def tagged(self, model: Model, least: int) -> list[tuple[frozenset[int], int]]:
        """The tags and length of each ended session that is so long."""
        entries = self._sessions.values()
        return [(x.tags, len(x.tokens)) for x in entries if len(x.tokens) >= least and x.model == model]

    def set_aside(self, parked: Bounds) -> None:
        """Leave that much of the room to open sessions."""
        self._bounds = Bounds(
            *(max(whole - taken, 0) for whole, taken in zip(self._whole, parked, strict=True))
        )
        self._trim()

    def erase(self, handle: int) -> None:
        if entry := self._sessions.get(handle):
            self.drop(entry)

    def keep_only(self, fingerprints: Container[str]) -> None:
        """Drop the ended sessions of every other model."""
        for entry in list(self._sessions.values()):
            if entry.model.fingerprint not in fingerprints:
                self.drop(entry)

    def expire(self, now: float) -> None:
        while (idlest := next(iter(self._sessions.values()), None)) and now - idlest.used_at >= IDLE_S:
            self.drop(idlest)
        recent = takewhile(lambda x: now - x.used_at < _RECENT_S, reversed(self._by_spare[False].values()))
        self._now, self.recent = now, sum(len(entry.tokens) for entry in recent if not entry.expendable)

    def adds_up(self) -> bool:
        entries = {entry for index in self._indexes.values() for entry in index}
        segments = {segment: entry.model for entry in entries for segment in entry.chain}
        return (
            all(sum(segment.used[x] for segment in x.chain) == len(x.tokens) for x in entries)
            and all(segment.size == max(segment.used.values()) for segment in segments)
            and self.tokens == sum(segment.size for segment in segments)
            and self._bytes == sum(segment.size * model.state_bytes for segment, model in segments.items())
        )

    def leaves(self, parked: Bounds) -> bool:
        """Whether that much of the room is free, or taken by nothing that could give way."""
        used = self.tokens + parked.tokens, self._bytes + parked.state_bytes
        return not self._sessions or all(map(operator.le, used, self._whole))

    def drop(self, entry: Entry) -> None:
        for tag in entry.tags or [None]:
            self._indexes[entry.model, tag].remove(entry.tokens, entry)
            if not self._indexes[entry.model, tag]:
                del self._indexes[entry.model, tag]
        self._recount_published(entry.model)
        if entry.tags:
            del self._sessions[entry.handle], self._by_spare[entry.spare][entry.handle]
        if entry.expendable:
            del self._expendable[entry.handle]
            self._count_expendable(entry.model, -len(entry.tokens))
        for segment in entry.chain:
            del segment.used[entry]
            if (size := max(segment.used.values(), default=0)) < segment.size:
                self._count(entry.model, size - segment.size)
                segment.size = size
                self._chores.append(partial(segment.trim, size))

    def _trim(self) -> None:
        while self._sessions and self._exceeds(1, self.tokens, self._bytes, len(self._sessions)):
            self.drop(self._next_to_go())

    def _recount_published(self, model: Model) -> None:
        del self._published[model]
        if index := self._indexes.get((model, None)):
            self._published[model] = index.distinct

    def _count(self, model: Model, tokens: int) -> None:
        self.tokens += tokens
        self._bytes += tokens * model.state_bytes

    def _count_expendable(self, model: Model, tokens: int) -> None:
        self._expendable_tokens += tokens
        self._expendable_bytes += tokens * model.state_bytes

    def _next_to_go(self) -> Entry:
        held = self._expendable_tokens, self._expendable_bytes, len(self._expendable)
        if self._exceeds(_EXPENDABLE_SHARE, *held):
            return next(iter(self._expendable.values()))
        idlest = (next(iter(entries.values())) for entries in self._by_spare if entries)
        return max(
            idlest, key=lambda x: ((self._now - x.used_at) * (_SPARE_AGEING if x.spare else 1), x.spare)
        )

    def _exceeds(self, share: float, tokens: int, state_bytes: int, sessions: int) -> bool:
        return (
            tokens > share * self._bounds.tokens
            or state_bytes > share * self._bounds.state_bytes
            or sessions > share * _MOST_SESSIONS
        )


def _restore(model: Model, handle: int, prefix: I32, parts: list[tuple[_Segment, int]]) -> None:
    states = [segment.first(size) for segment, size in parts if segment.states is not None]
    if len(states) == len(parts):
        restore(model, handle, prefix, states)
