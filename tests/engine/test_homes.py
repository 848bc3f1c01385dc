"""Where copies are dear, each session lives on one server of each firm, so that the servers add up."""

from collections import Counter

import pytest

from enbanc.coordinator.placement import homes
from enbanc.domain.settings import Reconstruction, Settings
from enbanc.forest.work import Tagged
from enbanc.tuning import Tuning
from enbanc.wire.link import Load
from enbanc.wire.reuse import handle_of
from enbanc.worker.meter import Meter
from enbanc.worker.mirror import Mirror
from enbanc.worker.scorer import Scorer
from tests.engine.rig import MadeUp, Rig
from tests.engine.test_copies import PROMPT, Busy, sole_servers

NO_COPIES = Tuning(keepers=0)
LONG = [1, *range(3, 50), *range(3, 50), *range(3, 50)]


def held(rig, link):
    """The handles of the sessions in a server's mirror."""
    slots = rig.scorers[link]._mirrors[0].forest.slots
    return set(slots["handle"][slots["size"] > 0].tolist())


def counts(rig):
    """How many sessions have their home at each link."""
    for link in range(len(rig.scorers)):
        rig.score(link)
    return [scorer.homes for scorer in rig.scorers]


def start(rig, seeds, length=40, tag=None, prompt=PROMPT):
    requests = {str(seed): Settings(seed=seed, max_tokens=length, ignore_eos=True) for seed in seeds}
    for session, request in requests.items():
        rig.engine.open(session, prompt, 0, request, rig.now, user=int(session))
        if tag is not None:
            rig.engine.tag(session, Tagged(handle_of(session), [tag]))
    return requests


@pytest.mark.usefixtures("unchecked")
def test_a_prompt_is_read_once_at_each_firm_and_homes_line_up():
    rig = Rig((1, 2), servers=4, drafter=MadeUp(9), tuning=NO_COPIES)
    requests = {str(seed): Settings(seed=seed, max_tokens=30, ignore_eos=True) for seed in range(20)}
    for session, request in requests.items():
        rig.engine.open(session, LONG, 0, request, 0)
    rig.step()
    for link in range(8):
        rig.score(link)
    assert [len(held(rig, link)) for link in range(8)] == [5] * 8
    assert all(held(rig, link) == held(rig, link + 4) for link in range(4))
    rig.run()
    assert rig.read == 2 * 20 * (len(LONG) - 1)
    assert rig.written == {name: rig.expected(LONG, each) for name, each in requests.items()}


def test_however_long_the_reading_would_take_a_lost_server_leaves_none(monkeypatch):
    def a_minute_for_all(meter, *_):
        meter.token_s, meter.is_sure = 1 / 2, True

    monkeypatch.setattr(Meter, "record", a_minute_for_all)
    rig = Busy()
    rig.rounds(2)
    assert len(held(rig, 0) & held(rig, 1)) == len(rig.requests)
    rig.engine.detach(0)
    assert len(rig.rounds(4, without=[0])) == len(rig.requests)
    rig.assert_ends_right(links=range(1, 4))


def test_the_copies_that_a_false_alarm_made_end_with_it():
    rig = Busy(tuning=NO_COPIES)
    rig.rounds(26, without=[0])
    assert held(rig, 0) < held(rig, 1)
    rig.rounds(6)
    assert not held(rig, 0) & held(rig, 1)
    rig.assert_ends_right()


def test_firms_with_more_or_quicker_servers_share_by_what_they_can_do():
    rig = Rig((1, 1, 1), servers=4)
    for link in 2, 3, 7:
        rig.engine.detach(link)
    for link, token_s in enumerate((20e-6, 60e-6)):
        rig.engine.overhear(link, Load(token_s=token_s))
    start(rig, range(120))
    rig.step()
    assert counts(rig) == pytest.approx([90, 30, 0, 0, 40, 40, 40, 0, 30, 30, 30, 30], rel=0.15)


