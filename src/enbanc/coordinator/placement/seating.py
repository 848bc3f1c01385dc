"""Where each session is at each firm, and what the servers have said that they hold.

Only its *home* scores a session's drafts, so a firm's servers add up. A *copy* at a second server keeps the
text's states, and stands in while the home cannot be relied on or holds less. `check` has the invariants.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import TypeVar

import numpy as np

from enbanc.coordinator.placement.servers import SERVER, is_overdue
from enbanc.coordinator.trees import Editor
from enbanc.decoding.arrays import F64, I64, Flags, Records
from enbanc.forest import varint
from enbanc.forest.arena import grown
from enbanc.forest.errors import ProtocolError
from enbanc.forest.stock import MOST_KEPT, WHOLE, Stock
from enbanc.forest.trees import NONE
from enbanc.forest.work import ABSENT
from enbanc.jit import kernel, lean_kernel

_Amount = TypeVar("_Amount", float, F64)

SESSION = np.dtype([("salt", np.int64), ("long", np.bool_)])
"""Sessions with one key have one salt, and so choose alike. A long text is too dear to score twice."""

PLACE = np.dtype(
    [
        ("home", np.int64),  # a present server's column. After `Homes.settle`, NONE only if the firm has none
        ("copy", np.int64),  # another present server's column, or NONE; NONE if the home is
        ("fresh", np.bool_),  # a new prompt that its first home has yet to read. Any other is under way
        ("copy_leads", np.bool_),  # as of the last review, the copy holds, or may hold, more than the home
        ("stirred_at", np.float64),  # when it got this home, or the home last said that it held more
        ("checked", np.bool_),  # the copy reads and scores it too, and their lists are compared
        ("pinned", np.bool_),  # a server has failed it, so it is not moved for the sake of load
        ("least_cap", np.int64),  # a server that discloses less has declined it
        ("omissions", np.int64),  # how many homes said that they were done, but left out one root
        ("omitted_size", np.int64),  # the session's size at that root
    ]
)
"""By slot and firm."""

TEXT = np.dtype(
    [
        ("role", np.uint8),  # as it was last sent. If `ABSENT`, the whole record is zero
        ("works", np.bool_),  # it reads or scores the text, and does not only take its states
        ("opened", np.int64),  # the serial of the work that opened it. Earlier words were of another text
        ("cast", np.int64),  # the serial of the work that gave the role
        ("said", np.bool_),  # the server has answered since it opened. Otherwise `held` is 0
        ("held", np.int64),  # the tokens that it last said it held, or `WHOLE`
    ]
)
"""By slot, firm and column: one session in one server's mirror."""


@dataclass(slots=True)
class Kept:
    """What a server has said that it holds outside our mirror: the sum of the changes in its `Stock`."""

    orphans: dict[int, int] = field(default_factory=dict)
    tagged: dict[int, int] = field(default_factory=dict)

    def hear(self, stock: Stock) -> None:
        for known, changes in (self.orphans, stock.orphans), (self.tagged, stock.tagged):
            known.update(changes)
            for key in (key for key, tokens in changes.items() if not tokens):
                del known[key]
            if len(known) > MOST_KEPT:
                raise ProtocolError("it claims to keep too many texts")


@lean_kernel
def lack(text: np.void, size: int) -> int:
    return int(max(size - text["held"], 0))


def crowd_of(sessions: _Amount, tokens: _Amount, long_text: float) -> _Amount:
    """What sessions cost their home, in short ones. A pass goes over every token that it serves."""
    return sessions + tokens / long_text


@kernel
def _tally(slots: Records, places: Records, texts: Records, servers: Records) -> F64:
    found = np.zeros((3, servers.shape[0], servers.shape[1]))
    for slot, firm in np.ndindex(places.shape):
        size, place = int(slots[slot]["size"]), places[slot, firm]
        home = place["home"]
        if size and home != NONE:
            found[0, firm, home] += 1
            found[1, firm, home] += size
            if place["copy"] == NONE:
                found[2, firm, home] += lack(texts[slot, firm, home], size) * (not place["fresh"])
            elif is_overdue(servers[firm, home]) and texts[slot, firm, place["copy"]]["said"]:
                found[2, firm, place["copy"]] += lack(texts[slot, firm, place["copy"]], size)
    return found


@lean_kernel
def _hear(
    places: Records, texts: Records, firm: int, column: int, words: I64, serial: int, now: float
) -> bool:
    for at in range(0, len(words) - 1, 2):
        slot, held = words[at], words[at + 1] - 1 if words[at + 1] else WHOLE
        if slot >= len(places):
            return False
        text = texts[slot, firm, column]
        if text["role"] != ABSENT and text["opened"] <= serial:
            if held > text["held"] and places[slot, firm]["home"] == column:
                places[slot, firm]["stirred_at"] = now
            text["said"], text["held"] = True, held
    return len(words) % 2 == 0


