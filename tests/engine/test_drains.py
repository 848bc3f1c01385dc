"""When a real engine lets a server leave, and the states through which a server passes."""

import pytest

from enbanc.coordinator.placement.health import TRANSITIONS, Health, Sign
from enbanc.domain.settings import Settings
from enbanc.worker.drain import Drain
from tests.engine.rig import STEP_S, Rig
from tests.engine.test_copies import PROMPT, Busy
from tests.engine.test_homes import NO_COPIES


@pytest.mark.parametrize("pass_s", [0.5, 3.0, 14.0])
def test_a_server_that_is_leaving_waits_for_a_twin_that_is_in_a_long_pass(pass_s: float) -> None:
    """It is told to leave halfway through that pass."""
    rig = Rig((1, 1), servers=2, tuning=NO_COPIES)
    for seed in range(20):
        rig.engine.open(str(seed), PROMPT, 0, Settings(seed=seed, max_tokens=390, ignore_eos=True), 0)
    rig.run(steps=20)
    leaver, others, ends_at = rig.scorers[0], [0, 2, 3], rig.now + pass_s
    rig.run(links=others, steps=round(pass_s / 2 / STEP_S))
    leaver.leaving, drain = True, Drain(rig.now, leaver.sessions, 0)
    scored = 0
    while not (rig.engine.may_leave(0) or drain.is_stuck(rig.now, leaver.sessions, scored)):
        rig.step()
        for link in others if rig.now < ends_at else range(4):
            rig.score(link)
            scored += link == 0 and bool(rig.up[link])
            rig.deliver(link)
    rig.score(0)
    assert (leaver.sessions, rig.engine.sessions) == (0, 20)


@pytest.mark.parametrize("servers", [1, 2])
def test_a_server_may_leave_at_once_if_no_twin_stays(servers: int) -> None:
    rig = Busy(servers)
    assert not rig.engine.may_leave(0)
    for link in range(servers):
        rig.scorers[link].leaving = True
        rig.engine.overhear(link, rig.scorers[link].load)
    assert all(map(rig.engine.may_leave, range(servers)))


@pytest.mark.parametrize("health", Health)
def test_a_server_that_answers_is_prompt_again_from_every_state(health: Health) -> None:
    for sign in (Sign.NOT_DUE, Sign.WOKE, Sign.CAUGHT_UP):
        health = TRANSITIONS[health].get(sign, health)
    assert health is Health.PROMPT


@pytest.mark.parametrize("health", Health)
def test_a_server_that_never_answers_is_hung_in_the_end(health: Health) -> None:
    for sign in (Sign.DEADLINE, Sign.LAST_DEADLINE):
        health = TRANSITIONS[health].get(sign, health)
    assert health is Health.HUNG
