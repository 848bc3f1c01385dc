"""The n-gram model's probabilities.

    p = (1 - c) * (public + adapted) / 2 + c * cache

`public` is the base. `adapted` is the model's own rows, which back off to all of `public`. `cache`
is the frequency of each token in the prefix. All of it is float32 arithmetic in a fixed order: the
unigram, the rows, and then one addition for each time that the token occurs in the prefix.

A token that no row and no prefix names has just `base` times its unigram, so it is left implicit.
"""

from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F32, I32, U16, Records
from enbanc.decoding.codes import ulps_to_next_code
from enbanc.decoding.lanes import LANES, lanes_between, lowest_bit
from enbanc.jit import lean_kernel
from enbanc.models.ngram.folder import Arrays
from enbanc.models.ngram.prefix import Counts, cache_share, count_branch
from enbanc.models.ngram.table import MAX_VOCABULARY, TOKEN_BITS, find

_NO_CONTEXT = 0
UNNAMED = -1


class Mixture(NamedTuple):
    """The tokens named at one position, in no order, and their probabilities."""

    tokens: I32
    probabilities: F32
    times: I32
    """Working memory, by place."""
    sums: F32
    """Working memory, by token. Between positions it is all `UNNAMED`."""


def new_mixture(size: int) -> Mixture:
    return Mixture(
        np.empty(size + 1, np.int32),
        np.empty(size, np.float32),
        np.zeros(size + LANES, np.int32),
        np.full(size, UNNAMED, np.float32),
    )


@lean_kernel
def context_keys(trunk: I32, branch: I32, banned: I32, eos: int) -> tuple[int, int, int]:
    """The keys of the last one, two and three tokens. BOS reads as the EOS between two documents."""
    packed, length = 0, min(3, len(trunk) + len(branch))
    for back in range(length):
        token = branch[-1 - back] if back < len(branch) else trunk[len(branch) - 1 - back]
        for control in banned:
            token = eos if token == control else token
        packed |= (token & (MAX_VOCABULARY - 1)) << TOKEN_BITS * back
    one, two, three = 1 << TOKEN_BITS, 1 << 2 * TOKEN_BITS, 1 << 3 * TOKEN_BITS
    return (
        one | packed & (one - 1) if length >= 1 else _NO_CONTEXT,
        two | packed & (two - 1) if length >= 2 else _NO_CONTEXT,
        three | packed if length >= 3 else _NO_CONTEXT,
    )


@lean_kernel
def _rows(slots: Records, contexts: tuple[int, int, int]) -> tuple[np.void, np.void, np.void]:
    one, two, three = contexts
    return slots[find(slots, one)], slots[find(slots, two)], slots[find(slots, three)]


@lean_kernel
def _left_over(rows: tuple[np.void, np.void, np.void], share: np.float32) -> np.float32:
    for row in rows:
        share *= row["backoff"]
    return share


@lean_kernel
def _add(out: Mixture, count: int, unigram: F32, base: np.float32, token: int, amount: np.float32) -> int:
    """Returns the new count. It has no branch, since whether a token is new is as good as random."""
    at = np.uint32(token)
    before = out.sums[at]
    out.tokens[np.uint32(count)], out.sums[at] = token, max(before, base * unigram[at]) + amount
    return count + int(before < 0)


@lean_kernel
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
            total = probabilities[at]
            for _ in range(times[at]):
                total += each
            probabilities[at] = total


@lean_kernel
def fill(
    out: Mixture,
    arrays: Arrays,
    counts: Counts,
    prefix: tuple[I32, I32],
    also: U16,
    controls: tuple[I32, int],
    exact: bool,
) -> tuple[int, np.float32]:
    """Name the tokens of the rows, of the branch and of `also`. Returns how many they are, and `base`.

    `prefix` is the trunk, which `counts` must hold, and the branch. `controls` is the banned tokens and EOS.
    """
    (trunk, branch), (banned, eos) = prefix, controls
    contexts = context_keys(trunk, branch, banned, eos)
    public, own = _rows(arrays.public_slots, contexts), _rows(arrays.own_slots, contexts)
    # The first token is BOS, and is not cached.
    cached, branch = max(len(trunk) + len(branch) - 1, 0), branch if len(trunk) else branch[1:]
    each = cache_share(cached)
    half = (np.float32(1) - each * np.float32(cached)) * np.float32(0.5)
    public_share = half + _left_over(own, half)
    unigram, base, count = arrays.unigram, _left_over(public, public_share), 0
    for control in banned:
        count = _add(out, count, unigram, base, control, np.float32(0))
    controlled = count
    for entries, rows, share in (
        (arrays.public_entries, public, public_share),
        (arrays.own_entries, own, half),
    ):
        for row in rows[::-1]:
            seen = entries[row["start"] : row["start"] + row["size"]]
            for at in range(len(seen)):
                count = _add(out, count, unigram, base, seen[at]["token"], share * seen[at]["share"])
            share *= row["backoff"]
    for token in branch:
        if np.uint32(token) < len(unigram):
            count = _add(out, count, unigram, base, token, np.float32(0))
    for at in range(len(also)):
        count = _add(out, count, unigram, base, also[at], np.float32(0))
    count_branch(counts, branch, 1)
    for at in range(count):
        named = np.uint32(out.tokens[at])
        out.probabilities[at], out.times[at] = out.sums[named], counts.by_token[named]
        out.sums[named] = UNNAMED
    _add_cache(out.probabilities[:count], out.times, each, exact)
    count_branch(counts, branch, -1)
    out.probabilities[:controlled] = 0
    return count, base


@lean_kernel
def spread(row: F32, mixture: Mixture, count: int, unigram: F32, base: np.float32) -> None:
    """Write out every token's probability. All of the prefix's tokens must have been named."""
    for token in range(len(row)):
        row[token] = base * unigram[token]
    for at in range(count):
        row[np.uint32(mixture.tokens[at])] = mixture.probabilities[at]
