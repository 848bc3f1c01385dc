"""What a network does to one token, as operations on named vectors. It knows nothing of PyTorch."""

import hashlib
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
import numpy as np

from enbanc.decoding.arrays import F32
from enbanc.models.hf.matmul import Panels

# `apply` in maths.py knows the codes below ROUND.
ROUND = 7
COPY, FILL, ADD, SUBTRACT, MULTIPLY, DIVIDE, MAXIMUM, MINIMUM, MEAN, LOOK_UP, STORE, OUTPUT = range(8, 20)
LINEAR, ATTEND = 20, 21
"""These two are shared out in other ways than by token, and so have stages of their own."""
TOKEN, POSITION = range(2)
"""The values that a pass fills in."""


class Unsupported(Exception):
    """The network uses something whose bits we cannot vouch for."""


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
    """In floats."""


class Step(NamedTuple):
    operation: int
    size: int
    """How many elements it reads from its first input."""
    out: Place
    inputs: tuple[Place, ...]
    weights: Panels | None = None
    layer: int = 0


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

    def digest(self) -> bytes:
        """Of all that a pass computes: every step, with its constants and weights."""
        matrices = {id(step.weights): step.weights for step in self.steps if step.weights}
        weights = {
            key: (hashlib.sha256(each.lines.data).digest(), each.lines.shape, each.bits == 16, each.columns)
            for key, each in matrices.items()
        }
        steps = [(*step._replace(weights=None), weights.get(id(step.weights))) for step in self.steps]
        constants = [(value, content.tobytes()) for value, content in self.constants.items()]
        whole = self.sizes, self.layers, constants, steps
        return hashlib.sha256(msgspec.msgpack.encode(whole, enc_hook=np.generic.item)).digest()
