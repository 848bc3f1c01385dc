"""Each server has a budget for open sessions, and the engine keeps within it."""

import itertools
import random

import numpy as np
import pytest

from enbanc.coordinator.placement import admission
from enbanc.coordinator.placement.admission import LEAST_TURN
from enbanc.coordinator.placement.room import DRAFTS, FILL
from enbanc.coordinator.placement.states import State
from enbanc.domain.settings import Settings
from enbanc.tuning import Tuning
from tests.engine.rig import MadeUp, Rig
from tests.engine.test_fairness import LAWYERS, LONG, SHORT

NO_COPIES, ALL_COPIES = Tuning(keepers=0), Tuning()
FOR_100 = 100 + DRAFTS


class Roomy(MadeUp):
    context = 8000


def limited(*budgets, weights=(1,), **options):
    """A budget for each link."""
    models = [Roomy(firm) for firm in range(len(weights))]
    rig = Rig(weights, models=models, servers=len(budgets) // len(weights), **options)
    rig.budgets = dict(enumerate(budgets))
    for link, budget in rig.budgets.items():
        rig.engine.limit(link, budget)
    return rig


def begin(rig, name, size, max_tokens=3000, user=0, **options):
    request = [1, *[7] * (size - 1)], Settings(seed=len(name) + size, max_tokens=max_tokens, ignore_eos=True)
    rig.engine.open(name, request[0], 0, request[1], rig.now, user=user, **options)
    return request


def sizes_at(rig, link):
    sizes = rig.scorers[link]._mirrors[0].forest.slots["size"]
    return sizes[sizes > 0]


def play(rig, rounds=1):
    """No server is ever sent more than it can hold, unless that is one session."""
    for _ in range(rounds):
        rig.step()
        for link, budget in rig.budgets.items():
            rig.score(link)
            rig.deliver(link)
            sizes = sizes_at(rig, link)
            assert budget is None or len(sizes) < 2 or np.sum(sizes + DRAFTS) <= budget


def running(rig):
    return list(rig.engine.states[State.RUNNING])


@pytest.mark.heavy
@pytest.mark.parametrize("seed", range(5))
def test_with_twice_what_fits_all_end_within_the_limit_and_little_is_read_again(seed, monkeypatch):
    monkeypatch.setattr(admission, "LEAST_TURN", LEAST_TURN // 8)
    rng = random.Random(seed)
    sizes = {str(number): rng.choice([6, 50, 375]) for number in range(30)}
    lengths = {session: rng.choice([12, 88, 375]) for session in sizes}
    rig, started = limited(sum(sizes.values()) // 2, tuning=Tuning(least_burst=1e9)), {}
    for session, size in sizes.items():
        begin(rig, session, size, lengths[session])
    for _ in range(sum(lengths.values())):
        play(rig)
        for name in running(rig):
            if name not in started and any(str(earlier) not in started for earlier in range(int(name))):
                assert rig.engine.states.entries[name].yields
            started[name] = None
        if not rig.engine.sessions:
            break
    assert {session: len(tokens) for session, tokens in rig.written.items()} == lengths
    assert all(int(a) < int(b) or sizes[a] < sizes[b] for a, b in itertools.combinations(started, 2))
    assert rig.read - sum(sizes.values()) < 1.5 * sum(lengths.values())


def test_nobody_delays_a_long_session_by_passing_it_and_it_runs_alone_if_it_must():
    rig = limited(1000)
    for name, size in [("a", 100), ("long", 1500), ("b", 100)]:
        begin(rig, name, size)
    while len(rig.written["a"]) < LEAST_TURN:
        assert "a" in rig.engine.states[State.RUNNING if rig.now else State.QUEUED]
        play(rig)
    assert running(rig) == ["long"]
    play(rig, LEAST_TURN + 10)
    assert (running(rig), len(rig.written["a"]), rig.engine.full_firm) == (["long"], LEAST_TURN, 0)
    rig.engine.close("long")
    play(rig)
    assert (running(rig), rig.engine.full_firm) == (["a"], 0)  # Both have grown, and no longer fit together.
    rig.engine.close("a")
    play(rig)
    assert (running(rig), rig.engine.full_firm) == (["b"], None)


def test_a_session_that_cannot_borrow_room_keeps_its_place_behind_a_long_one():
    rig = limited(1000)
    for name, size in [("a", 100), ("long", 1500), ("b", 700)]:
        begin(rig, name, size)
    play(rig, 2 * LEAST_TURN + 10)
    assert (running(rig), rig.written["b"]) == (["long"], [])
    rig.engine.close("long")
    play(rig)
    assert running(rig) == ["b"]


def test_a_server_with_less_room_stops_the_latest_sessions():
    rig = limited(None)
    for name in "abcd":
        begin(rig, name, 100)
    rig.step()
    rig.engine.limit(0, 2 * FOR_100)
    rig.step()
    assert running(rig) == ["a", "b"]
    rig.engine.limit(0, None)
    rig.step()
    assert running(rig) == ["a", "b", "d", "c"]


def test_room_goes_to_the_user_who_holds_least():
    rig = limited(3 * FOR_100)
    for name in "abcd":
        begin(rig, name, 100)
    play(rig)
    begin(rig, "lawyer's", 100, user=1)
    play(rig)
    assert running(rig) == ["a", "b"]
    rig.engine.close("a")
    play(rig)
    assert running(rig) == ["b", "lawyer's"]


def test_no_room_is_kept_for_sessions_that_are_held_back():
    rig = limited(6000, answer_s=0)
    for user in LAWYERS:
        begin(rig, f"lawyer {user}", len(SHORT), 250, user)
    for number in range(300):
        begin(rig, f"bulk {number}", len(LONG), 5)
    play(rig, 60)
    assert len(rig.engine.held_back) > 200
    begin(rig, "new", 301, 5, user=99)
    play(rig, 2)  # one round to ask, and one to decide
    assert rig.written["new"]


@pytest.mark.parametrize("tuning", [NO_COPIES, ALL_COPIES], ids=["no copies", "copies"])
def test_a_firms_servers_add_up_and_a_copy_keeps_nobody_waiting(tuning):
    each = FOR_100 / FILL + 20
    rig = limited(2 * each, 2 * each, 2 * each, each, each, 5 * each, weights=(1, 2), tuning=tuning)
    requests = {}
    for number in range(7):
        requests[str(number)] = begin(rig, str(number), 100, 40)
        play(rig)
        assert len(running(rig)) == min(number + 1, 6)
        if number == 0:
            assert sum(rig.scorers[link].sessions for link in range(3)) == 1 + (tuning is ALL_COPIES)
    assert rig.engine.full_firm == 0
    play(rig, 100)
    assert rig.written == {name: rig.expected(*request) for name, request in requests.items()}


def test_a_long_session_waits_for_the_server_that_can_hold_it():
    rig = limited(300, 1500, tuning=NO_COPIES)
    for name in "ab":
        begin(rig, name, 900, 5)
    for _ in range(20):
        play(rig)
        assert not rig.scorers[0].sessions
    assert not rig.engine.sessions


@pytest.mark.parametrize("seed", range(4))
def test_servers_that_come_and_go_are_never_overfilled_and_change_no_token(seed):
    rng = random.Random(seed)
    budgets = [rng.choice([300, 500, 900]) for _ in range(6)]
    rig = limited(*budgets, weights=(1, 2), tuning=rng.choice([NO_COPIES, ALL_COPIES]), drafter=Roomy(9))
    requests = {str(n): begin(rig, str(n), rng.randrange(2, 200), 60, user=n % 3) for n in range(20)}
    for _ in range(200):
        link = rng.randrange(6)
        rig.engine.detach(link)
        del rig.budgets[link]
        play(rig, 4)
        rig.connect(link)
        rig.budgets[link] = budgets[link]
        rig.engine.limit(link, budgets[link])
        play(rig, 4)
        if not rig.engine.sessions:
            break
    assert rig.engine.counters["space_waits"]
    assert rig.written == {name: rig.expected(*request) for name, request in requests.items()}
