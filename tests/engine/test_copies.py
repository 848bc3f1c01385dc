"""Where copies are cheap, a firm's servers share its sessions and stand in for each other at once."""

from collections import Counter

import numpy as np
import pytest

from enbanc.coordinator.placement import homes
from enbanc.coordinator.placement.homes import FEWEST_SESSIONS
from enbanc.domain.settings import Settings
from enbanc.forest.work import STAND_IN, STANDBY
from enbanc.tuning import Tuning
from enbanc.worker.budget import Budget
from enbanc.worker.scorer import Scorer
from tests.engine.rig import MadeUp, Rig

PROMPT = [1, 7, 9]


def roles_after(rig, link, sends):
    for payload in (payload for to, payload in sends if to == link):
        rig.scorers[link].receive(0, payload)
    return rig.scorers[link]._mirrors[0].roles.tolist()


class Busy(Rig):
    """Two firms, with enough sessions to share. Links 0 and 1 are the first firm's."""

    def __init__(self, servers=2, sessions=FEWEST_SESSIONS + 2, max_tokens=150, **options):
        super().__init__((1, 9), servers=servers, drafter=MadeUp(9), draft_tokens=2, answer_s=0.02, **options)
        self.requests = {str(seed): Settings(seed=seed, max_tokens=max_tokens) for seed in range(sessions)}
        for session, request in self.requests.items():
            self.engine.open(session, PROMPT, 0, request, 0)
        self.rounds(6)

    def rounds(self, count, without=()):
        """For each session that moved, how many of its tokens each of the first firm's servers gave."""
        self.decided.clear()
        for _ in range(count):
            for link in set(range(len(self.scorers))) - set(without):
                self.score(link)
                self.deliver(link)
            self.step()
        givers = {}
        for run in self.decided:
            givers.setdefault(run.session, Counter()).update(run.servers[::2])
        return givers

    def assert_ends_right(self, **options):
        self.run(**options)
        assert self.written == {name: self.expected(PROMPT, each) for name, each in self.requests.items()}


def sole_servers(givers):
    """How many sessions each server had to itself."""
    return Counter(next(iter(servers)) for servers in givers.values() if len(servers) == 1)


