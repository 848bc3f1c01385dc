"""A coordinator keeps to its shares of its cell's servers, whatever their numbers."""

import numpy as np
import pytest

from enbanc.coordinator.placement.homes import CHECK_EVERY
from enbanc.forest.work import DRAFTS, Tagged, Work
from enbanc.tuning import Tuning
from enbanc.wire.link import Load
from enbanc.wire.reuse import handle_of
from tests.engine.rig import STEP_S, Rig
from tests.engine.test_copies import PROMPT
from tests.engine.test_homes import NO_COPIES, counts, held, start


def only(number):
    return [dict.fromkeys(range(4), 0) | {number: 1}] * 2


def test_new_sessions_follow_the_shares_and_the_cells_other_servers_keep_copies():
    rig = Rig((1, 1), servers=4)
    rig.engine.assign([{0: 0, 1: 0.1, 2: 0.3}, {}])
    start(rig, range(40))
    rig.step()
    assert counts(rig) == pytest.approx([0, 10, 30, 0, 10, 10, 10, 10], abs=1)
    assert [rig.engine.uses(link) for link in range(4)] == [True, True, True, False]


@pytest.mark.parametrize("positions", [(0, 1), (0.5, 1), (0.6, 0.7)])
def test_a_text_keeps_its_server_when_the_coordinators_ranges_change(positions):
    rig, line = Rig((1,), servers=4, tuning=Tuning(loyal_tokens=1)), [2, 0, 3, 1]
    rig.engine.assign(
        [dict(zip(line, np.diff(np.linspace(0, 1, 5).clip(*positions)), strict=True))], positions
    )
    start(rig, [0], tag=int(0.65 * 2**32))
    rig.step()
    assert counts(rig) == [0, 0, 0, 1]


def test_a_server_that_leaves_the_cell_finishes_what_it_has_and_serves_when_no_other_can():
    rig = Rig((1,), servers=2)
    start(rig, range(4))
    rig.run(steps=3)
    rig.engine.assign([{1: 1}])
    start(rig, range(4, 6), length=300)
    rig.run(steps=3)
    assert (counts(rig), len(held(rig, 0))) == ([2, 4], 4)
    rig.run(steps=150)
    assert (rig.engine.sessions, rig.engine.uses(0)) == (2, False)
    rig.run(links=[0])
    assert not rig.engine.sessions and not rig.halted


def test_the_table_is_as_wide_as_the_cell_whatever_the_servers_numbers():
    rig = Rig((1,), servers=2)
    for link, number in enumerate((254, 70)):
        rig.engine.detach(link)
        rig.down[link].clear()
        rig.engine.attach(link, 0, number, max_entries=1000, audits=True)
        rig.engine.note_twins(link, [324 - number])
    requests = start(rig, range(20))
    rig.step()
    counts(rig)
    assert rig.engine._dispatch.seating.servers.shape == (1, 2)
    assert [set(scorer._mirrors[0].sources.tolist()) for scorer in rig.scorers] == [{70, 255}, {254, 255}]
    rig.run()
    assert {number for run in rig.decided for number in run.servers} == {70, 254}
    assert rig.written == {name: rig.expected(PROMPT, each) for name, each in requests.items()}


def test_a_server_is_sent_urgencies_only_for_the_sessions_that_it_works_on():
    rig = Rig((1,), servers=4, tuning=NO_COPIES)
    start(rig, range(12))
    rig.step()
    assert [len(Work.decode(rig.down[link][-1]).urgencies) for link in range(4)] == [3] * 4


def test_a_server_is_sent_nothing_while_it_holds_no_session_and_only_the_tags_of_its_own():
    rig = Rig((1, 2), servers=4, tuning=NO_COPIES)
    requests = {}
    for number, links in (3, {3, 7}), (0, {0, 4}):
        rig.engine.assign(only(number))
        requests |= start(rig, range(len(requests), len(requests) + 6), tag=3 << 30)
        rig.run(steps=6)
        assert {link for link in range(8) if held(rig, link)} == {3, 7} | links
    assert not any(rig.down[link] for link in (1, 2, 5, 6))
    rig.step()
    rig.engine.tag("4", late := Tagged(handle_of("4"), [5], expendable=True))
    rig.engine.close("4")
    rig.run(steps=16, links=())
    assert {link for link in range(8) for x in rig.down[link] if late in Work.decode(x).tags} == {3, 7}
    assert not any(rig.down[link] for link in (1, 2, 5, 6))
    rig.run()
    del requests["4"], rig.written["4"]
    assert rig.written == {name: rig.expected(PROMPT, each) for name, each in requests.items()}


def test_a_server_that_is_asked_nothing_can_still_say_that_it_is_leaving():
    rig = Rig((1,), servers=2, tuning=NO_COPIES)
    rig.run(steps=3)
    rig.engine.overhear(1, Load(leaving=True))
    start(rig, range(6))
    rig.step()
    rig.score(0)
    assert len(held(rig, 0)) == 6


def test_every_firm_checks_one_session_in_a_hundred():
    rig, checks = Rig((1,) * 7, servers=2, tuning=NO_COPIES), np.zeros(7)
    for seed in range(2 * CHECK_EVERY):
        start(rig, [seed])
        rig.step()
        for link in range(14):
            rig.score(link)
            rig.deliver(link)
        checks += [len(held(rig, 2 * firm) & held(rig, 2 * firm + 1)) for firm in range(7)]
        rig.engine.close(str(seed))
        rig.run(steps=1)
    assert checks.tolist() == [2] * 7


def test_a_session_leaves_the_shares_only_at_a_firm_whose_server_there_is_full():
    rig = Rig((1, 1), servers=4, tuning=NO_COPIES)
    rig.engine.assign(only(0))
    rig.engine.limit(4, len(PROMPT) + DRAFTS)
    start(rig, range(2))
    rig.step()
    homes = counts(rig)
    assert (homes[:5], sum(homes[5:])) == ([2, 0, 0, 0, 1], 1)


def test_sessions_leave_the_shares_at_a_firm_whose_server_there_is_slow(monkeypatch):
    rig = Rig((1,), servers=4, tuning=NO_COPIES)
    monkeypatch.setattr("enbanc.worker.meter.Meter.record", lambda *_: None)
    for link, scorer in enumerate(rig.scorers):
        scorer.batcher.meter.token_s, scorer.batcher.meter.is_sure = 20e-6 if link else 60e-6, True
    rig.engine.assign(only(0)[:1])
    start(rig, range(50), length=390)
    for _ in range(round(3 / STEP_S)):
        rig.step()
        for link, scorer in enumerate(rig.scorers):
            rig.score(link)
            rig.deliver(link)
            rig.engine.overhear(link, scorer.load)
    slow, *others = counts(rig)
    assert slow + sum(others) == 50 and slow < min(others)
