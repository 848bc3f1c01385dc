"""For each reconstruction and K: write text with the engine, then measure at every token of it."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from enbanc.config import DEFAULT_MAX_ENTRIES
from enbanc.decoding.rule import Rule
from enbanc.domain.settings import Reconstruction, Settings
from enbanc.lab.study.hearing import hear
from enbanc.lab.study.panel import Prompted, openings, standin_panel
from enbanc.lab.study.skew import ROUNDING, Effects, Excess, Gauge

KS = 1, 4, 8, 32, 64, 320
TEMPERATURES = 0.8, 1.0


class Trial(NamedTuple):
    """Every trial of one seed continues the same prompts under the same noise."""

    reconstruction: Reconstruction
    k: int
    temperature: float
    firms: int
    prompts: int
    max_tokens: int
    seed: int


class TrialResult(NamedTuple):
    trial: Trial
    effects: Effects
    """The means over all tokens."""
    excess: Excess
    """The largest at any token."""
    tokens_per_round: float
    follow_ups: float
    """The share of tokens that needed one."""
    bytes_per_token: float

    @property
    def holds(self) -> bool:
        """Whether every bound held, and `exact` changed no token."""
        exact = self.trial.reconstruction == Reconstruction.EXACT
        return max(self.excess) <= ROUNDING and not (exact and self.effects.changed)


def plan(
    ks: Sequence[int], temperatures: Sequence[float], firms: int, prompts: int, max_tokens: int, seed: int
) -> list[Trial]:
    return [
        Trial(reconstruction, k, temperature, firms, prompts, max_tokens, seed)
        for temperature in sorted(set(temperatures))
        for reconstruction in Reconstruction
        for k in sorted(set(ks))
    ]


def measure(trial: Trial) -> TrialResult:
    panel = standin_panel(trial.firms)
    sessions = [
        Prompted(
            prompt,
            Settings(
                seed=seed,
                max_tokens=trial.max_tokens,
                temperature=trial.temperature,
                k=trial.k,
                reconstruction=trial.reconstruction,
            ),
        )
        for prompt, seed in openings(trial.prompts, str(trial.seed))
    ]
    hearing, gauge = hear(panel, sessions, max_entries=max(trial.k, DEFAULT_MAX_ENTRIES)), Gauge(panel)
    readings = []
    for handle, ((prompt, settings), output) in enumerate(zip(sessions, hearing.outputs, strict=True)):
        text, rule = np.array(prompt + output, np.int32), Rule.of(settings, panel.roster.vocabulary.size)
        readings += [gauge.measure(handle, text[:at], text[at], rule) for at in range(len(prompt), len(text))]
    effects, excesses = zip(*readings, strict=True)
    return TrialResult(
        trial,
        Effects(*np.mean(effects, axis=0).tolist()),
        Excess(*np.max(excesses, axis=0).tolist()),
        tokens_per_round=len(readings) / hearing.counters["rounds"],
        follow_ups=hearing.counters["follow_ups"] / len(readings),
        bytes_per_token=hearing.uploaded / len(readings),
    )
