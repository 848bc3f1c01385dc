"""What one more token in a pass costs the sessions that this server serves, measured from its own passes."""

from collections import deque

import numpy as np

_PASSES = 64
_FEWEST_PAIRS = 16


class Meter:
    def __init__(self) -> None:
        self.token_s = 0.0
        """How much longer one more token makes a pass."""
        self.price = 0.0
        """`token_s` times the tokens that are decided in a second."""
        self._passes: deque[tuple[int, float, float, int]] = deque(maxlen=_PASSES)

    def record(self, tokens: int, started: float, ended: float, decided: int) -> None:
        """Note a pass, and the running total of decided tokens at its end."""
        self._passes.append((tokens, ended - started, ended, decided))
        sizes, seconds, ends, totals = np.array(self._passes).T
        at_most = float(np.min(seconds / np.maximum(sizes, 1)))
        # The median slope between pairs of passes (Theil-Sen) takes no notice of stalls.
        more, longer = sizes[:, None] - sizes, seconds[:, None] - seconds
        apart = more > max(np.std(sizes), sizes.mean() / 16)
        slope = float(np.median(longer[apart] / more[apart])) if apart.sum() >= _FEWEST_PAIRS else at_most / 2
        self.token_s = min(max(slope, at_most / 1000), at_most)
        if ends[-1] > ends[0]:
            self.price = float(self.token_s * (totals[-1] - totals[0]) / (ends[-1] - ends[0]))
