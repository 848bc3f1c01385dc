"""How much each session needs speed, so that all end at about the same tokens a second.

For each length at which a session may end, its end is forecast and compared with when it would end at the
speed that is aimed for. The difference, as a share of the time left to make it up, is its *lateness* at that
length.
"""

from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F32, F64, I64
from enbanc.tuning import Tuning


class Progress(NamedTuple):
    """A column each, with a row for each session."""

    age_s: F64
    waited_s: F64
    """Since its last token was decided, or since it was submitted."""
    written: I64
    front: F64
    """`written`, plus the drafts that are expected to be right."""
    voice: F64
    """Its weight in every mean, so that one user's many sessions do not set the standard for the rest."""


def needs(
    progress: Progress, lengths: F64, chances: F64, speed: float, slowdown: float, tuning: Tuning
) -> F64:
    """Each session's need, with a mean of 1.

    `lengths` and `chances` are the forecast. `speed` is the tokens a second that a session usually gets,
    which is `slowdown` times what it gets now.
    """
    weights = progress.voice / progress.voice.sum()
    left_s = np.maximum(lengths - progress.front[:, None], 0) / speed + tuning.margin_s
    total_s = progress.age_s[:, None] + left_s
    logs = np.log(lengths / total_s)
    means = (chances * logs).sum(axis=1)
    spreads = np.sqrt((chances * (logs - means[:, None]) ** 2).sum(axis=1))
    aim = tuning.aim * slowdown**tuning.rush * np.exp((means - tuning.caution * spreads) @ weights)
    lateness = np.clip((total_s - lengths / aim) / left_s, -tuning.most_early, tuning.most_late)
    need = (chances * np.exp(tuning.steepness * lateness)).sum(axis=1)
    return np.asarray(need / (need @ weights))


def bars_at(price: float, need: F64, tuning: Tuning) -> F64:
    """The least chance of a node of each session.

    Need divides the price. Below 1 it shortens the tree's depth, -log(bar), so that no bar reaches 1.
    """
    return np.where(need > 1, price / need**tuning.favour, price ** (need**tuning.depth))


def worth_of(chances: F32, need: F64, tuning: Tuning) -> F32:
    """For each node, the price at which its session's bar would be its chance."""
    worth = np.where(need > 1, chances * need**tuning.favour, chances ** (need**-tuning.depth))
    return worth.astype(np.float32)


def urgencies(progress: Progress, need: F64, tuning: Tuning) -> F64:
    """What it is worth to each session that a server which cannot serve all should serve it."""
    waited_s = progress.waited_s
    doubling_s = np.where(progress.written == 0, tuning.first_token_s, tuning.pause_s)
    impatience = 1 + waited_s * np.minimum(waited_s, tuning.overdue_s) ** 2 / doubling_s**3
    return np.asarray(need**tuning.urgency_need * impatience)
