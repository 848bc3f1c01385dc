"""How long this server's passes take, measured from the passes themselves."""

import numpy as np

from enbanc.decoding.arrays import F64
from enbanc.jit import kernel

_PASSES = 48
_FEWEST_PAIRS = 16


@kernel
def _measure(sizes: F64, seconds: F64) -> tuple[float, float, float, bool]:
    """The median slope between pairs of passes (Theil-Sen) takes no notice of stalls."""
    apart, at_most = max(sizes.std(), sizes.mean() / 16), np.inf
    slopes, pairs = np.empty(len(sizes) ** 2), 0
    for one in range(len(sizes)):
        at_most = min(at_most, seconds[one] / max(sizes[one], 1))
        for other in range(len(sizes)):
            more = sizes[one] - sizes[other]
            if more > apart:
                slopes[pairs], pairs = (seconds[one] - seconds[other]) / more, pairs + 1
    slope = np.median(slopes[:pairs]) if pairs >= _FEWEST_PAIRS else at_most / 2
    token_s = min(max(float(slope), at_most / 1000), at_most)
    return float(np.median(seconds)), float(np.median(sizes)), token_s, pairs >= _FEWEST_PAIRS


class Meter:
    def __init__(self) -> None:
        self.token_s = 0.0
        """How much longer one more token makes a pass."""
        self.is_sure = False
        """Whether that was measured from passes of different sizes. Otherwise it is a guess."""
        self.usual_s = 0.0
        """The median length of a pass."""
        self._usual_tokens = 0.0
        self._sizes, self._seconds, self._passes = np.zeros(_PASSES), np.zeros(_PASSES), 0

    def lasts_s(self, tokens: int) -> float:
        return max(self.usual_s + (tokens - self._usual_tokens) * self.token_s, 0)

    def record(self, tokens: int, lasted_s: float) -> None:
        self._sizes[self._passes % _PASSES], self._seconds[self._passes % _PASSES] = tokens, lasted_s
        self._passes += 1
        known = slice(self._passes)
        measured = _measure(self._sizes[known], self._seconds[known])
        self.usual_s, self._usual_tokens, self.token_s, self.is_sure = measured
