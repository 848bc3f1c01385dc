"""How far each server lags, leaving its stalls aside.

A stall delays one or two answers, and is worth running ahead of. A slow model or a thin link delays every
answer, and running ahead would only lengthen its queue. The median of the last few answers tells them apart.
"""

import statistics
from collections import deque

from enbanc.wire.scores import Head

_ANSWERS = 5
_MOST_UNANSWERED = 1024


class Lag:
    def __init__(self) -> None:
        self.usual_s = 0.0
        """From sending a batch until the server has done all that it then had to do."""
        self._unanswered: deque[tuple[int, float]] = deque()
        """The serial of each such batch and when it was sent, oldest first."""
        self._recent: deque[float] = deque([0.0] * _ANSWERS, maxlen=_ANSWERS)

    def asked(self, serial: int, now: float) -> None:
        if len(self._unanswered) < _MOST_UNANSWERED:
            self._unanswered.append((serial, now))

    def answered(self, head: Head, now: float) -> None:
        sent_at = None
        while self._unanswered and self._unanswered[0][0] <= head.serial:
            sent_at = self._unanswered.popleft()[1]
        if sent_at is not None:
            self._recent.append(now - sent_at + head.backlog_s)
            self.usual_s = statistics.median(self._recent)
