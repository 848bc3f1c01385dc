"""How long this server's passes take, measured from the passes themselves."""

import math

import numpy as np

from enbanc.decoding.arrays import F64
from enbanc.jit import kernel
from enbanc.worker.effort import Effort

_PASSES = 48
_FEWEST_PAIRS = 16
_HISTORY = 256
"""The passes from which the costs of long texts are learnt."""
_LATE_WEIGHT = 0.3
"""Of a pass that outlasts its forecast, against one that beats it. A stall can only add time."""
_TELLING = 0.02
"""Those costs are learnt again from any pass of which they claim this share, so no wrong one can last."""
_MEMORY_S, _SLIGHT_S = 3.0, 1e-3


@kernel
def _measure(rows: F64, lasted_s: F64, costs: F64, passes: int) -> tuple[float, float, float, bool]:
    """From the latest passes, less what their texts' length cost.

    The median slope between pairs of them (Theil-Sen) takes no notice of stalls.
    """
    sizes, seconds = np.empty(min(passes, _PASSES)), np.empty(min(passes, _PASSES))
    for age in range(len(sizes)):
        at, texts_s = (passes - 1 - age) % _HISTORY, 0.0
        for part in range(2, len(costs)):
            texts_s += rows[at, part] * costs[part]
        sizes[age], seconds[age] = rows[at, 1], max(lasted_s[at] - texts_s, lasted_s[at] / 16)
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


@kernel
def _fit(rows: F64, seconds: F64, costs: F64) -> None:
    """Move `costs` to where the errors are least, with none below 0.

    Each counts as a share of its pass, or one stall in a long read would outweigh many sound passes.
    """
    columns = len(costs)
    for _ in range(4):
        gram, moments = np.zeros((columns, columns)), np.zeros(columns)
        for at, row in enumerate(rows):
            error_s = seconds[at]
            for one in range(columns):
                error_s -= row[one] * costs[one]
            lasted_s = max(seconds[at], 1e-6)
            weight = (_LATE_WEIGHT if error_s > 0 else 1) / lasted_s / max(abs(error_s), lasted_s / 100)
            for one in range(columns):
                moments[one] += weight * row[one] * seconds[at]
                for other in range(columns):
                    gram[one, other] += weight * row[one] * row[other]
        for step in range(200 * columns):
            one = step % columns
            rest = moments[one]
            for other in range(columns):
                rest -= gram[one, other] * costs[other]
            costs[one] = max(costs[one] + rest / gram[one, one], 0) if gram[one, one] else costs[one]


def warm() -> None:
    _fit(np.ones((1, 1)), np.ones(1), np.ones(1))


class Meter:
    def __init__(self, long: float = np.inf) -> None:
        """A text of `long` tokens is long."""
        self._long = long
        self.token_s = 0.0
        """How much longer one more token of a short text makes a pass."""
        self.each_s = Effort()
        """The same for each other part of an effort. They are 0 until a long text has been served."""
        self.is_sure = False
        """Whether that was measured from passes of different sizes. Otherwise it is a guess."""
        self.usual_s = 0.0
        """The median length of a pass, less what the length of its texts adds."""
        self._usual_tokens = 0.0
        self._rows, self._seconds, self._passes = np.ones((_HISTORY, 5)), np.zeros(_HISTORY), 0
        self._costs = np.zeros(5)
        """A pass's fixed time, and then those of an effort."""
        self.writing_s = 0.0
        """The mean length of the latest passes that wrote."""
        self._diverted_s = self._busy_s = 0.0

    @property
    def sure_token_s(self) -> float:
        return self.token_s if self.is_sure else 0

    @property
    def diverted(self) -> float:
        """As in `Load`."""
        return self._diverted_s / self._busy_s if self._diverted_s > _SLIGHT_S else 0

    def apportion(self, effort: Effort, lasted_s: float, *, writes: bool) -> None:
        self.writing_s += writes * (lasted_s - self.writing_s) / 8
        each_s, fading = self.each_s, math.exp(-lasted_s / _MEMORY_S)
        tokens_s = effort.tokens * self.token_s + effort.pairs * each_s.pairs
        texts_s = effort.context * each_s.context + effort.restored * each_s.restored
        self._diverted_s = self._diverted_s * fading + (texts_s + tokens_s * (not writes))
        self._busy_s = self._busy_s * fading + (texts_s + tokens_s)

    def lasts_s(self, effort: Effort) -> float:
        plain_s = self.usual_s + (effort.tokens - self._usual_tokens) * self.token_s
        return max(plain_s, 0) + effort.lasts_s(self.each_s)

    def record(self, effort: Effort, lasted_s: float) -> None:
        row, self._passes = self._passes % _HISTORY, self._passes + 1
        self._rows[row, 1:], self._seconds[row] = effort, lasted_s
        if effort.pairs > effort.tokens * self._long or effort.lasts_s(self.each_s) > _TELLING * lasted_s:
            _fit(self._rows[: self._passes], self._seconds[: self._passes], self._costs)
            self.each_s = Effort(0, *self._costs[2:].tolist())
        measured = _measure(self._rows, self._seconds, self._costs, self._passes)
        self.usual_s, self._usual_tokens, self.token_s, self.is_sure = measured
