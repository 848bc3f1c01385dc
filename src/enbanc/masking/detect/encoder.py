"""BERT in 8 bits, for many short runs of tokens at once.

The runs lie end to end with no padding, and every sum has one fixed order. So no bit of a run's result
depends on the other runs or on the processor, and any gateway gives the same preview.
"""

from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from enbanc.decoding.arrays import F32, I64
from enbanc.jit import kernel, lean_kernel
from enbanc.masking.detect.linear import address, linear
from enbanc.models.hf.maths import softmax, sum_of
from enbanc.models.hf.matmul import FLOAT32, PANEL, multiply
from enbanc.models.hf.native import FLOAT, copy

PANELS, WORDS, REST = "panels.npy", "words.npy", "rest.npz"
"""Each layer's matrices as linear.py lays them out, the words' embeddings, and all that is small."""
LONGEST = 160
"""Tokens in a run. It is a whole number of panels."""

_HEAD = 64
"""The width of one head of attention."""
_ERF = tuple(
    np.float32(each)
    for each in (0.0000430638, 0.0002765672, 0.0001520143, 0.0092705272, 0.0422820123, 0.0705230784, 1)
)
"""Abramowitz and Stegun 7.1.28, which needs no exponential."""


class Encoder:
    """The large files are mapped, so all the processes of a machine share one copy."""

    def __init__(self, folder: Path) -> None:
        self._panels, self._words = (np.asarray(np.load(folder / name, "r")) for name in (PANELS, WORDS))
        with np.load(folder / REST) as rest:
            self._rest = dict(rest)

    def chances(self, tokens: I64, lengths: I64) -> F32:
        """Of each class, for each token. The tokens are those of runs of these lengths."""
        rest, ends = self._rest, np.cumsum(lengths)
        places = np.arange(len(tokens)) - np.repeat(ends - lengths, lengths)
        states = self._words[tokens].astype(np.float32)
        _add_and_normalise(states, rest["places"][places], rest["embedded.norm"])
        for layer in range(len(self._panels)):
            product = partial(self._product, layer)
            change = product("attended", _attention(product("attend", states), ends))
            _add_and_normalise(states, change, rest["attended.norm"][layer])
            _gelu((wide := product("widen", states)).ravel())
            _add_and_normalise(states, product("narrow", wide), rest["narrow.norm"][layer])
        return _classified(states, rest["head.weight"], rest["head.bias"])

    def _product(self, layer: int, matrix: str, inputs: F32) -> F32:
        return linear(inputs, self._panels[layer, self._rest[f"{matrix}.start"] :], self._rest[matrix][layer])


def _rows(matrix: NDArray[Any]) -> I64:
    """The address of each row, as the products take them."""
    return np.arange(len(matrix)) * matrix.strides[0] + matrix.ctypes.data


def _attention(asked: F32, ends: I64) -> F32:
    """Each row of `asked` has a token's queries, keys and values. A token attends to its own run."""
    out = np.empty((len(asked), asked.shape[1] // 3), np.float32)
    scores, panel = np.empty((LONGEST, LONGEST), np.float32), np.zeros((LONGEST, PANEL), np.float32)
    _attend(asked, _rows(asked), _rows(out), scores, _rows(scores), panel, ends)
    return out


@lean_kernel
def _attend(asked: F32, lefts: I64, outs: I64, scores: F32, score_rows: I64, panel: F32, ends: I64) -> None:
    start, width = 0, asked.shape[1] // 3
    lines, weights = address(panel), address(score_rows)
    for end in ends:
        count = end - start
        queries, results = address(lefts[start:]), address(outs[start:])
        for head in range(0, width, _HEAD):
            for first in range(0, count, PANEL):
                for token in range(min(PANEL, count - first)):
                    key = asked[start + first + token, width + head :]
                    for at in range(_HEAD):
                        panel[at, token] = key[at] * np.float32(_HEAD**-0.5)
                multiply(
                    queries, head * FLOAT, weights, first * FLOAT, count, lines, 0, _HEAD, FLOAT32, False
                )
            for token in range(count):
                row = scores[token, : -(-count // 8) * 8]  # It is quick only on whole vectors.
                row[count:] = -1e30
                softmax(row)
            for first in range(head, head + _HEAD, PANEL):
                for token in range(count):
                    value = asked[start + token, 2 * width + first :]
                    copy(address(value), lines + token * PANEL * FLOAT, PANEL)
                multiply(weights, 0, results, first * FLOAT, count, lines, 0, count, FLOAT32, False)
        start = end


@lean_kernel
def _gelu(values: F32) -> None:
    for at in range(len(values)):
        size, power = abs(values[at]), np.float32(0)
        for coefficient in _ERF:
            power = power * (size * np.float32(0.5**0.5)) + coefficient
        for _ in range(4):
            power *= power
        values[at] = max(values[at], np.float32(0)) - size / (power + power)


@kernel
def _add_and_normalise(states: F32, change: F32, norm: F32) -> None:
    """`norm` has each column's scale and shift. Sums go by lanes, since one chain of additions is slow."""
    width, sums, squares = states.shape[1], np.empty(_HEAD, np.float32), np.empty(_HEAD, np.float32)
    for token in range(len(states)):
        row, sums[:], squares[:] = states[token], 0, 0
        for first in range(0, width, _HEAD):
            part, added = row[first:], change[token, first:]
            for at in range(_HEAD):
                part[at] = value = part[at] + added[at]
                sums[at] += value
                squares[at] += value * value
        mean = sum_of(sums) / width
        middle, factor = np.float32(mean), np.float32(1 / np.sqrt(sum_of(squares) / width - mean * mean))
        for at in range(width):
            row[at] = (row[at] - middle) * factor * norm[0, at] + norm[1, at]


@kernel
def _classified(states: F32, weights: F32, bias: F32) -> F32:
    chances = np.empty((len(states), len(bias)), np.float32)
    for token in range(len(states)):
        for kind in range(len(bias)):
            chances[token, kind] = sum_of(states[token] * weights[kind]) + bias[kind]
        softmax(chances[token])
    return chances
