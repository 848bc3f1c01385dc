"""Rule 2: a token's boost falls with the times that the output already has it.

The penalty is a whole number of the noise's own steps, so a boost stays on the grid, and all that holds
for rule 1's scores holds for these. With both penalties at 0 the two rules are the same.
"""

from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import I32
from enbanc.decoding.codes import WHOLE, code_of, entry_mass, entry_token
from enbanc.decoding.noise import STEPS, boost_of, noise_steps
from enbanc.jit import inline_kernel, kernel, lean_kernel

_STEPS_A_NAT, _SHIFT = 378_194, 22
"""Their ratio turns 1/65536 of a natural logarithm into steps."""
_MOST_DROP = 32 * STEPS
_MOST_STEPS = 70 * STEPS
"""These two keep scores within what a cut-off can express on the wire. Noise alone stays under 65 octaves."""


class Penalty(NamedTuple):
    """What bears on one position. The penalties are in units of 1/65536."""

    frequency: int
    presence: int
    output: I32
    """The tokens between the prompt and the position."""


NO_PENALTY = Penalty(0, 0, np.zeros(0, np.int32))


@inline_kernel
def is_penalised(terms: np.void) -> bool:
    """`terms` is any record with the two penalties."""
    return bool(terms["frequency"] | terms["presence"])


@inline_kernel
def rewards(terms: np.void) -> bool:
    """Whether a boost can be above the noise's own, so that bounds drawn from the noise do not hold."""
    return bool(terms["frequency"] < 0 or terms["frequency"] + terms["presence"] < 0)


@kernel
def drop(times: int, frequency: int, presence: int) -> int:
    """The steps that a token loses."""
    steps = ((times * frequency + presence) * _STEPS_A_NAT) >> _SHIFT if times else 0
    return min(max(steps, -_MOST_DROP), _MOST_DROP)


@kernel
def dropped_boost(position_key: int, token: int, heat: int, steps: int) -> float:
    return boost_of(min(noise_steps(position_key, token, heat) - steps, _MOST_STEPS))


@lean_kernel
def times_in(tokens: I32, token: int) -> int:
    times, wanted = np.int32(0), np.int32(token)
    for at in range(len(tokens)):
        times = np.int32(times + np.int32(tokens[at] == wanted))
    return int(times)


@inline_kernel
def penalised_boost(position_key: int, token: int, heat: int, penalty: Penalty) -> float:
    frequency, presence, output = penalty
    steps = drop(times_in(output, token), frequency, presence) if frequency | presence else 0
    return dropped_boost(position_key, token, heat, steps)


@kernel
def penalised_entry(entry: int, steps: int) -> int:
    """The entry with its penalty rounded into its mass. That is good enough for a guess, and for no proof."""
    return entry_token(entry) << 16 | code_of(entry_mass(entry) / WHOLE * boost_of(-steps))


@lean_kernel
def add_times(times: I32, tokens: I32, step: int) -> None:
    """For many look-ups: `times` has a count for each token of the vocabulary."""
    for token in tokens:
        times[token] += step
