"""The n-gram model's probabilities.

    p = (1 - c) * (public + adapted) / 2 + c * cache

`public` is the base. `adapted` is the model's own rows, which back off to all of `public`. `cache`
is the frequency of each token in the prefix. All of it is float32 arithmetic in a fixed order: the
unigram, the rows, and then one addition for each time that the token occurs in the prefix.

A position's tokens are first *named*, and only those are then weighed. A token that is in no row and
no prefix has just `base` times its unigram.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from enbanc.decoding.arrays import F32, I32, Batch, Records
from enbanc.decoding.codes import ulps_to_next_code
from enbanc.decoding.lanes import LANES, lanes_between, lowest_bit
from enbanc.decoding.select import prefix_of
from enbanc.jit import inline_kernel, lean_kernel, prefetch
from enbanc.models.ngram.folder import Arrays
from enbanc.models.ngram.prefix import Counts, cache_share
from enbanc.models.ngram.table import find, home_slot, token_bits, token_type

ROWS = 6
"""A position's rows: the base's and then the model's own, each from the longest context to the shortest."""
TERMS = np.dtype(
    [
        ("contexts", np.int64, ROWS // 2),
        ("starts", np.uint32, ROWS),
        ("sizes", np.uint32, ROWS),
        ("shares", np.float32, ROWS),
        ("base", np.float32),  # the unigram's share
        ("each", np.float32),  # what each occurrence in the prefix adds
    ]
)
_NO_CONTEXT = 0
_FEW_ADDITIONS, _MANTISSA = 24, (1 << 23) - 1
_AHEAD = 4
"""Slots are prefetched this many positions before they are read."""


class Mixture(NamedTuple):
    """The tokens named at one position, in no order, and their probabilities."""

    tokens: I32
    probabilities: F32
    seats: NDArray[Any]
    """By token: 0, or 1 more than its place among the named. Between positions it is all 0."""
    spare: I32


def new_mixture(size: int) -> Mixture:
    tokens, spare = np.zeros((2, size + LANES), np.int32)
    return Mixture(tokens, np.empty(size, np.float32), np.zeros(size, token_type(size)), spare)


@inline_kernel
def context_keys(trunk: I32, branch: I32, banned: I32, eos: int, size: int) -> tuple[int, int, int]:
    """The keys of the last one, two and three tokens. BOS reads as the EOS between two documents."""
    packed, length, bits = 0, min(3, len(trunk) + len(branch)), token_bits(size)
    for back in range(length):
        token = branch[-1 - back] if back < len(branch) else trunk[len(branch) - 1 - back]
        for control in banned:
            token = eos if token == control else token
        packed |= (token & ((1 << bits) - 1)) << bits * back
    one, two, three = 1 << bits, 1 << 2 * bits, 1 << 3 * bits
    return (
        one | packed & (one - 1) if length >= 1 else _NO_CONTEXT,
        two | packed & (two - 1) if length >= 2 else _NO_CONTEXT,
        three | packed if length >= 3 else _NO_CONTEXT,
    )


@inline_kernel
def _note_rows(terms: np.void, first: int, slots: Records, share: np.float32) -> np.float32:
    """Fill in one table's rows, from number `first`. Returns what they leave of `share`."""
    one, two, three = terms["contexts"]
    rows, left = (slots[find(slots, one)], slots[find(slots, two)], slots[find(slots, three)]), share
    for order in range(3):
        row, at = rows[2 - order], first + order
        terms["starts"][at], terms["sizes"][at], terms["shares"][at] = row["start"], row["size"], share
        share, left = share * row["backoff"], left * rows[order]["backoff"]
    return left


@lean_kernel
def find_terms(arrays: Arrays, batch: Batch, banned: I32, eos: int, found: Records) -> None:
    """The `TERMS` of every position."""
    size = len(arrays.unigram)
    for index in range(len(found) + _AHEAD):
        if index < len(found):
            (trunk, branch), contexts = prefix_of(batch, index), found[index]["contexts"]
            contexts[0], contexts[1], contexts[2] = context_keys(trunk, branch, banned, eos, size)
            for context in contexts:
                for slots in arrays.public_slots, arrays.own_slots:
                    prefetch(slots, home_slot(context, len(slots)))
                    prefetch(slots, home_slot(context, len(slots)) + 3)
        if index >= _AHEAD:
            terms, ask = found[index - _AHEAD], batch.asks[index - _AHEAD]
            cached = max(ask["trunk_size"] + ask["branch_size"] - 1, 0)  # The first token is BOS.
            terms["each"] = cache_share(cached)
            half = (np.float32(1) - terms["each"] * np.float32(cached)) * np.float32(0.5)
            public_share = half + _note_rows(terms, ROWS // 2, arrays.own_slots, half)
            terms["base"] = _note_rows(terms, 0, arrays.public_slots, public_share)


@inline_kernel
def row_of(arrays: Arrays, terms: np.void, row: int) -> tuple[Records, np.float32]:
    """A row's entries and its share. The entries count no reference, so only lean kernels may call this."""
    entries, start = arrays.public_entries if row < ROWS // 2 else arrays.own_entries, terms["starts"][row]
    return entries[start : start + terms["sizes"][row]], terms["shares"][row]


@inline_kernel
def name(out: Mixture, count: int, token: int) -> int:
    """Returns the new count. It has no branch, since whether a token is new is as good as random."""
    seat = out.seats[np.uint32(token)]
    out.tokens[np.uint32(count)], out.seats[np.uint32(token)] = token, seat if seat else count + 1
    return count + int(seat == 0)


@inline_kernel
def name_row(out: Mixture, count: int, entries: Records) -> int:
    for at in range(len(entries)):
        count = name(out, count, entries[at]["token"])
    return count


@lean_kernel
def name_all(out: Mixture, arrays: Arrays, terms: np.void, counts: Counts) -> int:
    """Name every token of the rows and the prefix. Returns how many they are."""
    count = name_row(out, 0, counts.entries[1 : counts.size[0]])
    for row in range(ROWS):
        count = name_row(out, count, row_of(arrays, terms, row)[0])
    return count


@inline_kernel
def _add_row(out: Mixture, entries: Records, share: np.float32, all_named: bool) -> None:
    probabilities, seats, named, count = out.probabilities, out.seats, out.spare, 0
    if all_named:
        for at in range(len(entries)):
            probabilities[np.uint32(seats[entries[at]["token"]] - 1)] += share * entries[at]["share"]
        return
    for at in range(len(entries)):
        named[np.uint32(count)] = at
        count += seats[entries[at]["token"]] != 0
    for at in range(count):
        entry = entries[np.uint32(named[at])]
        probabilities[np.uint32(seats[entry["token"]] - 1)] += share * entry["share"]


@inline_kernel
def add_repeatedly(total: np.float32, each: np.float32, times: int) -> np.float32:
    """The very bits that adding `each` so many `times` gives. Neither number is negative.

    Between two powers of 2, every addition after the first adds the same number of ulps, even in a tie.
    """
    while times > _FEW_ADDITIONS:
        first = total + each
        second = first + each
        total, times = second + each, times - 3
        bits, top = int(np.float32(total).view(np.int32)), int(np.float32(first).view(np.int32)) | _MANTISSA
        if bits <= top:
            ulps = bits - int(np.float32(second).view(np.int32))
            skipped = min(times, (top - bits) // max(ulps, 1))
            total, times = np.int32(bits + skipped * ulps).view(np.float32), times - skipped
    for _ in range(times):
        total += each
    return total


@inline_kernel
def _add_cache(probabilities: F32, times: I32, each: np.float32, exact: bool) -> None:
    """Add `each` to every probability that many `times`. Unless `exact`, only the sums' codes are right.

    An addition rounds by at most half an ulp, so one product will do unless it ends near another code.
    """
    for at in range(len(probabilities)):
        before, count = probabilities[at], times[at]
        after = before + each * np.float32(count)
        doubtful = exact | (np.int32(ulps_to_next_code(after)) <= np.int32(count + 2))
        probabilities[at], times[at] = before if doubtful else after, count if doubtful else np.int32(0)
    times[len(probabilities) : len(probabilities) + LANES] = 0
    for first in range(0, len(probabilities), LANES):
        lanes = lanes_between(times, first, 1, 1 << 31)
        while lanes:
            at, lanes = first + lowest_bit(lanes), lanes & lanes - 1
            probabilities[at] = add_repeatedly(probabilities[at], each, times[at])


@inline_kernel
def weigh(
    out: Mixture,
    count: int,
    arrays: Arrays,
    terms: np.void,
    counts: Counts,
    banned: I32,
    longest_named: int,
    exact: bool,
) -> None:
    """Give the named tokens their probabilities. Rows up to the size `longest_named` are wholly named."""
    tokens, probabilities, base = out.tokens, out.probabilities, terms["base"]
    for at in range(count):
        probabilities[at] = base * arrays.unigram[np.uint32(tokens[at])]
    for row in range(ROWS):
        entries, share = row_of(arrays, terms, row)
        _add_row(out, entries, share, len(entries) <= longest_named)
    for at in range(count):
        out.spare[at] = np.int32(counts.entries[counts.places[np.uint32(tokens[at])]]["share"])
    _add_cache(probabilities[:count], out.spare, terms["each"], exact)
    for control in banned:
        if out.seats[control]:
            probabilities[out.seats[control] - 1] = 0


@inline_kernel
def unname(out: Mixture, count: int) -> None:
    for at in range(count):
        out.seats[np.uint32(out.tokens[at])] = 0


@lean_kernel
def spread(row: F32, mixture: Mixture, count: int, unigram: F32, base: np.float32) -> None:
    """Write out every token's probability, after `name_all`."""
    for token in range(len(row)):
        row[token] = base * unigram[token]
    for at in range(count):
        row[np.uint32(mixture.tokens[at])] = mixture.probabilities[at]
