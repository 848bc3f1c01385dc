"""A matrix product whose bits depend on nothing but the row and the column multiplied.

Each element is one chain of fused multiply-adds, in order of the inner index. Vector lanes hold
different columns and never parts of one sum, so their width cannot matter. BLAS promises none of this.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from enbanc.decoding.arrays import F32
from enbanc.jit import kernel

PANEL = 32
"""The columns multiplied at once."""
_ROWS = 4


def panels(matrix: F32) -> F32:
    """Cut a right-hand matrix into panels of PANEL columns, the last one padded with zeros."""
    padded = np.pad(matrix, ((0, 0), (0, -matrix.shape[1] % PANEL)))
    return np.ascontiguousarray(padded.reshape(len(matrix), -1, PANEL).swapaxes(0, 1))


def _emit_tile(context: Any, builder: Any, signature: Any, arguments: Sequence[Any]) -> None:
    """LLVM code that keeps a tile's sums in registers, which Numba's own loops cannot do."""
    *arrays, rows, panel, depth = arguments
    vector = ir.VectorType(ir.FloatType(), PANEL)
    fma_type = ir.FunctionType(vector, [vector] * 3)
    fma = cgutils.get_or_insert_function(builder.module, fma_type, f"llvm.fma.v{PANEL}f32")
    lane_zero = ir.Constant(ir.VectorType(ir.IntType(32), PANEL), None)
    left, right, out = range(3)

    def address(which: int, *index: Any) -> Any:
        kind = signature.args[which]
        array = context.make_array(kind)(context, builder, arrays[which])
        return cgutils.get_item_pointer(context, builder, kind, array, index)

    rows = cgutils.unpack_tuple(builder, rows)
    sums = [cgutils.alloca_once_value(builder, vector(None)) for _ in rows]
    with cgutils.for_range(builder, depth) as loop:
        line = address(right, panel, loop.index, depth.type(0))
        columns = builder.load(builder.bitcast(line, vector.as_pointer()), align=4)
        for row, total in zip(rows, sums, strict=True):
            scalar = builder.load(address(left, row, loop.index))
            factor = builder.insert_element(vector(None), scalar, ir.IntType(32)(0))
            factors = builder.shuffle_vector(factor, factor, lane_zero)
            builder.store(builder.call(fma, [factors, columns, builder.load(total)]), total)
    for row, total in zip(rows, sums, strict=True):
        target = address(out, row, builder.mul(panel, panel.type(PANEL)))
        builder.store(builder.load(total), builder.bitcast(target, vector.as_pointer()), align=4)


def _type_tile(context: Any, left: Any, right: Any, out: Any, rows: Any, panel: Any, depth: Any) -> Any:
    assert all(array.layout == "C" and array.dtype == types.float32 for array in (left, right, out))
    return types.void(left, right, out, rows, types.intp, types.intp), _emit_tile


_tile = intrinsic(_type_tile)


@kernel
def multiply(left: F32, right: F32, out: F32, depth: int, first: int, last: int) -> None:
    """Fill the columns of `out` that belong to `right`'s panels `first:last`, summing `depth` terms."""
    end = len(left) - 1
    for panel in range(first, last):
        for row in range(0, len(left), _ROWS):
            # A short tile repeats its last row.
            rows = (row, min(row + 1, end), min(row + 2, end), min(row + 3, end))
            _tile(left, right, out, rows, panel, depth)
