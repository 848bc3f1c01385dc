"""Rule 2 in the engine equals the reference: through drafts, follow-ups, caps, resumes and audits."""

import random
from collections import Counter

import numpy as np
import pytest

from enbanc.domain.settings import Reconstruction, Settings
from enbanc.lab.study.panel import standin_panel
from enbanc.models.standins import standin_tokenizer
from tests.engine.rig import MadeUp, Rig
from tests.engine.test_exact import SHAPES, Fixed, Hostile

PROMPT = [1, 7, 3, 3]
PENALTIES = [(0.3, 0), (0, 1), (2, 2), (0.001, 0), (1, -2), (-0.2, 0), (-2, -2), (-0.1, 1.5)]


def penalised(choose, **settings):
    frequency, presence = choose.choice(PENALTIES)
    return Settings(
        seed=choose.getrandbits(53),
        frequency_penalty=frequency,
        presence_penalty=presence,
        rule=2,
        **settings,
    )


def hostile_case(choose):
    size = choose.choice([300, 5000])
    models = [Hostile(firm, choose.choice(SHAPES), size) for firm in range(choose.randint(1, 4))]
    settings = penalised(
        choose,
        max_tokens=30,
        k=choose.choice([1, 4, 64]),
        temperature=choose.choice([0, 1e-4, 0.3, 1, 2]),
        top_p=choose.choice([1, 1, 0.5]),
        reconstruction=choose.choice([Reconstruction.EXACT, *Reconstruction]),
    )
    return models, [choose.choice([1e-9, 1, 1, 3, 1000]) for _ in models], settings, size


@pytest.mark.parametrize("group", range(4))
def test_a_session_its_resumption_and_its_audit_equal_the_reference(group):
    counters = Counter()
    for case in range(group, 100, 4):
        choose = random.Random(case)
        models, weights, settings, size = hostile_case(choose)
        rig = Rig(weights, models=models, servers=choose.choice([1, 2]), drafter=models[0], max_entries=size)
        expected, done = rig.expected(PROMPT, settings), choose.randrange(1, settings.max_tokens)
        rig.engine.open("new", PROMPT, 0, settings, 0)
        rig.engine.open("audit", PROMPT, 0, settings, 0, audit=True)
        rig.engine.open("resumed", PROMPT + expected[:done], done, settings, 0)
        rig.written["resumed"] = expected[:done]
        rig.run(case, steps=choose.randrange(30))
        rig.restart(choose.randrange(len(rig.scorers)), size)
        rig.run(case)
        assert not rig.halted, (case, settings)
        assert dict(rig.written) == dict.fromkeys(["new", "audit", "resumed"], expected), (case, settings)
        counters.update({name: rig.engine.counters[name] for name in ("follow_ups", "accepted")})
    assert min(counters.values()) > 50


@pytest.mark.parametrize("reconstruction", [Reconstruction.RENORMALIZE, Reconstruction.UNIFORM])
def test_a_plain_k_above_the_cap_gives_the_same_text(reconstruction):
    for case in range(20):
        choose = random.Random(case)
        shapes = ["tied", *choose.choices(["tied", "steep", "disjoint", "one-hot"], k=2)]
        models = [Hostile(firm, shape) for firm, shape in enumerate(shapes)]
        k, temperature = choose.choice([129, 200, 300]), choose.choice([0.5, 1, 2])
        settings = penalised(
            choose, max_tokens=20, reconstruction=reconstruction, k=k, temperature=temperature
        )
        rig = Rig(models=models, drafter=models[0], max_entries=128)
        rig.engine.open("s", PROMPT, 0, settings, 0)
        rig.run(case)
        assert rig.written["s"] == rig.expected(PROMPT, settings), (case, settings)


def test_firms_rank_under_the_penalty_so_short_lists_still_prove():
    """After 50 tokens, none of the firms' own 32 favourites can win."""
    row = np.concatenate(([0, 0], 0.97 ** np.arange(298)))
    rig = Rig((1, 1), models=[Fixed(row), Fixed(row**1.001)], max_entries=8)
    rig.engine.open(
        "s", PROMPT, 0, Settings(seed=1, temperature=0, presence_penalty=2, rule=2, max_tokens=60), 0
    )
    rig.run()
    assert (rig.written["s"], rig.engine.counters["follow_ups"]) == (list(range(2, 62)), 0)


def test_a_drafter_that_is_the_only_firm_is_always_right():
    model = MadeUp(0)
    rig = Rig((1,), models=[model], drafter=model)
    settings = Settings(seed=1, frequency_penalty=2, presence_penalty=2, rule=2, max_tokens=200)
    rig.engine.open("s", PROMPT, 0, settings, 0)
    rig.run()
    assert rig.written["s"] == rig.expected(PROMPT, settings)
    assert rig.engine.counters["accepted"] == rig.engine.counters["drafted"] > 100


def test_the_stand_ins_sparse_search_finds_every_penalised_and_rewarded_token():
    models, prompt, choose = (
        standin_panel(3).models,
        standin_tokenizer().encode("The Licensee shall"),
        random.Random(0),
    )
    rig = Rig(models=models, drafter=models[0], max_entries=128)
    sessions = {
        str(case): penalised(
            choose,
            max_tokens=80,
            temperature=choose.choice([0, 0.7, 0.7, 1.5]),
            top_p=choose.choice([1, 1, 0.9]),
        )
        for case in range(24)
    }
    sessions["plain"] = Settings(seed=1, max_tokens=80)
    for name, settings in sessions.items():
        rig.engine.open(name, prompt, 0, settings, 0)
    rig.run()
    assert dict(rig.written) == {name: rig.expected(prompt, settings) for name, settings in sessions.items()}
