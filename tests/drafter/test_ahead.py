"""The drafter's core against a real engine."""

import numpy as np
import pytest

from enbanc.coordinator.policy import POLICIES
from enbanc.domain.settings import Settings
from enbanc.drafter import remote
from enbanc.drafter.guard import no_guesses
from enbanc.drafter.messages import Cost
from enbanc.drafter.pace import Cached
from enbanc.tuning import Tuning
from enbanc.wire.reuse import handle_of
from tests.drafter.rig import COST, Ahead, Watched
from tests.engine.rig import MadeUp, Rig
from tests.engine.test_policy_limits import OutOfRange, Overrunning, Raising

PROMPT, SETTINGS = [1, 7, 9], Settings(seed=1, max_tokens=60)


def write(rig):
    rig.engine.open("s", PROMPT, 0, SETTINGS, 0)
    rounds = rig.rounds()
    assert rig.written["s"] == rig.expected(PROMPT, SETTINGS)
    return rounds


@pytest.mark.parametrize("policy", POLICIES)
def test_its_guesses_save_rounds_and_change_no_token(policy):
    assert write(Ahead(Watched(), policy=policy)) < 30


def test_it_guesses_under_the_penalties():
    rig, settings = (
        Ahead(Watched()),
        Settings(seed=1, max_tokens=200, frequency_penalty=2, presence_penalty=2, rule=2),
    )
    rig.engine.open("s", PROMPT, 0, settings, 0)
    rig.rounds()
    assert rig.written["s"] == rig.expected(PROMPT, settings)
    assert rig.engine.counters["accepted"] > 0.9 * rig.engine.counters["drafted"] > 100


def test_it_runs_on_without_a_verdict_then_sleeps_and_scores_nothing_twice():
    rig = Ahead(model := Watched(), passes=0)
    rig.engine.open("s", PROMPT, 0, Settings(seed=1, max_tokens=12), 0)
    rig.step()
    while rig.draft():
        pass
    asked = [prefix for prefixes in model.passes for prefix in prefixes]
    assert len(asked) == len(set(asked))
    assert (handle_of("s"), *PROMPT, *rig.expected(PROMPT, SETTINGS)[:10]) in asked
    assert [{len(prefix) for prefix in each} for each in model.passes] == [{4 + at} for at in range(11)]
    assert not rig.remote.owes


def test_a_wrong_guess_usually_finds_its_correction_prepared():
    rig, ready, wrong = Ahead(model := Watched(0.7), tuning=Tuning(longest_match=0)), 0, 0
    for seed in range(10):  # so that the odds are this drafter's
        rig.engine.open(f"earlier-{seed}", [1, 3], 0, Settings(seed=seed, max_tokens=30), 0)
    rig.rounds()
    rig.passes, model.passes = 0, []
    for seed in range(40):
        rig.engine.open(str(seed), PROMPT, 0, Settings(seed=seed, max_tokens=4), 0)
    rig.step()
    for _ in range(2):
        rig.draft()
    alone = Rig([1], models=[MadeUp(9, 0.7)])
    for seed in range(40):
        settings = Settings(seed=seed, max_tokens=1)
        (right,), (guess,) = rig.expected(PROMPT, settings), alone.expected(PROMPT, settings)
        wrong += guess != right
        ready += guess != right and (handle_of(str(seed)), *PROMPT, right) in model.passes[1]
    assert ready > wrong / 2 > 2


@pytest.mark.parametrize("drafter", [Raising, OutOfRange, Overrunning])
def test_a_broken_drafter_costs_only_its_guesses(drafter):
    assert write(Ahead(drafter(9))) <= write(Ahead(Watched(), draft_tokens=0))


def test_a_drafter_guesses_again_after_it_has_raised():
    class Stumbling(Watched):
        def score(self, batch):
            lists = super().score(batch)
            if len(self.passes) == 2:
                raise RuntimeError("once")
            return lists

    assert write(Ahead(Stumbling())) < 30


def test_a_pass_that_fails_at_once_does_not_shrink_the_later_ones():
    def tokens_after_a_failure(lasted_s):
        rig = Ahead(Watched(0.7), passes=0)
        rig.engine.open("failed", PROMPT, 0, SETTINGS, 0)
        rig.step()
        while rig.briefs:
            rig.drafter.follow(rig.briefs.popleft())
        work = rig.drafter.next_pass()
        rig.remote.receive(rig.drafter.finish(work, no_guesses(len(work.batch.asks)), lasted_s))
        rig.engine.open("s", [1, *range(3, 53)] * 6, 0, SETTINGS, 0)
        rig.step()
        return rig.draft().tokens

    assert tokens_after_a_failure(1e-5) == tokens_after_a_failure(COST.pass_s) > 300


def test_a_frozen_drafter_is_sent_a_bounded_backlog_and_catches_up(monkeypatch):
    monkeypatch.setattr(remote, "_MOST_UNHEARD", 2000)
    rig, settings = Ahead(Watched(), passes=0), Settings(seed=1, max_tokens=200)
    rig.engine.open("s", PROMPT, 0, settings, 0)
    rig.rounds(40)
    assert len(rig.written["s"]) >= 39
    assert sum(map(len, rig.briefs)) < 10_000
    rig.passes = 3
    assert rig.rounds() < 80
    assert rig.written["s"] == rig.expected(PROMPT, settings)


def test_it_forgets_a_closed_session_at_both_ends():
    rig = Ahead(model := Watched())
    rig.engine.open("s", PROMPT, 0, SETTINGS, 0)
    rig.rounds(3)
    work = rig.drafter.next_pass()  # under way when the session is deleted
    rig.engine.close("s")
    rig.remote.receive(rig.drafter.finish(work, rig.drafter.run(work), 0.01))
    assert rig.draft() is None
    assert model.forgotten == [handle_of("s")]
    assert not rig.remote._entries.any()
    assert not rig.drafter._memory.rows.view(np.uint8).any()
    assert not rig.drafter._sessions.view(np.uint8).any()


def test_two_sessions_with_one_prompt_share_nothing():
    rig = Ahead(Watched(), passes=0, tuning=Tuning(longest_match=0))
    for name in "ab":
        rig.engine.open(name, [1, *[7] * 99], 0, SETTINGS, 0)
    rig.step()
    assert rig.draft().tokens == 200


def test_a_pass_is_sized_by_its_measured_time_and_reads_a_long_prompt_in_parts():
    def largest(token_s):
        rig, cached, sizes = Ahead(Watched(0.7), passes=0, cost=Cost(6e-3, token_s)), Cached(), []
        rig.engine.open("s", [1, *range(3, 53)] * 6, 0, SETTINGS, 0)
        rig.step()
        for _ in range(25):
            if work := rig.draft():
                assert work.tokens == cached.run(work.batch)  # as the injected time counts them
                sizes.append(work.tokens)
        return max(sizes)

    assert largest(1e-3) < 30
    assert largest(3e-6) >= 306


def test_a_session_is_unguessed_until_its_prompt_is_read_and_not_once_it_has_ended() -> None:
    rig, shares = Ahead(Watched(0.7), passes=0, cost=Cost(6e-3, 1e-3)), []
    rig.engine.open("s", [1, *range(3, 53)] * 6, 0, SETTINGS, 0)
    while rig.engine.sessions:
        rig.rounds(most=1)
        rig.step()
        for _ in range(4):
            rig.draft()
        shares.append(rig.remote.take_unguessed())
        assert not rig.remote.owes
    assert shares[:3] == [1, 1, 1]
    assert len(shares) > 8 and not any(shares[6:])
