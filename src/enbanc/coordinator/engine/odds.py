"""How likely each candidate is to be a node's token, before every firm has answered.

These are guesses about where to spend the firms' time. They never decide a token.
"""

import numpy as np

from enbanc.decoding.arrays import F64, I32
from enbanc.jit import kernel, lean_kernel

GUESSES = 6
"""How many candidates a node remembers."""

DRAFTER_SURPRISE = 0.066
_FIRMS_SURPRISE = 0.023
"""The odds, against the leader, that the token is none of the candidates, when little has been heard."""


@kernel
def firms_surprise(missing: float) -> float:
    return float(_FIRMS_SURPRISE * missing * np.sqrt(missing))


@lean_kernel
def set_odds(mark: np.void, tokens: I32, scores: F64, count: int, missing: float, surprise: float) -> None:
    """Remember the best candidates and their chances, with that share of the weight yet to answer.

    A rival's odds fall with its distance from the leader, and more steeply as less weight is missing.
    The curve was fitted to the stand-ins; see journal/run-ahead.md. This overwrites `scores`.
    """
    guesses, chances = mark["guesses"], mark["chances"]
    steepness = 1 + 3.7 * ((1 - missing) / missing) ** 0.75
    top, total = 0.0, surprise
    for rank in range(GUESSES):
        best, best_score = -1, 0.0
        for at in range(count):
            if scores[at] > best_score:
                best, best_score = at, scores[at]
        guesses[rank], chances[rank] = -1, 0
        if best >= 0:
            top = max(top, best_score)
            distance = 1 + (1 - best_score / top) * steepness
            guesses[rank], chances[rank] = tokens[best], best_score / top / (distance * distance * distance)
            total += chances[rank]
            scores[best] = 0
    for rank in range(GUESSES):
        chances[rank] /= total
