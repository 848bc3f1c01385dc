"""One session's keys and values: a trunk of decided tokens, then a tree of drafts.

Every token has a slot, and a slot comes after its parent's. So a path visits its slots in the order
of their positions, whichever other drafts lie between them.
"""

from collections.abc import Iterable

import numpy as np

from enbanc.decoding.arrays import F32, I32, I64
from enbanc.jit import kernel
from enbanc.models.hf.maths import softmax
from enbanc.models.hf.matmul import PANEL, multiply

_QUERIES = 16  # that share one sweep over the keys


class Cache:
    def __init__(self) -> None:
        self.tokens: list[int] = []
        self.parents: list[int] = []
        self.positions: list[int] = []
        self.trunk = 0
        """The leading slots, which every draft continues."""
        self.computed = 0
        """The leading slots whose keys and values are known."""
        self._children: dict[tuple[int, int], int] = {}
        self._layers: dict[int, tuple[F32, F32]] = {}

    @property
    def nbytes(self) -> int:
        return sum(keys.nbytes + values.nbytes for keys, values in self._layers.values())

    def reroot(self, trunk: I32) -> None:
        """Make `trunk` the trunk. Keep what is known of it and of the drafts that continue it."""
        shared = min(self.trunk, len(trunk))
        shared = int(np.argmin(np.append(trunk[:shared] == self.tokens[:shared], False)))
        if shared == self.trunk == len(trunk):
            return
        if shared < self.trunk:
            self._keep(shared, [])
        kept, tip = [], shared - 1
        for token in trunk[shared:].tolist():
            kept.append(tip := self._child(tip, token))
        heirs = {tip}
        for slot in range(tip + 1, len(self.tokens)):
            if self.parents[slot] in heirs:
                heirs.add(slot)
                kept.append(slot)
        self._keep(shared, kept)
        self.trunk = len(trunk)

    def slot(self, branch: Iterable[int]) -> int:
        """The slot of the last token of the trunk followed by `branch`. New tokens get new slots."""
        slot = self.trunk - 1
        for token in branch:
            slot = self._child(slot, token)
        return slot

    def attend(self, layer: int, slots: I64, parents: I64, queries: F32, keys: F32, values: F32) -> F32:
        """Store the keys and values of `slots`, and attend from each to its own path.

        The arrays are indexed by head, token and dimension. The result is by token, head and dimension.
        """
        known = self._room(layer, len(keys), keys.shape[2], values.shape[2])
        _store(*known, slots, keys, values)
        return _attend(*known, slots, parents, self.trunk, queries)[:, :, : values.shape[2]]

    def _child(self, parent: int, token: int) -> int:
        slot = self._children.setdefault((parent, token), len(self.tokens))
        if slot == len(self.tokens):
            self.tokens.append(token)
            self.parents.append(parent)
            self.positions.append(self.positions[parent] + 1 if parent >= 0 else 0)
        return slot

    def _keep(self, shared: int, kept: list[int]) -> None:
        """Keep the first `shared` slots, and move the slots `kept` up behind them."""
        moved = {old: new for new, old in enumerate(kept, shared)}
        known = np.array([slot for slot in kept if slot < self.computed], np.int64)
        for keys, values in self._layers.values():
            _move(keys, values, known, shared)
        self.computed = min(self.computed, shared) + len(known)
        self.tokens[shared:] = [self.tokens[slot] for slot in kept]
        self.positions[shared:] = [self.positions[slot] for slot in kept]
        self.parents[shared:] = [moved.get(self.parents[slot], shared - 1) for slot in kept]
        self._children = {(self.parents[slot], self.tokens[slot]): slot for slot in moved.values()}

    def _room(self, layer: int, heads: int, key_size: int, value_size: int) -> tuple[F32, F32]:
        """Both are laid out as the right-hand panels of their products."""
        old = self._layers.get(layer)
        if old is not None and old[1].shape[2] >= len(self.tokens):
            return old
        panels = len(self.tokens) * 5 // 4 // PANEL + 2
        keys = np.zeros((heads, panels, key_size, PANEL), np.float32)
        values = np.zeros((heads, -(-value_size // PANEL), panels * PANEL, PANEL), np.float32)
        if old is not None:
            keys[:, : old[0].shape[1]], values[:, :, : old[1].shape[2]] = old
        self._layers[layer] = keys, values
        return keys, values


@kernel
def _store(known_keys: F32, known_values: F32, slots: I64, keys: F32, values: F32) -> None:
    for head in range(len(keys)):
        for token, slot in enumerate(slots):
            for at in range(keys.shape[2]):
                known_keys[head, slot // PANEL, at, slot % PANEL] = keys[head, token, at]
            for at in range(values.shape[2]):
                known_values[head, at // PANEL, slot, at % PANEL] = values[head, token, at]


@kernel
def _move(keys: F32, values: F32, slots: I64, first: int) -> None:
    for head in range(len(keys)):
        for new, old in enumerate(slots, first):
            for at in range(keys.shape[2]):
                keys[head, new // PANEL, at, new % PANEL] = keys[head, old // PANEL, at, old % PANEL]
            for at in range(values.shape[1] * PANEL):
                values[head, at // PANEL, new, at % PANEL] = values[head, at // PANEL, old, at % PANEL]


@kernel
def _mask(scores: F32, slot: int, parents: I64, trunk: int) -> None:
    """Hide every slot that is not on the path to `slot`."""
    for other in range(len(scores) - 1, min(slot, trunk - 1), -1):
        if other == slot:
            slot = parents[slot]
        else:
            scores[other] = -np.inf


@kernel
def _attend(keys: F32, values: F32, slots: I64, parents: I64, trunk: int, queries: F32) -> F32:
    """A hidden slot has weight 0, and adding its exact zeros leaves every sum as it was."""
    heads, tokens, size = queries.shape
    group = heads // len(keys)
    out = np.empty((tokens, heads, values.shape[1] * PANEL), np.float32)
    block = np.empty((_QUERIES, size), np.float32)
    scores = np.empty((_QUERIES, values.shape[2]), np.float32)
    mixed = np.empty((_QUERIES, out.shape[2]), np.float32)
    for shared in range(len(keys)):
        for first in range(0, tokens * group, _QUERIES):
            count = min(_QUERIES, tokens * group - first)
            seen = slots[(first + count - 1) // group] + 1
            for row in range(count):
                token, member = divmod(first + row, group)
                for at in range(size):
                    block[row, at] = queries[shared * group + member, token, at]
            multiply(block[:count], keys[shared], scores, size, 0, -(-seen // PANEL))
            for row in range(count):
                _mask(scores[row, :seen], slots[(first + row) // group], parents, trunk)
                softmax(scores[row, :seen])
            multiply(scores[:count], values[shared], mixed, seen, 0, values.shape[1])
            for row in range(count):
                token, member = divmod(first + row, group)
                for at in range(out.shape[2]):
                    out[token, shared * group + member, at] = mixed[row, at]
    return out
