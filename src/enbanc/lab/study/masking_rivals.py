"""Other ways to make the name model cheap: `python -m enbanc.lab.study.masking_rivals OPTION FILE...`.

Each patches detection in this process, and is scored as in masking.py. None is better than what we have.
"""

import asyncio
import sys
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from huggingface_hub import hf_hub_download
from safetensors.numpy import load_file

from enbanc.gateway.masking.searchers import Searchers
from enbanc.lab.study.masking import read, score
from enbanc.masking.detect import encoder, excerpts, finding, names, reading, recogniser
from enbanc.masking.detect.linear import quantized

_DISTILLED = {
    "attend": ["attention.q_lin", "attention.k_lin", "attention.v_lin"],
    "attended": ["attention.out_lin"],
    "widen": ["ffn.lin1"],
    "narrow": ["ffn.lin2"],
}


def first_layers(model: Any, count: int) -> None:
    model._encoder._panels = model._encoder._panels[:count]


def distilled(model: Any) -> None:
    """DistilBERT has the same vocabulary and shapes, and half of the layers."""
    tensors, rest = (
        load_file(hf_hub_download("dslim/distilbert-NER", "model.safetensors")),
        model._encoder._rest,
    )
    layers, panels = [f"distilbert.transformer.layer.{number}" for number in range(6)], []

    def joined(layer: str, parts: Sequence[str], kind: str) -> Any:
        return np.concatenate([tensors[f"{layer}.{part}.{kind}"] for part in parts])

    def norm(name: str) -> Any:
        return np.array([tensors[f"{name}.weight"], tensors[f"{name}.bias"]])

    for matrix, parts in _DISTILLED.items():
        codes, scales = zip(*(quantized(joined(layer, parts, "weight")) for layer in layers), strict=True)
        rest[matrix] = np.stack([scales, [joined(layer, parts, "bias") for layer in layers]], 1)
        panels.append(codes)
    model._encoder._panels = np.array([np.concatenate(layer) for layer in zip(*panels, strict=True)])
    model._encoder._words = tensors["distilbert.embeddings.word_embeddings.weight"]
    rest["places"] = tensors["distilbert.embeddings.position_embeddings.weight"][: encoder.LONGEST]
    rest["embedded.norm"] = norm("distilbert.embeddings.LayerNorm")
    rest["attended.norm"] = [norm(f"{layer}.sa_layer_norm") for layer in layers]
    rest["narrow.norm"] = [norm(f"{layer}.output_layer_norm") for layer in layers]
    for part in "weight", "bias":
        rest[f"head.{part}"] = tensors[f"classifier.{part}"][[0, 7, 8, 1, 2, 3, 4, 5, 6]]


def joined_excerpts(model: Any) -> None:
    """A passage's excerpts share one run, and so its two marks."""
    guess, together = model.guess, reading.readings

    def joining(words: Sequence[str], apart: Sequence[range]) -> Any:
        runs: list[list[int]] = []
        for each in apart:
            if runs and len(runs[-1]) + len(each) <= 60:
                runs[-1] += each
            else:
                runs.append(list(each))
        return guess(words, runs)

    model.guess = joining
    vars(finding)["readings"] = lambda passages, _: [together([each], model)[0] for each in passages]


def second_look(model: Any) -> None:
    """Two words of context, and then twelve for an ordinary word that the model is unsure of."""
    guess, excerpts._CONTEXT = model.guess, 2

    def twice(words: Sequence[str], narrow: Sequence[range]) -> Any:
        first, wide = guess(words, narrow), list[range]()
        for at, word in enumerate(words):
            if 0.03 < first[at].chance < 0.98 and word[0].isupper() and model.is_ordinary(word):
                start = wide.pop().start if wide and at - 12 <= wide[-1].stop else max(at - 12, 0)
                wide.append(range(start, min(at + 13, len(words))))
        return list(map(max, first, guess(words, wide)))

    together, model.guess = reading.readings, twice
    vars(finding)["readings"] = lambda passages, _: [together([each], model)[0] for each in passages]


OPTIONS: dict[str, Callable[[Any], object]] = {
    "chosen": lambda _: None,
    "no-party-rule": lambda _: vars(names).update(_stands_as_a_party=lambda *_: False),
    "whole": lambda _: vars(reading).update(excerpts=lambda tokens, *_: [range(len(tokens))] * bool(tokens)),
    "context-2": lambda _: vars(excerpts).update(_CONTEXT=2),
    "context-3": lambda _: vars(excerpts).update(_CONTEXT=3),
    "layers-10": lambda model: first_layers(model, 10),
    "layers-8": lambda model: first_layers(model, 8),
    "distilled": distilled,
    "joined": joined_excerpts,
    "second-look": second_look,
}


def use(option: str) -> None:
    model = recogniser.load()
    OPTIONS[option](model)

    async def here(_: Searchers, asker: object, work: Callable[..., object], given: object) -> object:
        return work(given, model)

    Searchers.run = here  # type: ignore[method-assign,assignment]


if __name__ == "__main__":
    use(sys.argv[1])
    for name in sys.argv[2:]:
        print(name, asyncio.run(score(read(Path(name)))))
