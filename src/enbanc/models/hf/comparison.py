"""Compares a model's probabilities with those of Transformers itself, loaded as a firm would load it."""

from collections.abc import Iterable
from pathlib import Path

import numpy as np
import torch

from enbanc.decoding.arrays import F32, I32
from enbanc.models.base import Model
from enbanc.models.hf.lazy import is_quantized
from enbanc.models.hf.loading import pretrained
from enbanc.models.hf.model import TransformersModel

_ROUNDING = 0.002
"""In total variation. Another order of float32 sums gives under a tenth of it."""
_INPUT_ROUNDING = 0.2
"""Transformers does not round the inputs of integer weights to 8 bits. For SmolLM2 that gives up to 0.09."""
_STATE_ROUNDING = 0.1
"""What 16-bit keys and values may add, at the median. Now and then they tip a choice of experts."""


def require_as_transformers(folder: Path, model: Model, prefixes: Iterable[I32]) -> None:
    """Raise ValueError unless the next token after each prefix is as likely as Transformers makes it."""
    assert isinstance(model, TransformersModel)
    network = pretrained(folder, attention="eager")  # Its faster kinds can leave out a cap or sinks.
    allowed = _INPUT_ROUNDING if any(map(is_quantized, network.parameters())) else _ROUNDING
    wide, narrow = model.widened(), []
    for prefix in prefixes:
        with torch.inference_mode():
            logits = network(input_ids=torch.from_numpy(prefix[None]).long(), use_cache=False).logits
        expected = logits[0, -1, : model.vocabulary.size].softmax(-1).numpy()
        if not (distance := _distance(wide, prefix, expected)) <= allowed:
            raise ValueError(f"the total variation is {distance:.3f} after {len(prefix)} tokens")
        narrow.append(_distance(model, prefix, expected))
    if not np.median(narrow) <= allowed + _STATE_ROUNDING:
        raise ValueError(f"its keys and values do not fit float16: the total variation is {max(narrow):.3f}")


def _distance(model: Model, prefix: I32, expected: F32) -> float:
    probabilities = model.probabilities(0, prefix)
    model.forget(0)
    return float(np.abs(probabilities - expected).sum() / 2)
