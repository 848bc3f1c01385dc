"""How many sessions may run although the forecast would refuse them. No clock, socket or await.

The forecast takes the output that it has allowed for the most that is possible. But a far firm or a large
model can hold even one session below the aim, and keeping the others out then only wastes the cluster. So a
limit stands only while it is shown to buy speed.

What shows it is a comparison of speeds with fewer and with more sessions, which says how quick an idle
cluster would be. The load often supplies one as it rises. Otherwise a *trial* holds the number of sessions
for a moment, and then admits a quarter more. The gate's own shedding supplies none, since slowness causes it.
One comparison is too noisy to give the figure, which comes from all that was seen since the cluster changed.
"""

import math
from collections import defaultdict
from dataclasses import dataclass
from typing import NamedTuple

_OF_IDLE = 2 / 3
"""The share of an idle cluster's speed that is kept where the wanted speed would leave it nearly idle."""
_CLEARLY = 1.1
"""Speeds, and numbers of sessions, that differ by less than this factor count as equal."""
_AMPLE = 2
"""Where the idle speed is this multiple of the wanted one, reading is left for the forecast to pace."""
_CHANGED = 1.5
"""If sessions are this many times as quick as the fewer ones were, the cluster has changed."""
_STEP, _FEW = 1.25, 8
"""A trial adds at least the second. The speed of no more sessions than that is taken for the idle one."""
_MEASURE_S, _LONGEST_HOLD_S = 5.0, 10.0
"""Either side of a comparison rests on at least the first. Later trials in one overload hold for longer."""
_FIRST_REST_S, _RESTS_GROW, _LONGEST_REST_S = 8.0, 8, 600.0
"""Before a trial. Lawyers are never sent back, so one that fails slows the others until its sessions end."""
_MILD = 1 / 4
"""The pace at which a rest passes while sessions have about the speed that is aimed for."""
_FIRST_TRUST_S, _LONGEST_TRUST_S = 40.0, 1200.0
"""A comparison lasts for the first, times the square of the ratio of its numbers of sessions.
After one that showed little difference, the next in that overload lasts twice as long."""
_ENOUGH_S, _MOST_WEIGHT_S = 14.0, 60.0
"""A speed is known once it rests on the first. No number of sessions counts for more than the second."""
_RECENT_S, _RECENT_TOKENS = 4.0, 10
"""The present speed is taken over so long, and over at least so many tokens of each session."""
_MOST_ERROR = 0.25
"""Of a speed that rests on one second."""
_FADING = 0.7
"""What is left of the weight of all that was seen whenever a new comparison begins."""


class Period(NamedTuple):
    """The time from one review that found commits to the next."""

    seconds: float
    running: int
    writing: int
    """Those of the running sessions that were under way throughout."""
    tokens: int
    read_s: float
    """The time that the slowest firm gave to reading."""


@dataclass
class _Spell:
    """Sums over periods, which fade."""

    memory_s: float
    least_s: float = _MEASURE_S
    seconds: float = 0.0
    tokens: float = 0.0
    _running: float = 0.0
    _writing: float = 0.0
    _writing_s: float = 0.0
    _free_s: float = 0.0

    def add(self, period: Period) -> None:
        fading, writing_s = math.exp(-period.seconds / self.memory_s), period.writing * period.seconds
        self.seconds += period.seconds
        self.tokens = self.tokens * fading + period.tokens
        self._running = self._running * fading + period.tokens * period.running
        self._writing = self._writing * fading + period.tokens * period.writing
        self._writing_s = self._writing_s * fading + writing_s
        self._free_s = self._free_s * fading + writing_s - period.writing * period.read_s

    @property
    def is_measured(self) -> bool:
        return self.seconds >= self.least_s

    @property
    def running(self) -> float:
        """With those that awaited a first token, unless they were so many as to be a backlog."""
        return min(self._running / self.tokens, _STEP * self.sessions)

    @property
    def sessions(self) -> float:
        """Those that wrote."""
        return self._writing / self.tokens

    @property
    def speed(self) -> float:
        return self.tokens / self._writing_s

    @property
    def token_s(self) -> float:
        """What a session's token would have taken with no reading."""
        return max(self._free_s, self._writing_s / 10) / self.tokens

    @property
    def reads(self) -> bool:
        """Whether reading clearly slowed the sessions."""
        return _CLEARLY * self.speed * self.token_s < 1


