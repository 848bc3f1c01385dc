"""Who starts now, and who waits. No clock, socket or await.

There are two bands. A lawyer's session starts if its cell has room: see `seats.py`. Bulk work has the whole
cluster while no lawyer writes, a sliver while any does, and nothing while any waits.
"""

import math
from bisect import bisect_left
from collections import Counter, deque
from collections.abc import Callable, Container, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from enbanc.config import GatewayConfig
from enbanc.decoding.arrays import I64
from enbanc.gateway.queue.line import Line, Turn, Waiters
from enbanc.gateway.queue.pace import Pace
from enbanc.gateway.queue.seats import FEW_TOKENS, LEAST_SESSIONS, MOST_PARKED, READING_S, Cell, kept_s
from enbanc.store.tables.queue import Open, Tier
from enbanc.tuning import Tuning
from enbanc.wire.costs import Costs

_STARTS_A_SECOND, _BLIND_STARTS_A_SECOND = 640, 80
"""Opening a session holds up its coordinator's others. The second holds while no costs are known."""
_QUIET_S = 3.0
"""How long the lawyers must have been gone before bulk work spreads. Stopping it again has a cost."""
_ARRIVALS = 192
"""A flood begins when one user has sent more than half of the last so many requests."""
_CROWD_S = 15.0
"""For this long after the lawyers were idle, all who write have come together. Holding some back would only
move the wait from one to another, so their reading counts as spread over that long."""
_LENIENCE = 0.95
"""The share of the wanted speed that is enough while nobody waits, so that chance starts no queue."""
_MOST_PASSING = 8
"""A user who runs so many sessions passes no waiter, even with a text that has been read."""


class News(NamedTuple):
    """What the coordinators last said."""

    cells: Mapping[str, tuple[int, Costs]] = {}
    """By coordinator."""
    resting: Container[str] = ()
    """The sessions that are paused or held back, and so take none of the firms' time."""
    cramped: Container[str] = ()
    """Those that await a firm's memory."""
    is_served: Callable[[str], bool] = lambda _roster: True


class Position(NamedTuple):
    place: int
    """Counted from 1."""
    wait_s: float | None
    """None unless recent starts support one."""
    bulk: bool


class Moves(NamedTuple):
    start: list[Open]
    """With their new owners."""
    stop: list[Open]


@dataclass
class Band:
    line: Line
    waiters: I64
    """The hashed users of those in `Waiters`, whether or not their rosters are served."""
    pace: Pace = field(default_factory=Pace)
    cells: dict[int, Cell] = field(default_factory=dict)
    running: list[Open] = field(default_factory=list)
    """Those that have an owner, on a roster that is served. Every other open session waits."""
    own: Counter[str] = field(default_factory=Counter)
    resting: Counter[str] = field(default_factory=Counter)
    newcomers: Counter[str] = field(default_factory=Counter)
    unserved: Counter[str] = field(default_factory=Counter)
    """By user: all that run, those that rest, those too new for the line, and those that await a firm."""
    started: list[int] = field(default_factory=list)
    """The places in the line that have been told to start."""
    is_behind: bool = False
    """Whether some that fit are left for the next review."""

    @property
    def waiting(self) -> int:
        return len(self.line) - len(self.started) + self.newcomers.total()

    @property
    def cramped(self) -> int:
        return sum(len(cell.cramped) for cell in self.cells.values())


