"""The drafter's own trees, and the search for the prefixes that are most worth guessing at next.

A tree is implicit: a prefix's row names its likely next tokens, and each of those gives a child's digest. So
a verdict only moves the place where a search starts, and rows that no search reaches any more are reused.
"""

from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import ASK, F64, I32, I64, Batch, Lists, Records
from enbanc.decoding.codes import entry_mass, entry_token
from enbanc.decoding.noise import boost, mix
from enbanc.drafter.index import Index, claim, expect, find
from enbanc.drafter.messages import GUESS, GUESSES, RATIOS
from enbanc.forest.trees import NONE
from enbanc.jit import inline_kernel, kernel, lean_kernel, prefetch
from enbanc.pinning import pinned

ROWS = 1 << 17
_MOST_VISITS = ROWS // 4
"""In one search. The rows in use are then seldom displaced."""

_ROW = np.dtype(
    [
        ("scored", np.int32),  # whether the model has run the prefix, and so has its last token cached
        ("overruled", np.int32),  # whether the guesses are a stronger drafter's
        ("guesses", np.int32, GUESSES),
        ("chances", np.float32, GUESSES),
        ("hinted", np.int32, GUESSES),
        ("hints", np.float32, GUESSES),
    ]
)
VISIT = np.dtype(
    [
        ("digest", np.int64),
        ("likely", np.float64),  # the chance that the prefix lies on the final text
        ("seat", np.int32),
        ("size", np.int32),
        ("token", np.int32),
        ("parent", np.int32),  # a visit
    ]
)
TEXT = np.dtype([("start", np.int64), ("read", np.int64)])
"""Where a session's trunk is kept, and how much of it the model has cached."""


class Memory(NamedTuple):
    prefixes: Index
    rows: Records
    visits: Records
    """Those of the last search."""

    @staticmethod
    def empty() -> "Memory":
        return pinned(Memory(Index.empty(ROWS), np.zeros(ROWS, _ROW), np.zeros(_MOST_VISITS, VISIT)))


@inline_kernel
def _row_for(memory: Memory, digest: int, handle: int, now: int) -> np.void:
    number, new = claim(memory.prefixes, digest, handle, now)
    row: np.void = memory.rows[number]
    if new:
        row["scored"] = row["overruled"] = 0
        for rank in range(GUESSES):
            row["chances"][rank] = row["hints"][rank] = 0
    return row


@inline_kernel
def _is_among(handles: I64, handle: int) -> bool:
    place = np.searchsorted(handles, handle)
    return bool(place < len(handles) and handles[place] == handle)


@kernel
def take_hints(memory: Memory, hints: Records, handles: I64, now: int) -> None:
    """`handles` are the open sessions', in order. Nothing is kept about any other."""
    for hint in hints:
        if _is_among(handles, hint["handle"]):
            row = _row_for(memory, hint["digest"], hint["handle"], now)
            for rank in range(GUESSES):
                row["hinted"][rank], row["hints"][rank] = hint["guesses"][rank], hint["chances"][rank]


@inline_kernel
def _follow(row: np.void, guess: np.void, vocabulary: int) -> None:
    for rank in range(GUESSES):
        token = entry_token(guess["entries"][rank])
        row["guesses"][rank], row["chances"][rank] = token, guess["chances"][rank] * (0 <= token < vocabulary)


@kernel
def take_others(
    memory: Memory, guesses: Records, stronger: bool, handles: I64, vocabulary: int, now: int
) -> None:
    """Take in the other drafter's guesses."""
    for guess in guesses:
        if guess["chances"][0] > 0 and _is_among(handles, guess["handle"]):
            row = _row_for(memory, guess["digest"], guess["handle"], now)
            if stronger or not row["scored"]:
                row["overruled"] = stronger
                _follow(row, guess, vocabulary)


@lean_kernel
def _advance(memory: Memory, session: np.void, text: np.void, tokens: I32, added: I32) -> None:
    """Append to a trunk. The model's cache keeps the new tokens for as far as it had them as drafts."""
    digest = session["digest"]
    for index in range(len(added)):
        size = session["size"] + index
        tokens[text["start"] + size] = added[index]
        if 0 < text["read"] == size:
            digest = mix(digest, added[index])
            row = find(memory.prefixes, digest)
            text["read"] += row != NONE and memory.rows[row]["scored"] > 0


@lean_kernel
def take_sessions(
    memory: Memory, sessions: Records, texts: Records, trunks: I32, told: Records, seats: I64, tokens: I32
) -> None:
    """Put each of the rows that were `told` in its seat. `tokens` has what their trunks have gained."""
    for index, seat in enumerate(seats):
        more = told[index]["size"] - sessions[seat]["size"]
        _advance(memory, sessions[seat], texts[seat], trunks, tokens[:more])
        sessions[seat], tokens = told[index], tokens[more:]


@inline_kernel
def _next_tokens(row: np.void, tokens: I64, chances: F64) -> int:
    """Write the row's hints, and its own guesses within the chance that they leave. Returns how many."""
    count, left = 0, 1.0
    while count < GUESSES and row["hints"][count] > 0:
        tokens[count], chances[count] = row["hinted"][count], row["hints"][count]
        left, count = left - chances[count], count + 1
    hinted = count
    for rank in range(GUESSES):
        chance = left * row["chances"][rank]
        if chance > 0:
            place = 0
            while place < hinted and tokens[place] != row["guesses"][rank]:
                place += 1
            if place == hinted:
                place, count = count, count + 1
                tokens[place], chances[place] = row["guesses"][rank], 0
            chances[place] += chance
    return count


