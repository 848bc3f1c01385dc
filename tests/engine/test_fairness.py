"""What one user's sessions may cost while another user has some."""

import pytest

from enbanc.domain.settings import Reconstruction, Settings
from enbanc.tuning import Tuning
from enbanc.wire.feed import Spenders
from tests.engine.rig import STEP_S, Rig

SHORT, LONG = [1, 7, 9], [1, *[7] * 350]
HEAVY, LAWYERS = 0, range(1, 7)
SMALL = Tuning(least_burst=100, least_earnings=1, round_share=0.2)
"""The made-up models' context is 400 tokens, so a burst must be smaller than usual."""


def court(lawyers=LAWYERS, tuning=SMALL):
    """With no drafter, and a round that is all load, each lawyer spends one token a round."""
    rig = Rig([1], answer_s=0, tuning=tuning)
    for user in lawyers:
        rig.engine.open(f"lawyer {user}", SHORT, 0, Settings(seed=user, max_tokens=390), 0, user=user)
    return rig


def play(rig, rounds):
    for _ in range(rounds):
        rig.step()
        rig.score(0)
        rig.deliver(0)


def submit(rig, names, prompt, **settings):
    request = Settings(seed=1, **settings)
    for name in names:
        rig.engine.open(name, prompt, 0, request, rig.now, user=HEAVY)
    return request


def test_a_user_who_is_alone_starts_everything_at_once():
    rig = court(lawyers=())
    submit(rig, map(str, range(30)), LONG, max_tokens=1)
    rig.step()
    assert rig.engine.counters["nodes"] == 30


def test_even_alone_she_has_only_so_much_waiting_to_be_read():
    rig = court(lawyers=(), tuning=Tuning(least_burst=100, least_unread=1000))
    submit(rig, map(str, range(30)), LONG, max_tokens=1)
    rig.step()
    assert rig.engine.counters["nodes"] == 5  # 1,000 tokens, two bursts, and the prompt that passes them
    play(rig, 10)
    assert not rig.engine.sessions


def test_alone_at_one_coordinator_she_waits_while_a_gateway_says_that_she_is_in_others_way():
    rig, elsewhere = court(lawyers=()), dict.fromkeys(LAWYERS, 100)
    submit(rig, "a", LONG, max_tokens=40)
    play(rig, 1)
    spenders = Spenders.of([rig.engine.fairness.spending(rig.now), elsewhere])
    assert (spenders.users, max(spenders.shares, key=spenders.shares.get)) == (7, HEAVY)
    rig.engine.fairness.overhear(spenders, rig.now)
    play(rig, 10)
    rig.engine.close("a")
    submit(rig, "bcd", LONG, max_tokens=1)
    play(rig, 10)
    assert rig.engine.held_back == set("cd")
    assert rig.engine.step(rig.now).wake_at is not None
    play(rig, 30)  # the gateway has gone quiet
    assert not rig.engine.sessions


def test_long_prompts_wait_their_turn_while_a_newcomer_starts_at_once():
    rig = court()
    play(rig, 10)
    submit(rig, "abcdef", LONG, max_tokens=1)
    play(rig, 10)
    assert rig.engine.held_back == set("bcdef")
    rig.engine.open("new", LONG, 0, Settings(seed=1, max_tokens=1), rig.now, user=99)
    play(rig, 3)
    assert rig.written["new"]
    play(rig, 300)
    assert rig.written["b"]
    assert rig.engine.held_back >= set("def")
    rig.run()
    assert all(rig.written[name] for name in "abcdef")


def test_a_debt_is_paid_in_time_however_little_the_others_spend():
    rig = court(tuning=Tuning(least_burst=100))
    play(rig, 10)
    submit(rig, "abcdef", LONG, max_tokens=1)
    play(rig, 240)
    assert not rig.engine.held_back


@pytest.mark.parametrize("cached", [False, True])
def test_a_cancelled_prompt_is_charged_and_a_cached_one_is_not(cached):
    rig = court()
    play(rig, 10)
    submit(rig, "a", LONG, max_tokens=40)
    play(rig, 1)
    rig.engine.close("a")
    rig.engine.fairness.refund(HEAVY, len(LONG) * cached)
    play(rig, 10)
    submit(rig, "b", SHORT, max_tokens=40)
    play(rig, 1)
    assert rig.engine.held_back == (set() if cached else {"b"})


