"""Products with 8- and 4-bit weights, whose bits are the same on every processor.

Along the inner index, each BLOCK of weights has one scale, and so has each block of an input, which is
rounded to 8 bits. Within a block the sum is an integer, the same in any order. Blocks are then added in
order, each by one float32 fused multiply-add of that integer and the product of the two scales.

A block of a panel is a line of bfloat16 scales, paired as in a 16-bit panel, and then lines of codes. A word
holds four consecutive codes of one column, each a byte that is 128 too high. At 8 bits the lines of the two
halves of the panel take turns. At 4 bits they share a line, and a nibble stands for the top of a byte.
"""

import functools
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
from llvmlite import ir
from numba.core import cgutils

from enbanc.jit import lean_kernel
from enbanc.models.hf.native import CACHE_LINE, FLOAT, floats, words
from enbanc.models.hf.vectors import FEATURES, FLOATS, LANES, WORD, WORDS, Code, emitted

BLOCK = 32
ROUNDED = BLOCK + 2 * FLOAT
"""The bytes of an input's block: its codes, its scale, and -128 times the sum of its codes."""
_VNNI = "+avx512vnni" in FEATURES
AVX2 = "+avx2" in FEATURES and not _VNNI
# A row takes two vectors of integers and two of floats, and only AVX-512 has room for many.
_TALL, _MIDDLING, _SHORT = (6, 4, 2) if "+avx512f" in FEATURES else (4, 3, 2) if AVX2 else (2, 2, 2)
_BYTES = ir.VectorType(ir.IntType(8), 4 * LANES)
_SHORTS = ir.VectorType(ir.IntType(16), 2 * LANES)
_AVX2_BITS = {"psign.b": (8, 8), "pmadd.ub.sw": (8, 16), "pmadd.wd": (16, 32)}
"""Of the elements that each instruction takes, and of those that it gives."""
_LEAST = int(np.float32(2.0**-100).view(np.int32))
_ROUNDER = 1.5 * 2**23
"""Added to a small float32, it leaves the nearest integer in the low bits."""


@emitted
def _round_block(code: Code, arguments: Sequence[Any]) -> None:
    (source, target), builder = arguments, code.builder
    halves = [code.load(FLOATS, source, half * CACHE_LINE) for half in range(2)]
    # As integers, sizes sort as they do as floats, and NaN is the largest. So the scale passes it on.
    top = WORDS(_LEAST)
    for half in halves:
        size = builder.and_(builder.bitcast(half, WORDS), WORDS(0x7FFFFFFF))
        top = code.call(f"llvm.smax.v{LANES}i32", WORDS, top, size)
    largest = builder.bitcast(code.call(f"llvm.vector.reduce.smax.v{LANES}i32", WORD, top), FLOATS.element)
    factor, total = code.spread(builder.fdiv(largest.type(127), largest)), WORDS(0)
    for at, half in enumerate(halves):
        nearest = builder.bitcast(builder.fadd(builder.fmul(half, factor), FLOATS(_ROUNDER)), WORDS)
        codes = builder.trunc(nearest, ir.VectorType(_BYTES.element, LANES))
        code.store(codes, target, at * LANES)
        total = builder.add(total, builder.sext(codes, WORDS))
    code.store(builder.fdiv(largest, largest.type(127)), target, BLOCK)
    total = code.call(f"llvm.vector.reduce.add.v{LANES}i32", WORD, total)
    code.store(builder.mul(total, WORD(-128)), target, BLOCK + FLOAT)


