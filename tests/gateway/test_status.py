"""The operator's report, from scripted statuses."""

import asyncio
import time
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from enbanc.config import GatewayConfig
from enbanc.coordinator.reporting import Reporter
from enbanc.domain.health import Report
from enbanc.domain.roster import Member, Roster, Vocabulary
from enbanc.gateway.node import serving
from enbanc.gateway.queue.gate import Gate, News
from enbanc.gateway.status.gauges import Gauges
from enbanc.gateway.status.readings import Readings
from enbanc.gateway.status.report import report
from enbanc.gateway.status.servers import missed_nodes
from enbanc.store.tables.queue import Open
from enbanc.store.tables.standing import Cap, ServerId, Standings, Tenure
from enbanc.tuning import Tuning
from enbanc.wire.feed import Queued, ServerStatus, Spenders, Status, View
from enbanc.wire.frames import PREAMBLE, VERSION
from enbanc.wire.identity.authority import Authority
from enbanc.wire.identity.credentials import Role
from tests.gateway.rig import Client, Rig, issue_certificate, until
from tests.wire.test_feeds import feeds_of

ROSTER = Roster((Member("a", 1, "m"), Member("b", 3, "m")), Vocabulary("t", 10, 2, ()), 100)
NOW = 1e9


def server(firm: str, number: int = 0, **changes: Any) -> ServerStatus:
    quiet = {
        "state": "serving",
        "detail": "",
        "models": ["m"],
        "bytes_in": 0,
        "passes": 0,
        "scored": 0,
        "read": 0,
    }
    return ServerStatus(firm=firm, server=number, **quiet | changes)


def status(
    *servers: ServerStatus, name: str = "c0", silent: str = "", cell: int = 0, **counters: int
) -> View:
    lacking, reporter = {ROSTER.id: list(silent)}, Reporter()
    reporter.look([Mock(status=Mock(return_value=each)) for each in servers], 0)
    told = Status(name, 5, lacking, lacking, {}, counters, rosters={ROSTER.id: 5}, cell=cell)
    return View(replace(told, firms=reporter.totals()), servers)


def after(*moments: list[View]) -> Report:
    readings = Readings(10, 5)
    for views in moments:
        statuses = [view.status for view in views]
        gauges = Gauges.of(statuses, Gate(GatewayConfig(store="none"), Tuning()))
        readings.take(statuses, gauges, NOW, 5, {})
    silences = feeds_of(*moments[-1]).silences
    return report(ROSTER, moments[-1], set(), list(readings.intervals), gauges, NOW, silences)


@pytest.mark.parametrize("changing", [set(), {("b", 1)}], ids=["no change", "a server leaves"])
def test_links_that_are_being_made_are_a_problem_only_if_no_server_comes_or_goes(changing: set) -> None:
    steady = server("a"), server("b")
    views = [
        status(*steady, server("a", 1), server("a", 2)),
        status(*steady, server("a", 1, state="silent"), name="c1"),
    ]
    gauges = Gauges.of([view.status for view in views], Gate(GatewayConfig(store="none"), Tuning()))
    found = report(ROSTER, views, set(), [], gauges, NOW, feeds_of(*views).silences, changing=changing)
    assert [each.name for each in found.concerns] == ([] if changing else ["a/1", "a/2"])


def test_figures_come_from_the_growth_of_totals() -> None:
    def moment(n: int) -> list[View]:
        a = server("a", bytes_in=9000 * n, answers=10 * n, waited_s=0.5 * n, stalls=n)
        totals = {"committed": 30 * n, "drafted": 20 * n, "accepted": 15 * n, "dropped_ppm": 600_000 * n}
        return [status(a, server("b"), name=name, **totals) for name in ("c0", "c1")]

    found = after(moment(1000), moment(1001), moment(1002))
    point, (a, b) = found.recent, found.firms
    assert (point.tokens_per_s, point.acceptance, point.bytes_per_token) == (12, 0.75, 300)
    assert point.skew == pytest.approx(0.02)
    assert (a.share, a.latency_ms, a.stalls, a.bytes_per_s, b.latency_ms) == (0.25, 50, 4, 3600, None)
    assert found.problems == []


async def test_the_queue_is_shown_to_the_operator_and_her_place_to_a_lawyer(rig: Rig) -> None:
    session = await rig.user.create()
    queue = {"bulk": Queued(True, 1, 9000), "earlier": Queued(False, 2, 500), session: Queued(False, 3, 20)}
    rig.puppet.report([], queue=queue | {"later": Queued(False, 4, 1)})
    while not (place := (await rig.user.get(f"/v1/sessions/{session}"))["place"]):
        pass
    recent = (await rig.admin.get("/v1/admin/status"))["recent"]
    assert (place, recent["queued"], recent["held_back"], recent["queued_tokens"]) == (2, 4, 1, 9521)


