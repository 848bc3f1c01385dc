"""The rules that give a session its homes, and move them. journal/holdings.md has the reasons.

Whoever holds most of a text scores it. A text that nobody holds is read once for the firm. A home scores
whatever the policy advises, so every root is asked of every firm.
"""

import itertools
from collections.abc import Sequence
from functools import partial

import numpy as np

from enbanc.coordinator.placement import balance, roles
from enbanc.coordinator.placement.choice import choose
from enbanc.coordinator.placement.health import Health
from enbanc.coordinator.placement.room import Room, is_limited, trim_copies
from enbanc.coordinator.placement.seating import Seating, crowd_of
from enbanc.coordinator.placement.servers import narrowed, slowness, willing
from enbanc.decoding.arrays import F64, I64, Flags
from enbanc.forest.trees import NONE
from enbanc.tuning import Tuning

FEWEST_SESSIONS = 16
"""With fewer, every copy scores: sharing would save less time than it takes to notice a stall."""
CHECK_EVERY = 100
"""At each firm one session in this many is scored by two servers, whose answers are compared."""
_CHECK_TURNS = 5
"""The firms take turns at that, in so many sets, since each check adds a server to hear from."""
_MOST_LOYALTY, _SPARE_SESSIONS = 0.3, 4
_NEARLY = 0.9
"""A server with this share of the most that any holds is as good."""
_LOPSIDED = 1.6
"""Sessions that write move only off a server with this multiple of another's load, and the spare ones."""
_EVEN_EVERY_S, _LASTING_S = 0.55, 2.0
"""The first outlasts a server's report. They go to one with no share only after the second."""
_STARVED_S = 5.0
"""A session that has waited this long at a server that answers is tried at one where none waits."""