class Seating:
    def __init__(self, editor: Editor) -> None:
        self.editor, firms = editor, editor.cells.shape[1]
        self.servers: Records = np.zeros((firms, 1), SERVER)
        self.linked: Flags = np.zeros((firms, 1, 1), np.bool_)
        """By firm and two columns: whether the first takes states from the second, and watches it."""
        self.kept: list[Sequence[Kept]] = [()] * firms
        self.sessions: Records = np.zeros(0, SESSION)
        self.places: Records = np.zeros((0, firms), PLACE)
        self.texts: Records = np.zeros((0, firms, 1), TEXT)
        self.tags: dict[int, Sequence[int]] = {}
        """By slot."""

    @property
    def slots(self) -> Records:
        return self.editor.forest.slots[: len(self.places)]

    @property
    def now(self) -> float:
        return float(self.editor.trees().cursor[0]["now"])

    def clear(self, slot: int) -> None:
        """Make room for a slot that has just been opened."""
        columns, count = (self.sessions, self.places, self.texts), len(self.editor.forest.slots)
        self.sessions, self.places, self.texts = (grown(each, count) for each in columns)
        self.places[slot] = NONE, NONE, False, False, self.now, False, False, 0, 0, 0
        self.texts[slot] = 0

    def reseat(self, firm: int, formers: Sequence[int], kept: Sequence[Kept]) -> None:
        """A firm's servers are now those that had these columns, or NONE if new. The caller enters them.

        A lost home's copy takes its place.
        """
        self.kept[firm] = kept
        stay = [column for column, former in enumerate(formers) if former != NONE]
        olds, columns = [formers[column] for column in stay], np.full(self.servers.shape[1] + 1, NONE)
        columns[olds], texts, places = stay, self.texts[:, firm, olds], self.places[:, firm]
        self._resize(max(1, *map(len, self.kept)))
        self.servers[firm], self.linked[firm], self.texts[:, firm] = 0, False, 0
        self.texts[:, firm, stay] = texts
        live = self.slots["size"] > 0
        homes, copies = (np.where(live, columns[places[name] * live], NONE) for name in ("home", "copy"))
        lost = homes == NONE
        places["home"], places["copy"] = np.where(lost, copies, homes), np.where(lost, NONE, copies)
        places["fresh"][lost], places["pinned"][lost], places["stirred_at"][lost] = False, False, self.now

    def hear(self, firm: int, column: int, stock: Stock, serial: int, now: float) -> None:
        """`serial` is of the last work that the server had applied."""
        if stock.orphans or stock.tagged:
            self.kept[firm][column].hear(stock)
        if not _hear(self.places, self.texts, firm, column, varint.unpack(stock.slots), serial, now):
            raise ProtocolError("it speaks of a session that it was never sent")

    def holdings(self, slot: int, firm: int) -> I64:
        """By column, how much of a slot's text each server may have without having been sent it."""
        row, tags = self.editor.forest.slots[slot], self.tags.get(slot, ())
        found = np.zeros(self.servers.shape[1], np.int64)
        for column, kept in enumerate(self.kept[firm]):
            if kept.orphans or kept.tagged:
                own = kept.orphans.get(int(row["handle"]), 0)
                found[column] = min(max([own, *(kept.tagged.get(tag, 0) for tag in tags)]), row["size"])
        return found

    def tally(self) -> F64:
        """By firm and column: our sessions at home, their tokens, and what it must read of paused ones."""
        return _tally(self.slots, self.places, self.texts, self.servers)

    def at_home(self, firm: int) -> tuple[I64, Records]:
        """The slots that have a home at a firm, and their texts there."""
        homes = self.places["home"][:, firm]
        slots = np.flatnonzero((self.slots["size"] > 0) & (homes != NONE))
        return slots, self.texts[slots, firm, homes[slots]]

    def move(self, slot: int, firm: int, to: int) -> None:
        """The former home becomes the copy, and so stands in for as long as it holds more."""
        place = self.places[slot, firm]
        if to != place["home"]:
            place["copy"], place["home"] = place["home"], to
            place["fresh"], place["stirred_at"] = False, self.now

    def check(self) -> None:
        """Assert the invariants, as they hold after a step. Tests call it."""
        present, live = self.servers["present"], self.slots["size"] > 0
        assert present.tolist() == [[at < len(row) for at in range(present.shape[1])] for row in self.kept]
        homes, copies, counts = self.places["home"][live], self.places["copy"][live], present.sum(axis=1)
        assert ((homes < counts) & (copies < counts) & ((homes == NONE) == (counts == 0))).all()
        assert ((copies != homes) | (copies == NONE)).all()
        sent = self.texts["role"] != ABSENT
        assert not (sent & ~present).any()
        assert (self.texts[~sent] == np.zeros((), TEXT)).all()
        assert (self.texts["said"] | (self.texts["held"] == 0)).all()
        assert (self.texts["opened"] <= self.texts["cast"]).all()
        assert (sent.sum(axis=2) <= 2).all(), "a session is in three mirrors of one firm"

    def _resize(self, width: int) -> None:
        if (kept := min(width, before := self.servers.shape[1])) == before == width:
            return
        servers, linked, texts = self.servers, self.linked, self.texts
        self.servers = np.zeros((len(servers), width), SERVER)
        self.linked = np.zeros((len(servers), width, width), np.bool_)
        self.texts = np.zeros((*texts.shape[:2], width), TEXT)
        self.servers[:, :kept], self.texts[..., :kept] = servers[:, :kept], texts[..., :kept]
        self.linked[:, :kept, :kept] = linked[:, :kept, :kept]
