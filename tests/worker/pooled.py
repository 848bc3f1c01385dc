"""A model whose caches share a pool of fixed size, as on an accelerator."""

from collections import Counter

from tests.engine.rig import MadeUp


class Fixed(MadeUp):
    """`peak` is the most that two or more caches have held, and `computed` each handle's work in tokens."""

    context, read_tokens = 4096, 256

    def __init__(self, style, open_tokens):
        super().__init__(style)
        self.open_tokens, self.held, self.peak, self.computed = open_tokens, {}, 0, Counter()
        self.peak_between_probes = 0

    def read(self, handle, prefix):
        self.computed[handle] += max(len(prefix) - self.held.get(handle, 0), 0)
        self.held[handle] = len(prefix)
        if len(self.held) > 1:
            self.peak = max(self.peak, sum(self.held.values()))
            if (handle, len(prefix)) != (0, 1):
                self.peak_between_probes = max(self.peak_between_probes, sum(self.held.values()))

    def rows(self, batch):
        for handle, size in batch.asks[["handle", "trunk_size"]].tolist():
            self.read(handle, range(size))
        return super().rows(batch)

    def forget(self, handle):
        self.held.pop(handle, None)
