"""Rule 4 under a constraint: what a firm does to its own row, given the tokens that are allowed.

No step gives the row more mass than the allowed tokens had. If one did, a firm that finds all of them
absurd would have as much say as one that expects them.
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F32, F64, I32, U8, Batch, Lists, Records
from enbanc.decoding.blend import EXACT, RENORMALIZE
from enbanc.decoding.codes import UNIT, WHOLE, code_of, entry_token, mass_of
from enbanc.decoding.nucleus import checked, nucleus, total_mass
from enbanc.decoding.select import (
    Scratch,
    count_output,
    new_lists,
    new_scratch,
    nth_largest,
    select_among,
    select_position,
)
from enbanc.jit import inline_kernel, lean_kernel

_RULE = np.dtype([(name, np.int64) for name in ("start", "count", "rebuild", "top_k")])
"""Where a set's bits start and how many are set; and any plain reconstruction, with its K."""


class TokenSet:
    __slots__ = "bits", "count", "lowest"

    def __init__(self, tokens: I32, size: int) -> None:
        flags = np.zeros(size, np.bool_)
        flags[tokens] = True
        self.bits: U8 = np.packbits(flags, bitorder="little")
        self.count, self.lowest = len(tokens), int(tokens.min(initial=size))


class Allowed(NamedTuple):
    """The sets of tokens of one pass. An ask's `allowed` is the number of its rule, or 0 for none."""

    rules: Records
    bits: U8

    @staticmethod
    def of(rules: Sequence[tuple[TokenSet, int, int]]) -> "Allowed":
        """They are numbered from 1. Each has a set, a reconstruction and its K."""
        rows, start = [(0, 0, EXACT, 0)], 0
        for tokens, rebuild, top_k in rules:
            rows.append((start, tokens.count, rebuild, top_k))
            start += len(tokens.bits)
        bits = np.concatenate([np.zeros(0, np.uint8), *(tokens.bits for tokens, _, _ in rules)])
        return Allowed(np.array(rows, _RULE), bits)


UNGUIDED = Allowed.of([])


@inline_kernel
def has(bits: U8, token: int) -> bool:
    return bool(bits[token >> 3] >> (token & 7) & 1)


@inline_kernel
def leave_empty(lists: Lists, index: int) -> None:
    """The list for a position with one allowed token, of which a firm need disclose nothing."""
    lists.ends[index + 1], lists.cutoffs[index] = lists.ends[index], 0


@lean_kernel
def _forbid(row: F32, bits: U8) -> None:
    for byte in range((len(row) + 7) // 8):
        if bits[byte] != 0xFF:
            for token in range(8 * byte, min(8 * byte + 8, len(row))):
                row[token] *= bits[byte] >> (token & 7) & 1


@lean_kernel
def _keep_nucleus(row: F32, top_p: int, scratch: Scratch) -> None:
    total, head = total_mass(row), scratch.head
    size = nucleus(head, row, scratch.every_token, top_p) if total else 0
    kept, row[:] = head.masses[:size].sum(), 0
    for at in range(size):
        row[head.tokens[at]] = head.masses[at] / kept * (total / WHOLE)


@lean_kernel
def _rebuild(row: F32, bits: U8, rule: np.void, masses: F64) -> None:
    count, total, k = 0, 0, rule["top_k"]
    for token in range(len(row)):
        mass = mass_of(code_of(row[token]))
        if mass:
            masses[count], count, total = mass, count + 1, total + mass
    if count <= k:
        return
    least, kept, ties = nth_largest(masses, count, k), 0, k
    for at in range(count):
        kept, ties = kept + int(masses[at]) * (masses[at] > least), ties - (masses[at] > least)
    kept += ties * int(least)
    for token in range(len(row)):
        mass = mass_of(code_of(row[token]))
        ties -= mass == least
        if mass > least or (mass == least and ties >= 0):
            if rule["rebuild"] == RENORMALIZE:
                row[token] = mass / kept * (total / WHOLE)
        elif rule["rebuild"] == RENORMALIZE or not has(bits, token):
            row[token] = 0
        else:
            row[token] = (total - kept) / (rule["count"] - k) / WHOLE


@lean_kernel
def restrict(row: F32, allowed: Allowed, number: int, top_p: int, scratch: Scratch) -> None:
    """Make a model's row the one that is blended, under that rule."""
    rule = allowed.rules[number]
    bits = allowed.bits[rule["start"] :]
    _forbid(row, bits)
    if top_p < UNIT:
        _keep_nucleus(row, top_p, scratch)
    if rule["rebuild"] != EXACT:
        _rebuild(row, bits, rule, scratch.spare)


@lean_kernel
def _select(
    row: F32, batch: Batch, banned: I32, allowed: Allowed, scratch: Scratch, lists: Lists, index: int
) -> None:
    ask = batch.asks[index]
    if not ask["allowed"]:
        select_position(row, batch, banned, scratch, lists, index)
    elif allowed.rules[ask["allowed"]]["count"] <= 1:
        leave_empty(lists, index)
    else:
        restrict(row, allowed, ask["allowed"], ask["top_p"], scratch)
        count_output(batch, index, scratch.times, 1)
        select_among(row, scratch.every_token, ask, scratch, lists, index)
        count_output(batch, index, scratch.times, -1)


@lean_kernel
def lists_forbidden(lists: Lists, asks: Records, allowed: Allowed) -> bool:
    """The lists must be well formed."""
    for index, ask in enumerate(asks):
        bits = allowed.bits[allowed.rules[ask["allowed"]]["start"] :]
        for at in range(lists.ends[index], lists.ends[index + 1] if ask["allowed"] else 0):
            if not has(bits, entry_token(lists.entries[at])):
                return True
    return False


def select_allowed_rows(rows: Iterable[F32], batch: Batch, banned: I32, allowed: Allowed, size: int) -> Lists:
    lists, scratch = new_lists(batch.asks, size), new_scratch(size)
    for index, row in zip(range(len(batch.asks)), rows, strict=True):
        _select(checked(row, size), batch, banned, allowed, scratch, lists, index)
    return lists
