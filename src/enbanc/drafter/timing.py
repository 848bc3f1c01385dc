"""Measures a drafter, and so decides whether a coordinator may call it in line."""

import time
from collections.abc import Callable

import numpy as np

from enbanc.decoding.arrays import ASK, Batch
from enbanc.decoding.codes import UNIT
from enbanc.drafter.messages import GUESSES, Cost
from enbanc.models.base import Model

_PROMPT, _POSITIONS = 48, 16
_TRIES = 20
_ENOUGH_S = 0.5
"""After this long, the passes are so slow that a busy machine could not have made them look it."""
_IN_LINE_S = 1.5e-3
"""The longest that a pass of `_PROMPT` and `_POSITIONS` may take in line. A batch needs dozens in a row."""


def measure(model: Model, clock: Callable[[], float] = time.monotonic) -> Cost:
    """The quickest of several passes of one token, and of several that read a prompt and score positions."""
    tokens = ((260 + 37 * np.arange(_PROMPT + _POSITIONS) ** 2) % model.vocabulary.size).astype(np.int32)

    def quickest_s(prompt: int, positions: int) -> float:
        asks, times = np.zeros(positions, ASK), list[float]()
        asks["trunk_size"], asks["k"], asks["top_p"], asks["heat"] = prompt, GUESSES, UNIT, UNIT
        asks["branch"], asks["branch_size"] = prompt, np.arange(positions)
        while len(times) < _TRIES and sum(times[1:]) < _ENOUGH_S:  # The first may load kernels.
            began = clock()
            model.score(Batch(tokens, asks))
            times.append(clock() - began)
            model.forget(0)
        return min(times)

    prompt = max(min(_PROMPT, model.context - _POSITIONS), 1)
    least_s = quickest_s(1, 1)
    token_s = max(quickest_s(prompt, _POSITIONS) - least_s, 0) / (prompt + _POSITIONS - 2)
    return Cost(max(least_s - token_s, 0), token_s)


def is_cheap(cost: Cost) -> bool:
    return cost.pass_s + (_PROMPT + _POSITIONS) * cost.token_s < _IN_LINE_S
