"""A matrix product whose bits depend on nothing but the row and the column multiplied.

Each element is one chain of float32 fused multiply-adds, in order of the inner index. Vector lanes hold
different columns and never parts of one sum, so their width cannot matter. BLAS promises none of this.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from llvmlite import ir
from numba import config, types
from numba.core import cgutils, codegen
from numba.extending import intrinsic
from numpy.typing import NDArray

from enbanc.decoding.arrays import F32
from enbanc.jit import lean_kernel
from enbanc.models.hf.native import CACHE_LINE, FLOAT, Emit, emit_prefetch, words

PANEL = 32
"""The columns multiplied at once. A panel is stored line by line: PANEL values for each inner index."""
_HALF = PANEL // 2
_FEATURES = codegen.get_host_cpu_features() if config.CPU_FEATURES is None else config.CPU_FEATURES
# A tile keeps PANEL sums for each of its rows in registers, and only AVX-512 has room for many.
_TALL, _MIDDLING, _SHORT = (12, 8, 4) if "+avx512f" in _FEATURES else (3, 3, 2)


class Panels(NamedTuple):
    """A right-hand matrix, cut into panels, the last one padded with zeros."""

    lines: NDArray[Any]
    """By panel, inner index and column. If `narrow`, a line is 16 words, each with the bfloat16 of
    column `i` in its low half and of column `i + 16` in its high half."""
    narrow: bool
    columns: int


def panels(matrix: F32) -> Panels:
    """Weights that are all bfloat16 values are stored as such, which halves the traffic and loses nothing."""
    depth, columns = matrix.shape
    padded = np.pad(matrix, ((0, 0), (0, -columns % PANEL))) if columns % PANEL else matrix
    bits = padded.view(np.uint32).reshape(depth, -1, PANEL).swapaxes(0, 1)
    narrow = not (bits & 0xFFFF).any()
    content = bits[..., :_HALF] >> 16 | bits[..., _HALF:] if narrow else bits
    # Always a copy: the matrix may lie in a mapped file, which can be written to while it serves.
    return Panels(np.array(content, order="C"), narrow, columns)


def _tile(height: int, narrow: bool) -> Any:
    """LLVM code that keeps a tile's sums in registers, which Numba's own loops cannot do."""
    word, single = ir.IntType(64), ir.FloatType()
    vector, bits = ir.VectorType(single, _HALF), ir.VectorType(ir.IntType(32), _HALF)

    def code(context: Any, builder: Any, signature: Any, arguments: Sequence[Any]) -> None:
        lefts, left_offset, outs, out_offset, count, panel, ahead, depth, resume = arguments

        def at(address: Any, kind: Any, index: Any = 0) -> Any:
            index = word(index) if isinstance(index, int) else index
            return builder.gep(builder.inttoptr(address, kind.as_pointer()), [index])

        def call(name: str, result: Any, *values: Any) -> Any:
            kind = ir.FunctionType(result, [value.type for value in values])
            return builder.call(cgutils.get_or_insert_function(builder.module, kind, name), values)

        def row_address(table: Any, row: int, offset: Any) -> Any:
            last = builder.sub(count, word(1))  # a tile with too few rows repeats its last
            index = builder.select(builder.icmp_signed("<", word(row), last), word(row), last)
            return builder.add(builder.load(at(table, word, index)), offset)

        sources = [row_address(lefts, row, left_offset) for row in range(height)]
        sums = [[cgutils.alloca_once_value(builder, vector(None)) for _ in range(2)] for _ in sources]
        places = [(row, half) for row in range(height) for half in range(2)]
        with builder.if_then(resume):
            for row, half in places:
                known = builder.load(at(row_address(outs, row, out_offset), vector, half), align=FLOAT)
                builder.store(known, sums[row][half])
        with cgutils.for_range(builder, depth) as loop:
            line = builder.add(panel, builder.mul(loop.index, word(CACHE_LINE * (1 if narrow else 2))))
            for part in range(1 if narrow else 2):
                emit_prefetch(builder, builder.add(builder.add(line, ahead), word(part * CACHE_LINE)))
            if narrow:
                pairs = builder.load(at(line, bits), align=FLOAT)
                low, high = (
                    builder.shl(pairs, bits([16] * _HALF)),
                    builder.and_(pairs, bits([-65536] * _HALF)),
                )
                columns = [builder.bitcast(low, vector), builder.bitcast(high, vector)]
            else:
                columns = [builder.load(at(line, vector, half), align=FLOAT) for half in range(2)]
            for source, totals in zip(sources, sums, strict=True):
                scalar = builder.load(at(source, single, loop.index))
                factor = builder.insert_element(vector(None), scalar, ir.IntType(32)(0))
                factors = builder.shuffle_vector(factor, factor, bits(None))
                for column, total in zip(columns, totals, strict=True):
                    builder.store(
                        call(f"llvm.fma.v{_HALF}f32", vector, factors, column, builder.load(total)), total
                    )
        for row, half in places:
            target = at(row_address(outs, row, out_offset), vector, half)
            builder.store(builder.load(sums[row][half]), target, align=FLOAT)

    def typed(context: Any, arguments: Any) -> tuple[Any, Emit]:
        def unpacked(context: Any, builder: Any, signature: Any, values: Sequence[Any]) -> None:
            code(context, builder, signature, cgutils.unpack_tuple(builder, values[0]))

        return types.void(arguments), unpacked

    return intrinsic(typed)


_tall, _middling, _short, _single = (_tile(height, False) for height in (_TALL, _MIDDLING, _SHORT, 1))
_tall_16, _middling_16, _short_16, _single_16 = (
    _tile(height, True) for height in (_TALL, _MIDDLING, _SHORT, 1)
)


@lean_kernel
def multiply(
    lefts: int,
    left_offset: int,
    outs: int,
    out_offset: int,
    rows: int,
    panel: int,
    ahead: int,
    depth: int,
    narrow: bool,
    resume: bool,
) -> None:
    """Multiply rows by the first `depth` lines of the panel at the address `panel`.

    `lefts` and `outs` are the addresses of tables of each row's address, to which the offsets add bytes.
    The memory `ahead` bytes beyond each line is prefetched.
    With `resume`, the sums go on from what is in the output.
    """
    row = 0
    while row < rows:
        left = rows - row
        count = min(left, _MIDDLING if _TALL < left <= 2 * _MIDDLING else _TALL)
        tile = (lefts + 8 * row, left_offset, outs + 8 * row, out_offset, count, panel, ahead, depth, resume)
        if count > _MIDDLING:
            _tall_16(tile) if narrow else _tall(tile)
        elif count > _SHORT:
            _middling_16(tile) if narrow else _middling(tile)
        elif count > 1:
            _short_16(tile) if narrow else _short(tile)
        else:
            _single_16(tile) if narrow else _single(tile)
        row += count


@lean_kernel
def column(lines: int, depth: int, narrow: bool, index: int, out: int) -> None:
    """Copy a column of the matrix whose panels are at `lines`. An embedding's rows are stored as columns."""
    width = _HALF if narrow else PANEL
    panel = words(lines + index // PANEL * depth * width * FLOAT, depth * width)
    shift = 16 if narrow and index % PANEL < _HALF else 0
    mask = 0xFFFF0000 if narrow else 0xFFFFFFFF
    target = words(out, depth)
    for at in range(depth):
        target[at] = panel[at * width + index % width] << shift & mask