@lean_kernel
def round_input(source: int, target: int, size: int) -> None:
    for block in range(size // BLOCK):
        _round_block((source + block * BLOCK * FLOAT, target + block * ROUNDED))


def add_products(code: Code, total: Any, unsigned: Any, signed: Any) -> Any:
    """Add to each lane the four products of its bytes."""
    builder = code.builder
    if _VNNI:
        factors = (builder.bitcast(each, _BYTES) for each in (unsigned, signed))
        return code.call("llvm.x86.avx512.vpdpbusd.512", WORDS, total, *factors)
    # LLVM makes each term one multiply-add of 16-bit pairs.
    left, right, eight = builder.bitcast(unsigned, _SHORTS), builder.bitcast(signed, _SHORTS), _SHORTS(8)
    low = builder.and_(left, _SHORTS(255)), builder.ashr(builder.shl(right, eight), eight)
    for pair in (low, (builder.lshr(left, eight), builder.ashr(right, eight))):
        products = builder.mul(*(builder.sext(each, ir.VectorType(WORD, 2 * LANES)) for each in pair))
        lanes = (WORDS(list(range(first, 2 * LANES, 2))) for first in range(2))
        even, odd = (builder.shuffle_vector(products, products, each) for each in lanes)
        total = builder.add(total, builder.add(even, odd))
    return total


@lean_kernel
def block_bytes(bits: int) -> int:
    """Of one block of a panel."""
    return (1 + 2 * bits) * CACHE_LINE


def _dots(code: Code, block: Any, inputs: Sequence[Any], bits: int) -> Iterator[list[Any]]:
    """For each half of the panel, each input's sums over one block."""
    dots = [[code.spread(code.load(WORD, each, BLOCK + FLOAT)) for each in inputs] for _ in range(2)]
    for word in range(BLOCK // 4):
        if bits == 8:
            columns = [code.load(WORDS, block, (1 + 2 * word + half) * CACHE_LINE) for half in range(2)]
        else:
            both, tops = code.load(WORDS, block, (1 + word) * CACHE_LINE), WORDS(0xF0F0F0F0)
            columns = [code.builder.and_(each, tops) for each in (code.builder.shl(both, WORDS(4)), both)]
        for row, source in enumerate(inputs):
            codes = code.spread(code.load(WORD, source, 4 * word))
            for own, column in zip(dots, columns, strict=True):
                own[row] = add_products(code, own[row], column, codes)
    yield from dots


def avx2(code: Code, instruction: str, *vectors: Any) -> Any:
    """One instruction on each half of these vectors of words."""
    builder, half, parts = code.builder, ir.VectorType(WORD, LANES // 2), []
    takes, gives = (ir.VectorType(ir.IntType(bits), 256 // bits) for bits in _AVX2_BITS[instruction])
    for first in (0, half.count):
        own = [
            builder.shuffle_vector(each, each, half([*range(first, first + half.count)])) for each in vectors
        ]
        result = code.call(f"llvm.x86.avx2.{instruction}", gives, *(builder.bitcast(x, takes) for x in own))
        parts.append(builder.bitcast(result, half))
    return builder.shuffle_vector(*parts, WORDS([*range(LANES)]))


def _avx2_dots(code: Code, block: Any, inputs: Sequence[Any], bits: int) -> Iterator[list[Any]]:
    """The same sums, from products of bytes that are added in pairs, and would saturate beyond 16 bits.

    At 8 bits, a weight gives its sign to the input, so a pair is at most 2 * 128 * 127.
    At 4 bits, even a block's eight pairs are at most 16 * 15 * 127.
    """
    builder, run = code.builder, functools.partial(avx2, code)
    kind, line_bytes = (WORDS, 2 * CACHE_LINE) if bits == 8 else (_SHORTS, CACHE_LINE)
    for half in range(2):
        totals = [cgutils.alloca_once_value(builder, kind(None)) for _ in inputs]
        with code.rolled(block.type(BLOCK // 4)) as word:
            line = builder.add(block, builder.mul(word, block.type(line_bytes)))
            if bits == 8:
                signed = builder.xor(code.load(WORDS, line, (1 + half) * CACHE_LINE), WORDS(0x80808080))
                sizes = run("psign.b", signed, signed)
            else:
                both = code.load(WORDS, line, CACHE_LINE)
                sizes = builder.and_(builder.lshr(both, WORDS(4 * half)), WORDS(0x0F0F0F0F))
            for source, total in zip(inputs, totals, strict=True):
                codes = code.spread(code.item(WORD, source, word))
                term = run("pmadd.ub.sw", sizes, run("psign.b", codes, signed) if bits == 8 else codes)
                term = run("pmadd.wd", term, WORDS(0x00010001)) if bits == 8 else builder.bitcast(term, kind)
                builder.store(builder.add(builder.load(total), term), total)
        dots = [builder.bitcast(builder.load(total), WORDS) for total in totals]
        if bits == 4:
            offsets = (code.spread(code.load(WORD, each, BLOCK + FLOAT)) for each in inputs)
            dots = [*map(builder.add, offsets, (run("pmadd.wd", each, WORDS(0x00100010)) for each in dots))]
        yield dots


def _tile(height: int, bits: int) -> Any:
    def body(code: Code, arguments: Sequence[Any]) -> None:
        lefts, outs, out_offset, count, panel, ahead, blocks, stride = arguments
        builder = code.builder
        sources = [code.row(lefts, row, count) for row in range(height)]
        sums = [[cgutils.alloca_once_value(builder, FLOATS(None)) for _ in range(2)] for _ in sources]
        with cgutils.for_range(builder, blocks) as loop:
            block = builder.add(panel, builder.mul(loop.index, stride))
            inputs = [builder.add(each, builder.mul(loop.index, each.type(ROUNDED))) for each in sources]
            for line in range(1 + 2 * bits):
                code.prefetch(builder.add(block, ahead), line * CACHE_LINE)
            for half, dots in enumerate((_avx2_dots if AVX2 else _dots)(code, block, inputs, bits)):
                scales = code.widened(code.load(WORDS, block))[half]
                for source, dot, totals in zip(inputs, dots, sums, strict=True):
                    factor = code.spread(code.load(FLOATS.element, source, BLOCK))
                    code.accumulate(totals[half], builder.sitofp(dot, FLOATS), builder.fmul(factor, scales))
        for row, totals in enumerate(sums):
            for half, total in enumerate(totals):
                target = builder.add(code.row(outs, row, count), out_offset)
                code.store(builder.load(total), target, half * CACHE_LINE)

    return emitted(body)


_tall_8, _middling_8, _short_8, _single_8 = (_tile(rows, 8) for rows in (_TALL, _MIDDLING, _SHORT, 1))
_tall_4, _middling_4, _short_4, _single_4 = (_tile(rows, 4) for rows in (_TALL, _MIDDLING, _SHORT, 1))


@lean_kernel
def multiply_integers(
    lefts: int, outs: int, out_offset: int, rows: int, panel: int, ahead: int, depth: int, bits: int
) -> None:
    """As `multiply` in matmul.py, for rows that `round_input` has written."""
    row = 0
    while row < rows:
        left = rows - row
        count = min(left, _MIDDLING if _TALL < left <= 2 * _MIDDLING else _TALL)
        blocks, stride = depth // BLOCK, block_bytes(bits)
        tile = (lefts + 8 * row, outs + 8 * row, out_offset, count, panel, ahead, blocks, stride)
        if count > _MIDDLING:
            _tall_8(tile) if bits == 8 else _tall_4(tile)
        elif count > _SHORT:
            _middling_8(tile) if bits == 8 else _middling_4(tile)
        elif count > 1:
            _short_8(tile) if bits == 8 else _short_4(tile)
        else:
            _single_8(tile) if bits == 8 else _single_4(tile)
        row += count


@lean_kernel
def integer_column(panel: int, depth: int, bits: int, index: int, out: int) -> None:
    """Write a column of the panel as floats."""
    half, lane, target = index // LANES, index % LANES, floats(out, depth)
    for block in range(depth // BLOCK):
        lines = words(panel + block * block_bytes(bits), block_bytes(bits) // FLOAT)
        scale = np.uint32(lines[lane] << (0 if half else 16) & 0xFFFF0000).view(np.float32)
        for at in range(BLOCK):
            if bits == 8:
                byte = lines[(1 + at // 4 * 2 + half) * LANES + lane] >> at % 4 * 8 & 0xFF
            else:
                byte = lines[(1 + at // 4) * LANES + lane] >> at % 4 * 8 << (0 if half else 4) & 0xF0
            target[block * BLOCK + at] = np.float32(np.int64(byte) - 128) * scale
