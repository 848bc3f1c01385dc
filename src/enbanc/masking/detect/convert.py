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

from enbanc.decoding.arrays import F32, U8
from enbanc.masking.detect.encoder import LONGEST, PANELS, REST, WORDS
from enbanc.masking.detect.recogniser import MODEL, REVISION, TOKENIZER
from enbanc.models.hf.integer import BLOCK
from enbanc.models.hf.packing import Packer

_LAYERS = 12
_MATRICES = {
    "attend": ["attention.self.query", "attention.self.key", "attention.self.value"],
    "attended": ["attention.output.dense"],
    "widen": ["intermediate.dense"],
    "narrow": ["output.dense"],
}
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
    panels = [np.concatenate([_packed(joined(x, matrix, "weight")) for matrix in _MATRICES]) for x in layers]
    np.save(folder / PANELS, panels)
    places = tensor("bert.embeddings.position_embeddings.weight")[:LONGEST]
    rest: dict[str, Any] = {
        "places": places + tensor("bert.embeddings.token_type_embeddings.weight")[0],
        "embedded.norm": norm("bert.embeddings.LayerNorm"),
        **{f"{matrix}.bias": [joined(layer, matrix, "bias") for layer in layers] for matrix in _MATRICES},
        **{
            f"{matrix}.norm": [norm(f"{layer}.{name}") for layer in layers] for matrix, name in _NORMS.items()
        },
        **{f"head.{part}": tensor(f"classifier.{part}") for part in ("weight", "bias")},
    }
    np.savez(folder / REST, **rest)


def _packed(weight: F32) -> U8:
    """Each block's scale is rounded up to a bfloat16, so that its largest weight still fits."""
    blocks = weight.T.reshape(-1, BLOCK, len(weight))
    scales = ((np.abs(blocks).max(1) / 127).view(np.uint32) + 0x10000 & 0xFFFF0000).view(np.float32)
    codes = (np.rint(blocks / scales[:, None]) + 128).astype(np.uint8).reshape(-1, len(weight))
    panels = Packer().integers(codes.shape, 8, lambda piece: (codes[piece], scales[piece]))
    return panels.lines.ravel().view(np.uint8).copy()


if __name__ == "__main__":
    convert(Path(sys.argv[1]))
