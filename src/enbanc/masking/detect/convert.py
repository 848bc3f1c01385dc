"""Fetches the model that recognises names and converts it to 8 bits: `python -m THIS_MODULE FOLDER`.

It is a process of its own, so that the gateway never holds the full weights.
"""

import sys
from pathlib import Path
from typing import Any

import numpy as np
from huggingface_hub import hf_hub_download
from safetensors import safe_open
from tokenizers import BertWordPieceTokenizer

from enbanc.decoding.arrays import F32
from enbanc.masking.detect.encoder import LONGEST, PANELS, REST, WORDS
from enbanc.masking.detect.linear import quantized
from enbanc.masking.detect.recogniser import MODEL, REVISION, TOKENIZER

_LAYERS = 12
_MATRICES = {
    "attend": ["attention.self.query", "attention.self.key", "attention.self.value"],
    "attended": ["attention.output.dense"],
    "widen": ["intermediate.dense"],
    "narrow": ["output.dense"],
}
"""Those of a layer. The first gives the queries, keys and values."""
_NORMS = {"attended": "attention.output.LayerNorm", "narrow": "output.LayerNorm"}


def convert(folder: Path) -> None:
    vocabulary = hf_hub_download(MODEL, "vocab.txt", revision=REVISION)
    BertWordPieceTokenizer(vocabulary, lowercase=False).save(str(folder / TOKENIZER))
    weights = hf_hub_download(MODEL, "model.safetensors", revision=REVISION)

    def tensor(name: str) -> Any:
        """The file is mapped for one tensor at a time, to fit a gateway's memory."""
        with safe_open(weights, "numpy") as file:
            return file.get_tensor(name)

    def norm(name: str) -> list[F32]:
        return [tensor(f"{name}.weight"), tensor(f"{name}.bias")]

    def joined(layer: str, matrix: str, part: str) -> F32:
        return np.concatenate([tensor(f"{layer}.{name}.{part}") for name in _MATRICES[matrix]])

    layers = [f"bert.encoder.layer.{number}" for number in range(_LAYERS)]
    np.save(folder / WORDS, tensor("bert.embeddings.word_embeddings.weight").astype(np.float16))
    rest, panels, start = dict[str, Any](), [], 0
    for matrix in _MATRICES:
        codes, scales = zip(*(quantized(joined(layer, matrix, "weight")) for layer in layers), strict=True)
        rest[matrix] = np.stack([scales, [joined(layer, matrix, "bias") for layer in layers]], 1)
        rest[f"{matrix}.start"], start = start, start + len(codes[0])
        panels.append(codes)
    np.save(folder / PANELS, [np.concatenate(layer) for layer in zip(*panels, strict=True)])
    places = tensor("bert.embeddings.position_embeddings.weight")[:LONGEST]
    rest |= {
        "places": places + tensor("bert.embeddings.token_type_embeddings.weight")[0],
        "embedded.norm": norm("bert.embeddings.LayerNorm"),
        **{
            f"{matrix}.norm": [norm(f"{layer}.{name}") for layer in layers] for matrix, name in _NORMS.items()
        },
        **{f"head.{part}": tensor(f"classifier.{part}") for part in ("weight", "bias")},
    }
    np.savez(folder / REST, **rest)


if __name__ == "__main__":
    convert(Path(sys.argv[1]))
