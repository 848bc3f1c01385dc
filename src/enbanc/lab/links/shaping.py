"""When bytes arrive. Times are computed, not slept, so a late timer never lowers a rate."""

import asyncio
import ctypes
import heapq
import itertools
import math
import multiprocessing
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

TICK = 0.001
"""The event loop's timers are this coarse."""
_HEAL_POLL_S = 0.005
_QUEUE_S = 0.02
_LEAST_WINDOW = 1 << 16
_MOST_WINDOW = 1 << 26
_UNCAPPED = 500e6

Action = Callable[[bytes, float], None]
"""What becomes of a segment, given the time at which that was due."""


class Cap:
    """A first-come, first-served bottleneck. Idle time earns no burst."""

    def __init__(self, mbit_s: float | None) -> None:
        self.bytes_per_s = math.inf if mbit_s is None else mbit_s * 1e6 / 8
        self._free_at = 0.0

    def send(self, size: int, at: float) -> float:
        """When the last of `size` bytes that come at time `at` has passed."""
        self._free_at = max(self._free_at, at) + size / self.bytes_per_s
        return self._free_at


class SharedCap(Cap):
    """The same, for all the processes that are forked after it is made."""

    def __init__(self, mbit_s: float) -> None:
        super().__init__(mbit_s)
        self._lock, self._shared = multiprocessing.Lock(), multiprocessing.RawValue(ctypes.c_double)

    def send(self, size: int, at: float) -> float:
        with self._lock:
            self._free_at = self._shared.value
            self._shared.value = passed_at = super().send(size, at)
        return passed_at


class Switch(ctypes.Structure):
    """What the controls share with the process that carries a path."""

    _fields_ = (("carried", ctypes.c_int64), ("cut", ctypes.c_bool))


@dataclass
class Path:
    """One direction of a firm's link, shared by all of that firm's connections."""

    cap: Cap
    delay: float
    shared: Cap | None = None
    """A second bottleneck at the far end, which other firms use too."""
    switch: Switch = field(default_factory=lambda: multiprocessing.RawValue(Switch))
    held: deque[Callable[[], None]] = field(default_factory=deque)

    def __post_init__(self) -> None:
        rate = min(self.cap.bytes_per_s, self.shared.bytes_per_s if self.shared else math.inf, _UNCAPPED)
        self.segment = int(min(max(rate * TICK, 1500), 1 << 16))
        self.window = int(min(max(rate * (self.delay + _QUEUE_S), _LEAST_WINDOW), _MOST_WINDOW))

    @property
    def blocked(self) -> bool:
        return bool(self.switch.cut or self.held)

    def hold(self, deliver: Callable[[], None]) -> None:
        """TCP resends what a cut link loses, so bytes wait for it to heal."""
        self.held.append(deliver)
        if len(self.held) == 1:
            self._await_healing()

    def _await_healing(self) -> None:
        if self.switch.cut:
            asyncio.get_running_loop().call_later(_HEAL_POLL_S, self._await_healing)
            return
        while self.held:
            self.held.popleft()()


class Timetable:
    """Runs actions in the order of their times, each to the nearest tick, on one timer."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._due: list[tuple[float, int, Action, bytes]] = []
        self._order = itertools.count()
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = math.inf

    def at(self, when: float, action: Action, segment: bytes) -> None:
        heapq.heappush(self._due, (when, next(self._order), action, segment))
        if when < self._timer_at:
            self._arm(when)

    def _arm(self, when: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer_at = when
        self._timer = self._loop.call_later(max(when - time.monotonic(), 0), self._run)

    def _run(self) -> None:
        self._timer_at = -math.inf
        horizon = time.monotonic() + TICK / 2
        try:
            while self._due and self._due[0][0] <= horizon:
                when, _, action, segment = heapq.heappop(self._due)
                action(segment, when)
        finally:
            self._timer_at = math.inf
            if self._due:
                self._arm(self._due[0][0])
