"""The PyTorch operations that a network may use, and what each becomes in the graph.

Any other stops the load. So an architecture that we have never seen is either invariant or refused.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.utils._pytree import tree_leaves, tree_map

from enbanc.models.hf import graph, maths
from enbanc.models.hf.cache import page_elements
from enbanc.models.hf.composed import COMPOSED, keep
from enbanc.models.hf.graph import Layer, Place, Step, UnknownOperation
from enbanc.models.hf.hooks import attention, by_experts
from enbanc.models.hf.lazy import reader
from enbanc.models.hf.matmul import PANEL
from enbanc.models.hf.trace import TOKENS, Trace

_QUESTIONS = frozenset(
    ["__len__", "dim", "size", "numel", "is_floating_point", "__contains__", "_set_grad_enabled"]
)
_MAKERS = frozenset(["arange", "tensor", "ones", "zeros", "full", "full_like", "zeros_like", "ones_like"])
_CASTS = frozenset(["to", "float", "type", "type_as", "dropout"])
_MOVE_NAMES = """
    __get__ __getitem__ contiguous clone view reshape flatten transpose permute unsqueeze squeeze expand split
    chunk cat stack repeat_interleave unbind unflatten narrow repeat
"""
_MOVES = frozenset(_MOVE_NAMES.split())
# Each is one correctly rounded operation on each element.
_PAIRS = {
    **dict.fromkeys(["add", "__add__", "__radd__", "add_"], graph.ADD),
    **dict.fromkeys(["sub", "__sub__", "__rsub__"], graph.SUBTRACT),
    **dict.fromkeys(["mul", "__mul__", "__rmul__", "mul_"], graph.MULTIPLY),
    **dict.fromkeys(["div", "__truediv__", "div_"], graph.DIVIDE),
    "maximum": graph.MAXIMUM,
    "minimum": graph.MINIMUM,
    **dict.fromkeys(["lt", "__lt__"], graph.LESS),
    **dict.fromkeys(["eq", "__eq__"], graph.EQUAL),
}
_ON_FLAGS = {"__or__": graph.MAXIMUM, "__and__": graph.MINIMUM}
_IN_PLACE = frozenset(["add_", "mul_", "div_", "clamp_", "masked_fill_", "scatter_"])
_BY_VECTOR = frozenset(["embedding", "linear", "mean", "sum", "softmax", "topk", "gather"])
_FUNCTIONS = {"cos": maths.COSINE, "sin": maths.SINE, "rsqrt": maths.INVERSE_ROOT}
_FUNCTIONS |= {
    "sigmoid": maths.SIGMOID,
    "tanh": maths.TANH,
    "floor": maths.FLOOR,
    "log": graph.LOGARITHM,
    "ndtr": maths.NORMAL,
    "special_ndtr": maths.NORMAL,
}
_EXACT_ON_CONSTANTS = (
    _CASTS | _MOVES | {*_PAIRS, "neg", "__neg__", "square", "where", "eq", "ne", "embedding"}
)


def _last(x: Tensor, dim: int | None) -> int:
    """The size of the dimension `dim`, which must be the last."""
    if dim not in (-1, x.dim() - 1):
        raise UnknownOperation("a sum or choice along an inner dimension")
    return int(x.shape[-1])


class Recorder(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    """While it is entered, this thread's torch operations are vetted, and recorded in the trace."""

    def __init__(self, trace: Trace) -> None:
        super().__init__()
        self._trace = trace

    def __torch_function__(
        self, function: Any, types: object, args: Sequence[Any] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        name, kwargs, trace = function.__name__, kwargs or {}, self._trace
        traced = any(trace.twin(item) is not None for item in tree_leaves((args, kwargs)))
        if name in _QUESTIONS | _MAKERS or (
            not traced and name in _EXACT_ON_CONSTANTS and "alpha" not in kwargs
        ):
            return function(*args, **kwargs)
        if function is attention:
            return self._attend(*args)
        if function is by_experts:
            return self._by_experts(*args)
        if function is keep:
            dummy = torch.where(args[1], args[0], 0)
            return trace.each(graph.KEEP, dummy, args) if traced else dummy
        if function is Tensor.where:
            args = (args[1], args[0], *args[2:])
        if traced and name in ("new_empty", "copy_", "__setitem__"):
            return self._fill(function, *args, **kwargs)
        if traced and name in _ON_FLAGS and (dummy := function(*args)).dtype == torch.bool:
            return trace.each(_ON_FLAGS[name], dummy, args)
        if traced and name in _CASTS | _MOVES:
            return self._move(function, args, kwargs)
        if traced and name in _BY_VECTOR:
            return getattr(self, f"_{name}")(*args, **kwargs)
        if traced and name in _FUNCTIONS:
            return trace.each(_FUNCTIONS[name], torch.zeros(args[0].shape), args)
        if name in _PAIRS and not kwargs:
            dummy = getattr(torch.Tensor, name.removesuffix("_") if name[0] != "_" else name)(*args)
            if dummy.dtype == torch.bool and _PAIRS[name] == graph.ADD:
                raise UnknownOperation("a sum of flags")
            result = trace.each(_PAIRS[name], dummy, args[::-1] if name == "__rsub__" else args)
        elif name in COMPOSED:
            with self:
                result = COMPOSED[name](*args, **kwargs)
        else:
            raise UnknownOperation(f"the operation `{name}`")
        if name in _IN_PLACE or kwargs.get("inplace"):
            if (twin := trace.twin(args[0])) is None:
                return trace.bind(args[0], trace.twin(result))
            twin.copy_(trace.twin(result))  # and so its views too, which are views of the twin
            return args[0]
        return result

    def _fill(self, function: Any, target: Tensor, *args: Any, **kwargs: Any) -> Any:
        """An empty tensor has a twin that no step can read, until others have been copied into all of it."""
        trace = self._trace
        if function is Tensor.new_empty:
            dummy = target.new_zeros(*args, **kwargs)
            return trace.bind(dummy, torch.full(dummy.shape, -1))
        *index, source = args
        masked = index and trace.twin(index[0]) is not None and isinstance(source, int | float)
        if masked and (index[0].dtype, index[0].shape) == (torch.bool, target.shape):
            with self:
                index, source = [...], target.masked_fill(index[0], source)
        twin, given = trace.twin(target), trace.twin(source)
        if twin is None or given is None or source.dtype != target.dtype:
            raise UnknownOperation(f"`{function.__name__}` of a table and the tokens together")
        if any(trace.twin(item) is not None for item in tree_leaves(index)):
            raise UnknownOperation("an index that depends on the tokens")
        function(twin, *index, given)
        return target

    def _move(self, function: Any, args: Sequence[Any], kwargs: dict[str, Any]) -> Any:
        trace, result = self._trace, function(*args, **kwargs)
        if result is args[0] or not any(isinstance(item, Tensor) for item in tree_leaves(result)):
            return result
        sources = args[0] if isinstance(args[0], list | tuple) else args[:1]
        if any(trace.twin(source) is None for source in sources):
            if function.__name__ in _CASTS:  # only the other tensor's type was asked for
                return result
            raise UnknownOperation(f"`{function.__name__}` of a table and the tokens together")
        if function.__name__ in _CASTS and (twin := trace.twin(args[0])) is not None:
            if args[0].is_floating_point() and not result.is_floating_point():
                raise UnknownOperation("rounding to whole numbers")
            if result.dtype == torch.bool:
                with self:
                    return args[0] != 0
            return trace.bind(result, twin.clone())
        if any(trace.twin(item) is not None for item in tree_leaves((args[1:], kwargs))):
            raise UnknownOperation("an index that depends on the tokens")
        twins = function(tree_map(trace.twin, args[0]), *args[1:], **kwargs)
        return tree_map(trace.bind, result, twins)

    def _mean(self, x: Tensor, dim: int | None = None, keepdim: bool = False) -> Tensor:
        return self._reduced(graph.MEAN, x, dim, keepdim)

    def _sum(self, x: Tensor, dim: int | None = None, keepdim: bool = False) -> Tensor:
        return self._reduced(graph.SUM, x, dim, keepdim)

    def _reduced(self, operation: int, x: Tensor, dim: int | None, keepdim: bool) -> Tensor:
        result = self._by_vector(operation, x, _last(x, dim), 1)
        return result if keepdim else self._move(torch.Tensor.squeeze, (result, -1), {})

    def _softmax(self, x: Tensor, dim: int | None = None, *_: object, **options: object) -> Tensor:
        return self._by_vector(graph.SOFTMAX, x, _last(x, dim), x.shape[-1])

    def _topk(self, x: Tensor, k: int, dim: int = -1, *, sorted: bool = True) -> Any:
        found = self._by_vector(graph.TOP, x, _last(x, dim), k, number=k)
        indices = self._trace.bind(x.topk(k).indices.zero_(), self._trace.twin(found))
        return torch.return_types.topk((self._gather(x, -1, indices), indices))

    def _gather(self, x: Tensor, dim: int, index: Tensor) -> Tensor:
        if index.shape[:-1] != x.shape[:-1]:
            raise UnknownOperation("an operation across tokens")
        count = index.shape[-1]
        return self._by_vector(graph.GATHER, x, _last(x, dim), count, indices=index, number=count)

    def _by_experts(self, x: Tensor, matrices: Tensor, chosen: Tensor) -> Tensor:
        """A product writes whole panels, so each choice has room for them."""
        count, columns = chosen.shape[-1], matrices.shape[-1]
        operation = graph.EXPERTS_UP if x.dim() == chosen.dim() else graph.EXPERTS_DOWN
        x = self._move(Tensor.flatten, (x, chosen.dim() - 1), {})
        width = count * (columns + -columns % PANEL)
        result = self._by_vector(operation, x, x.shape[-1], width, matrices, indices=chosen, number=count)
        with self:
            return result.view(*chosen.shape, -1)[..., :columns]

    def _embedding(self, indices: Tensor, table: Tensor, *_: object, **options: object) -> Tensor:
        column = self._move(torch.Tensor.unsqueeze, (indices, -1), {})
        return self._by_vector(graph.LOOK_UP, column, table.shape[1], table.shape[1], table.T)

    def _linear(self, x: Tensor, weight: Tensor, bias: Tensor | None = None) -> Tensor:
        result = self._by_vector(graph.LINEAR, x, x.shape[-1], len(weight), weight.T)
        return result if bias is None else self._trace.each(graph.ADD, result.clone(), (result, bias))

    def _by_vector(
        self,
        operation: int,
        x: Tensor,
        size: int,
        width: int,
        matrix: Tensor | None = None,
        *,
        indices: Tensor | None = None,
        number: int = 0,
    ) -> Tensor:
        """Record an operation that makes `width` elements from each vector along the last dimension."""
        trace = self._trace
        places, second = trace.vectors(x)
        if operation == graph.LINEAR and len(places) > 1:
            raise UnknownOperation("a linear layer over each head")
        value, weights = (
            trace.graph.value(len(places) * width),
            None if matrix is None else trace.weights(matrix),
        )
        others = [] if indices is None else [trace.vectors(indices)[0]]
        for index, inputs in enumerate(zip(places, *others, strict=True)):
            trace.graph.steps.append(
                Step(operation, size, Place(value, index * width), inputs, weights, number)
            )
        return trace.standing_for(value, torch.zeros((*x.shape[:-1], width)), second)

    def _attend(
        self, query: Tensor, key: Tensor, value: Tensor, window: int, cap: float | None, sinks: Tensor | None
    ) -> Tensor:
        """The tensors are by batch, token, head and dimension."""
        trace, layers = self._trace, self._trace.graph.layers
        ([queries], second), ([keys], _), ([values], _) = (
            trace.vectors(each, 2) for each in (query, key, value)
        )
        heads, size = query.shape[2], value.shape[3]
        layers.append(Layer(heads, key.shape[2], key.shape[3], size, page_elements(layers), window))
        stored, out, layer = Place(trace.graph.value(1)), trace.graph.value(heads * size), len(layers) - 1
        trace.graph.steps.append(Step(graph.STORE, 0, stored, (keys, values), number=layer))
        step = Step(graph.ATTEND, 0, Place(out), (queries, stored), number=layer)
        if cap or sinks is not None:
            if trace.twin(sinks) is not None:
                raise UnknownOperation("sinks that depend on the tokens")
            each = [-np.inf] * heads if sinks is None else reader(sinks)(...).view(heads).tolist()
            extras = Place(trace.table(np.array([cap or 0, *each], np.float32)))
            step = step._replace(size=1 + heads, inputs=(queries, extras, stored))
        trace.graph.steps.append(step)
        return trace.standing_for(out, torch.zeros((1, TOKENS, heads, size)), second)
