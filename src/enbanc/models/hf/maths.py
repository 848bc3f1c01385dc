"""Elementary functions and sums from IEEE + - * / alone, so that no maths library has a say.

The functions work in float64 and are good to about float32's last bit.
"""

import math

import numpy as np

from enbanc.decoding.arrays import F32
from enbanc.jit import lean_kernel
from enbanc.models.hf.exponential import LN_2, exp, sigmoids, tanhs, weights
from enbanc.models.hf.native import words

_TAU = 6.283185307179586
_SINE_SERIES = tuple((-1) ** term / math.factorial(2 * term + 1) for term in range(10, -1, -1))
_ATANH_SERIES = tuple(1 / power for power in range(19, 0, -2))
_ERFC_FIT = (1.061405429, -1.453152027, 1.421413741, -0.284496736, 0.254829592)  # Abramowitz, Stegun 7.1.26
_WHOLE = 2.0**40

SIGMOID, TANH, SINE, COSINE, NORMAL, INVERSE_ROOT, FLOOR = range(7)
"""The functions that `apply` knows. NORMAL is the standard normal's cumulative distribution."""


@lean_kernel
def _polynomial(coefficients: tuple[float, ...], x: float) -> float:
    total = 0.0
    for coefficient in coefficients:
        total = total * x + coefficient
    return total


@lean_kernel
def _sine(turns: float) -> float:
    angle = (turns - np.floor(turns + 0.5)) * _TAU
    return float(angle * _polynomial(_SINE_SERIES, angle * angle))


@lean_kernel
def _normal(x: float) -> float:
    t = 1 / (1 + 0.3275911 * 0.7071067811865476 * abs(x))
    tail = t * _polynomial(_ERFC_FIT, t) * exp(-x * x / 2) / 2
    return float(tail if x < 0 else 1 - tail)


@lean_kernel
def apply(function: int, values: F32, out: F32) -> None:
    if function == SIGMOID:
        sigmoids(values.ctypes.data, out.ctypes.data, len(values), 0.0)
    elif function == TANH:
        tanhs(values.ctypes.data, out.ctypes.data, len(values), 0.0)
    elif function == FLOOR:
        for at in range(len(values)):
            out[at] = np.floor(values[at])
    elif function == INVERSE_ROOT:
        for at in range(len(values)):
            out[at] = np.float32(1) / np.sqrt(values[at])
    elif function == NORMAL:
        for at in range(len(values)):
            out[at] = _normal(np.float64(values[at]))
    else:
        for at in range(len(values)):
            out[at] = _sine(np.float64(values[at]) / _TAU + (0.25 if function == COSINE else 0.0))


@lean_kernel
def logarithms(values: F32, out: F32) -> None:
    """NaN unless the value is positive and finite."""
    for at in range(len(values)):
        bits = np.float64(values[at]).view(np.int64)
        octaves = (bits + (1 << 51) >> 52) - 1023
        rest = np.int64(bits - (octaves << 52)).view(np.float64)  # from 0.75 to 1.5
        ratio = (rest - 1) / (rest + 1)
        found = octaves * LN_2 + 2 * ratio * _polynomial(_ATANH_SERIES, ratio * ratio)
        out[at] = found if 0 < values[at] < np.inf else np.nan


@lean_kernel
def sum_of(values: F32) -> float:
    total = 0.0
    for value in values:
        total += value
    return total


@lean_kernel
def _largest(values: F32) -> float:
    """Compilers vectorise a maximum only of integers, so this flips negative floats' bits to sort as such."""
    bits, top = words(values.ctypes.data, len(values)), np.int32(-(2**31))
    for at in range(len(bits)):
        signed = np.int32(bits[at])
        top = max(top, np.int32(signed ^ (signed >> 31 & 0x7FFFFFFF)))
    return np.float64(np.int32(top ^ (top >> 31 & 0x7FFFFFFF)).view(np.float32))


@lean_kernel
def softmax(scores: F32) -> None:
    """In place. The total is an integer, so neither its order nor masked scores can change it."""
    weights(scores.ctypes.data, scores.ctypes.data, len(scores), _largest(scores))
    total = np.int64(0)
    for at in range(len(scores)):  # Only AVX-512 converts vectors to int64. After 2^52, it is the low bits.
        total += np.float64(np.floor(scores[at] * _WHOLE) + 2.0**52).view(np.int64) & (1 << 52) - 1
    scale = np.float32(_WHOLE / total)
    for at in range(len(scores)):
        scores[at] *= scale
