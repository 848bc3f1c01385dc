import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable
from typing import Any

import pytest
from msgspec.structs import replace

from enbanc.gateway.cluster.coordinators import Coordinators
from enbanc.gateway.queue import admission
from enbanc.gateway.queue.gate import Gate, Position
from enbanc.gateway.queue.pace import Pace
from enbanc.gateway.starting.proposals import Draft, Drafts
from enbanc.store.tables.accounts import key_id
from enbanc.store.tables.queue import Open, Queue
from enbanc.wire.feed import Cancel
from tests.gateway.rig import DEADLINE_S, Client, Rig, until


async def queued(rig: Rig, client: Client, count: int) -> None:
    async def reached() -> bool:
        return await Client(rig.http, client.url, rig.admin.key).metric("enbanc_queued") == count

    await until(reached)


async def shows(client: Client, session: str, **fields: object) -> None:
    async def reached() -> bool:
        return fields.items() <= (await client.get(f"/v1/sessions/{session}")).items()

    await until(reached)


@contextlib.asynccontextmanager
async def held_up(request: Awaitable[Any]) -> AsyncIterator[asyncio.Future[Any]]:
    """The block runs after the request's session has been drawn up, and before it is saved."""
    reached, released, draw_up = asyncio.Event(), asyncio.Event(), Drafts.draw_up

    async def slowly(*arguments: Any) -> Draft:
        draft = await draw_up(*arguments)
        reached.set()
        await released.wait()
        return draft

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Drafts, "draw_up", slowly)
        waiting = asyncio.ensure_future(request)
        await until(reached.is_set)
        yield waiting
        released.set()


async def test_a_free_place_goes_to_the_user_who_holds_the_fewest(rig: Rig) -> None:
    url = await rig.only_gateway(max_sessions=3)
    bulk, other = await rig.client("Bulk", url), await rig.client("Grace", url)
    running = [await bulk.create(max_tokens=1) for _ in range(3)]
    backlog, late = [await bulk.create() for _ in range(2)], await other.create()
    await shows(other, late, state="queued", place=1)
    await shows(bulk, backlog[1], state="queued", place=3)
    await rig.puppet.commit(running[0], [500])
    await shows(other, late, state="running")
    await queued(rig, bulk, 2)
    for session in running[1:]:
        await rig.puppet.commit(session, [500])
    for session in backlog:
        await shows(bulk, session, state="running")
    assert len(await rig.store.ledger.leases()) == 3


async def test_a_wait_outlives_its_gateway(rig: Rig) -> None:
    user = await rig.client("Ada", await rig.only_gateway(max_sessions=1))
    first, second, third = [await user.create(max_tokens=1) for _ in range(3)]
    user = Client(rig.http, await rig.only_gateway(max_sessions=1), user.key)
    await shows(user, third, state="queued", place=2)
    await rig.puppet.commit(first, [500])
    assert [await rig.puppet.next_session() for _ in range(2)] == [first, second]
    await shows(user, third, state="queued", place=1)


async def test_bulk_work_gives_way_in_mid_text_and_goes_on_afterwards(rig: Rig) -> None:
    url = await rig.only_gateway(max_sessions=1)
    bulk, lawyer = await rig.client("Bulk", url), await rig.client("Grace", url)
    job = await bulk.create(service_tier="flex")
    await rig.puppet.commit(job, [500, 501])
    draft = await lawyer.create(max_tokens=1)
    await shows(lawyer, draft, state="running")
    await shows(bulk, job, state="queued", tokens=[500, 501], place=1)
    assert Cancel(job) in rig.puppet.heard
    await rig.puppet.commit(draft, [500])
    await shows(bulk, job, state="running", tokens=[500, 501])


@pytest.mark.parametrize(("bulk", "told"), [(False, "commit"), (True, "queued")])
async def test_a_stale_list_of_waiters_does_not_tell_a_lawyer_with_text_that_she_waits(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, bulk: bool, told: str
) -> None:
    session, asked = await rig.user.create(), asyncio.Event()
    await rig.puppet.commit(session, [500])
    async with rig.user.stream(session, "?queued=1") as stream:
        assert (await stream.next()).name == "commit"
        monkeypatch.setattr(Gate, "position", lambda *_: asked.set() or Position(7, 1, bulk))
        await until(asked.is_set)
        await rig.puppet.commit(session, [501])
        assert (await stream.next()).name == told


async def test_a_full_queue_refuses_at_once_and_cancelling_leaves_it(rig: Rig) -> None:
    user = await rig.client("Ada", await rig.only_gateway(max_sessions=1, queue_per_user=1))
    options = {"json": {"prompt": "The"}, "headers": {"Idempotency-Key": "second"}}
    first, second = await user.create(), await user.call("POST", "/v1/sessions", 201, **options)
    assert (second["state"], second["place"]) == ("queued", 1)
    async with user.request("POST", "/v1/sessions", json={"prompt": "The"}) as response:
        assert (response.status, (await response.json())["error"]["code"]) == (429, "over_fair_share")
        assert int(response.headers["Retry-After"]) > 0
    assert (await user.call("POST", "/v1/sessions", 201, **options))["id"] == second["id"]
    await user.call("POST", f"/v1/sessions/{second['id']}/cancel")
    await queued(rig, user, 0)
    third = await user.create()
    assert [lease.session for lease in await rig.store.ledger.leases()] == [first, third]


