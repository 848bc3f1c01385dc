"""The study's instruments, on rows whose answers are known, and a seeded share of the million."""

import subprocess
import sys

import numpy as np
import pytest

from enbanc.decoding.rule import Rule
from enbanc.domain.roster import Member, Roster, Vocabulary
from enbanc.domain.settings import Reconstruction, Settings
from enbanc.lab.study import compression, disclosure, exactness, skew
from enbanc.lab.study.hearing import hear
from enbanc.lab.study.panel import Ensemble, run_all
from enbanc.lab.study.report import disclosure_report, exactness_report
from enbanc.models.base import Model

EXACT, RENORMALIZE, UNIFORM = Reconstruction


class Fixed(Model):
    vocabulary, context = Vocabulary("fixed", 5, eos=1, banned=(0,)), 10

    def __init__(self, *eighths):
        self.fingerprint, self.row = str(eighths), np.array([0, *eighths], np.float32) / 8

    def probabilities(self, handle, prefix):
        return self.row


def read(reconstruction, token=1, temperature=1.0):
    """At K = 1, where the full blend is (5, 7, 3, 1) / 16."""
    models = [Fixed(4, 2, 0, 2), Fixed(2, 4, 2, 0)]
    members = Member("a", 1, models[0].fingerprint), Member("b", 3, models[1].fingerprint)
    panel = Ensemble(Roster(members, Fixed.vocabulary, 10), models, Fixed(2, 2, 2, 2))
    rule = Rule.of(Settings(seed=0, k=1, temperature=temperature, reconstruction=reconstruction), 5)
    return skew.Gauge(panel).measure(0, np.zeros(1, np.int32), token, rule)


@pytest.mark.parametrize(
    ("reconstruction", "dropped", "distance", "ratio_test", "excess"),
    [
        (EXACT, 0, 0, 3 / 4, (0, 0, 0)),
        (RENORMALIZE, 1 / 2, 5 / 16, 1 / 2, (0, -3 / 8, -1 / 16)),  # blends to (1, 3, 0, 0) / 4
        (UNIFORM, 1 / 2, 5 / 48, 5 / 6, (-2 / 3, -1 / 8, -1 / 48)),  # blends to (3, 5, 2, 2) / 12
    ],
)
def test_the_gauge_agrees_with_arithmetic(reconstruction, dropped, distance, ratio_test, excess):
    effects, measured = read(reconstruction)
    assert (effects.dropped, effects.skew, effects.ratio_test) == pytest.approx(
        (dropped, distance, ratio_test)
    )
    assert measured == pytest.approx(excess, abs=1e-9)


def test_the_gauge_tempers_both_blends():
    assert read(RENORMALIZE, temperature=0.5)[0].skew == pytest.approx(9 / 10 - 49 / 84)
    greedy = [read(RENORMALIZE, token, temperature=0)[0] for token in (1, 2)]
    assert [(each.skew, each.changed, each.accept_if_equal) for each in greedy] == [(0, 1, 1), (0, 0, 0)]


def test_a_wrong_reconstruction_breaks_a_bound(monkeypatch):
    tally = skew.tally
    monkeypatch.setattr(skew, "tally", lambda *given: tally(*given[:3], skew.EXACT, *given[4:]))
    assert read(RENORMALIZE)[1].firm > skew.ROUNDING


def test_the_bounds_hold_on_the_standins():
    exact, renormalize, uniform = map(compression.measure, compression.plan([8], [1], 3, 4, 50, seed=0))
    assert exact.holds and renormalize.holds and uniform.holds
    assert exact.effects.changed == 0 < renormalize.effects.changed
    assert renormalize.effects.skew <= renormalize.effects.dropped
    assert uniform.effects.junk > max(exact.effects.junk, renormalize.effects.junk)
    assert exact.follow_ups > 0 == renormalize.follow_ups


@pytest.mark.parametrize(
    ("tokens", "processes"), [(1440, 1), pytest.param(24_000, 6, marks=pytest.mark.heavy)]
)
def test_exact_equals_the_reference_on_the_standins(tokens, processes):
    trials = exactness.plan(tokens, firms=24, full_lists=0, seed=1)
    trials = [trial._replace(full_lists=0.1 * (at % 7 == 0)) for at, trial in enumerate(trials)]
    found = list(run_all(exactness.compare, trials, processes))
    assert [fault for each in found for fault in each.faults] == []
    assert exactness.distinct_prefixes(found) >= tokens
    assert all(sum(each.counts[name] for each in found) > 50 for name in ("follow_ups", "full_lists"))


@pytest.mark.parametrize(("cap", "fails"), [(128, False), (2, True)])
def test_the_default_cap_fails_no_session_and_a_tiny_one_is_reported(cap, fails):
    outcome = disclosure.attempt(disclosure.Trial("t", 24, cap, False, 0.85, 1.0, 40, 100))
    assert (outcome.counts["failed"] > 0, outcome.counts["tokens"] < 4000) == (fails, fails)
    assert outcome.counts["once"] > 0
    assert disclosure_report([outcome]).endswith("| 0 |") != fails


def test_a_wrong_token_is_reported(monkeypatch):
    def misheard(*given):
        hearing = hear(*given)
        hearing.outputs[0][3] += 1
        return hearing

    monkeypatch.setattr(exactness, "hear", misheard)
    found = exactness.compare(exactness.Trial("t", 3, False, 4, 1.0, 2, 10, full_lists=0.5))
    assert ["token 3 differs" in fault for fault in found.faults] == [True, True]
    assert exactness.distinct_prefixes([found, found]) == 20
    assert exactness_report([found]).splitlines()[-3].endswith("| 10 | 2 |")


def test_the_command_prints_its_tables_and_draws_its_plots(tmp_path):
    flags = "--firms 3 --prompts 2 --tokens 10 --k 4 --k 32000 --temperature 0 --processes 2"
    command = [sys.executable, "-m", "enbanc", "study", *flags.split(), "--plots", str(tmp_path / "plots")]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    assert "| `uniform` | 32000 | 0.0% | 0.0% | 0.0% |" in done.stdout
    assert sorted(path.name for path in (tmp_path / "plots").iterdir()) == ["fidelity.png", "speed.png"]
