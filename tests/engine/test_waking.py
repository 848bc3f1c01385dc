"""An answer that calls for no step leaves nothing for one to do."""

import math
import random
from collections import Counter

import pytest

from enbanc.coordinator.policy import POLICIES
from enbanc.domain.settings import Settings
from enbanc.drafter.messages import Cost, Hello
from enbanc.drafter.remote import Remote
from enbanc.tuning import Tuning
from tests.engine.rig import VOCABULARY, MadeUp, Rig


@pytest.mark.parametrize("policy", POLICIES)
@pytest.mark.parametrize("servers", [1, 2])
@pytest.mark.parametrize("remote", [False, True])
@pytest.mark.parametrize("busy_from", [1, 16])
def test_a_step_that_no_answer_called_for_does_nothing(policy, servers, remote, busy_from):
    briefs, rng, seen = [], random.Random(0), Counter()
    drafter = Remote(Hello("remote", VOCABULARY, 400, Cost(1, 1)), briefs.append) if remote else MadeUp(9)
    rig = Rig((1,) * 6, servers=servers, drafter=drafter, policy=policy, tuning=Tuning(busy_from=busy_from))
    engine, now, wake_at = rig.engine, 0.0, 0.0
    for seed in range(3):
        engine.open(f"s{seed}", [1, 7, 9], 0, Settings(seed=seed, max_tokens=30), 0)
    while engine.sessions:
        now, link, told = now + rng.uniform(0, 2e-3), rng.randrange(len(rig.scorers)), len(briefs)
        rig.score(link)
        called_for = engine.receive(link, rig.up[link].popleft(), now) if rig.up[link] else None
        if called_for is None and now < wake_at:
            assert now < 60, "nothing woke the engine"
            continue
        step, seen[called_for] = engine.step(now), seen[called_for] + 1
        before, wake_at = wake_at, math.inf if step.wake_at is None else step.wake_at
        if called_for is False:
            assert (step.sends, step.decided, step.halted, len(briefs)) == ([], [], [], told)
            assert wake_at >= before
        for to, payload in step.sends:
            rig.down[to].append(payload)
    assert min(seen[True], seen[False]) > 0


@pytest.mark.parametrize("sessions", [3, 30])
def test_only_a_busy_engine_puts_proofs_off_and_it_wakes_for_them(sessions):
    rig, tuning = Rig((1,), draft_tokens=0, tuning=Tuning(coarse_from=1000, polls_a_proof=2)), Tuning()
    for seed in range(sessions):
        rig.engine.open(str(seed), [1, 7, 9], 0, Settings(seed=seed, max_tokens=99, ignore_eos=True), 0)
    now, waits_s = 0.0, []
    for round_s in 0.2, 0.2, 0.2, 0.001:
        rig.down[0] += [payload for _, payload in rig.engine.step(now).sends]
        rig.score(0)
        now += round_s
        assert rig.engine.receive(0, rig.up[0].popleft(), now)
    rig.engine._policy.send_at = lambda _: math.inf
    while not (step := rig.engine.step(now)).decided:
        waits_s.append(step.wake_at - now)
        now = step.wake_at
    assert step.poll_s == (tuning.longest_poll_s if sessions >= tuning.busy_from else 0)
    assert sum(waits_s) == pytest.approx(max(2 * step.poll_s - 0.001, 0))
