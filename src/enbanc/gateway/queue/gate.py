"""Who starts now, who waits, and for how long. No clock, socket or await.

There are two bands. A lawyer's session starts if the forecast keeps the lawyers at their speed. Bulk work has
the whole cluster while no lawyer writes, a sliver while any does, and nothing while any waits.
"""

import math
from bisect import bisect_right, insort
from collections import Counter, deque
from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from enbanc.config import GatewayConfig
from enbanc.gateway.queue.forecast import LEAST_SESSIONS, Forecast, Reader
from enbanc.gateway.queue.line import Line, Turn, Waiters
from enbanc.gateway.queue.overtaking import Overtaking
from enbanc.gateway.queue.trials import Period, Trials
from enbanc.store.tables.queue import Open, Tier
from enbanc.tuning import Tuning

_MOST_OWN = 0.1
"""A prompt waits for at most this share of the firms' time to be free, so that a long one ever starts."""
_LONG = int(Tuning().long_text)
"""So much is read in turns with the writing, however much waits. It shows only in the measured output."""
_LONG_BACKLOG_S = 15.0
"""Another starts only while the slowest firm could read the rest of those in this time: see `_longest`."""
_MOST_STARTS = 64
"""In one review. Opening a session holds up its coordinator's others."""
_QUIET_S = 3.0
"""How long the lawyers must have been gone before bulk work spreads. Stopping it again has a cost."""
_ARRIVALS = 192
"""A flood begins when one user has sent more than half of the last so many requests."""
_CROWD_S = 15.0
"""For this long after the lawyers were idle, all who write have come together. Holding some back would only
move the wait from one to another, so their reading counts as spread over a whole session."""
_LENIENCE = 0.88
"""The share of the aim that is enough while nobody waits, so that a brief dip starts no queue."""
_STALL_S = 5.0
"""After so long with no commit something was away, and the time says nothing of the speed."""
_PAUSE_S, _STEADY_S = 1.0, 10.0
"""Nor do waits of over the first, such as a failover's, until they add up to a stall: slow models have them
all the time. They are forgotten after the second with none."""
_MOST_HELD_BACK = 16
"""While coordinators hold back so many of a user's sessions, her others of that band wait in the store.
So does a session while so many that are no longer await room."""
_OVERDUE = 5
"""No wait is promised once a line has stood for this multiple of the time that a place should take."""
_LITTLE_TAKEN = 0.9
"""Nor is one while others leave her less than this share of an output that no queue has tested yet."""


class Position(NamedTuple):
    place: int
    """Counted from 1."""
    wait_s: float
    bulk: bool
    is_moving: bool = True
    """Whether the line has lately moved as `wait_s` supposes."""


class Outlook(NamedTuple):
    running: int
    waiting: int
    bulk_running: int
    bulk_waiting: int
    wait_s: float
    """For a lawyer at the end of the queue."""
    speed: float | None
    """The tokens a second that a session has lately got."""


class Moves(NamedTuple):
    start: list[Open]
    stop: list[Open]


def _short(session: Open) -> int:
    return session.unread * (session.unread < _LONG)


def _size(session: Open) -> int:
    return session.warm + session.unread + session.count


def _not_halving(sessions: Iterable[Open]) -> list[Open]:
    """Those that must go, so that the rest halve in length from the longest: see `Gate._is_due`."""
    surplus, most = [], math.inf
    for session in sorted(sessions, key=lambda x: (-_size(x), x.number)):
        if _size(session) > most:
            surplus.append(session)
        else:
            most = _size(session) / 2
    return surplus