async def test_coordinators_are_told_who_spends_most(rig: Rig) -> None:
    rig.puppet.report([], spending={-5: 300, 7: 100, 9: 0})
    await until(lambda: Spenders(2, {-5: 0.75, 7: 0.25}, 400) in rig.puppet.heard)


def test_a_restart_makes_no_negative_rate() -> None:
    found = after(*([status(committed=total)] for total in (500, 600, 20)))
    assert [point.tokens_per_s for point in found.history] == [20, 4]


def test_a_firm_with_no_server_is_named() -> None:
    found = after([status(server("a"), silent="b")])
    assert [firm.state for firm in found.firms] == ["serving", "silent"]
    assert found.problems == ["No answer from b. Sessions are paused, and new ones are refused."]
    assert found.recent.paused == 5


def test_lesser_faults_are_named_too() -> None:
    ailing = server("a", 1, state="refused", detail="wrong model"), server("b", expires_at=NOW + 3 * 86_400)
    found = after([status(server("a"), *ailing), status(server("a"), name="c1", silent="b")])
    assert [firm.state for firm in found.firms] == ["degraded", "degraded"]
    assert found.problems == [
        "c1 gets no answer from b, though others do.",
        "a/1 is refused: wrong model",
        "The certificate of b expires in 3.0 days.",
    ]


def test_a_coordinator_that_asks_a_hung_firm_nothing_is_not_said_to_get_answers() -> None:
    idle = status(server("a"), server("b"), name="c1")
    idle.status.sessions, idle.status.rosters = 0, {}
    found = after([status(server("a"), server("b", state="silent"), silent="b"), idle])
    assert found.problems == ["No answer from b. Sessions are paused, and new ones are refused."]


def test_a_firm_that_waits_for_a_seat_is_no_problem() -> None:
    found = after([status(server("a"), server("b"), server("c", state="refused", detail="not in roster"))])
    assert (found.firms[-1].state, found.firms[-1].share, found.problems) == ("unseated", None, [])


@pytest.mark.parametrize(
    ("missed", "states"), [("c", ["serving", "serving", "silent"]), ("b", ["serving"] * 2)]
)
def test_a_firm_that_only_an_earlier_roster_lacks_refuses_nobody(missed: str, states: list[str]) -> None:
    now = status(server("a"), server("b"))
    now.status.silent["old"], now.status.rosters = [missed], {"old": 2, ROSTER.id: 3}
    found = after([now])
    assert ([firm.state for firm in found.firms], found.recent.paused) == (states, 2)
    assert found.problems == [
        f"Sessions of the earlier roster old wait for {missed}. New sessions do not. "
        "To end the wait: enbanc rosters retire old"
    ]


async def test_a_server_that_vanishes_is_missed_by_every_gateway_until_it_is_forgotten(rig: Rig) -> None:
    async def first_firm(admin: Client) -> tuple[str, list[str]]:
        firm = (await admin.get("/v1/admin/status"))["firms"][0]
        return firm["state"], [each["state"] for each in firm["servers"]]

    rig.puppet.servers = [server(firm) for firm in rig.puppet.roster.firms]
    rig.puppet.report([])
    await Standings(rig.store).take_number(ServerId("firm-00", 1), 7, ())
    await Standings(rig.store).note_cap(ServerId("firm-00", 1), Cap(128, True, frozenset()))
    admin = Client(rig.http, await rig.gateway(), rig.admin.key)
    assert await first_firm(admin) == ("degraded", ["serving", "silent"])
    assert (await admin.get("/v1/admin/status"))["problems"][0].startswith("firm-00/1 is silent.")
    await admin.call("DELETE", "/v1/admin/servers/firm-00/1")
    assert await first_firm(admin) == ("serving", ["serving"])
    await admin.call("DELETE", "/v1/admin/servers/firm-00/1", 404)


async def test_a_server_that_comes_or_goes_is_no_problem_but_one_that_stays_silent_is(rig: Rig, monkeypatch):
    standings, newcomer = Standings(rig.store), ServerId("firm-00", 1)
    rig.puppet.servers = [server(firm) for firm in rig.puppet.roster.firms]
    rig.puppet.report([])
    await standings.swap(newcomer, Tenure(), Tenure(seated=(7,), came_at=time.time()))
    await standings.note_cap(newcomer, Cap(128, True, frozenset()))

    async def is_missed() -> bool:
        return "firm-00/1" in str((await rig.admin.get("/v1/admin/status"))["problems"])

    monkeypatch.setattr("enbanc.gateway.status.servers._SETTLING_S", 600)
    assert not await is_missed()
    monkeypatch.setattr("enbanc.gateway.status.servers._SETTLING_S", 0)
    await until(is_missed)
    await standings.note_leaving(newcomer, 7)
    assert not await is_missed()


def test_no_coordinator_is_a_problem() -> None:
    assert "no coordinator" in after([]).problems[0]


