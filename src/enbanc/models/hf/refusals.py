"""Says why a network cannot be served, in the words of a model's card rather than PyTorch's."""

import re
import traceback
from typing import Any

import torch

from enbanc.models.hf.graph import Unsupported

_LAYERS = {
    r"Mamba|Mixer|DeltaNet|DeltaAttention|LinearAttention|Lightning|Rwkv|LSTM|Recurrent": "recurrent layers",
    r"Conv(?!1D)": "convolutions over neighbouring tokens",
    r"Indexer|Compressor": "sparse attention",
    r"ParamWrapper": "an adapter on its experts (merge it into the weights first)",
}
_PARTS = {
    r"Rotary|Position|Embedding": "its own way to encode positions",
    r"Expert|Router|Gating|Mo[Ee]": "its own way to choose or mix experts",
    r"Norm": "its own kind of normalization",
    r"Activation|MLP": "its own kind of activation",
    r"Attention": "its own kind of attention",
}


def cause(network: Any, error: Exception) -> str:
    """Kinds of layer count wherever they are, since a network often prepares for them beforehand."""
    held = " ".join(type(module).__name__ for module in network.get_decoder().modules())
    if found := _first(_LAYERS, held):
        return found
    if type(error) is Unsupported:
        return str(error)
    owners = (frame.f_locals.get("self") for frame, _ in traceback.walk_tb(error.__traceback__))
    names = [type(each).__name__ for each in (network, *owners) if isinstance(each, torch.nn.Module)]
    parts = filter(None, (_first(_PARTS, name) for name in reversed(names)))
    return f"{next(parts, 'a step of its own')} ({names[-1]}: {error})"


def _first(words: dict[str, str], names: str) -> str | None:
    return next((meaning for pattern, meaning in words.items() if re.search(pattern, names)), None)
