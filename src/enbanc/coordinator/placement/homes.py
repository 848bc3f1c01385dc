"""Gives each session a home among each firm's servers, and perhaps a copy at a second one.

Only its home reads a session's prompt, scores its drafts and keeps its cache, so a firm's servers add up.
A copy keeps the text read, and stands in while the home cannot be relied on.

After `review`, every open slot has a home at every firm that has a server. A home scores whatever the policy
advises, so every root is asked of every firm.
"""

import itertools

import numpy as np

from enbanc.coordinator.placement.loads import Loads, costs, other_than
from enbanc.coordinator.placement.room import Room, is_limited, trim_copies
from enbanc.coordinator.trees import Editor, Trees
from enbanc.coordinator.verify.states import LISTED
from enbanc.decoding.arrays import F64, I64, U8, Records
from enbanc.jit import kernel
from enbanc.tuning import Tuning
from enbanc.wire.arena import grown
from enbanc.wire.forest import NONE
from enbanc.wire.work import HOME, STAND_IN, STANDBY

FEWEST_SESSIONS = 16
"""With fewer, every copy scores: sharing would save less time than it takes to notice a stall."""
CHECK_EVERY = 100
"""One session in this many is scored by two servers of each firm, whose answers are compared."""
_KEEP_COPY = 1.5
"""Copies are dropped only once they cost this multiple of what a new one may."""
_MOST_LOYALTY = 0.3
_LOPSIDED, _SPARE_SESSIONS = 1.6, 4
"""Sessions under way move only off a server with this multiple of another's load, and this many more."""

_PLACE = np.dtype(
    [
        ("home", np.int64),  # a server's number, or NONE
        ("copy", np.int64),
        ("since", np.int64),  # the serial of the work that moved the session to this home, or 0
        ("omissions", np.int64),  # how many homes said that they were done, but left out its root
    ]
)
_SESSION = np.dtype([("salt", np.int64), ("checked", np.bool_)])


@kernel
def _review(
    slots: Records, sessions: Records, places: Records, servers: Records, prices: F64, serial: int, few: bool
) -> U8:
    """Replace lost homes, and add and drop copies. Returns the role of each firm's each server in each slot.

    `prices` is, for each firm, what copies would cost as a share of the most that they are worth.
    """
    roles = np.zeros((*servers.shape, len(slots)), np.uint8)
    for slot in range(len(places)):
        for firm in range(len(servers) if slots[slot]["size"] else 0):
            place, row, session = places[slot, firm], servers[firm], sessions[slot]
            if place["copy"] != NONE and not row[place["copy"]]["present"]:
                place["copy"] = NONE
            if place["home"] == NONE or not row[place["home"]]["present"]:
                heir = place["copy"] if place["copy"] != NONE else other_than(row, NONE, session["salt"])
                place["home"], place["copy"], place["since"] = heir, NONE, serial
                if heir == NONE:
                    continue
            home, copy = row[place["home"]], place["copy"]
            reliable = home["fit"] and home["serial"] >= place["since"]
            if copy != NONE and reliable and row[copy]["leaving"]:
                place["copy"] = copy = NONE
            if home["overdue"] or session["checked"] or prices[firm] < (_KEEP_COPY if copy >= 0 else 1):
                if copy == NONE or (home["overdue"] and row[copy]["overdue"]):
                    other = other_than(row, place["home"], session["salt"])
                    if other != NONE and (home["overdue"] or not row[other]["leaving"]):
                        place["copy"] = other
            elif reliable:
                place["copy"] = NONE
            roles[firm, place["home"], slot] = HOME
            if place["copy"] != NONE:
                idle = reliable and not (few or session["checked"])
                roles[firm, place["copy"], slot] = STANDBY if idle else STAND_IN
    return roles


@kernel
def _debts(trees: Trees, places: Records, servers: Records) -> tuple[F64, I64]:
    oldest, omitted, count = np.full(servers.shape, np.inf), np.empty((places.size, 2), np.int64), 0
    for slot in range(len(places)):
        root = trees.slots[slot]["root"]
        if not trees.slots[slot]["size"] or trees.marks[root]["verdict"] >= 0:
            continue
        for firm in range(len(servers)):
            place, asked_at = places[slot, firm], trees.marks[root]["asked_at"]
            if trees.cells[root, firm]["state"] >= LISTED or place["home"] == NONE:
                continue
            for number in (place["home"], place["copy"]):
                if number != NONE:
                    oldest[firm, number] = min(oldest[firm, number], asked_at)
            home = servers[firm, place["home"]]
            if home["present"] and asked_at < home["done_at"] and place["since"] <= home["done_serial"]:
                omitted[count, 0], omitted[count, 1], count = slot, firm, count + 1
    return oldest, omitted[:count]


@kernel
def _count(slots: Records, places: Records, servers: Records) -> F64:
    sessions = np.zeros(servers.shape)
    for firm, number in np.ndindex(servers.shape):
        sessions[firm, number] = servers[firm, number]["elsewhere"]
    for slot, firm in np.ndindex(places.shape):
        if slots[slot]["size"] and places[slot, firm]["home"] != NONE:
            sessions[firm, places[slot, firm]["home"]] += 1
    return sessions


