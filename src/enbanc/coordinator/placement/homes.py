"""Gives each session a home among each firm's servers, and a copy at a second one if it has room.

Only its home scores a session's drafts, so a firm's servers add up. A copy keeps the text read, and stands
in while the home cannot be relied on.

After `replace_lost`, every open slot has a home at every firm that has a server. A home scores whatever the
policy advises, so every root is asked of every firm.
"""

import itertools
from typing import NamedTuple

import numpy as np

from enbanc.coordinator.placement import pairs, strays
from enbanc.coordinator.placement.health import Health
from enbanc.coordinator.placement.loads import Loads, costs, has_many, is_overdue, other_than
from enbanc.coordinator.placement.losses import replace_absent, take_back
from enbanc.coordinator.placement.pairs import next_in_line
from enbanc.coordinator.placement.progress import Unread
from enbanc.coordinator.placement.room import Room, is_limited, spare_room, trim_copies
from enbanc.coordinator.trees import Editor, Trees
from enbanc.coordinator.verify.servers import Server
from enbanc.coordinator.verify.states import LISTED
from enbanc.decoding.arrays import F64, I64, U8, Flags, Records
from enbanc.forest.arena import grown
from enbanc.forest.trees import NONE
from enbanc.forest.work import HOME, NO_SOURCE, STAND_IN, STANDBY
from enbanc.jit import kernel, lean_kernel
from enbanc.tuning import Tuning
from enbanc.wire.spans import Affinity, Span

FEWEST_SESSIONS = 16
"""With fewer, every copy scores: sharing would save less time than it takes to notice a stall."""
_ROAMING_SESSIONS = 4
"""With no more, a tag may lead outside our span, since spans then shift faster than gateways hear of it."""
CHECK_EVERY = 100
"""At each firm one session in this many is scored by two servers, whose answers are compared."""
_CHECK_TURNS = 5
"""The firms take turns at that, in so many sets. Each check lies outside our span, and adds a link."""
_KEEPERS = 3
"""So many twins share a server's copies. More would share a loss better, but each adds a link to write to."""
_KEEP_COPY = 1.3
"""Copies are dropped only once they cost this multiple of what a new one may."""
_LOPSIDED, _SPARE_SESSIONS = 1.6, 4
"""Sessions under way move only off a server with this multiple of another's load, and this many more."""
_LASTING = 10
"""They leave our span only once that has lasted for so many calls, since we hear late of the load there."""
_GATHERED = 3
"""The strays that move in one call."""
_STARVED_S = 5.0
"""A session that has waited this long at a server that answers is tried at one where none waits."""
_READING_S = 60.0
"""It is left for this much longer if its long text is said to be in a queue, from its last progress."""
_SWAP_EVERY_S, _SETTLED_S = 1.0, 3.0
"""The least time between two moves of long texts, since loads are reported late, and between two of one."""

_PLACE = np.dtype(
    [
        ("home", np.int64),  # a server's number, or NONE
        ("copy", np.int64),
        ("since", np.int64),  # the serial of the work that moved the session to this home, or 0
        ("proven", np.int64),  # `since` plus one, once this home has been reliable, and so has read the text
        ("former", np.int64),  # a lost home that may still have its text read, or NONE
        ("owed_size", np.int64),  # its size when the firm first owed it a root after that loss, or 0
        ("omissions", np.int64),  # how many homes said that they were done, but left out one root
        ("omitted_size", np.int64),  # its size at that root
        ("least_cap", np.int64),  # a server that discloses less has declined it
        ("excused_home", np.int64),  # the home, if the last work left it without the text; else NONE
        ("excused_copy", np.int64),  # the same, or if it only takes states from the home
        ("checked", np.bool_),
        ("cold", np.bool_),  # its former home has restarted
        ("worthwhile", np.bool_),  # the firm has time for its copy, which otherwise ends with its cause
    ]
)


class Roles(NamedTuple):
    """By firm, server and slot."""

    roles: U8
    sources: U8
    """The twin from which the server takes the slot's states, or `NO_SOURCE`."""


