"""What a pass asks of the model, in the four amounts that decide how long it lasts."""

import operator
from typing import NamedTuple


class Effort(NamedTuple):
    tokens: float = 0
    """Read or scored."""
    context: float = 0
    """Those that the sessions which it serves already held."""
    pairs: float = 0
    """For each token that is read or scored, those before it."""
    restored: float = 0
    """Those that are brought back from the prefix cache, or from being parked."""

    def lasts_s(self, each_s: "Effort") -> float:
        """Without the pass's fixed time."""
        return float(sum(map(operator.mul, self, each_s)))


def reading(start: float, end: float) -> Effort:
    """Of one text, from a token on."""
    return Effort(end - start, start, (end - start) * (start + end - 1) / 2)


def injected(position_us: float, context_ns: float, pair_ns: float, restore_us: float) -> Effort:
    """The seconds that a stand-in takes for each part."""
    return Effort(position_us / 1e6, context_ns / 1e9, pair_ns / 1e9, restore_us / 1e6)
