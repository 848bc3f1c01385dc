import statistics
from collections import Counter

import pytest
from msgspec.structs import replace

from enbanc.gateway.queue.gate import News
from enbanc.store.tables.queue import Open, Tier
from tests.gateway.queue.model import COSTS, Job, Model, review

CLUSTERS = {
    "limited by its models": {},
    "limited by something that no server reports": {"token_s": 1e-5},
    "a few processors": {"session_s": 3e-3, "token_s": 1e-3},
}


@pytest.mark.parametrize("cluster", CLUSTERS)
@pytest.mark.parametrize("arrivals_s", [8, 30])
def test_under_overload_sessions_keep_the_floor_and_not_much_more(cluster: str, arrivals_s: int) -> None:
    model = Model(**CLUSTERS[cluster])
    model.is_reported = "no server" not in cluster
    model.run(90, arrivals_s)
    speeds = model.run(40, arrivals_s)
    assert model.gate.lawyers.waiting > 100
    assert 12 < statistics.mean(speeds) < 17
    assert min(statistics.mean(speeds[at : at + 16]) for at in range(0, len(speeds), 16)) > 10


def test_nobody_waits_on_a_cluster_that_has_room_even_after_a_stall() -> None:
    model = Model()
    model.run(20, 2)
    model.idle_s = 100
    model.run(1)
    model.idle_s = 0.02
    for _ in range(60):
        assert model.submit().row.owner
        model.run(0.5)


def test_a_cluster_that_is_below_the_floor_when_idle_still_serves_many_at_once() -> None:
    model = Model(idle_s=0.2, session_s=2e-3)
    model.run(200, 0.5)
    before = model.written
    assert statistics.mean(model.run(500, 0.5)) > 2.5
    assert (model.written - before) / 500 > 15 / model.idle_s


@pytest.mark.parametrize("is_reported", [True, False], ids=["longer passes", "a longer route"])
def test_a_slowness_that_is_not_from_load_does_not_empty_the_cluster(is_reported: bool) -> None:
    model = Model()
    model.is_reported = is_reported
    model.run(60, 10)
    before, model.idle_s = len(model.running()), 0.2
    for _ in range(30):
        model.run(10, 2)
        assert len(model.running()) > before / 4
    model.idle_s = 0.02
    assert statistics.mean(model.run(150, 10)[-120:]) > 12


def test_admission_follows_a_cluster_that_loses_half_of_its_servers_and_gets_them_back() -> None:
    model = Model()
    model.run(60, 10)
    before = len(model.running())
    model.session_s, model.token_s = 2 * model.session_s, 2 * model.token_s
    assert statistics.mean(model.run(60, 10)[120:]) > 12
    model.session_s, model.token_s = model.session_s / 2, model.token_s / 2
    model.run(15, 10)
    assert len(model.running()) > 0.85 * before


def test_the_longest_prompt_starts_in_its_turn_and_waits_are_as_promised() -> None:
    model = Model()
    model.run(60, 8)
    long, short = model.submit(prompt=128_000), model.submit()
    model.run(2 * long.promised_s, 8)
    assert long.promised_s > 30
    for job in long, short:
        assert job.began - job.came == pytest.approx(job.promised_s, rel=0.35)


def assert_mostly_right(errors: list[float]) -> None:
    """Of all the waits that somebody was told, over the true ones."""
    assert sum(0.65 < each < 1.35 for each in errors) >= 0.9 * len(errors)
    assert all(1 / 2 < each < 2 for each in errors)


@pytest.mark.parametrize("arrivals_s", [5, 7])
@pytest.mark.parametrize("here", [True, False], ids=["at her gateway", "at another"])
def test_a_user_with_many_sessions_is_told_of_those_who_will_pass_her(arrivals_s: int, here: bool) -> None:
    model = Model()
    model.run(80, arrivals_s, here=here)
    hers = [model.submit("busy") for _ in range(50)]
    assert not any(job.promised_s for job in hers[5:])
    told: dict[float, float] = {}
    first = None
    while hers[-1].began is None:
        if not first and (position := model.gate.position(hers[20].row.id)) and position.wait_s:
            first = model.now, position.wait_s
        if (position := model.gate.position(hers[-1].row.id)) and position.wait_s:
            told[model.now] = position.wait_s
        model.run(1, arrivals_s, here=here)
    errors = [told_s / (hers[-1].began - at) for at, told_s in told.items() if at < hers[-1].began - 60]
    assert max(min(told), first[0]) < hers[-1].came + 40
    assert 1 / 2 < first[1] / (hers[20].began - first[0]) < 2
    assert_mostly_right(errors)