class _Curve:
    """A token's time at each number of sessions."""

    def __init__(self) -> None:
        self._spells = defaultdict[int, _Spell](lambda: _Spell(30))

    def add(self, period: Period) -> None:
        self._spells[int(math.log(period.writing, _CLEARLY))].add(period)

    def fade(self) -> None:
        for at, spell in list(self._spells.items()):
            spell.seconds = min(spell.seconds, _MOST_WEIGHT_S) * _FADING
            if spell.seconds < 1 / 4:
                del self._spells[at]

    def rules_out(self, new: _Spell) -> bool:
        """Whether the cluster has changed. More sessions neither quicken a token, nor write less in all."""
        for old in self._spells.values():
            if old.seconds >= _ENOUGH_S:
                least, most = sorted((1, new.sessions / old.sessions))
                if not least / _STEP < new.token_s / old.token_s < most * _STEP:
                    return True
        return False

    def fit(self) -> tuple[float, float]:
        """A token's time with no sessions, and how many seconds of measuring that directly it is worth.

        It is by least squares. The curve may bend upwards, so the line goes through only as much as it
        needs, and cannot overrule what fewer sessions clearly show.
        """
        weight = sessions = squares = times = products = idle_s = least_s = worth_s = 0.0
        for count, (_, spell) in enumerate(sorted(self._spells.items())):
            weight += (seconds := min(spell.seconds, _MOST_WEIGHT_S))
            sessions += seconds * spell.sessions
            squares += seconds * spell.sessions**2
            times += seconds * spell.token_s
            products += seconds * spell.sessions * spell.token_s
            spread = weight * squares - sessions**2
            slope = max(weight * products - sessions * times, 0) / spread if count else 0
            idle_s = (times - slope * sessions) / weight
            if (worth_s := spread / squares) > _ENOUGH_S:
                break
            if count:
                least_s = max(least_s, idle_s - _MOST_ERROR * times / weight / math.sqrt(worth_s))
        return max(idle_s, least_s), worth_s


