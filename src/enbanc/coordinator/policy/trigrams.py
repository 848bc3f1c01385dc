"""An index of where each run of three tokens stands in a long prompt, which is too long to scan.

It is a hash table of chains, as in zlib, in one array: first for each hash the last place that has it,
and then for each place the one before. A place is that of a run's last token, so 0 ends a chain.
"""

import numpy as np

from enbanc.decoding.arrays import I32
from enbanc.jit import inline_kernel, lean_kernel


@inline_kernel
def _bucket(first: int, second: int, third: int, buckets: int) -> int:
    hashed = ((np.int64(first) * 0x9E3779B1 + second) * 0x85EBCA6B + third) * 0xC2B2AE35
    return int((hashed & 0xFFFFFFFF) * buckets >> 32)


@lean_kernel
def fill(index: I32, text: I32) -> None:
    """`index` is twice as long as the part of `text` that it is to cover."""
    size, index[:] = len(index) // 2, 0
    for at in range(2, size):
        bucket = _bucket(text[at - 2], text[at - 1], text[at], size)
        index[size + at], index[bucket] = index[bucket], at


@inline_kernel
def look_up(index: I32, text: I32, recent: I32, places: I32) -> int:
    """Write the last places where `recent[:3]` may stand, read backwards. Returns how many they are."""
    size, count = len(index) // 2, 0
    at = index[_bucket(recent[2], recent[1], recent[0], size)]
    for _ in range(len(places)):
        if not at:
            break
        places[count] = at
        count, at = count + int(text[at] == recent[0]), index[size + at]
    return count