@pytest.mark.parametrize("users", [1, 6, 60])
def test_a_busy_firms_lawyers_are_told_of_the_other_firms_that_will_pass_them(users: int) -> None:
    model = Model(idle_s=1 / 16, session_s=0, token_s=1e-6, max_sessions=20, speed_floor=0)
    others: dict[int, Job] = {}

    def run(seconds: int) -> None:
        """Sixteen lawyers of other firms each draft one clause after another."""
        for _ in range(4 * seconds):
            for at in range(min(int(4 * model.now) + 1, 16)):
                if at not in others or others[at].row.id not in model.open:
                    others[at] = model.submit(f"other {at}", length=80)
            model.run(0.25)

    run(40)
    last = [model.submit(f"u{at % users}", firm="busy", length=80) for at in range(60)][-1]
    run(1)
    while not (told_s := model.gate.position(last.row.id).wait_s):
        run(1)
    assert (asked_at := model.now) < last.came + 25
    run(120)
    assert told_s == pytest.approx(last.began - asked_at, rel=0.35)


def first_overload() -> tuple[Model, Job]:
    """Of a small cluster, with the last who came."""
    model = Model(session_s=1 / 100, token_s=1e-5)
    model.step_s = 0.5
    model.run(30)
    for _ in range(80):
        last = model.submit(prompt=10, length=400)
        model.run(0.5)
    return model, last


def first_told(model: Model, job: Job) -> float:
    while not (told_s := model.gate.position(job.row.id).wait_s):
        model.run(1)
    return told_s


def assert_waits(model: Model, job: Job, expected_s: float) -> None:
    asked_at = model.now
    while job.began is None:
        model.run(1)
    assert expected_s == pytest.approx(job.began - asked_at, rel=0.35)


def test_the_wait_in_a_small_clusters_first_overload_is_as_promised() -> None:
    model, last = first_overload()
    assert_waits(model, last, first_told(model, last))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-89: too few have started to tell")
def test_refusals_in_a_small_clusters_first_overload_go_by_the_real_wait() -> None:
    model, _ = first_overload()
    late = model.submit(prompt=10, length=400)
    assert_waits(model, late, model.gate.prospect(replace(late.row, user="new", owner="c"))[1])


def test_they_do_once_a_wait_can_be_told() -> None:
    model, last = first_overload()
    first_told(model, last)
    late = model.submit(prompt=10, length=400)
    assert_waits(model, late, model.gate.prospect(replace(late.row, user="new", owner="c"))[1])


def test_where_nothing_supports_an_estimate_refusals_go_by_how_long_others_have_waited() -> None:
    model = Model(max_sessions=4)
    late = [model.submit(length=10**6) for _ in range(6)][-1]
    model.run(400)
    position, wait_s = model.gate.prospect(replace(late.row, user="new", firm="other", owner="c"))
    assert (position.wait_s, wait_s) == (None, pytest.approx(400, abs=1))


