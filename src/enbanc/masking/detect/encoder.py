"""BERT in 8 bits, for many short runs of tokens at once.

The runs lie end to end with no padding, and every sum has one fixed order. So no bit of a run's result
depends on the other runs or on the processor, and any gateway gives the same preview.
"""

from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from enbanc.decoding.arrays import F32, I64, U8
from enbanc.jit import inline_kernel, kernel, lean_kernel
from enbanc.models.hf.integer import BLOCK, ROUNDED, block_bytes, multiply_integers, round_input
from enbanc.models.hf.maths import softmax, sum_of
from enbanc.models.hf.matmul import FLOAT32, PANEL, multiply
from enbanc.models.hf.native import FLOAT, copy

PANELS, WORDS, REST = "panels.npy", "words.npy", "rest.npz"
"""Each layer's matrices as integer.py lays them out, the words' embeddings, and all that is small."""
MATRICES = "attend", "attended", "widen", "narrow"
"""Those of a layer, in order. The first gives the queries, keys and values."""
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
        for layer, panels in enumerate(self._panels):
            biases = (rest[f"{name}.bias"][layer] for name in MATRICES)
            wide, panels = _linear(states, panels, next(biases))
            change, panels = _linear(_attention(wide, ends), panels, next(biases))
            _add_and_normalise(states, change, rest["attended.norm"][layer])
            wide, panels = _linear(states, panels, next(biases))
            _gelu(wide.ravel())
            change, panels = _linear(wide, panels, next(biases))
            _add_and_normalise(states, change, rest["narrow.norm"][layer])
        return _classified(states, rest["head.weight"], rest["head.bias"])


def _rows(matrix: NDArray[Any]) -> I64:
    """The address of each row, as the products take them."""
    return np.arange(len(matrix)) * matrix.strides[0] + matrix.ctypes.data


@inline_kernel
def _address(array: NDArray[Any]) -> int:
    return int(np.int64(array.ctypes.data))


def _linear(inputs: F32, panels: U8, bias: F32) -> tuple[F32, U8]:
    """The product with the first matrix in `panels`, and the matrices that are left."""
    count, depth = inputs.shape
    rounded = np.empty((count, depth // BLOCK * ROUNDED), np.uint8)
    out = np.empty((count, len(bias)), np.float32)
    round_input(inputs.ctypes.data, rounded.ctypes.data, inputs.size)
    used = _multiply(_rows(rounded), _rows(out), panels, depth, len(bias))
    out += bias
    return out, panels[used:]


@lean_kernel
def _multiply(lefts: I64, outs: I64, panels: U8, depth: int, width: int) -> int:
    """Gives the bytes of the matrix. Each panel is fetched while the one before it is used."""
    size = depth // BLOCK * block_bytes(8)
    left_table, out_table = _address(lefts), _address(outs)
    for panel in range(width // PANEL):
        lines = _address(panels) + panel * size
        multiply_integers(left_table, out_table, panel * PANEL * FLOAT, len(lefts), lines, size, depth, 8)
    return width // PANEL * size


def _attention(asked: F32, ends: I64) -> F32:
    """Each row of `asked` has a token's queries, keys and values. A token attends to its own run."""
    out = np.empty((len(asked), asked.shape[1] // 3), np.float32)
    scores, panel = np.empty((LONGEST, LONGEST), np.float32), np.zeros((LONGEST, PANEL), np.float32)
    _attend(asked, _rows(asked), _rows(out), scores, _rows(scores), panel, ends)
    return out


@lean_kernel
def _attend(asked: F32, lefts: I64, outs: I64, scores: F32, score_rows: I64, panel: F32, ends: I64) -> None:
    start, width = 0, asked.shape[1] // 3
    lines, weights = _address(panel), _address(score_rows)
    for end in ends:
        count = end - start
        queries, results = _address(lefts[start:]), _address(outs[start:])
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
                softmax(scores[token, :count])
            for first in range(head, head + _HEAD, PANEL):
                for token in range(count):
                    value = asked[start + token, 2 * width + first :]
                    copy(_address(value), lines + token * PANEL * FLOAT, PANEL)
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