def test_sessions_with_one_tag_share_a_home_until_it_is_too_busy():
    rig = Rig((1, 1), servers=4, tuning=Tuning(loyal_tokens=5 * len(PROMPT)))
    start(rig, range(200))
    start(rig, range(200, 210), tag=int(0.6 * 2**32))
    rig.step()
    assert counts(rig) == [50, 50, 60, 50] * 2
    start(rig, range(210, 240), tag=int(0.6 * 2**32))
    rig.run(steps=3)
    assert sum(homes := counts(rig)) == 480 and max(homes) <= 1.25 * min(homes)


@pytest.mark.parametrize("hangs_up", [False, True], ids=["frozen", "gone"])
@pytest.mark.usefixtures("unchecked")
def test_the_others_share_the_sessions_of_a_lost_server_and_are_named_for_them(hangs_up):
    rig = Busy(4, 48, tuning=NO_COPIES)
    lost = {session for session in rig.requests if handle_of(session) in held(rig, 0)}
    if hangs_up:
        rig.engine.detach(0)
    rig.rounds(1 if hangs_up else 26, without=[0])
    givers = rig.rounds(6, without=[0])
    assert len(lost) == 12
    assert sole_servers({session: givers[session] for session in lost}).keys() == {1, 2, 3}
    rig.assert_ends_right(links=range(1, 8))


def test_a_firm_that_returns_empty_reads_each_waiting_session_once_before_it_copies_any():
    rig = Busy()
    for link in (0, 1):
        rig.engine.detach(link)
    rig.rounds(3, without=[0, 1])
    for link in (0, 1):
        rig.restart(link, rig.max_entries)
    rig.step()
    for link in (0, 1):
        rig.score(link)
    assert len(held(rig, 0)) + len(held(rig, 1)) == len(rig.requests)
    rig.rounds(6)
    assert len(held(rig, 0) & held(rig, 1)) == len(rig.requests)
    rig.assert_ends_right()


def test_a_stall_moves_nothing():
    rig = Busy(4, 48, tuning=NO_COPIES)
    before = [held(rig, link) for link in range(4)]
    givers = rig.rounds(15, without=[0])  # Its earlier lists may still decide a token that awaited fine ones.
    assert all(len(servers) == 1 for servers in givers.values())
    assert sum(0 not in servers for servers in givers.values()) == 36
    assert [held(rig, link) for link in range(4)] == before


def test_a_server_that_joins_is_given_sessions_under_way_without_a_pause():
    rig = Busy(2, 24, tuning=NO_COPIES)
    rig.engine.detach(0)
    rig.rounds(4, without=[0])
    rig.restart(0, 1000)
    for _ in range(12):
        assert len(rig.rounds(3)) == 24
    assert len(held(rig, 0)) >= 7
    rig.assert_ends_right()


def test_a_server_that_is_leaving_is_emptied_without_a_pause():
    rig = Busy(3, 24, tuning=NO_COPIES)
    rig.scorers[0].leaving = True
    for _ in range(5):
        assert len(rig.rounds(3)) == 24
    assert rig.scorers[0].sessions == 0
    rig.assert_ends_right(links=range(1, 6))


@pytest.mark.parametrize("caps", [(1,), (1, 1000)])
@pytest.mark.parametrize("audit", [False, True])
def test_a_server_that_is_leaving_hands_no_session_to_a_twin_that_has_declined_it(audit, caps):
    rig, links = Rig((1, 1), servers=1 + len(caps), tuning=NO_COPIES), range(2 + 2 * len(caps))
    for link, cap in enumerate(caps, 1):
        rig.restart(link, 1000 if audit else cap, audits=cap > 1)
    request = Settings(
        seed=1, max_tokens=300, ignore_eos=True, k=8, reconstruction=Reconstruction.RENORMALIZE
    )
    for session in range(20):
        rig.engine.open(str(session), PROMPT, 0, request, 0, audit=audit)
    rig.run(steps=30)
    rig.scorers[0].leaving = True
    for turn in range(150):
        rig.step()
        for link in links[turn % 6 > 0 :]:  # It is slower than its twins.
            rig.score(link)
            rig.deliver(link)
        if turn > 20 and len(caps) == 1:
            assert rig.scorers[0].homes == rig.scorers[1].sessions == 20  # which keeps their texts read
    assert not rig.halted
    assert rig.scorers[0].sessions == (20 if len(caps) == 1 else 0)
    assert rig.engine.may_leave(0)
    assert all(tokens == rig.expected(PROMPT, request)[: len(tokens)] for tokens in rig.written.values())