class Gate:
    def __init__(self, config: GatewayConfig, tuning: Tuning) -> None:
        self.waiters = Waiters()
        self.lawyers, self.bulk = (Band(*self.waiters.band((), (), (), bulk=x)) for x in (False, True))
        self._config, self._tuning, self._news = config, tuning, News()
        self._cells: dict[str | None, tuple[int, Costs]] = {}
        """As in `News`, and with lost coordinators for as long as they own sessions."""
        self._charged: set[str] = set()
        """The sessions whose reading has been counted."""
        self._bulk_debt_s, self._bulk_unread_s = 0.0, dict[str, float]()
        """Beside lawyers: what bulk work has read and its share has yet to pay for, and what it reads."""
        self._flooders: set[str] = set()
        self._arrivals = deque[str](maxlen=_ARRIVALS)
        self._now = self._lawyer_at = self._idle_at = -math.inf

    @property
    def waiting(self) -> int:
        return len(self.waiters.sessions) + self.lawyers.newcomers.total() + self.bulk.newcomers.total()

    @property
    def running(self) -> int:
        return len(self.lawyers.running) + len(self.bulk.running)

    @property
    def crowded(self) -> bool:
        """Whether bulk work must give way."""
        return len(self.bulk.running) - self.bulk.cramped > self._bulk_seats()

    @property
    def wait_s(self) -> float:
        """What a new lawyer at the end of the queue can expect."""
        return self._wait_s(self.lawyers, len(self.lawyers.line)) if self.lawyers.waiting else 0.0

    def position(self, session: str) -> Position | None:
        for band in self.lawyers, self.bulk:
            if found := band.line.find(session):
                return self._position(band, *found)
        return None

    def prospect(self, session: Open) -> tuple[Position, float] | None:
        """Where a new session would wait, and the wait by which it may be refused. None if it could start."""
        band = self._band(session)
        if not band.is_behind and self._fits(band, session):
            return None
        (ahead, turn), own = band.line.find_new(session), band.newcomers[session.user]
        fresh = band.newcomers.total() if ahead == len(band.line) else own
        position = self._position(band, ahead, turn._replace(own=turn.own + own), fresh)
        return position, position.wait_s or self._wait_s(band, ahead)

    def arrive(self, session: Open) -> Position | None:
        """Count a new session until the next review. None if it may start."""
        prospect, band = self.prospect(session), self._band(session)
        if session.owner is None:  # No coordinator serves its roster.
            band.unserved[session.user] += 1
        else:
            self._add(replace(session, owner=None) if prospect else session)
        return prospect and prospect[0]

    def company(self, session: Open) -> tuple[int, int]:
        """How many wait in a new session's band: its user's own, and all."""
        band, user = self._band(session), session.user
        own = int(np.count_nonzero(band.waiters == hash(user))) + band.newcomers[user] + band.unserved[user]
        return own, len(band.waiters) - len(band.started) + band.newcomers.total() + band.unserved.total()

    def classed(self, session: Open) -> Open:
        """A new session, marked if it is part of a flood."""
        if session.tier != Tier.ORDINARY:
            return session
        user, config = session.user, self._config
        self._arrivals.append(user)
        if user not in self._flooders and 2 * self._arrivals.count(user) <= _ARRIVALS:
            return session
        if self.running < config.busy_sessions and not self.waiting:
            return session
        running = sum(
            x.user == user and x.tier != Tier.BULK for x in self.lawyers.running + self.bulk.running
        )
        if self.company(session)[0] + running < config.user_share * max(self.running, config.busy_sessions):
            return session
        self._flooders.add(user)
        return replace(session, tier=Tier.FLOOD)

    def review(
        self, now: float, sessions: Sequence[Open], news: News, choose: Callable[[Open], str | None]
    ) -> Moves:
        """`sessions` are all that have an owner, and any that wait and may be missing from `waiters`."""
        owned = [x for x in sessions if x.owner is not None]
        if self._now == -math.inf:  # Nothing says how lately these were read.
            self._charged = {x.id for x in owned if x.count}
        passed_s, self._now, self._news, owners = now - self._now, now, news, {x.owner for x in owned}
        self._cells = {name: cell for name, cell in self._cells.items() if name in owners}
        self._cells.update(news.cells.items())
        self._flooders = self.waiters.flooders() | {x.user for x in sessions if x.tier == Tier.FLOOD}
        self._charged &= {x.id for x in owned}
        self.waiters.discard(owned)
        self._count(sessions, passed_s)
        if self.lawyers.running or self.lawyers.waiting:
            self._lawyer_at = now
        if len(self.lawyers.running) <= LEAST_SESSIONS and not self.lawyers.waiting:
            self._idle_at = now
        if stop := self._make_way():
            stopped, self._bulk_unread_s = {x.id for x in stop}, {}
            self._count([x for x in sessions if x.id not in stopped], 0)
        start = self._call(self.lawyers, choose, passed_s) + self._call(self.bulk, choose, passed_s)
        return Moves(start, stop)

    def _count(self, sessions: Sequence[Open], passed_s: float) -> None:
        news, before, was_unread_s = self._news, (self.lawyers, self.bulk), self._bulk_unread_s
        served = set(filter(news.is_served, self.waiters.rosters() | {x.roster for x in sessions}))
        self.lawyers, self.bulk = (Band(x.line, x.waiters, x.pace) for x in before)
        self._bulk_unread_s, fading = {}, math.exp(-passed_s / READING_S)
        for band, old in zip((self.lawyers, self.bulk), before, strict=True):
            for number in {number for number, _ in self._cells.values()} or {0}:
                known = sorted(x for at, x in self._cells.values() if at == number and x.session_s)
                then = old.cells.get(number, Cell())
                band.cells[number] = Cell(
                    known[len(known) // 2] if known else then.costs, then.read_s * fading
                )
        # Those that are new to us began at any time since the last review, and have faded accordingly.
        weight = (1 - fading) * READING_S / passed_s if 0 < passed_s < math.inf else 1
        for session in sessions:
            if session.roster in served:
                self._add(session, weight, rests=session.id in news.resting)
            elif session.owner and not served:  # Nobody could use its seat, and our news may be late.
                self._add(session, rests=True)
            else:
                self._band(session).unserved[session.user] += 1
        for band, old in zip((self.lawyers, self.bulk), before, strict=True):
            bulk = band is self.bulk
            band.line, band.waiters = self.waiters.band(band.running, self._flooders, served, bulk=bulk)
            band.pace.note(self._now, old.line, band.line)
        done = was_unread_s.keys() - self._bulk_unread_s.keys()
        debt_s = self._bulk_debt_s + sum(was_unread_s[name] for name in done if name not in news.cramped)
        self._bulk_debt_s = 0 if self._is_quiet else max(debt_s - self._tuning.bulk_share * passed_s, 0)

    def _add(self, session: Open, weight: float = 1, *, rests: bool = False) -> None:
        band, cramped = self._band(session), session.id in self._news.cramped
        if session.owner is None:
            band.newcomers[session.user] += 1
            return
        band.running.append(session)
        band.own[session.user] += 1
        if rests and not cramped:
            band.resting[session.user] += 1
            return
        (cell := self._cell(band, session)).add(session, cramped=cramped)
        if not cramped and session.id not in self._charged:
            self._charged.add(session.id)
            is_crowd = band is self.lawyers and self._now <= self._idle_at + _CROWD_S
            cell.charge(session, weight * (READING_S / _CROWD_S if is_crowd else 1))
        if band is self.bulk and not (cramped or session.count):
            self._bulk_unread_s[session.id] = session.unread * cell.costs.read_s / len(band.cells)

    def _cell(self, band: Band, session: Open) -> Cell:
        return band.cells.setdefault(self._cells.get(session.owner, (0,))[0], Cell())

    def _band(self, session: Open) -> Band:
        return self.bulk if session.tier != Tier.ORDINARY or session.user in self._flooders else self.lawyers

    @property
    def _is_quiet(self) -> bool:
        return not (self.lawyers.running or self.lawyers.waiting or self._now < self._lawyer_at + _QUIET_S)

    def _kept_s(self, cell: Cell, ease: float = 1) -> float:
        floor = self._config.speed_floor
        return kept_s(cell.costs.idle_s, floor, self._tuning.headroom * floor) / ease

    def _ease(self, band: Band) -> float:
        return self._tuning.bulk_speed if band is self.bulk else 1 if band.waiting else _LENIENCE

    def _bulk_seats(self) -> float:
        if self._is_quiet:
            return math.inf
        if self.lawyers.waiting or self.lawyers.cramped:
            return 0
        seats = sum(cell.seats(self._kept_s(cell)) for cell in self.lawyers.cells.values()) or math.inf
        return math.ceil(self._tuning.bulk_share * min(seats, self._config.max_sessions))

    def _make_way(self) -> list[Open]:
        """Those that rest go first, then those that have written least. A few too many are left to end.

        Prompts that await memory are read together when it comes. So beside lawyers, those of bulk work must
        halve in length, and come to at most twice the first.
        """
        seats, running, news = self._bulk_seats(), self.bulk.running, self._news
        if len(running) - self.bulk.cramped * bool(seats) > 1.5 * seats:
            order = sorted(running, key=lambda x: (x.id in news.resting or x.id in news.cramped, -x.count))
            return order[int(seats) :]
        stop, most = [], math.inf
        for session in sorted(
            (x for x in running if x.id in news.cramped), key=lambda x: (-x.size, x.number)
        ):
            if session.size <= most:
                most = session.size / 2
            elif not self._is_quiet:
                stop.append(session)
        return stop

    def _most_unread(self, band: Band, cell: Cell) -> float:
        """The most that a session of the band may have to read, to start in that cell. -1 if none may."""
        if self.running >= self._config.max_sessions:
            return -1
        if band is self.lawyers or self._is_quiet:
            return min(cell.most_unread(self._kept_s(cell, self._ease(band))), cell.largest)
        owed_s = self._bulk_debt_s + sum(self._bulk_unread_s.values())
        if (
            len(band.running) - band.cramped >= self._bulk_seats()
            or owed_s > self._tuning.bulk_share * READING_S
        ):
            return -1
        return cell.cramped[0] / 2 if cell.cramped else math.inf

    def _fits(self, band: Band, session: Open) -> bool:
        cell, user = self._cell(band, session), session.user
        unread = max(session.unread, (FEW_TOKENS + 1) * (band.own[user] >= _MOST_PASSING))
        carried = self._cells.get(session.owner, (0, Costs()))[1].carried
        # A saturated link's output is a noisy figure, so it starts a queue only below the floor itself.
        ease = self._ease(band) if band.waiting or band is self.bulk else 1 / self._tuning.headroom
        return (
            unread <= self._most_unread(band, cell)
            and session.size <= cell.largest
            and band.resting[user] < MOST_PARKED
            and cell.carries(session.owner, carried, self._kept_s(cell, ease))
        )

    def _call(self, band: Band, choose: Callable[[Open], str | None], passed_s: float) -> list[Open]:
        """In the line's order. Only those that need less, or another cell, pass one that does not fit."""
        line, start, at = band.line, list[Open](), -1
        is_blind = self._config.speed_floor and not any(x.costs.session_s for x in band.cells.values())
        unread = np.maximum(line.unread, (FEW_TOKENS + 1) * (line.user_turns >= _MOST_PASSING))
        able = ~line.of_users(user for user, count in band.resting.items() if count >= MOST_PARKED)
        allowed = round(
            (_BLIND_STARTS_A_SECOND if is_blind else _STARTS_A_SECOND) * np.clip(passed_s, 0.1, 4)
        )
        for _ in range(4 * allowed):
            most = max(self._most_unread(band, cell) for cell in band.cells.values())
            if not (rest := able[at + 1 :] & (unread[at + 1 :] <= most)).any():
                break
            if len(start) == allowed:
                band.is_behind = True
                break
            waiter = self.waiters.sessions[int(line.numbers[at := at + 1 + int(rest.argmax())])]
            session = replace(waiter, owner=choose(waiter))
            if waiter.unread > waiter.warm and not self._fits(band, session):  # Any cell can read it.
                session = replace(waiter, owner=choose(replace(waiter, tag=None)))
            if session.owner and self._fits(band, session):
                self._add(session)
                start.append(session)
                band.started.append(at)
        self.waiters.discard(start)
        return start

    def _position(self, band: Band, ahead: int, turn: Turn, fresh: int = 0) -> Position:
        """Behind so many of the band's line, and so many newcomers."""
        place = ahead - bisect_left(band.started, ahead) + fresh + 1
        if band is self.bulk and self.lawyers.waiting:
            return Position(self.lawyers.waiting + place, None, True)
        return Position(place, band.pace.wait_s(place, turn), band is self.bulk)

    def _wait_s(self, band: Band, ahead: int) -> float:
        """Behind so many, if nobody passed her. With no estimate, the longest that they have waited."""
        return band.pace.wait_s(ahead + 1, Turn(0, 0, 0, 0)) or max(self._now - band.line.since(ahead), 0)
