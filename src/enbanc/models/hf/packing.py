"""Lays weights out as panels, a few at a time, so that packing needs little memory beyond the result."""

import math
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from enbanc.decoding.arrays import F32, U8
from enbanc.models.hf.integer import BLOCK
from enbanc.models.hf.matmul import PANEL, Panels
from enbanc.models.hf.native import aligned
from enbanc.models.hf.vectors import LANES

_SLAB = 1 << 26  # words
_PIECE = 1 << 18  # weights

Piece = tuple[Any, ...]
"""An index into a matrix or a stack of them: one matrix, all its inner indices, and a run of its columns."""


class Packer:
    """Fills large blocks, which NumPy gives huge pages. What is not filled takes no memory.

    A shape is the depth and columns of a right-hand matrix, after the size of the stack if there is one.
    """

    def __init__(self) -> None:
        self._free = aligned(0, np.uint32)

    def floats(self, shape: tuple[int, ...], read: Callable[[Piece], F32]) -> Panels:
        """Weights that are all bfloat16 values are kept so, which halves the traffic and loses nothing."""
        narrow = not any((read(piece).view(np.uint32) & 0xFFFF).any() for _, piece in _pieces(shape))
        lines = self._take(shape, shape[-2], LANES if narrow else PANEL)
        for own, piece in _pieces(shape):
            bits = _by_panel(read(piece)).view(np.uint32)
            lines[own] = bits[..., :LANES] >> 16 | bits[..., LANES:] if narrow else bits
        return Panels(lines, 16 if narrow else 32, shape[-1])

    def integers(self, shape: tuple[int, ...], bits: int, read: Callable[[Piece], tuple[U8, F32]]) -> Panels:
        """`read` gives codes, each half its range too high, and the bfloat16 scale of each block."""
        blocks = shape[-2] // BLOCK
        lines = self._take(shape, blocks, 1 + 2 * bits, LANES)
        for own, piece in _pieces(shape):
            codes, scales = read(piece)
            pairs = (_by_panel(scales) / np.float32(1 << 8 - bits)).view(np.uint32)
            lines[own, :, 0] = pairs[..., :LANES] >> 16 | pairs[..., LANES:] & 0xFFFF0000
            words = np.ascontiguousarray(_by_panel(codes).swapaxes(1, 2)).view(np.uint32).swapaxes(1, 2)
            shared = words if bits == 8 else words[..., :LANES] | words[..., LANES:] << 4
            lines[own, :, 1:] = shared.reshape(-1, blocks, 2 * bits, LANES)
        return Panels(lines, bits, shape[-1])

    def _take(self, shape: tuple[int, ...], *panel: int) -> NDArray[Any]:
        size = math.prod((*shape[:-2], -(-shape[-1] // PANEL), *panel))
        if size > len(self._free):
            self._free = aligned(max(size, _SLAB), np.uint32)
        taken, self._free = self._free[:size], self._free[size:]
        return taken.reshape(-1, *panel)


def _pieces(shape: tuple[int, ...]) -> Iterator[tuple[slice, Piece]]:
    """Each piece, after the panels that it becomes."""
    *stack, depth, columns = shape
    count, step = -(-columns // PANEL), -(-_PIECE // (depth * PANEL))
    for number, matrix in enumerate(np.ndindex(*stack)):
        for first in range(0, count, step):
            last = min(first + step, count)
            own = slice(number * count + first, number * count + last)
            yield own, (*matrix, slice(None), slice(first * PANEL, last * PANEL))


def _by_panel(piece: NDArray[Any]) -> NDArray[Any]:
    """By panel, inner index and column. The last panel is padded with zeros."""
    missing = -piece.shape[1] % PANEL
    padded = np.pad(piece, ((0, 0), (0, missing))) if missing else piece
    return padded.reshape(len(piece), -1, PANEL).swapaxes(0, 1)