@pytest.mark.parametrize("length", [80, 1000], ids=["too long", "too short"])
def test_a_wait_is_as_promised_or_not_promised_though_few_sessions_have_ended(length: int) -> None:
    model = Model(idle_s=1 / 12, session_s=0, token_s=1e-6, max_sessions=4, speed_floor=0)
    model.step_s = 1
    last, told = [model.submit(length=length) for _ in range(4 * (10 + 1200 // length))][-1], {}
    while model.run(1) and (position := model.gate.position(last.row.id)):
        told[model.now] = position.wait_s
    assert_mostly_right(
        [told_s / (model.now - at) for at, told_s in told.items() if told_s and at < model.now - 20]
    )
    assert any(told.values()) == (length == 80)


def session(number: int, warm: int, unread: int, owner: str | None = None, user: str = "") -> Open:
    return Open(f"s{number}", "r", user or f"u{number}", f"f{number}", 0, warm, unread, None, number, owner)


def test_cheaper_texts_pass_contracts_that_wait_to_be_read_and_those_keep_their_order() -> None:
    gate = Model().gate

    def started(now: float, running: list[Open]) -> list[int]:
        return [each.number for each in review(gate, now, running).start]

    reading = [session(number, 0, 30_000, "c") for number in range(1, 5)]
    gate.waiters.renew(
        [session(5, 0, 90_000), session(6, 0, 30_000), session(7, 9000, 30), session(8, 0, 4000)]
    )
    assert started(0, reading) == [7, 8]
    assert gate.prospect(session(9, 9000, 30, "c")) is None
    assert gate.prospect(session(9, 0, 30_000, "c"))[0].place == 3
    assert started(0.25, [*reading[1:], session(7, 9000, 30, "c")]) == [5]


def test_a_text_sent_before_needs_only_a_seat_unless_its_user_has_many() -> None:
    model = Model(token_s=4e-4)
    model.run(60, 10)
    assert model.gate.waiting > 100
    assert not model.submit(prompt=300).row.owner
    hers = [model.submit("ada", warm=9000, prompt=30).row.owner for _ in range(10)]
    assert hers == ["c"] * 8 + [None] * 2


def test_questions_that_never_stop_coming_leave_time_to_read_new_texts() -> None:
    model, new = Model(), []
    for _ in range(100):
        new.append(model.submit(prompt=2000))
        for _ in range(4):
            for _ in range(4):
                model.submit(warm=9000, prompt=30, firm="f")
            model.run(0.25)
    assert sum(job.began is not None for job in new) > 50
    assert statistics.mean(model.run(10)) > 12


@pytest.mark.parametrize("slowdown", [2, 8])
def test_a_dip_queues_nobody_on_a_cluster_that_has_room(slowdown: int) -> None:
    model = Model(idle_s=0.04, session_s=1e-4, token_s=1e-5)
    model.run(40, 4)
    for factor in slowdown, 1 / slowdown:
        model.idle_s *= factor
        model.run(15, 4)
        assert not any(job.promised_s != 0 for job in model.open.values())


def test_each_cell_takes_what_fits_in_it() -> None:
    gate, small = Model().gate, replace(COSTS, session_s=4 * COSTS.session_s)
    gate.waiters.renew([session(number, 0, 0) for number in range(1, 1000)])
    news, running = News({"a": (1, COSTS), "b": (1, COSTS), "c": (2, small)}), []
    for now in range(9):
        running += gate.review(now, running, news, lambda each: "abc"[each.number % 3]).start
    owners = Counter(each.owner for each in running)
    assert (owners["a"] + owners["b"], owners["c"]) == (142, 35)


def test_an_unread_text_leaves_its_full_cell_for_one_that_has_room() -> None:
    gate, running = Model().gate, [session(number, 0, 0, "full") for number in range(1, 143)]
    gate.waiters.renew([replace(session(200 + warm, warm, 300), tag=7) for warm in (0, 9000)])
    news = News({"full": (1, COSTS), "free": (2, COSTS)})
    start, _ = gate.review(0, running, news, lambda each: "full" if each.tag else "free")
    assert [(each.number, each.owner) for each in start] == [(200, "free")]


def test_a_lost_coordinators_sessions_keep_their_seats() -> None:
    gate, running = Model().gate, [session(number, 0, 0, "lost") for number in range(1, 143)]
    gate.waiters.renew([session(200, 0, 0)])
    for now, cells in enumerate([{"lost": (1, COSTS), "heir": (1, COSTS)}, {"heir": (1, COSTS)}]):
        assert not gate.review(now, running, News(cells), lambda _: "heir").start


def test_shorter_contracts_that_never_stop_coming_do_not_starve_the_longest() -> None:
    model, longest = Model(), None
    for second in range(300):
        model.submit(prompt=round(4096 * 16 ** model.random.random()))
        longest = model.submit(prompt=128_000) if second == 40 else longest
        model.run(1, 1)
    assert longest.promised_s > 10
    assert 10 < longest.began - longest.came < min(120, 4 * longest.promised_s)


def test_bulk_work_fills_an_idle_cluster_and_gives_way_to_one_lawyer_at_the_next_review() -> None:
    model, lawyers = Model(), Model()
    for _ in range(2000):
        model.submit("bulk", tier=Tier.BULK)
    model.run(60)
    lawyers.run(60, 10)
    assert len(model.running()) > 1.5 * len(lawyers.running())
    draft = model.submit()
    assert draft.row.owner
    model.run(0.25)
    while draft.row.id in model.open:
        assert 0 < len(model.running("bulk")) < 10
        model.run(0.25)
    model.run(20)
    assert len(model.running()) > len(lawyers.running())


def test_a_flood_of_ordinary_requests_becomes_bulk_work() -> None:
    model = Model()
    calm = statistics.mean(model.run(40, 2)[80:])
    for _ in range(1000):
        model.submit("hog")
    model.run(1, 2)
    assert statistics.mean(model.run(30, 2)) > 0.85 * calm
    assert model.gate.lawyers.waiting == 0
    assert 0 < len(model.running("hog")) < 10


def test_the_busiest_of_many_lawyers_is_no_flood_however_many_of_hers_wait() -> None:
    model = Model()
    for _ in range(240):
        assert model.submit("busiest").row.tier == Tier.ORDINARY
        model.run(0.25, 20)
    assert model.gate.bulk.waiting == 0


def test_sessions_that_a_coordinator_holds_back_still_count_as_their_users_turns() -> None:
    model = Model(max_sessions=8)
    users = ["heavy"] * 5 + ["light"] * 3 + ["heavy", "light"]
    *owned, _ended, heavy, light = (model.submit(user).row for user in users)
    model.gate.waiters.renew([heavy, light])
    held_back = {row.id for row in owned if row.user == "heavy"}
    assert review(model.gate, 0, owned, held_back).start == [light]


def test_bulk_work_with_long_prompts_reads_only_for_its_share_of_the_time_beside_a_lawyer() -> None:
    model = Model()
    model.submit(length=10**6)
    model.run(5)
    for _ in range(300):
        model.submit("bulk", prompt=16_000, length=30, tier=Tier.BULK)
    model.run(300)
    assert 0.02 < model.read * model.token_s / 300 < 0.04


def test_reviews_that_a_slow_store_spaces_out_leave_no_seat_empty() -> None:
    model = Model(idle_s=0.04, session_s=1e-6, token_s=3.6e-6)  # It reads as much as under `peak`.
    model.run(30, 100, here=False)
    model.step_s, limit = 4, model.gate._config
    model.gate._config = replace(limit, max_sessions=1)
    model.run(8, 100, here=False)
    model.gate._config = limit
    assert model.gate.waiting > 500
    model.run(32, 100, here=False)
    assert not model.gate.waiting
