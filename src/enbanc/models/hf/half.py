"""IEEE float16, in which keys and values are kept. Both directions give the same bits on every processor."""

import platform
from collections.abc import Sequence
from typing import Any

import numpy as np
from llvmlite import ir

from enbanc.jit import inline_kernel
from enbanc.models.hf.vectors import FEATURES, FLOATS, LANES, WORD, WORDS, Code, emitted

HALF = 2
"""Bytes."""
LARGEST = 65504.0
SQUARE = 8
"""The side of the squares that are copied at once. Every processor has vectors of that many."""
_IN_HARDWARE = "+f16c" in FEATURES or platform.machine() in ("aarch64", "arm64")


@inline_kernel
def narrowed(value: float) -> int:
    """The bits of the nearest float16. Infinity becomes NaN, and no finite value becomes either."""
    bits = np.int64(np.float32(value).view(np.uint32))
    size = bits & 0x7FFFFFFF
    if size >= 0x7F800000:
        return 0x7E00
    if size < 0x38800000:  # Adding a half leaves a subnormal's rounded digits in the low bits.
        size = np.int64(np.float32(np.float32(abs(value)) + np.float32(0.5)).view(np.uint32)) - 0x3F000000
    else:
        size = min(size - 0x38000000 + 0xFFF + (size >> 13 & 1) >> 13, np.int64(0x7BFF))
    return int(bits >> 16 & 0x8000 | size)


def load_widened(code: Code, address: Any, offset: int) -> Any:
    """A vector of them as float32. Where the processor cannot convert, LLVM would call a missing library."""
    builder = code.builder
    if _IN_HARDWARE:
        return builder.fpext(code.load(ir.VectorType(ir.HalfType(), LANES), address, offset), FLOATS)
    bits = builder.sext(code.load(ir.VectorType(ir.IntType(16), LANES), address, offset), WORDS)
    moved = builder.and_(builder.shl(bits, WORDS(13)), WORDS(~0x70000000))
    finite = builder.fmul(builder.bitcast(moved, FLOATS), FLOATS(2.0**112))
    special = builder.icmp_unsigned("==", builder.and_(bits, WORDS(0x7C00)), WORDS(0x7C00))
    return builder.select(special, FLOATS(np.nan), finite)


def _square(shuffles: int) -> Any:
    """Each shuffle interleaves the lines of the upper half with those of the lower. Three transpose."""
    line, half = ir.VectorType(ir.IntType(16), SQUARE), SQUARE // 2
    order = [at // 2 + at % 2 * SQUARE for at in range(2 * SQUARE)]
    masks = [ir.VectorType(WORD, SQUARE)(each) for each in (order[:SQUARE], order[SQUARE:])]

    def body(code: Code, arguments: Sequence[Any]) -> None:
        builder = code.builder

        def pointers(start: Any, stride: Any) -> list[Any]:
            addresses = (builder.add(start, builder.mul(stride, stride.type(at))) for at in range(SQUARE))
            return [builder.inttoptr(each, line.as_pointer()) for each in addresses]

        lines = [builder.load(each, align=HALF) for each in pointers(*arguments[:2])]
        for _ in range(shuffles):
            lines = [builder.shuffle_vector(*lines[at::half], mask) for at in range(half) for mask in masks]
        for each, target in zip(lines, pointers(*arguments[2:]), strict=True):
            builder.store(each, target, align=HALF)

    return emitted(body)


copy_square, transpose_square = _square(0), _square(3)
"""Their tuple is the source's address and its bytes from line to line, and then the target's."""
