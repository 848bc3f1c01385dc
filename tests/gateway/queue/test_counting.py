"""Each open session either runs or waits, and a time with no commits costs no seats."""

import pytest
from msgspec.structs import replace

from enbanc.store.tables.queue import Open, Tier
from enbanc.wire.costs import Costs
from tests.gateway.queue.model import Model, review


def rows(
    numbers: range, user: str = "", *, tier: Tier = Tier.ORDINARY, roster: str = "r", owner=None
) -> list[Open]:
    return [Open(f"s{n}", roster, user or f"u{n}", "f", tier, 0, 50, None, n, owner) for n in numbers]


@pytest.mark.parametrize("speed_floor", [0, 10])
def test_the_queue_of_a_user_who_is_held_back_stays_in_the_store_and_others_pass_it(speed_floor: int) -> None:
    gate, held = Model(speed_floor=speed_floor).gate, rows(range(1, 21), "clerk", owner="c")
    hers, his = rows(range(21, 200), "clerk"), rows(range(200, 201))
    gate.waiters.renew(hers + his)
    assert review(gate, 0, held, {each.id for each in held}).start == his
    assert gate.prospect(rows(range(201, 202), owner="c")[0]) is None
    assert gate.prospect(rows(range(201, 202), "clerk", owner="c")[0])


def test_bulk_work_that_is_held_back_gives_its_places_to_a_lawyer() -> None:
    gate, held = Model(max_sessions=10).gate, rows(range(1, 11), "clerk", tier=Tier.BULK, owner="c")
    gate.waiters.renew(lawyer := rows(range(11, 12)))
    assert review(gate, 0, held, {each.id for each in held}) == (lawyer, held)


def test_bulk_work_gets_nothing_while_a_lawyer_awaits_a_firms_room() -> None:
    gate, bulk, lawyer = (
        Model().gate,
        rows(range(1, 2), tier=Tier.BULK, owner="c"),
        rows(range(2, 3), owner="c"),
    )
    assert review(gate, 0, bulk + lawyer) == ([], [])
    gate.waiters.renew(more := rows(range(3, 4), tier=Tier.BULK))
    assert review(gate, 1, bulk + lawyer, (), {lawyer[0].id}) == ([], bulk)
    assert gate.prospect(rows(range(4, 5), tier=Tier.BULK, owner="c")[0])
    assert review(gate, 2, lawyer) == (more, [])


def test_sessions_that_await_room_hold_no_place_and_only_shorter_ones_join_many() -> None:
    model = Model(idle_s=0.1, token_s=1e-6)
    writer = model.submit(length=8000)
    model.run(30)
    gate, owned = model.gate, [replace(each, unread=3900) for each in rows(range(10, 26), "ada", owner="c")]
    longer, drafts = [replace(each, unread=3950) for each in rows(range(30, 40))], rows(range(40, 43), "ada")
    gate.waiters.renew(longer + drafts)
    moves = review(gate, model.now + 0.25, [writer.row, *owned], (), {x.id for x in owned})
    assert moves.start == drafts


def test_sessions_that_await_a_firm_hold_no_place_and_count_in_the_queue() -> None:
    gate, paused = Model(max_sessions=3).gate, rows(range(1, 4), "ada", roster="old", owner="c")
    new = rows(range(9, 10))
    gate.waiters.renew(rows(range(4, 6), "ada", roster="old") + rows(range(6, 9), roster="old") + new)
    assert review(gate, 0, paused, is_served=lambda roster: roster == "r").start == new
    assert gate.company(paused[0]) == (5, 8)
    gate.arrive(replace(paused[0], id="late", owner=None))
    assert gate.company(paused[0]) == (6, 9)


def test_an_hour_with_no_commit_promises_no_wait_and_leaves_no_false_one() -> None:
    model = Model(max_sessions=10, session_s=0)
    waiter = [model.submit() for _ in range(200)][-1]
    model.run(30)
    assert model.gate.position(waiter.row.id).wait_s
    model.idle_s, model.step_s = 1e12, 1.9
    model.run(3600)
    assert model.gate.position(waiter.row.id).wait_s is None
    model.idle_s, model.step_s = 0.02, 0.25
    model.run(30)
    told_s, asked_at = model.gate.position(waiter.row.id).wait_s, model.now
    model.run(200)
    assert told_s < 2 * (waiter.began - asked_at)


def test_no_wait_is_promised_in_a_line_that_stands() -> None:
    model = Model(max_sessions=50)
    waiter = [model.submit(length=8000) for _ in range(51)][-1].row.id
    model.run(60)
    assert model.gate.position(waiter).wait_s is None


def test_one_slow_draft_sets_no_limit_for_sessions_that_end_at_their_first_commit() -> None:
    model = Model(idle_s=0.2, token_s=1e-5)
    model.submit(length=40)
    model.run(15)
    for _ in range(2000):
        model.submit("clerk", prompt=5, length=1, tier=Tier.BULK)
    model.run(30)
    assert not model.open


