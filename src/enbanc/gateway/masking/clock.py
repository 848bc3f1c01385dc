"""Dates requests by the store's clock, the one that orders a user's choices."""

import asyncio
import contextlib
import math
import time
from typing import NamedTuple, NoReturn

from enbanc.store import Store, StoreError

_EVERY_S = 1.0


class Moment(NamedTuple):
    at: float
    """Unix time by this gateway's clock."""
    skew: float
    """As it was last read before then."""

    def earliest(self, skew: float) -> float:
        """By the store's clock, given the present skew. Either clock may have stepped before or since."""
        return self.at + min(self.skew, skew)


UNKNOWN = Moment(-math.inf, 0)


class StoreClock:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._skew = -math.inf

    def ago(self, seconds: float) -> Moment:
        return Moment(time.time() - seconds, self._skew)

    async def skews(self) -> tuple[float, float]:
        """The least by which the store's clock is ahead of this gateway's, and the most if it is ahead."""
        before, theirs, after = time.time(), await self._store.terms.now(), time.time()
        self._skew = theirs - min(max(theirs, before), after)
        return self._skew, theirs - before if theirs > after else self._skew

    async def follow(self) -> NoReturn:
        """A request may come while the store is away, so the skew must be known beforehand."""
        while True:
            await asyncio.sleep(_EVERY_S)
            await self.refresh()

    async def refresh(self) -> None:
        with contextlib.suppress(StoreError):
            await self.skews()