@kernel
def _review(
    slots: Records, sessions: Records, places: Records, servers: Records, prices: F64, few: bool, serial: int
) -> tuple[U8, U8]:
    """Add and drop copies. Returns the `Roles`.

    `prices` is, for each firm, what copies would cost as a share of the most that they are worth.
    """
    roles = np.zeros((*servers.shape, len(slots)), np.uint8)
    sources = np.full(roles.shape, NO_SOURCE, np.uint8)
    for slot in range(len(places)):
        for firm in range(len(servers) if slots[slot]["size"] else 0):
            place, row, session = places[slot, firm], servers[firm], sessions[slot]
            place["excused_home"] = place["excused_copy"] = NONE
            if place["home"] == NONE:
                continue
            if session["long"] and slots[slot]["size"] == session["first_size"]:
                _avoid_stall(place, row, session, serial)
            home, copy = row[place["home"]], place["copy"]
            has_read = home["warm"] and home["serial"] >= place["since"]
            if has_read and home["health"] <= (Health.LATE if _are_linked(row, place) else Health.PROMPT):
                place["proven"] = place["since"] + 1
            if copy != NONE and has_read and row[copy]["leaving"] and not is_overdue(home):
                place["copy"] = copy = NONE
            if place["worthwhile"] and copy != NONE:
                place["worthwhile"] = prices[firm] < _KEEP_COPY
            else:  # A text that was lost is read once first. Servers that have restarted seem to be free.
                place["worthwhile"] = prices[firm] < 1 and place["former"] == NONE
            if is_overdue(home) or home["leaving"] or place["checked"] or place["worthwhile"]:
                if copy == NONE or (is_overdue(home) and is_overdue(row[copy])):
                    salt = place["home"] if place["checked"] else session["salt"]
                    other = other_than(row, place["home"], salt, _KEEPERS)
                    if session["long"] and not is_overdue(home):
                        other = next_in_line(row, session, place["home"])
                    if other != NONE and (is_overdue(home) or not row[other]["leaving"]):
                        place["copy"] = other
            elif place["proven"] > place["since"]:
                place["copy"] = NONE
            _cast(place, row, few, session["long"], roles[firm, :, slot], sources[firm, :, slot])
    return roles, sources


@lean_kernel
def _avoid_stall(place: np.void, row: Records, session: np.void, serial: int) -> None:
    """A long text that has yet to be served is as near at its other server, unless it is being read."""
    stalled, unread = row[place["home"]]["health"] == Health.STALLED, session["unread_at"] > -np.inf
    if stalled and not (
        place["since"] > place["proven"] or unread or place["omissions"] or place["least_cap"]
    ):
        other = next_in_line(row, session, place["home"])
        if other != NONE and place["copy"] == other and row[other]["health"] <= Health.LATE:
            place["home"], place["copy"] = other, place["home"]
            place["since"], place["proven"] = serial, serial + 1


@lean_kernel
def _are_linked(row: Records, place: np.void) -> bool:
    return bool(
        place["copy"] != NONE and place["home"] < 63 and row[place["copy"]]["linked"] >> place["home"] & 1
    )


@lean_kernel
def _cast(place: np.void, row: Records, few: bool, long: bool, roles: U8, sources: U8) -> None:
    """Give one session's home and copy their roles. At most one takes states from the other.

    A copy that watches its home stands in only if that has stalled, or has yet to get the text. Any other
    cannot tell a stall from a long pass, so it stands in whenever the home is late or has text to read.
    A `long` text is too dear to score twice, and may be parked, so its copy waits until the home is overdue.
    """
    home, copy, linked = place["home"], place["copy"], _are_linked(row, place)
    roles[home] = HOME
    if copy == NONE:
        return
    few = few and not long
    if linked or long:
        has_text = place["proven"] > place["since"] or not place["since"]
        reliable = has_text and row[home]["health"] <= (Health.STALLED if long else Health.LATE)
    else:
        has_read = row[home]["warm"] and row[home]["serial"] >= place["since"]
        reliable = has_read and row[home]["health"] == Health.PROMPT
    roles[copy] = STANDBY if reliable and not (few or place["checked"]) else STAND_IN
    if not linked or place["checked"] or (few and reliable):  # Shared states would make both wrong alike.
        return
    if reliable:
        sources[copy], place["excused_copy"] = home, copy
    elif row[copy]["health"] <= Health.LATE:
        sources[home] = copy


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
                if number not in (NONE, place["excused_home"], place["excused_copy"]):
                    oldest[firm, number] = min(oldest[firm, number], asked_at)
            home = servers[firm, place["home"]]
            done = asked_at < home["done_at"] and place["since"] <= home["done_serial"]
            # The stand-in for such a home is the server that left this root out.
            stranded = is_overdue(home) and place["omitted_size"] == trees.slots[slot]["size"]
            if home["present"] and (done or stranded):
                omitted[count, 0], omitted[count, 1], count = slot, firm, count + 1
    return oldest, omitted[:count]


