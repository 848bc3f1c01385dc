"""Holds back a twin's work until the server that has the session is late."""

from collections import deque

import numpy as np
from msgspec.structs import replace

from enbanc.coordinator.engine.answers import Source
from enbanc.wire.work import Work

LATE_S = 0.15
"""Counted from when the server's quickest answer would have come."""
REFRESH_S = 1.0
"""How often an idle twin is brought up to date."""


class Hedge:
    def __init__(self) -> None:
        self.held: list[Work] = []
        self.asked: deque[tuple[int, float]] = deque()
        """The serial and time of each batch that the first server has yet to answer."""
        self._active = False
        self._released_at = -np.inf

    def release(self, first: Source, now: float) -> list[bytes]:
        """What to send the twin now."""
        while self.asked and self.asked[0][0] <= first.serial:
            self.asked.popleft()
        late = bool(self.asked) and now > self.asked[0][1] + first.quickest + LATE_S
        if not self.held or not (late or self._active or now >= self._released_at + REFRESH_S):
            return []
        held, self.held, self._active, self._released_at = self.held, [], late, now
        return [replace(work, twin=True, standby=work is not held[-1] or not late).encode() for work in held]