class Trials:
    def __init__(self, floor: float, wanted: float, most: int) -> None:
        self.places = 0.0
        self.is_full = False
        """Whether somebody waits although a comparison shows that the sessions have no speed to spare."""
        self._floor, self._wanted, self._most = floor, wanted, most
        self._recent, self._curve = _Spell(_RECENT_S), _Curve()
        self._rest_s, self._trust_s, self._hold_s = _FIRST_REST_S, _FIRST_TRUST_S, _MEASURE_S
        self._forget()

    def _forget(self) -> None:
        self._curve.fade()
        self._fewer, self._more, self._age_s = _Spell(30), _Spell(15), 0.0
        self._is_known = False
        """Whether former comparisons still say enough, although the last has expired."""
        self._trial = 0
        """How many ran when the present trial began."""
        self._mark, self._rested_s = (0.0, 0.0), 0.0
        """The sessions and a token's time from which the gain of shedding is judged."""
        self._shedding_s = 0.0
        """For how long slowness starts no trial, so that the next comparison begins from fewer sessions."""

    def note(self, period: Period, *, binds: bool) -> None:
        """`binds` says that somebody waits for a place."""
        recent = self._recent
        recent.add(period)
        recent.memory_s = max(_RECENT_S, _RECENT_TOKENS / recent.speed)
        self._compare(period, binds=binds)
        self._curve.add(period)
        idle = self._idle_speed()
        aim = min(self._wanted, max(_OF_IDLE * idle, self._floor * (idle > _CLEARLY * self._floor)))
        self.is_full = binds and recent.speed < _CLEARLY * aim
        if not binds:
            self._trial, self._mark = 0, (0.0, 0.0)
            self._rest_s, self._trust_s, self._hold_s = _FIRST_REST_S, _FIRST_TRUST_S, _MEASURE_S
        elif not self._trial and _STEP * period.running <= self._most and self._is_in_doubt(period, aim):
            self._forget()
            self._trial, self._fewer.least_s = period.running, self._hold_s
            self._hold_s = min(2 * self._hold_s, _LONGEST_HOLD_S)
        if self._trial:
            raised = max(_STEP * self._trial, self._trial + _FEW)
            self.places = raised if self._fewer.is_measured else self._trial
        elif 0 < idle < _AMPLE * self._wanted or (binds and recent.is_measured and not recent.reads):
            aim = aim or self._wanted
            shown = self.places if recent.speed > aim and not binds else 0
            self.places = max(recent.running * recent.speed / aim, shown)
        else:
            self.places = 0

    def _compare(self, period: Period, *, binds: bool) -> None:
        fewer, more = self._fewer, self._more
        is_quicker = fewer.is_measured and _CHANGED * self._recent.token_s < fewer.token_s
        if is_quicker or self._curve.rules_out(self._recent):
            self._curve = _Curve()
            if self._trial:  # It has shown nothing, so it earns no longer rest.
                self._rest_s = _FIRST_REST_S
            self._forget()
        elif fewer.is_measured and period.writing > _CLEARLY * fewer.sessions:
            if not more.is_measured or _CLEARLY * period.writing > more.sessions:  # or the two would merge
                more.add(period)
        elif not binds and fewer.tokens and not 1 / _STEP < period.writing / fewer.sessions < 2:
            self._forget()
        elif self._trial or not binds:
            fewer.add(period)
        if self._more.is_measured:
            self._trial = 0
        if self._more.is_measured or self._is_known:
            ratio = more.sessions / fewer.sessions if more.is_measured else 1
            self._age_s += period.seconds * binds
            if self._age_s > min(self._trust_s * ratio**2, _LONGEST_TRUST_S):
                self._expire()

    def _expire(self) -> None:
        if self._more.is_measured and self._more.token_s < _STEP * self._fewer.token_s:
            self._trust_s = min(2 * self._trust_s, _LONGEST_TRUST_S)
        if _OF_IDLE * self._idle_speed() < self._wanted:
            self._rest_s = _FIRST_REST_S
        self._forget()
        self._shedding_s, self._is_known = _LONGEST_REST_S, self._curve.fit()[1] > _MEASURE_S

    def _idle_speed(self) -> float:
        """0 if no comparison stands."""
        fewer, more = self._fewer, self._more
        if self._is_known or (more.is_measured and more.sessions > fewer.sessions):
            idle_s = self._curve.fit()[0]
        elif fewer.is_measured and fewer.sessions <= _FEW:
            idle_s = fewer.token_s
        else:
            return 0
        return 1 / idle_s if idle_s > 0 else math.inf

    def _is_in_doubt(self, period: Period, aim: float) -> bool:
        """Whether shedding a third has gained nothing, or a whole rest has shown no use in the limit."""
        recent, (sessions, token_s) = self._recent, self._mark
        has_shed = recent.sessions < 2 / 3 * sessions
        has_gained = has_shed and _CLEARLY * recent.token_s < token_s
        if has_gained or recent.sessions > _CLEARLY * sessions or recent.token_s > _STEP * token_s:
            self._mark, self._rested_s = (recent.sessions, recent.token_s), 0
            return False
        if _OF_IDLE / recent.token_s >= self._wanted:  # It is reading that the limit keeps down.
            return False
        if has_shed:
            return True
        is_slow = _CLEARLY * recent.speed < (aim or self._wanted)
        self._shedding_s = (self._shedding_s - period.seconds) * is_slow
        if self._shedding_s > 0:
            return False
        is_falling = _CLEARLY * period.writing < sessions
        is_explained = aim or recent.reads
        pace = 1 if is_slow and not is_falling else _MILD if is_slow or not is_explained else -1
        self._rested_s = max(self._rested_s + pace * period.seconds, 0)
        if is_over := self._rested_s >= self._rest_s:
            self._rest_s = min(_RESTS_GROW * self._rest_s, _LONGEST_REST_S)
        return is_over
