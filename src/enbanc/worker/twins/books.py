"""For each slot of a mirror, whose states it is waiting for, and who is waiting for its own."""

import numpy as np

from enbanc.decoding.arrays import I32, I64, U8, Flags, Records
from enbanc.decoding.noise import mix
from enbanc.forest.trees import NONE
from enbanc.forest.work import NO_SOURCE
from enbanc.jit import kernel, lean_kernel
from enbanc.models.base import STRETCH, Stretches
from enbanc.wire.twins import RUN, WANT

BOOK = np.dtype(
    [
        ("asked", np.int64),  # the twin that is sending it states, or NONE
        ("told", np.int64),  # how much that twin believes it has, or NONE if it must be told
        ("missed", np.bool_),  # it has been told of a gap, and nothing has fitted since
        ("moved_at", np.float64),  # when it last asked, or got any
        ("level_at", np.float64),  # when it was last not behind; NaN in a new slot
        ("patience_s", np.float64),  # the most since then, or the end of a long filling would always be read
        ("asker", np.int64),  # the twin that it is sending states to, or NONE
        ("feed", np.int64),  # this and the next are that twin's
        ("slot", np.int64),
        ("sent", np.int64),
        ("hashed", np.int64),  # how many tokens `digest` covers
        ("digest", np.int64),
        ("lendable", np.int64),  # how much the asker has said that it has already, from its prefix cache
    ]
)
BLANK = NONE, NONE, False, 0.0, np.nan, 0.0, NONE, 0, 0, 0, 0, 0, 0

SLIGHT = 32
"""A server that is to score a session reads so few tokens itself, since asking would take a pass longer."""
_AHEAD = 1024
"""A home takes states from its copy if that has so many more."""
_RETRY_S = 1.0
"""A request can come before its session has, and is then ignored."""


@lean_kernel
def _digest(book: np.void, slot: np.void, tokens: I32, end: int) -> int:
    if end < book["hashed"]:
        book["hashed"] = book["digest"] = 0
    for at in range(book["hashed"], end):
        book["digest"] = mix(book["digest"], tokens[slot["start"] + at])
    book["hashed"] = end
    return int(book["digest"])


@lean_kernel
def _want(wants: Records, twins: I64, count: int, twin: int, handle: int, slot: int, start: int) -> int:
    twins[count], wants[count]["afresh"] = twin, False
    wants[count]["handle"], wants[count]["slot"], wants[count]["start"] = handle, slot, start
    return count + 1


@kernel
def choose(
    slots: Records,
    books: Records,
    sources: U8,
    mine: Flags,
    evicted: Flags,
    usable: Flags,
    now: float,
    patience_s: float,
) -> tuple[Flags, int, Records, I64]:
    """Which slots wait for their states, and are not read. `usable` says by number which twins may send.

    Also returns the tokens that are overdue in this way, and what to ask of which twin.
    """
    waits, behind, count = np.zeros(len(slots), np.bool_), 0, 0
    wants, twins = np.empty(2 * len(slots), WANT), np.empty(2 * len(slots), np.int64)
    for index, slot in enumerate(slots):
        if not slot["size"]:
            continue
        book, source, unread = books[index], int(sources[index]), slot["size"] - 1 - slot["read"]
        borrows = source == NO_SOURCE and book["asker"] != NONE and book["lendable"] - slot["read"] > SLIGHT
        source = book["asker"] if borrows else source
        offered = source != NO_SOURCE and usable[source] and not evicted[index]
        lacks = offered and unread > SLIGHT
        due = lacks and (borrows or not slot["opened"])  # A prompt may still be in the twin's queue.
        if not due or np.isnan(book["level_at"]):
            book["level_at"], book["patience_s"] = now, 0.0
        book["patience_s"] = max(book["patience_s"], patience_s)
        in_time = now - book["level_at"] <= book["patience_s"]
        waits[index] = (lacks or (offered and not mine[index])) and in_time
        behind += unread * due
        wanted = source if waits[index] else NONE
        if book["asked"] not in (wanted, NONE):
            count = _want(wants, twins, count, book["asked"], slot["handle"], index, NONE)
        stuck = unread > 0 and now - book["moved_at"] > _RETRY_S
        if waits[index] and (book["asked"] != wanted or book["told"] != slot["read"] or stuck):
            count = _want(wants, twins, count, wanted, slot["handle"], index, slot["read"])
            lost = book["missed"] or slot["read"] < book["told"]
            wants[count - 1]["afresh"] = book["asked"] != wanted or lost
            book["told"], book["moved_at"] = slot["read"], now
        book["asked"] = wanted
    return waits, behind, wants[:count], twins[:count]


@kernel
def subscribe(slots: Records, books: Records, wants: Records, twin: int, feed: int) -> bool:
    """Returns whether any is for these slots."""
    found = False
    for want in wants:
        for index, slot in enumerate(slots):
            book = books[index]
            if not slot["size"] or slot["handle"] != want["handle"]:
                continue
            found = True
            known = book["asker"] == twin and book["feed"] == feed
            if want["start"] >= 0:
                book["sent"] = max(want["start"], book["sent"] if known and not want["afresh"] else 0)
                book["asker"], book["feed"], book["slot"] = twin, feed, want["slot"]
                if want["start"] - slot["read"] >= _AHEAD or not known:
                    book["lendable"] = want["start"] * (want["start"] - slot["read"] >= _AHEAD)
            elif known:
                book["asker"] = NONE
    return found


