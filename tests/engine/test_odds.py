"""The chances that the planner learns are those with which its guesses come true."""

import numpy as np
import pytest

from enbanc.coordinator.policy import drafting
from enbanc.domain.settings import Reconstruction, Settings
from tests.engine.rig import MadeUp, Rig


@pytest.mark.parametrize(("spread", "least", "most"), [(0.05, 0.93, 1), (2, 0.3, 0.6)])
def test_the_chance_of_a_drafters_guess_becomes_its_rate_of_success(monkeypatch, spread, least, most):
    rig = Rig([1, 1], models=[MadeUp(0, 0.02), MadeUp(1, 0.02)], drafter=MadeUp(9, spread), answer_s=0.01)
    extend, chances = drafting.extend, []

    def watched(nodes, trunks, evidence, odds, shapes, tips, *more):
        further = extend(nodes, trunks, evidence, odds, shapes, tips, *more)
        beliefs = evidence.beliefs[tips]
        chances.extend(beliefs["chances"][beliefs["missing"] == 1, 0])
        return further

    monkeypatch.setattr(drafting, "extend", watched)
    for seed in range(20):
        rig.engine.open(str(seed), [1, 3 + seed], 0, Settings(seed=seed, max_tokens=120), 0)
    while rig.engine.sessions:
        rig.step()
        for link in range(2):
            rig.score(link)
            rig.deliver(link)
    rate = rig.engine.counters["accepted"] / rig.engine.counters["drafted"]
    assert least < rate < most
    assert np.mean(chances[len(chances) // 2 :]) == pytest.approx(rate, abs=0.04)


def test_sessions_with_lists_of_one_entry_do_not_lower_the_others_chances(monkeypatch):
    rig = Rig([1, 1], models=[MadeUp(0, 0.02), MadeUp(1, 0.02)], drafter=MadeUp(9, 0.05), answer_s=0.01)
    extend, chances = drafting.extend, []

    def watched(nodes, trunks, evidence, odds, shapes, tips, *more):
        further = extend(nodes, trunks, evidence, odds, shapes, tips, *more)
        beliefs = evidence.beliefs[tips[trunks.k[nodes.slot[tips]] > 1]]
        chances.extend(beliefs["chances"][beliefs["missing"] == 1, 0])
        return further

    monkeypatch.setattr(drafting, "extend", watched)
    for seed in range(30):
        short = {"k": 1, "reconstruction": Reconstruction.RENORMALIZE} if seed % 3 else {}
        rig.engine.open(str(seed), [1, 3 + seed], 0, Settings(seed=seed, max_tokens=120, **short), 0)
    rig.run()
    assert np.mean(chances[len(chances) // 2 :]) > 0.9
