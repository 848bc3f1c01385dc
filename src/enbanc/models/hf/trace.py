"""Records a network's forward pass as a graph of what it does to one token.

The network runs on two tokens of dummy tensors. Each has a twin that says, element by element, which
element of which value it stands for, and of which token. PyTorch itself applies views, slices and
concatenations to the twins, so those cost nothing later. An operation that mixes the two tokens, or
treats them differently, is refused: in a pass, neighbouring tokens belong to different drafts.
"""

from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor

from enbanc.decoding.arrays import F32, I64
from enbanc.models.hf.graph import COPY, FILL, GATHER, Graph, Place, Step, UnknownOperation
from enbanc.models.hf.lazy import reader
from enbanc.models.hf.matmul import Panels
from enbanc.models.hf.matrices import Matrices

TOKENS = 2
_SECOND = 1 << 32
"""A twin's element is `value << 33 | token << 32 | offset`."""


class Trace:
    def __init__(self, matrices: Matrices) -> None:
        self.graph = Graph()
        self._twins: dict[int, tuple[Tensor, Tensor]] = {}  # by id, which the dummy keeps in use
        self._constants: dict[bytes, int] = {}
        self._matrices = matrices
        self._stacks = False

    def twin(self, item: object) -> Tensor | None:
        """None unless `item` is a tensor that depends on the tokens."""
        return self._twins.get(id(item), (None, None))[1]

    def bind(self, dummy: Tensor, twin: Tensor) -> Tensor:
        if dummy.dtype not in (torch.float32, torch.int64, torch.bool):  # all are kept as floats
            raise UnknownOperation(f"arithmetic in {dummy.dtype}")
        self._twins[id(dummy)] = dummy, twin
        return dummy

    def standing_for(self, value: int, dummy: Tensor, second: Any) -> Tensor:
        """Bind `dummy` to a value. `second` flags, or broadcasts to, the elements of the second token."""
        second = np.broadcast_to(second, dummy.shape)
        twin = np.empty(dummy.shape, np.int64)
        twin[~second] = (value << 33) + np.arange(self.graph.sizes[value])
        twin[second] = twin[~second] + _SECOND
        return self.bind(dummy, torch.empty_like(dummy, dtype=torch.int64).copy_(torch.from_numpy(twin)))

    def each(self, operation: int, dummy: Tensor, operands: Sequence[Any]) -> Tensor:
        """Record an operation on each element of the broadcast operands. `dummy` stands for its result."""
        twins = [self.twin(operand) for operand in operands]
        second = next(twin for twin in twins if twin is not None).expand(dummy.shape).numpy() & _SECOND > 0
        sources = []
        for operand, twin in zip(operands, twins, strict=True):
            if twin is None:
                sources.append(self._constant(torch.as_tensor(operand).float().expand(dummy.shape), second))
            else:
                codes = _one_token(twin.expand(dummy.shape).numpy(), second)
                apart = (np.diff(codes) == 0).any() or self._is_strided(codes)
                sources.append(self._gathered(codes) if apart else codes)
        value = self.graph.value(len(sources[0]))
        for start, size in _runs(np.all(np.diff(sources) == 1, axis=0)):
            inputs = tuple(_place(codes[start]) for codes in sources)
            self.graph.steps.append(Step(operation, size, Place(value, start), inputs))
        return self.standing_for(value, dummy, second)

    def vectors(self, tensor: Tensor, dimensions: int = 1) -> tuple[list[Place], Any]:
        """Where one token's vectors lie, each whole. A vector spans the last `dimensions`.

        Also returns which vectors are the second token's, in the form that `standing_for` takes.
        """
        if (twin := self.twin(tensor)) is None:
            raise UnknownOperation("a product or sum over something other than the tokens")
        codes = twin.numpy()
        second = codes[(..., *[slice(1)] * dimensions)] & _SECOND > 0
        own = _one_token(codes, np.broadcast_to(second, codes.shape))
        vectors = own.reshape(-1, int(np.prod(codes.shape[-dimensions:])))
        whole = [each if (np.diff(each) == 1).all() else self._gathered(each) for each in vectors]
        return [_place(each[0]) for each in whole], second

    def weights(self, matrix: Tensor) -> Panels:
        """A right-hand matrix, or a stack of them."""
        if self.twin(matrix) is not None or matrix.dtype != torch.float32:
            raise UnknownOperation("a matrix product outside linear layers and attention")
        self._stacks |= matrix.dim() > 2
        return self._matrices.panels(matrix)

    def table(self, content: F32) -> int:
        """The value that holds these constants."""
        if content.tobytes() not in self._constants:
            value = self._constants[content.tobytes()] = self.graph.value(len(content))
            self.graph.constants[value] = content
        return self._constants[content.tobytes()]

    def _constant(self, tensor: Tensor, second: Any) -> I64:
        content = reader(tensor)(...).numpy()
        own = content[~second]
        if own.tobytes() != content[second].tobytes():
            raise UnknownOperation("a table that depends on a token's place in the pass")
        return (self.table(own) << 33) + np.arange(len(own))

    def _is_strided(self, codes: I64) -> bool:
        """Whether one GATHER should fetch them, in place of a step for each.

        Only in networks with experts, since the steps of the others are in released fingerprints.
        """
        return bool(self._stacks and np.ptp(codes >> 33) == 0 and 2 * (np.diff(codes) > 1).sum() > len(codes))

    def _gathered(self, codes: I64) -> I64:
        """The codes of a new value that holds these elements side by side."""
        value, gaps = self.graph.value(len(codes)), np.diff(codes)
        if self._is_strided(codes):
            source, offsets = _place(codes[0]).value, self.table((codes % _SECOND).astype(np.float32))
            size, inputs = self.graph.sizes[source], (Place(source), Place(offsets))
            self.graph.steps.append(Step(GATHER, size, Place(value), inputs, number=len(codes)))
        else:
            operation, gap = (FILL, 0) if (gaps == 0).any() else (COPY, 1)
            for start, size in _runs(gaps == gap):
                self.graph.steps.append(Step(operation, size, Place(value, start), (_place(codes[start]),)))
        return (value << 33) + np.arange(len(codes))


def _one_token(codes: I64, second: Any) -> I64:
    own: I64 = codes[~second]
    if (own & _SECOND).any() or not np.array_equal(own + _SECOND, codes[second]):
        raise UnknownOperation("an operation across tokens")
    return own


def _place(code: int) -> Place:
    return Place(int(code) >> 33, int(code) % _SECOND)


def _runs(joined: Any) -> Iterator[tuple[int, int]]:
    """The start and size of each run of elements. `joined[i]` says whether `i + 1` continues `i`."""
    starts = [0, *(np.flatnonzero(~joined) + 1).tolist()]
    for start, end in zip(starts, [*starts[1:], len(joined) + 1], strict=True):
        yield start, end - start
