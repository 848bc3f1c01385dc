"""What coordinators and a firm's servers tell each other of disputes."""

import asyncio
import time
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from enbanc.coordinator.firms.vetting import Vetting
from enbanc.domain.settings import Settings
from enbanc.store.tables.standing import ServerId, Standings
from enbanc.wire.link import Accused, Echo, Serve, ServerReport, Settled
from enbanc.worker.accusations import Accusations
from enbanc.worker.scorer import Scorer
from tests.coordinator.court import HELLO, Court, Server, until
from tests.coordinator.test_sessions import Desk, desk  # noqa: F401
from tests.worker.test_holdings import flat

SERVER, TWIN = ServerId("a", 0), ServerId("a", 1)


async def before(server: Server, last: type) -> list[object]:
    """All that it is sent, up to the next message of a kind."""
    got = [await server.got.get()]
    while not isinstance(got[-1], last):
        got.append(await server.got.get())
    return got


async def test_a_server_hears_at_once_of_its_twins_dispute_and_then_that_it_is_settled(court: Court) -> None:
    vetting, server = Vetting(court.store, court.links), await court.join(HELLO)
    await before(server, Serve)
    court.links.on_dispute({TWIN: "it disagreed"})
    *_, accused = await before(server, Accused)
    await vetting.review()
    server.send(ServerReport(sent_at=1))
    assert Settled(accused) not in await before(server, Echo)
    await Standings(court.store).settle(TWIN)
    await vetting.review()
    assert (accused.server, (await before(server, Settled))[-1]) == (1, Settled(accused))


@pytest.mark.parametrize("doubt", ["none", "a dispute", "a failed probe"])
async def test_no_score_from_before_a_twins_doubt_decides_a_token(court: Court, doubt: str) -> None:
    Vetting(court.store, court.links)
    await before(server := await court.join(HELLO), Serve)
    engine, scorer = court.panel.engine, Scorer(max_entries=HELLO.max_entries, audits=True)
    scorer.attach(0, model := flat("model-a"))
    model.vocabulary, model.context = HELLO.offers[0].vocabulary, 4096
    engine.open("session", [1, 500, 600], 0, Settings(seed=1), time.monotonic())
    [(seat, work)] = engine.step(time.monotonic()).sends
    scorer.receive(0, work)
    [answer] = scorer.next_pass().run()
    if doubt == "a dispute":
        court.links.on_dispute({TWIN: "it disagreed"})
    server.send(ServerReport(sent_at=1, doubts=frozenset([(1, 7)] * (doubt == "a failed probe"))))
    while (await before(server, Echo))[-1].sent_at != 1:
        pass
    engine.receive(seat, answer.payload, time.monotonic())
    assert bool(engine.step(time.monotonic()).decided) == (doubt == "none")


@pytest.mark.parametrize("settled", [False, True])
@pytest.mark.parametrize("told_by", ["a hello", "a report"])
async def test_a_server_whose_doubt_was_missed_has_no_seat_until_the_store_is_read(
    court: Court, told_by: str, settled: bool
) -> None:
    standings, vetting, doubts = (
        Standings(court.store),
        Vetting(court.store, court.links),
        frozenset([(0, 7)]),
    )
    await before(server := await court.join(HELLO), Serve)
    await vetting.review()
    await standings.dispute(SERVER, "it disagreed", 7)
    if settled:
        await standings.acquit(SERVER, 7)
    if told_by == "a hello":
        server.close("the link is lost")
        await until(lambda: not court.links.servers)
        server = await court.join(replace(HELLO, doubts=doubts))
        await until(lambda: court.links.servers)
    server.send(ServerReport(sent_at=1, doubts=doubts))
    while (await before(server, Echo))[-1].sent_at != 1:
        pass
    assert not court.panel.seats
    await vetting.review()
    assert bool(court.panel.seats) == settled


async def test_a_settled_dispute_that_a_server_still_holds_is_not_opened_again(court: Court) -> None:
    standings, vetting = Standings(court.store), Vetting(court.store, court.links)
    await standings.dispute(SERVER, "it disagreed", 7)
    await standings.settle(SERVER)
    server = await court.join(replace(HELLO, accused=(Accused(0, 7),)))
    await until(lambda: SERVER in court.links.disputed)
    await vetting.review()
    assert Settled(Accused(0, 7)) in await before(server, Serve)
    assert not (await standings.read()).disputes