@pytest.mark.parametrize("audit", [False, True], ids=["low cap", "no audits"])
def test_a_session_goes_to_a_server_that_will_answer_it(audit):
    rig = Rig((1, 1), servers=3, tuning=NO_COPIES)
    for link in (0, 1, 3, 5):
        rig.restart(link, 1000 if audit else 1, audits=False)
    requests = {str(seed): Settings(seed=seed, max_tokens=20, temperature=1.5) for seed in range(9)}
    for session, request in requests.items():
        rig.engine.open(session, PROMPT, 0, request, 0, audit=audit)
    rig.run()
    assert not rig.halted
    assert rig.written == {name: rig.expected(PROMPT, each) for name, each in requests.items()}


def test_some_sessions_are_scored_twice_and_so_a_faulty_server_is_caught():
    rig = Rig((1, 1), servers=2, tuning=NO_COPIES)
    faulty = MadeUp(7)
    faulty.fingerprint = rig.models[0].fingerprint
    rig.engine.detach(1)
    rig.connect(1, faulty)
    for seed in range(homes.CHECK_EVERY + 20):
        rig.engine.open(str(seed), PROMPT, 0, Settings(seed=seed, max_tokens=3), 0)
    rig.step()
    for link in range(4):
        rig.score(link)
        rig.deliver(link)
    rig.step()
    assert len(held(rig, 0) & held(rig, 1)) == 2
    assert Counter((halted.firm, halted.reason) for halted in rig.halted) == {(0, "contradiction"): 2}


def omit(monkeypatch, scorer: Scorer, session):
    """The server takes one session's nodes for scored, and sends nothing for them."""

    def claim(mirror, depths, reads, sound=Mirror.claim):
        (chosen, effort), forest = sound(mirror, depths, reads), mirror.forest
        theirs = forest.slots["handle"][forest.nodes["slot"][chosen[0]]] == handle_of(session)
        return (
            tuple(column[~theirs] for column in chosen) if mirror is scorer._mirrors[0] else chosen
        ), effort

    monkeypatch.setattr(Mirror, "claim", claim)


@pytest.mark.parametrize("servers", [1, 2])
def test_a_list_that_a_server_omits_is_asked_of_another_or_halts_the_session(monkeypatch, servers):
    rig = Busy(servers, tuning=NO_COPIES)
    session = next(session for session in rig.requests if handle_of(session) in held(rig, 0))
    omit(monkeypatch, rig.scorers[0], session)
    rig.rounds(12)
    assert rig.halted == [(session, 0, "omission")] * (servers == 1)
    assert (session in rig.rounds(3)) == (servers == 2)


def test_no_list_of_a_distrusted_server_decides_a_token_of_any_session():
    rig, faulty = Rig((1, 1), servers=2, tuning=NO_COPIES), MadeUp(7)
    faulty.fingerprint = rig.models[0].fingerprint
    rig.engine.detach(1)
    rig.connect(1, faulty)
    requests = {str(seed): Settings(seed=seed, max_tokens=3) for seed in range(homes.CHECK_EVERY + 20)}
    for name, request in requests.items():
        rig.engine.open(name, PROMPT, 0, request, 0)
    rig.step()
    for link in range(4):
        rig.score(link)
        rig.deliver(link)
    assert rig.engine.disputes.keys() == {(0, frozenset({0, 1}))}
    rig.engine.distrust()
    rig.engine.detach(1)
    rig.run(links=[0, 2, 3])
    assert len(rig.written) == len(requests) - len(rig.halted)
    assert rig.written == {name: rig.expected(PROMPT, requests[name]) for name in rig.written}
