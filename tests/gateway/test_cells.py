"""What a gateway concludes when no coordinator sees a whole firm."""

import pytest
from msgspec.structs import replace

from enbanc.gateway.routes.metrics import _servers
from enbanc.gateway.status.pace import pace, slow_parts
from enbanc.wire.feed import SILENCE_S, Commits, View
from enbanc.wire.silences import Silences
from tests.gateway.rig import Puppet, Rig, until
from tests.gateway.test_pace import between, moment, worked
from tests.gateway.test_status import ROSTER, after, server, status
from tests.wire.test_feeds import feeds_of


def cell(number: int, *, hung: str = "", idle: bool = False, shares_b: bool = False) -> list[View]:
    """Two coordinators, with their own server of each firm."""
    numbers = {"a": number, "b": 0 if shares_b else number}
    servers = [server(x, numbers[x], state="silent" if x in hung else "serving") for x in numbers]
    views = [status(*servers, name=f"c{number}{x}", silent=hung, cell=number) for x in "xy"]
    for view in views if idle else ():
        view.status.sessions, view.status.rosters = 0, {}
    return views


def test_servers_that_reach_only_their_own_cells_are_well() -> None:
    found = after([*cell(0, shares_b=True), *cell(1, shares_b=True)])
    assert (found.problems, {firm.state for firm in found.firms}) == ([], {"serving"})
    assert [[each.cells for each in firm.servers] for firm in found.firms] == [[[0], [1]], [[0, 1]]]
    assert [(x.state, x.coordinators, x.servers, x.sessions) for x in found.cells] == [
        ("serving", 2, 2, 10)
    ] * 2


def test_a_server_that_misses_a_coordinator_of_its_cell_is_named() -> None:
    whole, partial = cell(1)
    found = after([*cell(0), whole, partial._replace(servers=partial.servers[1:])])
    assert found.problems == ["a/1 reaches only 1 of 2 coordinators."]
    assert [each.state for each in found.cells] == ["serving", "degraded"]


@pytest.mark.parametrize("idle", [False, True])
def test_one_cells_loss_of_a_firm_pauses_only_its_own_sessions(idle: bool) -> None:
    feeds, found = feeds_of(*(views := [*cell(0, hung="b"), *cell(1, idle=idle)])), after(views)
    assert [feeds.waiting_for("s", ROSTER.id, owner) for owner in ("c0x", "c1x", None)] == [["b"], [], []]
    assert (feeds.absent(ROSTER.id), feeds.silences.pausing) == ([], {"b"})
    assert found.problems[0] == "No answer from b in cell 0. Only its sessions are paused."
    assert [(each.kind, each.name) for each in found.concerns] == [("firm", "b"), ("server", "b/0")]
    assert [(each.state, each.waits_for) for each in found.cells] == [("paused", ["b"]), ("serving", [])]
    assert (found.firms[1].state, found.recent.paused) == ("degraded", 10)


def test_an_idle_cell_does_not_vouch_for_the_very_server_that_has_hung_in_a_busy_one() -> None:
    feeds = feeds_of(*cell(0, hung="b"), *cell(1, idle=True, shares_b=True))
    assert feeds.absent(ROSTER.id) == feeds.waiting_for("s", ROSTER.id, "c1x") == ["b"]


def test_cells_that_lack_different_firms_each_name_their_own() -> None:
    feeds = feeds_of(*cell(0, hung="a"), *cell(1, hung="b"))
    assert [feeds.waiting_for("s", ROSTER.id, owner) for owner in ("c0x", "c1x")] == [["a"], ["b"]]
    assert feeds.absent(ROSTER.id)


