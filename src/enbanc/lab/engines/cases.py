"""What every engine is asked to do."""

import statistics
import time
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import I32

TREE = ((), (0,), (0, 1), (0, 1, 2), (0, 1, 2, 3), (4,), (4, 5), (0, 6))
"""The path to each node of a draft tree. The numbers stand for different tokens."""
PASSES = 12


class Case(NamedTuple):
    """Score `nodes` positions for each session in each of PASSES passes. With none, time the reading."""

    name: str
    prompt: int
    sessions: int
    nodes: int

    @property
    def tokens(self) -> int:
        return self.sessions * (self.nodes * PASSES or self.prompt)

    def texts(self, size: int) -> I32:
        """For each session, its prompt and then tokens to go on with."""
        shape = (self.sessions, self.prompt + PASSES + len(TREE))
        return np.random.default_rng(0).integers(size // 100, size // 2, shape, np.int32)


def cases(prompt: int) -> list[Case]:
    return [
        Case("Reading", prompt, 1, 0),
        Case("One session", prompt, 1, 1),
        Case("16 sessions", prompt, 16, 1),
        Case("16 trees", prompt, 16, len(TREE)),
    ]


Engine = Callable[[Case], float]
"""The seconds that the case's tokens take."""


def spread(speeds: Sequence[float]) -> str:
    return f"{statistics.median(speeds):,.1f} ({min(speeds):,.1f} to {max(speeds):,.1f})"


def seconds(work: Callable[[], object]) -> float:
    start = time.perf_counter()
    work()
    return time.perf_counter() - start