def test_her_own_batch_does_not_make_her_draft_a_flood() -> None:
    model = Model(max_sessions=200)
    for _ in range(100):
        model.submit("ada", prompt=5, length=1)
        model.run(0.5)
    model.run(5)
    for _ in range(300):
        model.submit("ada", prompt=5, tier=Tier.BULK)
    assert len(model.running("ada")) == 200
    assert model.submit("ada").row.tier == Tier.ORDINARY


def test_bulk_work_that_awaits_room_holds_no_place_beside_a_lawyer() -> None:
    gate, lawyer = Model(max_sessions=30).gate, rows(range(1, 2), owner="c")
    contract = replace(rows(range(2, 3), tier=Tier.BULK, owner="c")[0], unread=3000)
    gate.waiters.renew(line := rows(range(3, 4), tier=Tier.BULK))
    assert review(gate, 0, [*lawyer, contract], (), {contract.id}).start == line
    running = [*lawyer, contract, replace(line[0], owner="c")]
    assert review(gate, 0.25, running, (), {contract.id}) == ([], [])


def test_a_bulk_prompt_that_awaits_room_is_not_billed_for_reading() -> None:
    gate, lawyer = Model().gate, rows(range(1, 2), owner="c")
    contract = replace(rows(range(2, 3), tier=Tier.BULK, owner="c")[0], unread=30_000)
    gate.waiters.renew(line := rows(range(3, 4), tier=Tier.BULK))
    assert not review(gate, 0, [*lawyer, contract]).start
    assert review(gate, 0.25, [*lawyer, contract], (), {contract.id}).start == line


@pytest.mark.parametrize("can_read", [False, True], ids=["the store is away", "only commits wait"])
@pytest.mark.parametrize("pause_s", [2, 3, 4.5])
def test_a_failover_queues_nobody_on_a_cluster_that_has_room(pause_s: float, can_read: bool) -> None:
    model = Model(idle_s=0.05, session_s=0, token_s=1e-5)
    model.run(40, 4)
    model.idle_s = 1e12
    model.run(pause_s * can_read)
    model.idle_s, model.now = 0.05, model.now + pause_s * (not can_read)
    for _ in range(40):
        model.run(0.25)
        assert model.submit().row.owner


def test_a_cluster_that_always_commits_seconds_apart_keeps_two_thirds_of_its_speed() -> None:
    model = Model(idle_s=0.5, session_s=0.01)
    model.step_s = 3
    model.submit(length=8000)
    assert model.run(900, 0.2)[-1] == pytest.approx(4 / 3, rel=0.1)
    assert model.gate.waiting


@pytest.mark.parametrize("length", [1, 8])
def test_very_short_sessions_keep_no_later_crowd_out(length: int) -> None:
    model = Model(idle_s=0.02, session_s=0)
    for _ in range(24):
        model.submit(prompt=5, length=length)
        model.run(1)
    assert all(model.submit().row.owner for _ in range(30))


def test_beside_a_lawyer_only_far_shorter_bulk_prompts_join_one_that_awaits_room() -> None:
    gate, lawyer = Model().gate, rows(range(1, 2), owner="c")
    first, *rest = (replace(x, unread=3900 - x.number) for x in rows(range(2, 18), "clerk", tier=Tier.BULK))
    line, running = rows(range(18, 19), "clerk", tier=Tier.BULK), [*lawyer, replace(first, owner="c")]
    gate.waiters.renew(rest + line)
    assert review(gate, 0, running, (), {first.id}).start == line


def test_bulk_prompts_that_awaited_room_before_a_lawyer_came_are_thinned_likewise() -> None:
    gate, lawyer = Model().gate, rows(range(1, 2), owner="c")
    bulk = rows(range(2, 18), "clerk", tier=Tier.BULK, owner="c")
    line, longest, *rest = bulk[0], *(replace(x, unread=3900 - x.number) for x in bulk[1:])
    cramped = {each.id for each in bulk}
    assert review(gate, 0, [line, longest, *rest], (), cramped) == ([], [])
    moves = review(gate, 0.25, [*lawyer, line, longest, *rest], (), cramped)
    assert moves == ([], rest)
    gate.waiters.renew([replace(each, owner=None) for each in rest])
    assert review(gate, 0.5, [*lawyer, line, longest], (), cramped) == ([], [])


def test_bulk_work_keeps_to_its_share_while_a_new_coordinator_knows_no_costs() -> None:
    gate, lawyer = Model().gate, rows(range(1, 2), owner="c")
    first, *rest = (replace(each, unread=3900) for each in rows(range(2, 18), tier=Tier.BULK))
    gate.waiters.renew([first, *rest])
    assert review(gate, 0, lawyer).start == [first]
    assert review(gate, 0.25, [*lawyer, replace(first, owner="c")], costs=Costs()).start == []
