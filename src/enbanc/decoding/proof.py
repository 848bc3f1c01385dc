"""`exact`: the full blend's token, proven from a few entries of each firm.

A firm's cut-off bounds the score of every token that it left out. So a token's true score is at
least what the lists give it, and at most that plus the weighted cut-offs of the firms that did not
list it. The leader is proven once no other token's upper bound reaches its lower bound.
A coarse list rounds its masses down, so the upper bound also counts what that may have taken off.
A penalty is a part of the boost, which all firms share, so it changes nothing in this.

The same argument proves a plain session's token if each firm first rebuilds its own row from its top K.
`terms` below is a record of a session's terms, and the spans then also hold each firm's `missing` mass,
and the `level` of its list.
"""

import numpy as np

from enbanc.decoding.arrays import I32, I64, Lists, Records
from enbanc.decoding.blend import EXACT, Blend, first_allowed, leader, rebuilding, rebuilt_mass, tally
from enbanc.decoding.coarse import COARSE, DROPPED, WIDEST
from enbanc.decoding.codes import MAX_CODE, WHOLE, entry_mass, entry_token
from enbanc.decoding.noise import mix
from enbanc.decoding.penalties import Penalty, penalised_boost
from enbanc.jit import lean_kernel

UNPROVEN = -1

_MARGIN = 2.0**-32
"""Far more than the rounding error of a float sum over a thousand firms."""


@lean_kernel
def _entry_for(entries: I64, span: np.void, token: int) -> int:
    """A firm's entry for `token`, or -1 if it did not list it."""
    listed = entries[span["start"] : span["start"] + span["count"]]
    at = np.searchsorted(listed, token << 16)
    return int(listed[at]) if at < len(listed) and entry_token(listed[at]) == token else -1


@lean_kernel
def _unheard(units: I64, entries: I64, spans: Records, token: int) -> float:
    """The most that the firms which did not list `token` could add to its score."""
    bound = 0.0
    for firm in range(len(spans)):
        if _entry_for(entries, spans[firm], token) < 0:
            bound += units[firm] * np.float64(spans[firm]["cutoff"])
    return bound


@lean_kernel
def _rounded_off(units: I64, entries: I64, spans: Records, token: int) -> int:
    """The most weighted mass that coarse lists could have dropped from their entries for `token`."""
    bound = 0
    for firm in range(len(spans)):
        entry = _entry_for(entries, spans[firm], token)
        if spans[firm]["level"] == COARSE and entry >= 0:
            bound += units[firm] * (entry_mass(entry | DROPPED) - entry_mass(entry))
    return bound


@lean_kernel
def _lower_bounds(
    blend: Blend, entries: I64, spans: Records, terms: np.void, position: int, penalty: Penalty
) -> int:
    """Put every listed token, and the score that the lists give it, into `blend`. Returns their number."""
    key, heat = mix(terms["key"], position), terms["heat"]
    count, _, _ = tally(blend, entries, spans, EXACT, key, heat, penalty)
    if terms["rebuild"] != EXACT:
        unlisted = len(blend.seat) - len(blend.banned) - terms["top_k"]
        for at in range(count):
            total = 0
            for firm in range(len(spans)):
                entry = _entry_for(entries, spans[firm], blend.tokens[at])
                if entry >= 0:
                    scale, fill = rebuilding(terms["rebuild"], spans[firm]["missing"], unlisted)
                    total += blend.units[firm] * rebuilt_mass(entry, scale, fill)
            blend.scores[at] = total * penalised_boost(key, blend.tokens[at], heat, penalty)
    return count


@lean_kernel
def prove(blend: Blend, entries: I64, spans: Records, terms: np.void, position: int, penalty: Penalty) -> int:
    """The token that the whole rows define, or UNPROVEN. Every firm must have given a list."""
    count = _lower_bounds(blend, entries, spans, terms, position, penalty)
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
        if at != best and scores[at] * WIDEST + unlisted >= to_beat:
            unheard = _unheard(units, entries, spans, tokens[at])
            boost = penalised_boost(mix(terms["key"], position), tokens[at], terms["heat"], penalty)
            unheard += _rounded_off(units, entries, spans, tokens[at]) * boost
            # A token that every firm gave in full has its exact score, and the leader beat it or its id.
            if unheard and scores[at] + unheard >= to_beat:
                return UNPROVEN
    return int(tokens[best])


@lean_kernel
def contenders(
    blend: Blend, entries: I64, spans: Records, terms: np.void, position: int, penalty: Penalty, found: I64
) -> None:
    """Start `found` with the listed tokens that could win and that a firm left out, best bound first."""
    count = _lower_bounds(blend, entries, spans, terms, position, penalty)
    tokens, bounds, to_beat = blend.tokens, blend.scores, 0.0
    for at in range(count):
        unheard = _unheard(blend.units, entries, spans, tokens[at])
        to_beat = max(to_beat, bounds[at])
        bounds[at] = bounds[at] + unheard if unheard else -1
    for rank in range(min(len(found), count)):
        best = leader(tokens, bounds, count)
        if bounds[best] < to_beat * (1 - 2 * _MARGIN):
            break
        found[rank], bounds[best] = tokens[best], -1


@lean_kernel
def well_formed(lists: Lists, size: int, banned: I32) -> bool:
    """Whether each list names only allowed tokens, with no more than all the probability."""
    entries, wrong = lists.entries[lists.ends[0] : lists.ends[-1]], False
    for at in range(len(entries)):  # These loops have no branch, so they are vectorised.
        wrong |= (entry_token(entries[at]) >= size) | (entries[at] & 0xFFFF > MAX_CODE)
    for control in banned:
        for at in range(len(entries)):
            wrong |= entry_token(entries[at]) == control
    for index in range(len(lists.cutoffs)):
        total = 0
        for at in range(np.uint64(lists.ends[index]), np.uint64(lists.ends[index + 1])):
            total += entry_mass(lists.entries[at])
        wrong |= total > WHOLE + WHOLE // 64 or not 0 <= lists.cutoffs[index] < np.inf
    return not wrong


@lean_kernel
def within(
    listed: I64, other: I64, cutoff: float, ignored: int, position_key: int, heat: int, penalty: Penalty
) -> bool:
    """Whether the entries `listed` fit what another list of the same row, and its cut-off, said.

    The `ignored` bits of their codes may differ.
    """
    at = 0
    for entry in listed:
        while at < len(other) and entry_token(other[at]) < entry_token(entry):
            at += 1
        if at < len(other) and entry_token(other[at]) == entry_token(entry):
            if (other[at] ^ entry) & ~ignored:
                return False
        elif entry_mass(entry) * penalised_boost(position_key, entry_token(entry), heat, penalty) > cutoff:
            return False
    return True
