"""The exponential function in float64, from IEEE + - * / alone, and the loops that spend most time in it.

Its series is one long chain of dependent operations. Numba would run one vector of them at a time, and wait
for each. These loops are written in LLVM's own code, so as to run several vectors side by side.
"""

import math
from collections.abc import Callable, Sequence
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from enbanc.models.hf.vectors import FEATURES

LN_2 = 0.6931471805599453
_SERIES = tuple(1 / math.factorial(power) for power in range(8, -1, -1))
_LANES = 64 if "+avx512f" in FEATURES else 16
"""As many as stay in registers."""


def _lanes(value: Any) -> int:
    return int(value.type.count)


def _constant(like: Any, number: float) -> Any:
    return like.type([number] * _lanes(like))


def _exp(builder: Any, x: Any) -> Any:
    for relation, limit in (("<", _constant(x, -700.0)), (">", _constant(x, 700.0))):
        x = builder.select(builder.fcmp_ordered(relation, x, limit), limit, x)
    floor = cgutils.get_or_insert_function(
        builder.module, ir.FunctionType(x.type, [x.type]), f"llvm.floor.v{_lanes(x)}f64"
    )
    octaves = builder.call(floor, [builder.fadd(builder.fmul(x, _constant(x, 1 / LN_2)), _constant(x, 0.5))])
    # Adding 2^52 leaves the biased exponent in the low bits.
    bits = builder.bitcast(
        builder.fadd(octaves, _constant(x, 2.0**52 + 1023)), ir.VectorType(ir.IntType(64), _lanes(x))
    )
    scale = builder.bitcast(builder.shl(bits, _constant(bits, 52)), x.type)
    rest, total = builder.fsub(x, builder.fmul(octaves, _constant(x, LN_2))), _constant(x, _SERIES[0])
    for coefficient in _SERIES[1:]:
        total = builder.fadd(builder.fmul(total, rest), _constant(x, coefficient))
    return builder.fmul(total, scale)


def _spread(builder: Any, scalar: Any, lanes: int) -> Any:
    first = builder.insert_element(ir.VectorType(scalar.type, lanes)(None), scalar, ir.IntType(32)(0))
    return builder.shuffle_vector(first, first, ir.VectorType(ir.IntType(32), lanes)(None))


def _scalar(context: Any, builder: Any, signature: Any, arguments: Sequence[Any]) -> Any:
    return builder.extract_element(_exp(builder, _spread(builder, arguments[0], 1)), ir.IntType(32)(0))


def _loop(function: Callable[[Any, Any], Any]) -> Any:
    """`loop(source, target, size, shift)` applies a function of `x - shift` to the floats at an address."""

    def code(context: Any, builder: Any, signature: Any, arguments: Sequence[Any]) -> None:
        source, target, size, shift = arguments
        start = size.type(0)
        for lanes in (_LANES, 8, 1):
            narrow, wide = ir.VectorType(ir.FloatType(), lanes), ir.VectorType(ir.DoubleType(), lanes)
            end = builder.sub(size, builder.urem(size, size.type(lanes)))
            with cgutils.for_range_slice(builder, start, end, size.type(lanes)) as (at, _):
                old, new = (
                    builder.inttoptr(builder.add(address, builder.mul(at, at.type(4))), narrow.as_pointer())
                    for address in (source, target)
                )
                x = builder.fsub(
                    builder.fpext(builder.load(old, align=4), wide), _spread(builder, shift, lanes)
                )
                builder.store(builder.fptrunc(function(builder, x), narrow), new, align=4)
            start = end

    kind = types.void(types.int64, types.int64, types.int64, types.float64)
    return intrinsic(lambda context, source, target, size, shift: (kind, code))


def _weight(builder: Any, gap: Any) -> Any:
    """Weights too small for the total become 0, which also keeps slow subnormals out of the products."""
    return builder.select(
        builder.fcmp_ordered("<", gap, _constant(gap, -40.0)), _constant(gap, 0.0), _exp(builder, gap)
    )


def _sigmoid(builder: Any, x: Any) -> Any:
    one = _constant(x, 1.0)
    return builder.fdiv(one, builder.fadd(one, _exp(builder, builder.fneg(x))))


def _tanh(builder: Any, x: Any) -> Any:
    one, two = _constant(x, 1.0), _constant(x, 2.0)
    return builder.fsub(one, builder.fdiv(two, builder.fadd(one, _exp(builder, builder.fmul(two, x)))))


exp = intrinsic(lambda context, x: (types.float64(types.float64), _scalar))
weights, sigmoids, tanhs = _loop(_weight), _loop(_sigmoid), _loop(_tanh)
