"""Unsigned LEB128 for whole columns: seven bits a byte, low bits first."""

import numpy as np

from enbanc.decoding.arrays import I64, U8
from enbanc.forest.errors import ProtocolError
from enbanc.jit import kernel

LONGEST = 5


@kernel
def _pack(values: I64) -> U8:
    data, end = np.empty(len(values) * LONGEST, np.uint8), 0
    for value in values:
        while value >= 128:
            data[end] = value & 127 | 128
            end += 1
            value >>= 7
        data[end] = value
        end += 1
    return data[:end]


@kernel
def _unpack(data: U8) -> tuple[I64, bool]:
    """It has no branch, since whether a byte is a number's last is as good as random."""
    values, count, value, shift, seen = np.empty(len(data) + 1, np.int64), 0, 0, 0, 0
    for byte in data:
        more = -int(np.int64(byte >> 7))
        value |= int(np.int64(byte & 127)) << shift
        values[count] = value
        seen |= value | (shift == 7 * LONGEST) << 31
        count, value, shift = count + 1 + more, value & more, min(shift + 7, 7 * LONGEST) & more
    return values[:count], shift == 0 and seen < 1 << 31


def pack(values: I64) -> bytes:
    """Encode values from 0 to 2 ** 31 - 1."""
    return _pack(np.ascontiguousarray(values, np.int64).ravel()).tobytes()


def unpack(data: bytes | memoryview) -> I64:
    values, whole = _unpack(np.frombuffer(data, np.uint8))
    if not whole:
        raise ProtocolError("a number is cut short or too large")
    return values