@dataclass
class _Band:
    line: Line
    paused: Line
    """The `Waiters` whose rosters are not served."""
    running: list[Open] = field(default_factory=list)
    """Those that have an owner, on a roster that is served. Every other open session waits."""
    resting: Counter[str] = field(default_factory=Counter)
    """By user, those of them that take none of the firms' time just now."""
    cramped: list[int] = field(default_factory=list)
    """The sizes, in order, of those that take none because they await a firm's room."""
    unserved: Counter[str] = field(default_factory=Counter)
    """By user, those that wait for a firm and are not among the `Waiters`."""
    unread: int = 0
    prompts: int = 0
    """What the firms have yet to read of them, and that with what they have read."""
    long_unread: int = 0
    long_reads: int = 0
    """The tokens of the long prompts, which those leave out, and how many prompts that is."""
    writing: int = 0
    """How many of them have had a token."""
    started: int = 0
    """How many of the line have been told to start."""
    newcomers: Counter[str] = field(default_factory=Counter)
    """By user, those that wait and are too new to be in the line."""
    contended: bool = False
    """Whether any waits for a free place, and not just for long prompts to be read."""

    @property
    def waiting(self) -> int:
        return len(self.line) - self.started + self.newcomers.total()

    @property
    def is_kept_waiting(self) -> bool:
        return bool(self.cramped or self.waiting)

    @property
    def placed(self) -> int:
        """One that awaits room holds no place."""
        return len(self.running) - len(self.cramped)

    @property
    def active(self) -> int:
        return self.placed - self.resting.total()

    @property
    def lent(self) -> int:
        """The places of long prompts that queue at the firms. Short ones may use them meanwhile."""
        return max(self.long_reads - LEAST_SESSIONS, 0)

    def add(self, session: Open, *, rests: bool = False, cramped: bool = False) -> None:
        self.running.append(session)
        if cramped:
            insort(self.cramped, _size(session))
            return
        if rests:
            self.resting[session.user] += 1
            return
        short = _short(session)
        self.unread += short * (not session.count)
        self.long_unread += (session.unread - short) * (not session.count)
        self.long_reads += session.unread >= _LONG and not session.count
        self.prompts += short
        self.writing += session.count > 0


