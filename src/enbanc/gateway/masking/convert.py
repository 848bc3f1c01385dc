"""Fetches the model that recognises names and converts it to 8 bits: `python -m THIS_MODULE FOLDER`.

It is a process of its own, so that the gateway never holds the full weights.
"""

import shutil
import sys
from pathlib import Path
from typing import Any

import numpy as np
from ctranslate2.specs import Activation, TransformerEncoderModelSpec, TransformerEncoderSpec
from huggingface_hub import hf_hub_download
from safetensors import safe_open

from enbanc.gateway.masking.recogniser import HEAD, MODEL, REVISION, TOKENIZER

_LAYERS, _HEADS = 6, 12


def convert(folder: Path) -> None:
    shutil.copyfile(hf_hub_download(MODEL, TOKENIZER, revision=REVISION), folder / TOKENIZER)
    weights = hf_hub_download(MODEL, "model.safetensors", revision=REVISION)
    tensor: Any = safe_open(weights, "numpy").get_tensor

    def norm(spec: Any, name: str) -> None:
        spec.gamma, spec.beta = tensor(f"{name}.weight"), tensor(f"{name}.bias")

    def linear(spec: Any, *names: str) -> None:
        spec.weight = np.concatenate([tensor(f"{name}.weight") for name in names])
        spec.bias = np.concatenate([tensor(f"{name}.bias") for name in names])

    encoder = TransformerEncoderSpec(
        _LAYERS, _HEADS, pre_norm=False, activation=Activation.GELU, layernorm_embedding=True
    )
    encoder.scale_embeddings = False
    encoder.embeddings[0].weight = words = tensor("distilbert.embeddings.word_embeddings.weight")
    encoder.position_encodings.encodings = tensor("distilbert.embeddings.position_embeddings.weight")
    norm(encoder.layernorm_embedding, "distilbert.embeddings.LayerNorm")
    for number, layer in enumerate(encoder.layer):
        name = f"distilbert.transformer.layer.{number}"
        linear(layer.self_attention.linear[0], *(f"{name}.attention.{part}_lin" for part in "qkv"))
        linear(layer.self_attention.linear[1], f"{name}.attention.out_lin")
        norm(layer.self_attention.layer_norm, f"{name}.sa_layer_norm")
        linear(layer.ffn.linear_0, f"{name}.ffn.lin1")
        linear(layer.ffn.linear_1, f"{name}.ffn.lin2")
        norm(layer.ffn.layer_norm, f"{name}.output_layer_norm")
    model = TransformerEncoderModelSpec(encoder)
    model.register_vocabulary([str(token) for token in range(len(words))])
    model.config.unk_token, model.config.layer_norm_epsilon = "0", 1e-12
    model.validate()
    model.optimize(quantization="int8")
    model.save(str(folder))
    np.savez(folder / HEAD, weight=tensor("classifier.weight"), bias=tensor("classifier.bias"))


if __name__ == "__main__":
    convert(Path(sys.argv[1]))
