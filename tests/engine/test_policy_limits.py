"""Neither a policy nor a drafter can change a token, or stop the engine."""

import numpy as np
import pytest
from numba.core.errors import TypingError

from enbanc.coordinator.policy import POLICIES
from enbanc.coordinator.policy.planner import Planner
from enbanc.coordinator.trees import Editor
from enbanc.decoding.arrays import Lists
from enbanc.domain.settings import Settings
from enbanc.forest.trees import Forest
from enbanc.forest.work import MAX_NODES
from enbanc.jit import kernel
from tests.engine.rig import MadeUp, Rig

PROMPT, SETTINGS = [1, 7, 9], Settings(seed=1, max_tokens=20)


def assert_writes_the_right_text(**options):
    rig = Rig(**options)
    rig.engine.open("s", PROMPT, 0, SETTINGS, 0)
    rig.run()
    assert (rig.written["s"], rig.halted) == (rig.expected(PROMPT, SETTINGS), [])


def with_slip(monkeypatch, slip):
    class Slipping(Planner):
        def plan(self, now):
            slip(self.setting.trees)
            return super().plan(now)

    monkeypatch.setitem(POLICIES, "slipping", Slipping)
    assert_writes_the_right_text(drafter=MadeUp(9), policy="slipping")


def test_a_policy_can_write_no_column(monkeypatch):
    def write(trees):
        for column in (*trees.nodes, *trees.trunks):
            with pytest.raises(ValueError, match="read-only"):
                column[0] = 33
            with pytest.raises(ValueError, match="WRITEABLE"):
                column.flags.writeable = True
        trees.slots[:] = trees.plans[:] = 33

    with_slip(monkeypatch, write)


def test_nothing_that_a_policy_is_given_holds_the_editor():
    setting = Rig(drafter=MadeUp(9)).engine._policy.setting
    for part in setting.drafts, setting.fairness:
        assert not any(isinstance(value, Editor | Forest) for value in vars(part).values())


def test_a_policys_kernels_can_write_no_column():
    def decide(nodes):
        nodes.verdict[0] = 33

    with pytest.raises(TypingError, match="readonly"):
        kernel(decide)(Rig().engine._policy.setting.trees.nodes)


def test_adding_and_dropping_at_random_changes_no_token(monkeypatch):
    rng = np.random.default_rng(0)

    def thrash(trees):
        nodes = len(trees.nodes.size)
        trees.drop(rng.integers(-2, nodes + 2, 5))
        trees.add(rng.integers(-2, nodes + 2, 30), rng.integers(-5, 70, 30))

    with_slip(monkeypatch, thrash)


class Raising(MadeUp):
    def score(self, batch):
        raise IndexError

    def forget(self, handle):
        raise KeyError


class Scribbling(MadeUp):
    def score(self, batch):
        lists = super().score(batch)
        batch.tokens[:] = 5
        return lists


class OutOfRange(MadeUp):
    def score(self, batch):
        ends, entries, cutoffs = super().score(batch)
        return Lists(ends, entries + (1000 << 16), cutoffs)


class Overrunning(MadeUp):
    def score(self, batch):
        ends, entries, cutoffs = super().score(batch)
        return Lists(ends * 10**9, entries, cutoffs)


@pytest.mark.parametrize("policy", POLICIES)
@pytest.mark.parametrize("drafter", [Raising, Scribbling, OutOfRange, Overrunning])
def test_a_broken_drafter_costs_only_its_guesses(drafter, policy):
    assert_writes_the_right_text(drafter=drafter(9), policy=policy)


def test_thousands_of_sessions_with_the_shortest_lists_cannot_outgrow_a_mirror():
    rig = Rig((1,))
    for seed in range(2500):
        rig.engine.open(str(seed), PROMPT, 0, Settings(seed=seed, k=1), 0)
    rig.step()
    assert 0 < rig.engine._drafts.shapes["quota"].sum() < MAX_NODES / 4


def test_sessions_whose_drafts_each_cost_a_whole_row_share_a_few():
    rig = Rig((1,))
    for seed in range(21):
        rig.engine.open(
            str(seed), PROMPT, 0, Settings(seed=seed, frequency_penalty=-2 * bool(seed)), 0, user=seed
        )
    rig.step()
    *dear, ordinary = np.sort(rig.engine._drafts.shapes["quota"])[-21:]
    assert 0 < sum(dear) <= 128 < ordinary
