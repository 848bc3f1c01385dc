"""A lost server costs only time, and no more of it than its sessions take to read."""

import pytest
from msgspec.structs import replace

from enbanc.coordinator.engine import Engine
from enbanc.coordinator.placement.room import DRAFTS
from enbanc.domain.settings import Settings
from enbanc.tuning import Tuning
from enbanc.wire.reuse import handle_of
from enbanc.worker.budget import Budget
from enbanc.worker.scorer import Scorer
from tests.engine.rig import Rig
from tests.engine.test_copies import PROMPT, Busy
from tests.engine.test_homes import LONG, NO_COPIES, held, omit
from tests.engine.test_room import Roomy, begin, limited, play, running, sizes_at


def unread_at(rig):
    """What each of the first firm's servers has yet to read."""
    return rig.engine._dispatch.seating.tally()[2, 0]


def without_reading(monkeypatch, rig, link, least=5):
    """The server answers, and says that it has a backlog, but never gets to an unread text."""
    fit = rig.scorers[link].batcher.budget.fit

    def neglect(nodes, unread, *rest):
        reads, served = fit(nodes, unread, *rest)
        return reads * (unread < least), served

    monkeypatch.setattr(rig.scorers[link].batcher.budget, "fit", neglect)


def timed(monkeypatch, rig, link, token_s=1e-5):
    """The rig's passes take no time, so its servers would seem to have just started."""
    meter = rig.scorers[link].batcher.meter
    monkeypatch.setattr(meter, "record", lambda *_: None)
    meter.token_s, meter.is_sure = token_s, True


@pytest.mark.parametrize("first", [0, 1, 2])
@pytest.mark.usefixtures("unchecked")
def test_when_a_whole_firm_returns_each_session_goes_back_to_its_cache(monkeypatch, first):
    rig = Busy(3, 24, tuning=NO_COPIES)
    rig.rounds(10)
    before = [held(rig, link) for link in range(3)]
    for link in range(3):
        timed(monkeypatch, rig, link)
        rig.engine.detach(link)
    rig.rounds(5, without=range(3))
    with monkeypatch.context() as patched:
        without_reading(patched, rig, first)
        rig.connect(first)
        rig.rounds(2, without={0, 1, 2} - {first})
        for link in {0, 1, 2} - {first}:
            rig.connect(link)
        assert len(rig.rounds(5)) == 24
    assert [held(rig, link) for link in range(3)] == before
    rig.assert_ends_right()


@pytest.mark.usefixtures("unchecked")
def test_a_server_that_wakes_takes_back_those_that_still_wait_and_no_others(monkeypatch):
    monkeypatch.setattr("enbanc.coordinator.placement.homes._LOPSIDED", 100)
    rig = Busy(3, 24, tuning=NO_COPIES)
    rig.rounds(10)
    lost = held(rig, 0)
    without_reading(monkeypatch, rig, 1)
    rig.engine.detach(0)
    rig.rounds(8, without=[0])
    waiting, read = lost & held(rig, 1), lost & held(rig, 2)
    assert waiting
    assert read
    timed(monkeypatch, rig, 0)
    rig.connect(0)
    assert len(rig.rounds(5)) == 24
    assert held(rig, 0) == waiting
    assert not lost & held(rig, 1)


def test_a_server_that_has_restarted_takes_back_only_its_share_of_the_reading(monkeypatch):
    monkeypatch.setattr("enbanc.coordinator.placement.homes._LOPSIDED", 100)
    rig = Busy(4, 64, tuning=NO_COPIES)
    rig.rounds(10)
    lost = held(rig, 0)
    rig.restart(0, 1000)
    rig.engine.detach(0)
    for link in range(4):
        without_reading(monkeypatch, rig, link)
    rig.rounds(4, without=[0])
    rig.connect(0)
    rig.rounds(5)
    assert all(len(lost & held(rig, link)) in (3, 4, 5) for link in range(4))


@pytest.mark.usefixtures("unchecked")
def test_a_session_that_one_firm_has_read_again_stays_there_while_it_waits_for_another(monkeypatch):
    monkeypatch.setattr("enbanc.coordinator.placement.homes._LOPSIDED", 100)
    rig = Busy(2, 24, tuning=NO_COPIES)
    rig.rounds(10)
    timed(monkeypatch, rig, 0)
    rig.engine.detach(0)
    without_reading(monkeypatch, rig, 3)
    rig.engine.detach(2)
    rig.rounds(8, without=[0, 1, 2])
    rig.rounds(4, without=[0, 2])
    rig.connect(0)
    rig.rounds(3, without=[2])
    assert not held(rig, 0)


@pytest.mark.parametrize("tuning", [NO_COPIES, None], ids=["no copies", "copies"])
def test_a_home_that_claims_a_backlog_for_ever_loses_the_sessions_that_it_neglects(monkeypatch, tuning):
    rig = Busy(tuning=tuning)
    monkeypatch.setattr(rig.scorers[0].batcher.budget, "fit", lambda nodes, unread, *_: (unread, nodes < 0))
    monkeypatch.setattr("enbanc.coordinator.placement.dispatch.Dispatch._due_at", lambda *_: 1e9)
    rig.assert_ends_right(steps=1500)


