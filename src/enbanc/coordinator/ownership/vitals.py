"""What only the engine's loop can measure of itself, for the heartbeat's thread to read."""

import asyncio
import time
from collections.abc import Callable, Mapping
from typing import NamedTuple, NoReturn

STUCK_S = 1.5
"""Heartbeats stop while the engine's loop has not turned for so long, and the others take its sessions."""
_PROBE_S = 0.02
_LINK_S, _OLDEST_ECHOES_S = 0.0004, 0.1
"""Echoes are gathered less often by the first for each link, but at least as often as the second."""
_MEMORY_S = 2.0
"""About how long the lag and the pace remember."""
_LEAST_SHARE = 0.01
_SAMPLE = range(1500)
"""Adding these up is the fixed piece of work that is timed. It takes some 30 µs."""

Echoes = Mapping[str, Mapping[str, float]]
"""For each roster and firm, when one of its servers last showed that its link works both ways.
It is minus infinity if the firm has no seat."""


class Vitals(NamedTuple):
    """Times are on the monotonic clock."""

    at: float
    polled_at: float
    """Every socket has been read since then, so an echo that is missing had not arrived by then."""
    echoes: Echoes
    starved_s: float
    """Since the start: how late the probes were, less all that this process computed meanwhile.
    So it does not grow with the load, only when the machine withholds the processor."""
    lag_s: float
    """How long a thing that is ready has lately waited for the loop, whatever the cause."""
    pace_s: float = 0.0
    """How long a fixed piece of work lately takes here, with the time that the machine withholds meanwhile.
    It shows a slow or shared processor, and does not grow with the load."""


class Probe:
    """`latest` is replaced whole, so any thread may read it. It grows old when the loop is stuck."""

    def __init__(self, echoes: Callable[[], Echoes], on_trial: Callable[[], bool]) -> None:
        now = time.monotonic()
        self.latest = Vitals(now, now, {}, 0.0, 0.0)
        self._echoes = echoes
        self._on_trial = on_trial
        self._pace = _Pace()

    async def run(self) -> NoReturn:
        while True:
            began, computed = time.monotonic(), time.process_time()
            if self._on_trial():
                # A stand-in for a load, without which an idle coordinator seems well on any machine.
                while time.process_time() - computed < _PROBE_S:
                    pass
            sample_s = min(_time_sample(), _time_sample())
            await asyncio.sleep(0)  # The loop cannot idle in this turn, so all the time not run was withheld.
            asleep, ran_s = time.monotonic(), time.process_time() - computed
            await asyncio.sleep(_PROBE_S)
            now, last = time.monotonic(), self.latest
            starved_s = max(0.0, now - began - _PROBE_S - (time.process_time() - computed))
            late_s, weight = max(0.0, now - asleep - _PROBE_S), min(1.0, (now - began) / _MEMORY_S)
            weight *= now - began < STUCK_S  # One freeze must not pass for a slow machine once it is over.
            lag_s = last.lag_s + (late_s - last.lag_s) * weight
            pace_s = self._pace.note(weight, sample_s, asleep - began, ran_s, starved_s / (now - began))
            polled_at, echoes = last.polled_at, last.echoes
            if began - polled_at >= min(_LINK_S * sum(map(len, echoes.values())), _OLDEST_ECHOES_S):
                polled_at, echoes = began, self._echoes()
            self.latest = Vitals(now, polled_at, echoes, last.starved_s + starved_s, lag_s, pace_s)


class _Pace:
    """Running means of what the probes find."""

    def __init__(self) -> None:
        self.sample_s = self.turn_s = self.ran_s = self.starved = 0.0

    def note(self, weight: float, sample_s: float, turn_s: float, ran_s: float, starved: float) -> float:
        """Returns `Vitals.pace_s`. A busy loop is robbed within its turns, and an idle one as it wakes."""
        self.sample_s += (sample_s - self.sample_s) * (weight if self.sample_s else 1)
        self.turn_s += (turn_s - self.turn_s) * weight
        self.ran_s += (ran_s - self.ran_s) * weight
        self.starved += (starved - self.starved) * weight
        share = min(self.ran_s / self.turn_s if self.ran_s else 1, 1 - self.starved)
        return self.sample_s / max(share, _LEAST_SHARE)


def _time_sample() -> float:
    began = time.perf_counter()
    sum(_SAMPLE)
    return time.perf_counter() - began
