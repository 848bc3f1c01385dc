"""Finds, among many runs of tokens, the one that starts most like a given run."""

import bisect
from collections.abc import Iterator
from typing import Generic, TypeVar

import numpy as np

from enbanc.decoding.arrays import I32

_Value = TypeVar("_Value")


def shared_length(first: I32, second: I32) -> int:
    """How many tokens the two have in common at their start."""
    size = min(len(first), len(second))
    return int(np.argmin(np.append(first[:size] == second[:size], False)))


class Prefixes(Generic[_Value]):
    """The runs are kept sorted, so the longest shared start is always with a neighbour."""

    def __init__(self) -> None:
        self._runs: list[bytes] = []
        self._values: list[_Value] = []
        self.distinct = 0
        """The tokens of all the runs, with a shared start counted once."""

    def __len__(self) -> int:
        return len(self._runs)

    def __iter__(self) -> Iterator[_Value]:
        return iter(self._values)

    def add(self, tokens: I32, value: _Value) -> None:
        self.distinct += len(tokens) - self.longest(tokens)[0]
        run = tokens.tobytes()
        place = bisect.bisect(self._runs, run)
        self._runs.insert(place, run)
        self._values.insert(place, value)

    def remove(self, tokens: I32, value: _Value) -> None:
        place = self._values.index(value, bisect.bisect_left(self._runs, tokens.tobytes()))
        del self._runs[place], self._values[place]
        self.distinct -= len(tokens) - self.longest(tokens)[0]

    def longest(self, tokens: I32) -> tuple[int, _Value | None]:
        """The length of the longest start that `tokens` shares with a run, and that run's value."""
        place = bisect.bisect(self._runs, tokens.tobytes())
        best: tuple[int, _Value | None] = 0, None
        for near in range(max(place - 1, 0), min(place + 1, len(self._runs))):
            if (length := shared_length(tokens, np.frombuffer(self._runs[near], np.int32))) > best[0]:
                best = length, self._values[near]
        return best
