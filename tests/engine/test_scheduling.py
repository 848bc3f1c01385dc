"""What the scheduler asks of the firms, and when."""

import numpy as np
import pytest

from enbanc.coordinator.engine.budget import LOAD_POWER, Budget
from enbanc.coordinator.engine.clock import Clock
from enbanc.coordinator.engine.drafting import MAX_AHEAD
from enbanc.coordinator.engine.odds import discount
from enbanc.coordinator.engine.sources import Source
from enbanc.coordinator.trees import PLAN
from enbanc.decoding.blend import new_blend
from enbanc.domain.settings import Settings
from enbanc.wire.forest import SLOT
from enbanc.wire.work import Work
from enbanc.worker.gathering import LINGER_S, Gathering
from enbanc.worker.meter import Meter
from tests.engine.rig import STEP_S, MadeUp, Rig

PROMPT = [1, 7, 9]


def agreeing_firms(count):
    return [MadeUp(firm, spread=0.02) for firm in range(count)]


def test_a_stalled_firm_catches_up_in_one_pass_over_little_more_than_the_path():
    rig = Rig([1] * 8, models=agreeing_firms(8), drafter=MadeUp(9))
    request = Settings(seed=1, max_tokens=40)
    rig.engine.open("s", PROMPT, 0, request, 0)
    rig.run(links=range(7), steps=300)
    assert not rig.decided
    asked, heard = rig.engine.counters["nodes"], rig.engine.counters["lists"]
    rig.score(7)
    rig.deliver(7)
    rig.step()
    assert rig.written["s"] == rig.expected(PROMPT, request)
    assert rig.engine.counters["lists"] - heard < asked / 2


def guess_without_a_firm_then_hear_it(seed, answer_s):
    rig = Rig([1] * 8, models=agreeing_firms(8), drafter=MadeUp(9), answer_s=answer_s)
    request = Settings(seed=seed, max_tokens=30)
    rig.engine.open("s", PROMPT, 0, request, 0)
    rig.run(links=range(7), steps=300)
    assert not rig.decided
    rig.score(7)
    rig.deliver(7)
    rig.step()
    return rig.written["s"], rig.expected(PROMPT, request)


@pytest.mark.parametrize("seed", range(1, 5))
def test_one_answer_of_a_stalled_firm_decides_all_that_was_guessed(seed):
    written, expected = guess_without_a_firm_then_hear_it(seed, answer_s=0.035)
    assert written == expected


@pytest.mark.parametrize("seed", range(1, 5))
def test_even_the_smallest_trees_run_well_ahead_of_a_stalled_firm(seed):
    written, expected = guess_without_a_firm_then_hear_it(seed, answer_s=0)  # a round seems to be all load
    assert len(written) >= 10
    assert written == expected[: len(written)]


def test_a_session_that_finds_the_coordinator_idle_is_drafted_for_at_once():
    rig = Rig(drafter=MadeUp(9))
    rig.step()
    rig.now += 60
    rig.engine.open("s", PROMPT, 0, Settings(seed=1, max_tokens=40), rig.now)
    rig.step()
    assert rig.engine.counters["drafter_positions"] > 0


def test_a_wrong_guess_is_rolled_back():
    models = [*agreeing_firms(7), MadeUp(7, spread=6)]
    rig, request = Rig([1] * 7 + [2], models=models, drafter=MadeUp(9)), Settings(seed=1, max_tokens=40)
    rig.engine.open("s", PROMPT, 0, request, 0)
    rig.run(links=range(7), steps=300)
    rig.run()
    assert rig.written["s"] == rig.expected(PROMPT, request)
    assert rig.written["s"] != Rig([1] * 7, models=models[:7]).expected(PROMPT, request)


class Sure(MadeUp):
    def probabilities(self, handle, prefix):
        return np.where(np.arange(self.vocabulary.size) == self.style, 1, 1e-9).astype(np.float32)


def test_a_guess_that_seemed_safe_is_corrected_without_waiting_for_a_stalled_firm():
    rig = Rig([3, 6, 1], models=[Sure(5), Sure(6), Sure(6)])
    rig.engine.open("s", PROMPT, 0, Settings(seed=1, max_tokens=2, temperature=0), 0)
    rig.run(links=[0], steps=6)
    rig.run(links=[0, 1], steps=22)
    rig.score(2)
    rig.deliver(2)
    rig.step()
    assert rig.written["s"] == [6, 6]


def test_running_ahead_of_an_absent_firm_comes_to_a_stop():
    rig = Rig([1000, 1], models=agreeing_firms(2), drafter=MadeUp(9))
    rig.engine.open("s", PROMPT, 0, Settings(seed=1, max_tokens=390), 0)
    rig.run(links=[0], steps=600)
    asked = rig.engine.counters["nodes"]
    rig.run(links=[0], steps=200)
    assert rig.engine.counters["nodes"] == asked
    rig.score(1)
    rig.deliver(1)
    rig.step()
    assert 20 < len(rig.written["s"]) <= MAX_AHEAD


def test_a_long_prompt_is_read_although_short_ones_keep_coming():
    rig = Rig([1])
    rig.models[0].read_tokens = 20
    rig.engine.open("long", [1] * 300, 0, Settings(seed=1, max_tokens=1), 0)
    for turn in range(60):
        rig.engine.open(str(turn), [1] * 30, 0, Settings(seed=1, max_tokens=1), 0)
        rig.step()
        rig.score(0)
        rig.deliver(0)
    assert "long" in rig.written


