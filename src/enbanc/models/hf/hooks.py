"""What Transformers calls in place of its own masks, attention and experts while a network is traced."""

import contextlib
import functools
import threading
from collections.abc import Callable, Iterator
from typing import Any
from unittest import mock

import numpy as np
import torch
import transformers
from torch import Tensor
from torch.overrides import handle_torch_function

from enbanc.models.hf.graph import Unsupported

ATTENTION = "enbanc"
_TRACING = threading.Lock()
"""The hooks are global, so a load that ended would take them from one in another thread."""


@contextlib.contextmanager
def hooked(network: Any, context: int) -> Iterator[None]:
    masks = transformers.masking_utils
    with _TRACING, contextlib.ExitStack() as undo:
        ours = {ATTENTION: functools.partial(_mask, context)}
        undo.enter_context(mock.patch.dict(masks.AttentionMaskInterface._global_mapping, ours))
        undo.enter_context(mock.patch.object(masks, "find_packed_sequence_indices", lambda _: None))
        for module in filter(holds_experts, network.modules()):
            undo.enter_context(mock.patch.object(module, "forward", functools.partial(_mixture, module)))
        yield


def holds_experts(module: Any) -> bool:
    """In the form that Transformers' own kernels for experts take."""
    return hasattr(module, "has_gate") and hasattr(module, "is_transposed")


def _mask(context: int, mask_function: Callable[..., Tensor], **_: object) -> Tensor | None:
    """Asks the rule what some tokens see. The stand-in for the mask carries a `window` if it is one."""
    with torch._C.DisableTorchFunction():
        keys, zero = torch.arange(context), torch.tensor(0)
        queries = torch.linspace(0, context - 1, 8).long()[:, None]
        seen, stand_in = mask_function(zero, zero, queries, keys), torch.zeros(1, 1, 1, 1)
        window = int(seen[-1].sum())
        if torch.equal(seen, (queries - window < keys) & (keys <= queries)):
            stand_in.window = window
            return stand_in if window < context else None
        return stand_in


def attention(
    module: Any,
    query: Tensor,
    key: Tensor,
    value: Tensor,
    attention_mask: Tensor | None,
    scaling: float | None = None,
    **options: Any,
) -> tuple[Tensor, None]:
    """In a pass, each token sees only its own path."""
    if not (getattr(module, "is_causal", True) if options.get("is_causal") is None else options["is_causal"]):
        raise Unsupported("bidirectional attention")
    if options.get("position_bias") is not None:
        raise Unsupported("attention with a bias for each distance")
    if (window := 0 if attention_mask is None else getattr(attention_mask, "window", None)) is None:
        raise Unsupported("attention in another pattern than the whole text or a sliding window")
    scaling = 1 / np.sqrt(query.shape[-1]) if scaling is None else scaling
    by_token = [each.transpose(1, 2) for each in (query * scaling, key, value)]
    extras = window, options.get("softcap"), options.get("s_aux")
    return handle_torch_function(attention, by_token, *by_token, *extras), None


def by_experts(x: Tensor, matrices: Tensor, chosen: Tensor) -> Tensor:
    """The products with the chosen of a stack of right-hand matrices, by token and choice."""
    return handle_torch_function(by_experts, (x,), x, matrices, chosen)


def _mixture(module: Any, hidden_states: Tensor, top_k_index: Tensor, top_k_weights: Tensor) -> Tensor:
    def project(x: Tensor, name: str) -> Tensor:
        matrices = getattr(module, name)
        out = by_experts(x, matrices if module.is_transposed else matrices.transpose(1, 2), top_k_index)
        if not module.has_bias:
            return out
        return out + torch.nn.functional.embedding(top_k_index, getattr(module, f"{name}_bias"))

    if module.has_gate:
        inner = module._apply_gate(project(hidden_states, "gate_up_proj"))
    else:
        inner = module.act_fn(project(hidden_states, "up_proj"))
    outs = project(inner, "down_proj")
    if getattr(module, "has_post_expert_norm", False):
        outs = module._apply_post_expert_norm(outs, top_k_index)
    return functools.reduce(torch.add, (outs * top_k_weights.unsqueeze(-1)).unbind(-2))


transformers.AttentionInterface.register(ATTENTION, attention)
