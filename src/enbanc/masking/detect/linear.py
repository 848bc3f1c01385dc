"""The name model's matrix products in 8 bits, which are most of what masking costs.

Each column of weights has one scale, and so has each block of a row of inputs. A block's sum is an integer,
the same in any order, and blocks are added in order. The firms' products (models/hf/integer.py) scale
every 32 weights, which is more exact than names need and takes half as long again.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numba.core import cgutils
from numpy.typing import NDArray

from enbanc.decoding.arrays import F32, I32, U8
from enbanc.jit import inline_kernel, lean_kernel
from enbanc.models.hf.integer import AVX2, add_products, avx2
from enbanc.models.hf.native import CACHE_LINE, FLOAT
from enbanc.models.hf.vectors import FEATURES, FLOATS, LANES, WORD, WORDS, Code, emitted

_BLOCK = 128
"""BERT has a few inputs that dwarf the others. One scale for a whole row would round those others away."""
_PANEL = 4 * LANES
"""Columns that are stored together. A word has four successive weights of one, each 128 too high."""
_ROWS, _VECTORS = (6, 4) if "+avx512f" in FEATURES else (4, 1)
"""The sums that fit in registers."""


def quantized(weight: F32) -> tuple[U8, F32]:
    """The panels and each column's scale, from a matrix that has a row for each output."""
    scales = np.abs(weight).max(1) / np.float32(127)
    codes = (np.rint(weight / scales[:, None]) + 128).astype(np.uint8)
    return codes.reshape(len(weight) // _PANEL, _PANEL, -1, 4).swapaxes(1, 2).ravel(), scales


def linear(inputs: F32, panels: U8, columns: F32) -> F32:
    """`columns` has a row of their scales, and a row of their biases."""
    count, depth = inputs.shape
    padded = -(-count // _ROWS) * _ROWS
    codes, offsets = np.zeros((padded, depth), np.int8), np.zeros((padded, depth // _BLOCK), np.int32)
    scales, out = np.zeros(offsets.shape, np.float32), np.empty((padded, columns.shape[1]), np.float32)
    _round(inputs.reshape(-1, _BLOCK), codes.reshape(-1, _BLOCK), offsets.ravel(), scales.ravel())
    _multiply(codes, offsets, scales, panels, columns, out)
    return out[:count]


@inline_kernel
def address(array: NDArray[Any]) -> int:
    return int(np.int64(array.ctypes.data))


@lean_kernel
def _round(blocks: F32, codes: NDArray[np.int8], offsets: I32, scales: F32) -> None:
    """A block's offset takes out what its weights' 128 too many add to a sum."""
    for block in range(len(blocks)):
        values, own, top, total = blocks[block], codes[block], np.int32(1 << 23), np.int32(0)
        for at in range(_BLOCK):  # As integers, sizes sort as they do as floats, and the loop is vectorised.
            top = max(top, np.int32(np.float32(values[at]).view(np.int32) & 0x7FFFFFFF))
        scales[block] = scale = np.int32(top).view(np.float32) / np.float32(127)
        factor = np.float32(1) / scale
        for at in range(_BLOCK):
            own[at] = code = np.int32(np.rint(values[at] * factor))
            total = np.int32(total + code)
        offsets[block] = 0 if AVX2 else -128 * total


def _add_avx2(code: Code, total: Any, weights: Any, inputs: Any) -> Any:
    """The same sum with no offset. A weight gives its sign to the input, so that no pair saturates."""
    signed = code.builder.xor(weights, WORDS(0x80808080))
    sizes, flipped = avx2(code, "psign.b", signed, signed), avx2(code, "psign.b", inputs, signed)
    pairs = avx2(code, "pmadd.ub.sw", sizes, flipped)
    return code.builder.add(total, avx2(code, "pmadd.wd", pairs, WORDS(0x00010001)))


@emitted
def _tile(code: Code, arguments: Sequence[Any]) -> None:
    codes, offsets, scales, panel, ahead, pace, depth, columns, out, width = arguments
    builder, long = code.builder, depth.type
    places = [(row, vector * CACHE_LINE) for row in range(_ROWS) for vector in range(_VECTORS)]
    totals = {place: cgutils.alloca_once_value(builder, FLOATS(None)) for place in places}

    def step(start: Any, count: Any, size: Any) -> Any:
        return builder.add(start, builder.mul(count, long(size) if isinstance(size, int) else size))

    blocks, row_bytes = builder.udiv(depth, long(_BLOCK)), builder.mul(width, long(FLOAT))
    sources = [step(codes, depth, row) for row in range(_ROWS)]
    with code.rolled(blocks) as block:
        sums = {
            (row, at): cgutils.alloca_once_value(
                builder, code.spread(code.item(WORD, offsets, step(block, blocks, row)))
            )
            for row, at in places
        }
        with code.rolled(long(_BLOCK // 4)) as within:
            word = step(within, block, _BLOCK // 4)
            line = step(panel, word, 4 * _PANEL)
            code.prefetch(step(ahead, word, pace))
            for (row, at), total in sums.items():
                factors = code.load(WORDS, line, at), code.spread(code.item(WORD, sources[row], word))
                builder.store(
                    (_add_avx2 if AVX2 else add_products)(code, builder.load(total), *factors), total
                )
        for (row, at), total in sums.items():
            scale = code.spread(code.item(FLOATS.element, scales, step(block, blocks, row)))
            code.accumulate(totals[row, at], builder.sitofp(builder.load(total), FLOATS), scale)
    for (row, at), total in totals.items():
        scaled = builder.fmul(builder.load(total), code.load(FLOATS, columns, at))
        bias = code.load(FLOATS, builder.add(columns, row_bytes), at)
        code.store(builder.fadd(scaled, bias), step(out, row_bytes, row), at)


@lean_kernel
def _multiply(codes: NDArray[np.int8], offsets: I32, scales: F32, panels: U8, columns: F32, out: F32) -> None:
    """A panel's tiles fetch the next panel from memory, at an even pace."""
    (count, depth), width = codes.shape, out.shape[1]
    pace = min(CACHE_LINE, 4 * _PANEL * _ROWS // count + 1)
    for column in range(0, width, _VECTORS * LANES):
        panel = address(panels) + column // _PANEL * _PANEL * depth
        weights, own = panel + column % _PANEL * 4, address(columns) + column * FLOAT
        for row in range(0, count, _ROWS):
            ahead = panel + _PANEL * depth + row // _ROWS * pace * depth // 4
            rows = address(codes[row]), address(offsets[row]), address(scales[row])
            _tile((*rows, weights, ahead, pace, depth, own, address(out[row]) + column * FLOAT, width))