@kernel
def search(memory: Memory, sessions: Records, seats: I64, floors: F64, now: int) -> I64:
    """Visit every prefix whose chance reaches its seat's floor. Returns the unscored, by seat, parents first.

    The tables are larger than a processor's cache. So all trees are walked together, a level at a time, and
    the rows of a level are fetched side by side.
    """
    visits, seats = memory.visits, seats[: len(memory.visits)]
    rows, unscored, count = np.empty(len(visits), np.int64), np.empty(len(visits), np.int64), 0
    tokens, chances = np.empty(2 * GUESSES, np.int64), np.empty(2 * GUESSES)
    for index, seat in enumerate(seats):
        session, root = sessions[seat], visits[index]
        root["digest"], root["size"], root["seat"], root["likely"] = (
            session["digest"],
            session["size"],
            seat,
            1,
        )
    first, end, room = 0, len(seats), np.full(len(sessions), len(visits) // max(len(seats), 1) - 1)
    while first < end:
        level, first = range(first, end), end
        for number in level:
            rows[number] = find(memory.prefixes, visits[number]["digest"])
            prefetch(memory.rows, rows[number])
            prefetch(memory.rows, rows[number] + 1)  # A row is longer than a cache line.
            prefetch(memory.prefixes.used, rows[number])
        for number in level:
            visit, row = visits[number], rows[number]
            if row == NONE or not memory.rows[row]["scored"]:
                unscored[count], count = number, count + 1
            if row == NONE or visit["size"] + 1 >= sessions[visit["seat"]]["horizon"]:
                continue
            memory.prefixes.used[row] = now
            for place in range(_next_tokens(memory.rows[row], tokens, chances)):
                likely = visit["likely"] * min(chances[place], 1)
                if likely >= floors[visit["seat"]] and room[visit["seat"]]:
                    child, end = visits[end], end + 1
                    room[visit["seat"]] -= 1
                    child["digest"], child["token"] = mix(visit["digest"], tokens[place]), tokens[place]
                    child["likely"], child["size"] = likely, visit["size"] + 1
                    child["seat"], child["parent"] = visit["seat"], number
                    expect(memory.prefixes, child["digest"])
    return unscored[:count][np.argsort(visits["seat"][unscored[:count]], kind="mergesort")]


@kernel
def spell(visits: Records, chosen: I64, sessions: Records, texts: Records, tokens: I32, branch: int) -> Batch:
    """The batch that asks about the chosen visits. Their branches are written from `tokens[branch]` on."""
    asks = np.zeros(len(chosen), ASK)
    for index, number in enumerate(chosen):
        ask, visit = asks[index], visits[number]
        session = sessions[visit["seat"]]
        depth = visit["size"] - session["size"]
        ask["handle"], ask["trunk"] = session["handle"], texts[visit["seat"]]["start"]
        ask["trunk_size"], ask["branch"], ask["branch_size"] = session["size"], branch, depth
        ask["k"], ask["top_p"] = GUESSES, session["top_p"]
        ask["key"], ask["heat"] = session["key"], session["heat"]
        ask["frequency"], ask["presence"] = session["frequency"], session["presence"]
        ask["prompt"] = session["prompt"]
        for at in range(branch + depth - 1, branch - 1, -1):
            tokens[at] = visit["token"]
            visit = visits[visit["parent"]]
        branch += depth
    return Batch(tokens, asks)


@inline_kernel
def _rank(lists: Lists, index: int, key: int, heat: int, entries: I64, scores: F64) -> int:
    """Write the list's best entries in order, with their scores. Returns how many."""
    count = 0
    for entry in lists.entries[lists.ends[index] : lists.ends[index + 1]]:
        score, rank = entry_mass(entry) * boost(key, entry_token(entry), heat), count
        while rank and scores[rank - 1] < score:
            if rank < GUESSES:
                entries[rank], scores[rank] = entries[rank - 1], scores[rank - 1]
            rank -= 1
        if rank < GUESSES and score > 0:
            entries[rank], scores[rank], count = entry, score, min(count + 1, GUESSES)
    return count


@kernel
def take_lists(
    memory: Memory, chosen: I64, sessions: Records, curves: Records, lists: Lists, vocabulary: int, now: int
) -> Records:
    """Keep the model's lists for the chosen visits, with their chances. Returns them for the coordinator."""
    guesses, scores = np.zeros(len(chosen), GUESS), np.empty(GUESSES)
    for index, number in enumerate(chosen):
        visit, guess = memory.visits[number], guesses[index]
        session = sessions[visit["seat"]]
        guess["digest"], guess["handle"], curve = visit["digest"], session["handle"], curves[session["kind"]]
        row = _row_for(memory, visit["digest"], session["handle"], now)
        row["scored"] = 1
        count = _rank(
            lists, index, mix(session["key"], visit["size"]), session["heat"], guess["entries"], scores
        )
        total, odds = 0.0, 1.0
        for rank in range(count):
            ratio = min(int(RATIOS * scores[rank] / scores[0]), RATIOS - 1)
            odds = min(curve["rival"][ratio], odds) if rank else 1.0
            guess["chances"][rank] = odds
            total += odds + (curve["others"][ratio if count == GUESSES else 0] if rank == count - 1 else 0)
        for rank in range(count):
            guess["chances"][rank] /= total
        if not row["overruled"]:
            _follow(row, guess, vocabulary)
    return guesses