@pytest.mark.parametrize("reconstruction", list(Reconstruction))
def test_a_job_that_began_alone_gives_way_and_still_writes_the_same_text(reconstruction):
    rig, names = court(lawyers=()), [str(number) for number in range(12)]
    request = submit(rig, names, SHORT, max_tokens=120, k=48, reconstruction=reconstruction)
    play(rig, 2)
    for user in LAWYERS:
        rig.engine.open(f"lawyer {user}", SHORT, 0, Settings(seed=user, max_tokens=110), 0, user=user)
    play(rig, 100)
    assert len(rig.engine.held_back) >= 9
    rig.run()
    assert [rig.written[name] for name in names] == [rig.expected(SHORT, request)] * len(names)


@pytest.mark.parametrize(("sessions", "gives_way"), [(5, False), (9, True)])
def test_lists_alone_may_take_less_than_her_whole_share(sessions, gives_way):
    """Beside 36 others, 9 sessions spend just her share of 20%."""
    rig = court(lawyers=(), tuning=Tuning(least_burst=100, burst_s=0, least_earnings=1, round_share=0.2))
    submit(rig, map(str, range(sessions)), SHORT, max_tokens=390, k=8)
    play(rig, 1)
    for user in range(1, 37):
        rig.engine.open(f"lawyer {user}", SHORT, 0, Settings(seed=user, max_tokens=390, k=8), 0, user=user)
    play(rig, 380)
    assert bool(rig.engine.counters["parked"]) == gives_way


def test_beside_one_lawyer_she_may_spend_only_as_much_as_that_one():
    rig = court(lawyers=())
    submit(rig, "abcd", SHORT, max_tokens=390, k=8)
    play(rig, 1)
    rig.engine.open("lawyer", SHORT, 0, Settings(seed=1, max_tokens=390, k=8), 0, user=1)
    play(rig, 350)
    assert rig.engine.counters["parked"]
    assert len(rig.written["lawyer"]) > 340


def play_overhearing(rig, rounds, elsewhere):
    for _ in range(rounds):
        rig.engine.fairness.overhear(Spenders.of([rig.engine.fairness.spending(rig.now), elsewhere]), rig.now)
        play(rig, 1)


@pytest.mark.parametrize(("hers_elsewhere", "waits"), [(0, False), (400, True)])
def test_a_users_only_session_runs_up_no_debt_however_little_the_other_user_spends(hers_elsewhere, waits):
    rig = court(lawyers=())
    submit(rig, "a", SHORT, max_tokens=390, k=8)
    play_overhearing(rig, 380, {HEAVY: hers_elsewhere, 1: 10})
    rig.engine.close("a")
    submit(rig, "bc", SHORT, max_tokens=9)
    play(rig, 1)
    assert ("b" in rig.engine.held_back) == waits


@pytest.mark.parametrize("idle", [False, True])
@pytest.mark.parametrize("same_coordinator", [False, True])
def test_a_job_that_arrives_beside_one_lawyer_starts_only_a_burst(same_coordinator, idle):
    rig = Rig([1], answer_s=STEP_S * idle, tuning=SMALL)
    if same_coordinator:
        rig.engine.open("lawyer", SHORT, 0, Settings(seed=1, max_tokens=390), 0, user=1)
    else:  # She has spent so much that the job will be no hog for a while.
        submit(rig, "a", SHORT, max_tokens=390)
    play_overhearing(rig, 12, {1: 100_000 * (not same_coordinator)})
    submit(rig, map(str, range(30)), LONG, max_tokens=1)
    play(rig, 1)
    assert len(rig.engine.held_back) >= 28


def test_the_gap_between_a_lawyers_sessions_does_not_free_the_job():
    rig = court(lawyers=())
    submit(rig, "a", SHORT, max_tokens=390)
    play_overhearing(rig, 10, {1: 10})
    submit(rig, map(str, range(30)), LONG, max_tokens=1)
    play_overhearing(rig, 10, {1: 10})
    play_overhearing(rig, 20, {})
    assert len(rig.engine.held_back) >= 27
    play_overhearing(rig, 30, {})  # The lawyer has gone for good.
    assert not rig.engine.held_back


def test_a_cached_prompt_earns_her_nothing():
    def started(prompt):
        rig = court()
        for number in range(30):
            submit(rig, [str(number)], prompt, max_tokens=1)
        refunded = set()
        for _ in range(380):
            play(rig, 1)
            for name in {name for name in map(str, range(30)) if rig.written.get(name)} - refunded:
                refunded.add(name)
                rig.engine.fairness.refund(HEAVY, len(prompt) - len(SHORT))
        return len(refunded)

    assert 0 < started(LONG) <= started(SHORT) < 30


