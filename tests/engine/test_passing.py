"""A session that awaits room stops nobody whose room it could not use, and no reading is thrown away."""

import random

import numpy as np
import pytest

from enbanc.coordinator.firms.panel import Panel
from enbanc.coordinator.placement import admission
from enbanc.forest import varint
from enbanc.forest.stock import Stock
from enbanc.forest.work import LAST_TURN, Tagged
from enbanc.wire.feed import SILENCE_S
from enbanc.wire.link import Load
from enbanc.wire.reuse import handle_of
from enbanc.worker.cache import Caches
from enbanc.worker.pool import Pool, Pooled
from enbanc.worker.scorer import Scorer
from tests.engine.rig import STEP_S
from tests.engine.test_room import NO_COPIES, begin, limited, play, running, sizes_at
from tests.worker.pooled import Fixed

WHOLE = 2500


@pytest.fixture(autouse=True)
def short_turns(monkeypatch):
    monkeypatch.setattr(admission, "LEAST_TURN", 8)


class Small(Fixed):
    context, read_tokens = 8000, 16384


class Lanes:
    """Several coordinators that share a firm's servers. No model ever holds more than it may."""

    def __init__(self, count, servers=1):
        self.rigs = [limited(*[WHOLE] * servers) for _ in range(count)]
        self.models, self.scorers = [Small(0, WHOLE) for _ in range(servers)], []
        for model in self.models:
            pooled = Pooled(model, pool := Pool(model, WHOLE))
            caches = Caches(pool=lambda _, pool=pool: pool)
            self.scorers.append(Scorer(max_entries=1000, audits=True, caches=caches))
            for feed, rig in enumerate(self.rigs):
                self.scorers[-1].attach(feed, pooled)
                rig.scorers = self.scorers

    def play(self, rounds, frozen=()):
        """The coordinators that are `frozen` do nothing."""
        awake = {feed: rig for feed, rig in enumerate(self.rigs) if feed not in frozen}
        for _ in range(rounds):
            for rig in awake.values():
                rig.step()
            for link, scorer in enumerate(self.scorers):
                for feed, rig in awake.items():
                    while rig.down[link]:
                        scorer.receive(feed, rig.down[link].popleft())
                work = scorer.next_pass(max(rig.now for rig in self.rigs))
                for answer in work.finish(work.run()) if work else ():
                    self.rigs[answer.feed].up[link].append(answer.payload)
                for feed, rig in awake.items():
                    rig.deliver(link)
                    rig.engine.overhear(link, scorer.load, scorer.progress([feed]))
                assert (scorer.caches.check(), self.models[link].peak <= WHOLE) == ([], True)


@pytest.mark.parametrize("count", [1, 2, 3])
def test_short_drafts_go_on_while_a_contract_awaits_the_end_of_another(count):
    lanes = Lanes(count)
    first, second, short = (lanes.rigs[at % count] for at in range(3))
    begin(first, "first", 1100, 150, user=1)
    begin(short, "before", 5, 100, user=2)
    lanes.play(5)
    begin(second, "second", 1100, 10, user=3)
    lanes.play(5)
    begin(short, "after", 5, 100, user=4)
    lanes.play(110)
    assert not second.written["second"]
    assert [len(short.written[name]) for name in ("before", "after")] == [100, 100]
    lanes.play(60)
    assert len(second.written["second"]) == 10


@pytest.mark.parametrize("count", [1, 2])
def test_short_drafts_that_never_stop_coming_do_not_starve_a_contract(count):
    lanes = Lanes(count)
    begin(lanes.rigs[0], "first", 1100, 40, user=1)
    lanes.play(5)
    begin(lanes.rigs[0], "whole", WHOLE, 5, user=2)
    for number in range(30):
        lanes.play(5)
        begin(lanes.rigs[-1], str(number), 100, user=3 + number)
    assert len(lanes.rigs[0].written["whole"]) == 5
    assert len(lanes.rigs[-1].written["0"]) > 20


def test_idle_coordinators_leave_a_twins_room_to_a_contracts_copy():
    lanes = Lanes(3, servers=2)
    begin(rig := lanes.rigs[0], "contract", 1000)
    lanes.play(10)
    assert [len(sizes_at(rig, link)) for link in (0, 1)] == [1, 1]


