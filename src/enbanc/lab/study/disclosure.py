"""Whether `exact` can prove every token from what firms disclose at a given cap."""

import itertools
import math
from collections import Counter
from typing import NamedTuple

from enbanc.domain.settings import Settings
from enbanc.lab.study.exactness import looped
from enbanc.lab.study.hearing import hear
from enbanc.lab.study.panel import Prompted, openings, standin_panel

TEMPERATURES = 0.0, 0.2, 0.4, 0.7, 0.85, 1.0, 1.5, 2.0
TOP_PS = {0.5: 0.03, 0.9: 0.03, 0.99: 0.03, 1.0: 0.91}
"""Each one's share of the tokens. The default leaves the longest tails, and takes the least time."""

_LENGTHS = 50, 250, 2700
"""Short sessions end before greedy text loops, and long ones reach the flatter rows of long prefixes."""
_BATCH = 54_000
_UNEVEN_ONE_IN = 5


class Trial(NamedTuple):
    """A batch of sessions. No two trials share prompts or seeds."""

    name: str
    firms: int
    max_entries: int
    uneven: bool
    temperature: float
    top_p: float
    sessions: int
    max_tokens: int


class Outcome(NamedTuple):
    trial: Trial
    counts: Counter[str]


def plan(tokens: int, firms: int, max_entries: int, seed: int) -> list[Trial]:
    """At least `tokens` tokens, spread evenly over the temperatures."""
    trials: list[Trial] = []
    for (top_p, share), temperature in itertools.product(TOP_PS.items(), TEMPERATURES):
        total = math.ceil(tokens * share / len(TEMPERATURES))
        for first in range(0, total, _BATCH):
            size, number = min(total - first, _BATCH), len(trials)
            length, uneven = min(_LENGTHS[number % len(_LENGTHS)], size), number % _UNEVEN_ONE_IN == 0
            shape = math.ceil(size / length), length
            trials.append(Trial(f"{seed} {number}", firms, max_entries, uneven, temperature, top_p, *shape))
    return trials


def attempt(trial: Trial) -> Outcome:
    """There is no drafter, so nearly every position that is scored gives a token."""
    sessions = [
        Prompted(
            prompt,
            Settings(
                seed=seed, max_tokens=trial.max_tokens, temperature=trial.temperature, top_p=trial.top_p
            ),
        )
        for prompt, seed in openings(trial.sessions, trial.name)
    ]
    panel = standin_panel(trial.firms, trial.uneven)
    hearing = hear(panel, sessions, max_entries=trial.max_entries, drafts=False)
    counts = Counter(
        tokens=sum(map(len, hearing.outputs)),
        looped=sum(map(looped, hearing.outputs)),
        once=hearing.follow_ups[2],
        twice=hearing.follow_ups[3],
        more=hearing.follow_ups[4],
        failed=hearing.failed,
    )
    return Outcome(trial, counts)
