"""The states of a session at its coordinator. This table alone says whether a session runs.

| State | The session | Its way out |
| --- | --- | --- |
| Queued | Is new, gave way, or waits for a turn at a long list | The next admission |
| Held back | Has a user who is over her share | Her debt is paid in time |
| Awaiting room | Does not fit, or is behind one that does not | Those that run end, or give way |
| Running | Has a slot, and a home at each firm | It ends or gives way |
| Awaiting the store | Has too many unsaved tokens | The store takes them |
| Resting | Was answered wrongly by a firm, or needs a server that is away | Time |
| Leaving | Has another owner, but keeps its slot so that the firms keep its caches | Time |

Only a session with a slot costs the firms anything. Any other is its settings and its tokens, from which it
is opened afresh, so a wait cannot change its text. A session can be closed in any state.
"""

import itertools
import math
from dataclasses import dataclass, field
from enum import Enum, auto

from enbanc.coordinator.verify.terms import Arrival
from enbanc.domain.settings import Settings
from enbanc.forest.work import Tagged

RETRY_S = 5.0
"""How long a session rests after a firm contradicted itself, left out a list, or lacked the server for it."""
LINGER_S = 1.0
"""Long enough for a new owner to open the session at the firms."""


class State(Enum):
    QUEUED = auto()
    HELD_BACK = auto()
    AWAITING_ROOM = auto()
    RUNNING = auto()
    AWAITING_STORE = auto()
    RESTING = auto()
    LEAVING = auto()
    CLOSED = auto()


class Event(Enum):
    ADMITTED = auto()
    OVER_SHARE = auto()
    LISTS_BUSY = auto()
    NO_ROOM = auto()
    GAVE_WAY = auto()
    STORE_BEHIND = auto()
    STORE_CAUGHT_UP = auto()
    DISPUTED = auto()
    SURRENDERED = auto()
    TIME_UP = auto()
    CLOSED = auto()


_UNSEATED = {Event.DISPUTED: State.RESTING, Event.SURRENDERED: State.CLOSED, Event.CLOSED: State.CLOSED}
_WAITING = _UNSEATED | {
    Event.ADMITTED: State.RUNNING,
    Event.OVER_SHARE: State.HELD_BACK,
    Event.LISTS_BUSY: State.QUEUED,
    Event.NO_ROOM: State.AWAITING_ROOM,
    Event.STORE_BEHIND: State.AWAITING_STORE,  # it gave way in the step that decided its last tokens
}
TRANSITIONS: dict[State, dict[Event, State]] = {
    State.QUEUED: _WAITING,
    State.HELD_BACK: _WAITING,
    State.AWAITING_ROOM: _WAITING,
    State.RUNNING: {
        Event.GAVE_WAY: State.QUEUED,
        Event.STORE_BEHIND: State.AWAITING_STORE,
        Event.DISPUTED: State.RESTING,
        Event.SURRENDERED: State.LEAVING,
        Event.CLOSED: State.CLOSED,
    },
    State.AWAITING_STORE: _UNSEATED | {Event.STORE_CAUGHT_UP: State.QUEUED},
    State.RESTING: _UNSEATED | {Event.TIME_UP: State.QUEUED},
    State.LEAVING: dict.fromkeys([Event.TIME_UP, Event.GAVE_WAY, Event.CLOSED], State.CLOSED),
}
"""An event that is not listed leaves the state as it is."""

WAITING = State.QUEUED, State.HELD_BACK, State.AWAITING_ROOM
"""Admission decides among these."""
SEATED = State.RUNNING, State.LEAVING
LASTS_S = {State.RESTING: RETRY_S, State.LEAVING: LINGER_S}


@dataclass(slots=True, eq=False)
class Entry:
    """All that the engine knows of a session, apart from its slot's tree."""

    session: str
    settings: Settings
    prompt: int
    """How many of `tokens` are the prompt."""
    tokens: list[int]
    """The prompt and every decided token."""
    started: float
    audit: bool
    user: int
    bulk: bool = False
    tagged: Tagged | None = None
    key: int = 0
    """With tags, what chooses its homes."""
    arrival: Arrival = field(init=False)
    """What it was last queued with."""
    state: State = State.CLOSED
    slot: int | None = None
    order: int = 0
    """Its place in line, from when it began to wait or began its present turn."""
    since: float = 0.0
    until: float = math.inf
    """When its state or turn began, moved on by any outage before its first token, and when it times out."""
    wrote_at: float = math.inf
    """When it had the first token of its present turn."""
    has_waited: bool = False
    servers: bytes = b""
    """Until it is first seated: those that gave its last token under another owner, one of each firm."""
    faulted: bool = False
    """Until it is seated again: whether a fault took its slot, of a firm or of its last owner."""
    charged: bool = False
    """Whether its user has paid for its text. What the firms had cached is given back only once."""
    redraws: int = 0
    """How often its first token has been drawn again, under rule 3."""
    needs_proofs: bool = False
    """Whether its plain `k` has proved to be above a firm's cap."""
    seatings: int = 0
    """How often it has been given a slot."""
    began_with: int = 0
    """The size of its text when its present turn began."""
    yields: bool = False
    """Whether it has passed a waiter or has had a turn, so that those before it may take its room."""
    turn: int = 0
    ticket: int = 0
    """The number of its present turn, and the ticket that its servers were last told."""

    @property
    def is_interrupted(self) -> bool:
        """Whether it has lost its slot to a fault, or on the way to its first token.

        What the firms had cached is given back only with that token, so it must not wait for its own charge.
        """
        has_no_token = len(self.tokens) <= self.prompt + bool(self.redraws)
        return self.faulted or (self.seatings > 0 and has_no_token)


class States:
    def __init__(self) -> None:
        self.entries: dict[str, Entry] = {}
        self._by_state: dict[State, dict[str, Entry]] = {state: {} for state in State}
        self._waiting, self._timed = ([self[state] for state in states] for states in (WAITING, LASTS_S))
        self._orders = itertools.count()

    def __getitem__(self, state: State) -> dict[str, Entry]:
        """The sessions in a state, in the order in which they came to it. It must not be changed."""
        return self._by_state[state]

    @property
    def waiting(self) -> bool:
        return any(self._waiting)

    @property
    def next_timeout(self) -> float:
        return min([next(iter(timed.values())).until for timed in self._timed if timed], default=math.inf)

    def timed_out(self, now: float) -> list[Entry]:
        return [entry for timed in self._timed for entry in timed.values() if now >= entry.until]

    def add(self, entry: Entry, now: float) -> None:
        self.entries[entry.session] = entry
        self._enter(entry, State.QUEUED, now)

    def move(self, entry: Entry, event: Event, now: float) -> bool:
        """Returns whether the state has changed."""
        state = TRANSITIONS[entry.state].get(event, entry.state)
        if state is entry.state:
            return False
        del self._by_state[entry.state][entry.session]
        entry.has_waited |= state is not State.RUNNING
        self._enter(entry, state, now)
        return True

    def go_last(self, entry: Entry) -> None:
        entry.order = next(self._orders)

    def _enter(self, entry: Entry, state: State, now: float) -> None:
        if entry.state is State.HELD_BACK:  # A wait that she brought on herself makes nothing urgent.
            entry.started = now
        if (state in WAITING) != (entry.state in WAITING):
            entry.order = next(self._orders)
        entry.state, entry.until = state, now + LASTS_S.get(state, math.inf)
        entry.since, entry.wrote_at = now, math.inf
        if state is State.CLOSED:
            del self.entries[entry.session]
        else:
            self._by_state[state][entry.session] = entry