def test_a_leaving_home_stands_in_beyond_its_share_until_its_twin_has_the_text():
    rig = limited(2000, 2000, tuning=NO_COPIES)
    begin(rig, "contract", 1000)
    play(rig, 5)
    home = int(not len(sizes_at(rig, 0)))
    rig.scorers[home].leaving, rig.budgets = True, {home: None}  # The twin is busy reading.
    rig.engine.limit(home, 600)
    play(rig, 15)
    assert running(rig) == ["contract"]
    assert len(rig.written["contract"]) >= 18


def test_a_reading_that_advances_is_not_moved():
    rig = limited(None, None, tuning=NO_COPIES)
    begin(rig, "contract", 5000)
    rig.step()
    dispatch = rig.engine._dispatch
    seating, home = dispatch.seating, int(dispatch.seating.places["home"][0, 0])
    seating.servers["answered"] = True
    for second in range(1, 267):
        rig.engine._editor.set_time(second)
        seating.hear(0, home, Stock(varint.pack(np.array([0, 10 * min(second, 200)]))), 1 << 30, second)
        assert dispatch._homes.rebalance(second) == (second == 266)
    assert seating.places["home"][0, 0] == 1 - home


@pytest.mark.heavy
@pytest.mark.parametrize("seed", range(9))
def test_with_little_room_and_long_prompts_every_session_ends_with_the_right_text(seed):
    draw, asked = random.Random(seed), []
    lanes = Lanes(1 + seed % 3, servers=1 + seed % 2)
    for number in range(20):
        rig, size = draw.choice(lanes.rigs), draw.choice([5, 5, 60, 400, 1100, 3000])
        bulk = seed >= 6 and number % 7 > 1
        asked.append((rig, begin(rig, str(number), size, draw.choice([5, 70]), user=number % 7, bulk=bulk)))
        lanes.play(draw.randrange(8))
    lanes.play(1500)
    assert [rig.written[str(at)] for at, (rig, _) in enumerate(asked)] == [
        rig.expected(*x) for rig, x in asked
    ]


def test_a_contract_that_loses_its_room_in_mid_text_writes_again_within_a_minute():
    rig = limited(None)
    for user, name in enumerate("ab"):
        begin(rig, name, 2000, 2000, user=user)
    play(rig, 10)
    rig.engine.limit(0, 3000)
    play(rig, 2)
    before = {name: len(tokens) for name, tokens in rig.written.items()}
    play(rig, round(60 / STEP_S))
    assert [name for name in "ab" if len(rig.written[name]) > before[name] > 0] == ["a", "b"]


@pytest.fixture
def quick_turns(monkeypatch):
    """A turn lasts 40 rounds."""
    monkeypatch.setattr(admission, "TURN_S", 40 * STEP_S)


def longest_pauses(lanes, rounds):
    """In rounds, of each session that is open at first."""
    pauses = {(rig, name): 0 for rig in lanes.rigs for name in rig.engine.states.entries}
    for _ in rounds:
        lanes.play(1)
        for rig, name in pauses:
            pauses[rig, name] = max(pauses[rig, name], round((rig.now - rig.moved_at[name]) / STEP_S))
    return sorted(pauses.values())


@pytest.mark.parametrize("count", [1, 2, 3])
def test_contracts_that_do_not_fit_together_take_turns_and_keep_their_texts(count, quick_turns):
    lanes, asked = Lanes(count), {}
    for user, name in enumerate("abc"):
        asked[rig, name] = begin(rig := lanes.rigs[user % count], name, 1500 + user, 130, user=user)
        lanes.play(3)
    assert longest_pauses(lanes, range(300))[-1] < 140  # three turns, since lanes alternate
    lanes.play(150)
    assert [rig.written[name] for rig, name in asked] == [rig.expected(*x) for x in asked.values()]


def test_a_session_that_another_coordinators_keep_out_is_known_to_await_room_and_is_not_read():
    first, second = (lanes := Lanes(2)).rigs
    for user, rig in enumerate(lanes.rigs):
        begin(rig, str(user), 1500, 40, user=user)
        lanes.play(10)
    assert (first.engine.lacking_room(), second.engine.lacking_room()) == (set(), {"1"})
    assert (second.engine.full_firm, lanes.models[0].computed[handle_of("1")]) == (0, 0)
    lanes.play(70)
    assert (len(second.written["1"]), second.engine.lacking_room(), second.halted) == (40, set(), [])


