"""Attention over a session's pages of keys and values.

A page holds PAGE slots. In it, each head of each layer has its keys as one panel (a column for each slot),
and then its values as panels (a line for each slot), so both products read the page as it is.
Its elements are `width` bytes each: float16, or float32 under the fingerprints of enbanc 0.3 and before.
"""

import numpy as np
from numpy.typing import NDArray

from enbanc.decoding.arrays import F32, I64
from enbanc.jit import inline_kernel, lean_kernel
from enbanc.models.hf.half import HALF, LARGEST, SQUARE, copy_square, narrowed, transpose_square
from enbanc.models.hf.maths import TANH, apply, softmax
from enbanc.models.hf.matmul import FLOAT16, FLOAT32, PANEL, multiply
from enbanc.models.hf.native import FLOAT, copy, floats, halves, integers, words

PAGE = PANEL
QUERIES = 24
"""How many share one sweep over the keys."""

Elements = NDArray[np.uint16 | np.uint32]
"""The bits of keys or values."""

ROW = np.dtype(
    [
        ("token", np.int64),
        ("position", np.int64),
        ("slot", np.int64),
        ("pages", np.int64),  # the address of the table of its cache's pages
        ("trunk", np.int64),  # how many slots of that cache every path has
        ("parents", np.int64),  # the address of the parents of the slots after those
        ("width", np.int64),  # of that cache's elements
        ("long", np.int64),  # whether that cache's text takes LongRoPE's long factors
        ("clipped", np.int64),  # the pass counts its keys and values that are too large for float16
    ]
)
"""One token of a forward pass."""


