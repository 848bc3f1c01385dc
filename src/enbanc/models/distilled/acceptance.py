"""How often a drafter guesses what the blend wrote, when it is asked as a coordinator asks it."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import ASK, Batch
from enbanc.decoding.codes import UNIT, entry_mass, entry_token, fixed
from enbanc.decoding.noise import boost, mix, session_key
from enbanc.models.base import Model
from enbanc.models.distilled.lessons import TEMPERATURE, Lesson

_GUESSES = 4


class Acceptance(NamedTuple):
    first: float
    """The share of tokens that were the drafter's first guess."""
    four: float
    """The share that were among its best four."""


def acceptance(drafter: Model, lessons: Sequence[Lesson]) -> Acceptance:
    ranks = np.array([rank for lesson in lessons for rank in _ranks(drafter, lesson)])
    return Acceptance(float(np.mean(ranks == 0)), float(np.mean(ranks < _GUESSES)))


def _ranks(drafter: Model, lesson: Lesson) -> list[int]:
    """For each token of the output, how many guesses came before it."""
    start, key, heat = len(lesson.prompt), session_key(lesson.seed), fixed(TEMPERATURE)
    asks = np.zeros(len(lesson.output), ASK)
    asks["trunk_size"] = asks["branch"] = start
    asks["branch_size"] = np.arange(len(asks))
    asks["k"], asks["top_p"], asks["key"], asks["heat"] = _GUESSES, UNIT, key, heat
    lists = drafter.score(Batch(np.array(lesson.prompt + lesson.output, np.int32), asks))
    drafter.forget(0)
    ranks = []
    for at, token in enumerate(lesson.output):
        scores = {
            entry_token(entry): entry_mass(entry) * boost(mix(key, start + at), entry_token(entry), heat)
            for entry in lists.entries[lists.ends[at] : lists.ends[at + 1]]
        }
        guesses = sorted(scores, key=scores.__getitem__, reverse=True)
        ranks.append(guesses.index(token) if token in guesses else _GUESSES)
    return ranks
