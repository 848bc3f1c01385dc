"""How long this server's passes take, measured from the passes themselves."""

from collections import deque

import numpy as np

_PASSES = 48
_FEWEST_PAIRS = 16


class Meter:
    def __init__(self) -> None:
        self.token_s = 0.0
        """How much longer one more token makes a pass."""
        self.is_sure = False
        """Whether that was measured from passes of different sizes. Otherwise it is a guess."""
        self.usual_s = 0.0
        """The median length of a pass."""
        self._passes: deque[tuple[int, float]] = deque(maxlen=_PASSES)

    def record(self, tokens: int, lasted_s: float) -> None:
        self._passes.append((tokens, lasted_s))
        sizes, seconds = np.array(self._passes).T
        self.usual_s = float(np.median(seconds))
        at_most = float(np.min(seconds / np.maximum(sizes, 1)))
        # The median slope between pairs of passes (Theil-Sen) takes no notice of stalls.
        more, longer = sizes[:, None] - sizes, seconds[:, None] - seconds
        apart = more > max(np.std(sizes), sizes.mean() / 16)
        self.is_sure = bool(apart.sum() >= _FEWEST_PAIRS)
        slope = float(np.median(longer[apart] / more[apart])) if self.is_sure else at_most / 2
        self.token_s = min(max(slope, at_most / 1000), at_most)
