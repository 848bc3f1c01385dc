"""Sets each session's bar: how likely a draft must be to be worth the firms' time.

Part of a round's time is fixed: the round trip and the least that a pass takes. The rest grows with
the nodes, whether it goes to drafting, scoring or uploading them. Tokens come fastest when the last
node added brings as many, for its time, as the whole round does. So the bar of an average session is
the tokens that a node yields, times the share of the round that is not fixed.
A session that is set to finish slower than the others gets a lower bar, hence a wider and deeper tree.
"""

import math

import numpy as np

from enbanc.coordinator.engine.pace import Pace
from enbanc.decoding.arrays import Records

LOAD_POWER = 1.5
"""Short of overload, nodes cost less than the load says, since longer rounds meet fewer stalls."""
BARS = (0.005, 0.72)
DEAREST = 0.5
"""The highest average bar. Even in overload some sessions must go faster than others."""
FAIR_SHARE = 0.16
"""A user who holds more than this share of the sessions gets smaller trees."""
MAX_NODES = 512
"""In one session's tree."""
_LEAST_PRICE = 5e-4
"""For each session. However light the load seems, a round stays a few thousand nodes."""
STUCK_S = 1.5
"""With nothing decided for this long, a firm is away. Running further ahead would only swamp its return."""
_FIRST_TOKENS, _FIRST_NODES, _FIRST_SECONDS = 2, 8, 0.1
_MEMORY_S = 2.0
_ORDINARY_K = 32


class Budget:
    def __init__(self, window: int) -> None:
        self._window = window
        self._now: float | None = None
        self._tokens = self._nodes = self._ahead = 0.0
        self._session_seconds = self._moved_at = 0.0
        self._pace = Pace()
        self.stuck = False

    def note(self, sessions: int, decided: int, now: float) -> None:
        """Keep a fading average of how fast a session goes.

        Drafts count too, by their probability. Decided tokens alone stop when one firm falls behind,
        and the price would then drop just when that firm needs less work.
        A pause says nothing about how fast sessions go, so it does not count.
        """
        paused = now - self._moved_at > STUCK_S
        if decided or not sessions or self._now is None:
            self._moved_at = now
        self.stuck = now - self._moved_at > STUCK_S
        self._now = now if paused else self._now
        passed, self._now = min(now - (now if self._now is None else self._now), _MEMORY_S), now
        fading = math.exp(-passed / _MEMORY_S)
        self._tokens = self._tokens * fading + decided
        self._nodes *= fading
        self._session_seconds = self._session_seconds * fading + sessions * passed

    def spend(self, nodes: int) -> None:
        self._nodes += nodes

    def set_bars(self, slots: Records, plans: Records, load: float, now: float) -> None:
        """`load` is the share of a round's time that its nodes took."""
        live = np.flatnonzero(slots["size"])
        if not len(live):
            return
        ahead = float(plans["ahead"][live].sum())
        self._tokens, self._ahead = self._tokens + ahead - self._ahead, ahead
        tokens = max(self._tokens, 0) + _FIRST_TOKENS
        rate = tokens / (self._session_seconds + _FIRST_SECONDS)
        price = max(load**LOAD_POWER * tokens / (self._nodes + _FIRST_NODES), len(live) * _LEAST_PRICE)
        shares = self._pace.shares(slots[live], plans[live], rate, now)
        _, user, held = np.unique(plans["user"][live], return_inverse=True, return_counts=True)
        shares /= np.maximum(held[user] / (FAIR_SHARE * len(live)), 1) ** 2
        bars = min(price, DEAREST) * shares.mean() / shares
        k = slots["k"][live]
        plans["bar"][live] = np.clip(bars * np.maximum(k / _ORDINARY_K, 1), *BARS)
        quotas = np.minimum(self._window // (len(live) * k), MAX_NODES)
        plans["quota"][live] = np.where(slots["audit"][live], 0, quotas)
