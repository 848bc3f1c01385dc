"""Runs a Transformers network with only operations that give the same bits in any batch.

An operation is exact, or is replaced here, or stops the run. So an architecture that we have never
seen is either invariant or refused.
"""

import functools
import os
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor
from transformers.pytorch_utils import Conv1D

from enbanc.decoding.arrays import F32, I64
from enbanc.models.hf import maths
from enbanc.models.hf.cache import Cache
from enbanc.models.hf.matmul import PANEL, multiply, panels

_THREADS = min(4, os.cpu_count() or 1)
_WORTH_A_THREAD = 1 << 22  # multiplications
_pool = ThreadPoolExecutor(_THREADS, "matmul")

# These move or compare values, or are one correctly rounded operation on each element.
_EXACT_NAMES = """
    __get__ __getitem__ __len__ dim size numel is_floating_point numpy contiguous clone to float type type_as
    view reshape flatten transpose permute unsqueeze squeeze expand split chunk cat stack embedding dropout
    __contains__ repeat_interleave arange tensor ones full_like zeros_like ones_like _set_grad_enabled
    add __add__ __radd__ add_ sub __sub__ __rsub__ mul __mul__ __rmul__ mul_ div __truediv__ neg __neg__
    relu square clamp clamp_ where eq ne
"""
_EXACT = frozenset(_EXACT_NAMES.split())


class Unsupported(Exception):
    """The network uses something whose bits we cannot vouch for."""


class Run(NamedTuple):
    """Adjacent tokens of a forward pass that belong to one session."""

    cache: Cache
    slots: I64
    parents: I64


def _array(tensor: Tensor) -> F32:
    if tensor.dtype != torch.float32:
        raise Unsupported(f"arithmetic in {tensor.dtype}")
    array: F32 = tensor.contiguous().numpy()
    return array


def _each(function: int, x: Tensor) -> Tensor:
    values = _array(x)
    out = np.empty_like(values)
    maths.apply(function, values.ravel(), out.ravel())
    return torch.from_numpy(out)


def _mean(x: Tensor, dim: int | None = None, keepdim: bool = False) -> Tensor:
    if dim not in (-1, x.dim() - 1):
        raise Unsupported("a mean across tokens")
    out = np.empty((*x.shape[:-1], 1), np.float32)
    maths.means(_array(x).reshape(-1, x.shape[-1]), out.ravel())
    return torch.from_numpy(out if keepdim else out[..., 0])


def _rsqrt(x: Tensor) -> Tensor:
    return torch.from_numpy(1 / np.sqrt(_array(x)))


def _power(x: Tensor, exponent: float) -> Tensor:
    if exponent not in (2, 3, -0.5):
        raise Unsupported(f"a power of {exponent}")
    return _rsqrt(x) if exponent < 0 else x * x if exponent == 2 else x * x * x


def _layer_norm(
    x: Tensor, shape: Sequence[int], weight: Tensor | None, bias: Tensor | None, eps: float
) -> Tensor:
    if len(shape) != 1:
        raise Unsupported("a norm over several dimensions")
    centred = x - _mean(x, -1, True)
    out = centred * _rsqrt(_mean(centred * centred, -1, True) + eps)
    out = out if weight is None else out * weight
    return out if bias is None else out + bias


def _gelu(x: Tensor, approximate: str = "none") -> Tensor:
    if approximate == "none":
        return x * _each(maths.NORMAL, x)
    return x * _each(maths.SIGMOID, 1.5957691216057308 * (x + 0.044715 * x * x * x))


def _outer(left: Tensor, right: Tensor) -> Tensor:
    if min(left.dim(), right.dim()) < 2 or left.shape[-1] != 1:
        raise Unsupported("a matrix product outside linear layers and attention")
    return left * right


_REPLACED: dict[str, Callable[..., Tensor]] = {
    "cos": functools.partial(_each, maths.COSINE),
    "gelu": _gelu,
    "layer_norm": _layer_norm,
    "matmul": _outer,
    "mean": _mean,
    "pow": _power,
    "rsqrt": _rsqrt,
    "sigmoid": functools.partial(_each, maths.SIGMOID),
    "silu": lambda x, inplace=False: x * _each(maths.SIGMOID, x),
    "sin": functools.partial(_each, maths.SINE),
    "tanh": functools.partial(_each, maths.TANH),
}


class Invariant(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    """While it is entered, this thread's torch operations are vetted and replaced."""

    def __torch_function__(
        self, function: Any, types: object, args: Sequence[Any] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        name, kwargs = function.__name__, kwargs or {}
        if name in _EXACT and "alpha" not in kwargs:
            return function(*args, **kwargs)
        if name not in _REPLACED:
            raise Unsupported(f"the operation `{name}`")
        return _REPLACED[name](*args, **kwargs)


class Linear(torch.nn.Module):  # type: ignore[misc]
    def __init__(self, weight: F32, bias: Tensor | None) -> None:
        super().__init__()
        self._panels, self._columns = panels(weight), weight.shape[1]
        self._bias = None if bias is None else bias.detach().numpy()

    def forward(self, x: Tensor) -> Tensor:
        count, depth, _ = self._panels.shape
        rows = _array(x).reshape(-1, depth)
        out = np.empty((len(rows), count * PANEL), np.float32)
        threads = min(_THREADS, 1 + len(rows) * self._panels.size // _WORTH_A_THREAD)
        cuts = [count * thread // threads for thread in range(threads + 1)]
        part = functools.partial(multiply, rows, self._panels, out, depth)
        others = _pool.map(part, cuts[1:-1], cuts[2:])
        part(0, cuts[1])
        list(others)
        result = out[:, : self._columns] if self._bias is None else out[:, : self._columns] + self._bias
        return torch.from_numpy(np.ascontiguousarray(result).reshape(*x.shape[:-1], self._columns))


def replace_linear_layers(module: torch.nn.Module) -> None:
    for name, child in list(module.named_children()):
        if type(child) in (torch.nn.Linear, Conv1D):
            weight = child.weight.detach().numpy()
            setattr(module, name, Linear(weight if type(child) is Conv1D else weight.T, child.bias))
        else:
            replace_linear_layers(child)


def attention(
    module: Any,
    query: Tensor,
    key: Tensor,
    value: Tensor,
    attention_mask: Tensor | None,
    scaling: float | None = None,
    *,
    runs: Sequence[Run] = (),
    **options: Any,
) -> tuple[Tensor, None]:
    """Transformers calls this with the pass's tokens as one row. Each sees only its own path."""
    extras = [name for name in ("softcap", "s_aux", "position_bias") if options.get(name) is not None]
    if extras or attention_mask is not None or not runs:
        raise Unsupported(f"attention with {extras[0] if extras else 'its own mask'}")
    scaling = 1 / np.sqrt(query.shape[-1]) if scaling is None else scaling
    heads = [_array(tensor)[0] for tensor in (query * scaling, key, value)]
    parts, start = [], 0
    for cache, slots, parents in runs:
        own = (np.ascontiguousarray(array[:, start : start + len(slots)]) for array in heads)
        parts.append(cache.attend(module.layer_idx, slots, parents, *own))
        start += len(slots)
    return torch.from_numpy(np.concatenate(parts)[None]), None
