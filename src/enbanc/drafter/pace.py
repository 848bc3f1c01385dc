"""Makes a tiny drafter as slow as a real one, under the rule of a server's pass."""

import random
import time
from collections import defaultdict
from typing import NamedTuple

import numpy as np

from enbanc.decoding.allowed import UNGUIDED, Allowed
from enbanc.decoding.arrays import F32, I32, I64, Batch, Lists
from enbanc.decoding.noise import mix
from enbanc.jit import kernel
from enbanc.models.base import Model, score_within

_CACHED = 1 << 22


class Pace(NamedTuple):
    pass_ms: float = 0.0
    position_us: float = 0.0

    def seconds(self, tokens: int) -> float:
        return self.pass_ms / 1e3 + tokens * self.position_us / 1e6


@kernel
def _run(cached: I64, batch: Batch, places: I64, trunks: I64) -> int:
    """`trunks[places]` has the size and digest of each position's trunk as last seen, and its salt."""
    tokens = 0
    for index, ask in enumerate(batch.asks):
        known, trunk = trunks[places[index]], batch.tokens[ask["trunk"] :][: ask["trunk_size"]]
        branch = batch.tokens[ask["branch"] :][: ask["branch_size"]]
        if not 0 < known[0] <= len(trunk):
            known[0], known[1] = 0, known[2]
        new, size = trunk[known[0] :], 0
        digests = np.full(1 + len(new) + len(branch), known[1])
        for part in new, branch:
            for token in part:
                digests[size + 1], size = mix(digests[size], token), size + 1
        known[0], known[1] = len(trunk), digests[len(new)]
        while True:
            cached[digests[size] % _CACHED], size, tokens = digests[size], size - 1, tokens + 1
            if size <= 0 or cached[digests[size] % _CACHED] == digests[size]:
                break
    return tokens


class Cached:
    """The prefixes whose keys and values a network would hold, for each session by itself.

    Until it is forgotten, a session's trunk only grows.
    """

    def __init__(self) -> None:
        self._digests, salts = np.zeros(_CACHED, np.int64), random.Random(0)
        self._trunks: defaultdict[int, list[int]] = defaultdict(lambda: [0, 0, salts.getrandbits(62)])
        """By handle. A session that is forgotten gets a new salt, and so finds nothing cached."""

    def forget(self, handle: int) -> None:
        self._trunks.pop(handle, None)

    def run(self, batch: Batch) -> int:
        """The tokens that a pass scores or must read first."""
        handles, places = np.unique(batch.asks["handle"], return_inverse=True)
        trunks = np.array([self._trunks[each] for each in handles.tolist()])
        tokens = _run(self._digests, batch, places, trunks)
        self._trunks.update(zip(handles.tolist(), trunks.tolist(), strict=True))
        return tokens


class _Paced(Model):
    def __init__(self, model: Model, pace: Pace) -> None:
        self.fingerprint, self.vocabulary, self.context = model.fingerprint, model.vocabulary, model.context
        self._model, self._pace, self._cached = model, pace, Cached()
        self.pieces = model.pieces

    def probabilities(self, handle: int, prefix: I32) -> F32:
        return self._model.probabilities(handle, prefix)

    def forget(self, handle: int) -> None:
        self._cached.forget(handle)
        self._model.forget(handle)

    def score(self, batch: Batch) -> Lists:
        return self._paced(batch, UNGUIDED)

    def select_allowed(self, batch: Batch, banned: I32, allowed: Allowed) -> Lists:
        return self._paced(batch, allowed)

    def _paced(self, batch: Batch, allowed: Allowed) -> Lists:
        end = time.monotonic() + self._pace.seconds(self._cached.run(batch))
        lists = score_within(self._model, batch, allowed)
        time.sleep(max(end - time.monotonic(), 0))
        return lists


def paced(model: Model, pace: Pace) -> Model:
    return _Paced(model, pace) if any(pace) else model
