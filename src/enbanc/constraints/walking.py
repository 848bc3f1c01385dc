"""The kernels that run an automaton over the bytes of tokens.

A *cursor* says where a text has got to: a state and a count for each place on the stack, from the bottom,
and then the present ones.
"""

from typing import NamedTuple

import numpy as np

from enbanc.constraints.automaton import ACCEPTS, COUNTS, INSIDE, MAX_DEPTH, NO_CALL, RETURNS, Automaton
from enbanc.decoding.arrays import I32, U8
from enbanc.jit import inline_kernel, kernel

_DEAD = -1
_Place = tuple[int, int, int, int]
"""A state, the count, the stack's depth, and its top frame. A frame has a state, a count, and the frame
below. So a push changes no frame in use, and tokens with a common start can share its walk."""


class Pieces(NamedTuple):
    """A vocabulary's bytes. Those of token `t` are `data[starts[t]:starts[t + 1]]`."""

    data: U8
    starts: I32
    order: I32
    """The tokens that have bytes, sorted by them and then by id."""
    shared: I32
    """How many first bytes each of those has in common with the one before."""
    ends: I32
    """The tokens that end a text."""


@kernel
def shared_starts(data: U8, starts: I32, order: I32) -> I32:
    shared = np.zeros(len(order), np.int32)
    for index in range(1, len(order)):
        before = data[starts[order[index - 1]] : starts[order[index - 1] + 1]]
        piece = data[starts[order[index]] : starts[order[index] + 1]]
        while shared[index] < min(len(before), len(piece)) and before[shared[index]] == piece[shared[index]]:
            shared[index] += 1
    return shared


@inline_kernel
def _admits(automaton: Automaton, state: int, count: int, depth: int) -> bool:
    return bool(
        automaton.least[state] <= count <= automaton.most[state] and depth <= automaton.deepest[state]
    )


@inline_kernel
def _step(automaton: Automaton, frames: I32, free: int, place: _Place, byte: int) -> _Place:
    """A push goes into frame number `free`."""
    state, count, depth, top = place
    edge, end = automaton.starts[state], automaton.starts[state + 1]
    while edge < end and automaton.last[edge] < byte:
        edge += 1
    if edge == end or byte < automaton.first[edge]:
        return _DEAD, 0, 0, 0
    state = automaton.target[edge]
    count += automaton.flags[state] & COUNTS != 0
    if not _admits(automaton, state, count, depth):
        return _DEAD, 0, 0, 0
    if automaton.callee[edge] != NO_CALL:
        frames[free, 0], frames[free, 1], frames[free, 2] = state, count, top
        state, depth, top = automaton.callee[edge], depth + 1, free
        count = int(automaton.flags[state] & COUNTS != 0)
        if not _admits(automaton, state, count, depth):
            return _DEAD, 0, 0, 0
    if automaton.flags[state] & RETURNS:
        if not depth:
            return _DEAD, 0, 0, 0
        state, count, depth, top = frames[top, 0], frames[top, 1], depth - 1, frames[top, 2]
    return state, count, depth, top


@inline_kernel
def _accepts(automaton: Automaton, place: _Place) -> bool:
    return bool(automaton.flags[place[0]] & ACCEPTS and place[2] == 0)


@kernel
def _load(cursor: bytes, frames: I32) -> _Place:
    numbers = np.frombuffer(cursor, np.int32)
    depth = len(numbers) // 2 - 1
    for at in range(depth):
        frames[at, 0], frames[at, 1], frames[at, 2] = numbers[2 * at], numbers[2 * at + 1], at - 1
    return np.int64(numbers[-2]), np.int64(numbers[-1]), depth, depth - 1  # type: ignore[return-value]


@kernel
def advance(automaton: Automaton, pieces: Pieces, cursor: bytes, tokens: I32) -> I32:
    """The cursor after the tokens' bytes. It is empty if no text of the language goes on like that."""
    frames = np.empty((MAX_DEPTH + 1, 3), np.int32)
    place = _load(cursor, frames)
    for token in tokens:
        for byte in pieces.data[pieces.starts[token] : pieces.starts[token + 1]]:
            place = _step(automaton, frames, place[2], place, byte)
            if place[0] == _DEAD:
                return np.empty(0, np.int32)
    frames[place[2], 0], frames[place[2], 1] = place[0], place[1]
    return frames[: place[2] + 1, :2].flatten()


@kernel
def _is_forced(automaton: Automaton, cursor: bytes, piece: U8) -> bool:
    """Whether every text of the language goes on with these bytes."""
    frames = np.empty((MAX_DEPTH + 2, 3), np.int32)
    place = _load(cursor, frames)
    for byte in piece:
        if _accepts(automaton, place):
            return False
        for other in range(256):
            if other != byte and _step(automaton, frames, MAX_DEPTH + 1, place, other)[0] != _DEAD:
                return False
        place = _step(automaton, frames, place[2], place, byte)
    return True


@kernel
def _fitting(
    automaton: Automaton, pieces: Pieces, cursor: bytes, longest: int, shunned: int
) -> tuple[I32, int]:
    """The tokens whose bytes can come next, but for those that end in a state with a `shunned` flag.

    Also returns how much of the stack no token reached.
    """
    frames, path = np.empty((MAX_DEPTH + longest + 1, 3), np.int32), np.empty((longest + 1, 4), np.int64)
    path[0, 0], path[0, 1], path[0, 2], path[0, 3] = _load(cursor, frames)
    found, count, reached = np.empty(len(pieces.order), np.int32), 0, 0
    untouched = path[0, 2]
    for index in range(len(pieces.order)):
        at = pieces.shared[index]
        if at > reached:  # It has the byte at which the last one failed.
            continue
        token = pieces.order[index]
        start, length = pieces.starts[token], pieces.starts[token + 1] - pieces.starts[token]
        place = path[at, 0], path[at, 1], path[at, 2], path[at, 3]
        while at < length:
            place = _step(automaton, frames, MAX_DEPTH + at, place, pieces.data[start + at])
            if place[0] == _DEAD:
                break
            at, untouched = at + 1, min(untouched, place[2])
            path[at, 0], path[at, 1], path[at, 2], path[at, 3] = place
        reached = at
        if at == length and not automaton.flags[place[0]] & shunned:
            found[count], count = token, count + 1
    return found[:count], untouched


@kernel
def allowed_after(automaton: Automaton, pieces: Pieces, cursor: bytes, longest: int) -> tuple[I32, int]:
    """The tokens that rule 4 allows at a cursor, and how many places at the stack's bottom had no say in it.

    `longest` is the most bytes that a token has.
    """
    may_end = _accepts(automaton, _load(cursor, np.empty((MAX_DEPTH, 3), np.int32)))
    tokens, untouched = _fitting(automaton, pieces, cursor, longest, INSIDE)
    if may_end:
        return np.concatenate((tokens, pieces.ends)) if len(tokens) else pieces.ends[:1].copy(), untouched
    if not len(tokens):
        tokens, _ = _fitting(automaton, pieces, cursor, longest, 0)
    best, length = 0, 0
    for index, token in enumerate(tokens):
        if pieces.starts[token + 1] - pieces.starts[token] >= length:
            best, length = index, pieces.starts[token + 1] - pieces.starts[token]
    if length and _is_forced(automaton, cursor, pieces.data[pieces.starts[tokens[best]] :][:length]):
        return tokens[best : best + 1], untouched
    return tokens, untouched
