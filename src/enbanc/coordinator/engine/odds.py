"""How likely each candidate is to be a node's token, before every firm has answered.

These are guesses about where to spend the firms' time. They never decide a token.
"""

import numpy as np

from enbanc.coordinator.trees import GUESSES
from enbanc.decoding.arrays import F64, I32, I64
from enbanc.decoding.blend import Blend
from enbanc.jit import kernel, lean_kernel

_FITTED_FIRMS = 24


@kernel
def breadth(units: I64) -> float:
    """How many equal firms would disagree as much as these, over the number that the odds were fitted to."""
    shares = units / units.sum()
    return float(1 / (shares * shares).sum() / _FITTED_FIRMS)


@lean_kernel
def discount(blend: Blend, count: int, missing: float) -> None:
    """Expect the firms yet to answer to resemble those heard, except for each candidate's loudest backer.

    A token that one firm favours is mostly that firm's house style, which nobody else will repeat.
    """
    for at in range(count):
        blend.scores[at] *= 1 - missing * blend.loudest[at] / max(blend.sums[at], 1)


@lean_kernel
def set_odds(mark: np.void, tokens: I32, scores: F64, count: int, missing: float, spread: float) -> None:
    """Remember the best candidates and their chances, with that share of the weight yet to answer.

    A rival's odds fall with its distance from the leader, and more steeply as less weight is missing
    or as it is `spread` over more firms. The closer the last rival is, the likelier that the token is
    none of them. The curve was fitted to the stand-ins; see journal/odds.md. This overwrites `scores`.
    """
    guesses, chances = mark["guesses"], mark["chances"]
    steepness = 0.9 + 4.1 * (spread * (1 - missing) / missing) ** 0.62
    top, total, ratio = 0.0, 0.001, 0.0
    for rank in range(GUESSES):
        best, best_score = -1, 0.0
        for at in range(count):
            if scores[at] > best_score:
                best, best_score = at, scores[at]
        guesses[rank], chances[rank], ratio = -1, 0, 0.0
        if best >= 0:
            top = max(top, best_score)
            ratio = best_score / top
            guesses[rank], chances[rank] = tokens[best], ratio / (1 + (1 - ratio) * steepness) ** 3
            total += chances[rank]
            scores[best] = 0
    total += 5 * missing**4 * ratio**2
    for rank in range(GUESSES):
        chances[rank] /= total