def test_a_long_reading_is_never_thrown_away_for_taking_long(monkeypatch):
    monkeypatch.setattr(Budget, "reading", lambda *_: 1)
    monkeypatch.setattr(Budget, "fit", lambda _, nodes, unread, *rest: (unread.clip(max=1), nodes >= 0))
    rig = limited(None, None, None, tuning=NO_COPIES)
    begin(rig, "long", 400, max_tokens=5)
    play(rig, 420)
    assert len(rig.written["long"]) == 5
    assert rig.read < 2 * 400


def test_omissions_count_only_at_one_root(monkeypatch):
    monkeypatch.setattr("enbanc.coordinator.placement.homes._LOPSIDED", 100)
    rig = Busy(tuning=NO_COPIES)
    for _ in range(3):
        home = int(handle_of("0") in held(rig, 1))
        with monkeypatch.context() as patched:
            omit(patched, rig.scorers[home], "0")
            rig.rounds(12)
        assert handle_of("0") not in held(rig, home)
    assert not rig.halted


def test_sessions_with_no_room_for_a_copy_do_not_wait_for_a_frozen_home():
    rig = limited(*[3 * (100 + DRAFTS)] * 2, tuning=NO_COPIES)
    requests = {name: begin(rig, name, 100, max_tokens=80) for name in "abcd"}
    play(rig, 3)
    assert len(running(rig)) == 4
    frozen = [name for name in requests if handle_of(name) in held(rig, 0)]
    del rig.budgets[0]
    play(rig, 40)
    assert max(len(rig.written[name]) for name in frozen) > 10
    play(rig, 300)
    assert rig.written == {name: rig.expected(*request) for name, request in requests.items()}


