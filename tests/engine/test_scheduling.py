"""What the scheduler asks of the firms, and when."""

import numpy as np
import pytest

from enbanc.coordinator.policy.planner import MAX_AHEAD
from enbanc.domain.settings import Settings
from enbanc.forest.work import Work
from enbanc.tuning import Tuning
from tests.engine.rig import STEP_S, MadeUp, Rig

PROMPT = [1, 7, 9]


def agreeing_firms(count):
    return [MadeUp(firm, spread=0.02) for firm in range(count)]


def catch_up(tuning):
    """The lists of the one pass in which a stalled firm decides 40 tokens, and the nodes ever asked for."""
    rig = Rig([1] * 8, models=agreeing_firms(8), drafter=MadeUp(9), tuning=tuning)
    request = Settings(seed=1, max_tokens=40)
    rig.engine.open("s", PROMPT, 0, request, 0)
    rig.run(links=range(7), steps=300)
    assert not rig.decided
    asked, heard = rig.engine.counters["nodes"], rig.engine.counters["lists"]
    wanted = np.count_nonzero(rig.engine._editor.forest.nodes["size"])
    rig.score(7)
    rig.deliver(7)
    rig.step()
    assert rig.written["s"] == rig.expected(PROMPT, request)
    assert rig.engine.counters["lists"] - heard == wanted
    return wanted, asked


def test_a_stalled_firm_catches_up_in_one_pass_over_little_more_than_the_path():
    lists, _ = catch_up(Tuning())
    assert lists < 7 * 40


def test_a_stalled_firm_is_spared_most_of_what_the_others_were_asked():
    """The patience is fixed, since it sets the price here and so the size of the tree."""
    lists, asked = catch_up(Tuning(patience=0.03))
    assert lists < asked / 2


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


def steps_until_a_long_prompt_is_read(tuning):
    """Each step brings a short prompt that is longer than a pass may read, so the queue only grows."""
    rig = Rig([1], tuning=tuning)
    rig.models[0].read_tokens = 10  # and twice that while prompts are queued
    rig.step()
    rig.engine.open("long", [1] * 300, 0, Settings(seed=1, max_tokens=1), 0)
    for step in range(100):
        rig.engine.open(str(step), [1] * 22, 0, Settings(seed=1, max_tokens=1), rig.now)
        rig.step()
        rig.score(0)
        rig.deliver(0)
        if "long" in rig.written:
            assert "0" in rig.written, "short prompts go first"
            return step
    return None


def test_a_long_prompt_is_read_although_short_ones_keep_coming_and_only_because_it_grows_urgent():
    assert 15 < steps_until_a_long_prompt_is_read(Tuning()) < 40
    assert steps_until_a_long_prompt_is_read(Tuning(first_token_s=1e5, steepness=0)) is None


def drafted(lengths, users=None, tuning=None, first_seed=0):
    """Each session's tokens after 8 rounds, once the planner has seen others run to their limits."""
    rig = Rig([1, 1], models=agreeing_firms(2), drafter=MadeUp(9), answer_s=0.04, tuning=tuning)
    for link in range(2):
        rig.engine.expect(link, 0.02)  # so half of each round is load

    def play(names, rounds):
        for at, (name, length) in enumerate(names.items()):
            request = Settings(seed=first_seed + at, max_tokens=length)
            rig.engine.open(name, PROMPT, 0, request, rig.now, user=users[at] if users else at)
        for _ in range(rounds):
            rig.step()
            for link in range(2):
                rig.score(link)
                rig.deliver(link)
        return [len(rig.written[name]) for name in names]

    assert play({f"earlier {at}": 150 for at in range(len(lengths))}, 120) == [150] * len(lengths)
    return play({str(at): length for at, length in enumerate(lengths)}, 8)


@pytest.mark.parametrize("seed", range(0, 400, 100))
def test_short_sessions_go_faster_at_the_cost_of_long_ones(seed):
    mixed, alike = drafted([60] * 4 + [390] * 8, first_seed=seed), drafted([390] * 12, first_seed=seed)
    assert sum(mixed[:4]) > 1.2 * sum(alike[:4])
    assert sum(mixed[4:]) < 0.9 * sum(alike[4:])


def test_sessions_that_are_stopped_early_shorten_the_forecast_for_the_next():
    rig = Rig([1])
    for seed in range(10):
        rig.engine.open(str(seed), PROMPT, 0, Settings(seed=seed, max_tokens=390), 0)
    rig.run(steps=40)

    def forecast():
        return np.vdot(*rig.engine._policy._lengths.forecast(np.array([0]), np.array([390])))

    before = forecast()
    for seed in range(10):
        rig.engine.close(str(seed))
    assert forecast() < before / 2


