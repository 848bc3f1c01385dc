"""What only the engine's loop can measure of itself, for the heartbeat's thread to read."""

import asyncio
import time
from collections.abc import Callable, Mapping
from typing import NamedTuple, NoReturn

_PROBE_S = 0.02
_LAG_MEMORY_S = 2.0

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


class Probe:
    """`latest` is replaced whole, so any thread may read it. It grows old when the loop is stuck."""

    def __init__(self, echoes: Callable[[], Echoes], on_trial: Callable[[], bool]) -> None:
        now = time.monotonic()
        self.latest = Vitals(now, now, {}, 0.0, 0.0)
        self._echoes = echoes
        self._on_trial = on_trial

    async def run(self) -> NoReturn:
        while True:
            began, computed = time.monotonic(), time.process_time()
            if self._on_trial():
                # A machine that is short of time still serves an idle process promptly. Without this
                # stand-in for a load, one that had handed everything over would seem well again.
                while time.process_time() - computed < _PROBE_S:
                    pass
            asleep = time.monotonic()
            await asyncio.sleep(_PROBE_S)
            now, last = time.monotonic(), self.latest
            starved_s = max(0.0, now - began - _PROBE_S - (time.process_time() - computed))
            late_s = max(0.0, now - asleep - _PROBE_S)
            lag_s = last.lag_s + (late_s - last.lag_s) * min(1.0, (now - began) / _LAG_MEMORY_S)
            self.latest = Vitals(now, began, self._echoes(), last.starved_s + starved_s, lag_s)
