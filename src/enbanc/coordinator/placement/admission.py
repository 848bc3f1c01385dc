"""Which waiting sessions run next, and which running ones give way.

Admission is decided once, from a user's debt, a session's list size and the firms' room, in that order. So
room is neither kept nor made for a session that would then be held back.

Each turn puts a session at the back of one line. Those that wait before it may then take its room, at this
coordinator by its `order`, and at a server that others share by its ticket. So a turn ends only if that lets
a waiter in, and shorter sessions use whatever room the waiter cannot.
"""

import heapq
import math
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator

from enbanc.coordinator.placement.dispatch import Dispatch
from enbanc.coordinator.placement.room import Room
from enbanc.coordinator.placement.states import SEATED, WAITING, Entry, Event, State, States
from enbanc.forest.work import LAST_TURN
from enbanc.wire.link import Load

LONG_LIST = 1024
"""Sessions with a larger `k` take turns."""
LEAST_TURN = 256
"""Tokens that a session may write before it gives way to those that await room."""
TURN_S, _TURN_PER_READ = 30.0, 2
"""However little it has grown, it may write only for so long, or for that multiple of its reading's time."""


class Admission:
    def __init__(
        self,
        states: States,
        dispatch: Dispatch,
        over_share: Callable[[int], bool],
        most_entries: int,
        counters: Counter[str],
    ) -> None:
        """No more long lists start once those that run have `most_entries` together."""
        self._states, self._dispatch, self._counters = states, dispatch, counters
        self._over_share, self._most_entries = over_share, most_entries
        self.full_firm: int | None = None
        """The firm whose room the last admission ran out of."""
        self.is_stuck = False
        """Whether the roster has long lacked a firm. It then has only the room that no other wants."""
        self.roomless: dict[int, tuple[int, tuple[int, ...]]] = {}
        """By link: its firm, and the handles for which other coordinators' sessions leave it no room."""
        self._first: Entry | None = None
        """The first that did not fit."""
        self._is_clearing = False
        """Whether it will once some others have had a token. Nobody may pass it then."""
        self._last_turn, self._outage_at = 0, -math.inf

    def hear(self, link: int, firm: int, load: Load) -> None:
        self._last_turn = max(self._last_turn, load.last_turn)
        self.roomless.pop(link, None)
        if load.roomless:
            self.roomless[link] = firm, load.roomless

    def kept_out(self) -> dict[str, int]:
        """The running sessions that await a shared server's room, each with a firm where it does."""
        firms = {handle: firm for firm, handles in self.roomless.values() for handle in handles}
        handles = {x.arrival.terms.handle: x.session for x in self._seated()} if firms else {}
        return {handles[handle]: firms[handle] for handle in handles.keys() & firms.keys()}

    def note_outage(self, began: float, now: float) -> None:
        """That time is no part of a reading, so it lengthens no turn."""
        for entry in self._seated():
            if entry.wrote_at == math.inf:
                entry.since += max(now - max(began, self._outage_at, entry.since), 0)
        self._outage_at = now

    def admit(self, now: float) -> Iterator[tuple[Entry, Room]]:
        """The sessions that may run, each with the room that it must be given before the next is asked for.

        They go in order of arrival, except that where room is limited the user who holds least goes first.
        Bulk work goes last.
        Others may pass one that does not fit, but yield to it, so a long one cannot starve.
        One that was interrupted is not new, so it goes on whatever its user owes.
        """
        self.full_firm = self._first = None
        if not self._states.waiting:
            return
        room, queues = self._dispatch.room(), self._queues()
        held = _held(self._seated()) if room.is_limited else Counter[int]()
        long_lists = any(_long_list(entry) for queue in queues.values() for entry in queue)
        entries = sum(map(_long_list, self._seated())) if long_lists else 0
        turns = sorted(_turn(queue[0], held) for queue in queues.values())
        too_long = math.inf
        while turns:
            queue = queues[user := heapq.heappop(turns)[-1]]
            if all(len(each.tokens) >= too_long and each.state is not State.QUEUED for each in queue):
                continue  # None of hers can start, and all have been told why.
            if not queue[0].is_interrupted and self._over_share(user):
                self._turn_away(queue, Event.OVER_SHARE, now)
            elif _long_list(queue[0]) and entries >= self._most_entries:
                self._states.move(queue.popleft(), Event.LISTS_BUSY, now)
            elif len(queue[0].tokens) < too_long and room.full_firm(len(queue[0].tokens)) is None:
                entries += _long_list(queue[0])
                held[user] += len(queue[0].tokens) * room.is_limited
                self._begin_turn(queue[0], yields=self._first is not None)
                yield queue.popleft(), room
            else:
                if self._first is None:
                    self._first, self.full_firm = queue[0], room.full_firm(len(queue[0].tokens))
                too_long = 0 if self._is_clearing else min(too_long, len(queue[0].tokens))
                longer = deque(each for each in queue if len(each.tokens) >= too_long)
                queues[user] = queue = deque(each for each in queue if len(each.tokens) < too_long)
                self._counters["space_waits"] += self._turn_away(longer, Event.NO_ROOM, now)
            if queue:
                heapq.heappush(turns, _turn(queue[0], held))

    def crowded_out(self) -> list[Entry]:
        """The sessions that must give way because they have outgrown a server, or lost another.

        First go those that have written most for what would have to be read again, and then the latest. So
        the earliest session that has yet to write is the last to be stopped.
        """
        if not (self._dispatch.is_limited and (room := self._dispatch.room()).overflows):
            return []
        seated = sorted(self._seated(), key=lambda x: (-_growth(x), -x.order))
        return [entry for entry in seated if entry.slot is not None and room.relieve(entry.slot)]

    def renew_turns(self, now: float) -> None:
        """Send the sessions whose turns are over to the back."""
        kept_out = self.kept_out()
        for entry in self._seated() if self._dispatch.is_limited else ():
            if entry.session in kept_out:  # Its turn has yet to begin.
                entry.since, entry.wrote_at = now, math.inf
            elif _is_over(entry, now):
                entry.since, entry.wrote_at = now, math.inf
                self._states.go_last(entry)
                self._begin_turn(entry, yields=True)

    def new_tickets(self) -> Iterator[Entry]:
        """The sessions whose tickets have changed. Bulk work goes after lawyers, and a stuck roster last."""
        for entry in self._seated() if self._dispatch.is_limited else ():
            if entry.ticket != (ticket := entry.turn + (LAST_TURN + 1) * (entry.bulk + 2 * self.is_stuck)):
                entry.ticket = ticket
                yield entry

    def in_the_way(self) -> list[Entry]:
        """The sessions that must give way because that lets in the first waiter, or one of their own user's.

        Usually the prefix cache still has their texts when they return. None goes before it has written,
        unless it is bulk work in a lawyer's way.
        """
        self._is_clearing = False
        if self._first is None:
            return []
        seated, room, held = self._seated(), self._dispatch.room(), _held(self._seated())
        holders = {x.user: x for x in reversed(self._states[State.AWAITING_ROOM].values()) if held[x.user]}
        for waiter in self._first, *holders.values():
            rivals = [x for x in seated if x.slot is not None and _yields_to(x, waiter)]
            own = [x for x in rivals if x.user == waiter.user]
            if waiter is not self._first or (_counts_against(waiter, held) and not own):
                rivals = [x for x in rivals if x in own or (x.bulk > waiter.bulk and waiter is self._first)]
            rivals.sort(key=lambda x: (x.bulk, x.user == waiter.user, _growth(x)))
            slots = [x.slot for x in rivals if x.slot is not None]
            if going := slots and set(room.in_the_way(len(waiter.tokens), slots)):
                leaving = [x for x in seated if x.slot in going]
                if all(_growth(x) > 1 or x.bulk > waiter.bulk for x in leaving):
                    return leaving
                self._is_clearing |= waiter is self._first
        return []

    def _begin_turn(self, entry: Entry, *, yields: bool) -> None:
        entry.turn = self._last_turn = min(self._last_turn + 1, LAST_TURN)
        entry.began_with, entry.yields = len(entry.tokens), yields

    def _turn_away(self, queue: deque[Entry], event: Event, now: float) -> int:
        """Returns how many were not already waiting for that reason."""
        return sum(self._states.move(queue.popleft(), event, now) for _ in range(len(queue)))

    def _seated(self) -> list[Entry]:
        return [entry for state in SEATED for entry in self._states[state].values()]

    def _queues(self) -> dict[int, deque[Entry]]:
        queues: dict[int, deque[Entry]] = {}
        waiting = [entry for state in WAITING for entry in self._states[state].values()]
        for entry in sorted(waiting, key=lambda entry: (entry.bulk, not entry.is_interrupted, entry.order)):
            queues.setdefault(entry.user, deque()).append(entry)
        return queues