@lean_kernel
def head_elements(key_size: int, value_size: int) -> int:
    """What one head takes of a page."""
    return (key_size + -(-value_size // PANEL) * PANEL) * PAGE


@lean_kernel
def _head_at(pages: int, width: int, page: int, layer: I64, head: int) -> int:
    start = layer[4] + head * head_elements(layer[2], layer[3])
    return int(integers(pages, page + 1)[page] + start * width)


@inline_kernel
def _exchange_head(page: Elements, slot: int, keys: Elements, values: Elements, inwards: bool) -> None:
    for at in range(len(keys)):
        if inwards:
            page[at * PAGE + slot] = keys[at]
        else:
            keys[at] = page[at * PAGE + slot]
    for start in range(0, len(values), PANEL):
        inside, outside = page[(len(keys) + start) * PAGE + slot * PANEL :], values[start : start + PANEL]
        source, target = (outside, inside) if inwards else (inside, outside)
        for at in range(len(outside)):
            target[at] = source[at]


@lean_kernel
def _exchange(pages: int, width: int, slot: int, layer: I64, keys: int, values: int, inwards: bool) -> None:
    """Copy a slot's keys and values, each by head and dimension at these addresses, into its page or out."""
    heads, key_size, value_size = layer[1], layer[2], layer[3]
    size, own = head_elements(key_size, value_size), slot % PAGE
    for head in range(heads):
        page = _head_at(pages, width, slot // PAGE, layer, head)
        key, value = keys + head * key_size * width, values + head * value_size * width
        if width == HALF:
            _exchange_head(halves(page, size), own, halves(key, key_size), halves(value, value_size), inwards)
        else:
            _exchange_head(words(page, size), own, words(key, key_size), words(value, value_size), inwards)


@lean_kernel
def _exchange_page(
    pages: int, page: int, layer: I64, keys: int, values: int, stride: int, inwards: bool
) -> None:
    """The same for all slots of a page of float16, whose keys and values lie `stride` bytes apart."""
    key_size, value_size, line = layer[2], layer[3], PAGE * HALF
    for head in range(layer[1]):
        start = _head_at(pages, HALF, page, layer, head)
        for slot in range(0, PAGE, SQUARE):
            for at in range(0, key_size, SQUARE):
                inside = start + at * line + slot * HALF, line
                outside = keys + slot * stride + (head * key_size + at) * HALF, stride
                transpose_square(outside + inside if inwards else inside + outside)
            for at in range(0, value_size, SQUARE):
                inside = start + (key_size + at - at % PANEL + slot) * line + at % PANEL * HALF, line
                outside = values + slot * stride + (head * value_size + at) * HALF, stride
                copy_square(outside + inside if inwards else inside + outside)


@lean_kernel
def _narrow(row: np.void, source: int, target: int, size: int) -> int:
    wide, narrow, clipped = floats(source, size), halves(target, size), 0
    for at in range(size):
        narrow[at] = narrowed(wide[at])
        clipped += abs(wide[at]) > np.float32(LARGEST)
    row["clipped"] += clipped
    return target


@lean_kernel
def store(row: np.void, layer: I64, keys: int, values: int, scratch: int) -> None:
    """Keep the float32 keys and values at these addresses. Their own token reads them as they are kept."""
    if row["width"] == HALF:
        keys = _narrow(row, keys, scratch, layer[1] * layer[2])
        values = _narrow(row, values, scratch + layer[1] * layer[2] * HALF, layer[1] * layer[3])
    _exchange(row["pages"], row["width"], row["slot"], layer, keys, values, True)


@lean_kernel
def exchange_states(pages: int, width: int, slots: I64, layers: I64, states: int, inwards: bool) -> None:
    """Copy slots in or out. At `states` is a row for each: each layer's keys, then its values."""
    stride = 0
    for layer in layers:
        stride += layer[1] * (layer[2] + layer[3]) * width
    row = 0
    while row < len(slots):
        slot, end = slots[row], row + 1
        while end < len(slots) and slots[end] == slots[end - 1] + 1 and slots[end] % PAGE:
            end += 1
        keys = states + row * stride
        for layer in layers:
            values = keys + layer[1] * layer[2] * width
            if end - row == PAGE and width == HALF and layer[2] % SQUARE == layer[3] % SQUARE == 0:
                _exchange_page(pages, slot // PAGE, layer, keys, values, stride, inwards)
            else:
                for at in range(end - row):
                    _exchange(
                        pages, width, slot + at, layer, keys + at * stride, values + at * stride, inwards
                    )
            keys = values + layer[1] * layer[3] * width
        row = end


@lean_kernel
def _earliest(row: np.void, window: int) -> int:
    """The first position that a row sees. In the trunk, a token's slot is its position."""
    return int(max(row["position"] + 1 - window, 0)) if window else 0


@lean_kernel
def _cap(scores: F32, limit: float) -> None:
    for at in range(len(scores)):
        scores[at] /= limit
    apply(TANH, scores, scores)
    for at in range(len(scores)):
        scores[at] *= limit


@lean_kernel
def _hide(scores: F32, start: int, row: np.void, window: int) -> None:
    """The scores begin at the slot `start`. Those off the row's path or before its window will weigh 0.

    Adding exact zeros changes no sum, so it does not matter how many there are.
    """
    slot, position, trunk, earliest = row["slot"], row["position"], row["trunk"], _earliest(row, window)
    for other in range(start + len(scores) - 1, min(slot, trunk - 1), -1):
        if other == slot and position >= earliest:
            slot, position = integers(row["parents"], slot + 1)[slot - trunk], position - 1
        else:
            scores[other - start] = -np.inf
    for at in range(min(earliest, trunk) - start):
        scores[at] = -np.inf


@lean_kernel
def attend(
    rows: np.ndarray, chosen: I64, layer: I64, shared: int, queries: I64, out: I64, extras: int, scratch: int
) -> None:
    """Attend from the `chosen` rows, which are of one cache and in order of slot, through one shared head.

    `queries` and `out` each give an address and the bytes from row to row.
    Unless it is 0, `extras` is the address of the scores' cap (0 for none) and then of each head's sink.
    """
    heads, shared_heads, key_size, value_size, _, window = layer
    group = heads // shared_heads
    count, pages, seen = len(chosen) * group, rows[chosen[0]]["pages"], rows[chosen[-1]]["slot"] + 1
    width, start = rows[chosen[0]]["width"], rows[chosen[0]]["trunk"]
    for index in chosen:
        start = min(start, _earliest(rows[index], window))
    kind, start = FLOAT16 if width == HALF else FLOAT32, start - start % PAGE
    # Scratch space: two tables of addresses, then for each query its mixed values, its scores and its sink.
    lefts, outs = integers(scratch, count), integers(scratch + 8 * count, count)
    mixed_bytes = -(-value_size // PANEL) * PANEL * FLOAT
    first = -(-(scratch + 16 * count) // 64) * 64
    stride = (mixed_bytes + ((seen - start) // PAGE + 1) * PAGE * FLOAT) | 64  # an odd number of cache lines
    for query in range(count):
        head = shared * group + query % group
        lefts[query] = queries[0] + chosen[query // group] * queries[1] + head * key_size * FLOAT
        outs[query] = first + query * stride
    table = scratch + 8 * count
    last, values = (seen - 1) // PAGE, key_size * PAGE * width
    for page in range(start // PAGE, last + 1):
        # Pages lie anywhere, so the processor cannot guess the next one.
        keys, offset = (
            _head_at(pages, width, page, layer, shared),
            mixed_bytes + (page * PAGE - start) * FLOAT,
        )
        ahead = _head_at(pages, width, min(page + 1, last), layer, shared) - keys
        multiply(scratch, 0, table, offset, count, keys, ahead, key_size, kind, False)
    for query in range(count):
        scores = floats(outs[query] + mixed_bytes, seen - start + (extras != 0))
        if extras:
            scores[-1] = floats(extras, heads + 1)[1 + shared * group + query % group]
            limit = floats(extras, 1)[0]
            if limit:
                _cap(scores[:-1], limit)
        _hide(scores[: seen - start], start, rows[chosen[query // group]], window)
        softmax(scores)
    for page in range(start // PAGE, last + 1):
        keys, offset = (
            _head_at(pages, width, page, layer, shared),
            mixed_bytes + (page * PAGE - start) * FLOAT,
        )
        ahead = _head_at(pages, width, min(page + 1, last), layer, shared) - keys
        depth = min(PAGE, seen - page * PAGE)
        for at in range(0, value_size, PANEL):
            panel = keys + values + at * PAGE * width
            multiply(table, offset, table, at * FLOAT, count, panel, ahead, depth, kind, page * PAGE > start)
    for query in range(count):
        head = shared * group + query % group
        copy(outs[query], out[0] + chosen[query // group] * out[1] + head * value_size * FLOAT, value_size)
