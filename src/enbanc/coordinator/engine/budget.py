"""Sets each session's bar: how likely a draft must be to be worth the firms' time.

One more node makes a pass longer for everybody. If the firms write X tokens a second and a node
takes them b seconds, it costs X * b tokens, and it gains as many as its probability. So the firms
quote X * b as their price, and that is the bar of an average session. A session that is set to
finish slower than the others gets a lower bar, hence a wider and deeper tree.
"""

import math

import numpy as np

from enbanc.coordinator.engine.tuning import T
from enbanc.decoding.arrays import Records

MAX_NODES = 512
"""In one session's tree."""
_PRICE_FLOOR = 1e-4
"""For each session: the coordinator's own time, and a guide until the firms have measured theirs."""
_MEMORY_S = 2.0
_ORDINARY_K = 32


class Budget:
    def __init__(self, window: int) -> None:
        self._window = window
        self._now: float | None = None
        self._tokens = 0.0
        self._session_seconds = 0.0

    def set_bars(self, slots: Records, plans: Records, price: float, decided: int, now: float) -> None:
        live = np.flatnonzero(slots["size"])
        passed, self._now = now - (now if self._now is None else self._now), now
        fading = math.exp(-passed / _MEMORY_S)
        self._tokens = self._tokens * fading + decided
        self._session_seconds = self._session_seconds * fading + len(live) * min(passed, _MEMORY_S)
        if not len(live):
            return
        room, k, ahead = slots["room"][live], slots["k"][live], plans["ahead"][live]
        # In tokens at the usual rate: the time so far, the text to draft, and the wait for the last firm.
        rate = (self._tokens + 1) / (self._session_seconds + 1)
        spent = np.maximum(now - plans["started"][live], 0) * rate
        left = np.maximum(room - slots["size"][live] - ahead, 0) + T.tail * ahead.mean()
        speeds = (room - plans["prompt"][live]) / (spent + left + 1)
        price = max(price, len(live) * _PRICE_FLOOR)
        bars = T.kappa * price * (speeds / speeds.mean()) ** T.gamma * np.maximum(k / _ORDINARY_K, 1)
        quotas = np.minimum(self._window // (len(live) * k), MAX_NODES) * (1 - slots["audit"][live])
        plans["bar"][live], plans["quota"][live] = np.clip(bars, T.floor, T.ceil), quotas