def _is_over(entry: Entry, now: float) -> bool:
    """A turn lasts until the text has doubled or its time is up. Either bounds what is read again."""
    turn_s = max(TURN_S, _TURN_PER_READ * (entry.wrote_at - entry.since))
    doubled = entry.began_with + max(entry.began_with, LEAST_TURN)
    return len(entry.tokens) >= doubled or now >= entry.wrote_at + turn_s


def _yields_to(entry: Entry, waiter: Entry) -> bool:
    return (entry.bulk, entry.yields and entry.order > waiter.order) > (waiter.bulk, False)


def _growth(entry: Entry) -> float:
    """Its size over what was read when it was seated."""
    return len(entry.tokens) / len(entry.arrival.prefix)


def _turn(entry: Entry, held: Counter[int]) -> tuple[bool, int, int, int]:
    """The lowest goes first."""
    return entry.bulk, _counts_against(entry, held), entry.order, entry.user


def _counts_against(entry: Entry, held: Counter[int]) -> int:
    """What its user holds. Less than she asks for is free, or a draft could starve her contract."""
    own = held[entry.user]
    return own * (own >= len(entry.tokens))


def _held(entries: Iterable[Entry]) -> Counter[int]:
    held = Counter[int]()
    for entry in entries:
        held[entry.user] += len(entry.tokens)
    return held


def _long_list(entry: Entry) -> int:
    return entry.arrival.terms.k if entry.arrival.terms.k > LONG_LIST else 0
