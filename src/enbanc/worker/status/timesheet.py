"""Where a server's time goes. It has no clock."""

from collections import deque
from typing import Literal, get_args

Activity = Literal["fixed", "reading", "scoring", "link", "other", "idle"]
"""`fixed` is the part of passes that no token accounts for, stalls included. `link` is waiting for answers to
leave. `other` is messages between passes, evaluations, hearings and the prefix cache's own work."""
MARK_S = 5.0
_MARKS = 13


class Timesheet:
    def __init__(self, now: float) -> None:
        self._totals: dict[Activity, float] = dict.fromkeys(get_args(Activity), 0.0)
        self._since = now
        self._activity: Activity = "idle"
        self._tokens_s = self._read_share = 0.0
        """What is left of the time of this pass's tokens, and the share of them that it only reads."""
        self._marks = deque([self._totals.copy()], maxlen=_MARKS)

    def begin(self, activity: Activity, now: float) -> None:
        self._advance(now)
        self._activity, self._tokens_s = activity, 0.0

    def begin_pass(self, now: float, read: int, scored: int, token_s: float) -> None:
        """A model reads and scores in one call, so a pass is divided by what one more token costs."""
        self.begin("fixed", now)
        self._tokens_s, self._read_share = (read + scored) * token_s, read / max(read + scored, 1)

    def totals(self, now: float) -> dict[Activity, float]:
        """Seconds since the server started. None ever falls."""
        self._advance(now)
        return self._totals.copy()

    def mark(self, now: float) -> None:
        """Call it every `MARK_S`."""
        self._marks.append(self.totals(now))

    def recent(self, now: float) -> dict[Activity, float]:
        """Seconds of about the last minute."""
        return {activity: total - self._marks[0][activity] for activity, total in self.totals(now).items()}

    def _advance(self, now: float) -> None:
        seconds, self._since = now - self._since, now
        if tokens_s := min(seconds, self._tokens_s):
            self._tokens_s -= tokens_s
            self._totals["reading"] += tokens_s * self._read_share
            self._totals["scoring"] += tokens_s * (1 - self._read_share)
        self._totals[self._activity] += seconds - tokens_s
