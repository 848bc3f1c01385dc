"""From one row of probabilities to the short list that a firm uploads.

One vectorised sweep bounds the logarithm of every token's score from the bits of its probability
and of its draw. Only the few tokens whose bound could reach the list are scored exactly, so the
sweep changes the time and never the result. A penalty only lowers a score, so the bounds hold under it.
Under a negative one, every token of the output is scored too.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F32, F64, I32, I64, Batch, Lists, Records, aligned
from enbanc.decoding.codes import UNIT, code_of, entry_mass, entry_token
from enbanc.decoding.lanes import LANES, lanes_between, lowest_bit
from enbanc.decoding.noise import STRIDE, boost, mix, scramble
from enbanc.decoding.nucleus import Head, ban, checked, new_head, nucleus
from enbanc.decoding.penalties import add_times, drop, dropped_boost, is_penalised, rewards
from enbanc.jit import inline_kernel, kernel, lean_kernel

_FINE, _COARSE = 4096, 256
"""A row is seen as a table with this many columns, and the best bound of each column is kept."""
_FEW = 64
_OCTAVE = 1 << 22
_SLACK = _OCTAVE // 10  # reading a float's bits as its logarithm is at most 0.087 octaves short
_NOTHING = -(1 << 31)
_NEAR_MISS = 1.25  # with a reach, the cut-off is never more than this factor below it
_LOOSE = 1.3  # the bounds of the best tokens tend to be this much too high


class Scratch(NamedTuple):
    """Working memory for one thread."""

    fine: I32
    coarse: I32
    columns: I32
    found: I64
    scores: F64
    spare: F64
    every_token: I32
    head: Head
    times: I32
    """By token, its count in the output while a penalised position is listed. Otherwise all are 0."""


def new_scratch(size: int) -> Scratch:
    return Scratch(
        fine=aligned(_FINE),
        coarse=aligned(_COARSE),
        columns=aligned(_FINE + 1),
        found=np.empty(size + 1, np.int64),
        scores=np.empty(size),
        spare=np.empty(max(size, _FINE)),
        every_token=np.arange(size, dtype=np.int32),
        head=new_head(size),
        times=np.zeros(size, np.int32),
    )


@lean_kernel
def _room(asks: Records, size: int) -> int:
    room = 0
    for ask in asks:
        room += min(ask["k"], size)
    return room


def new_lists(asks: Records, size: int) -> Lists:
    room = _room(asks, size)
    return Lists(np.zeros(len(asks) + 1, np.int64), np.empty(room, np.int64), np.empty(len(asks)))


@lean_kernel
def nth_largest(values: F64, count: int, n: int) -> float:
    """Quickselect among the first `count` values, which it reorders. The largest is n = 1."""
    low, high, target = 0, count - 1, n - 1
    while low < high:
        pivot, left, right = values[target], low, high
        while left <= right:
            while values[left] > pivot:
                left += 1
            while values[right] < pivot:
                right -= 1
            if left <= right:
                values[left], values[right] = values[right], values[left]
                left += 1
                right -= 1
        if right < target:
            low = left
        if target < left:
            high = right
    return float(values[target])


@kernel
def _bound(bits: int, key: int, token: int, heat: int) -> np.int32:
    """A bound on a token's score, using E >= u, on the scale of `as_bound`."""
    log_uniform = np.float32(scramble(key, key + token * STRIDE)).view(np.int32) >> 17
    return np.int32((bits >> 1) - np.int32(log_uniform * np.int32(heat)))


@lean_kernel
def _fold(wide: I32, narrow: I32, width: int) -> None:
    for column in range(width):
        narrow[column] = wide[column]
    for first in range(width, len(wide), width):
        line = wide[first : first + width]
        for column in range(width):
            narrow[column] = max(narrow[column], line[column])


@inline_kernel
def _sweep(row: F32, tokens: I32, key: int, heat: int, fine: I32, coarse: I32) -> None:
    for column in range(len(fine)):
        fine[column] = _NOTHING
    for first in range(0, len(row), _FINE):
        bits, line = row[first : first + _FINE].view(np.int32), tokens[first:]
        for column in range(len(bits)):
            fine[column] = max(fine[column], _bound(bits[column], key, line[column], heat))
    _fold(fine, coarse, _COARSE)