def test_a_session_opens_at_the_server_that_other_coordinators_leave_free():
    lanes = Lanes(2, servers=2)
    for user, rig in enumerate(lanes.rigs):
        begin(rig, str(user), 1500, user=user)
        rig.engine.tag(str(user), Tagged(handle_of(str(user)), [7]))
        lanes.play(10)
        assert rig.written[str(user)]


def test_a_coordinator_that_hangs_keeps_only_the_room_that_nobody_wants():
    first, second = (lanes := Lanes(2)).rigs
    asked = begin(first, "first", 1500, 30, user=1)
    lanes.play(10)
    lanes.scorers[0].note_silent([0])
    begin(second, "second", 1500, 20, user=2)
    lanes.play(30, frozen=[0])
    assert len(second.written["second"]) == 20
    lanes.scorers[0].note_silent([])
    lanes.play(40)
    assert first.written["first"] == first.expected(*asked)


def test_a_roster_that_lacks_a_firm_keeps_only_the_room_that_nobody_wants():
    first, second = (lanes := Lanes(2)).rigs
    begin(first, "first", 1500, user=1)
    lanes.play(10)
    first.engine.note_stuck(stuck=True)
    lanes.play(10)
    assert not first.engine.lacking_room()
    begin(second, "second", 1500, 20, user=2)
    lanes.play(30)
    assert len(second.written["second"]) == 20


def test_a_faulty_servers_last_turn_cannot_spoil_the_work_of_the_others():
    rig = limited(WHOLE, WHOLE, weights=(1, 1))
    rig.engine.overhear(0, Load(last_turn=LAST_TURN))
    rig.engine.note_stuck(stuck=True)
    asked = {name: begin(rig, name, 100, 20, bulk=True) for name in "ab"}
    play(rig, 30)
    assert rig.written == {name: rig.expected(*each) for name, each in asked.items()}


@pytest.mark.parametrize("count", [1, 2])
def test_no_more_contracts_give_way_than_the_waiter_needs(count, quick_turns):
    lanes = Lanes(count)
    for user in range(4):
        begin(lanes.rigs[0], str(user), 400, user=user)
    lanes.play(55)
    begin(lanes.rigs[-1], "waiter", 600, user=9)
    pauses = longest_pauses(lanes, range(30))
    assert lanes.rigs[-1].written["waiter"]
    assert pauses.count(0) == 2 + (
        count > 1
    )  # A server lets the others use the room that is kept for growth.


def test_a_users_short_drafts_do_not_cost_her_contract_its_turn(quick_turns):
    lanes = Lanes(1)
    for user, name in enumerate("ab"):
        begin(rig := lanes.rigs[0], name, 1200, user=user)
    for number in range(25):
        begin(rig, str(number), 5, 6, user=1)
        lanes.play(3)
    assert rig.written["b"]


def test_a_contract_writes_for_twice_as_long_as_it_took_to_read(quick_turns):
    rig = limited(WHOLE)
    for user, name in enumerate("ab"):
        begin(rig, name, 1500, user=user)
    for _ in range(50):
        rig.step()
    play(rig, 120)
    assert running(rig) == ["b"]
    assert len(rig.written["a"]) >= 100


def test_a_firms_outage_during_a_reading_does_not_lengthen_the_turn(quick_turns):
    rig = limited(WHOLE)
    for user, name in enumerate("ab"):
        begin(rig, name, 1500, user=user)
    panel = Panel(rig.roster, None, rig.engine, rig.now)  # No server is seated at it.
    for _ in range(round(2 * SILENCE_S / STEP_S) + 50):
        rig.step()
        panel.roll_call(rig.now)
    play(rig, 50)
    assert rig.written["a"]
    assert running(rig) == ["b"]


