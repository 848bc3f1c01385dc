"""Makes a tiny drafter as slow as a real one, under the rule of a server's pass."""

import random
import time
from collections import defaultdict
from functools import partial
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F32, I32, I64, Batch, Lists
from enbanc.decoding.noise import mix
from enbanc.jit import kernel
from enbanc.models.base import Model

_CACHED = 1 << 22


class Pace(NamedTuple):
    pass_ms: float = 0.0
    position_us: float = 0.0

    def seconds(self, tokens: int) -> float:
        return self.pass_ms / 1e3 + tokens * self.position_us / 1e6


@kernel
def _run(cached: I64, batch: Batch, salts: I64) -> int:
    tokens, trunk = 0, (0, 0, 0)
    digests = np.zeros(1 + (batch.asks["trunk_size"] + batch.asks["branch_size"]).max(), np.int64)
    for index, ask in enumerate(batch.asks):
        if trunk != (ask["handle"], ask["trunk"], ask["trunk_size"]):
            trunk, digests[0] = (ask["handle"], ask["trunk"], ask["trunk_size"]), salts[index]
            for at in range(ask["trunk_size"]):
                digests[at + 1] = mix(digests[at], batch.tokens[ask["trunk"] + at])
        size = ask["trunk_size"]
        for at in range(ask["branch_size"]):
            digests[size + 1], size = mix(digests[size], batch.tokens[ask["branch"] + at]), size + 1
        while True:
            cached[digests[size] % _CACHED], size, tokens = digests[size], size - 1, tokens + 1
            if size <= 0 or cached[digests[size] % _CACHED] == digests[size]:
                break
    return tokens


class Cached:
    """The prefixes whose keys and values a network would hold, for each session by itself."""

    def __init__(self) -> None:
        self._digests = np.zeros(_CACHED, np.int64)
        self._salts: defaultdict[int, int] = defaultdict(partial(random.Random(0).getrandbits, 62))
        """By handle. A session that is forgotten gets a new one, and so finds nothing cached."""

    def forget(self, handle: int) -> None:
        self._salts.pop(handle, None)

    def run(self, batch: Batch) -> int:
        """The tokens that a pass scores or must read first."""
        handles, places = np.unique(batch.asks["handle"], return_inverse=True)
        return _run(self._digests, batch, np.array([self._salts[each] for each in handles.tolist()])[places])


class _Paced(Model):
    def __init__(self, model: Model, pace: Pace) -> None:
        self.fingerprint, self.vocabulary, self.context = model.fingerprint, model.vocabulary, model.context
        self._model, self._pace, self._cached = model, pace, Cached()

    def probabilities(self, handle: int, prefix: I32) -> F32:
        return self._model.probabilities(handle, prefix)

    def forget(self, handle: int) -> None:
        self._cached.forget(handle)
        self._model.forget(handle)

    def score(self, batch: Batch) -> Lists:
        end = time.monotonic() + self._pace.seconds(self._cached.run(batch))
        lists = self._model.score(batch)
        time.sleep(max(end - time.monotonic(), 0))
        return lists


def paced(model: Model, pace: Pace) -> Model:
    return _Paced(model, pace) if any(pace) else model