async def test_with_no_coordinator_no_gateway_is_taken_for_gone(rig: Rig) -> None:
    async def missed(*statuses: Status) -> set[str]:
        return {each.name for each in (await missed_nodes(rig.store, statuses, "g0"))[1]}

    await missed(heard := replace(status().status, gateways=["g0", "g1"]))
    assert "g1" in await missed(replace(heard, gateways=["g0"]))
    assert await missed() & {"c0", "g1"} == {"c0"}


def test_with_no_coordinator_the_open_sessions_are_those_in_the_store() -> None:
    gate = Gate(GatewayConfig(store="none"), Tuning())
    gate.review(
        0, [Open("s", "r", "u", "f", 0, 0, 5, None, 1, "c0")], News(is_served=lambda _: False), lambda _: None
    )
    assert Gauges.of([], gate).sessions == 1


async def test_only_the_admin_gets_the_report(rig: Rig) -> None:
    await rig.user.get("/v1/admin/status", 403)
    rig.puppet.report(["firm-01"])

    async def named() -> bool:
        return "No answer from firm-01" in str((await rig.admin.get("/v1/admin/status"))["problems"])

    await until(named)


async def test_a_coordinator_of_another_version_is_named_while_it_runs(rig: Rig) -> None:
    def greet(_: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writer.write(PREAMBLE[:-1] + bytes([VERSION + 1]))
        writer.close()

    async def named() -> list[str]:
        return [line for line in (await rig.admin.get("/v1/admin/status"))["problems"] if "version" in line]

    async def forgotten() -> bool:
        return not await named()

    async with await asyncio.start_server(greet, "127.0.0.1") as newer:
        address = f"127.0.0.1:{newer.sockets[0].getsockname()[1]}"
        await rig.store.registry.heartbeat("newer", address)
        await until(named)
        [line] = await named()
        assert f"version {VERSION + 1} of the protocol, not {VERSION}: {address}" in line
    await until(forgotten)


async def test_a_coordinator_that_is_no_longer_heard_is_named_until_it_is_forgotten(rig: Rig) -> None:
    async def problems() -> str:
        return " ".join((await rig.admin.get("/v1/admin/status"))["problems"])

    async def named() -> bool:
        return "enbanc status --forget puppet" in await problems()

    assert not await named()
    rig.puppet.crash()
    await until(named)
    assert {firm["state"] for firm in (await rig.admin.get("/v1/admin/status"))["firms"]} == {"unknown"}
    [row] = (await rig.admin.get("/v1/admin/status"))["coordinators"]
    assert (row["name"], row["state"]) == ("puppet", "unheard")
    await rig.admin.call("DELETE", "/v1/admin/servers/puppet/0")
    assert not await named()


async def test_any_gateway_reports_anothers_expiring_certificate(rig: Rig, tmp_path: Path) -> None:
    issue_certificate(tmp_path, days=1)
    await rig.stack.enter_async_context(
        serving(
            GatewayConfig(
                store="given",
                name="front-2",
                listen="127.0.0.1:0",
                tls_cert=str(tmp_path / "cert.pem"),
                tls_key=str(tmp_path / "key.pem"),
            ),
            rig.store,
        )
    )

    async def named() -> bool:
        problems = (await rig.admin.get("/v1/admin/status"))["problems"]
        return any("certificate of front-2 https expires" in each for each in problems)

    await until(named)


async def test_a_gateways_certificate_is_reported_by_its_name_though_gateways_share_theirs(
    rig: Rig, tmp_path: Path
) -> None:
    authority = Authority.create(tmp_path / "ca")
    for name, days in ("east", 1), ("west", 300):
        identity = authority.issue(Role.GATEWAY, name, tmp_path / name, days=days)
        config = GatewayConfig(store="given", identity=str(identity), listen="127.0.0.1:0")
        url = await rig.stack.enter_async_context(serving(config, rig.store))
    west = Client(rig.admin.http, url, rig.admin.key)

    async def named() -> bool:
        problems = (await west.get("/v1/admin/status"))["problems"]
        return any("certificate of gateway (east) expires" in each for each in problems)

    await until(named)


async def test_a_gateway_lists_each_grant_that_it_uses_for_a_restored_authority(
    rig: Rig, tmp_path: Path
) -> None:
    authority = Authority.create(tmp_path / "ca")
    identity = authority.issue(Role.GATEWAY, "east", tmp_path / "east")
    config = GatewayConfig(store="given", identity=str(identity), listen="127.0.0.1:0")
    await rig.stack.enter_async_context(serving(config, rig.store))

    async def all_listed() -> bool:
        listed = await rig.store.registry.get("grants/east") or b""
        return {int(grant, 16) for grant in listed.split()} == set(authority.find("east"))

    await until(all_listed)
    authority.issue(Role.GATEWAY, "east", identity)
    await until(all_listed)
