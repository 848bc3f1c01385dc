"""Servers that stay connected and answer nothing, or answer slowly."""

import pytest

from enbanc.coordinator.placement.room import DRAFTS
from enbanc.coordinator.policy.clock import Clock
from enbanc.domain.settings import Reconstruction, Settings
from tests.engine.rig import MadeUp, Rig
from tests.engine.test_copies import PROMPT, Busy
from tests.engine.test_homes import NO_COPIES, omit
from tests.engine.test_losses import without_reading
from tests.engine.test_room import begin, limited, play


def test_a_hung_server_is_in_debt_although_its_sessions_have_gone_elsewhere():
    """Otherwise its heartbeats would vouch for a firm of which every server hangs."""
    rig = Rig((1, 1), servers=4)
    rig.engine.open("s", PROMPT, 0, Settings(seed=1, max_tokens=300), 0)
    rig.run(steps=10)
    rig.run(links=range(4, 8), steps=200)
    assert all((rig.engine.owed_since(link) or rig.now) < rig.now - 2 for link in range(4))


def test_a_twin_with_a_lower_cap_answers_for_a_generous_server_that_hangs():
    rig = Rig((1, 1), servers=2)
    rig.restart(1, 32)
    request = Settings(seed=1, max_tokens=40, k=50, reconstruction=Reconstruction.RENORMALIZE)
    rig.engine.open("s", PROMPT, 0, request, 0)
    rig.run(steps=10)
    rig.run(links=[1, 2, 3], steps=1500)
    assert (rig.halted, rig.written["s"]) == ([], rig.expected(PROMPT, request))


def test_a_server_that_is_leaving_is_emptied_though_its_twin_is_always_late(monkeypatch):
    rig = Busy()
    monkeypatch.setattr(Clock, "is_late", lambda _, source: source is rig.engine._dispatch.source(1))
    rig.scorers[0].leaving = True
    rig.rounds(20)
    assert (rig.scorers[0].sessions, rig.engine.sessions) == (0, len(rig.requests))
    rig.assert_ends_right(links=[1, 2, 3])


def test_a_session_leaves_a_hung_home_when_its_copy_outgrows_the_twins_room():
    rig = limited(*[3 * (100 + DRAFTS)] * 2)
    requests = {name: begin(rig, name, 100, max_tokens=500) for name in "ab"}
    play(rig, 3)
    del rig.budgets[0]
    play(rig, 3000)
    assert rig.written == {name: rig.expected(*request) for name, request in requests.items()}


@pytest.mark.parametrize("reading", [False, True], ids=["with a batch unanswered", "with a backlog"])
def test_a_firms_only_server_is_in_debt_from_when_it_hangs_until_it_answers(monkeypatch, reading):
    """Otherwise a session that gave up its room for that firm's silence would take it back at once."""
    rig = Rig((1, 1))
    rig.run(steps=1)
    with monkeypatch.context() as patched:
        if reading:
            without_reading(patched, rig, 0)
        rig.engine.open("s", PROMPT * 5, 0, Settings(seed=1, max_tokens=300), rig.now)
        rig.run(steps=10)
        rig.deliver(0)
    rig.run(links=[1], steps=100)
    since = rig.engine.owed_since(0)
    rig.engine.close("s")
    rig.step()
    assert rig.engine.owed_since(0) == since < rig.now - 4
    rig.score(0)
    rig.deliver(0)
    rig.step()
    assert rig.engine.owed_since(0) is None


@pytest.mark.parametrize("cap", [1000, 55], ids=["an equal cap", "a cap between"])
def test_no_session_is_referred_to_a_hung_server_while_a_twin_discloses_enough(cap):
    rig = Rig((1, 1), servers=3)
    rig.restart(1, cap)
    rig.restart(2, 32)
    requests = {
        str(seed): Settings(seed=seed, max_tokens=30, k=50, reconstruction=Reconstruction.RENORMALIZE)
        for seed in range(12)
    }
    for name, request in requests.items():
        rig.engine.open(name, PROMPT, 0, request, 0)
    rig.engine.open("plain", PROMPT, 0, Settings(seed=1, max_tokens=390, ignore_eos=True), 0)
    rig.run(steps=10)
    rig.run(links=range(1, 6), steps=400)
    assert not rig.halted
    assert {name: rig.written[name] for name in requests} == {
        name: rig.expected(PROMPT, request) for name, request in requests.items()
    }


@pytest.mark.parametrize("known", [True, False], ids=["found hung before", "found hung afterwards"])
@pytest.mark.parametrize("hung", [1, 2])
@pytest.mark.parametrize("tuning", [NO_COPIES, None], ids=["no copies", "copies"])
def test_a_session_that_its_home_omits_does_not_stay_at_a_hung_twin(monkeypatch, tuning, hung, known):
    rig = Busy(3, 0, tuning=tuning)
    rig.requests = {str(seed): Settings(seed=seed, max_tokens=390) for seed in range(18)}
    for session, request in rig.requests.items():
        rig.engine.open(session, PROMPT, 0, request, 0)
    rig.rounds(10)
    sessions = [name for name, givers in rig.rounds(3).items() if set(givers) == {0}]
    rig.rounds(25 * known, without=[hung])
    for session in sessions:
        omit(monkeypatch, rig.scorers[0], session)
    givers = rig.rounds(35, without=[hung])
    assert min(givers.get(session, {}).get(3 - hung, 0) for session in sessions) > 10


def test_drafts_that_a_firm_scored_before_it_froze_are_decided_whenever_a_slower_firm_answers():
    """So no time bounds the last commit after a freeze. The frozen firm's own lists do."""
    rig, request = Rig((1, 1), drafter=MadeUp(9)), Settings(seed=1, max_tokens=300)
    rig.engine.open("s", PROMPT, 0, request, 0)
    rig.run(links=[0], steps=10)
    rig.run(links=[], steps=100)
    assert not rig.written["s"]
    rig.run(links=[1], steps=100)
    written = list(rig.written["s"])
    rig.run(links=[1], steps=100)
    assert [] != written == rig.written["s"] == rig.expected(PROMPT, request)[: len(written)]
    assert rig.stalled(2) == {"s": [0]}
