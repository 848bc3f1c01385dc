"""A distilled drafter's rows in memory, and the way to those of a prefix."""

from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F32, I32, I64, U8, U16, Batch, Records
from enbanc.decoding.lanes import LANES
from enbanc.decoding.select import prefix_of
from enbanc.jit import lean_kernel, prefetch
from enbanc.models.distilled.count import LENGTHS, TOKEN_BITS
from enbanc.models.distilled.folder import PROBABILITIES, Rows, context_hash

ORDERS = len(LENGTHS) + 1
"""A prefix has a row for each length of context, from 0."""
_ROW = np.dtype([("start", np.uint32), ("mark", np.uint16), ("size", np.uint16), ("backoff", np.float32)])


class RowIndex(NamedTuple):
    firsts: I32
    """The first row of each bucket."""
    rows: Records
    """The last is empty, and stands for every unseen context."""
    tokens: U16
    codes: U8
    unigram: F32
    """The row of the empty context, by token."""


def new_index(stored: Rows) -> RowIndex:
    rows = np.zeros(len(stored.marks) + 1, _ROW)
    rows["start"][1:], rows["size"][:-1] = np.cumsum(stored.sizes), stored.sizes
    rows["mark"][:-1], rows["backoff"] = stored.marks, np.append(PROBABILITIES[stored.backoffs], 1)
    firsts = np.append(0, np.cumsum(stored.buckets, dtype=np.int64)).astype(np.int32)
    tokens, codes = np.pad(stored.tokens, (0, LANES)), np.pad(stored.codes, (0, LANES))
    table = RowIndex(firsts, rows, tokens, codes, np.zeros(1 << TOKEN_BITS, np.float32))
    listed = entries_of(table, _row_of(table, context_hash(0, 0)))
    table.unigram[tokens[listed]] = PROBABILITIES[codes[listed]]
    return table


def entries_of(table: RowIndex, row: int) -> slice:
    start = int(table.rows[row]["start"])
    return slice(start, start + int(table.rows[row]["size"]))


@lean_kernel
def _hash_contexts(trunk: I32, branch: I32, hashes: I64) -> None:
    """A prefix that is too short repeats its first token."""
    context = token = 0
    for length in range(ORDERS):
        hashes[length] = context_hash(context, length)
        if length < len(branch):
            token = branch[len(branch) - 1 - length]
        elif length < len(branch) + len(trunk):
            token = trunk[len(branch) + len(trunk) - 1 - length]
        context = context << TOKEN_BITS | token


@lean_kernel
def _row_of(table: RowIndex, hashed: int) -> int:
    found = len(table.rows) - 1
    for row in range(table.firsts[hashed >> 16], table.firsts[(hashed >> 16) + 1]):
        found = row if table.rows[row]["mark"] == hashed & 0xFFFF else found
    return found


@lean_kernel
def find_rows(table: RowIndex, batch: Batch, rows: I64) -> None:
    """Write `ORDERS` rows for each position. It goes a step at a time, so that waits for memory overlap."""
    for index in range(len(batch.asks)):
        trunk, branch = prefix_of(batch, index)
        _hash_contexts(trunk, branch, rows[index * ORDERS :])
    for hashed in rows:
        prefetch(table.rows, table.firsts[hashed >> 16])
        prefetch(table.rows, table.firsts[(hashed >> 16) + 1] - 1)
    for at in range(len(rows)):
        rows[at] = _row_of(table, rows[at])
        prefetch(table.tokens, table.rows[rows[at]]["start"])
        prefetch(table.codes, table.rows[rows[at]]["start"])
