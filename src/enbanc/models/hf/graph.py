"""What a network does to one token, as operations on named vectors. It knows nothing of PyTorch."""

import hashlib
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from enbanc.decoding.arrays import F32
from enbanc.models.hf.matmul import Panels

# `apply` in maths.py knows the codes below ROUND.
ROUND = 7
COPY, FILL, ADD, SUBTRACT, MULTIPLY, DIVIDE, MAXIMUM, MINIMUM, MEAN, LOOK_UP, STORE, OUTPUT = range(8, 20)
LINEAR, ATTEND = 20, 21
SUM, SOFTMAX, TOP, GATHER, LESS, EQUAL, KEEP, IS_LONG = range(22, 30)
"""Truth is 1 or 0. KEEP gives its first input where its second is true. For IS_LONG, see rotary.py."""
EXPERTS_UP, EXPERTS_DOWN = 30, 31
"""Products with the matrices that the second input names: all with one vector, or each with its own."""
LOGARITHM = 32
PRODUCTS = LINEAR, ATTEND, EXPERTS_UP, EXPERTS_DOWN
"""These are shared out in other ways than by token, and so have stages of their own."""
TOKEN, POSITION = range(2)
"""The values that a pass fills in."""


class Unsupported(Exception):
    """The network uses something whose bits we cannot vouch for. The message names it in a firm's words."""


class UnknownOperation(Unsupported):
    """The message is in PyTorch's words."""


class Place(NamedTuple):
    value: int
    offset: int = 0


class Layer(NamedTuple):
    """One attention layer's sizes, and where its keys and values lie in a page of the cache."""

    heads: int
    shared_heads: int
    """Heads of keys and values. Each serves a group of the queries' heads."""
    key_size: int
    value_size: int
    offset: int
    """In elements."""
    window: int
    """How many tokens it sees, its own included. At 0 it sees all."""


class Step(NamedTuple):
    operation: int
    size: int
    """How many elements it reads from its first input."""
    out: Place
    inputs: tuple[Place, ...]
    weights: Panels | None = None
    number: int = 0
    """The layer of a STORE or an ATTEND. How many are chosen by a TOP, a GATHER or a product with experts."""


@dataclass
class Graph:
    """Steps come after those that write their inputs, and no element is written twice."""

    sizes: list[int] = field(default_factory=lambda: [1, 1])
    """Of each value, in floats."""
    constants: dict[int, F32] = field(default_factory=dict)
    steps: list[Step] = field(default_factory=list)
    layers: list[Layer] = field(default_factory=list)

    def value(self, size: int) -> int:
        self.sizes.append(size)
        return len(self.sizes) - 1

    def is_plain(self) -> bool:
        """Whether it has only what enbanc 0.3 had, so that a roster may know it by that release's name."""
        return not any(
            step.operation > ATTEND
            or (step.operation == ATTEND and step.size)
            or (step.weights and step.weights.integer)
            for step in self.steps
        )

    def fixed_arrays(self) -> list[NDArray[Any]]:
        """Every constant and matrix, and each once."""
        matrices = {id(step.weights): step.weights.lines for step in self.steps if step.weights}
        return [*self.constants.values(), *matrices.values()]

    def digest(self) -> bytes:
        """Of every step, with its constants and weights. Rosters hold this form, which lacks the windows."""
        matrices = {id(step.weights): step.weights for step in self.steps if step.weights}
        weights = {
            key: (hashlib.sha256(each.lines.data).digest(), each.lines.shape, each.bits == 16, each.columns)
            for key, each in matrices.items()
        }
        steps = [(*step._replace(weights=None), weights.get(id(step.weights))) for step in self.steps]
        constants = [(value, content.tobytes()) for value, content in self.constants.items()]
        whole = self.sizes, [layer[:5] for layer in self.layers], constants, steps
        return hashlib.sha256(msgspec.msgpack.encode(whole, enc_hook=np.generic.item)).digest()