@pytest.mark.parametrize("hangs_up", [False, True], ids=["frozen", "gone"])
@pytest.mark.usefixtures("unchecked")
def test_the_others_are_given_equal_amounts_to_read(hangs_up):
    rig = limited(None, tuning=NO_COPIES)
    rig.servers, rig.budgets = 4, {}
    for number in range(30):
        begin(rig, str(number), 10 + number**2 // 3, user=number)
    rig.step()
    rig.scorers += [Scorer(max_entries=1000, audits=True) for _ in range(3)]
    for link in (1, 2, 3):
        rig.connect(link)
        rig.budgets[link] = None
    if hangs_up:
        rig.engine.detach(0)
    play(rig, 1 if hangs_up else 22)
    tokens = [sizes_at(rig, link).sum() for link in (1, 2, 3)]
    assert max(tokens) < 1.1 * min(tokens)


def test_while_a_server_reads_again_the_others_go_on_and_those_that_wait_are_known(monkeypatch):
    rig = limited(None, None, tuning=NO_COPIES, drafter=Roomy(9), draft_tokens=2)
    requests = {str(number): begin(rig, str(number), 390 + number, 90, user=number) for number in range(20)}
    play(rig, 4)
    lost = {name for name in requests if handle_of(name) in held(rig, 0)}
    monkeypatch.setattr(Budget, "reading", lambda *_: 10)
    batcher = rig.scorers[1].batcher
    batcher.budget = Budget(batcher.meter, Tuning())
    rig.engine.detach(0)
    del rig.budgets[0]
    play(rig, 2)
    at_loss = {name: len(rig.written[name]) for name in requests}
    play(rig, 18)
    before = {name: len(rig.written[name]) for name in requests}
    play(rig, 25)
    standing = {name for name in requests if len(rig.written[name]) == at_loss[name]}
    assert set() < standing < lost
    assert rig.stalled(2) == {name: [0] for name in standing}
    assert all(12 <= len(rig.written[name]) - before[name] <= 25 for name in requests.keys() - lost)
    play(rig, 200)
    assert rig.written == {name: rig.expected(*request) for name, request in requests.items()}


@pytest.mark.usefixtures("unchecked")
def test_sessions_that_are_taken_over_go_to_the_servers_that_have_read_them():
    rig = Busy(3, 24, tuning=NO_COPIES)
    before, last = (
        [held(rig, link) for link in range(6)],
        {run.session: run.servers[-2:] for run in rig.decided},
    )
    rig.engine = Engine(rig.roster, None, tuning=NO_COPIES)
    for link in range(6):
        rig.connect(link)
    rig.rounds(2)
    read = rig.read
    for session in sorted(rig.requests, key=handle_of):
        done = rig.written[session]
        rig.engine.open(session, PROMPT + done, len(done), rig.requests[session], 0, servers=last[session])
    assert len(rig.rounds(3)) == 24
    assert [held(rig, link) for link in range(6)] == before
    assert rig.read - read < sum(map(len, rig.written.values())) / 2
    rig.assert_ends_right()


def test_a_stall_of_a_server_that_is_reading_a_lost_ones_sessions_adds_nothing_to_read(monkeypatch):
    rig = Busy(3, 24, tuning=NO_COPIES)
    rig.rounds(10)
    without_reading(monkeypatch, rig, 2)
    monkeypatch.setattr(rig.scorers[2].batcher.budget, "reading", lambda *_: 10)
    timed(monkeypatch, rig, 2, 0.1)
    rig.engine.detach(0)
    rig.rounds(3, without=[0])
    before, unread = held(rig, 2), unread_at(rig).sum()
    rig.rounds(26, without=[0, 1])
    assert held(rig, 2) <= before
    assert unread_at(rig).sum() == unread > 0


def test_copies_for_a_false_alarm_go_as_soon_as_the_home_answers_though_it_has_others_to_read(monkeypatch):
    rig = Busy(3, 24, max_tokens=390, tuning=NO_COPIES)
    rig.rounds(30)
    own = held(rig, 1)
    without_reading(monkeypatch, rig, 1, 100)  # It does read what was written while it was away.
    for seed in range(6):
        rig.engine.open(f"long {seed}", LONG, 0, Settings(seed=seed, max_tokens=200), rig.now)
    rig.rounds(2)
    rig.rounds(26, without=[1])
    assert own & held(rig, 2)
    rig.engine.detach(0)
    rig.rounds(8, without=[0])
    assert not own & held(rig, 2)
    assert own <= held(rig, 1), "its sessions have ended"
    assert rig.scorers[1]._mirrors[0].demands().unread.max() >= 100, "it has nothing to read"


def test_a_server_that_says_it_is_in_a_long_pass_is_taken_for_frozen_only_once_it_falls_silent(monkeypatch):
    rig = Busy(2, 24, max_tokens=390, tuning=NO_COPIES)
    rig.rounds(10)
    timed(monkeypatch, rig, 1, 0.1)
    monkeypatch.setattr(rig.scorers[1].batcher.budget, "fit", lambda nodes, unread, *_: (unread, nodes < 0))
    rig.rounds(3)
    before = held(rig, 0)
    for _ in range(10):
        rig.engine.overhear(1, rig.scorers[1].load, working_at=rig.now)
        rig.rounds(10, without=[1])
    assert held(rig, 0) == before
    rig.rounds(14, without=[1])
    assert len(held(rig, 0)) == rig.engine.sessions > len(before) / 2


@pytest.mark.parametrize("lost", [0, 1])
def test_lockstep_goes_on_after_a_server_is_lost_while_nothing_runs(lost):
    rig = Rig((1, 1), servers=2, policy="lockstep")
    for seed in range(24):
        rig.engine.open(str(seed), [1, 7], 0, Settings(seed=seed, max_tokens=100), 0)
    rig.run(steps=30)
    for seed in range(24):
        rig.engine.close(str(seed))
    for _ in range(5):
        for link in range(4):
            rig.score(link)
            rig.deliver(link)
        rig.step()
    rig.engine.detach(lost)
    rig.step()
    request = Settings(seed=99, max_tokens=5)
    rig.engine.open("later", [1, 7], 0, request, rig.now)
    rig.run(links=[1 - lost, 2, 3], steps=300)
    assert rig.written["later"] == rig.expected([1, 7], request)


def lose_two_of_three(monkeypatch, between):
    rig = limited(None, None, None)
    requests = {str(number): begin(rig, str(number), 390 + number, user=number) for number in range(18)}
    play(rig, 10)
    never_held = {name for name in requests if handle_of(name) not in held(rig, 2)}
    monkeypatch.setattr(Budget, "reading", lambda *_: 20)
    for link, rounds in enumerate((between, 45)):
        rig.engine.detach(link)
        del rig.budgets[link]
        play(rig, rounds)
    return rig, requests, never_held


def test_sessions_carry_on_through_the_loss_of_a_second_server(monkeypatch):
    rig, _, _ = lose_two_of_three(monkeypatch, 300)
    assert (len(running(rig)), rig.stalled(2)) == (18, {})


def test_a_second_loss_at_once_pauses_only_unread_texts_by_name_and_for_their_reading(monkeypatch):
    rig, requests, never_held = lose_two_of_three(monkeypatch, 2)
    stalled = rig.stalled(2)
    assert set() < stalled.keys() <= never_held < requests.keys()
    before = {name: len(rig.written[name]) for name in requests}
    play(rig, 5)
    standing = {name for name in requests if len(rig.written[name]) == before[name]}
    assert standing <= stalled.keys()
    assert all(firms == [0] for firms in stalled.values())
    play(rig, sum(len(requests[name][0]) + before[name] for name in stalled) // 20)
    assert (rig.halted, rig.stalled(2)) == ([], {})
    for name, (prompt, settings) in requests.items():
        assert len(written := rig.written[name]) > before[name]
        assert written == rig.expected(prompt, replace(settings, max_tokens=len(written)))
