"""Shares the trees between sessions, so that all finish at about the same speed.

Each session's end is forecast, and compared with when it would end at the speed that is aimed for.
Its haste is the difference, as a share of the time that it has left to make that up.
"""

import math

import numpy as np

from enbanc.decoding.arrays import F64, Records

AIM = 0.4
"""The quantile of the forecast speeds that every session aims for."""
STEEPNESS = 4.0
"""Tokens a round grow with the logarithm of a tree's size, so its size grows exponentially with haste."""
HASTE = (-0.3, 0.55)
"""A session that is ahead keeps moving, and a hopeless one does not take everything."""
MARGIN_S = 1.3
"""Kept in hand for the end, where the last commit waits for every firm and one may be stalled."""
MARGIN_TOKENS = 10
"""And for a last guess that turns out wrong."""
RECOVERY = 12
"""While prompts queue, everybody is slow for a time. Long sessions can make up for it later and short
ones cannot, so the rate to come is put higher by this multiple of the share of sessions that are queued."""
_QUEUED_S = 1.5
_SPELL_S = 25.0
"""About how long an unusual rate lasts."""
_MEMORY_S = 15.0
_LONGEST_GAP_S = 2.0


class Pace:
    def __init__(self) -> None:
        self._now = -math.inf
        self._tokens = self._session_seconds = 0.0

    def shares(self, slots: Records, plans: Records, rate: float, now: float) -> F64:
        """Each session's claim on the firms, 1 being usual. `rate` is how fast a session goes just now."""
        age = np.maximum(now - plans["started"], 0)
        queued = float(np.mean((slots["size"] == plans["prompt"]) & (age > _QUEUED_S)))
        usual = self._usual(rate * (1 + RECOVERY * queued), len(slots), now)
        length = slots["room"] - plans["prompt"]
        left = np.maximum(slots["room"] - slots["size"] - plans["ahead"], 1)
        left_s = left / (usual + (rate - usual) / (1 + left / usual / _SPELL_S))
        margin_s = MARGIN_S + MARGIN_TOKENS / usual
        total_s = age + left_s + margin_s
        late_s = total_s - length / np.quantile(length / total_s, AIM)
        # Time in hand is spent slowly, or a long output would visibly coast to its end.
        span_s = np.where(late_s > 0, left_s, np.maximum(left_s, length / usual / 4))
        haste = late_s / (span_s + margin_s)
        return np.asarray(np.exp(STEEPNESS * np.clip(haste - np.median(haste), *HASTE)))

    def _usual(self, rate: float, sessions: int, now: float) -> float:
        """A slowly fading average of the rate."""
        passed, self._now = min(max(now - self._now, 1e-6), _LONGEST_GAP_S), now
        fading = math.exp(-passed / _MEMORY_S)
        self._tokens = self._tokens * fading + rate * sessions * passed
        self._session_seconds = self._session_seconds * fading + sessions * passed
        return self._tokens / self._session_seconds