class Homes:
    def __init__(self, seating: Seating, tuning: Tuning) -> None:
        self._seating, self._tuning = seating, tuning
        self.positions = 0.0, 1.0
        """The range of keys' positions that our shares divide."""
        self._admitted, self._turn, self._turn_ends = itertools.count(1), 0, 0
        self._level_at = np.full(len(seating.servers), -np.inf)
        """When each firm was last not lopsided."""
        self._evened_at = -np.inf

    def room(self) -> Room:
        return Room(self._seating.slots, self._seating.places, self._seating.servers)

    def place(self, slot: int, key: int | None, tags: Sequence[int], last: bytes, room: Room) -> None:
        """Find homes for a new slot. `last` has the servers that gave its last token, if it has any."""
        seating, tuning = self._seating, self._tuning
        seating.clear(slot)
        servers, sizes, places = seating.servers, seating.slots["size"], seating.places[slot]
        size, sessions = int(sizes[slot]), int(np.count_nonzero(sizes))
        loyalty = 0.0 if key is None else min(size / tuning.loyal_tokens, _MOST_LOYALTY)
        key = int(seating.slots[slot]["handle"]) if key is None else key
        long = size >= tuning.long_text
        seating.sessions[slot], seating.tags[slot] = (key % 2**62 >> 32, long), tags
        held, allowed = self._holdings(slot), room.takers(size)
        most = held.max(axis=1, where=allowed, initial=0, keepdims=True)
        allowed = narrowed(allowed, held >= _NEARLY * most)
        if last:
            allowed = narrowed(allowed, servers["number"] == np.frombuffer(last, np.uint8)[:, None])
        start, end = self.positions
        position = (key % 2**32 / 2**32 - start) / (end - start) % 1 if end > start else 0.0
        homes = choose(*self._weigh(allowed, size, long=long), position, 0.0 if long else loyalty)
        room.take(homes, size)
        held *= willing(servers) & (np.arange(servers.shape[1]) != homes[:, None]) & (homes != NONE)[:, None]
        places["home"], places["copy"] = homes, np.where(held.any(axis=1), held.argmax(axis=1), NONE)
        places["fresh"] = not last
        if (admitted := next(self._admitted)) % (CHECK_EVERY // _CHECK_TURNS) == 0:
            if admitted >= self._turn_ends:  # A turn outlasts most of the sessions that it begins with.
                self._turn, self._turn_ends = self._turn + 1, admitted + 2 * sessions
            places["checked"][(self._turn - 1) % _CHECK_TURNS :: _CHECK_TURNS] = True

    def settle(self) -> bool:
        """Give every session a home, and one whose home is overdue a stand-in. Returns whether any moved."""
        seating = self._seating
        servers, places, live = seating.servers, seating.places, seating.slots["size"] > 0
        moved = self._return_to_orphans(live)
        homeless = (places["home"][live] == NONE).any(axis=0) & servers["present"][:, 0]
        for firm in np.flatnonzero(homeless | (servers["health"] >= Health.OVERDUE).any(axis=1)).tolist():
            moved |= self._find_readers(firm, live)
        return moved

    def review(self) -> roles.Roles:
        seating, sizes = self._seating, self._seating.slots["size"]
        slots, places, servers = seating.editor.forest.slots, seating.places, seating.servers
        few = int(np.count_nonzero(sizes) + sizes.sum() // (8 * self._tuning.long_text)) < FEWEST_SESSIONS
        copies = places["copy"].copy() if is_limited(servers) else None
        tables = slots, seating.sessions, places, seating.texts, servers, seating.linked
        cast = roles.Roles(*roles.review(*tables, self._tuning.keepers, few))
        if copies is not None:
            trim_copies(slots, places, copies, servers, *cast)
        return cast

    def compared(self) -> list[bytes]:
        """For each firm, a flag for each slot that two of its servers score, to check each other."""
        places = self._seating.places
        return [row.tobytes() for row in (places["checked"] & (places["copy"] != NONE)).T]

    def debts(self) -> tuple[F64, I64]:
        seating = self._seating
        return roles.debts(seating.editor.trees(), seating.places, seating.texts, seating.servers)

    def rebalance(self, now: float) -> bool:
        """Move sessions off servers that leave, neglect them or have too much. Returns whether any moved."""
        seating = self._seating
        servers, homes = seating.servers, seating.places["home"].copy()
        takers, (sessions, tokens, unread) = willing(servers), seating.tally()
        self._rescue_starved(now, unread + servers["others_unread"] > 0)
        if is_limited(servers) and (servers["health"] >= Health.OVERDUE).any():
            self.review()  # It drops the copies that do not fit.
            self._leave_overdue(takers)
        for firm, column in np.argwhere(servers["leaving"] & ~takers).tolist():
            for slot in self._slots_at(firm, column):
                if (heirs := self._heirs(slot, firm) & takers[firm]).any():
                    self._move_among(slot, firm, heirs)
        if now >= self._evened_at + _EVEN_EVERY_S and (homes == seating.places["home"]).all():
            self._evened_at = now
            self._even_out(now, takers & servers["answered"], crowd_of(sessions, tokens, self._long), unread)
        return bool((homes != seating.places["home"]).any())

    def note_arrival(self) -> None:
        """A server has answered for the first time, and need not wait for its part of any reading."""
        self._evened_at = -np.inf

    def uses(self, firm: int, column: int) -> bool:
        places = self._seating.places[self._seating.slots["size"] > 0, firm]
        return bool(((places["home"] == column) | (places["copy"] == column)).any())

    def may_leave(self, firm: int, column: int) -> bool:
        """Whether the twins that stay hold all of a leaving server's sessions, and have all that they can."""
        seating = self._seating
        row, places, sizes = seating.servers[firm], seating.places[:, firm], seating.slots["size"]
        stays = row["present"] & ~row["leaving"]
        if stays[places["home"][(sizes > 0) & (places["copy"] == column)]].any():
            return False
        for slot in self._slots_at(firm, column):
            text = seating.texts[slot, firm, copy := places["copy"][slot]]
            is_reading = copy != NONE and stays[copy] and text["said"] and text["held"] < sizes[slot]
            if is_reading or self._heirs(slot, firm).any():
                return False
        return True

    def refer(self, slot: int, firm: int, at_hand: Flags) -> None:
        """Move a session to the one of these servers that discloses most, unless it is at such a one."""
        caps = self._caps(slot, firm) * at_hand
        self._seating.places[slot, firm]["least_cap"] = most = caps.max()
        self.confine(slot, firm, at_hand & (caps == most))

    def confine(self, slot: int, firm: int, allowed: Flags) -> bool:
        """Move a session to one of these servers, unless it is at one. Returns whether it has moved."""
        place = self._seating.places[slot, firm]
        if moves := place["home"] == NONE or not allowed[place["home"]]:
            self._move_among(slot, firm, allowed)
            place["pinned"] = True
        return bool(moves)

    def evict(self, slot: int, firm: int) -> bool:
        """Move a session from a home that omitted its root. False once every server has had its turn.

        A home that may have declined it, in favour of a twin that discloses more, has omitted nothing.
        """
        seating = self._seating
        place, row, size = seating.places[slot, firm], seating.servers[firm], seating.slots[slot]["size"]
        able, count = self._caps(slot, firm) >= place["least_cap"], int(row["present"].sum())
        at_hand = row["present"] & able & (row["health"] < Health.HUNG)
        if at_hand.any() and not able[place["home"]]:
            self.confine(slot, firm, at_hand)
            return True
        place["omissions"] = 1 + place["omissions"] * (place["omitted_size"] == size)
        place["omitted_size"], place["pinned"] = size, True
        seating.move(slot, firm, (place["home"] + 1) % count)
        return bool(place["omissions"] < count)

    @property
    def _long(self) -> float:
        return self._tuning.long_text

    def _holdings(self, slot: int) -> I64:
        """By firm and column. The home of a long text with the same key is about to hold it."""
        seating = self._seating
        held = np.array([seating.holdings(slot, firm) for firm in range(len(seating.servers))])
        if seating.sessions[slot]["long"]:
            tags, live = set(seating.tags[slot]), seating.sessions["long"] & (seating.slots["size"] > 0)
            kin = [at for at in np.flatnonzero(live).tolist() if not tags.isdisjoint(seating.tags[at])]
            homes = seating.places["home"][kin]
            held = np.maximum(held, (homes[..., None] == np.arange(held.shape[1])).any(axis=0))
        return held

    def _weigh(self, allowed: Flags, size: int, *, long: bool) -> tuple[F64, F64]:
        """The shares and burdens by which to choose among those servers.

        A short text keeps to our shares, so that we hear from few servers. A long one may go anywhere in the
        cell, since its reading costs far more than that.
        """
        servers, (sessions, tokens, _) = self._seating.servers, self._seating.tally()
        slow, own = slowness(servers), crowd_of(sessions, tokens, self._long)
        if long:
            crowds = own + servers["others_crowd"] + crowd_of(1, size, self._long)
            reading = self._tuning.reading_weight * np.log1p(servers["reading_s"] / self._tuning.reading_s)
            allowed = narrowed(allowed, servers["health"] < Health.STALLED)
            return allowed.astype(np.float64), crowds * slow * (1 + reading)
        allowed = narrowed(allowed, servers["share"] > 0)
        shares = allowed * np.where(servers["share"] > 0, servers["share"], 1) / slow
        parts = shares / np.maximum(shares.sum(axis=1, keepdims=True), 1e-300)
        return shares, (own + 0.5) / np.maximum(parts, 1e-9) + 2 * _SPARE_SESSIONS

    def _return_to_orphans(self, live: Flags) -> bool:
        """A server that kept a session's states through a lost connection becomes its home, or its copy."""
        seating, moved = self._seating, False
        found = [
            (firm, column, kept.orphans)
            for firm, row in enumerate(seating.kept)
            for column, kept in enumerate(row)
            if kept.orphans
        ]
        if not found:
            return False
        slots = dict(zip(seating.slots["handle"][live].tolist(), np.flatnonzero(live).tolist(), strict=True))
        takers = willing(seating.servers)
        for firm, column, orphans in found:
            for handle in orphans.keys() & slots.keys() if takers[firm, column] else ():
                slot, held = slots[handle], orphans.pop(handle)
                place = seating.places[slot, firm]
                if column == (home := place["home"]) or (place["pinned"] and home != NONE):
                    continue
                holds_most = home == NONE or held > seating.texts[slot, firm, home]["held"]
                if holds_most and self._able(firm, slot)[column]:
                    seating.move(slot, firm, column)
                    moved = True
                elif home != NONE and self._tuning.keepers and not self._has_whole_copy(slot, firm):
                    place["copy"] = column
        return moved

    def _has_whole_copy(self, slot: int, firm: int) -> bool:
        seating, copy = self._seating, self._seating.places[slot, firm]["copy"]
        return bool(copy != NONE and seating.texts[slot, firm, copy]["held"] >= seating.slots[slot]["size"])

    def _find_readers(self, firm: int, live: Flags) -> bool:
        """Longest first, each text that no sound server has goes where it would be read soonest.

        A false alarm must not add to a firm's reading. So until the home is hung, no server stands in that
        has reading to do, and none takes the place of a copy while it owes an answer itself.
        """
        seating, moved = self._seating, False
        row, places, sizes = seating.servers[firm], seating.places[:, firm], seating.slots["size"]
        overdue = np.append(row["health"] >= Health.OVERDUE, True)  # The last is for NONE.
        slots = np.flatnonzero(live & overdue[places["home"] * live] & overdue[places["copy"] * live])
        if not len(slots):
            return False
        takers, slow = narrowed(willing(seating.servers)[firm], row["answered"]), slowness(row[None])[0]
        unread = seating.tally()[2, firm] + row["others_unread"]
        sound, idle = takers & ~overdue[:-1], unread == 0
        for slot in slots[np.argsort(-sizes[slots], kind="stable")].tolist():
            if (home := places["home"][slot]) == NONE:
                allowed = narrowed(takers, 2 * seating.holdings(slot, firm) > sizes[slot])
            else:
                free = idle if places["copy"][slot] == NONE else idle & (row["health"] == Health.PROMPT)
                allowed = sound if row["health"][home] == Health.HUNG else sound & free
            if not allowed.any():
                continue
            reader = np.where(allowed, (unread + sizes[slot]) * slow, np.inf).argmin()
            unread[reader] += sizes[slot]
            places["home" if home == NONE else "copy"][slot], moved = reader, True
            places["stirred_at"][slot] = seating.now
        return moved

    def _even_out(self, now: float, usable: Flags, crowds: F64, unread: F64) -> None:
        seating, slow = self._seating, slowness(self._seating.servers)
        loads = np.where(usable, (crowds + seating.servers["others_crowd"] + 1) * slow, np.nan)
        lopsided = np.fmax.reduce(loads, axis=1) > _LOPSIDED * np.fmin.reduce(loads, axis=1) + _SPARE_SESSIONS
        self._level_at[~lopsided | (self._level_at == -np.inf)] = now
        for firm in np.flatnonzero((lopsided | unread.any(axis=1)) & usable.any(axis=1)).tolist():
            able = partial(self._able, firm)
            if unread[firm].any():
                balance.share_reading(seating, firm, unread[firm], usable[firm], able, self._long)
                continue
            if now < self._level_at[firm] + _LASTING_S:
                able = partial(self._able, firm, shared=True)
            balance.share_crowd(seating, firm, crowds[firm], slow[firm], usable[firm], able, self._long)

    def _able(self, firm: int, slot: int, *, shared: bool = False) -> Flags:
        """Those with room for a session, that disclose as much as its home, and perhaps have a share."""
        seating = self._seating
        row, home = seating.servers[firm], seating.places[slot, firm]["home"]
        able = narrowed(row["present"], row["share"] > 0) if shared else row["present"].copy()
        if home != NONE:
            able &= (row["caps"] >= row["caps"][home]).all(axis=1)
        if is_limited(row):
            able &= self.room().takers(seating.slots[slot]["size"])[firm]
        return able

    def _rescue_starved(self, now: float, reading: Flags) -> None:
        """An honest backlog cannot be told from a false one, so both are met in the same harmless way."""
        seating = self._seating
        servers, places = seating.servers, seating.places
        starved = roles.starved(
            seating.editor.trees(), seating.sessions, places, seating.texts, now - _STARVED_S
        )
        if (starved == NONE).all():
            return
        fit = servers["answered"] & (servers["health"] == Health.PROMPT) & ~reading
        prompt = fit & willing(servers) & (self.debts()[0] > now - self._tuning.overdue_server_s)
        for firm in np.flatnonzero(starved != NONE).tolist():
            slot, row = starved[firm], servers[firm]
            home, copy = places[["home", "copy"]][slot, firm].tolist()
            if copy == NONE:
                allowed = prompt[firm] & self._able(firm, slot)
            else:  # The two only change places.
                allowed = (np.arange(len(row)) == copy) & (row["caps"] >= row["caps"][home]).all(axis=1)
                allowed &= (row["health"] < Health.OVERDUE) & fit[firm, home]
            if allowed.any():
                self.confine(slot, firm, allowed)

    def _leave_overdue(self, takers: Flags) -> None:
        """Where room is limited a copy may not fit, so the home itself moves, and admission makes room."""
        seating = self._seating
        for firm, column in np.argwhere((seating.servers["health"] >= Health.OVERDUE) & ~takers).tolist():
            for slot in self._slots_at(firm, column):
                if seating.places[slot, firm]["copy"] == NONE:
                    self._move_among(slot, firm, takers[firm])

    def _slots_at(self, firm: int, column: int) -> list[int]:
        at_home = self._seating.places["home"][:, firm] == column
        return np.flatnonzero(at_home & (self._seating.slots["size"] > 0)).tolist()

    def _caps(self, slot: int, firm: int) -> I64:
        return np.asarray(self._seating.servers["caps"][firm, :, self._seating.slots[slot]["audit"]])

    def _heirs(self, slot: int, firm: int) -> Flags:
        """The servers that stay, and would not decline a session that its home answers."""
        row, place, caps = (
            self._seating.servers[firm],
            self._seating.places[slot, firm],
            self._caps(slot, firm),
        )
        able = caps >= min(place["least_cap"], caps[place["home"]])
        return np.asarray(row["present"] & ~row["leaving"] & able)

    def _move_among(self, slot: int, firm: int, allowed: Flags) -> None:
        """To its copy, if that is allowed, since it has the text."""
        seating, columns = self._seating, np.flatnonzero(allowed).tolist()
        copy, salt = seating.places[slot, firm]["copy"], seating.sessions[slot]["salt"]
        seating.move(slot, firm, copy if copy in columns else columns[salt % len(columns)])
