"""Fetches the model that recognises names and converts it to 8 bits: `python -m THIS_MODULE FOLDER`.

It is a process of its own, so that the gateway never holds the full weights.
"""

import sys
from pathlib import Path
from typing import Any

import numpy as np
from ctranslate2.specs import Activation, TransformerEncoderModelSpec, TransformerEncoderSpec
from huggingface_hub import hf_hub_download
from safetensors import safe_open
from tokenizers import BertWordPieceTokenizer

from enbanc.masking.detect.recogniser import HEAD, MODEL, REVISION, TOKENIZER

_LAYERS, _HEADS = 12, 12


def convert(folder: Path) -> None:
    vocabulary = hf_hub_download(MODEL, "vocab.txt", revision=REVISION)
    BertWordPieceTokenizer(vocabulary, lowercase=False).save(str(folder / TOKENIZER))
    weights = hf_hub_download(MODEL, "model.safetensors", revision=REVISION)

    def tensor(name: str) -> Any:
        """In 16 bits, and with the file mapped for one tensor at a time, to fit a gateway's memory."""
        with safe_open(weights, "numpy") as file:
            return file.get_tensor(name).astype(np.float16)

    def norm(spec: Any, name: str) -> None:
        spec.gamma, spec.beta = tensor(f"{name}.weight"), tensor(f"{name}.bias")

    def linear(spec: Any, *names: str) -> None:
        spec.weight = np.concatenate([tensor(f"{name}.weight") for name in names])
        spec.bias = np.concatenate([tensor(f"{name}.bias") for name in names])

    encoder = TransformerEncoderSpec(
        _LAYERS, _HEADS, pre_norm=False, activation=Activation.GELU, layernorm_embedding=True
    )
    encoder.scale_embeddings = False
    encoder.embeddings[0].weight = words = tensor("bert.embeddings.word_embeddings.weight")
    positions = tensor("bert.embeddings.position_embeddings.weight")
    encoder.position_encodings.encodings = (
        positions + tensor("bert.embeddings.token_type_embeddings.weight")[0]
    )
    norm(encoder.layernorm_embedding, "bert.embeddings.LayerNorm")
    for number, layer in enumerate(encoder.layer):
        name = f"bert.encoder.layer.{number}"
        linear(
            layer.self_attention.linear[0],
            *(f"{name}.attention.self.{part}" for part in ("query", "key", "value")),
        )
        linear(layer.self_attention.linear[1], f"{name}.attention.output.dense")
        norm(layer.self_attention.layer_norm, f"{name}.attention.output.LayerNorm")
        linear(layer.ffn.linear_0, f"{name}.intermediate.dense")
        linear(layer.ffn.linear_1, f"{name}.output.dense")
        norm(layer.ffn.layer_norm, f"{name}.output.LayerNorm")
    model = TransformerEncoderModelSpec(encoder)
    model.register_vocabulary([str(token) for token in range(len(words))])
    model.config.unk_token, model.config.layer_norm_epsilon = "0", 1e-12
    model.validate()
    model.optimize(quantization="int8_float32")
    model.save(str(folder))
    np.savez(folder / HEAD, weight=tensor("classifier.weight"), bias=tensor("classifier.bias"))


if __name__ == "__main__":
    convert(Path(sys.argv[1]))
