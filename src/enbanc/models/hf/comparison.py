"""Compares a model's probabilities with those of Transformers itself, loaded as a firm would load it."""

from collections.abc import Iterable
from pathlib import Path

import numpy as np
import torch

from enbanc.decoding.arrays import I32
from enbanc.models.base import Model
from enbanc.models.hf.lazy import is_quantized
from enbanc.models.hf.loading import pretrained
from enbanc.models.hf.model import TransformersModel

_ROUNDING = 0.002
"""In total variation. Another order of float32 sums gives under a tenth of it."""
_INPUT_ROUNDING = 0.2
"""Transformers does not round the inputs of integer weights to 8 bits. For SmolLM2 that gives up to 0.09."""
_STATE_ROUNDING = 0.1
"""What 16-bit keys and values may add. It is far less, unless their rounding tips a choice of experts."""


def require_as_transformers(folder: Path, model: Model, prefixes: Iterable[I32]) -> None:
    """Raise ValueError unless the next token after each prefix is as likely as Transformers makes it."""
    assert isinstance(model, TransformersModel)
    network = pretrained(folder, attention="eager")  # Its faster kinds can leave out a cap or sinks.
    allowed = _INPUT_ROUNDING if any(map(is_quantized, network.parameters())) else _ROUNDING
    for prefix in prefixes:
        with torch.inference_mode():
            logits = network(input_ids=torch.from_numpy(prefix[None]).long(), use_cache=False).logits
        expected = logits[0, -1, : model.vocabulary.size].softmax(-1).numpy()
        for each, limit in ((model.widened(), allowed), (model, allowed + _STATE_ROUNDING)):
            distance = np.abs(each.probabilities(0, prefix) - expected).sum() / 2
            each.forget(0)
            if not distance <= limit:
                raise ValueError(f"the total variation is {distance:.3f} after {len(prefix)} tokens")