@lean_kernel
def is_due(slots: Records, books: Records, least: int) -> bool:
    """Whether any twin lacks that many of a session's states."""
    for index, slot in enumerate(slots):
        if slot["size"] and books[index]["asker"] != NONE and slot["read"] - books[index]["sent"] >= least:
            return True
    return False


@kernel
def due_runs(
    slots: Records, books: Records, tokens: I32, room: I64, least: int
) -> tuple[Records, Records, I64]:
    """What to send now, within each twin's `room`, which is used up. Those that lack least go first,
    but none that lacks under `least`.

    Returns the runs as the twins and as the model take them, parcel after parcel. Then a row for each parcel:
    its twin, feed, tokens, first run and end.
    """
    runs, stretches, count = np.empty(len(slots), RUN), np.empty(len(slots), STRETCH), 0
    places, lacking = np.empty(len(slots), np.int64), np.zeros(len(slots), np.int64)
    for index, slot in enumerate(slots):
        if slot["size"] and books[index]["asker"] != NONE:
            lacking[index] = slot["read"] - books[index]["sent"]
    some = np.flatnonzero(lacking >= least)
    for at in some[np.argsort(lacking[some], kind="mergesort")]:
        slot, book, run, stretch = slots[at], books[at], runs[count], stretches[count]
        size = min(lacking[at], room[book["asker"]])
        if size <= 0:
            continue
        room[book["asker"]] -= size
        run["handle"], run["slot"], run["start"] = slot["handle"], book["slot"], book["sent"]
        book["sent"] += size
        run["end"], run["digest"] = book["sent"], _digest(book, slot, tokens, book["sent"])
        stretch["handle"], stretch["trunk"] = slot["handle"], slot["start"]
        stretch["start"], stretch["end"] = run["start"], run["end"]
        places[count], count = book["feed"] << 8 | book["asker"], count + 1
    order = np.argsort(places[:count], kind="mergesort")
    parcels, last = np.zeros((count, 5), np.int64), -1
    for index, at in enumerate(order):
        if not index or places[at] != places[order[index - 1]]:
            last += 1
            parcels[last, 0], parcels[last, 1], parcels[last, 3] = places[at] & 255, places[at] >> 8, index
        parcels[last, 2] += runs[at]["end"] - runs[at]["start"]
        parcels[last, 4] = index + 1
    return runs[order], stretches[order], parcels[: last + 1]


@lean_kernel
def add_up(runs: Records, tokens: int) -> bool:
    """Whether there are any runs, each has tokens, and together they have that many."""
    for run in runs:
        if run["start"] < 0 or run["end"] <= run["start"] or run["end"] - run["start"] > tokens:
            return False
        tokens -= run["end"] - run["start"]
    return len(runs) > 0 and tokens == 0


@kernel
def accept(
    slots: Records, books: Records, tokens: I32, runs: Records, now: float
) -> tuple[Records, Flags, Records]:
    """Raise `read` by each run that continues the very same text.

    Returns those for the model, a flag for each row of states that they use, and the runs to stop.
    """
    stretches, stops, count, stopped = np.empty(len(runs), STRETCH), np.zeros(len(runs), WANT), 0, 0
    used, row = np.zeros((runs["end"] - runs["start"]).sum(), np.bool_), 0
    for run in runs:
        index, start, end = run["slot"], run["start"], run["end"]
        row += end - start
        if not (0 <= index < len(slots) and slots[index]["size"] and slots[index]["handle"] == run["handle"]):
            stops[stopped]["handle"], stops[stopped]["slot"], stops[stopped]["start"] = run["handle"], 0, NONE
            stopped += 1
            continue
        slot, book, stretch = slots[index], books[index], stretches[count]
        if end <= slot["read"]:
            continue
        if start > slot["read"] or end > slot["size"] or _digest(book, slot, tokens, end) != run["digest"]:
            book["told"], book["missed"] = book["told"] if book["missed"] else NONE, True
            continue
        stretch["handle"], stretch["trunk"] = slot["handle"], slot["start"]
        stretch["start"], stretch["end"], count = slot["read"], end, count + 1
        used[row - (end - slot["read"]) : row] = True
        slot["read"] = book["told"] = end
        book["missed"], book["moved_at"] = False, now
    return stretches[:count], used, stops[:stopped]


def warm(slots: Records, tokens: I32) -> None:
    """Load the kernels, with a forest's columns."""
    books, sources = np.array([BLANK] * len(slots), BOOK), np.frombuffer(bytes(len(slots)), np.uint8)
    wants = choose(
        slots, books, sources, none := np.zeros(len(slots), np.bool_), none, np.ones(1, np.bool_), 0.0, 1.0
    )[2]
    subscribe(slots, books, wants, 0, 0)
    runs, stretches, _ = due_runs(slots, books, tokens, np.ones(1, np.int64), 1)
    is_due(slots, books, 1)
    add_up(runs, 0)
    accept(slots, books, tokens, runs, 0.0)
    Stretches(tokens, stretches).spelt()
