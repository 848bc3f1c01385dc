"""Loads a Transformers folder, and runs one forward pass over tokens of many sessions."""

import hashlib
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import torch
import transformers

from enbanc.decoding.arrays import F32
from enbanc.models.card import ModelError
from enbanc.models.hf.operations import Invariant, Run, attention, replace_linear_layers

_ATTENTION = "enbanc"


class Network:
    def __init__(self, folder: Path) -> None:
        if not any(folder.glob("*.safetensors")):
            raise ModelError(
                f"{folder} has no .safetensors weights. Other formats can run code when loaded: "
                "save the model again with save_pretrained()"
            )
        transformers.AttentionInterface.register(_ATTENTION, attention)
        transformers.logging.disable_progress_bar()
        torch.set_num_threads(1)  # what is left to torch is too small to share out
        try:
            self._network, report = transformers.AutoModelForCausalLM.from_pretrained(
                folder,
                use_safetensors=True,
                trust_remote_code=False,
                local_files_only=True,
                dtype=torch.float32,
                attn_implementation=_ATTENTION,
                output_loading_info=True,
            )
        except Exception as error:  # Transformers and its parsers raise many kinds
            raise ModelError(f"Transformers cannot load {folder}: {error}") from error
        if missing := sorted(report["missing_keys"]):
            raise ModelError(f"{folder} lacks the weights {missing[0]}: copy the model again")
        config = self._network.requires_grad_(False).config
        self.size: int = config.vocab_size
        self.context = _context(config)
        self.digest = self._digest()
        """Of every weight, and of the tables that loading computed."""
        replace_linear_layers(self._network)

    def logits(self, runs: Sequence[Run], wanted: Sequence[int]) -> F32:
        """Fill the caches for all tokens of `runs`, and return a row for those numbered in `wanted`."""
        tokens = [run.cache.tokens[slot] for run in runs for slot in run.slots]
        positions = [run.cache.positions[slot] for run in runs for slot in run.slots]
        inputs = {
            "input_ids": torch.tensor([tokens]),
            "position_ids": torch.tensor([positions]),
            "logits_to_keep": torch.tensor(wanted, dtype=torch.long),
        }
        with torch.inference_mode(), Invariant():
            logits: F32 = self._network(**inputs, use_cache=False, runs=runs).logits[0].numpy()
        if not np.isfinite(logits).all():
            raise ModelError(f"the model in {self._network.name_or_path} gives scores that are not numbers")
        return logits

    def _digest(self) -> bytes:
        digest = hashlib.sha256()
        tensors = dict([*self._network.named_parameters(), *self._network.named_buffers()])
        for name in sorted(tensors):
            digest.update(tensors[name].contiguous().numpy())
        return digest.digest()


def _context(config: transformers.PreTrainedConfig) -> int:
    """Within a sliding window or a chunk, every token still sees its whole prefix."""
    names = ("max_position_embeddings", "sliding_window", "attention_chunk_size")
    limits: list[int] = [limit for name in names if (limit := getattr(config, name, None))]
    if not limits:
        raise ModelError(f"{config.name_or_path}/config.json must give max_position_embeddings")
    return min(limits)
