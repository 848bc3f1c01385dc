"""How far a server lags, leaving its stalls aside.

A stall delays one or two answers, and is worth running ahead of. A slow model or a thin link delays every
answer, and running ahead would only lengthen its queue. The median of the last few answers tells them apart.
"""

import math
from collections import deque

from enbanc.forest.scores import Head

_ANSWERS, _MIDDLE = 5, 2
_MOST_UNANSWERED = 1024


class Lag:
    def __init__(self) -> None:
        self.answer_s = self.usual_s = 0.0
        """From sending a batch until its answer, and until the server has done all that it then had to do."""
        self.done = 0, -math.inf
        """The last batch after which it said that it had nothing left to do: its serial, and when it went."""
        self._done_if_proven = self.done
        """The same, counting an answer that still awaits its probe."""
        self._unanswered: deque[tuple[int, float]] = deque()
        """The same for each batch that it has yet to answer, oldest first."""
        self._answers_s, self._lags_s = (deque([0.0] * _ANSWERS, _ANSWERS) for _ in range(2))

    @property
    def oldest(self) -> tuple[float, float]:
        """The serial of the oldest batch that it has not answered, and when it went; or infinities."""
        return self._unanswered[0] if self._unanswered else (math.inf, math.inf)

    @property
    def least_s(self) -> float:
        """The time of the quickest of its latest answers."""
        return min(self._answers_s)

    def asked(self, serial: int, now: float) -> None:
        if len(self._unanswered) < _MOST_UNANSWERED:
            self._unanswered.append((serial, now))

    def answered(self, head: Head, now: float) -> None:
        batch, self.done = None, self._done_if_proven
        while self._unanswered and self._unanswered[0][0] <= head.serial:
            batch = self._unanswered.popleft()
        if batch:
            self._answers_s.append(now - batch[1])
            self._lags_s.append(now - batch[1] + head.backlog_s)
            self.answer_s, self.usual_s = sorted(self._answers_s)[_MIDDLE], sorted(self._lags_s)[_MIDDLE]
            self._done_if_proven = self.done if head.backlog_s else batch
            self.done = self.done if head.unproven else self._done_if_proven