class Gate:
    def __init__(self, config: GatewayConfig, tuning: Tuning) -> None:
        self.waiters = Waiters()
        self._config, self._tuning = config, tuning
        self._forecast = Forecast(tuning.headroom * config.speed_floor)
        self._nobody = nobody = self.waiters.line((), (), (), bulk=False)
        self._lawyers, self._bulk = _Band(nobody, nobody), _Band(nobody, nobody)
        self._trials = Trials(config.speed_floor, self._forecast.aim, config.max_sessions)
        self._queued_at = self._moved_at = math.inf
        self._silent_s = self._read_s = 0.0
        """For how long sessions have been under way with no commit, and the reading in that period."""
        self._pauses_s, self._paused_at = 0.0, -math.inf
        self._unmeasured_s = 0.0
        """For how long somebody has waited with no session under way."""
        self._bulk_debt = 0.0
        """The tokens of prompts that bulk work has begun beside lawyers, and its share has yet to pay for."""
        self._billed: dict[str, int] = {}
        """What it included for each session at the last review."""
        self._before: dict[str, Open] = {}
        self._overtaking, self._newest = Overtaking(), 0
        self._flooders: set[str] = set()
        self._arrivals = deque[str](maxlen=_ARRIVALS)
        self._now = self._lawyer_at = self._idle_at = -math.inf

    @property
    def waiting(self) -> int:
        return len(self.waiters.sessions) + self._lawyers.newcomers.total() + self._bulk.newcomers.total()

    @property
    def _running(self) -> int:
        return len(self._lawyers.running) + len(self._bulk.running)

    @property
    def is_stalled(self) -> bool:
        """Whether nothing is being committed, so that no wait can be estimated."""
        return self._silent_s > _STALL_S

    @property
    def queue_age_s(self) -> float:
        """For how long somebody has been waiting."""
        return max(self._now - self._queued_at, 0)

    def outlook(self) -> Outlook:
        lawyers, bulk = self._lawyers, self._bulk
        wait_s = self._position(lawyers, len(lawyers.line)).wait_s if lawyers.waiting else 0.0
        counts = len(lawyers.running), lawyers.waiting, len(bulk.running), bulk.waiting
        return Outlook(
            *counts, wait_s, self._forecast.speed if self._running and not self.is_stalled else None
        )

    def position(self, session: str) -> Position | None:
        for band in self._lawyers, self._bulk:
            if (ahead := band.line.ahead_of(session)) is not None:
                return self._overtaken(self._position(band, ahead), band.line.turn_at(ahead))
        return None

    def prospect(self, session: Open, *, at_best: bool = False) -> Position | None:
        """Where a new session would wait, and how long if nobody else came. None if it could start.

        A refusal goes by the wait `at_best`, since the first minutes know little of sessions' lengths.
        """
        band = self._band(session)
        behind = band.contended or (band is self._bulk and self._lawyers.is_kept_waiting)
        if not behind and self._is_due(band, session) and self._fits(band, session):
            return None
        ahead = band.line.ahead_of_new(session)[0]
        fresh = band.newcomers.total() if ahead == len(band.line) else band.newcomers[session.user]
        return self._position(band, ahead, fresh, at_best=at_best)

    def arrive(self, session: Open) -> Position | None:
        """Count a new session until the next review. None if it may start."""
        position, band = self.prospect(session), self._band(session)
        turn = band.line.next_turn(session, band.newcomers[session.user])
        if session.owner is None:  # No coordinator serves its roster.
            band.unserved[session.user] += 1
        else:
            self._add(replace(session, owner=None) if position else session)
        return position and self._overtaken(position, turn)

    def company(self, session: Open) -> tuple[int, int]:
        """How many wait in a new session's band: its user's own, and all."""
        band, user = self._band(session), session.user
        own = band.line.ahead_of_new(session)[1] + band.paused.ahead_of_new(session)[1]
        others = band.newcomers, band.unserved
        everybody = band.waiting + len(band.paused) + band.unserved.total()
        return own + sum(each[user] for each in others), everybody

    def classed(self, session: Open) -> Open:
        """A new session, marked if it is part of a flood."""
        if session.tier != Tier.ORDINARY:
            return session
        user, config, bands = session.user, self._config, (self._lawyers, self._bulk)
        self._arrivals.append(user)
        if user not in self._flooders and 2 * self._arrivals.count(user) <= _ARRIVALS:
            return session
        everybody = self._running + self.waiting
        if everybody < config.busy_sessions and not self.waiting:
            return session
        running = sum(x.user == user and x.tier != Tier.BULK for band in bands for x in band.running)
        own = self.company(session)[0] + running
        if own < config.user_share * max(self._running, config.busy_sessions):
            return session
        self._flooders.add(user)
        return replace(session, tier=Tier.FLOOD)

    def _add(self, session: Open, *, rests: bool = False, cramped: bool = False) -> None:
        band = self._band(session)
        if session.owner is None:
            band.newcomers[session.user] += 1
            band.contended |= self._is_due(band, session)
        else:
            band.add(session, rests=rests, cramped=cramped)

    @property
    def crowded(self) -> bool:
        """Whether bulk work must give way."""
        return self._bulk.placed > self._bulk_places()

    def review(
        self,
        now: float,
        sessions: Sequence[Open],
        readers: Iterable[Reader],
        resting: Container[str],
        is_served: Callable[[str], bool],
        cramped: Container[str] = (),
    ) -> Moves:
        """`sessions` are all that have an owner, and any that wait and may be missing from `waiters`.

        Those that are `resting` take none of the firms' time, and the `cramped` await a firm's room.
        """
        binds = (self._bulk if self._is_quiet else self._lawyers).contended
        self._flooders = self.waiters.flooders() | {x.user for x in sessions if x.tier == Tier.FLOOD}
        rosters = self.waiters.rosters() | {x.roster for x in sessions}
        served = set(filter(is_served, rosters))
        owned = [x for x in sessions if x.owner is not None]
        self.waiters.discard(owned)
        if self._now == -math.inf or not self.waiters.sessions:
            self._forecast.inherited = len(owned) * bool(
                self.waiters.sessions and len(owned) > LEAST_SESSIONS
            )
        self._lawyers, self._bulk = (_Band(band.line, self._nobody) for band in (self._lawyers, self._bulk))
        for session in sessions:
            if session.roster in served:
                self._add(session, rests=session.id in resting, cramped=session.id in cramped)
            elif session.owner and not served:  # Nobody could use its place, and our news may be late.
                self._add(session, rests=True)
            else:
                self._band(session).unserved[session.user] += 1
        for band, bulk in (self._lawyers, False), (self._bulk, True):
            band.line = self.waiters.line(band.running, self._flooders, served, bulk=bulk)
            if served != rosters:
                band.paused = self.waiters.line((), self._flooders, rosters - served, bulk=bulk)
        self._note_arrivals(now, owned)
        if self._bulk_debt and (token_s := self._forecast.token_s):
            self._bulk_debt -= self._tuning.bulk_share * (now - self._now) / token_s
        idle = {x.id for x in owned if not served or x.id in resting or x.id in cramped}
        self._learn(now, owned, readers, idle, binds=binds)
        if self._lawyers.running or self._lawyers.waiting:
            self._lawyer_at = now
        if len(self._lawyers.running) <= LEAST_SESSIONS and not self._lawyers.waiting:
            self._idle_at = now
        self._queued_at = min(self._queued_at, now) if self.waiting else math.inf
        stop = self._make_way(resting, cramped)
        self._bill_bulk(resting, cramped)
        start = self._call(self._lawyers)
        start += [] if self._lawyers.is_kept_waiting else self._call(self._bulk)
        self._moved_at = now if start or not self.waiting else min(self._moved_at, now)
        return Moves(start, stop)

    def _bill_bulk(self, resting: Container[str], cramped: Container[str]) -> None:
        """A prompt that turns out to await room has not been begun, and is billed when it has room."""
        debt = self._bulk_debt - sum(unread for name, unread in self._billed.items() if name in cramped)
        begun = (x for x in self._bulk.running if not (x.count or x.id in resting or x.id in cramped))
        self._billed = {x.id: x.unread for x in begun}
        self._bulk_debt = 0 if self._is_quiet else max(debt, sum(self._billed.values()))

    def _note_arrivals(self, now: float, owned: Sequence[Open]) -> None:
        """Those since the last review, at any gateway."""
        known, self._newest = self._newest, max([self.waiters.last, *(x.number for x in owned)])
        new = [x for x in owned if x.number > known] + self.waiters.after(known)
        cold = (x for x in new if self._band(x) is self._lawyers and x.is_cold)  # See `Line.sessions`.
        self._overtaking.note(cold if self._now > -math.inf else (), self._lawyers.running, now - self._now)

    def _learn(
        self,
        now: float,
        owned: Sequence[Open],
        readers: Iterable[Reader],
        resting: Container[str],
        *,
        binds: bool,
    ) -> None:
        passed_s, self._now = now - self._now, now
        before, self._before = self._before, {x.id: x for x in owned}
        self._read_s = self._read_s * bool(self._silent_s) + self._forecast.note_readers(readers, passed_s)
        going = (
            (x, before.get(x.id)) for x in self._lawyers.running + self._bulk.running if x.id not in resting
        )
        gains = [max(x.count - then.count, 0) for x, then in going if then and then.count]
        period_s = self._silent_s + passed_s
        self._silent_s = period_s if gains and not any(gains) else 0
        if not 0 < period_s <= _STALL_S:
            return
        if any(gains) and not self._excuse(period_s):
            self._measure(gains, period_s, binds=binds)
        gone = (before[name] for name in before.keys() - self._before.keys())
        ended = sum(self._is_quiet or self._band(x) is self._lawyers for x in gone)  # not those that gave way
        self._unmeasured_s = 0 if gains or not binds else self._unmeasured_s + passed_s
        if (
            ended and self._unmeasured_s > _STALL_S
        ):  # They end at their first commit, and have no speed to keep.
            self._forecast.forget_limit()
        self._forecast.note_ends(ended, sum(gains), passed_s)

    def _excuse(self, period_s: float) -> bool:
        """Returns whether a period that has just ended is taken for a pause."""
        if period_s <= _PAUSE_S:
            return False
        self._pauses_s = period_s + self._pauses_s * (self._now < self._paused_at + _STEADY_S)
        self._paused_at = self._now
        return self._pauses_s <= _STALL_S

    def _measure(self, gains: Sequence[int], seconds: float, *, binds: bool) -> None:
        forecast, lawyers, bulk = self._forecast, self._lawyers, self._bulk
        unread = lawyers.unread + bulk.unread
        if not (self._is_crowd and forecast.reading(unread) > 1 / 2):
            forecast.note_writing(len(gains), sum(gains), unread, seconds)
            period = Period(seconds, lawyers.active + bulk.active, len(gains), sum(gains), self._read_s)
            if self._config.speed_floor:
                self._trials.note(period, binds=binds)
                forecast.was_full |= self._trials.is_full

    @property
    def _is_quiet(self) -> bool:
        lawyers = self._lawyers
        return not (lawyers.running or lawyers.waiting or self._now < self._lawyer_at + _QUIET_S)

    @property
    def _is_crowd(self) -> bool:
        return self._now <= self._idle_at + _CROWD_S and not self._is_quiet

    def _band(self, session: Open) -> _Band:
        yields = session.tier != Tier.ORDINARY or session.user in self._flooders
        return self._bulk if yields else self._lawyers

    def _bulk_places(self) -> float:
        if self._is_quiet:
            return math.inf
        forecast, most = self._forecast, self._config.max_sessions
        places = min(max(forecast.output / forecast.aim, self._trials.places), most) if forecast.aim else most
        return math.ceil(self._tuning.bulk_share * places)

    def _make_way(self, resting: Container[str], cramped: Container[str]) -> list[Open]:
        """Those that rest go first, then those that have written least. A few too many are left to end."""
        places, bulk = 0 if self._lawyers.is_kept_waiting else self._bulk_places(), self._bulk
        if (bulk.placed if places else len(bulk.running)) > 1.5 * places:
            running = sorted(bulk.running, key=lambda x: (x.id in resting or x.id in cramped, -x.count))
            stop = running[int(places) :]
        else:
            stop = [] if self._is_quiet else _not_halving(x for x in bulk.running if x.id in cramped)
        if stopped := {x.id for x in stop}:
            self._bulk = _Band(bulk.line, bulk.paused, unserved=bulk.unserved, newcomers=bulk.newcomers)
            for session in (x for x in bulk.running if x.id not in stopped):
                self._bulk.add(session, rests=session.id in resting, cramped=session.id in cramped)
        return stop

    def _call(self, band: _Band) -> list[Open]:
        start: list[Open] = []
        newcomers_contend, band.contended = band.contended, True
        for number in self._turns(band):
            if len(start) == _MOST_STARTS or not self._fits(band, session := self.waiters.sessions[number]):
                break
            start.append(session)
            band.add(session)
        else:
            band.contended = newcomers_contend
        band.started = len(start)
        self._before.update((each.id, each) for each in start)
        self.waiters.discard(start)
        return start

    def _turns(self, band: _Band) -> Iterator[int]:
        """The line, without those that others may pass when their turn comes."""
        held_back = [user for user, count in band.resting.items() if count >= _MOST_HELD_BACK]
        for number in band.line.numbers(self._longest(band), held_back):
            if self._is_due(band, self.waiters.sessions[number]):
                yield number

    def _is_due(self, band: _Band, session: Open) -> bool:
        """Whether it needs only a free place.

        Prompts that await room are read together when it comes. So beside lawyers, those of bulk work must
        halve in length, and come to at most twice the first.
        """
        size = _size(session)
        if band is self._bulk and not self._is_quiet and band.cramped and 2 * size > band.cramped[0]:
            return False
        ahead = max(band.resting[session.user], bisect_right(band.cramped, size))
        return session.unread < self._longest(band) and ahead < _MOST_HELD_BACK

    def _longest(self, band: _Band) -> float:
        """Only a session with less than this to read may start, and it passes those that have more.

        While the backlog is full, that is half the mean of the prompts in it, since servers read the shortest
        first. So their lengths halve until only short ones pass, and the longest prompt's wait has a bound.
        So it has while places are lent, since no more long prompts start and those under way get read.
        """
        if not self._config.speed_floor or band.active < LEAST_SESSIONS:
            return math.inf
        if band.lent and not self._has_place(band, band.active, 0):
            return _LONG
        if band.long_unread * self._forecast.token_s > _LONG_BACKLOG_S:
            return max(_LONG, band.long_unread / band.long_reads / 2)
        return math.inf

    def _fits(self, band: _Band, session: Open) -> bool:
        forecast, sessions = self._forecast, band.active
        if self._running >= self._config.max_sessions:
            return False
        if band is self._bulk and not self._is_quiet:
            debt = max(band.unread + band.long_unread, self._bulk_debt)
            has_place = band.placed < self._bulk_places()
            return has_place and debt < forecast.tokens_in(self._tuning.bulk_share)
        if sessions < max(LEAST_SESSIONS, self._trials.places) or not self._config.speed_floor:
            return True
        return self._has_place(band, sessions - band.lent, _short(session))

    def _has_place(self, band: _Band, sessions: int, unread: int) -> bool:
        """Whether so many, and one more with that to read, would keep their speed."""
        forecast = self._forecast
        aim = forecast.aim * (
            self._tuning.bulk_speed if band is self._bulk else 1 if band.contended else _LENIENCE
        )
        if self._is_crowd:
            reading = band.prompts * forecast.token_s * aim / forecast.length
        else:
            reading = forecast.reading(band.unread + min(unread, forecast.tokens_in(_MOST_OWN)))
        lasting = min(forecast.length / aim, 1)  # One that ends within a second takes only part of a place.
        return (band.writing + lasting * (sessions + 1 - band.writing)) * aim <= forecast.output * (
            1 - reading
        )

    def _overtaken(self, position: Position, turn: Turn) -> Position:
        """If others go on coming as they have. She gets what they leave, and at least her share."""
        if position.bulk:
            return position
        line, forecast = self._lawyers.line, self._forecast
        place_s = position.wait_s / position.place * forecast.seen_length / forecast.length
        left = max(1 - self._overtaking.share(line, turn, place_s), 1e-9)
        worst_s = max(position.wait_s, line.rounds(turn) * forecast.length / (forecast.speed or math.inf))
        is_guess = left < _LITTLE_TAKEN and self.queue_age_s < _STALL_S
        wait_s = min(position.wait_s / left, worst_s)
        return position._replace(wait_s=wait_s, is_moving=position.is_moving and not is_guess)

    def _position(self, band: _Band, ahead: int, fresh: int = 0, *, at_best: bool = False) -> Position:
        """Behind so many of the band's line, and so many newcomers."""
        forecast, lawyers = self._forecast, self._lawyers
        place = max(ahead - band.started, 0) + fresh + 1
        places = min(self._config.max_sessions, self._bulk_places() if band is self._bulk else math.inf)
        output = forecast.hoped_output if at_best else forecast.lasting_output
        output = min(output, places * (forecast.speed or math.inf))
        sessions = place + band.line.sessions(ahead) - ahead
        wait_s = sessions * forecast.length / output + band.line.unread(ahead) * forecast.token_s
        if band is lawyers or not lawyers.waiting:
            stands = self._now - self._moved_at > max(_OVERDUE * wait_s / place, _STALL_S)
            return Position(place, wait_s, band is self._bulk, not (stands or self.is_stalled))
        first = self._position(lawyers, len(lawyers.line), lawyers.newcomers.total(), at_best=at_best)
        return Position(place + first.place - 1, wait_s + first.wait_s, True, first.is_moving)
