"""A second drafter saves rounds if it is better than the first, and otherwise changes nothing."""

import functools

import pytest

from enbanc.coordinator.policy import planner
from enbanc.domain.settings import Settings
from enbanc.drafter.messages import Cost
from enbanc.tuning import Tuning
from enbanc.wire.reuse import handle_of
from tests.drafter.rig import COST, Ahead, Process, Watched
from tests.engine.rig import MadeUp
from tests.engine.test_policy_limits import OutOfRange, Overrunning, Raising

PROMPT, SETTINGS = [1, 7, 9], Settings(seed=1, max_tokens=200)


@pytest.fixture(autouse=True)
def busy_firms(monkeypatch):
    monkeypatch.setattr(planner, "LEAST_BAR", 0.3)


class Checked(Ahead):
    """In a round the second drafter runs three passes, unless it is frozen, and the first nine."""

    def __init__(self, model, cost=COST, frozen=False):
        super().__init__(MadeUp(9), tuning=Tuning(longest_match=0))
        self.frozen = frozen or model is None
        if model:
            self.second = Process(model, cost)
            self.engine.use_second_drafter(self.second.remote)

    def step(self):
        for _ in range(3):
            super().step()
            if not self.frozen:
                self.second.draft()


def write(rig):
    rig.engine.open("s", PROMPT, 0, SETTINGS, 0)
    rounds = rig.rounds()
    assert rig.written["s"] == rig.expected(PROMPT, SETTINGS)
    return rounds, rig.engine.counters["lists"]


@functools.cache
def unchecked():
    return write(Checked(None))


def test_a_better_one_checks_whole_paths_in_a_pass_and_spares_the_firms():
    rounds, lists = write(Checked(model := Watched()))
    assert rounds < 0.8 * unchecked()[0] and lists < unchecked()[1]
    assert any({prefix[:-1], prefix[:-2]} <= set(asked) for asked in model.passes for prefix in asked)


@pytest.mark.parametrize("model", [MadeUp(5, 30), OutOfRange(0), Overrunning(0), Raising(0)])
def test_garbage_gets_no_say(model):
    assert write(rig := Checked(model)) == unchecked()
    assert rig.engine.counters["second_drafter_positions"] > 0 == rig.engine.counters["second_drafted"]


def test_nothing_waits_for_a_frozen_one():
    assert write(Checked(Watched(), frozen=True)) == unchecked()


def test_it_also_checks_a_drafter_that_is_called_in_line():
    rig = Checked(Watched())
    rig.engine.use_drafter(MadeUp(9))
    write(rig)
    assert rig.engine.counters["second_drafted"] > 0


def test_it_is_not_told_of_a_text_that_is_too_long_to_pay():
    rig = Checked(model := Watched(), Cost(pass_s=1, token_s=Tuning().second_reading_s / 50))
    for name, prompt in ("short", [1] * 45), ("long", [1] * 55):
        rig.engine.open(name, prompt, 0, Settings(seed=1, max_tokens=30), 0)
    rig.rounds()
    asked = [prefix for prefixes in model.passes for prefix in prefixes]
    assert {prefix[0] for prefix in asked} == {handle_of("short")}
    assert max(map(len, asked)) > 65


def test_neither_drafter_keeps_the_others_guesses_about_a_session_that_has_ended():
    rig = Checked(model := Watched())
    rig.engine.open("other", [1, 3], 0, Settings(seed=2, max_tokens=300), 0)
    rig.engine.open("s", PROMPT, 0, SETTINGS, 0)
    rig.rounds(most=25)
    assert rig.engine.counters["second_drafted"]
    rig.engine.close("s")
    rig.rounds(most=3)
    assert model.forgotten == [handle_of("s")]
    for process in rig, rig.second:
        assert set(process.drafter._memory.prefixes.handles) == {0, handle_of("other")}
