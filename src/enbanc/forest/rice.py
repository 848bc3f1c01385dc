"""Rice codes for whole columns, in one stream of bits, low bits first.

A column is its width in five bits, then that many low bits of each number, then the rest of each
number in unary: as many zeros, and a one. Keeping the two parts apart spares the reader a branch.
"""

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros
from numpy.typing import NDArray

from enbanc.decoding.arrays import I64, U8
from enbanc.jit import kernel, lean_kernel

_Words = NDArray[np.uint64]
_WIDTH_BITS = 5
_MOST_BYTES = 5
"""That a number or a width takes, on average over its column."""


@lean_kernel
def _put(words: _Words, bit: int, value: int) -> None:
    word, shift = np.uint64(bit >> 6), bit & 63
    words[word] |= np.uint64(value << shift)
    words[word + np.uint64(1)] |= np.uint64(value >> 1 >> 63 - shift)


@lean_kernel
def _get(words: _Words, bit: int, width: int) -> int:
    word, shift = np.uint64(bit >> 6), np.uint64(bit & 63)
    joined = words[word] >> shift | words[word + np.uint64(1)] << np.uint64(1) << np.uint64(63) - shift
    return int(np.int64(joined)) & (1 << width) - 1


@kernel
def _pack(numbers: I64, sizes: I64, words: _Words) -> int:
    bit = 0
    for size in sizes:
        column, numbers = numbers[:size], numbers[size:]
        width = total = seen = 0
        for number in column:
            total, seen = total + number, seen | number
        if seen >> 31:
            raise ValueError("a number is out of range")
        while size << width + 1 < total:
            width += 1
        _put(words, bit, width)
        bit += _WIDTH_BITS
        for number in column:
            _put(words, bit, number & (1 << width) - 1)
            bit += width
        for number in column:
            _put(words, bit + (number >> width), 1)
            bit += (number >> width) + 1
    return bit


@lean_kernel
def _unpack(words: _Words, length: int, sizes: I64, numbers: I64) -> bool:
    """From the first `length` bits, after which `words` holds two more words of zeros."""
    bit = seen = 0
    for size in sizes:
        column, numbers = numbers[:size], numbers[size:]
        width, low = _get(words, bit, _WIDTH_BITS), bit + _WIDTH_BITS
        bit = low + size * width
        ones, window = 0, bit - 63
        if bit > length:
            return False
        for at in range(len(column)):
            while not ones:
                window += 63
                if window >= length:
                    return False
                ones = _get(words, window, 63)
            one = window + trailing_zeros(ones)
            column[at] = number = one - bit << width | _get(words, low + at * width, width)
            bit, ones, seen = one + 1, ones & ones - 1, seen | number
    return length - bit < 8 and seen < 1 << 31


@kernel
def pack(numbers: I64, sizes: I64) -> U8:
    """Encode numbers from 0 to 2 ** 31 - 1, which lie in columns of those sizes."""
    words = np.zeros(_MOST_BYTES * (len(numbers) + len(sizes)) // 8 + 2, np.uint64)
    return words.view(np.uint8)[: (_pack(numbers, sizes, words) + 7) // 8]


@kernel
def unpack(data: U8, sizes: I64) -> tuple[I64, bool]:
    """The numbers, and whether the data is just columns of those sizes with no number too large."""
    count = sizes.sum()
    if not count // 8 <= len(data) <= _MOST_BYTES * (count + len(sizes)):
        return np.empty(0, np.int64), False
    words, numbers = np.zeros(len(data) // 8 + 3, np.uint64), np.empty(count, np.int64)
    padded = words.view(np.uint8)
    for at in range(len(data)):
        padded[at] = data[at]
    return numbers, _unpack(words, 8 * len(data), sizes, numbers)
