"""`exact`: the full blend's token, proven from a few entries of each firm.

A firm's cut-off bounds the score of every token that it left out. So a token's true score is at
least what the lists give it, and at most that plus the weighted cut-offs of the firms that did not
list it. The leader is proven once no other token's upper bound reaches its lower bound.
"""

import numpy as np

from enbanc.decoding.arrays import I64, Records
from enbanc.decoding.blend import EXACT, Blend, first_allowed, leader, tally
from enbanc.decoding.codes import entry_mass, entry_token
from enbanc.decoding.noise import boost
from enbanc.jit import kernel, lean_kernel

UNPROVEN = -1

_MARGIN = 2.0**-32
"""Far more than the rounding error of a float sum over a thousand firms."""


@lean_kernel
def _unheard(units: I64, entries: I64, spans: Records, token: int) -> float:
    """The most that the firms which did not list `token` could add to its score."""
    bound = 0.0
    for firm in range(len(spans)):
        span = spans[firm]
        listed = entries[span["start"] : span["start"] + span["count"]]
        at = np.searchsorted(listed, token << 16)
        if at == len(listed) or entry_token(listed[at]) != token:
            bound += units[firm] * np.float64(span["cutoff"])
    return bound


@lean_kernel
def prove(blend: Blend, entries: I64, spans: Records, position_key: int, heat: int) -> int:
    """The token that the full blend defines, or UNPROVEN. Every firm must have given a list."""
    count, _, _ = tally(blend, entries, spans, EXACT, position_key, heat)
    units, tokens, scores, unlisted = blend.units, blend.tokens, blend.scores, 0.0
    for firm in range(len(spans)):
        unlisted += units[firm] * np.float64(spans[firm]["cutoff"])
    best = leader(tokens, scores, count)
    if best < 0:
        return UNPROVEN if unlisted else first_allowed(blend.banned)
    to_beat = scores[best] - _MARGIN * (scores[best] + unlisted)
    if unlisted >= to_beat:
        return UNPROVEN
    for at in range(count):
        if at != best and scores[at] + unlisted >= to_beat:
            unheard = _unheard(units, entries, spans, tokens[at])
            # A token that no firm left out has its exact score, and the leader already beat it or its id.
            if unheard and scores[at] + unheard >= to_beat:
                return UNPROVEN
    return int(tokens[best])


@kernel
def within(listed: I64, other: I64, cutoff: float, position_key: int, heat: int) -> bool:
    """Whether the entries `listed` fit what another list of the same row, and its cut-off, said."""
    at = 0
    for entry in listed:
        while at < len(other) and entry_token(other[at]) < entry_token(entry):
            at += 1
        if at < len(other) and entry_token(other[at]) == entry_token(entry):
            if other[at] != entry:
                return False
        elif entry_mass(entry) * boost(position_key, entry_token(entry), heat) > cutoff:
            return False
    return True
