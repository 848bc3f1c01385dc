"""What a firm does to its own row before anything is ranked: ban control tokens, apply top_p."""

import numpy as np

from enbanc.decoding.arrays import F32, I32
from enbanc.decoding.codes import UNIT, code_of, mass_of
from enbanc.jit import lean_kernel


def checked(row: F32, size: int) -> F32:
    """A private copy of a model's output, which must be a distribution over `size` tokens."""
    if row.shape != (size,) or row.dtype != np.float32:
        raise ValueError(f"a model must return {size} float32 values, not {row.shape} of {row.dtype}")
    if not (row.min() >= 0 and abs(row.sum(dtype=np.float64) - 1) < 0.01):
        raise ValueError("a model must return probabilities that sum to 1")
    return row.copy()


@lean_kernel
def _mass_from(row: F32, least: int) -> int:
    total = 0
    for token in range(len(row)):
        mass = mass_of(code_of(row[token]))
        total += mass if mass >= least else 0
    return total


@lean_kernel
def restrict(row: F32, banned: I32, top_p: int) -> None:
    for token in banned:
        row[token] = 0
    if top_p >= UNIT:
        return
    needed = max((_mass_from(row, 0) * top_p + UNIT - 1) // UNIT, 1)
    # Bisect for the mass of the last token kept. Masses are monotonic in codes.
    low, high = 0, code_of(1.0)
    while low < high:
        middle = (low + high + 1) // 2
        if _mass_from(row, mass_of(middle)) >= needed:
            low = middle
        else:
            high = middle - 1
    last = max(mass_of(low), 1)
    above = _mass_from(row, last + 1)
    ties = (needed - above + last - 1) // last
    kept = above + ties * last
    for token in range(len(row)):
        mass = mass_of(code_of(row[token]))
        if mass == last:
            ties -= 1
        row[token] = mass / kept if mass > last or (mass == last and ties >= 0) else 0
