"""Who starts now, who waits, and for how long. No clock, socket or await.

There are two bands. A lawyer's session starts if the forecast keeps the lawyers at their speed. Bulk work has
the whole cluster while no lawyer writes, a sliver while any does, and nothing while any waits.
"""

import math
from collections import Counter, deque
from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from enbanc.config import GatewayConfig
from enbanc.gateway.queue.forecast import LEAST_SESSIONS, Forecast, Reader
from enbanc.gateway.queue.line import Line, Turn, Waiters
from enbanc.gateway.queue.overtaking import Overtaking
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
_LONGEST_STEP_S = 2.0
"""Between two reviews. After a longer one the store was away, and the speed says nothing."""


class Position(NamedTuple):
    place: int
    """Counted from 1."""
    wait_s: float
    bulk: bool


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


@dataclass
class _Band:
    line: Line
    running: list[Open] = field(default_factory=list)
    """Those that take the firms' time."""
    resting: list[Open] = field(default_factory=list)
    """Those that take none just now. They count as turns, or their users would get every free place."""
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
    def lent(self) -> int:
        """The places of long prompts that queue at the firms. Short ones may use them meanwhile."""
        return max(self.long_reads - LEAST_SESSIONS, 0)

    def add(self, session: Open) -> None:
        self.running.append(session)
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
        self._lawyers, self._bulk = (_Band(self.waiters.line((), (), (), bulk=x)) for x in (False, True))
        self._owned, self._queued_at = 0, math.inf
        self._bulk_debt = 0.0
        """The tokens of prompts that bulk work has begun beside lawyers, and its share has yet to pay for."""
        self._before: dict[str, Open] = {}
        self._overtaking = Overtaking()
        self._flooders: set[str] = set()
        self._arrivals = deque[str](maxlen=_ARRIVALS)
        self._now = self._lawyer_at = self._idle_at = -math.inf

    @property
    def waiting(self) -> int:
        return len(self.waiters.sessions) + self._lawyers.newcomers.total() + self._bulk.newcomers.total()

    @property
    def queue_age_s(self) -> float:
        """For how long somebody has been waiting."""
        return max(self._now - self._queued_at, 0)

    def outlook(self) -> Outlook:
        lawyers, bulk = self._lawyers, self._bulk
        wait_s = self._position(lawyers, len(lawyers.line)).wait_s if lawyers.waiting else 0.0
        counts = len(lawyers.running), lawyers.waiting, len(bulk.running), bulk.waiting
        return Outlook(*counts, wait_s, self._forecast.speed if self._owned else None)

    def position(self, session: str) -> Position | None:
        for band in self._lawyers, self._bulk:
            if (ahead := band.line.ahead_of(session)) is not None:
                return self._overtaken(self._position(band, ahead), band.line.turn_at(ahead))
        return None

    def prospect(self, session: Open) -> Position | None:
        """Where a new session would wait, and how long if nobody else came. None if it could start."""
        band = self._band(session)
        behind = band.contended or (band is self._bulk and self._lawyers.waiting)
        if not behind and session.unread < self._longest(band) and self._fits(band, session):
            return None
        ahead = band.line.ahead_of_new(session)[0]
        fresh = band.newcomers.total() if ahead == len(band.line) else band.newcomers[session.user]
        return self._position(band, ahead, fresh)

    def arrive(self, session: Open) -> Position | None:
        """Count a new session until the next review. None if it may start."""
        position, band = self.prospect(session), self._band(session)
        turn = band.line.next_turn(session, band.newcomers[session.user])
        if band is self._lawyers and session.is_cold:  # `Line.sessions` expects the warm ones.
            self._overtaking.note(turn, self._now)
        self._add(replace(session, owner=None) if position else session)
        return position and self._overtaken(position, turn)

    def company(self, session: Open) -> tuple[int, int]:
        """How many wait in a new session's band: its user's own, and all."""
        band = self._band(session)
        own = band.line.ahead_of_new(session)[1]
        return own + band.newcomers[session.user], band.waiting

    def classed(self, session: Open) -> Open:
        """A new session, marked if it is part of a flood."""
        if session.tier != Tier.ORDINARY:
            return session
        user, config, bands = session.user, self._config, (self._lawyers, self._bulk)
        self._arrivals.append(user)
        if user not in self._flooders and 2 * self._arrivals.count(user) <= _ARRIVALS:
            return session
        everybody = self._owned + self.waiting
        if everybody < config.busy_sessions and not self.waiting:
            return session
        own = self.company(session)[0] + sum(x.user == user for band in bands for x in band.running)
        if own < config.user_share * max(self._owned, config.busy_sessions):
            return session
        self._flooders.add(user)
        return replace(session, tier=Tier.FLOOD)

    def _add(self, session: Open) -> None:
        band = self._band(session)
        if session.owner is None:
            band.newcomers[session.user] += 1
            band.contended |= session.unread < self._longest(band)
        else:
            band.add(session)
            self._owned += 1

    @property
    def crowded(self) -> bool:
        """Whether bulk work must give way."""
        return len(self._bulk.running) > self._bulk_places()

    def review(
        self,
        now: float,
        sessions: Sequence[Open],
        readers: Iterable[Reader],
        resting: Container[str],
        is_served: Callable[[str], bool],
    ) -> Moves:
        """`sessions` are all that have an owner, and any that wait and may be missing from `waiters`.

        Those that are `resting`, or whose rosters are not served, take none of the firms' time.
        """
        self._flooders = self.waiters.flooders() | {x.user for x in sessions if x.tier == Tier.FLOOD}
        served = set(filter(is_served, self.waiters.rosters() | {x.roster for x in sessions}))
        owned = [x for x in sessions if x.owner is not None]
        self.waiters.discard(owned)
        self._lawyers, self._bulk = _Band(self._lawyers.line), _Band(self._bulk.line)
        for session in sessions:
            if session.roster not in served:
                continue
            if session.id in resting:
                self._band(session).resting.append(session)
            else:
                self._add(session)
        for band in self._lawyers, self._bulk:
            turns = band.running + band.resting
            band.line = self.waiters.line(turns, self._flooders, served, bulk=band is self._bulk)
        self._owned = len(owned)
        if self._bulk_debt and (token_s := self._forecast.token_s):
            self._bulk_debt -= self._tuning.bulk_share * (now - self._now) / token_s
        self._learn(now, owned, readers)
        if self._lawyers.running or self._lawyers.waiting:
            self._lawyer_at = now
        if len(self._lawyers.running) <= LEAST_SESSIONS and not self._lawyers.waiting:
            self._idle_at = now
        self._queued_at = min(self._queued_at, now) if self.waiting else math.inf
        stop = self._make_way()
        self._bulk_debt = (
            0 if self._is_quiet else max(self._bulk_debt, self._bulk.unread + self._bulk.long_unread)
        )
        start = self._call(self._lawyers)
        return Moves(start + ([] if self._lawyers.waiting else self._call(self._bulk)), stop)

    def _learn(self, now: float, owned: Sequence[Open], readers: Iterable[Reader]) -> None:
        passed_s, self._now = now - self._now, now
        before, self._before = self._before, {x.id: x for x in owned}
        forecast, bands = self._forecast, (self._lawyers, self._bulk)
        forecast.note_readers(readers, passed_s)
        if not 0 < passed_s < _LONGEST_STEP_S:
            return
        going = ((x, before.get(x.id)) for band in bands for x in band.running)
        if gains := [max(x.count - then.count, 0) for x, then in going if then and then.count]:
            fewest = sum(len(band.running) for band in bands) <= LEAST_SESSIONS < self._config.max_sessions
            idle = fewest and bool(self._lawyers.waiting or (self._bulk.waiting and self._is_quiet))
            unread = sum(band.unread for band in bands)
            if not (self._is_crowd and forecast.reading(unread) > 1 / 2):
                forecast.note_writing(len(gains), sum(gains), unread, passed_s, idle=idle)
        gone = (before[name] for name in before.keys() - self._before.keys())
        ended = sum(self._is_quiet or self._band(x) is self._lawyers for x in gone)  # not those that gave way
        forecast.note_ends(ended, sum(gains), passed_s)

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
        places = min(forecast.output / forecast.aim, most) if forecast.aim else most
        return math.ceil(self._tuning.bulk_share * places)

    def _make_way(self) -> list[Open]:
        """Those that have written least go first. A few over the limit are left to end."""
        places, running = 0 if self._lawyers.waiting else self._bulk_places(), self._bulk.running
        if len(running) <= 1.5 * places:
            return []
        running.sort(key=lambda session: -session.count)
        stop, running[int(places) :] = running[int(places) :], []
        self._bulk.unread -= sum(_short(each) for each in stop if not each.count)
        self._owned -= len(stop)
        return stop

    def _call(self, band: _Band) -> list[Open]:
        start: list[Open] = []
        newcomers_contend, band.contended = band.contended, True
        for number in self._turns(band):
            if len(start) == _MOST_STARTS or not self._fits(band, session := self.waiters.sessions[number]):
                break
            start.append(session)
            band.add(session)
            self._owned += 1
        else:
            band.contended = newcomers_contend
        band.started = len(start)
        self._before.update((each.id, each) for each in start)
        self.waiters.discard(start)
        return start

    def _turns(self, band: _Band) -> Iterator[int]:
        """The line, without those that are too long to start when their turn comes."""
        for number in band.line.numbers(self._longest(band)):
            if self.waiters.sessions[number].unread < self._longest(band):
                yield number

    def _longest(self, band: _Band) -> float:
        """Only a session with less than this to read may start, and it passes those that have more.

        While the backlog is full, that is half the mean of the prompts in it, since servers read the shortest
        first. So their lengths halve until only short ones pass, and the longest prompt's wait has a bound.
        So it has while places are lent, since no more long prompts start and those under way get read.
        """
        if not self._config.speed_floor or len(band.running) < LEAST_SESSIONS:
            return math.inf
        if band.lent and not self._has_place(band, len(band.running), 0):
            return _LONG
        if band.long_unread * self._forecast.token_s > _LONG_BACKLOG_S:
            return max(_LONG, band.long_unread / band.long_reads / 2)
        return math.inf

    def _fits(self, band: _Band, session: Open) -> bool:
        forecast, sessions = self._forecast, len(band.running)
        if self._owned >= self._config.max_sessions:
            return False
        if band is self._bulk and not self._is_quiet:
            debt = max(band.unread + band.long_unread, self._bulk_debt)
            return sessions < self._bulk_places() and debt < forecast.tokens_in(self._tuning.bulk_share)
        if sessions < LEAST_SESSIONS or not self._config.speed_floor:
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
        if position.bulk or not (rate := self._overtaking.rate(turn, self._now)):
            return position
        left = max(1 - rate * position.wait_s / position.place, 1e-9)
        rounds, forecast = self._lawyers.line.rounds(turn), self._forecast
        worst_s = position.wait_s + rounds * forecast.length / (forecast.speed or math.inf)
        return position._replace(wait_s=min(position.wait_s / left, worst_s))

    def _position(self, band: _Band, ahead: int, fresh: int = 0) -> Position:
        """Behind so many of the band's line, and so many newcomers."""
        forecast, lawyers = self._forecast, self._lawyers
        place = max(ahead - band.started, 0) + fresh + 1
        places = min(self._config.max_sessions, self._bulk_places() if band is self._bulk else math.inf)
        output = min(forecast.lasting_output, places * (forecast.speed or math.inf))
        sessions = place + band.line.sessions(ahead) - ahead
        wait_s = sessions * forecast.length / output + band.line.unread(ahead) * forecast.token_s
        if band is lawyers or not lawyers.waiting:
            return Position(place, wait_s, band is self._bulk)
        first = self._position(lawyers, len(lawyers.line), lawyers.newcomers.total())
        return Position(place + first.place - 1, wait_s + first.wait_s, True)
