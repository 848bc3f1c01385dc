"""The shared noise: one unit-exponential draw E for each (seed, position, token).

A token's score is its mass times its boost, E ** -temperature. The boost comes from two integer
tables whose entries all lie far from a rounding tie, so no maths library can change them.
"""

import hashlib
from typing import Any

import numpy as np
from numba import int32, int64, uint32
from numba.extending import intrinsic

from enbanc.decoding.arrays import F64
from enbanc.jit import kernel

STEPS = 4096
"""Boosts are powers of 2 ** (1 / STEPS)."""


def unrounded_tables() -> tuple[F64, F64]:
    cell = np.arange(32 << 10)
    uniform = np.ldexp(1024.5 + (cell & 1023), (cell >> 10) - 42)
    return -STEPS * np.log2(-np.log1p(-uniform)), np.exp2(23 + np.arange(STEPS) / STEPS)


_GUMBEL, _POWER = (np.rint(table).astype(np.int32) for table in unrounded_tables())


def session_key(seed: int) -> int:
    digest = hashlib.sha256(b"enbanc noise 1" + seed.to_bytes(8, "little")).digest()
    return int.from_bytes(digest[:8], "little", signed=True)


@kernel
def mix(state: int, value: int) -> int:
    """Output number `value` of the SplitMix64 generator that starts from `state`."""
    x = np.uint64(state) + np.uint64(value + 1) * np.uint64(0x9E3779B97F4A7C15)
    x = (x ^ (x >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    x = (x ^ (x >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return int(np.int64(x ^ (x >> np.uint64(31))))


STRIDE = 0x9E3779B1


_FIRST_FACTOR, _SECOND_FACTOR = 0x21F0AAAD, 0x735A2D97


def emit_scramble(ir: Any, x: Any, high: Any) -> Any:
    """The instructions of `scramble`, for a word or a vector of words. `high` is the key's upper half."""
    word = x.type
    x = ir.mul(ir.add(ir.xor(x, ir.lshr(x, word(16))), high), word(_FIRST_FACTOR))
    x = ir.mul(ir.xor(x, ir.lshr(x, word(15))), word(_SECOND_FACTOR))
    return ir.lshr(x, word(1))


def _scramble(_context: Any, _position_key: Any, _spread: Any) -> Any:
    def emit(_context: Any, ir: Any, _signature: Any, arguments: Any) -> Any:
        key, x = arguments
        return emit_scramble(ir, x, ir.trunc(ir.lshr(key, key.type(32)), x.type))

    return int32(int64, uint32), emit


scramble = intrinsic(_scramble)
"""A token's draw, 31 uniform bits, from the position key and `position_key + token * STRIDE`.

Spelled in LLVM's terms because Numba widens all arithmetic to 64 bits, which halves a sweep's speed.
"""


def emit_unscramble(ir: Any, x: Any, low: Any, high: Any) -> Any:
    """The instructions of `unscramble`, for a word or a vector of words, and the key's two halves."""
    word = x.type
    x = ir.mul(x, word(pow(_SECOND_FACTOR, -1, 1 << 32)))
    x = ir.xor(ir.xor(x, ir.lshr(x, word(15))), ir.lshr(x, word(30)))
    x = ir.sub(ir.mul(x, word(pow(_FIRST_FACTOR, -1, 1 << 32))), high)
    return ir.mul(ir.sub(ir.xor(x, ir.lshr(x, word(16))), low), word(pow(STRIDE, -1, 1 << 32)))


def _unscramble(_context: Any, _position_key: Any, _word: Any) -> Any:
    def emit(_context: Any, ir: Any, _signature: Any, arguments: Any) -> Any:
        key, x = arguments
        return emit_unscramble(ir, x, ir.trunc(key, x.type), ir.trunc(ir.lshr(key, key.type(32)), x.type))

    return uint32(int64, uint32), emit


unscramble = intrinsic(_unscramble)
"""`(position_key, word)` is the one number that would draw `word >> 1` from that word. Few are tokens."""


@kernel
def noise_steps(position_key: int, token: int, heat: int) -> int:
    odd = np.float64(2 * np.int64(scramble(position_key, position_key + token * STRIDE)) + 1)
    cell = (np.float64(odd).view(np.int64) >> 42) - (1023 << 10)
    return int((np.int64(_GUMBEL[cell]) * heat) >> 16)


@kernel
def boost_of(steps: int) -> float:
    octave = np.int64(((steps >> 12) + 1023 - 23) << 52).view(np.float64)
    return float(np.float64(_POWER[steps & (STEPS - 1)]) * octave)


@kernel
def boost(position_key: int, token: int, heat: int) -> float:
    return boost_of(noise_steps(position_key, token, heat))