@kernel
def _starved(trees: Trees, places: Records, sessions: Records, asked_before: float) -> I64:
    """At each firm, the longest session whose root has been owed since then, or NONE."""
    longest = np.full(places.shape[1], NONE)
    for slot in range(len(places)):
        root, size = trees.slots[slot]["root"], trees.slots[slot]["size"]
        if (
            sessions[slot]["unread_at"] > asked_before
            and max(sessions[slot]["moved_at"], sessions[slot]["advanced_at"]) > asked_before - _READING_S
        ):
            continue
        for firm in range(len(longest) if size and trees.marks[root]["asked_at"] < asked_before else 0):
            owed = trees.cells[root, firm]["state"] < LISTED and places[slot, firm]["home"] != NONE
            if owed and (longest[firm] == NONE or size > trees.slots[longest[firm]]["size"]):
                longest[firm] = slot
    return longest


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
        self._sessions: Records = np.zeros(0, pairs.SESSION)
        self._admitted, self._turn, self._turn_ends = itertools.count(1), 0, 0
        self._lopsided_for = np.zeros(editor.cells.shape[1], np.int64)
        self._swapped_at = -np.inf
        self.span = Span()
        """The positions to which new sessions keep."""

    def room(self, servers: Records) -> Room:
        slots = self._editor.forest.slots
        return Room(
            slots, self._places, servers, Loads(servers, _count(slots, self._places, servers), self.span)
        )

    def place(self, slot: int, tag: int | None, room: Room) -> None:
        """Find homes for a new slot.

        Sessions with one prefix-cache tag prefer the same homes, the more so the more there is to read.
        """
        slots = self._editor.forest.slots
        self._places, self._sessions = grown(self._places, len(slots)), grown(self._sessions, len(slots))
        size, key = int(slots[slot]["size"]), int(slots[slot]["handle"] if tag is None else tag)
        position, loyalty = Affinity.of(key, 0 if tag is None else size, self._tuning)
        self._places[slot] = NONE, NONE, 0, 0, NONE, 0, 0, 0, 0, NONE, NONE, False, False, False
        sessions, admitted = int(np.count_nonzero(slots["size"])), next(self._admitted)
        roams = tag is not None and sessions <= (1 if has_many(room.servers).any() else _ROAMING_SESSIONS)
        self._sessions[slot] = (
            key % 2**62 >> 32,
            position,
            size >= self._tuning.long_among(slots["size"].sum(), sessions),
            0,
            -np.inf,
            size,
            self._now,
            -np.inf,
        )
        wanted = self._preferred(slot, size, room.servers) if self._sessions[slot]["long"] else ()
        self._places["home"][slot] = room.choose(size, position, loyalty, wanted, roams=roams)
        if admitted % (CHECK_EVERY // _CHECK_TURNS) == 0:
            if admitted >= self._turn_ends:  # A turn outlasts most of the sessions that it begins with.
                self._turn, self._turn_ends = self._turn + 1, admitted + 2 * sessions
            self._places["checked"][slot, (self._turn - 1) % _CHECK_TURNS :: _CHECK_TURNS] = True

    def is_long(self, slot: int) -> bool:
        return bool(self._sessions[slot]["long"])

    def recall(self, slot: int, servers: bytes) -> None:
        """A slot that has just been placed had its last token from these servers, one of each firm."""
        self._places["former"][slot] = np.frombuffer(servers, np.uint8)
        self._places["since"][slot] = self._editor.serial

    def note_arrival(self, firm: int, server: int) -> None:
        """A server has a new mirror, and must show anew that it has read the sessions that are still its."""
        self._places["since"][:, firm][self._places["home"][:, firm] == server] = self._editor.serial

    def note_restart(self, firm: int, server: int) -> None:
        self._places["cold"][:, firm] |= self._places["former"][:, firm] == server

    def replace_lost(self, servers: Records) -> bool:
        """Give a lost server's sessions other homes, and return to one that is back those that still wait.

        Returns whether any has returned.
        """
        trees, places = self._editor.trees(), self._places
        if not replace_absent(trees, places, self._sessions, servers):
            return False
        before = places["home"].copy()
        take_back(trees, places, servers, spare_room(trees.slots, places, servers))
        return bool((before != places["home"]).any())

    def review(self, servers: Records) -> Roles:
        self.replace_lost(servers)
        slots = self._editor.forest.slots
        sizes, prices = slots["size"], np.full(len(servers), np.inf)
        if servers.shape[1] > 1 and sizes.any():
            sessions, present = _count(slots, self._places, servers), servers["present"]
            reading_s = sizes[sizes > 0].mean() * sessions * servers["token_s"] * present
            means_s = reading_s.sum(axis=1) / np.maximum(present.sum(axis=1), 1)
            prices = (means_s + 1e-9) / self._tuning.copy_reading_s
        few = int(np.count_nonzero(sizes) + sizes.sum() // (8 * self._tuning.long_text)) < FEWEST_SESSIONS
        copies = self._places["copy"].copy() if is_limited(servers) else None
        roles = Roles(
            *_review(slots, self._sessions, self._places, servers, prices, few, self._editor.serial)
        )
        if copies is not None:
            trim_copies(slots, self._places, copies, servers, *roles)
        return roles

    def await_texts(self, slots: list[int], firm: int, server: int) -> None:
        """After `review`: the work leaves these slots out at a server, which so owes nothing for them."""
        for slot in slots:
            place = self._places[slot, firm]
            if place["home"] == server:
                relied_on = place["proven"] > place["since"] or not place["since"]
                place["excused_home"], place["since"] = server, self._editor.serial + 1
                if relied_on and self._sessions[slot]["long"]:  # or its copy would begin to read it
                    place["proven"] = place["since"] + 1
            else:
                place["excused_copy"] = server

    def compared(self) -> list[bytes]:
        """For each firm, a flag for each slot that two of its servers score, to check each other."""
        return [row.tobytes() for row in (self._places["checked"] & (self._places["copy"] != NONE)).T]

    def debts(self, servers: Records) -> tuple[F64, I64]:
        """For each server, when the oldest root that it owes was asked, or infinity.

        And each slot and firm whose home has said that it has nothing left to do, yet owes the root, or
        is overdue with a root that another has omitted.
        """
        return _debts(self._editor.trees(), self._places, servers)

    def rebalance(self, servers: Records, unread: Unread) -> None:
        """Move sessions off servers that are leaving or neglect them, and one at each lopsided firm."""
        self._swap(servers, unread)
        self._rescue_starved(servers)
        if is_limited(servers) and (servers["health"] >= Health.OVERDUE).any():
            self.review(servers)  # It drops the copies that do not fit.
            self._leave_overdue(servers)
        slots, each = self._editor.forest.slots, costs(servers)
        sizes, sessions = slots["size"][: len(self._places)], _count(slots, self._places, servers)
        for firm, number in np.argwhere(servers["leaving"] & (each == np.inf)).tolist():
            for slot in np.flatnonzero((sizes > 0) & (self._places["home"][:, firm] == number)).tolist():
                heirs = self._heirs(slot, firm, servers)
                if len(heirs := heirs[each[firm, heirs] < np.inf]):
                    self._move(slot, firm, int(heirs[self._sessions[slot]["salt"] % len(heirs)]))
        if has_many(servers).any() and np.count_nonzero(sizes) >= FEWEST_SESSIONS:
            self._gather(servers, sizes)
        loads = np.where(each < np.inf, (sessions + 1) * each, np.nan)
        most, least = np.fmax.reduce(loads, axis=1), np.fmin.reduce(loads, axis=1)
        self._lopsided_for = (self._lopsided_for + 1) * (most > _LOPSIDED * least + _SPARE_SESSIONS)
        room, longs = None, np.count_nonzero(self._sessions["long"] & (sizes > 0))
        self._lopsided_for *= 2 * longs <= np.count_nonzero(sizes)  # or a count says nothing of the load
        for firm in np.flatnonzero(self._lopsided_for).tolist():
            full, empty = np.nanargmax(loads[firm]), int(np.nanargmin(loads[firm]))
            places = self._places[:, firm]  # One that was omitted might go back to where that happened.
            here = np.flatnonzero((sizes > 0) & (places["home"] == full) & (places["omissions"] == 0))
            here = here[~self._sessions["long"][here]]
            if len(here) and (servers[firm, empty]["caps"] >= servers[firm, full]["caps"]).all():
                slot, room = here[sizes[here].argmin()], room or self.room(servers)
                may_stray = not has_many(servers)[firm] or each[firm, full] > _LOPSIDED
                allowed = room.ours[firm, empty] or (may_stray and self._lopsided_for[firm] > _LASTING)
                if allowed and room.takers(sizes[slot])[firm, empty]:
                    self._move(slot, firm, empty)

    def may_leave(self, firm: int, number: int, servers: Records) -> bool:
        """Whether the twins that stay have read all of a leaving server's sessions, and have all they can."""
        row, places = servers[firm], self._places[:, firm]
        stays, live = row["present"] & ~row["leaving"], self._editor.forest.slots["size"][: len(places)] > 0
        if stays[places["home"][live & (places["copy"] == number)]].any():
            return False
        return not any(
            len(self._heirs(slot, firm, servers)) or (copy != NONE and stays[copy] and not row[copy]["warm"])
            for slot, copy in enumerate(places["copy"].tolist())
            if live[slot] and places[slot]["home"] == number
        )

    def refer(self, slot: int, firm: int, at_hand: list[Server]) -> None:
        """Move a session to the one of these servers that discloses most, unless it is at such a one."""
        audit = self._editor.forest.slots[slot]["audit"]
        most = max(each.caps[audit] for each in at_hand)
        self._places[slot, firm]["least_cap"] = most
        self.confine(slot, firm, sorted(each.server for each in at_hand if each.caps[audit] == most))

    def confine(self, slot: int, firm: int, allowed: list[int]) -> bool:
        """Move a session to one of these servers, unless it is at one. Returns whether it has moved."""
        if moves := self._places[slot, firm]["home"] not in allowed:
            self._move(slot, firm, allowed[self._sessions[slot]["salt"] % len(allowed)])
        return moves

    def evict(self, slot: int, firm: int, servers: Records) -> bool:
        """Move a session from a home that omitted its root. False once every server has had its turn.

        A home that may have declined it, in favour of a twin that discloses more, has omitted nothing.
        """
        place, present = self._places[slot, firm], np.flatnonzero(servers[firm]["present"])
        able = servers[firm]["caps"][:, self._editor.forest.slots[slot]["audit"]] >= place["least_cap"]
        at_hand = present[able[present] & (servers[firm]["health"][present] < Health.HUNG)]
        if len(at_hand) and not able[place["home"]]:
            self.confine(slot, firm, at_hand.tolist())
            return True
        size = self._editor.forest.slots[slot]["size"]
        place["omissions"] = 1 + place["omissions"] * (place["omitted_size"] == size)
        place["omitted_size"] = size
        self._move(slot, firm, int(present[np.searchsorted(present, place["home"], "right") % len(present)]))
        return bool(place["omissions"] < len(present))

    @property
    def _now(self) -> float:
        return float(self._editor.trees().cursor[0]["now"])

    def _preferred(self, slot: int, size: int, servers: Records) -> list[I64]:
        """The homes of a session that is reading the same text, and then its pair."""
        pair = pairs.preferred(servers, self._sessions, slot, size, self._tuning)
        return [*self._places["home"][self._reading_like(slot)], *pair]

    def _reading_like(self, slot: int) -> Flags:
        """The slots with the same key that are being read, or are too new to have been reported."""
        sessions, live = self._sessions, self._editor.forest.slots["size"][: len(self._sessions)] > 0
        unread = (sessions["unread"] > 0) | (sessions["moved_at"] > self._now - _SWAP_EVERY_S)
        return np.asarray(live & unread & (sessions["position"] == sessions[slot]["position"]))

    def _swap(self, servers: Records, unread: Unread) -> None:
        """Let one long text change places with its copy, away from a server that reads or holds much."""
        sessions, slots = self._sessions, self._editor.forest.slots[: len(self._sessions)]
        longs = np.flatnonzero(sessions["long"] & (slots["size"] > 0))
        for slot, handle, size in zip(longs, slots["handle"][longs], slots["size"][longs], strict=True):
            left = size - unread[handle][0] if handle in unread else 0
            if 0 < left < sessions["unread"][slot]:
                sessions["advanced_at"][slot] = self._now
            sessions["unread"][slot] = left
        sessions["unread_at"][sessions["unread"] > 0] = self._now
        if not len(longs) or (now := self._now) < self._swapped_at + _SWAP_EVERY_S:
            return
        self._swapped_at, longs = now, longs[sessions["moved_at"][longs] < now - _SETTLED_S]
        for slot in longs[np.argsort(slots["size"][longs])].tolist():
            size, places = slots["size"][slot], self._places[slot]
            if sessions["unread"][slot] and np.count_nonzero(self._reading_like(slot)) > 1:
                continue
            if (firms := pairs.swaps(servers, places, size, sessions["unread"][slot], self._tuning)).any():
                for firm in np.flatnonzero(firms).tolist():
                    self._move(slot, firm, int(places[firm]["copy"]))
                return

    def _gather(self, servers: Records, sizes: I64) -> None:
        """Bring a few strays into our span."""
        room = self.room(servers)
        astray = strays.astray(self._places, servers, room.ours)
        slots = np.flatnonzero(astray.any(axis=1) & (sizes > 0) & ~self._sessions["long"])
        for slot in slots[np.argsort(self._sessions["moved_at"][slots])][:_GATHERED].tolist():
            heirs = room.choose(sizes[slot], self._sessions[slot]["position"], 0, (), roams=False)
            able = astray[slot] & strays.can_take_over(servers, self._places["home"][slot], heirs)
            for firm in np.flatnonzero(able & room.ours[np.arange(len(heirs)), heirs]).tolist():
                self._move(slot, firm, int(heirs[firm]))

    def _rescue_starved(self, servers: Records) -> None:
        """An honest backlog cannot be told from a false one, so both are met in the same harmless way.

        The home goes on as a stand-in, and a session that has a copy only changes places with it. So no
        reading is thrown away, however long it takes.
        """
        trees = self._editor.trees()
        now = trees.cursor[0]["now"]
        if ((starved := _starved(trees, self._places, self._sessions, now - _STARVED_S)) == NONE).all():
            return
        fit = servers["warm"] & (servers["health"] == Health.PROMPT)
        prompt = fit & (self.debts(servers)[0] > now - self._tuning.overdue_server_s)
        room = self.room(servers)
        for firm in np.flatnonzero(starved != NONE).tolist():
            slot, row = starved[firm], servers[firm]
            home, copy = self._places[["home", "copy"]][slot, firm].tolist()
            able = (row["caps"] >= row[home]["caps"]).all(axis=1)
            free = np.flatnonzero(able & prompt[firm] & room.takers(trees.slots[slot]["size"])[firm])
            if copy == NONE and len(free):
                self._move(slot, firm, int(free[self._sessions[slot]["salt"] % len(free)]))
            elif copy != NONE and fit[firm, home] and able[copy] and row[copy]["health"] < Health.OVERDUE:
                self._move(slot, firm, copy)

    def _leave_overdue(self, servers: Records) -> None:
        """Where room is limited a copy may not fit, so the home itself moves, and admission makes room."""
        places = self._places
        sizes = self._editor.forest.slots["size"][: len(places)]
        for firm, number in np.argwhere(
            (servers["health"] >= Health.OVERDUE) & (costs(servers) == np.inf)
        ).tolist():
            alone = (sizes > 0) & (places["home"][:, firm] == number) & (places["copy"][:, firm] == NONE)
            for slot in np.flatnonzero(alone).tolist():
                salt = self._sessions[slot]["salt"]
                self._move(slot, firm, other_than(servers[firm], number, salt, servers.shape[1]))
                place = places[slot, firm]
                place["former"], place["owed_size"], place["cold"] = number, 0, False

    def _heirs(self, slot: int, firm: int, servers: Records) -> I64:
        """The servers that stay, and would not decline a session that its home answers."""
        row, place = servers[firm], self._places[slot, firm]
        caps = row["caps"][:, self._editor.forest.slots[slot]["audit"]]
        able = caps >= min(place["least_cap"], caps[place["home"]])
        return np.flatnonzero(row["present"] & ~row["leaving"] & able)

    def _move(self, slot: int, firm: int, to: int) -> None:
        """The former home stands in until the new one has read the text."""
        place = self._places[slot, firm]
        if to != place["home"]:
            place["copy"], place["home"], place["since"] = place["home"], to, self._editor.serial
            place["former"], self._sessions["moved_at"][slot] = NONE, self._now
