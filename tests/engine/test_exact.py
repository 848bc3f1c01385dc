"""`exact` against the full blend, on rows made to defeat the proof."""

import zlib

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from enbanc.domain.roster import Vocabulary
from enbanc.domain.settings import Reconstruction, Settings
from enbanc.models.base import Model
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


class Fixed(Hostile):
    def __init__(self, row):
        super().__init__(zlib.crc32(row.tobytes()), "fixed", len(row))
        self.row = (row / row.sum()).astype(np.float32)

    def probabilities(self, handle, prefix):
        return self.row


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


def test_an_audit_takes_short_lists_and_no_drafts():
    rig, request = Rig(drafter=MadeUp(9), max_entries=16), Settings(seed=3, max_tokens=10)
    rig.engine.open("s", PROMPT, 0, request, 0, audit=True)
    rig.run()
    assert rig.written["s"] == rig.expected(PROMPT, request)
    assert rig.engine.counters["nodes"] == 10


def close_call(rivals):
    """The rivals lead on the second firm's list. Token 4 wins by what the first firm ranks last of all."""
    first, second = np.zeros((2, 300))
    first[4], first[20:], second[4], second[5 : 5 + rivals] = 0.9, 1, 1, 1.002
    return [Fixed(first), Fixed(second)]


def test_one_follow_up_names_a_rival_that_no_longer_list_would_reach():
    rig = Rig((1, 1), models=close_call(rivals=1), max_entries=8)
    rig.engine.open("s", PROMPT, 0, Settings(seed=1, temperature=0, max_tokens=1), 0)
    rig.run()
    assert (rig.written["s"], rig.engine.counters["follow_ups"]) == ([4], 1)
    assert rig.engine.counters["lists"] <= 2 * 2


@settings(max_examples=40, deadline=None, derandomize=True)
@given(
    reconstruction=st.sampled_from([Reconstruction.RENORMALIZE, Reconstruction.UNIFORM]),
    shapes=st.lists(
        st.sampled_from(["tied", "steep", "disjoint", "one-hot", "banned only"]), min_size=1, max_size=3
    ),
    k=st.sampled_from([129, 200, 299, 300]),
    temperature=st.sampled_from([0.5, 1, 2]),
    top_p=st.sampled_from([1, 1, 0.9]),
    seed=st.integers(0, 2**53 - 1),
)
def test_a_plain_k_above_the_cap_gives_the_same_text_and_dropped_mass(reconstruction, shapes, **request):
    models = [Hostile(firm, shape) for firm, shape in enumerate(["tied", *shapes])]
    request, dropped = Settings(max_tokens=8, reconstruction=reconstruction, **request), []
    for cap in 128, 300:
        rig = Rig(range(1, len(models) + 1), models=models, drafter=models[0], max_entries=cap)
        rig.engine.open("s", PROMPT, 0, request, 0)
        rig.run()
        assert rig.written["s"] == rig.expected(PROMPT, request)
        dropped.append([mass for run in rig.decided for mass in run.dropped])
    assert dropped[0] == dropped[1]


@pytest.mark.parametrize("steps", range(1, 12))
def test_a_twin_with_a_low_cap_answers_for_the_firm_once_the_generous_one_is_lost(steps):
    """Every token needs two follow-ups at the low cap, and the generous twin is lost at each stage."""
    rig = Rig((1, 1), models=close_call(rivals=5), servers=2)
    rig.restart(0, 32)
    rig.engine.open("s", PROMPT, 0, Settings(seed=1, temperature=0, max_tokens=50), 0)
    rig.run(steps=steps, links=[1, 0, 2])
    rig.run(steps=20, links=[0, 2])  # the other twin answers all that it is asked, and is outranked
    assert not rig.halted
    rig.engine.detach(1)
    rig.run(links=[0, 2], steps=1000)
    assert rig.written["s"] == [4] * 50


def test_a_low_cap_fails_no_session_while_a_generous_twin_is_connected():
    rig = Rig((1, 1, 1), models=[Hostile(firm, "hidden winner") for firm in range(3)], servers=2)
    for link in 0, 2, 4:
        rig.restart(link, 2)
    rig.engine.open("s", PROMPT, 0, Settings(seed=1, temperature=0, max_tokens=50), 0)
    rig.run(links=[0, 2, 4], steps=100)
    assert (rig.halted, rig.decided) == ([("s", 0, "server_away")], [])  # it rests while they hang
    rig.halted.clear()
    rig.engine.open("s", PROMPT, 0, Settings(seed=1, temperature=0, max_tokens=50), rig.now)
    rig.run(links=[1, 3, 5], steps=20)
    assert set(rig.written["s"]) == {299}
    rig.run(links=[0, 2, 4], steps=20)
    for link in 1, 3, 5:
        rig.engine.detach(link)
    rig.run(links=[0, 2, 4], steps=100)
    assert rig.halted == [("s", 0, "disclosure_cap")]


@pytest.mark.parametrize("back_after", range(12))
def test_nor_does_one_fail_whenever_the_generous_server_returns(back_after):
    """It may return between the capped twin's last answer and the verdict."""
    rig = Rig((1, 1), models=close_call(rivals=5), servers=2)
    rig.restart(0, 1)
    rig.engine.count_on([(0, (300, 300))])
    rig.engine.detach(1)
    rig.engine.open("s", PROMPT, 0, Settings(seed=1, temperature=0, max_tokens=1), 0)
    for _ in range(back_after):
        rig.step()
        for link in 0, 2, 3:
            rig.score(link)
            rig.deliver(link)
    rig.restart(1, 300)
    rig.run(steps=200)
    assert (rig.halted, rig.written["s"]) in (([("s", 0, "server_away")], []), ([], [4]))
    assert rig.halted or back_after < 11
