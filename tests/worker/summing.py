"""A back end that believes whatever states it is given, and exports them in another form than it saves."""

import numpy as np

from enbanc.decoding.arrays import ASK, Batch
from enbanc.decoding.codes import UNIT
from enbanc.forest.prefixes import shared_length
from tests.engine.rig import MadeUp


def asking(texts):
    """For the list after each text, by handle."""
    asks, sizes = np.zeros(len(texts), ASK), np.array([len(text) for text in texts.values()], np.int64)
    asks["handle"], asks["trunk"], asks["trunk_size"] = list(texts), sizes.cumsum() - sizes, sizes
    asks["k"], asks["top_p"] = 20, UNIT
    return Batch(np.concatenate([np.zeros(0, np.int32), *texts.values()]), asks)


class Summing(MadeUp):
    state_bytes, exported = 4, np.dtype(np.uint32)

    def __init__(self):
        super().__init__(0)
        self.caches, self.computed = {}, 0

    def save(self, handle, prefix, start):
        text, states = self.caches.get(handle, (prefix[:0], np.zeros(0, np.float32)))
        if (known := shared_length(text, prefix)) < len(prefix):
            states = np.append(states[:known], prefix[known:].astype(np.float32))
            self.caches[handle], self.computed = (prefix.copy(), states), self.computed + len(prefix) - known
        return states[start : len(prefix)].copy()

    def probabilities(self, handle, prefix):
        total = int(self.save(handle, prefix, 0).sum(dtype=np.float64))
        return super().probabilities(handle, np.array([total % 59, total % 53], np.int32))

    def read(self, handle, prefix):
        self.save(handle, prefix, 0)

    def forget(self, handle):
        self.caches.pop(handle, None)

    def restore(self, handle, prefix, states):
        self.caches[handle] = prefix.copy(), np.concatenate(states).astype(np.float32)

    def export(self, stretches):
        return super().export(stretches).view(self.exported)

    def extend(self, handle, prefix, start, states):
        assert states.dtype == self.exported
        super().extend(handle, prefix, start, states.view(np.float32))
