"""Tells each coordinator how much of each text this server holds, when that changes. It has no clock."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from itertools import islice

import numpy as np

from enbanc.decoding.arrays import I64, Flags, Records
from enbanc.forest import varint
from enbanc.forest.arena import grown
from enbanc.forest.stock import MOST_KEPT, WHOLE, Stock
from enbanc.forest.work import Work
from enbanc.jit import kernel
from enbanc.worker.cache import Caches
from enbanc.worker.mirror import Mirror

_UNTOLD = -1
_SLIGHT, _SLIGHT_PART = 32, 64
"""A text counts as whole if it lacks one part in the second. A copy always lags, and may lack the first."""
_STEP = 256
"""A tag's count is rounded up to a multiple, or every token that is written would be news."""
_Kept = tuple[dict[int, int], dict[int, int]]


@dataclass(slots=True)
class _Told:
    held: I64 = field(default_factory=lambda: np.zeros(0, np.int64))
    """By slot."""
    unread: int = 0
    kept: _Kept = field(default_factory=lambda: ({}, {}))
    newly_kept: _Kept | None = None


@kernel
def _changes(slots: Records, mine: Flags, waits: Flags, told: I64, tell: bool) -> tuple[I64, int]:
    """The pairs of `Stock.slots`, and the tokens that are yet to be read of sessions under way.

    Unless it is to `tell` them, only the texts that were said to be incomplete count.
    """
    pairs, count, unread = np.empty(2 * len(told), np.int64), 0, 0
    for index in range(len(told)):
        size, read = slots[index]["size"], slots[index]["read"]
        held = WHOLE if size - 1 - read <= max(_SLIGHT * (not mine[index]), size // _SLIGHT_PART) else read
        if size and held != WHOLE and mine[index] and not (waits[index] or slots[index]["opened"]):
            unread += size - read
        if size and held != told[index] and (tell or _UNTOLD < told[index] < WHOLE):
            pairs[count], pairs[count + 1], count = index, (held + 1) * (held != WHOLE), count + 2
            told[index] = held if tell else told[index]
    return pairs[:count], unread


class Inventory:
    def __init__(self, mirrors: Mapping[int, Mirror], caches: Caches, long_text: int) -> None:
        """`mirrors` is a live view, by feed."""
        self._mirrors, self._caches, self._long_text = mirrors, caches, long_text
        self._told: dict[int, _Told] = {}
        self._unread: dict[int, int] = {}
        """By feed, as of its last answer."""

    def follow(self, feed: int, work: Work) -> None:
        """After the feed's mirror has followed it."""
        mirror = self._mirrors[feed]
        if work.mirror is not None:
            self._told[feed] = _Told(newly_kept=self._kept(mirror))
        if work.opens:
            told = self._told[feed]
            told.held = grown(told.held, len(mirror.mine))
            told.held[[opening.slot for opening in work.opens]] = _UNTOLD

    def leave(self, feed: int) -> None:
        self._told.pop(feed, None)
        self._unread.pop(feed, None)

    def survey(self) -> bool:
        """Have the mirrors that are asked nothing answer, if they have news. Returns whether any has."""
        mirrors = {mirror.model: mirror for mirror in self._mirrors.values()}
        kept = {model: self._kept(mirror) for model, mirror in mirrors.items()}
        changed, found = {feed: len(self._slots(feed, tell=False)) > 0 for feed in self._mirrors}, False
        for feed, mirror in self._mirrors.items():
            told = self._told[feed]
            told.newly_kept = None if kept[mirror.model] == told.kept else kept[mirror.model]
            if changed[feed] or told.newly_kept or told.unread != self._others_unread(feed):
                mirror.volunteer()
                found = True
        return found

    def news(self, feed: int) -> Stock | None:
        """For the feed's answer, once its pass is planned."""
        told, pairs, unread = self._told[feed], self._slots(feed, tell=True), self._others_unread(feed)
        if not (len(pairs) or told.newly_kept or unread != told.unread):
            return None
        before, after = told.kept, told.newly_kept or told.kept
        told.unread, told.kept, told.newly_kept = unread, after, None
        orphans, tagged = map(_difference, before, after)
        return Stock(varint.pack(pairs), unread, orphans, tagged)

    def _slots(self, feed: int, *, tell: bool) -> I64:
        mirror = self._mirrors[feed]
        columns = mirror.forest.slots, mirror.mine, mirror.waits, self._told[feed].held
        pairs, self._unread[feed] = _changes(*columns, tell)
        return pairs

    def _others_unread(self, feed: int) -> int:
        return min(sum(self._unread.values()) - self._unread[feed], WHOLE)

    def _kept(self, mirror: Mirror) -> _Kept:
        orphans, tagged = self._caches.stock(mirror.model, self._long_text)
        return (
            {handle: size for handle, size in islice(orphans.items(), MOST_KEPT) if size},
            {tag: -(-size // _STEP) * _STEP for tag, size in islice(tagged.items(), MOST_KEPT)},
        )


def _difference(before: dict[int, int], after: dict[int, int]) -> dict[int, int]:
    if before is after:
        return {}
    return dict.fromkeys(before.keys() - after.keys(), 0) | dict(after.items() - before.items())
