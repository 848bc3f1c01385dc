"""Which sessions a model has cached, so that one that moves or reconnects is not read again."""

from collections.abc import Collection

import numpy as np

from enbanc.decoding.arrays import I32, I64
from enbanc.models.base import Model
from enbanc.worker.mirror import Mirror

ORPHAN_PASSES = 2000
"""How long the cache of a session outlives its coordinator's connection."""

Key = tuple[Model, int]


_BLOCK = 16


def _common(trunk: I32, cached: I32) -> int:
    size = min(len(trunk), len(cached))
    return int(np.argmin(np.append(trunk[:size] == cached[:size], False)))


class Caches:
    def __init__(self) -> None:
        self._orphans: dict[Key, tuple[int, I32]] = {}
        self._closed: list[Key] = []
        self._passes = 0

    def close(self, model: Model, handles: I64) -> None:
        self._closed += [(model, handle) for handle in handles.tolist()]

    def orphan(self, mirror: Mirror) -> None:
        """Remember what was read for a mirror whose connection has gone."""
        slots, until = mirror.forest.slots, self._passes + ORPHAN_PASSES
        for slot in np.flatnonzero(slots["size"]).tolist():
            read = mirror.forest.trunk(slot)[: slots[slot]["read"]].copy()
            self._orphans[mirror.model, int(slots[slot]["handle"])] = until, read

    def inherit(self, mirror: Mirror, slot: int, mirrors: Collection[Mirror]) -> None:
        """Count as read whatever start of a new slot's trunk the model has cached already."""
        row = mirror.forest.slots[slot]
        handle = int(row["handle"])
        known = [other.cached(handle) for other in mirrors if other.model is mirror.model]
        if orphan := self._orphans.pop((mirror.model, handle), None):
            known.append(orphan[1])
        trunk = mirror.forest.trunk(slot)[:-1]
        for other in mirrors if len(trunk) >= _BLOCK else ():
            slots, tokens = other.forest.slots, other.forest.tokens
            read = np.flatnonzero((slots["size"] > 0) & (slots["read"] >= _BLOCK) & (other.model is mirror.model))
            alike = read[(tokens[slots["start"][read, None] + np.arange(_BLOCK)] == trunk[:_BLOCK]).all(axis=1)]
            for each in alike[np.argsort(-slots["read"][alike])[:16]].tolist():
                known.append(other.forest.trunk(each)[: slots[each]["read"]])
        row["read"] = max(_common(trunk, cached) for cached in known)

    def expire(self, mirrors: Collection[Mirror]) -> list[Key]:
        """Count a pass, and return the caches that no session needs any more."""
        self._passes += 1
        old = [key for key, (until, _) in self._orphans.items() if until < self._passes]
        for key in old:
            del self._orphans[key]
        over, self._closed = self._closed + old, []
        return [key for key in over if not any(key[1] in mirror.handles() for mirror in mirrors)]
