"""Compares `exact`, as the engine proves it from short lists, with the reference on whole rows."""

import itertools
import math
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from enbanc import reference
from enbanc.domain.settings import Reconstruction, Settings
from enbanc.lab.study.hearing import hear
from enbanc.lab.study.panel import Ensemble, Prompted, openings, standin_panel

KS = 1, 4, 8, 64
TEMPERATURES = 0.0, 0.5, 0.8, 1.0, 1.5, 2.0

_SESSIONS, _LONGEST = 25, 200
_LATENESS = 0.1
_GRAM = 8


class Trial(NamedTuple):
    """A batch of sessions. No two trials share prompts or seeds."""

    name: str
    firms: int
    uneven: bool
    k: int
    temperature: float
    sessions: int
    max_tokens: int
    full_lists: float
    """The share of the sessions to repeat under `renormalize` with K the whole vocabulary."""


class Comparison(NamedTuple):
    trial: Trial
    counts: Counter[str]
    prefixes: list[int]
    """A hash of the whole text before each token."""
    faults: list[str]


def plan(tokens: int, firms: int, full_lists: float, seed: int) -> list[Trial]:
    """At least `tokens` tokens, spread evenly over every weighting, K and temperature."""
    cells = list(itertools.product((False, True), KS, TEMPERATURES))
    each = math.ceil(tokens / len(cells))
    length = min(each, _LONGEST)
    sessions = math.ceil(each / length)
    return [
        Trial(f"{seed} {first} {cell}", firms, *cell, min(_SESSIONS, sessions - first), length, full_lists)
        for first in range(0, sessions, _SESSIONS)
        for cell in cells
    ]


def compare(trial: Trial) -> Comparison:
    panel = standin_panel(trial.firms, trial.uneven)
    common = Settings(
        seed=0,
        max_tokens=trial.max_tokens,
        temperature=trial.temperature,
        k=trial.k,
        reconstruction=Reconstruction.EXACT,
    )
    sessions = [
        Prompted(prompt, msgspec.structs.replace(common, seed=seed))
        for prompt, seed in openings(trial.sessions, trial.name)
    ]
    hearing = hear(panel, sessions, _LATENESS)
    found = Comparison(trial, Counter(follow_ups=hearing.counters["follow_ups"]), [], [])
    for number, (session, output) in enumerate(zip(sessions, hearing.outputs, strict=True)):
        _check(found, "whole_rows", panel, session, output)
        if number < trial.full_lists * trial.sessions:
            plain = msgspec.structs.replace(
                session.settings, reconstruction=Reconstruction.RENORMALIZE, k=panel.roster.vocabulary.size
            )
            _check(found, "full_lists", panel, Prompted(session.prompt, plain), output)
        text = itertools.accumulate(session.prompt + output[:-1], lambda before, token: hash((before, token)))
        found.prefixes.extend(itertools.islice(text, len(session.prompt) - 1, None))
        found.counts["looped"] += looped(output)
    return found


def distinct_prefixes(comparisons: Iterable[Comparison]) -> int:
    return len(np.unique(np.concatenate([found.prefixes for found in comparisons])))


def _check(found: Comparison, against: str, panel: Ensemble, session: Prompted, output: list[int]) -> None:
    expected = reference.tokens(panel.models, panel.roster, session.prompt, session.settings)
    wrong = [at for at, (got, due) in enumerate(itertools.zip_longest(output, expected)) if got != due]
    found.counts.update({against: len(output), "wrong": len(wrong)})
    if wrong:
        found.faults.append(f"trial {found.trial.name}: token {wrong[0]} differs under {session.settings}")


def looped(output: Sequence[int]) -> int:
    """How many tokens end an 8-gram that the output already had."""
    grams = [tuple(output[at : at + _GRAM]) for at in range(len(output) - _GRAM + 1)]
    return len(grams) - len(set(grams))