@pytest.mark.parametrize("count", [1, 3])
def test_bulk_work_ends_no_lawyers_turn_and_gets_room_after_the_lawyers(count, quick_turns):
    lanes = Lanes(count)
    first, clerk, second = (lanes.rigs[at % count] for at in range(3))
    begin(first, "first", 1500, 100, user=1)
    lanes.play(5)
    begin(clerk, "bulk", 1500, 5, user=2, bulk=True)
    lanes.play(80)
    begin(second, "second", 1500, 20, user=3)
    while len(first.written["first"]) + len(second.written["second"]) < 120:
        assert not clerk.written["bulk"]
        assert first.now < 150 * STEP_S
        lanes.play(1)
    lanes.play(10)
    assert len(clerk.written["bulk"]) == 5


def test_her_short_draft_does_not_put_her_contract_behind_every_newcomer():
    rig = limited(WHOLE)
    for name, size, user in [("first", 1200, 1), ("draft", 5, 2), ("hers", 1200, 2), ("later", 1200, 3)]:
        begin(rig, name, size, user=user)
        play(rig)
    rig.engine.close("first")
    play(rig)
    assert running(rig) == ["draft", "hers"]


@pytest.mark.parametrize("second", [450, 400, 300])
def test_a_users_second_contract_gets_a_turn_while_her_first_writes(second, quick_turns):
    rig = (lanes := Lanes(1)).rigs[0]
    for user, size in enumerate([500, 490, 400]):
        begin(rig, str(user), size, user=user)
        lanes.play(2)
    begin(rig, "second", second, 5, user=2)
    lanes.play(140)
    assert rig.written["second"]


def test_her_contracts_take_turns_with_each_other_and_unseat_nobody_else(quick_turns):
    rig = (lanes := Lanes(1)).rigs[0]
    for user, size in enumerate([500, 490, 450]):
        begin(rig, str(user), size, user=user)
        lanes.play(2)
    others = [rig.engine.states.entries[name] for name in "01"]
    begin(rig, "second", 300, user=2)
    lanes.play(50)
    assert rig.written["second"]
    assert [each.has_waited for each in others] == [False, False]


def test_her_second_contract_gets_a_turn_although_somebody_else_always_waits(quick_turns):
    rig = (lanes := Lanes(1)).rigs[0]
    for name, size, user in [("a", 500, 0), ("b", 490, 1), ("first", 400, 2), ("c", 500, 3)]:
        begin(rig, name, size, user=user)
        lanes.play(2)
    begin(rig, "second", 400, 5, user=2)
    lanes.play(140)
    assert rig.written["second"]


def test_a_users_own_short_draft_does_not_let_later_sessions_starve_her_contract(quick_turns):
    rig = (lanes := Lanes(1)).rigs[0]
    begin(rig, "short", 5, user=1)
    for number in range(40):
        begin(rig, str(number), 300, 20, user=2 + number)
        lanes.play(5)
        if number == 4:
            begin(rig, "contract", 1800, 5, user=1)
    assert rig.written["contract"]


@pytest.mark.parametrize("count", [1, 2, 3])
def test_short_bulk_work_that_never_stops_coming_does_not_starve_a_bulk_contract(count, quick_turns):
    rig = (lanes := Lanes(count)).rigs[0]
    for number in range(40):
        begin(lanes.rigs[-1 - number % max(count - 1, 1)], str(number), 300, 20, user=2, bulk=True)
        lanes.play(5)
        if number == 4:
            begin(rig, "contract", 1800, 5, user=1, bulk=True)
    assert rig.written["contract"]


@pytest.mark.parametrize("count", [1, 2])
def test_bulk_contracts_take_turns_and_no_lawyer_waits_for_that(count, quick_turns):
    lanes, asked = Lanes(count), {}
    last = lanes.rigs[-1]
    for user, (name, size) in enumerate([("a", 1000), ("b", 1300)]):
        asked[rig, name] = begin(rig := lanes.rigs[user % count], name, size, 70, user=user, bulk=True)
        lanes.play(3)
    for number in range(15):
        begin(rig := lanes.rigs[number % count], str(number), 5, 20, user=3 + number)
        lanes.play(4)
        assert len(rig.written[str(number)]) >= 2
    assert last.written["b"]
    assert len(lanes.rigs[0].written["a"]) < 70
    lanes.play(100)
    assert [rig.written[name] for rig, name in asked] == [rig.expected(*x) for x in asked.values()]
