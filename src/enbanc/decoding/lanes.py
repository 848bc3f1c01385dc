"""Tests many tokens at once, with the processor's vector instructions.

Numba's own vectoriser needs long loops and cannot make a bit mask, so this is spelled in LLVM's terms.
Each array must be contiguous, with `LANES` items from `at` on. Nothing checks that.
"""

from typing import Any

from llvmlite import ir
from numba import float32, int64, uint8
from numba.extending import intrinsic

from enbanc.decoding.noise import STRIDE, emit_scramble

LANES = 32
DRAWS = 2.0**31
"""A token's draw is uniform below this."""

_WORD = ir.IntType(32)
_WORDS, _FLOATS = ir.VectorType(_WORD, LANES), ir.VectorType(ir.FloatType(), LANES)


def _load(context: Any, builder: Any, kind: Any, array: Any, at: Any) -> Any:
    first = builder.gep(context.make_array(kind)(context, builder, array).data, [at])
    lanes = ir.VectorType(context.get_data_type(kind.dtype), LANES)
    return builder.load(builder.bitcast(first, lanes.as_pointer()), align=1)


def _every_lane(builder: Any, value: Any) -> Any:
    empty = ir.VectorType(value.type, LANES)(ir.Undefined)
    return builder.shuffle_vector(builder.insert_element(empty, value, _WORD(0)), empty, _WORDS(None))


def _mask(builder: Any, flags: Any) -> Any:
    return builder.zext(builder.bitcast(flags, ir.IntType(LANES)), ir.IntType(64))


def _lucky_lanes(_context: Any, tokens: Any, weights: Any, _at: Any, _position_key: Any, _odds: Any) -> Any:
    def emit(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        at, key, odds = arguments[2:]
        halves = key, builder.lshr(key, key.type(32))
        low, high = (_every_lane(builder, builder.trunc(half, _WORD)) for half in halves)
        token = builder.zext(_load(context, builder, tokens, arguments[0], at), _WORDS)
        draws = emit_scramble(builder, builder.add(low, builder.mul(token, _WORDS(STRIDE))), high)
        weight = _load(context, builder, weights, arguments[1], at)
        if weight.type != _FLOATS:
            weight = builder.uitofp(weight, _FLOATS)
        for _ in range(2 if weights.dtype == uint8 else 0):
            weight = builder.fmul(weight, weight)
        limits = builder.fmul(weight, _every_lane(builder, odds))
        return _mask(builder, builder.fcmp_ordered("<", builder.sitofp(draws, _FLOATS), limits))

    return int64(tokens, weights, int64, int64, float32), emit


lucky_lanes = intrinsic(_lucky_lanes)
"""`(tokens, weights, at, position_key, odds)` has bit `i` set if the draw of `tokens[at + i]` is below
`odds * weights[at + i]`. A weight of one byte stands for its fourth power."""


def _lanes_between(_context: Any, words: Any, _at: Any, _low: Any, _high: Any) -> Any:
    def emit(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        values = _load(context, builder, words, *arguments[:2])
        low, high = (_every_lane(builder, builder.trunc(limit, _WORD)) for limit in arguments[2:])
        return _mask(builder, builder.icmp_unsigned("<", builder.sub(values, low), builder.sub(high, low)))

    return int64(words, int64, int64, int64), emit


lanes_between = intrinsic(_lanes_between)
"""`(words, at, low, high)` has bit `i` set if `low <= words[at + i] < high`."""


def _lowest_bit(_context: Any, _bits: Any) -> Any:
    def emit(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return builder.cttz(arguments[0], ir.IntType(1)(0))

    return int64(int64), emit


lowest_bit = intrinsic(_lowest_bit)
"""The index of the lowest bit that is set."""
