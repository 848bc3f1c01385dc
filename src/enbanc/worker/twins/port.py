"""Makes a stand-in's few bytes of state as slow to send as a real model's. It has no clock.

A parcel occupies its sender's port and its receiver's for its injected size, each in order of arrival, and
cannot be used until it has passed both. With nothing injected it passes at once.
"""

import heapq
import itertools
import math
from collections import deque
from collections.abc import Iterator

from enbanc.wire.twins import Beat, Parcel


class Port:
    def __init__(self, token_s: float) -> None:
        """`token_s` is for how long one token's state occupies it, each way."""
        self._token_s = token_s
        self._out_free_at = self._in_free_at = -math.inf
        self._coming: list[tuple[float, int, int, Parcel]] = []
        """By when each begins to leave its sender."""
        self._passing: deque[tuple[int, Parcel, float]] = deque()
        self._order = itertools.count()

    @property
    def is_busy(self) -> bool:
        return bool(self._coming or self._passing)

    def send(self, beat: Beat, now: float) -> None:
        for parcel in beat.parcels:
            parcel.wait_s = max(self._out_free_at - now, 0.0)
            self._out_free_at = now + parcel.wait_s + self._lasts_s(parcel)

    def receive(self, twin: int, beat: Beat, now: float) -> None:
        for parcel in beat.parcels:
            heapq.heappush(self._coming, (now + parcel.wait_s, next(self._order), twin, parcel))

    def forget(self, twin: int) -> None:
        self._coming = sorted(each for each in self._coming if each[2] != twin)
        self._passing = deque(each for each in self._passing if each[0] != twin)

    def arrived(self, now: float) -> Iterator[tuple[int, Parcel, float]]:
        """Each with its twin, and when it arrived."""
        while self._coming and self._coming[0][0] <= now:
            begins_at, _, twin, parcel = heapq.heappop(self._coming)
            self._in_free_at = max(self._in_free_at, begins_at) + self._lasts_s(parcel)
            self._passing.append((twin, parcel, self._in_free_at))
        while self._passing and self._passing[0][2] <= now:
            yield self._passing.popleft()

    def _lasts_s(self, parcel: Parcel) -> float:
        return self._token_s * sum(parcel.shape[:1])
