"""Attention over a session's pages of keys and values.

A page holds PAGE slots. In it, each head of each layer has its keys as one panel (a column for each slot),
and then its values as panels (a line for each slot), so both products read the page as it is.
"""

import numpy as np

from enbanc.decoding.arrays import I64
from enbanc.jit import lean_kernel
from enbanc.models.hf.maths import softmax
from enbanc.models.hf.matmul import PANEL, multiply
from enbanc.models.hf.native import FLOAT, copy, floats, integers

PAGE = PANEL
QUERIES = 24
"""How many share one sweep over the keys."""

ROW = np.dtype(
    [
        ("token", np.int64),
        ("position", np.int64),
        ("slot", np.int64),
        ("pages", np.int64),  # the address of the table of its cache's pages
        ("trunk", np.int64),  # how many slots of that cache every path has
        ("parents", np.int64),  # the address of the parents of the slots after those
    ]
)
"""One token of a forward pass."""


@lean_kernel
def head_floats(key_size: int, value_size: int) -> int:
    """What one head takes of a page."""
    return (key_size + -(-value_size // PANEL) * PANEL) * PAGE


@lean_kernel
def _head_at(pages: int, page: int, layer: I64, head: int) -> int:
    return int(integers(pages, page + 1)[page] + (layer[4] + head * head_floats(layer[2], layer[3])) * FLOAT)


@lean_kernel
def exchange(pages: int, slot: int, layer: I64, keys: int, values: int, inwards: bool) -> None:
    """Copy a slot's keys and values, each by head and dimension at these addresses, into its page or out."""
    _, heads, key_size, value_size, _ = layer
    for head in range(heads):
        start = _head_at(pages, slot // PAGE, layer, head)
        inside = floats(start + slot % PAGE * FLOAT, key_size * PAGE)
        outside = floats(keys + head * key_size * FLOAT, key_size)
        for at in range(key_size):
            if inwards:
                inside[at * PAGE] = outside[at]
            else:
                outside[at] = inside[at * PAGE]
        for at in range(0, value_size, PANEL):
            line = start + ((key_size + at) * PAGE + slot % PAGE * PANEL) * FLOAT
            other = values + (head * value_size + at) * FLOAT
            copy(other if inwards else line, line if inwards else other, min(PANEL, value_size - at))


@lean_kernel
def exchange_states(pages: int, slots: I64, layers: I64, states: int, inwards: bool) -> None:
    """The same for all layers. At `states` is a row for each slot: each layer's keys, then its values."""
    width = 0
    for layer in layers:
        width += layer[1] * (layer[2] + layer[3]) * FLOAT
    for layer in layers:
        values = states + layer[1] * layer[2] * FLOAT
        for row, slot in enumerate(slots):
            exchange(pages, slot, layer, states + row * width, values + row * width, inwards)
        states = values + layer[1] * layer[3] * FLOAT


@lean_kernel
def _weigh(scores: int, seen: int, row: np.void) -> None:
    """Turn scores into weights. Slots off the row's path get 0, and adding exact zeros changes no sum."""
    weights, slot, trunk = floats(scores, seen), row["slot"], row["trunk"]
    for other in range(seen - 1, min(slot, trunk - 1), -1):
        if other == slot:
            slot = integers(row["parents"], seen)[slot - trunk]
        else:
            weights[other] = -np.inf
    softmax(weights)


@lean_kernel
def attend(
    rows: np.ndarray, chosen: I64, layer: I64, shared: int, queries: I64, out: I64, scratch: int
) -> None:
    """Attend from the `chosen` rows, which are of one cache and in order of slot, through one shared head.

    `queries` and `out` each give an address and the bytes from row to row.
    """
    heads, shared_heads, key_size, value_size, _ = layer
    group = heads // shared_heads
    count, pages, seen = len(chosen) * group, rows[chosen[0]]["pages"], rows[chosen[-1]]["slot"] + 1
    # Scratch space: two tables of addresses, then for each query its mixed values and its scores.
    lefts, outs = integers(scratch, count), integers(scratch + 8 * count, count)
    mixed_bytes = -(-value_size // PANEL) * PANEL * FLOAT
    first = -(-(scratch + 16 * count) // 64) * 64
    stride = (mixed_bytes + -(-seen // PAGE) * PAGE * FLOAT) | 64  # an odd number of cache lines
    for query in range(count):
        head = shared * group + query % group
        lefts[query] = queries[0] + chosen[query // group] * queries[1] + head * key_size * FLOAT
        outs[query] = first + query * stride
    table = scratch + 8 * count
    last, values = (seen - 1) // PAGE, key_size * PAGE * FLOAT
    for page in range(last + 1):
        # Pages lie anywhere, so the processor cannot guess the next one.
        keys, scores = _head_at(pages, page, layer, shared), mixed_bytes + page * PAGE * FLOAT
        ahead = _head_at(pages, min(page + 1, last), layer, shared) - keys
        multiply(scratch, 0, table, scores, count, keys, ahead, key_size, False, False)
    for query in range(count):
        _weigh(outs[query] + mixed_bytes, seen, rows[chosen[query // group]])
    for page in range(last + 1):
        keys, weights = _head_at(pages, page, layer, shared), mixed_bytes + page * PAGE * FLOAT
        ahead, depth = (
            _head_at(pages, min(page + 1, last), layer, shared) - keys,
            min(PAGE, seen - page * PAGE),
        )
        for at in range(0, value_size * FLOAT, PANEL * FLOAT):
            multiply(
                table, weights, table, at, count, keys + values + at * PAGE, ahead, depth, False, page > 0
            )
    for query in range(count):
        head = shared * group + query % group
        copy(outs[query], out[0] + chosen[query // group] * out[1] + head * value_size * FLOAT, value_size)