@kernel
def as_bound(score: float, heat: int) -> int:
    """A bound that every token with at least this score reaches. Bounds are logarithms, shifted."""
    logarithm = (np.float64(score).view(np.int64) >> 30) - 1023 * _OCTAVE
    return int(logarithm - (40 - 127) * _OCTAVE - (127 + 31) * heat * (_OCTAVE // UNIT) - _SLACK)


@inline_kernel
def _likely_floor(peaks: I32, wanted: int, reach: int, folded: I32, spare: F64) -> int:
    """A bound that the list's tokens and the next one should reach, and not many more."""
    if wanted > len(peaks):
        return _NOTHING
    width = 32
    while width < min(2 * wanted, len(peaks)):
        width *= 2
    _fold(peaks, folded, width)
    best = second = _NOTHING
    for column in range(width):
        spare[column] = folded[column]
        best, second = max(best, folded[column]), max(second, min(best, folded[column]))
    floor, above = _NOTHING, 0
    if reach:
        floor = min((best + second) // 2 - int(np.log2(reach * _NEAR_MISS * _LOOSE) * _OCTAVE), second)
    for column in range(width):
        above += folded[column] >= floor
    return (floor if above < wanted else int(nth_largest(spare, width, wanted))) - 3 * _SLACK


@lean_kernel
def _merge_sort(entries: I64, spare: I64) -> None:
    """Runs that are in order already cost one comparison."""
    width = 1
    while width < len(entries):
        for middle in range(width, len(entries), 2 * width):
            if entries[middle - 1] < entries[middle]:
                continue
            for at in range(width):
                spare[at] = entries[middle - width + at]
            left, right, end = 0, middle, min(middle + width, len(entries))
            while left < width:
                if right < end and entries[right] < spare[left]:
                    entries[left + right - width], right = entries[right], right + 1
                else:
                    entries[left + right - width], left = spare[left], left + 1
        width *= 2


@inline_kernel
def _sort(entries: I64, spare: I64) -> None:
    """A few distinct entries are ranked by counting, with no branch. Many are in order but for `top_p`."""
    if len(entries) <= _FEW:
        for at in range(len(entries)):
            spare[at] = entries[at]
        for at in range(len(entries)):
            rank = 0
            for other in range(len(entries)):
                rank += spare[other] < spare[at]
            entries[np.uint32(rank)] = spare[at]
    else:
        _merge_sort(entries, spare)


@inline_kernel
def _places_reaching(row: F32, tokens: I32, key: int, heat: int, floor: int, scratch: Scratch) -> int:
    fine, columns, found, bits = scratch.fine, scratch.columns, scratch.found, row.view(np.int32)
    narrowed = count = 0
    for first in range(0, min(len(row), _FINE), LANES):
        lanes = lanes_between(fine, first, floor, -_NOTHING)
        while lanes:
            columns[np.uint32(narrowed)], lanes = first + lowest_bit(lanes), lanes & lanes - 1
            narrowed += 1
    for first in range(0, len(row), _FINE):
        for at in range(narrowed):
            place = first + columns[at]
            if place < len(row):
                found[count] = place
                count += int(
                    len(row) <= _FINE or _bound(bits[np.uint32(place)], key, tokens[place], heat) >= floor
                )
    return count


@inline_kernel
def _places_rewarded_too(row: F32, tokens: I32, key: int, heat: int, floor: int, scratch: Scratch) -> int:
    bits, count = row.view(np.int32), 0
    for place in range(len(row)):
        token, scratch.found[count] = tokens[place], place
        count += int(scratch.times[token] > 0 or _bound(bits[place], key, token, heat) >= floor)
    return count


@lean_kernel
def _gather(row: F32, tokens: I32, key: int, ask: np.void, floor: int, scratch: Scratch) -> int:
    """Score every token of some mass whose score could reach the bound `floor`, in order of token."""
    found, scores, heat, floor = scratch.found, scratch.scores, ask["heat"], max(floor, _NOTHING + 1)
    if rewards(ask):
        count = _places_rewarded_too(row, tokens, key, heat, floor, scratch)
    else:
        count = _places_reaching(row, tokens, key, heat, floor, scratch)
    kept = 0
    for at in range(count):
        entry = tokens[np.uint32(found[at])] << 16 | code_of(row[np.uint32(found[at])])
        found[np.uint32(kept)] = entry
        kept += int(entry_mass(entry) > 0)
    _sort(found[:kept], scores.view(np.int64))
    if not is_penalised(ask):
        for at in range(kept):
            scores[at] = entry_mass(found[at]) * boost(key, entry_token(found[at]), heat)
        return kept
    for at in range(kept):
        token = entry_token(found[at])
        steps = drop(scratch.times[token], ask["frequency"], ask["presence"])
        scores[at] = entry_mass(found[at]) * dropped_boost(key, token, heat, steps)
    return kept


@inline_kernel
def _nth_score(scratch: Scratch, count: int, n: int) -> float:
    if count < n:
        return 0.0
    for at in range(count):
        scratch.spare[at] = scratch.scores[at]
    return nth_largest(scratch.spare, count, n)


@inline_kernel
def _limits(scratch: Scratch, count: int, k: int, reach: int) -> tuple[float, float, float]:
    """The least score within reach, the score that ranks after `k`, and the least that could matter."""
    best = second = 0.0
    for score in scratch.scores[:count]:
        best, second = max(best, score), max(second, min(best, score))
    least, runner_up = np.sqrt(best * second) / reach if reach else 0.0, _nth_score(scratch, count, k + 1)
    return least, runner_up, min(max(least / _NEAR_MISS, runner_up), second)


@inline_kernel
def position_key(ask: np.void) -> int:
    return mix(ask["key"], ask["trunk_size"] + ask["branch_size"])


@inline_kernel
def prefix_of(batch: Batch, index: int) -> tuple[I32, I32]:
    """The trunk and the branch of a position. They count no reference, so only lean kernels may call this."""
    ask = batch.asks[index]
    trunk = batch.tokens[ask["trunk"] : ask["trunk"] + ask["trunk_size"]]
    return trunk, batch.tokens[ask["branch"] : ask["branch"] + ask["branch_size"]]


@inline_kernel
def count_output(batch: Batch, index: int, times: I32, step: int) -> None:
    """Add `step` to `times` for each token that a position's penalties count."""
    if is_penalised(batch.asks[index]):
        trunk, branch = prefix_of(batch, index)
        add_times(times, trunk[batch.asks[index]["prompt"] :], step)
        add_times(times, branch, step)


@lean_kernel
def select_among(row: F32, tokens: I32, ask: np.void, scratch: Scratch, lists: Lists, index: int) -> float:
    """Write list number `index`, after those before it, from the probabilities of some `tokens`.

    Under a penalty, `scratch.times` must count the output.
    Returns the score below which a token that the row leaves out would have made no difference.
    """
    k, heat, reach, key = ask["k"], ask["heat"], ask["reach"], position_key(ask)
    fine = scratch.fine[: (len(row) // _COARSE + 1) * _COARSE]
    _sweep(row, tokens, key, heat, fine, scratch.coarse)
    peaks = scratch.coarse if 2 * k < _COARSE or len(fine) < _FINE else fine
    floor = _likely_floor(peaks, k + 1, reach, scratch.columns, scratch.spare)
    count = _gather(row, tokens, key, ask, floor, scratch)
    least, runner_up, needed = _limits(scratch, count, k, reach)
    safe_floor = as_bound(needed, heat)
    if safe_floor < floor:
        count = _gather(row, tokens, key, ask, safe_floor, scratch)
        least, runner_up, needed = _limits(scratch, count, k, reach)

    found, scores, ties = scratch.found, scratch.scores, k
    for at in range(count):
        ties -= scores[at] > runner_up
    end, cutoff = lists.ends[index], least / _NEAR_MISS
    for at in range(count):
        score = scores[at]
        ties -= score == runner_up
        if score >= least and (score > runner_up or (score == runner_up and ties >= 0)):
            lists.entries[end] = found[at]
            end += 1
        else:
            cutoff = max(cutoff, score)
    lists.ends[index + 1] = end
    lists.cutoffs[index] = cutoff
    return needed


@lean_kernel
def select_row(row: F32, ask: np.void, banned: I32, scratch: Scratch, lists: Lists, index: int) -> None:
    """Write list number `index` from a whole row, which this may overwrite."""
    ban(row, banned)
    tokens, head = scratch.every_token, scratch.head
    if ask["top_p"] < UNIT:
        row, tokens = head.probabilities[: nucleus(head, row, tokens, ask["top_p"])], head.tokens
    select_among(row, tokens, ask, scratch, lists, index)


@lean_kernel
def select_position(row: F32, batch: Batch, banned: I32, scratch: Scratch, lists: Lists, index: int) -> None:
    """As `select_row`, for position number `index` and under its penalties."""
    count_output(batch, index, scratch.times, 1)
    select_row(row, batch.asks[index], banned, scratch, lists, index)
    count_output(batch, index, scratch.times, -1)


def select_rows(rows: Iterable[F32], batch: Batch, banned: I32, size: int) -> Lists:
    lists, scratch = new_lists(batch.asks, size), new_scratch(size)
    for index, row in zip(range(len(batch.asks)), rows, strict=True):
        select_position(checked(row, size), batch, banned, scratch, lists, index)
    return lists
