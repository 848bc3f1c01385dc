"""Measures how hard a set of models is to draft for. Firms that agree or text that loops would flatter it."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from enbanc.models.base import Model

_GRAM = 8


class Survey(NamedTuple):
    disagreement: float
    """The mean total variation between a firm and the equal blend of all."""
    acceptance: float
    """How often the drafter picks the blend's token under the same noise."""
    repeats: float
    """The share of an output's 8-grams that it already had."""


def survey(
    firms: Sequence[Model], drafter: Model, prompts: Sequence[Sequence[int]], tokens: int, temperature: float
) -> Survey:
    """Continue each prompt by `tokens` tokens drawn from the full blend, and measure at each of them."""
    random = np.random.default_rng(0)
    distances, accepted, repeats = [], [], []
    for handle, prompt in enumerate(prompts):
        text = np.array([*prompt, *[0] * tokens], np.int32)
        for position in range(len(prompt), len(text)):
            rows = np.array([firm.probabilities(handle, text[:position]) for firm in firms])
            blend = rows.mean(axis=0)
            noise = random.standard_exponential(len(blend)) ** temperature
            text[position] = np.argmax(blend / noise)
            distances.append(np.abs(rows - blend).sum(axis=1).mean() / 2)
            accepted.append(
                np.argmax(drafter.probabilities(handle, text[:position]) / noise) == text[position]
            )
        grams = np.lib.stride_tricks.sliding_window_view(text[len(prompt) :], _GRAM)
        repeats.append(1 - len(np.unique(grams, axis=0)) / len(grams))
    return Survey(float(np.mean(distances)), float(np.mean(accepted)), float(np.mean(repeats)))