def test_a_server_holds_its_pass_for_a_second_coordinator_for_a_part_of_a_pass():
    rig = Rig([1])
    (scorer,) = rig.scorers
    scorer.attach(1, rig.models[0])
    for session in "ab":
        rig.engine.open(session, PROMPT, 0, Settings(seed=1, max_tokens=9), rig.now)
        rig.step()
    first, second = rig.down[0]
    for feed in (0, 1):
        scorer.receive(feed, first)
    scorer.next_pass(0)
    scorer.receive(0, second)
    assert 0 < scorer.linger(0.1) < 0.1
    scorer.receive(1, second)
    assert scorer.linger(0.1) == 0


def test_a_bulk_job_goes_slower_than_the_other_users():
    written = drafted([390] * 16, users=[1, 2, 3] + [0] * 13, tuning=Tuning(least_burst=100, burst_s=0))
    assert np.mean(written[:3]) > 1.3 * np.mean(written[3:])


def test_with_the_default_burst_a_bulk_job_that_keeps_coming_goes_slower_but_goes_on():
    rig = Rig([1, 1], models=agreeing_firms(2), drafter=MadeUp(9), answer_s=0.04)
    for link in range(2):
        rig.engine.expect(link, 0.02)
    for wave in range(6):
        users = {f"{wave} {at}": user for at, user in enumerate([1, 2, 3] + [0] * 13)}
        for at, (name, user) in enumerate(users.items()):
            rig.engine.open(name, PROMPT, 0, Settings(seed=at, max_tokens=390), rig.now, user=user)
        for _ in range(24):
            rig.step()
            for link in range(2):
                rig.score(link)
                rig.deliver(link)
        for name in users:
            rig.engine.close(name)
    for wave in (3, 4, 5):  # Her burst is spent in the first two, and paid for in the next.
        written = [len(rig.written[f"{wave} {at}"]) for at in range(16)]
        assert np.mean(written[:3]) > 1.3 * np.mean(written[3:]) > 0


def test_the_trees_of_a_bulk_job_under_way_shrink_before_any_of_its_sessions_has_to_wait():
    tuning = Tuning(least_burst=3000, burst_s=0)
    rig = Rig([1, 1], models=agreeing_firms(2), drafter=MadeUp(9), answer_s=0.04, tuning=tuning)
    for link in range(2):
        rig.engine.expect(link, 0.02)
    for at, user in enumerate([1, 2, 3] + [0] * 13):
        rig.engine.open(str(at), PROMPT, 0, Settings(seed=at, max_tokens=390), rig.now, user=user)
    written = []
    for _ in range(120):
        rig.step()
        for link in range(2):
            rig.score(link)
            rig.deliver(link)
        written.append([len(rig.written[str(at)]) for at in range(16)])
    lately = np.subtract(written[-1], written[-13])
    assert not rig.engine.held_back
    assert lately[:3].mean() > 1.3 * lately[3:].mean() > 0


def test_a_second_batch_goes_out_before_the_first_is_answered_and_a_third_waits():
    rig = Rig(drafter=MadeUp(9))
    for session in "abc":
        rig.engine.open(session, PROMPT, 0, Settings(seed=1, max_tokens=40), rig.now)
        rig.step()
    assert [len(Work.decode(payload).opens) for payload in rig.down[0]] == [1, 1]


@pytest.mark.parametrize("drafter", [None, MadeUp(9)])
def test_the_plain_policy_waits_for_every_firm_and_writes_the_same_text(drafter):
    rig, request = Rig(drafter=drafter, policy="lockstep", draft_tokens=4), Settings(seed=1, max_tokens=40)
    rig.engine.open("s", PROMPT, 0, request, 0)
    rig.run(links=[0, 1], steps=50)
    assert rig.engine.counters["nodes"] == (5 if drafter else 1)
    rig.run()
    assert rig.written["s"] == rig.expected(PROMPT, request)


def test_a_drafter_can_be_swapped_under_an_open_session():
    rig, request = (
        Rig(models=agreeing_firms(3), drafter=MadeUp(9, spread=6)),
        Settings(seed=1, max_tokens=390),
    )
    rig.engine.open("s", PROMPT, 0, request, 0)
    rig.run(steps=60)
    before = rig.engine.counters.copy()
    rig.engine.use_drafter(MadeUp(9, spread=0.02))
    rig.run()
    after = rig.engine.counters - before
    assert before["accepted"] / before["drafted"] < 0.5 < 0.8 < after["accepted"] / after["drafted"]
    assert rig.written["s"] == rig.expected(PROMPT, request)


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


def test_each_answered_round_decides_tokens_although_every_step_has_a_batch_to_send():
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
    assert written[11] < written[14] < written[19] < written[23]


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
