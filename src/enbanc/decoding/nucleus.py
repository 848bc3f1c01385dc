"""What a firm does to its own row before anything is ranked: ban control tokens, apply top_p.

The nucleus is found from the top down. Tokens are collected in bands of probability until they have
enough mass, and only the last band is searched for the place to cut.
"""

from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F32, I32, I64
from enbanc.decoding.codes import MAX_CODE, UNIT, WHOLE, code_of, least_bits, mass_of
from enbanc.decoding.lanes import LANES, lanes_between, lowest_bit
from enbanc.jit import kernel, lean_kernel

BANDS = np.array([(1 << 31) - 1, *(least_bits(MAX_CODE - (octave << 10)) for octave in range(7, 23, 3)), 1])
"""Band `b` is the float32s whose bits are below `BANDS[b]` and at least `BANDS[b + 1]`. Equal masses are
in one band."""
_TOKEN_BITS = 24


class Head(NamedTuple):
    """A row's likeliest tokens, in no order."""

    tokens: I32
    masses: I64
    probabilities: F32
    """Within the nucleus, once it is cut."""


@kernel
def new_head(size: int) -> Head:
    return Head(np.empty(size + 1, np.int32), np.empty(size + 1, np.int64), np.empty(size, np.float32))


def checked(row: F32, size: int) -> F32:
    """A private copy of a model's output, which must be a distribution over `size` tokens."""
    if row.shape != (size,) or row.dtype != np.float32:
        raise ValueError(f"a model must return {size} float32 values, not {row.shape} of {row.dtype}")
    if not (row.min() >= 0 and abs(row.sum(dtype=np.float64) - 1) < 0.01):
        raise ValueError("a model must return probabilities that sum to 1")
    return row.copy()


@lean_kernel
def ban(row: F32, banned: I32) -> None:
    for token in banned:
        row[token] = 0


@lean_kernel
def total_mass(row: F32) -> int:
    total = 0
    for at in range(len(row)):
        total += mass_of(code_of(row[at]))
    return total


@lean_kernel
def needed_mass(total: int, top_p: int) -> int:
    return max((total * top_p + UNIT - 1) // UNIT, 1)


@lean_kernel
def collect(head: Head, count: int, row: F32, tokens: I32, band: int) -> int:
    """Add those of `tokens` whose probability in `row` is in the band. Returns the new count."""
    bits, low, high, whole = row.view(np.int32), BANDS[band + 1], BANDS[band], len(row) - len(row) % LANES
    for first in range(0, len(row), LANES):
        found = lanes_between(bits, first, low, high) if first < whole else 0
        for lane in range(0 if first < whole else len(row) - whole):
            found |= (low <= bits[first + lane] < high) << lane
        while found:
            at, found = np.uint32(first + lowest_bit(found)), found & found - 1
            head.tokens[np.uint32(count)], head.masses[np.uint32(count)] = (
                tokens[at],
                mass_of(code_of(row[at])),
            )
            count += 1
    return count


@lean_kernel
def mass_from(masses: I64, least: int) -> int:
    total = 0
    for at in range(len(masses)):
        total += masses[at] if masses[at] >= least else 0
    return total


@lean_kernel
def _last_mass(masses: I64, needed: int) -> int:
    """The largest mass that, with its equals and all above, makes up `needed`."""
    low, high = 1, WHOLE
    while low < high:
        # Each bound moves on to a mass that occurs, so many equal masses take few steps.
        middle, total, next_up, next_down = (
            min(max(int(np.sqrt(float(low) * high)), low) + 1, high),
            0,
            high,
            low,
        )
        for at in range(len(masses)):
            mass = masses[at]
            total += mass if mass >= middle else 0
            next_up = min(next_up, mass if mass >= middle else high)
            next_down = max(next_down, mass if mass < middle else low)
        low, high = (next_up, high) if total >= needed else (low, next_down)
    return low


@lean_kernel
def _last_tied(tokens: I32, masses: I64, mass: int, ties: int, tied: I32) -> int:
    """The token that is number `ties`, from 1 and by id, among those of exactly that mass."""
    count = last = 0
    for at in range(len(tokens)):
        tied[np.uint32(count)] = tokens[at]
        count += masses[at] == mass
    for bit in range(_TOKEN_BITS - 1, -1, -1):
        below, trial = np.int32(0), np.int32(last + (1 << bit))
        for at in range(count):
            below = np.int32(below + (tied[at] < trial))
        last += int(below < ties) << bit
    return last


@lean_kernel
def cut(head: Head, start: int, count: int, needed: int) -> int:
    """Keep just the nucleus, and return its size. Its last token is in the band from `start` to `count`."""
    tokens, masses, spare = (
        head.tokens[start:count],
        head.masses[start:count],
        head.probabilities.view(np.int32),
    )
    above = mass_from(head.masses[:start], 0)
    last = _last_mass(masses, needed - above)
    larger = mass_from(masses, last + 1)
    ties = (needed - above - larger + last - 1) // last
    splits_ties = mass_from(masses, last) - larger > ties * last
    last_token, size = _last_tied(tokens, masses, last, ties, spare) if splits_ties else 1 << 31, start
    for at in range(len(tokens)):
        token, mass = tokens[at], masses[at]
        head.tokens[np.uint32(size)], head.masses[np.uint32(size)] = token, mass
        size += (mass > last) | (mass == last) & (token <= last_token)
    kept = above + larger + ties * last
    for at in range(size):
        head.probabilities[at] = head.masses[at] / kept
    return size


@lean_kernel
def nucleus(head: Head, row: F32, tokens: I32, top_p: int) -> int:
    """Write the nucleus of a whole row to `head`, and return its size."""
    needed, start, count, mass = needed_mass(total_mass(row), top_p), 0, 0, 0
    for band in range(len(BANDS) - 1):
        start, count = count, collect(head, count, row, tokens, band)
        mass += mass_from(head.masses[start:count], 0)
        if mass >= needed:
            break
    return cut(head, start, count, needed)