class Homes:
    """Each method takes the table of servers, whose number of columns must never fall."""

    def __init__(self, editor: Editor, tuning: Tuning) -> None:
        self._editor, self._tuning = editor, tuning
        self._places: Records = np.zeros((0, editor.cells.shape[1]), _PLACE)
        self._sessions: Records = np.zeros(0, _SESSION)
        self._admitted = itertools.count(1)

    def room(self, servers: Records) -> Room:
        slots = self._editor.forest.slots
        return Room(slots, self._places, servers, Loads(servers, _count(slots, self._places, servers)))

    def place(self, slot: int, tag: int | None, room: Room) -> None:
        """Find homes for a new slot.

        Sessions with one prefix-cache tag prefer the same homes, the more so the more there is to read.
        """
        slots = self._editor.forest.slots
        self._places, self._sessions = grown(self._places, len(slots)), grown(self._sessions, len(slots))
        salt, position = divmod(int(slots[slot]["handle"] if tag is None else tag) % 2**62, 2**32)
        size = int(slots[slot]["size"])
        loyalty = 0 if tag is None else min(size / self._tuning.loyal_tokens, _MOST_LOYALTY)
        self._places[slot] = NONE, NONE, 0, 0
        self._places["home"][slot] = room.choose(size, position / 2**32, loyalty)
        self._sessions[slot] = salt, next(self._admitted) % CHECK_EVERY == 0

    def review(self, servers: Records) -> U8:
        """Returns the roles by firm, server and slot."""
        slots = self._editor.forest.slots
        sizes, prices = slots["size"], np.full(len(servers), np.inf)
        if servers.shape[1] > 1 and sizes.any():
            sessions, present = _count(slots, self._places, servers), servers["present"]
            reading_s = sizes[sizes > 0].mean() * sessions * servers["token_s"] * present
            means_s = reading_s.sum(axis=1) / np.maximum(present.sum(axis=1), 1)
            prices = (means_s + 1e-9) / self._tuning.copy_reading_s
        few = int(np.count_nonzero(sizes)) < FEWEST_SESSIONS
        copies = self._places["copy"].copy() if is_limited(servers) else None
        roles = _review(slots, self._sessions, self._places, servers, prices, self._editor.serial, few)
        if copies is not None:
            trim_copies(slots, self._places, copies, servers, roles)
        return roles

    def debts(self, servers: Records) -> tuple[F64, I64]:
        """For each server, when the oldest root that it owes was asked, or infinity.

        And each slot and firm whose home has said that it has nothing left to do, yet owes the root.
        """
        return _debts(self._editor.trees(), self._places, servers)

    def rebalance(self, servers: Records) -> None:
        """Move sessions off servers that are leaving, and one at each firm that is lopsided."""
        slots, each = self._editor.forest.slots, costs(servers)
        sizes, sessions = slots["size"][: len(self._places)], _count(slots, self._places, servers)
        for firm, number in np.argwhere(servers["leaving"] & (each == np.inf)).tolist():
            for slot in np.flatnonzero((sizes > 0) & (self._places["home"][:, firm] == number)).tolist():
                self._move(slot, firm, other_than(servers[firm], number, self._sessions[slot]["salt"]))
        loads = np.where(each < np.inf, (sessions + 1) * each, np.nan)
        most, least = np.fmax.reduce(loads, axis=1), np.fmin.reduce(loads, axis=1)
        room = None
        for firm in np.flatnonzero(most > _LOPSIDED * least + _SPARE_SESSIONS).tolist():
            full, empty = np.nanargmax(loads[firm]), int(np.nanargmin(loads[firm]))
            here = np.flatnonzero((sizes > 0) & (self._places["home"][:, firm] == full))
            if len(here) and (servers[firm, empty]["caps"] >= servers[firm, full]["caps"]).all():
                slot, room = here[sizes[here].argmin()], room or self.room(servers)
                if room.takers(sizes[slot])[firm, empty]:
                    self._move(slot, firm, empty)

    def refer(self, slot: int, firm: int, servers: Records) -> None:
        """Move a session to the server of this firm that discloses most, unless it is at such a one."""
        caps = servers[firm]["caps"][:, self._editor.forest.slots[slot]["audit"]]
        caps = np.where(servers[firm]["present"], caps, -1)
        if caps[self._places[slot, firm]["home"]] < caps.max():
            most = np.flatnonzero(caps == caps.max())
            self._move(slot, firm, int(most[self._sessions[slot]["salt"] % len(most)]))

    def evict(self, slot: int, firm: int, servers: Records) -> bool:
        """Move a session from a home that omitted its root. False once every server has had its turn."""
        place, present = self._places[slot, firm], np.flatnonzero(servers[firm]["present"])
        place["omissions"] += 1
        self._move(slot, firm, int(present[np.searchsorted(present, place["home"], "right") % len(present)]))
        return bool(place["omissions"] < len(present))

    def _move(self, slot: int, firm: int, to: int) -> None:
        """The former home stands in until the new one has read the text."""
        place = self._places[slot, firm]
        if to != place["home"]:
            place["copy"], place["home"], place["since"] = place["home"], to, self._editor.serial
