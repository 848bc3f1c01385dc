"""The choices of many sessions, which are mostly copies of each other's, each kept once."""

from collections.abc import Iterable, Iterator, Set
from itertools import islice

from enbanc.domain.masks import HIDE, RELEASE, Choice
from enbanc.gateway.masking.choices import MOST_RELEASES, MOST_STAMPS

_MOST_SPARES = 10_000
"""Releases after the first few of their kind, which count only once some of those are passed over."""


class Copies:
    def __init__(self) -> None:
        self._hides: dict[tuple[str, str, bool], set[float]] = {}
        """The stamps by label and spelling. Those from before 0.3.0 stay apart, for `unforgotten`."""
        self._releases: dict[tuple[str, str, tuple[float, ...]], dict[str, None]] = {}
        """The requests that took back the same stamps. One that was not refused is enough."""
        self._spares = 0

    def add(self, choices: Iterable[Choice], label: str = "") -> None:
        """`label` is that of their session's matter."""
        for each in choices:
            if each.kind == HIDE:
                name = label, each.term, max(each.stamps, default=0) > 0
                self._hides.setdefault(name, set()).update(each.stamps)
                continue
            made = self._releases.setdefault((label, each.term, each.stamps), {})
            is_spare = len(made) >= MOST_RELEASES
            if each.by not in made and not (is_spare and self._spares >= _MOST_SPARES):
                made[each.by] = None
                self._spares += is_spare

    def __iter__(self) -> Iterator[Choice]:
        return (choice for _, choice in self.labelled())

    def labelled(self) -> Iterator[tuple[str, Choice]]:
        for (label, term, _), stamps in self._hides.items():
            yield label, Choice(term, HIDE, tuple(sorted(stamps)))
        for (label, term, taken), requests in self._releases.items():
            yield from ((label, Choice(term, RELEASE, taken, by)) for by in islice(requests, MOST_RELEASES))

    def requests(self) -> set[str]:
        return {by for made in self._releases.values() for by in made} - {""}

    def pass_over(self, refused: Set[str]) -> None:
        for made in self._releases.values():
            for by in made.keys() & refused:
                del made[by]

    def size(self) -> int:
        """In terms. One with more stamps than a session keeps counts as several."""
        return len(self._releases) + sum(-(-len(each) // MOST_STAMPS) for each in self._hides.values())