async def test_trust_ends_a_dispute_at_once_however_many_coordinators_found_it(court: Court) -> None:
    """Each gives it a number of its own, and a server's tenure has room for only a few."""
    standings, vetting = Standings(court.store), Vetting(court.store, court.links)
    held = tuple(Accused(0, number) for number in range(30))
    server = await court.join(replace(HELLO, accused=held))
    await until(lambda: SERVER in court.links.disputed)
    await vetting.review()
    await standings.settle(SERVER)
    await vetting.review()
    assert not court.links.disputed
    assert {each.accused for each in await before(server, Serve) if isinstance(each, Settled)} == set(held)


async def test_a_dispute_that_is_gone_from_the_store_unsettled_is_saved_again(court: Court) -> None:
    """As when it is saved just after `settle` has read the earlier ones, and is deleted with them."""
    standings, vetting = Standings(court.store), Vetting(court.store, court.links)
    await before(await court.join(HELLO), Serve)
    court.links.on_dispute({SERVER: "it disagreed"})
    await vetting.review()
    await court.store.registry.delete(f"standing/dispute/{SERVER}")
    for _ in range(2):
        await vetting.review()
        assert SERVER in court.links.disputed
    assert SERVER in (await standings.read()).disputes


async def test_a_new_dispute_is_saved_by_one_that_missed_the_end_of_the_last(court: Court) -> None:
    standings, vetting = Standings(court.store), Vetting(court.store, court.links)
    await standings.dispute(SERVER, "it disagreed", 7)
    await vetting.review()
    await standings.settle(SERVER)
    court.links.on_accused("a", [Accused(0, 8)])
    await vetting.review()
    assert SERVER in (await standings.read()).disputes


@pytest.mark.parametrize("overrule", [False, True])
async def test_trust_settles_every_dispute_that_was_saved(court: Court, overrule: bool) -> None:
    standings = Standings(court.store)
    for number in 7, 8:
        await standings.dispute(SERVER, f"reason {number}", number, overrule=overrule)
    assert (await standings.read()).disputes == {SERVER: "reason 8" if overrule else "reason 7"}
    await standings.settle(SERVER)
    for number in 7, 8:
        await standings.dispute(SERVER, "late", number)
    assert not (await standings.read()).disputes


@pytest.mark.parametrize(("when", "reading_age_s"), [("unsent", 2), ("unsent", 0.5), ("sent", 2)])
async def test_no_token_of_a_server_is_committed_once_the_store_has_its_dispute(
    court: Court,
    desk: Desk,  # noqa: F811
    monkeypatch: pytest.MonkeyPatch,
    when: str,
    reading_age_s: float,
) -> None:
    """The steps of a commit, while another coordinator saves a dispute of which no server tells this one."""
    monkeypatch.setattr(
        "enbanc.coordinator.firms.vetting.time", clock := Mock(**{"monotonic.return_value": 0})
    )
    vetting, standings = Vetting(desk.store, court.links), Standings(desk.store)
    court.links.on_distrust = desk.sessions.distrust
    await vetting.review()
    await desk.start()
    desk.decide(0, 2)
    appends = desk.sessions.appends()
    if when == "unsent":
        await standings.dispute(SERVER, "it disagreed", 7)
    clock.monotonic.return_value = reading_age_s
    catching_up = asyncio.create_task(vetting.catch_up())
    await until(lambda: catching_up.done() or vetting.hurry.is_set())
    if vetting.hurry.is_set():
        await vetting.review()
    await catching_up
    appends = desk.sessions.trusted(appends)
    if when == "sent":
        await standings.dispute(SERVER, "it disagreed", 7)
    await desk.store.ledger.append(appends, list(map(str, court.links.disputed)))
    assert (await desk.store.sessions.get(desk.id)).count == 0


async def test_no_reading_of_the_disputes_waits_for_caps_to_be_saved(court: Court, monkeypatch) -> None:
    standings, vetting, writable = Standings(court.store), Vetting(court.store, court.links), asyncio.Event()
    put = court.store.registry.put

    async def slowly(*arguments) -> None:
        await writable.wait()
        await put(*arguments)

    await before(await court.join(HELLO), Serve)
    monkeypatch.setattr(court.store.registry, "put", slowly)
    async with asyncio.timeout(30):
        await vetting.review()
    saving = asyncio.create_task(vetting.save_caps())
    async with asyncio.timeout(30):
        await vetting.review()
    writable.set()
    await saving
    assert (await standings.read()).caps.keys() == {SERVER}


def test_a_server_that_cannot_write_holds_a_dispute_until_it_is_settled(tmp_path) -> None:
    (tmp_path / "file").touch()
    accusations, accused = Accusations(tmp_path / "file"), Accused(0, 7)
    accusations.hold(accused)
    assert accusations.held == {accused}
    accusations.drop(accused)
    assert (accusations.held, accusations.is_news(accused)) == (set(), False)
