"""Rotary frequencies that Transformers chooses by the length of the text.

LongRoPE turns every token by its long factors once the text outgrows the original context, the earlier
tokens too. So the graph has both, and a pass tells each token which its text takes.
Dynamic scaling begins only beyond the context, and so is never needed.
"""

import contextlib
import functools
from collections.abc import Callable, Iterator, Sequence
from typing import Any
from unittest import mock

import numpy as np
import torch
from torch import Tensor
from torch.utils._pytree import tree_map
from transformers.modeling_rope_utils import ROPE_INIT_FUNCTIONS

_ORIGINAL = "original_max_position_embeddings"


class RoundedPowers(torch.overrides.TorchFunctionMode):  # type: ignore[misc]
    """The table of frequencies raises a base to powers. PyTorch's last bit of those depends on the
    processor, so they are worked out in float64 and then rounded."""

    def __torch_function__(
        self, function: Any, types: object, args: Sequence[Any] = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        if function.__name__ == "__rpow__" and args[0].dtype == torch.float32 and not args[0].is_meta:
            base = float(np.float32(args[1]))
            return torch.tensor([base**power for power in args[0].flatten().tolist()]).view(args[0].shape)
        return function(*args, **(kwargs or {}))


def short_context(config: Any) -> int | None:
    """The longest text that takes LongRoPE's short factors."""
    rope = getattr(config, "rope_parameters", None) or {}
    return int(rope[_ORIGINAL]) if rope.get("rope_type") == "longrope" else None


def stretched_context(config: Any) -> int:
    """What YaRN stretches the context to, or 0. Its recipes often leave max_position_embeddings as it was."""
    rope = getattr(config, "rope_parameters", None) or {}
    return int(rope[_ORIGINAL] * (rope.get("factor") or 0)) if rope.get("rope_type") == "yarn" else 0


@contextlib.contextmanager
def steady_frequencies(network: Any, is_long: Callable[[], Tensor]) -> Iterator[None]:
    """Meanwhile no layer looks at the length. `is_long` gives a flag for each token."""
    with contextlib.ExitStack() as undo:
        for module in network.modules():
            if (kind := getattr(module, "rope_type", None)) in ("dynamic", "longrope"):
                undo.enter_context(mock.patch.object(module, "rope_type", "default"))
            if kind == "longrope":
                beyond = module.config.rope_parameters[_ORIGINAL] + 1
                with RoundedPowers():
                    long, _ = ROPE_INIT_FUNCTIONS[kind](module.config, seq_len=beyond)
                both = functools.partial(_either, module, module.forward, long, is_long)
                undo.enter_context(mock.patch.object(module, "forward", both))
        yield


def _either(
    module: Any, forward: Any, long: Tensor, is_long: Callable[[], Tensor], *args: Any, **kwargs: Any
) -> Any:
    with mock.patch.dict(module._buffers, inv_freq=long):
        stretched = forward(*args, **kwargs)
    return tree_map(functools.partial(torch.where, is_long()[..., None]), stretched, forward(*args, **kwargs))
