"""The PyTorch operations that a network may use, and what each becomes in the graph.

Any other stops the load. So an architecture that we have never seen is either invariant or refused.
"""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.utils._pytree import tree_leaves, tree_map

from enbanc.models.hf import graph, maths
from enbanc.models.hf.cache import page_floats
from enbanc.models.hf.graph import Layer, Place, Step, Unsupported
from enbanc.models.hf.trace import TOKENS, Trace

_QUESTIONS = frozenset(
    ["__len__", "dim", "size", "numel", "is_floating_point", "__contains__", "_set_grad_enabled"]
)
_MAKERS = frozenset(["arange", "tensor", "ones", "full_like", "zeros_like", "ones_like"])
_CASTS = frozenset(["to", "float", "type", "type_as", "dropout"])
_MOVE_NAMES = """
    __get__ __getitem__ contiguous clone view reshape flatten transpose permute unsqueeze squeeze expand split
    chunk cat stack repeat_interleave
"""
_MOVES = frozenset(_MOVE_NAMES.split())
# Each is one correctly rounded operation on each element.
_PAIRS = {
    **dict.fromkeys(["add", "__add__", "__radd__", "add_"], graph.ADD),
    **dict.fromkeys(["sub", "__sub__", "__rsub__"], graph.SUBTRACT),
    **dict.fromkeys(["mul", "__mul__", "__rmul__", "mul_"], graph.MULTIPLY),
    **dict.fromkeys(["div", "__truediv__"], graph.DIVIDE),
    "maximum": graph.MAXIMUM,
    "minimum": graph.MINIMUM,
}
_FUNCTIONS = {"cos": maths.COSINE, "sin": maths.SINE, "rsqrt": maths.INVERSE_ROOT}
_FUNCTIONS |= {
    "sigmoid": maths.SIGMOID,
    "tanh": maths.TANH,
    "ndtr": maths.NORMAL,
    "special_ndtr": maths.NORMAL,
}
_EXACT_ON_CONSTANTS = (
    _CASTS | _MOVES | {*_PAIRS, "neg", "__neg__", "square", "where", "eq", "ne", "embedding"}
)


def _power(x: Tensor, exponent: float) -> Tensor:
    if exponent not in (2, 3, -0.5):
        raise Unsupported(f"a power of {exponent}")
    return x.rsqrt() if exponent < 0 else x * x if exponent == 2 else x * x * x


def _layer_norm(
    x: Tensor, shape: Sequence[int], weight: Tensor | None, bias: Tensor | None, eps: float
) -> Tensor:
    if len(shape) != 1:
        raise Unsupported("a norm over several dimensions")
    centred = x - x.mean(-1, True)
    out = centred * ((centred * centred).mean(-1, True) + eps).rsqrt()
    out = out if weight is None else out * weight
    return out if bias is None else out + bias


def _gelu(x: Tensor, approximate: str = "none") -> Tensor:
    if approximate == "none":
        return x * torch.special.ndtr(x)
    return x * (1.5957691216057308 * (x + 0.044715 * x * x * x)).sigmoid()


def _matmul(left: Tensor, right: Tensor) -> Tensor:
    if right.dim() == 2 and len(right) > 1:
        return torch.nn.functional.linear(left, right.T)
    if min(left.dim(), right.dim()) < 2 or left.shape[-1] != 1:
        raise Unsupported("a matrix product outside linear layers and attention")
    return left * right


def _clamp(x: Tensor, min: float | None = None, max: float | None = None) -> Tensor:
    x = x if min is None else x.maximum(torch.tensor(float(min)))
    return x if max is None else x.minimum(torch.tensor(float(max)))