@pytest.mark.parametrize("servers", [2, 3])
def test_each_session_is_scored_by_one_server_and_each_server_has_its_share(servers):
    rig = Busy(servers)
    before = dict(rig.engine.counters)
    assert sole_servers(rig.rounds(10)) == dict.fromkeys(range(servers), 18 // servers)
    lists, nodes = (rig.engine.counters[name] - before[name] for name in ("lists", "nodes"))
    assert lists < 1.2 * 2 * nodes
    rig.assert_ends_right()


def test_a_few_sessions_are_asked_of_every_server():
    assert len(Busy(sessions=3).rounds(1, without=[0])) == 3


def test_a_first_token_waits_for_neither_server():
    for stalled in (0, 1):
        rig = Busy()
        rig.engine.open("new", PROMPT, 0, Settings(seed=1, max_tokens=20), rig.now)
        rig.step()
        assert "new" in rig.rounds(2, without=[stalled])


def test_the_twin_takes_over_from_a_stalled_server_with_little_to_read_and_hands_back():
    rig = Busy()
    rig.rounds(20)
    read = rig.read
    assert len(rig.rounds(4, without=[0])) == 18
    assert sole_servers(rig.rounds(4, without=[0])) == {1: 18}
    assert rig.read - read < sum(map(len, rig.written.values()))  # the other firm's reading included
    rig.rounds(6)
    assert sole_servers(rig.rounds(4)) == {0: 9, 1: 9}
    rig.assert_ends_right()


@pytest.mark.parametrize("hangs_up", [False, True], ids=["frozen", "gone"])
def test_every_session_ends_without_one_of_the_servers(hangs_up):
    rig = Busy()
    if hangs_up:
        rig.engine.detach(0)
    rig.assert_ends_right(links=[1, 2, 3])


def test_taking_over_does_not_wait_for_the_prompts_that_are_queued(monkeypatch):
    rig = Busy()
    rig.rounds(7)
    monkeypatch.setattr(Budget, "reading", lambda *_: 300)
    for seed in range(40):
        rig.engine.open(f"new {seed}", [1] + [9] * 300, 0, Settings(seed=seed, max_tokens=10), rig.now)
    rig.rounds(2)
    rig.engine.detach(0)
    rig.rounds(1, without=[0])
    assert rig.rounds(3, without=[0]).keys() >= rig.requests.keys()


def test_the_engine_asks_to_be_woken_when_a_server_would_be_late_and_then_deals_again():
    rig = Busy()
    now = rig.now + rig.answer_s
    for link in (1, 2, 3):
        rig.score(link)
        rig.deliver(link)
    assert roles_after(rig, 1, []).count(STANDBY) == 9
    sends = []
    while now is not None:  # nothing more is heard, so only its own alarms move the engine
        step = rig.engine.step(now)
        now, sends = step.wake_at, sends + step.sends
    assert roles_after(rig, 1, sends).count(STANDBY) == 0


def test_a_server_that_returns_with_an_empty_cache_gets_no_share_until_it_has_read_everything(monkeypatch):
    rig = Busy()
    rig.rounds(20)
    rig.scorers[0] = Scorer(max_entries=1000, audits=True)
    monkeypatch.setattr(rig.scorers[0].batcher.budget, "reading", lambda *_: 10)
    rig.connect(0)
    rig.rounds(2)
    for _ in range(5):
        assert len(rig.rounds(2)) == 18
    monkeypatch.undo()
    rig.rounds(4)
    assert sole_servers(rig.rounds(4)) == {0: 9, 1: 9}


def test_a_server_that_discloses_less_fails_no_session():
    rig = Busy()
    rig.scorers[0], rig.max_entries = Scorer(max_entries=1, audits=True), 1
    rig.connect(0)
    rig.assert_ends_right()
    assert not rig.halted


@pytest.mark.parametrize("servers", [1, 2])
def test_a_server_that_wakes_to_more_than_fits_gives_the_first_tokens_first(monkeypatch, servers):
    rig, asleep = Busy(servers), range(servers)
    rig.rounds(20)
    monkeypatch.setattr(Budget, "reading", lambda *_: 10)
    rig.engine.open("new", PROMPT, 0, Settings(seed=1, max_tokens=100), rig.now)
    rig.rounds(16, without=asleep)
    first = rig.rounds(1, without=asleep[1:])
    assert "new" in first
    assert rig.scorers[0]._mirrors[0].demands().tokens, "everything fitted"
    assert first.keys() | rig.rounds(20, without=asleep[1:]).keys() >= rig.requests.keys()


def test_a_server_that_freezes_with_a_part_of_its_share_unscored_is_replaced(monkeypatch):
    """It has answered every batch, so it is not late, and the other firm has nothing more to say."""
    rig = Busy()
    with monkeypatch.context() as patched:
        patched.setattr(rig.scorers[0].batcher.budget, "fit", lambda nodes, unread, *_: (unread, nodes < 0))
        rig.rounds(31)
    rig.assert_ends_right(links=[1, 2, 3])


def test_the_engine_wakes_to_deal_again_when_every_server_has_answered_and_nothing_moves(monkeypatch):
    """No batch is in flight, so only the alarm for a quiet spell can hand the unscored share over."""
    monkeypatch.setattr(homes, "FEWEST_SESSIONS", 2)  # too few to be lopsided, or moves would keep it busy
    rig = Busy(sessions=4)
    monkeypatch.setattr(rig.scorers[0].batcher.budget, "fit", lambda nodes, unread, *_: (unread, nodes < 0))
    rig.rounds(2)
    for session in rig.rounds(2):
        rig.engine.close(session)
    rig.rounds(1)
    while any(rig.down.values()):  # the drafts run ahead for a while
        rig.rounds(1)
    assert rig.engine.sessions == 2
    due_at = rig.engine.owed_since(0) + Tuning().overdue_server_s
    assert rig.engine.step(rig.now).wake_at == due_at
    assert set(roles_after(rig, 1, rig.engine.step(due_at).sends)) - {0} == {STAND_IN}


class FourTokens(MadeUp):
    def probabilities(self, handle, prefix):
        row = np.zeros(self.vocabulary.size, np.float32)
        row[self.style : self.style + 4] = 0.26, 0.25, 0.25, 0.24
        return row


def test_a_whole_row_replaces_a_capped_twins_list_that_is_as_long():
    """Named tokens make the capped list as long as the row, but only the row's cut-off proves the token."""
    rig = Rig((1, 1.1), models=[FourTokens(10), FourTokens(20)], servers=2)
    for link in (0, 2):
        rig.restart(link, max_entries=4)
    request = Settings(seed=0, max_tokens=3, temperature=0)
    rig.engine.open("s", PROMPT, 0, request, 0)
    for _ in range(30):
        rig.step()
        for link in range(4):
            rig.score(link)
            rig.deliver(link)
    assert not rig.halted
    assert rig.written["s"] == rig.expected(PROMPT, request) == [20] * 3
