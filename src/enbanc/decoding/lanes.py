"""Tests many tokens at once, with the processor's vector instructions.

Numba's own vectoriser needs long loops and cannot make a bit mask, so this is spelled in LLVM's terms.
Each array must be contiguous, with `LANES` items from `at` on. Nothing checks that.
"""

from typing import Any

from llvmlite import ir
from numba import float32, int64, uint8
from numba.extending import intrinsic

from enbanc.decoding.noise import STRIDE, emit_scramble, emit_unscramble

LANES = 64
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


def _words(builder: Any, number: Any) -> Any:
    return _every_lane(builder, builder.trunc(number, _WORD))


def _halves(builder: Any, key: Any) -> tuple[Any, Any]:
    return _words(builder, key), _words(builder, builder.lshr(key, key.type(32)))


def _spread(builder: Any, tokens: Any) -> Any:
    return builder.mul(builder.zext(tokens, _WORDS), _WORDS(STRIDE))


def _draws(builder: Any, key: Any, spreads: Any) -> Any:
    low, high = _halves(builder, key)
    return emit_scramble(builder, builder.add(low, spreads), high)


def _mask(builder: Any, flags: Any) -> Any:
    return builder.bitcast(flags, ir.IntType(LANES))


def _lucky_lanes(_context: Any, tokens: Any, weights: Any, _at: Any, _position_key: Any, _odds: Any) -> Any:
    def emit(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        at, key, odds = arguments[2:]
        draws = _draws(builder, key, _spread(builder, _load(context, builder, tokens, arguments[0], at)))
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


def _draws_at_most(_context: Any, spreads: Any, _at: Any, _position_key: Any, _limit: Any) -> Any:
    def emit(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        array, at, key, limit = arguments
        draws = _draws(builder, key, _load(context, builder, spreads, array, at))
        return _mask(builder, builder.icmp_signed("<=", draws, _words(builder, limit)))

    return int64(spreads, int64, int64, int64), emit


draws_at_most = intrinsic(_draws_at_most)
"""`(spreads, at, position_key, limit)` tests the draws of tokens that are given times `STRIDE`."""


def _owned_words(_context: Any, _first: Any, _position_key: Any, _size: Any) -> Any:
    def emit(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        first, key, size = arguments
        words = builder.add(_words(builder, first), _WORDS(list(range(LANES))))
        owners = emit_unscramble(builder, words, *_halves(builder, key))
        return _mask(builder, builder.icmp_unsigned("<", owners, _words(builder, size)))

    return int64(int64, int64, int64), emit


owned_words = intrinsic(_owned_words)
"""`(first, position_key, size)` has bit `i` set if `unscramble(position_key, first + i)` is below `size`."""


def _field(builder: Any, first: Any, size: int, *, width: int, offset: int) -> Any:
    """An integer from each of `LANES` records. The sizes are in bytes, and `width` divides the others."""
    step = size // width
    vector = ir.VectorType(ir.IntType(8 * width), step * LANES)
    parts = builder.load(builder.bitcast(first, vector.as_pointer()), align=1)
    return builder.shuffle_vector(parts, parts, _WORDS(list(range(offset // width, step * LANES, step))))


def _entries_reaching(_context: Any, entries: Any, _at: Any, _key: Any, _heat: Any, _floor: Any) -> Any:
    def emit(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        array, at, key, heat, floor = arguments
        first = builder.gep(context.make_array(entries)(context, builder, array).data, [at])
        size = entries.dtype.size
        tokens = _field(builder, first, size, width=size - 4, offset=0)
        tops = _field(builder, first, size, width=2, offset=size - 2)
        draws = builder.bitcast(
            builder.sitofp(_draws(builder, key, _spread(builder, tokens)), _FLOATS), _WORDS
        )
        noise = builder.mul(builder.lshr(draws, _WORDS(17)), _words(builder, heat))
        bounds = builder.sub(builder.shl(builder.zext(tops, _WORDS), _WORDS(15)), noise)
        # A share's lower half was left out, so the floor is lowered by as much as that could add.
        return _mask(
            builder,
            builder.icmp_signed(">=", bounds, _words(builder, builder.sub(floor, floor.type(1 << 15)))),
        )

    return int64(entries, int64, int64, int64, int64), emit


entries_reaching = intrinsic(_entries_reaching)
"""`(entries, at, position_key, heat, floor)` has bit `i` set if the bound of `entries[at + i]`, as
`decoding.select` defines it, may reach `floor`. An entry is a token of 16 or 32 bits and a float32 share."""


def _lanes_between(_context: Any, words: Any, _at: Any, _low: Any, _high: Any) -> Any:
    def emit(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        values = _load(context, builder, words, *arguments[:2])
        low, high = (_words(builder, limit) for limit in arguments[2:])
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