def bars(*, load=0.4, lengths=(500,) * 10, started=0, users=range(10), queued=0):
    slots, plans = np.zeros(len(lengths), SLOT), np.zeros(len(lengths), PLAN)
    slots["size"], slots["room"], slots["k"] = 101, 100 + np.array(lengths), 32
    plans["prompt"], plans["ahead"], plans["started"], plans["user"] = 100, 10, started, list(users)
    slots["size"][len(lengths) - queued :] = 100
    budget = Budget(10**6)
    budget.note(len(lengths), 0, -1)
    budget.note(len(lengths), 200, 0)
    budget.spend(750)
    budget.set_bars(slots, plans, load, 0)
    return plans["bar"]


def test_the_bar_follows_the_load():
    assert bars(load=0.4) == pytest.approx(2**LOAD_POWER * bars(load=0.2))


def test_short_sessions_are_favoured_more_while_prompts_queue():
    calm, rush = (bars(lengths=(150,) + (900,) * 9, started=-2, queued=queued) for queued in (0, 3))
    assert rush[0] / rush[1] < 0.7 * calm[0] / calm[1]


@pytest.mark.parametrize("handicap", [{"lengths": (100,) + (500,) * 9}, {"started": [-3] + [0] * 9}])
def test_a_session_that_is_set_to_finish_slowly_gets_a_lower_bar(handicap):
    first, *others = bars(**handicap)
    assert first < 0.9 * min(others)


def test_a_bulk_job_gets_a_higher_bar():
    first, *bulk = bars(users=[1] + [0] * 9)
    assert first < min(bulk) / 5


def test_the_meter_finds_the_cost_of_a_token_despite_stalls():
    meter, rng = Meter(), np.random.default_rng(0)
    for number, tokens in enumerate(rng.integers(1000, 4000, 48)):
        meter.record(tokens, 0.02 + tokens * 1e-5 + 0.5 * (number % 10 == 0))
    assert meter.token_s == pytest.approx(1e-5)


def batch(origin, **flags):
    return Work(1, None, 0, 0, [], b"", origin, **flags)


def test_a_pass_waits_for_the_other_coordinator_but_not_for_a_dead_one():
    gathering = Gathering()
    for feed in (0, 1):
        gathering.note(feed, batch(feed))
    assert gathering.linger(0, 0.05) == 0
    waits = []
    for now in (1, 2, 3):
        gathering.begin()
        gathering.note(0, batch(0))
        waits.append(gathering.linger(now, 0.05))
    assert waits == pytest.approx([LINGER_S, LINGER_S, 0])


def test_coordinators_that_ask_for_turns_form_two_groups():
    gathering = Gathering()
    for feed, origin in enumerate([40, 10, 30, 20]):
        gathering.note(feed, batch(origin, turns=True))
    assert [gathering.begin(), gathering.begin(), gathering.begin()] == [{1, 2}, {0, 3}, set()]


@pytest.mark.parametrize(("round_s", "load", "turns"), [(0.1, 0.5, False), (0.25, 0.8, True)])
def test_heavy_rounds_ask_for_turns(round_s, load, turns):
    clock, source = Clock([1]), Source(0, 0, (1, 1), quickest_s=0.05)
    for serial in range(40):
        source.serial = serial
        clock.read([source], serial * round_s)
        clock.start([source], serial + 1, serial * round_s)
    assert (clock.load, clock.turns) == (pytest.approx(load, abs=0.01), turns)


def test_servers_that_return_one_after_another_do_not_make_the_rounds_seem_light():
    rig = Rig([1] * 4, servers=3, drafter=MadeUp(9), answer_s=0.03)
    for session in range(8):
        rig.engine.open(str(session), PROMPT, 0, Settings(seed=session, max_tokens=390), 0)

    def round_of_nodes():
        before = rig.engine.counters["nodes"]
        for link in range(12):
            rig.score(link)
            rig.deliver(link)
        rig.step()
        return rig.engine.counters["nodes"] - before

    usual = max([round_of_nodes() for _ in range(30)][10:])
    before = rig.engine.counters["nodes"]
    for link in range(9):
        rig.connect(link)
        rig.engine.open(f"new {link}", PROMPT, 0, Settings(seed=link, max_tokens=390), rig.now)
        rig.now -= STEP_S - 0.006
        rig.step()
    round_of_nodes()
    assert rig.engine.counters["nodes"] - before < 4 * usual


def test_a_token_that_one_firm_backs_is_a_worse_guess_than_one_that_all_back():
    blend, _ = new_blend(Rig([1] * 4).roster)
    blend.sums[:2], blend.loudest[:2], blend.scores[:2] = (100, 90), (100, 45), (100, 90)
    discount(blend, 2, 0.5)
    assert blend.scores[:2] == pytest.approx([50, 67.5])


def test_proofs_are_not_put_off_for_long_although_every_step_has_a_batch_to_send():
    rig = Rig([1, 1], drafter=MadeUp(9))
    rig.engine.open("s", PROMPT, 0, Settings(seed=1, max_tokens=390), 0)
    written = []
    for turn in range(24):
        rig.now -= 0.04 * (turn >= 12)  # rounds become much shorter than they were
        rig.step()
        written.append(len(rig.written["s"]))
        for link in range(2):
            rig.score(link)
            rig.deliver(link)
    assert written[12] == written[11] < written[14] < written[19] < written[23]


def test_a_firm_that_was_away_returns_to_no_more_work_than_a_stall_leaves():
    rig = Rig([1000, 1], models=agreeing_firms(2), drafter=MadeUp(9))
    settings = Settings(seed=1, max_tokens=390)
    rig.engine.open("s", PROMPT, 0, settings, 0)
    rig.run(links=[0], steps=40)
    asked = rig.engine.counters["nodes"]
    rig.run(links=[0], steps=400)
    assert rig.engine.counters["nodes"] == asked
    rig.run()
    assert rig.written["s"] == rig.expected(PROMPT, settings)
