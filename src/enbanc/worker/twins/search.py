"""Which of the firm's addresses a server should dial, to reach the twins of its cells. No clock, no socket.

The firm names the addresses, and coordinators name the twins, by number. Who is where is learnt by asking.
"""

import math
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field

from enbanc.wire.dialling import Backoff

_PATIENCE_S = 1.0
"""A twin that is missing for so long may have moved, so it is sought at other twins' addresses too."""
_STALE_S = 5.0
"""Each of those is asked at most so often."""


@dataclass(slots=True)
class Place:
    number: int | None
    """Of the twin that last answered there, or is thought to."""
    asked_at: float = -math.inf
    backoff: Backoff = field(default_factory=Backoff)


class Search:
    def __init__(self, own: int) -> None:
        self.wanted: frozenset[int] | None = None
        """None stands for every twin."""
        self.places: dict[str, Place] = {}
        self._own = own
        self._missed_since: dict[int, float] = {}

    def wants(self, number: int) -> bool:
        return number != self._own and (self.wanted is None or number in self.wanted)

    def lacks(self, linked: Collection[int]) -> set[int]:
        """The twins that it should have a link to, and has not."""
        known = (place.number for place in self.places.values() if place.number is not None)
        return set(known if self.wanted is None else self.wanted).difference(linked, [self._own])

    def learn(self, guesses: Mapping[str, int | None], busy: Collection[str]) -> None:
        """The addresses that the names have now. One that is in use stays, as a draining server's must."""
        self.places = {where: place for where, place in self.places.items() if where in busy} | {
            where: self.places.get(where) or Place(guess) for where, guess in guesses.items()
        }

    def due(self, linked: Collection[int], busy: Collection[str], now: float) -> Iterable[str]:
        """The addresses to dial now. Those that are `busy` have a connection, or are being dialled."""
        lacking = self.lacks(linked)
        self._missed_since = {number: self._missed_since.get(number, now) for number in lacking}
        moved = now - min(self._missed_since.values(), default=now) >= _PATIENCE_S
        placed = {place.number for place in self.places.values()}
        exploring = self.wanted is None or moved or not lacking <= placed
        called = {self.places[where].number for where in busy}
        for where, place in self.places.items():
            if where in busy or now < place.backoff.due_at:
                continue
            if place.number is None:
                is_due = exploring
            elif place.number in lacking and place.number not in called:
                is_due = True
            else:
                is_due = (moved or not lacking <= placed) and now - place.asked_at >= _STALE_S
            if is_due:
                place.asked_at = now
                called.add(place.number)
                yield where
