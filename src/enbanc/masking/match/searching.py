"""Searches a prompt for terms only from where it departs from an earlier one."""

import bisect
import functools
import itertools
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

from enbanc.domain.escapes import meanings
from enbanc.domain.masks import KINDS
from enbanc.masking.match.matching import Effort, Haystack, Place, Term
from enbanc.masking.match.parties import Traits
from enbanc.masking.match.words import Ordinary

_BETWEEN_TEXTS = "\n¤¤\n"
_BLOCK = 256
"""Characters. Two prompts are compared by the digests of so many."""
_LEAD = 4096
"""The characters before the departure that are folded with the rest, since a match may start there."""

Match = tuple[int, int, int, int]
"""Where its last letter ends in all the texts, and its text's number, start and end."""


class Searched(NamedTuple):
    """What was found in a prompt, with none of its text. Terms go by their digests."""

    blocks: list[int]
    matches: dict[int, list[Match]]
    endings: dict[int, tuple[int, ...]]
    traits: dict[int, Traits]

    @property
    def size(self) -> int:
        """About the bytes that it takes."""
        matches = sum(map(len, self.matches.values()))
        return 50 * len(self.blocks) + 200 * matches + 400 * len(self.matches) + 800 * len(self.traits)


class Search:
    def __init__(
        self, texts: Sequence[str], ordinary: Ordinary, effort: Effort, earlier: Searched | None
    ) -> None:
        self.texts, self._ordinary, self._effort = texts, ordinary, effort
        self._starts = [0, *itertools.accumulate(len(text) + len(_BETWEEN_TEXTS) for text in texts)]
        self._joined = joined = _BETWEEN_TEXTS.join(texts)
        effort.most = max(effort.most, len(joined))
        blocks = [hash(joined[at : at + _BLOCK]) for at in range(0, len(joined), _BLOCK)]
        self.earlier, self.searched = earlier or Searched([], {}, {}, {}), Searched(blocks, {}, {}, {})
        same = _BLOCK * sum(itertools.takewhile(bool, map(int.__eq__, blocks, self.earlier.blocks)))
        self._rest = Haystack(joined, ordinary, effort, max(same - _LEAD, 0), same)

    def find(self, term: Term, *, whole: bool = False) -> list[Match]:
        """With `whole`, none that is inside a word. A term with escapes also stands for what it reads as."""
        found = self._as_spelt(term, whole)
        for meant in meanings(term.text):
            found = sorted({*found, *self._as_spelt(term._replace(text=meant), whole)})
        return found

    def _as_spelt(self, term: Term, whole: bool) -> list[Match]:
        key, rest = hash((*term, whole)), self._rest
        endings = self.searched.endings[key] = self.earlier.endings.get(key) or rest.endings(term)
        known = key in self.earlier.matches and rest.settled > 0
        if known and not rest.may_end_in(endings):
            return self._kept(key, rest.settled)
        known = known and rest.has_lead_for(term)
        return self._matches(key, lambda haystack, new: haystack.find(term, whole, new), known=known)

    def labels(self) -> list[Match]:
        """Each place where digits follow the word of a placeholder."""
        return self._matches(0, lambda haystack, _: haystack.numbered(KINDS), known=0 in self.earlier.matches)

    @functools.cached_property
    def _all(self) -> Haystack:
        return Haystack(self._joined, self._ordinary, self._effort) if self._rest.start else self._rest

    def _kept(self, key: int, settled: int) -> list[Match]:
        earlier = self.earlier.matches.get(key, [])
        matches = self.searched.matches[key] = earlier[: bisect.bisect(earlier, (settled + 1,))]
        self._effort.spend(len(matches))
        return matches

    def _matches(
        self, key: int, search: Callable[[Haystack, bool], Iterable[Place]], *, known: bool
    ) -> list[Match]:
        matches = self._kept(key, settled := self._rest.settled * known)
        for last, start, end in sorted(set(search(self._rest if settled else self._all, settled > 0))):
            number = bisect.bisect(self._starts, start) - 1
            offset = self._starts[number]
            if last > settled and end - offset <= len(self.texts[number]):
                matches.append((last, number, start - offset, end - offset))
        return matches
