"""PyTorch operations that are written in terms of simpler ones, and so need no step of their own."""

from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch import Tensor

from enbanc.models.hf.graph import UnknownOperation


def keep(x: Tensor, flags: Tensor) -> Tensor:
    """`x` where the flags are true, and 0 elsewhere. Unlike a product, it drops infinities."""
    return torch.overrides.handle_torch_function(keep, (flags,), x, flags)


def _where(flags: Tensor, one: Any, other: Any) -> Tensor:
    return keep(one, flags) + keep(other, ~flags)


def _scatter(x: Tensor, dim: int, index: Tensor, src: Any) -> Tensor:
    if dim not in (-1, x.dim() - 1):
        raise UnknownOperation("an operation across tokens")
    for at in range(index.shape[-1]):
        value = src[..., at, None] if isinstance(src, Tensor) else src
        x = _where(index[..., at, None] == torch.arange(x.shape[-1]), value, x)
    return x


def _rms_norm(x: Tensor, shape: Sequence[int], weight: Tensor | None, eps: float) -> Tensor:
    if len(shape) != 1:
        raise UnknownOperation("a norm over several dimensions")
    out = x * ((x * x).mean(-1, True) + eps).rsqrt()
    return out if weight is None else out * weight


def _power(x: Tensor, exponent: float) -> Tensor:
    if exponent not in (2, 3, -0.5):
        raise UnknownOperation(f"a power of {exponent}")
    return x.rsqrt() if exponent < 0 else x * x if exponent == 2 else x * x * x


def _layer_norm(
    x: Tensor, shape: Sequence[int], weight: Tensor | None, bias: Tensor | None, eps: float
) -> Tensor:
    out = _rms_norm(x - x.mean(-1, True), shape, weight, eps)
    return out if bias is None else out + bias


def _gelu(x: Tensor, approximate: str = "none") -> Tensor:
    if approximate == "none":
        return x * torch.special.ndtr(x)
    return x * (1.5957691216057308 * (x + 0.044715 * x * x * x)).sigmoid()


def _matmul(left: Tensor, right: Tensor) -> Tensor:
    if right.dim() == 2 and len(right) > 1:
        return torch.nn.functional.linear(left, right.T)
    if min(left.dim(), right.dim()) < 2 or left.shape[-1] != 1:
        raise UnknownOperation("a matrix product outside linear layers and attention")
    return left * right


def _clamp(x: Tensor, min: float | None = None, max: float | None = None) -> Tensor:
    x = x if min is None else x.maximum(torch.tensor(float(min)))
    return x if max is None else x.minimum(torch.tensor(float(max)))


COMPOSED: dict[str, Callable[..., Tensor]] = {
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
    "rms_norm": _rms_norm,
    "where": _where,
    **dict.fromkeys(["masked_fill", "masked_fill_"], lambda x, mask, value: _where(mask, value, x)),
    **dict.fromkeys(["scatter", "scatter_"], _scatter),
    **dict.fromkeys(["__invert__", "logical_not"], lambda x: x == 0),
    **dict.fromkeys(["ne", "__ne__"], lambda x, y: ~(x == y)),
    **dict.fromkeys(["gt", "__gt__"], lambda x, y: -x < -y),
    **dict.fromkeys(["ge", "__ge__"], lambda x, y: ~(x < y)),
    **dict.fromkeys(["le", "__le__"], lambda x, y: ~(x > y)),
    "bool": lambda x: x != 0,
}
