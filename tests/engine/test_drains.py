"""A leaving server's own rule for when to stop, against what a real engine does with its sessions."""

import pytest

from enbanc.domain.settings import Settings
from enbanc.worker.drain import Drain
from tests.engine.rig import STEP_S, Rig
from tests.engine.test_copies import PROMPT
from tests.engine.test_homes import NO_COPIES

SEEMS_ALONE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="an overdue twin gets no session")


@pytest.mark.parametrize("pass_s", [0.5, pytest.param(3.0, marks=SEEMS_ALONE)])
def test_a_server_that_is_leaving_waits_for_a_twin_that_is_in_a_long_pass(pass_s: float) -> None:
    """It is told to leave halfway through that pass."""
    rig = Rig((1, 1), servers=2, tuning=NO_COPIES)
    for seed in range(20):
        rig.engine.open(str(seed), PROMPT, 0, Settings(seed=seed, max_tokens=300, ignore_eos=True), 0)
    rig.run(steps=20)
    leaver, others, ends_at = rig.scorers[0], [0, 2, 3], rig.now + pass_s
    rig.run(links=others, steps=round(pass_s / 2 / STEP_S))
    leaver.leaving, drain = True, Drain(rig.now, leaver.homes, leaver.sessions, 0)
    scored = 0
    while not drain.is_over(rig.now, leaver.homes, leaver.sessions, scored):
        rig.step()
        for link in others if rig.now < ends_at else range(4):
            rig.score(link)
            scored += link == 0 and bool(rig.up[link])
            rig.deliver(link)
    assert (leaver.sessions, rig.engine.sessions) == (0, 20)
