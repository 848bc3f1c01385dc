"""One session's keys and values: a trunk of decided tokens, then a tree of drafts.

Every token has a slot, and a slot comes after its parent's. So a path visits its slots in the order
of their positions, whichever other drafts lie between them.
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
import structlog

from enbanc.decoding.arrays import I32, I64, Records
from enbanc.models.base import States
from enbanc.models.hf.attention import PAGE, ROW, exchange_states, head_elements
from enbanc.models.hf.digests import Digests, slot_digests
from enbanc.models.hf.graph import Layer
from enbanc.models.hf.native import aligned


class Shape(NamedTuple):
    """What a network keeps of each token."""

    layers: I64
    page_elements: int
    state_elements: int
    """Of one token, without a page's padding."""
    width: int
    """The bytes of an element."""

    @staticmethod
    def of(layers: Sequence[Layer], width: int) -> "Shape":
        states = sum(layer.shared_heads * (layer.key_size + layer.value_size) for layer in layers)
        return Shape(np.array(layers, np.int64), page_elements(layers), states, width)

    @property
    def dtype(self) -> np.dtype[np.floating]:
        return np.dtype(f"f{self.width}")

    def empty(self, tokens: int) -> States:
        return np.empty((tokens, self.state_elements), self.dtype)


def page_elements(layers: Sequence[Layer]) -> int:
    return sum(layer.shared_heads * head_elements(layer.key_size, layer.value_size) for layer in layers)


class _Draft(NamedTuple):
    parent: int
    token: int
    position: int


class Cache:
    def __init__(self, shape: Shape, long: bool) -> None:
        self.computed = 0
        """The leading slots whose keys and values are known."""
        self.given = 0
        """Up to here, some of those were computed elsewhere, and no pass has tested them yet."""
        self._shape, self._long = shape, long
        self._trunk = np.zeros(0, np.int32)
        self._drafts: list[_Draft] = []
        self._children: dict[tuple[int, int], int] = {}
        self._pages: list[States] = []
        self._digests: Digests = np.zeros(0, np.uint32)
        # Kernels find these two by their addresses.
        self._table = self._parents = np.zeros(0, np.int64)

    def __len__(self) -> int:
        return len(self._trunk) + len(self._drafts)

    def known(self, prefix: I32) -> int:
        """How many leading tokens of `prefix` are computed as part of the trunk."""
        return min(self._shared(prefix), self.computed)

    def reroot(self, trunk: I32) -> None:
        """Make `trunk` the trunk. Keep what is known of it and of the drafts that continue it."""
        shared, first = self._shared(trunk), len(self._trunk)
        if shared == first == len(trunk):
            return
        kept, tip, heirs = [], first - 1, {}
        if shared == first:
            for token in trunk[first : len(self)].tolist():
                if (tip, token) not in self._children:
                    break
                kept.append(tip := self._children[tip, token])
        if shared + len(kept) == len(trunk) and kept:
            heirs[tip] = len(trunk) - 1
        drafts, self._drafts, self._children, self._trunk = self._drafts, [], {}, trunk.copy()
        for slot, draft in enumerate(drafts, first):
            if draft.parent in heirs:
                heirs[slot] = self._child(heirs[draft.parent], draft.token)
                kept.append(slot)
        old = np.array([slot for slot in kept if slot < self.computed], np.int64)
        new = shared + np.arange(len(old))
        if (moving := old != new).any():
            self.write(new[moving], self.states(old[moving]))
            self._digests[new] = self._digests[old]
        self.computed = min(self.computed, shared) + len(old)
        del self._pages[len(self) // PAGE + 2 :]

    def advance(self, end: int) -> None:
        """The slots up to `end` have just been computed or given. From now on they must not change."""
        self._digests[self.computed : end] = self._digests_now(self.computed, end)
        self.computed = end

    def is_intact(self, start: int = 0, end: int | None = None) -> bool:
        """Whether these computed slots are as they were. If not, none counts from the first that is not."""
        end = self.computed if end is None else end
        if len(changed := np.flatnonzero(self._digests_now(start, end) != self._digests[start:end])):
            self.computed = start + int(changed[0])
            structlog.get_logger().error("states were damaged in memory", tokens=len(changed))
        return not len(changed)

    def slot(self, branch: Iterable[int]) -> int:
        """The slot of the last token of the trunk followed by `branch`. New tokens get new slots."""
        slot = len(self._trunk) - 1
        for token in branch:
            slot = self._child(slot, token)
        return slot

    def rows(self, slots: I64) -> Records:
        """The rows with which a pass computes these slots. They hold until this cache is next used."""
        self._make_room()
        parents, tokens, positions = np.array(self._drafts, np.int64).reshape(-1, 3).T
        self._parents, first = parents.copy(), len(self._trunk)
        rows, drafted = np.zeros(len(slots), ROW), slots >= first
        rows["token"], rows["position"] = self._trunk[np.minimum(slots, first - 1)], slots
        drafts = slots[drafted] - first
        rows["token"][drafted], rows["position"][drafted] = tokens[drafts], positions[drafts]
        rows["slot"], rows["trunk"], rows["width"], rows["long"] = slots, first, self._shape.width, self._long
        rows["pages"], rows["parents"] = self._table.ctypes.data, self._parents.ctypes.data
        return rows

    def states(self, slots: I64, into: States | None = None) -> States:
        """A copy of the keys and values of computed slots, a row for each. `into` is contiguous."""
        self._exchange(slots, states := self._shape.empty(len(slots)) if into is None else into, False)
        return states

    def write(self, slots: I64, states: States) -> None:
        fitting = (len(slots), self._shape.state_elements), self._shape.dtype
        if (states.shape, states.dtype) != fitting or slots.max(initial=-1) >= len(self):
            raise ValueError("these are not the states of those tokens in this model")
        self._make_room()
        self._exchange(slots, np.ascontiguousarray(states), True)

    def _exchange(self, slots: I64, states: States, inwards: bool) -> None:
        shape = self._shape
        exchange_states(
            self._table.ctypes.data, shape.width, slots, shape.layers, states.ctypes.data, inwards
        )

    def _digests_now(self, start: int, end: int) -> Digests:
        shape, pages = self._shape, self._table[start // PAGE : -(-end // PAGE)]
        return slot_digests(pages, shape.page_elements, shape.width, shape.layers)[start % PAGE :][
            : end - start
        ]

    def _shared(self, tokens: I32) -> int:
        size = min(len(self._trunk), len(tokens))
        return int(np.argmin(np.append(tokens[:size] == self._trunk[:size], False)))

    def _child(self, parent: int, token: int) -> int:
        slot = self._children.setdefault((parent, token), len(self))
        if slot == len(self):
            first = len(self._trunk)
            before = parent if parent < first else self._drafts[parent - first].position
            self._drafts.append(_Draft(parent, token, before + 1))
        return slot

    def _make_room(self) -> None:
        if (lacking := -(-len(self) // PAGE) - len(self._pages)) > 0:
            self._pages += [aligned(self._shape.page_elements, self._shape.dtype) for _ in range(lacking)]
            self._table = np.array([page.ctypes.data for page in self._pages], np.int64)
            self._digests = np.resize(self._digests, len(self._pages) * PAGE)