@pytest.mark.parametrize("dear", [{"k": 56}, {"k": 8, "top_p": 0.999}])
def test_a_long_list_or_a_wide_nucleus_costs_more(dear):
    def parked(**settings):
        rig = court(lawyers=())
        submit(rig, "abc", SHORT, max_tokens=390, reconstruction=Reconstruction.UNIFORM, **settings)
        play(rig, 1)
        for user in LAWYERS:
            rig.engine.open(f"lawyer {user}", SHORT, 0, Settings(seed=user, max_tokens=390), 0, user=user)
        play(rig, 100)
        return rig.engine.counters["parked"]

    assert parked(k=8, top_p=0.9) == 0 < parked(**dear)


@pytest.mark.parametrize("reconstruction", list(Reconstruction))
def test_a_session_that_gave_way_keeps_its_own_settings_when_others_take_its_slot(reconstruction):
    rig, requests = court(lawyers=()), {}

    def begin(name, prompt, user, **settings):
        requests[name] = prompt, Settings(seed=len(requests), **settings)
        rig.engine.open(name, prompt, 0, requests[name][1], rig.now, user=user)

    for number in range(12):
        begin(str(number), SHORT, HEAVY, max_tokens=120, k=48, reconstruction=reconstruction)
    play(rig, 2)
    for user in LAWYERS:
        begin(f"lawyer {user}", SHORT, user, max_tokens=110)
    play(rig, 100)
    assert rig.engine.counters["parked"]
    for user in range(100, 112):
        begin(f"newcomer {user}", SHORT, user, max_tokens=2, temperature=2)
    rig.run()
    assert rig.written == {name: rig.expected(*request) for name, request in requests.items()}


def test_a_negative_penalty_costs_more_since_each_firm_must_go_through_its_whole_row():
    def spent(penalty):
        rig = court(lawyers=())
        submit(rig, "a", SHORT, max_tokens=390, frequency_penalty=penalty)
        play(rig, 60)
        return rig.engine.fairness.spending(rig.now)[HEAVY] / rig.engine.counters["nodes"]

    assert spent(-0.1) > 4 * spent(0.1)


def test_the_last_sessions_of_a_user_whose_debt_still_grows_give_way_too():
    rig, fewest = court(lawyers=()), 6
    submit(rig, "abcdef", SHORT, max_tokens=390, frequency_penalty=-0.1)
    rig.engine.open("lawyer", SHORT, 0, Settings(seed=1, max_tokens=390), 0, user=LAWYERS[0])
    while len(rig.written["lawyer"]) < 380:
        play(rig, 1)
        fewest = min(fewest, 6 - len(rig.engine.held_back))
    assert fewest == 0


@pytest.mark.parametrize(("share", "waits"), [(0.12, False), (0.3, True)])
def test_two_fifths_of_one_coordinator_hold_back_only_a_user_who_is_heavy_in_the_whole_cluster(share, waits):
    rig = court(tuning=Tuning(least_burst=50, burst_s=0.01, least_earnings=1, round_share=0.2))
    submit(rig, "abcd", SHORT, max_tokens=390, ignore_eos=True)
    for _ in range(300):
        rig.engine.fairness.overhear(Spenders(100, {HEAVY: share}), rig.now)
        play(rig, 1)
    submit(rig, "e", SHORT, max_tokens=9)
    play(rig, 1)
    assert ("e" in rig.engine.held_back) == waits


def test_a_session_from_a_lost_coordinator_goes_on_while_its_users_new_ones_wait():
    rig = court()
    play(rig, 10)
    request = submit(rig, "abcdef", LONG, max_tokens=30)
    play(rig, 2)
    rig.written["inherited"] = [7]
    rig.engine.open("inherited", [*SHORT, 7], 1, request, rig.now, user=HEAVY, servers=bytes(1))
    play(rig, 2)
    assert "f" in rig.engine.held_back
    assert len(rig.engine.states.entries["inherited"].tokens) > len(SHORT) + 1


@pytest.mark.parametrize("fault", ["a doubt", "a wrong answer"])
def test_a_firms_fault_sends_no_session_that_has_written_back_to_the_queue(fault):
    rig = court()
    play(rig, 10)
    settings = submit(rig, "abcdef", LONG, max_tokens=40)
    play(rig, 10)
    begun, waiting = {name for name in "abcdef" if rig.written[name]}, set(rig.engine.held_back)
    assert begun
    assert waiting
    if fault == "a doubt":
        rig.engine.distrust()
    for name in begun if fault == "a wrong answer" else ():  # as `OwnedSessions.halted` does
        text = rig.written[name]
        rig.engine.open(name, LONG + text, len(text), settings, rig.now, user=HEAVY, charged=True)
    play(rig, 1)
    assert rig.engine.held_back
    assert begun.isdisjoint(rig.engine.held_back)
