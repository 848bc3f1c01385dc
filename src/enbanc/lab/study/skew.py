"""How far a reconstruction moves one position from the full blend, and SpecFed's bounds on that."""

from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import ASK, F32, F64, I32, I64, Batch, Records
from enbanc.decoding.blend import EXACT, RENORMALIZE, SPAN, new_blend, tally
from enbanc.decoding.codes import UNIT, WHOLE
from enbanc.decoding.full import add_row, winner
from enbanc.decoding.penalties import NO_PENALTY
from enbanc.decoding.rule import Rule
from enbanc.lab.study.panel import Ensemble

ROUNDING = 2.0**-10
"""The slack of a bound: rounded to codes, a row sums to 1 only within half of this."""


class Effects(NamedTuple):
    """At one position, or their means over many."""

    dropped: float
    skew: float
    """The total variation from the full blend, both tempered."""
    changed: float
    """Whether the token written is not the full blend's under the same noise."""
    junk: float
    """Whether the untempered full blend finds the token less likely than a blind pick."""
    accept_if_equal: float
    ratio_test: float


class Excess(NamedTuple):
    """By how much each error is above its bound. A bound holds while this is at most ROUNDING."""

    firm: float
    """Of the worst firm. Under `renormalize` the bound is an equality, so a shortfall counts too."""
    blend: float
    acceptance: float


class Gauge:
    """Rebuilds and blends with the coordinator's own kernel, and compares with whole rows."""

    def __init__(self, panel: Ensemble) -> None:
        self._panel = panel
        self._blend, _ = new_blend(panel.roster)
        self._weights = self._blend.units / self._blend.units.sum()

    def measure(self, handle: int, prefix: I32, token: int, rule: Rule) -> tuple[Effects, Excess]:
        """What `rule`, which wrote `token` after `prefix`, did there."""
        units, banned = self._blend.units, self._blend.banned
        rows = [self._masses(model.probabilities(handle, prefix)) for model in self._panel.models]
        draft = self._masses(self._panel.drafter.probabilities(handle, prefix))
        full = np.zeros_like(draft)
        for row, weight in zip(rows, units, strict=True):
            full += weight * row
        true, drafted = full / (WHOLE * units.sum()), draft / WHOLE

        blend, dropped, excess = true, 0.0, Excess(0, 0, 0)
        if rule.mode != EXACT:
            entries, spans = self._lists(handle, prefix, rule)
            blend, dropped = self._rebuild(entries, spans, rule)
            tails, errors = np.transpose(
                [self._error(*firm, entries, spans, rule) for firm in enumerate(rows)]
            )
            over, error = errors - 2 * tails, np.abs(blend - true).sum()
            excess = Excess(
                firm=float((np.abs(over) if rule.mode == RENORMALIZE else over).max()),
                blend=float(error - self._weights @ errors),
                acceptance=float(abs(_overlap(drafted, blend) - _overlap(drafted, true)) - error / 2),
            )
        tempered = _tempered(blend, rule.heat)
        effects = Effects(
            dropped=dropped,
            skew=float(np.abs(tempered - _tempered(true, rule.heat)).sum() / 2),
            changed=token != winner(full, banned, rule.key, len(prefix), rule.heat, NO_PENALTY),
            junk=bool(true[token] < 1 / len(true)),
            accept_if_equal=token == winner(draft, banned, rule.key, len(prefix), rule.heat, NO_PENALTY),
            ratio_test=_overlap(_tempered(drafted, rule.heat), tempered),
        )
        return effects, excess

    def _masses(self, row: F32) -> I64:
        masses = np.zeros(len(row), np.int64)
        add_row(masses, row.copy(), 1, self._blend.banned, UNIT)
        return masses

    def _lists(self, handle: int, prefix: I32, rule: Rule) -> tuple[I64, Records]:
        asks = np.zeros(1, ASK)
        asks["handle"], asks["trunk_size"], asks["k"], asks["top_p"] = handle, len(prefix), rule.k, UNIT
        lists = [model.score(Batch(prefix, asks)) for model in self._panel.models]
        spans = np.array([(0, answer.ends[1], answer.cutoffs[0]) for answer in lists], SPAN)
        spans["start"] = np.cumsum(spans["count"]) - spans["count"]
        return np.concatenate([answer.entries[: answer.ends[1]] for answer in lists]), spans

    def _rebuild(self, entries: I64, spans: Records, rule: Rule) -> tuple[F64, float]:
        """The blend of the firms that have a list, as probabilities, and its dropped mass."""
        blend = self._blend
        count, shared, dropped = tally(blend, entries, spans, rule.mode, 0, 0, NO_PENALTY)
        whole = float(WHOLE * blend.units[spans["count"] >= 0].sum())
        rebuilt = np.full(len(blend.seat), shared / whole)
        rebuilt[blend.banned] = 0
        rebuilt[blend.tokens[:count]] = blend.sums[:count] / whole
        return rebuilt, dropped

    def _error(self, firm: int, row: I64, entries: I64, spans: Records, rule: Rule) -> tuple[float, float]:
        """The mass that a firm really left out, and the L1 error of its rebuilt row."""
        alone = spans.copy()
        alone["count"][np.arange(len(spans)) != firm] = -1
        listed = entries[spans[firm]["start"] :][: spans[firm]["count"]] >> 16
        error = np.abs(self._rebuild(entries, alone, rule)[0] - row / WHOLE).sum()
        return float((row.sum() - row[listed].sum()) / WHOLE), float(error)


def _tempered(probabilities: F64, heat: int) -> F64:
    if heat == 0:
        return np.eye(1, len(probabilities), int(probabilities.argmax())).ravel()
    powers: F64 = (probabilities / (probabilities.max() or 1)) ** (UNIT / heat)
    return powers / (float(powers.sum()) or 1)


def _overlap(first: F64, second: F64) -> float:
    """The chance that the ratio test accepts a draw from one distribution as a draw from the other."""
    return float(np.minimum(first, second).sum())