async def test_a_session_that_leaves_a_paused_cell_is_not_said_to_pause_again(rig: Rig, monkeypatch) -> None:
    monkeypatch.setattr("enbanc.gateway.reading.events._STATUS_LAG_S", 0)
    session, other = await rig.user.create(), Puppet(rig.store, rig.puppet.roster, rig.puppet.tokenizer)
    other.name = "other"
    await other.start()
    rig.stack.callback(other.crash)
    await until(lambda: other.channels)
    other.report([], rosters={rig.puppet.roster.id: 1})
    async with rig.user.stream(session) as stream:
        rig.puppet.report(["firm-01"], cell=1, rosters={rig.puppet.roster.id: 1})
        assert (await stream.next()).data["waiting_for"] == ["firm-01"]
        await rig.user.create()  # The other cell takes new sessions meanwhile.
        await rig.store.ledger.transfer(
            "other", [x for x in await rig.store.ledger.leases() if x.session == session]
        )
        other.broadcast(Commits([await other.commit(session, rig.spell("shall"), announce=False)]))
        assert [(await stream.next()).name for _ in range(2)] == ["resumed", "commit"]
        await other.commit(session, rig.spell("pay"))
        assert (await stream.next()).name == "commit"


def test_a_firm_that_is_slow_in_one_cell_of_many_is_named_with_that_cell() -> None:
    def at(n: int, number: int) -> View:
        plight = {"answer_s": 0.2, "round_trip_s": 0.15} if number == 3 else {}
        servers = [server("a", number, delays=worked(n)), server("b", number, delays=worked(n, **plight))]
        view = moment(n, servers, {"b": 0.7 if plight else 0.05})
        return view._replace(status=replace(view.status, coordinator=f"c{number}", cell=number))

    recent = between(*([at(n, number) for number in range(10)] for n in (10, 20)))
    [found] = slow_parts(recent, "ab")
    assert pace(recent, "ab") is None
    assert found.detail.startswith("b is slow in cell 3, limited by distance.")


def test_reading_in_one_cell_does_not_excuse_sessions_that_stand_in_another() -> None:
    def at(n: int, number: int) -> View:
        view = moment(n, [server("b", number, read_apart=n * number)], {}, reading=1)
        return view._replace(
            status=replace(view.status, coordinator=f"c{number}", cell=number, standing={"b": 4})
        )

    [found] = slow_parts(between(*([at(n, 0), at(n, 1)] for n in (10, 20))), "ab")
    assert found.detail.startswith("4 sessions have waited")


def test_many_servers_with_one_fault_share_a_sentence_and_keep_their_alerts() -> None:
    lost = [server("a", number, state="silent") for number in range(1, 5)]
    found = after([status(server("a"), server("b"), *lost)])
    assert found.problems == [
        "Each of a's servers 1, 2, 3, 4 is silent. If it is gone for good: enbanc status --forget a/N"
    ]
    assert [each.name for each in found.concerns] == ["a/1", "a/2", "a/3", "a/4"]


def test_a_scrape_of_thousands_of_links_is_small_and_keeps_the_totals() -> None:
    view = status(*(server(str(firm), number, bytes_in=10) for firm in range(24) for number in range(20)))
    views = [view._replace(status=replace(view.status, coordinator=str(n))) for n in range(20)]
    found = {each.name: each.samples for each in _servers(views)}
    assert {len(samples) for samples in found.values()} == {480}
    assert sum(sample.value for sample in found["enbanc_server_bytes_in"]) == 10 * 480 * 20


def test_a_frozen_firm_whose_link_has_dropped_is_the_slowest_and_stalls() -> None:
    def moment(n: int) -> list[View]:
        return [status(server("a", answers=10 * n, waited_s=n), server("b", answers=10 * n, waited_s=n / 4))]

    a, b = after(moment(1), moment(2), [status(server("a", answers=21, waited_s=2.1), silent="b")]).firms
    assert (a.latency_ms, a.stalls, b.stalls) == (100, 0, 1)
    assert b.latency_ms >= 1000 * SILENCE_S


def test_a_silence_is_charted_for_as_long_as_it_lasted_and_is_blamed_after_the_thaw() -> None:
    silences = Silences()
    silences.review(cell(0, hung="b"), 102)
    assert [silences.within(5, now) for now in (103, 110)] == [{"b": 3}, {"b": 5}]
    silences.review(cell(0), 120)
    assert [silences.within(5, now) for now in (121, 126)] == [{"b": 4}, {}]

    def at(n: int) -> list[View]:
        thawed = server("b", delays=worked(n, 0.2, round_trip_s=0.15))
        return [moment(n, [server("a", delays=worked(n)), thawed], {"b": 0.9})]

    assert pace(between(at(10), at(20), **silences.within(5, 121)), "ab").limit == "stalls"