_COMPOSED: dict[str, Callable[..., Tensor]] = {
    "addmm": lambda bias, x, matrix: torch.nn.functional.linear(x, matrix.T, bias),
    "clamp": _clamp,
    "clamp_": _clamp,
    "gelu": _gelu,
    "layer_norm": _layer_norm,
    "matmul": _matmul,
    "neg": lambda x: x * -1,
    "__neg__": lambda x: x * -1,
    "pow": _power,
    "relu": lambda x, inplace=False: _clamp(x, 0),
    "silu": lambda x, inplace=False: x * x.sigmoid(),
    "square": lambda x: x * x,
}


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
        if traced and name in _CASTS | _MOVES:
            return self._move(function, args, kwargs)
        if traced and name in ("embedding", "linear", "mean"):
            return getattr(self, f"_{name}")(*args, **kwargs)
        if traced and name in _FUNCTIONS:
            return trace.each(_FUNCTIONS[name], torch.zeros(args[0].shape), args)
        if name in _PAIRS and not kwargs:
            dummy = getattr(torch.Tensor, name.removesuffix("_") if name[0] != "_" else name)(*args)
            result = trace.each(_PAIRS[name], dummy, args[::-1] if name == "__rsub__" else args)
        elif name in _COMPOSED:
            with self:
                result = _COMPOSED[name](*args, **kwargs)
        else:
            raise Unsupported(f"the operation `{name}`")
        if name in ("add_", "mul_", "clamp_") or kwargs.get("inplace"):
            if (twin := trace.twin(args[0])) is None:
                return trace.bind(args[0], trace.twin(result))
            twin.copy_(trace.twin(result))  # and so its views too, which are views of the twin
            return args[0]
        return result

    def _move(self, function: Any, args: Sequence[Any], kwargs: dict[str, Any]) -> Any:
        trace, result = self._trace, function(*args, **kwargs)
        if result is args[0] or not any(isinstance(item, Tensor) for item in tree_leaves(result)):
            return result
        sources = args[0] if isinstance(args[0], list | tuple) else args[:1]
        if any(trace.twin(source) is None for source in sources):
            if function.__name__ in _CASTS:  # only the other tensor's type was asked for
                return result
            raise Unsupported(f"`{function.__name__}` of a table and the tokens together")
        if function.__name__ in _CASTS and (twin := trace.twin(args[0])) is not None:
            if args[0].is_floating_point() and not result.is_floating_point():
                raise Unsupported("rounding to whole numbers")
            return trace.bind(result, twin.clone())
        if any(trace.twin(item) is not None for item in tree_leaves((args[1:], kwargs))):
            raise Unsupported("an index that depends on the tokens")
        twins = function(tree_map(trace.twin, args[0]), *args[1:], **kwargs)
        return tree_map(trace.bind, result, twins)

    def _mean(self, x: Tensor, dim: int | None = None, keepdim: bool = False) -> Tensor:
        if dim not in (-1, x.dim() - 1):
            raise Unsupported("a mean across tokens")
        result = self._by_vector(graph.MEAN, x, x.shape[-1], 1)
        return result if keepdim else self._move(torch.Tensor.squeeze, (result, -1), {})

    def _embedding(self, indices: Tensor, table: Tensor, *_: object, **options: object) -> Tensor:
        column = self._move(torch.Tensor.unsqueeze, (indices, -1), {})
        return self._by_vector(graph.LOOK_UP, column, table.shape[1], table.shape[1], table.T)

    def _linear(self, x: Tensor, weight: Tensor, bias: Tensor | None = None) -> Tensor:
        result = self._by_vector(graph.LINEAR, x, x.shape[-1], len(weight), weight.T)
        return result if bias is None else self._trace.each(graph.ADD, result.clone(), (result, bias))

    def _by_vector(
        self, operation: int, x: Tensor, size: int, width: int, matrix: Tensor | None = None
    ) -> Tensor:
        """Record an operation that makes `width` elements from each vector along the last dimension."""
        trace = self._trace
        places, second = trace.vectors(x)
        if operation == graph.LINEAR and len(places) > 1:
            raise Unsupported("a linear layer over each head")
        value, weights = (
            trace.graph.value(len(places) * width),
            None if matrix is None else trace.weights(matrix),
        )
        for index, place in enumerate(places):
            trace.graph.steps.append(Step(operation, size, Place(value, index * width), (place,), weights))
        return trace.standing_for(value, torch.zeros((*x.shape[:-1], width)), second)

    def _attend(self, query: Tensor, key: Tensor, value: Tensor) -> Tensor:
        """The tensors are by batch, token, head and dimension."""
        trace, layers = self._trace, self._trace.graph.layers
        ([queries], second), ([keys], _), ([values], _) = (
            trace.vectors(each, 2) for each in (query, key, value)
        )
        heads, size = query.shape[2], value.shape[3]
        layers.append(Layer(heads, key.shape[2], key.shape[3], size, page_floats(layers)))
        stored, out, layer = Place(trace.graph.value(1)), trace.graph.value(heads * size), len(layers) - 1
        trace.graph.steps.append(Step(graph.STORE, 0, stored, (keys, values), layer=layer))
        trace.graph.steps.append(Step(graph.ATTEND, 0, Place(out), (queries, stored), layer=layer))
        return trace.standing_for(out, torch.zeros((1, TOKENS, heads, size)), second)


def attention(
    module: Any,
    query: Tensor,
    key: Tensor,
    value: Tensor,
    attention_mask: Tensor | None,
    scaling: float | None = None,
    **options: Any,
) -> tuple[Tensor, None]:
    """Transformers calls this in place of its own attention. In a pass, each token sees only its own path."""
    if not (getattr(module, "is_causal", True) if options.get("is_causal") is None else options["is_causal"]):
        raise Unsupported("bidirectional attention")
    extras = [name for name in ("softcap", "s_aux", "position_bias") if options.get(name) is not None]
    if extras or attention_mask is not None:
        raise Unsupported(f"attention with {extras[0] if extras else 'its own mask'}")
    scaling = 1 / np.sqrt(query.shape[-1]) if scaling is None else scaling
    by_token = [each.transpose(1, 2) for each in (query * scaling, key, value)]
    return torch.overrides.handle_torch_function(attention, by_token, *by_token), None