async def test_a_long_wait_is_refused_only_once_the_queue_has_been_measured(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    user = await rig.client("Ada", await rig.only_gateway(max_sessions=1, queue_wait_s=30_000))
    for _ in range(3):
        await user.create()
    monkeypatch.setattr(Pace, "wait_s", lambda *_: 1e12)
    await user.call("POST", "/v1/sessions", 429, json={"prompt": "The"})


async def test_sessions_started_on_other_gateways_count(rig: Rig) -> None:
    await rig.user.create()
    user = await rig.client("Ada", await rig.gateway(max_sessions=1, queue_wait_s=0))
    refusal = await user.call("POST", "/v1/sessions", 429, json={"prompt": "The"})
    assert refusal["error"]["code"] == "over_capacity"
    assert len(await rig.store.ledger.leases()) == 1


async def replace_roster(rig: Rig) -> str:
    """Unseat the last firm, as an operator does when it has gone for good."""
    rig.puppet.roster = roster = replace(rig.puppet.roster, members=rig.puppet.roster.members[:-1])
    await rig.store.rosters.add(roster)
    return roster.id


@pytest.mark.parametrize("retire", [False, True])
async def test_a_request_held_up_across_a_roster_change_gets_the_new_roster(rig: Rig, retire: bool) -> None:
    user, old = rig.user, rig.puppet.roster.id
    async with held_up(user.create()) as waiting:
        new = await replace_roster(rig)
        rig.puppet.report([])
        if retire:
            await rig.store.rosters.retire(old)
    assert (await user.get(f"/v1/sessions/{await waiting}"))["roster"] == new


@pytest.mark.parametrize("retire", [False, True])
async def test_a_queued_session_keeps_its_roster_and_ends_with_it(rig: Rig, retire: bool) -> None:
    user, old = await rig.client("Ada", await rig.only_gateway(max_sessions=1)), rig.puppet.roster.id
    first, waiting = await user.create(), await user.create()
    await shows(user, waiting, state="queued")
    new = await replace_roster(rig)
    rig.puppet.report([])
    later = await user.create()
    await shows(user, waiting, state="queued", roster=old)
    await (rig.store.rosters.retire(old) if retire else rig.store.sessions.cancel(first))
    await shows(user, later, state="running", roster=new)  # The puppet no longer serves the old one.
    await shows(user, waiting, roster=old, finish_reason="roster_retired" if retire else None)


async def test_a_queued_completion_does_not_outlive_its_key(rig: Rig) -> None:
    url = await rig.only_gateway(max_sessions=1)
    user, other = await rig.client("Ada", url), await rig.client("Grace", url)
    first, body = await other.create(max_tokens=1), {"model": "enbanc", "prompt": "The"}
    waiting = asyncio.create_task(user.call("POST", "/v1/completions", 401, json=body))
    await queued(rig, other, 1)
    later = await other.create()
    await rig.store.accounts.revoke(key_id(user.key))
    await waiting
    await shows(other, later, state="queued", place=1)
    await rig.puppet.commit(first, [500])
    assert [await rig.puppet.next_session() for _ in range(2)] == [first, later]


@pytest.mark.parametrize("fault", ["silent", "retired"])
async def test_a_request_whose_roster_is_replaced_as_it_seeks_a_coordinator_gets_the_new_one(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, fault: str
) -> None:
    old, choose = rig.puppet.roster.id, Coordinators.choose

    async def overtaken(self: Coordinators, roster: str, patience_s: float, affinity: None) -> str:
        if roster != old:
            rig.puppet.report([])
            return await choose(self, roster, DEADLINE_S, affinity)
        if fault == "silent":
            rig.puppet.report(["firm-02"])
            await until(lambda: self.feeds.absent(old))
        await replace_roster(rig)
        if fault == "retired":
            await rig.store.rosters.retire(old)
        return await choose(self, roster, patience_s, affinity)

    monkeypatch.setattr(Coordinators, "choose", overtaken)
    await rig.user.create()
    assert [each["roster"] for each in (await rig.user.get("/v1/sessions"))["data"]] == [rig.puppet.roster.id]


async def test_gateways_that_read_a_page_at_a_time_fill_each_seat_once(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    pages, page = [], Queue.page

    async def counted(*given: Any, **options: bool) -> list[Open]:
        pages.append(len(found := await page(*given, **options)))
        return found

    monkeypatch.setattr(admission, "_PAGE", 4)
    user = await rig.client("Ada", await rig.only_gateway(max_sessions=10))
    sessions = [await user.create(max_tokens=1) for _ in range(30)]
    for _ in range(2):
        await rig.gateway(max_sessions=10)
    for ended in range(3, 16, 3):
        for session in sessions[ended - 3 : ended]:
            await rig.puppet.commit(session, [500])
        await shows(user, sessions[ended + 9], state="running")
        assert {x.session for x in await rig.store.ledger.leases() if x.owner} == {
            *sessions[ended : ended + 10]
        }
    monkeypatch.setattr(admission, "_MOST_PAGES", 1)
    monkeypatch.setattr(Queue, "page", counted)
    await until(lambda: len(pages) > 30)
    assert max(pages[9:]) == 4
