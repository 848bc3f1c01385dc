"""Which sessions a model has cached, so that one that moves or reconnects is not read again."""

from collections.abc import Collection

import numpy as np

from enbanc.decoding.arrays import I32, I64
from enbanc.models.base import Model
from enbanc.worker.mirror import Mirror

ORPHAN_PASSES = 2000
"""How long the cache of a session outlives its coordinator's connection."""

Key = tuple[Model, int]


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
        trunk, cached = mirror.forest.trunk(slot)[:-1], max(known, key=len)
        size = min(len(trunk), len(cached))
        row["read"] = np.argmin(np.append(trunk[:size] == cached[:size], False))

    def expire(self, mirrors: Collection[Mirror]) -> list[Key]:
        """Count a pass, and return the caches that no session needs any more."""
        self._passes += 1
        old = [key for key, (until, _) in self._orphans.items() if until < self._passes]
        for key in old:
            del self._orphans[key]
        over, self._closed = self._closed + old, []
        return [key for key in over if not any(key[1] in mirror.handles() for mirror in mirrors)]
