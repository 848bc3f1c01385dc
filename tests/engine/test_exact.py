"""`exact` against the full blend, on rows made to defeat the proof."""

import zlib

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from enbanc.domain.roster import Vocabulary
from enbanc.domain.settings import Settings
from enbanc.models.base import Model
from enbanc.worker.scorer import Scorer
from tests.engine.rig import MadeUp, Rig

PROMPT = [1, 7]
SHAPES = ["flat", "tied", "one-hot", "disjoint", "hidden winner", "steep", "banned only"]


class Hostile(Model):
    context = 100

    def __init__(self, firm, shape, size=300):
        self.firm, self.shape, self.fingerprint = firm, shape, f"{shape}-{firm}"
        self.vocabulary = Vocabulary("hostile", size, eos=2, banned=(0, 1))

    def probabilities(self, handle, prefix):
        rng = np.random.default_rng([zlib.crc32(np.asarray(prefix, np.int32).tobytes()), self.firm])
        ids = np.arange(self.vocabulary.size)
        row = {
            "flat": lambda: np.ones(len(ids)),
            "tied": lambda: rng.integers(1, 4, len(ids)),
            "one-hot": lambda: ids == rng.integers(2, 6),
            "disjoint": lambda: (ids % 7 == self.firm) * rng.random(len(ids)),
            # Each firm prefers 40 tokens of its own, and all agree on a 41st.
            "hidden winner": lambda: (ids // 40 == self.firm + 1) * 3 + (ids == 299) * 2,
            "steep": lambda: np.exp(rng.normal(0, 15, len(ids))),
            "banned only": lambda: ids == 0,
        }[self.shape]()
        return (row / row.sum()).astype(np.float32)


@settings(max_examples=150, deadline=None, derandomize=True)
@given(
    firms=st.lists(
        st.tuples(st.sampled_from(SHAPES), st.sampled_from([1e-9, 1, 1, 3, 1000])), min_size=1, max_size=5
    ),
    size=st.sampled_from([300, 3000]),
    k=st.sampled_from([1, 4, 8, 64]),
    temperature=st.sampled_from([0, 1e-4, 0.3, 1, 2]),
    top_p=st.sampled_from([1, 1, 0.5]),
    servers=st.sampled_from([1, 2]),
    seed=st.integers(0, 2**53 - 1),
)
def test_exact_is_the_full_blend(firms, size, k, temperature, top_p, servers, seed):
    models = [Hostile(firm, shape, size) for firm, (shape, _) in enumerate(firms)]
    weights = [weight for _, weight in firms]
    rig = Rig(weights, models=models, servers=servers, drafter=models[0], max_entries=size)
    request = Settings(seed=seed, k=k, temperature=temperature, top_p=top_p, max_tokens=6)
    rig.engine.open("s", PROMPT, 0, request, 0)
    rig.run(seed)
    assert not rig.halted
    assert rig.written["s"] == rig.expected(PROMPT, request)


def test_a_winner_in_no_first_list_is_found():
    rig = Rig((1, 1, 1), models=[Hostile(firm, "hidden winner") for firm in range(3)])
    rig.engine.open("s", PROMPT, 0, Settings(seed=1, temperature=0, max_tokens=3), 0)
    rig.run()
    assert rig.written["s"] == [299] * 3
    assert rig.engine.counters["follow_ups"] == 3


def test_a_cap_too_low_for_a_proof_stops_the_session_without_a_guess():
    rig = Rig((1, 1, 1), models=[Hostile(firm, "hidden winner") for firm in range(3)], max_entries=20)
    rig.engine.open("s", PROMPT, 0, Settings(seed=1, temperature=0, max_tokens=3), 0)
    rig.run()
    assert ([halt.reason for halt in rig.halted], rig.decided) == (["disclosure_cap"], [])


def test_a_follow_up_that_contradicts_the_first_list_halts_the_session():
    models = [Hostile(firm, "hidden winner") for firm in range(2)]
    rig = Rig((1, 1), models=models)
    rig.engine.open("s", PROMPT, 0, Settings(seed=1, temperature=0, max_tokens=1), 0)
    rig.step()
    for link in (0, 1):
        rig.score(link)
        rig.deliver(link)
    models[1].shape = "tied"
    rig.run()
    assert (rig.halted, rig.decided) == ([("s", 1, "contradiction")], [])


def test_many_sessions_that_need_full_lists_all_end():
    rig = Rig((1, 1), models=[Hostile(firm, "flat", 3000) for firm in range(2)], max_entries=3000)
    for seed in range(40):
        rig.engine.open(str(seed), PROMPT, 0, Settings(seed=seed, temperature=0, max_tokens=2), 0)
    rig.run()
    assert list(rig.written.values()) == [[2, 2]] * 40


def test_an_audit_takes_full_lists_and_no_drafts():
    rig, request = Rig(drafter=MadeUp(9)), Settings(seed=3, max_tokens=10)
    rig.engine.open("s", PROMPT, 0, request, 0, audit=True)
    rig.run()
    assert rig.written["s"] == rig.expected(PROMPT, request)
    assert rig.engine.counters["entries"] == pytest.approx(10 * 3 * 58, abs=3)


def test_a_session_does_not_hang_when_the_more_generous_twin_dies():
    rig, settings = Rig(weights=(1, 1), servers=2), Settings(seed=1, max_tokens=40, temperature=1.0)
    rig.scorers[0], rig.max_entries = Scorer(max_entries=2, audits=True), 2
    rig.connect(0)
    rig.engine.open("s", [3, 4], 0, settings, 0)
    rig.run(links=[0, 2, 3], steps=50)
    rig.engine.detach(1)
    rig.run(links=[0, 2, 3], steps=2000)
    assert rig.engine.sessions == 0
    assert rig.written["s"] == rig.expected([3, 4], settings)[: len(rig.written["s"])]
    assert len(rig.written["s"]) == 40 or [halt.reason for halt in rig.halted] == ["disclosure_cap"]
