"""A study's results as Markdown."""

import itertools
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import TypeVar

import numpy as np

from enbanc.domain.settings import Reconstruction
from enbanc.lab.study import disclosure
from enbanc.lab.study.compression import TrialResult
from enbanc.lab.study.exactness import Comparison, Trial, distinct_prefixes
from enbanc.lab.study.skew import ROUNDING

_Trial = TypeVar("_Trial")

_COLUMNS: dict[str, Callable[[TrialResult], str]] = {
    "Reconstruction": lambda found: f"`{found.trial.reconstruction}`",
    "K": lambda found: str(found.trial.k),
    "Dropped": lambda found: f"{found.effects.dropped:.1%}",
    "Skew": lambda found: f"{found.effects.skew:.1%}",
    "Changed": lambda found: f"{found.effects.changed:.1%}",
    "Junk": lambda found: f"{found.effects.junk:.1%}",
    "Accept if equal": lambda found: f"{found.effects.accept_if_equal:.1%}",
    "Ratio test": lambda found: f"{found.effects.ratio_test:.1%}",
    "Tokens a round": lambda found: f"{found.tokens_per_round:.2f}",
    "Follow-ups": lambda found: f"{found.follow_ups:.2%}",
    "Bytes a token": lambda found: f"{found.bytes_per_token:,.0f}",
}
_GROUPS: list[Callable[[Trial | disclosure.Trial], str]] = [
    lambda trial: f"Temperature {trial.temperature:g}",
    lambda trial: "Uneven weights" if trial.uneven else "Equal weights",
    lambda trial: "All",
]


def _table(head: Iterable[str], rows: Iterable[Iterable[str]]) -> str:
    names = list(head)
    return "\n".join(f"| {' | '.join(row)} |" for row in (names, ["---"] * len(names), *rows))


def _totals(
    results: Sequence[tuple[_Trial, Counter[str]]],
    labels: Sequence[Callable[[_Trial], str]],
    columns: Mapping[str, str],
) -> str:
    """A row of sums for each label that the trials are given."""
    groups: dict[str, Counter[str]] = {}
    for label in labels:
        for trial, counts in results:
            groups.setdefault(label(trial), Counter()).update(counts)
    rows = ([name, *(f"{counts[key]:,}" for key in columns.values())] for name, counts in groups.items())
    return _table(["Sessions", *columns], rows)


def compression_report(findings: Sequence[TrialResult]) -> str:
    parts = []
    for temperature, group in itertools.groupby(findings, lambda found: found.trial.temperature):
        rows = ([show(found) for show in _COLUMNS.values()] for found in group)
        parts += [f"Temperature {temperature:g}:", _table(_COLUMNS, rows)]
    worst = []
    for plain in Reconstruction.RENORMALIZE, Reconstruction.UNIFORM:
        excesses = [found.excess for found in findings if found.trial.reconstruction == plain]
        worst.append([f"`{plain}`", *(f"{excess:.1e}" for excess in np.max(excesses, axis=0))])
    parts += [
        f"The largest excess over each bound, of which rounding may cause {ROUNDING:.1e}:",
        _table(["Reconstruction", "Firm", "Blend", "Acceptance"], worst),
    ]
    return "\n\n".join(parts)


def exactness_report(comparisons: Sequence[Comparison]) -> str:
    columns = {
        "Tokens": "whole_rows",
        "Looped": "looped",
        "Followed up": "follow_ups",
        "Also on full lists": "full_lists",
        "Different": "wrong",
    }
    results = [(found.trial, found.counts) for found in comparisons]
    table = _totals(results, [lambda trial: f"K = {trial.k}", *_GROUPS], columns)
    return f"{table}\n\n{distinct_prefixes(comparisons):,} distinct prefixes"


def disclosure_report(outcomes: Sequence[disclosure.Outcome]) -> str:
    columns = {
        "Tokens": "tokens",
        "Looped": "looped",
        "Followed up": "once",
        "Twice": "twice",
        "More often": "more",
        "Failed": "failed",
    }
    return _totals(outcomes, [lambda trial: f"top_p {trial.top_p:g}", *_GROUPS], columns)
