"""Which waiting sessions run next, and which running ones give way.

Admission is decided once, from a user's debt, a session's list size and the firms' room, in that order. So
room is neither kept nor made for a session that would then be held back.

A turn ends for the sake of a waiter who then goes first. So bulk work ends only bulk work's turns, and a user
who waits behind others because of what she holds ends her own.
"""

import heapq
import math
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator

from enbanc.coordinator.placement.dispatch import Dispatch
from enbanc.coordinator.placement.room import Room
from enbanc.coordinator.placement.states import SEATED, WAITING, Entry, Event, State, States
from enbanc.coordinator.placement.tenancy import Place, Tenancy
from enbanc.wire.leases import DRAFTS

LONG_LIST = 1024
"""Sessions with a larger `k` take turns."""
LEAST_TURN = 256
"""Tokens that a session may write before it gives way to those that await room."""
TURN_S, _TURN_PER_READ = 30.0, 2
"""However little it has grown, it may write only for so long, or for that multiple of its reading's time."""
_NEXT_TURN_S = 2.0
"""Turns run out this far apart, so that the servers can say whether one more is needed."""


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
        self._clearing: set[Place] = set()
        """The servers without a lease at which ending turns would let the first waiter in."""
        self._next_turn_at = dict.fromkeys((False, True), -math.inf)
        """By whether it is for the sake of bulk work."""
        self._outage_at = -math.inf
        self.tenancy = Tenancy()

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
        Others may pass one that does not fit, but only borrow their room, so a long one cannot starve.
        One that was interrupted is not new, so it goes on whatever its user owes.
        """
        self.full_firm, self._clearing = None, set()
        self.tenancy.want(0, 0, set())
        if not self._states.waiting:
            return
        room, queues, is_bulk = self._room(), self._queues(), False
        held = _held(x for x in self._seated() if not x.out_of_time) if room.is_limited else Counter[int]()
        long_lists = any(_long_list(entry) for queue in queues.values() for entry in queue)
        entries = sum(map(_long_list, self._seated())) if long_lists else 0
        turns = sorted(_turn(queue[0], held) for queue in queues.values())
        too_long = math.inf
        while turns:
            queue = queues[user := heapq.heappop(turns)[-1]]
            if queue[0].bulk and not is_bulk:
                is_bulk = True
                room.keep_to_bulk(self.tenancy.leases)
            if all(len(each.tokens) >= too_long and each.state is not State.QUEUED for each in queue):
                continue  # None of hers can start, and all have been told why.
            if not queue[0].is_interrupted and self._over_share(user):
                self._turn_away(queue, Event.OVER_SHARE, now)
            elif _long_list(queue[0]) and entries >= self._most_entries:
                self._states.move(queue.popleft(), Event.LISTS_BUSY, now)
            elif len(queue[0].tokens) < too_long and self._fits(queue[0], room):
                entries += _long_list(queue[0])
                held[user] += len(queue[0].tokens) * room.is_limited
                queue[0].borrows = self.full_firm is not None
                if not queue[0].borrows:
                    self.tenancy.served(bulk=queue[0].bulk)
                yield queue.popleft(), room
            else:
                too_long = min(too_long, len(queue[0].tokens))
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
        if not (self._dispatch.is_limited and (room := self._room()).overflows):
            return []
        seated = sorted(self._seated(), key=lambda x: (len(x.arrival.prefix) / len(x.tokens), -x.order))
        return [entry for entry in seated if entry.slot is not None and room.relieve(entry.slot)]

    def turns_over(self, now: float) -> list[Entry]:
        """The sessions that must give way because that lets a waiter in, of this lane or another.

        Usually the prefix cache still has their texts when they return. None goes before it has written.
        """
        if not self._dispatch.is_limited:
            return []
        seated, tenancy = self._seated(), self.tenancy
        tenancy.total, tenancy.lasting = sum(len(entry.tokens) + DRAFTS for entry in seated), {}
        if not tenancy.is_pressed(bulk=(bulk := tenancy.for_bulk)):
            return []
        seated = self._rivals()
        if now >= self._next_turn_at[bulk]:
            for entry in self._called(seated, now):
                entry.out_of_time, self._next_turn_at[bulk] = True, now + _NEXT_TURN_S
        room, clearing = self._room(), self._clearing | tenancy.clearing
        lasting = room.used_without(self._yielding())
        tenancy.lasting = {at: int(lasting[at]) for at in tenancy.leases}
        over = [x for x in seated if x.slot is not None and _must_yield(x) and clearing & room.homes(x.slot)]
        if not all(len(entry.tokens) > len(entry.arrival.prefix) for entry in over):
            return []
        if any(entry.out_of_time for entry in over):  # or they would at once push out the rest
            self._next_turn_at[bulk] = now + TURN_S
        return over

    def _called(self, rivals: list[Entry], now: float) -> list[Entry]:
        """Of those that have had their time: all that keep their own user waiting, or else the longest."""
        lasting = [entry for entry in rivals if not _must_yield(entry)]
        held, waiters = _held(lasting), self._states[State.AWAITING_ROOM].values()
        holders = {entry.user for entry in waiters if _counts_against(entry, held)}
        own = [entry for entry in lasting if entry.user in holders]
        if due := [entry for entry in own if _is_due(entry, now)]:
            return due
        if all(x.user in holders for x in waiters) and any(_is_due(x, now + TURN_S) for x in own):
            return []  # Anybody else would only take the room again.
        return heapq.nlargest(1, (x for x in lasting if _is_due(x, now)), key=lambda x: len(x.tokens))

    def _rivals(self) -> list[Entry]:
        """The sessions whose turns can end for those that await room."""
        bulk = self.tenancy.for_bulk
        return [entry for entry in self._seated() if entry.bulk or not bulk]

    def _yielding(self) -> list[int]:
        return [entry.slot for entry in self._rivals() if entry.slot is not None and _must_yield(entry)]

    def _fits(self, entry: Entry, room: Room) -> bool:
        """After the first that does not, `room` is what that one leaves for others to borrow."""
        if (full_firm := room.full_firm(size := len(entry.tokens))) is None or self.full_firm is not None:
            return full_firm is None
        self.full_firm = full_firm
        self._ask_for(size, room, bulk=entry.bulk)
        freed = self._room().freed_by(self._yielding(), size)
        self._clearing = room.named(freed) - self.tenancy.leases.keys()
        room.borrow(self._clearing | self.tenancy.clearing)
        if room.full_firm(size) is None:  # It passes another lane's waiter.
            return True
        room.keep_for(size)
        return False

    def _ask_for(self, size: int, room: Room, *, bulk: bool) -> None:
        """Of every firm, since one that has room now may give it away while another is making it."""
        queue = (*self._states[State.QUEUED].values(), *self._states[State.AWAITING_ROOM].values())
        suitable = room.named(room.suitable(size))
        queued = sum(len(entry.tokens) + DRAFTS for entry in queue)
        self.tenancy.want(size + DRAFTS, queued, suitable, bulk=bulk)

    def _room(self) -> Room:
        return self._dispatch.room().under(self.tenancy.leases)

    def _turn_away(self, queue: deque[Entry], event: Event, now: float) -> int:
        """Returns how many were not already waiting for that reason."""
        return sum(self._states.move(queue.popleft(), event, now) for _ in range(len(queue)))

    def _seated(self) -> list[Entry]:
        return [entry for state in SEATED for entry in self._states[state].values()]

    def _queues(self) -> dict[int, deque[Entry]]:
        queues: dict[int, deque[Entry]] = {}
        waiting = [entry for state in WAITING for entry in self._states[state].values()]
        for entry in sorted(waiting, key=lambda entry: (not entry.is_interrupted, entry.order)):
            queues.setdefault(entry.user, deque()).append(entry)
        return queues


def _must_yield(entry: Entry) -> bool:
    """A turn is over once the session has doubled or is out of time. Either bounds what is read again."""
    began_with = len(entry.arrival.prefix)
    return entry.borrows or entry.out_of_time or len(entry.tokens) >= began_with + max(began_with, LEAST_TURN)


def _is_due(entry: Entry, now: float) -> bool:
    """Whether its time is up. However slow the firms are, reading takes at most a third of a turn."""
    turn_s = max(TURN_S, _TURN_PER_READ * (entry.wrote_at - entry.since))
    return now >= entry.wrote_at + turn_s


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
