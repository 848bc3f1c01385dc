"""A matrix product whose bits depend on nothing but the row and the column multiplied.

Each element is one chain of float32 fused multiply-adds, in order of the inner index. Vector lanes hold
different columns and never parts of one sum, so their width cannot matter. BLAS promises none of this.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

from numba.core import cgutils
from numpy.typing import NDArray

from enbanc.jit import lean_kernel
from enbanc.models.hf.half import HALF, load_widened
from enbanc.models.hf.integer import BLOCK, block_bytes, integer_column, multiply_integers
from enbanc.models.hf.native import CACHE_LINE, words
from enbanc.models.hf.vectors import FEATURES, FLOATS, LANES, WORDS, Code, emitted

PANEL = 32
"""The columns multiplied at once. A panel is stored line by line: PANEL values for each inner index."""
FLOAT32, BFLOAT16, FLOAT16 = range(3)
"""What a panel of floats holds. Only bfloat16 values are paired, as `Panels` describes."""
_AHEAD = 4096  # bytes of weights that are prefetched
_ROOMY = "+avx512f" in FEATURES
"""Whether the registers hold PANEL sums for many rows. If not, a tall tile takes half a panel at a time."""
_TALL, _MIDDLING, _SHORT = (12, 8, 4) if _ROOMY else (6, 4, 2)


class Panels(NamedTuple):
    """A right-hand matrix, cut into panels, the last one padded with zeros. Or several, one after another."""

    lines: NDArray[Any]
    """By panel, inner index and column. At 16 bits, a line is 16 words, each with the bfloat16 of
    column `i` in its low half and of column `i + 16` in its high half. For fewer bits, see integer.py."""
    bits: int
    columns: int

    @property
    def integer(self) -> bool:
        return self.bits < 16


def _tile(height: int, kind: int) -> Any:
    def sweep(code: Code, arguments: Sequence[Any], halves: Sequence[int]) -> None:
        lefts, left_offset, outs, out_offset, count, panel, ahead, depth, resume = arguments
        builder, long, parts = code.builder, count.type, 2 if kind == FLOAT32 else 1
        sources = [builder.add(code.row(lefts, row, count), left_offset) for row in range(height)]
        places = [(row, half) for row in range(height) for half in halves]
        sums = {place: cgutils.alloca_once_value(builder, FLOATS(None)) for place in places}

        def target(row: int, half: int) -> tuple[Any, int]:
            return builder.add(code.row(outs, row, count), out_offset), half * CACHE_LINE

        with builder.if_then(resume):
            for place, total in sums.items():
                builder.store(code.load(FLOATS, *target(*place)), total)
        with cgutils.for_range(builder, depth) as loop:
            line = builder.add(panel, builder.mul(loop.index, long(CACHE_LINE * parts)))
            for part in range(parts if 0 in halves else 0):
                code.prefetch(builder.add(line, ahead), part * CACHE_LINE)
            if kind == BFLOAT16:
                columns = code.widened(code.load(WORDS, line))
            elif kind == FLOAT16:
                columns = [load_widened(code, line, half * LANES * HALF) for half in range(2)]
            else:
                columns = [code.load(FLOATS, line, half * CACHE_LINE) for half in range(2)]
            for row, source in enumerate(sources):
                factor = code.item(FLOATS.element, source, loop.index)
                for half in halves:
                    code.accumulate(sums[row, half], code.spread(factor), columns[half])
        for place, total in sums.items():
            code.store(builder.load(total), *target(*place))

    def body(code: Code, arguments: Sequence[Any]) -> None:
        for halves in [(0, 1)] if _ROOMY or height <= _SHORT else [(0,), (1,)]:
            sweep(code, arguments, halves)

    return emitted(body)


_HEIGHTS = _TALL, _MIDDLING, _SHORT, 1
_tall, _middling, _short, _single = (_tile(height, FLOAT32) for height in _HEIGHTS)
_tall_bf16, _middling_bf16, _short_bf16, _single_bf16 = (_tile(height, BFLOAT16) for height in _HEIGHTS)
_tall_f16, _middling_f16, _short_f16, _single_f16 = (_tile(height, FLOAT16) for height in _HEIGHTS)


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
    kind: int,
    resume: bool,
) -> None:
    """Multiply rows by the first `depth` lines of the panel at the address `panel`.

    `lefts` and `outs` are the addresses of tables of each row's address, to which the offsets add bytes.
    The memory `ahead` bytes beyond each line is prefetched.
    With `resume`, the sums go on from what is in the output.
    """
    row, wide, paired = 0, kind == FLOAT32, kind == BFLOAT16
    while row < rows:
        left = rows - row
        count = min(left, _MIDDLING if _TALL < left <= 2 * _MIDDLING else _TALL)
        tile = (lefts + 8 * row, left_offset, outs + 8 * row, out_offset, count, panel, ahead, depth, resume)
        if count > _MIDDLING:
            _tall(tile) if wide else _tall_bf16(tile) if paired else _tall_f16(tile)
        elif count > _SHORT:
            _middling(tile) if wide else _middling_bf16(tile) if paired else _middling_f16(tile)
        elif count > 1:
            _short(tile) if wide else _short_bf16(tile) if paired else _short_f16(tile)
        else:
            _single(tile) if wide else _single_bf16(tile) if paired else _single_f16(tile)
        row += count


@lean_kernel
def panel_bytes(depth: int, bits: int) -> int:
    return depth // BLOCK * block_bytes(bits) if bits < 16 else depth * PANEL * bits // 8


@lean_kernel
def project(
    weights: int, bits: int, depth: int, panel: int, lefts: int, outs: int, out_offset: int, rows: int
) -> None:
    """Multiply rows by panel number `panel` of the weights at this address. The rest is as in `multiply`."""
    lines = weights + panel * panel_bytes(depth, bits)
    if bits < 16:
        multiply_integers(lefts, outs, out_offset, rows, lines, _AHEAD, depth, bits)
    else:
        kind = BFLOAT16 if bits == 16 else FLOAT32
        multiply(lefts, 0, outs, out_offset, rows, lines, _AHEAD, depth, kind, False)


@lean_kernel
def column(weights: int, depth: int, bits: int, index: int, out: int) -> None:
    """Copy a column of the weights at this address. An embedding's rows are stored as columns."""
    lines = weights + index // PANEL * panel_bytes(depth, bits)
    if bits < 16:
        integer_column(lines, depth, bits, index % PANEL, out)
        return
    width = LANES if bits == 16 else PANEL
    panel, target = words(lines, depth * width), words(out, depth)
    shift = 16 if bits == 16 and index % PANEL < LANES else 0
    mask = 0xFFFF0000 if bits == 16 else 0xFFFFFFFF
    for at in range(depth):
        target[at] = panel[at * width + index % width] << shift & mask
