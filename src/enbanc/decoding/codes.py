"""Probabilities as 16-bit codes, and codes as integer masses.

A code is a float32 cut down to ten bits of mantissa, so rounding needs no logarithm and comes out
the same everywhere.
"""

import math

import numpy as np

from enbanc.jit import kernel

WHOLE = 1 << 40
"""The mass of probability 1."""
MAX_CODE = 40 << 10
UNIT = 1 << 16
"""Temperature, top_p and the penalties are integers in units of 1 / UNIT."""

_LOWEST_EXPONENT = 127 - 40


def fixed(value: float) -> int:
    """Such a setting as the integer that the rule uses."""
    return math.floor(value * UNIT + 0.5)


@kernel
def code_of(probability: float | np.float32) -> int:
    bits = np.int64(np.float32(probability).view(np.int32))
    return min(max(int((bits + 0x1000) >> 13) - (_LOWEST_EXPONENT << 10), 0), MAX_CODE)


def least_bits(code: int) -> int:
    """The bits of the least float32 that has this code."""
    return (code + (_LOWEST_EXPONENT << 10) << 13) - 0x1000


@kernel
def ulps_to_next_code(probability: np.float32) -> int:
    """How many float32s lie between this one and the nearest place where rounding changes."""
    return abs(int(np.float32(probability).view(np.int32) & 0x1FFF) - 0x1000)


@kernel
def mass_of(code: int) -> int:
    return ((1024 + (code & 1023)) << (code >> 10)) >> 10 if code else 0


@kernel
def entry_token(entry: int) -> int:
    return entry >> 16


@kernel
def entry_mass(entry: int) -> int:
    return mass_of(entry & 0xFFFF)
