"""One user's load holds nobody else up. `enbanc bench heavy` measures by how little."""

import asyncio
import contextlib
import threading
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from typing import Any

import pytest

from enbanc.gateway.limits import bounds, shares
from enbanc.gateway.limits.metering import MeteredThreads, metered
from enbanc.gateway.limits.shares import LIGHT_TURNS, TURNS, OverShare, Shares, Visit
from enbanc.gateway.starting.proposals import Drafts
from enbanc.gateway.starting.tokenizing import Tokenizing
from enbanc.store import lanes
from tests.gateway.rig import DEADLINE_S, Client, Rig, joined, until

MB = 1 << 20


@dataclass
class Jam:
    """Holds every statement of the store's history lane until it is cleared."""

    begun: int = 0
    """Requests' statements. The gateway's own chores use the lane too, at times of their own."""
    cleared: asyncio.Event = field(default_factory=asyncio.Event)


@pytest.fixture
async def jam(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> AsyncIterator[Jam]:
    own, held = rig.store._history._own, Jam()
    read = own.read

    async def slowly(sql: str, *arguments: Any, **options: Any) -> Any:
        held.begun += lanes.payer.get() is not None
        await held.cleared.wait()
        return await read(sql, *arguments, **options)

    monkeypatch.setattr(own, "read", slowly)
    yield held
    held.cleared.set()


@pytest.fixture
def visits(monkeypatch: pytest.MonkeyPatch) -> list[Visit]:
    """Every request that has got as far as asking for a turn."""
    seen, begin = [], Visit.begin
    monkeypatch.setattr(Visit, "begin", lambda visit, *a, **k: seen.append(visit) or begin(visit, *a, **k))
    return seen


async def search(user: Client, visits: list[Visit], count: int) -> list[asyncio.Task[Any]]:
    tasks = [asyncio.create_task(user.get("/v1/sessions", q="lease")) for _ in range(count)]
    await until(lambda: len(visits) == count)
    return tasks


async def test_nothing_queues_behind_history_and_abandoned_searches_never_run(
    rig: Rig, jam: Jam, visits: list[Visit]
) -> None:
    searches = await search(rig.user, visits, 100)
    await until(lambda: jam.begun)
    grace = await rig.client("Grace")
    session = await grace.create(max_tokens=2)
    async with grace.stream(session) as stream:
        await rig.puppet.commit(session, [500, 501])
        assert joined(await stream.rest())[0] == [500, 501]
    assert not any(task.done() for task in searches)
    for task in searches:
        task.cancel()
    await until(lambda: not visits[0]._shares.requests)
    running = jam.begun
    jam.cleared.set()
    await rig.user.get("/v1/matters")
    assert jam.begun == running + 1 <= 3


async def test_past_the_bound_her_requests_are_refused_at_once_and_the_rest_are_served(
    rig: Rig, jam: Jam, visits: list[Visit], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(shares, "MOST_WAITING_PER_USER", 5)
    monkeypatch.setattr(shares, "MOST_WAITING", 5)
    searches = await search(rig.user, visits, TURNS + 5)
    assert (await rig.user.get("/v1/me", 429))["error"]["code"] == "over_fair_share"
    await (await rig.client("Grace")).get("/v1/me")
    jam.cleared.set()
    assert [page["data"] for page in await asyncio.gather(*searches)] == [[]] * len(searches)


async def test_a_request_that_waits_for_its_turn_ends_when_its_key_is_revoked(
    rig: Rig, jam: Jam, visits: list[Visit]
) -> None:
    user = await rig.store.accounts.authenticate(rig.user.key)
    searches = await search(rig.user, visits, TURNS)
    waiting = asyncio.create_task(rig.user.get("/v1/me", 401))
    await until(lambda: len(visits) > TURNS)
    await rig.store.accounts.revoke(user.id)
    await waiting
    jam.cleared.set()
    await asyncio.gather(*searches)


async def test_her_stream_does_not_wait_behind_her_submits(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    asked, answered = [], asyncio.Event()

    async def slowly(*arguments: Any) -> Any:
        asked.append(arguments)
        await answered.wait()
        return await draw_up(*arguments)

    async def submit() -> str:
        async with rig.user.request("POST", "/v1/sessions", data=b'{"prompt": "The"}') as response:
            return (await response.json())["id"]

    first, draw_up = await submit(), Drafts.draw_up
    monkeypatch.setattr(Drafts, "draw_up", slowly)
    submits = [asyncio.create_task(submit()) for _ in range(LIGHT_TURNS)]
    await until(lambda: len(asked) == LIGHT_TURNS)
    async with rig.user.request("GET", f"/v1/sessions/{first}/stream") as response:
        assert response.status == 200
    answered.set()
    await asyncio.gather(*submits)


@pytest.mark.parametrize(("padding", "at_once"), [(0, LIGHT_TURNS), (70_000, TURNS)])
async def test_many_small_submits_may_be_under_way_at_once(
    rig: Rig, visits: list[Visit], monkeypatch: pytest.MonkeyPatch, padding: int, at_once: int
) -> None:
    asked, answered, count = [], asyncio.Event(), LIGHT_TURNS + 2

    async def slowly(*arguments: Any) -> Any:
        asked.append(arguments)
        await answered.wait()
        return await draw_up(*arguments)

    async def submit(number: int) -> int:
        body, once = b'{"prompt": "The"}' + b" " * padding, {"Idempotency-Key": str(number)}
        async with rig.user.request("POST", "/v1/sessions", data=body, headers=once) as response:
            return response.status

    draw_up = Drafts.draw_up
    monkeypatch.setattr(Drafts, "draw_up", slowly)
    submits = [asyncio.create_task(submit(number)) for number in range(count)]
    await until(lambda: visits and len(asked) >= at_once and len(asked) + visits[0]._shares.waiting == count)
    assert len(asked) == at_once
    answered.set()
    assert await asyncio.gather(*submits) == [201] * count


@pytest.mark.parametrize(("lists", "refusal"), [(40_000, "prompt"), (60_000, "opening brackets")])
async def test_a_body_of_very_many_lists_is_refused_unparsed(rig: Rig, lists: int, refusal: str) -> None:
    async with rig.user.request("POST", "/v1/sessions", data=f'{{"prompt": [{"[]," * lists}1]}}') as answer:
        assert (answer.status, refusal in (await answer.json())["error"]["message"]) == (400, True)


async def test_streams_hold_no_turn(rig: Rig) -> None:
    session = await rig.user.create()
    async with contextlib.AsyncExitStack() as stack:
        for _ in range(TURNS + 1):
            await stack.enter_async_context(rig.user.stream(session))
        await rig.user.get("/v1/me")


async def test_open_requests_are_bounded_in_all(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    async with rig.user.stream(await rig.user.create()):
        monkeypatch.setattr(bounds, "MOST_REQUESTS", 1)
        assert (await rig.user.get("/v1/me", 429))["error"]["code"] == "over_capacity"
        await rig.user.get("/health")


async def begun(all_shares: Shares, user: str) -> Visit:
    visit = Visit(all_shares)
    await visit.begin(user)
    return visit


async def test_a_user_in_debt_waits_only_if_she_has_company() -> None:
    all_shares = Shares(patience_s=0.05)
    heavy = await begun(all_shares, "heavy")
    for _ in range(100):
        heavy.charge(0.4)
    await begun(all_shares, "heavy")
    (await begun(all_shares, "light")).charge(0.001)
    for _ in range(100):
        heavy.charge(0.4)
    with pytest.raises(OverShare):
        await begun(all_shares, "heavy")
    await begun(all_shares, "light")


async def test_bodies_are_bounded_for_each_user_and_in_all_with_room_kept_for_the_modest() -> None:
    all_shares = Shares(patience_s=1)

    async def code(user: str, size: int) -> str | None:
        try:
            (await begun(all_shares, user)).hold(size)
        except OverShare as refusal:
            return refusal.body.error.code
        return None

    with (first := await begun(all_shares, "a")).current():
        first.hold(32 * MB)
        assert [await code(*each) for each in [("a", 1), ("b", 16 * MB), ("c", 2 * MB)]] == [
            *("over_fair_share", None, "over_fair_share")
        ]
        assert [await code(f"modest {n}", MB) for n in range(49)] == [None] * 48 + ["over_capacity"]
    assert await code("a", MB) is None


async def test_hanging_up_gives_her_no_second_thread_for_long_prompts() -> None:
    tokenizing, gate, begun = Tokenizing(), threading.Event(), []

    def submit(user: str) -> asyncio.Task[bool]:
        return asyncio.create_task(
            tokenizing.run(user, 5000, lambda: begun.append(user) or gate.wait(DEADLINE_S))
        )

    abandoned = submit("heavy")
    await until(lambda: begun)
    abandoned.cancel()
    rest = [submit("heavy"), submit("light")]
    await until(lambda: len(begun) == 2)
    assert begun == ["heavy", "light"]
    gate.set()
    await asyncio.gather(*rest)
    tokenizing.close()


async def test_a_users_waiting_jobs_hold_no_thread_and_go_with_their_requests() -> None:
    everybody, begun, free = Shares(), [], threading.Event()

    def hold() -> None:
        begun.append(True)
        free.wait(DEADLINE_S * 2)

    async def request(user: str, job: Any) -> Any:
        await (visit := Visit(everybody)).begin(user)
        with visit.current():
            return await asyncio.get_running_loop().run_in_executor(threads, job)

    with MeteredThreads(2) as threads:
        try:
            hers = [asyncio.create_task(request("Ada", hold)) for _ in range(4)]
            await until(lambda: begun)
            for abandoned in hers:
                abandoned.cancel()
            async with asyncio.timeout(DEADLINE_S):
                assert await request("Grace", lambda: 7) == 7
        finally:
            free.set()
        assert await request("Ada", lambda: len(begun)) == 1
        with pytest.raises(ZeroDivisionError):
            await request("Ada", lambda: 1 / 0)


async def test_time_on_the_loop_and_in_threads_is_charged_even_if_the_request_is_cancelled() -> None:
    visit, charges, worked = Visit(Shares()), [], asyncio.Event()
    visit.charge = charges.append

    def spin() -> None:
        began = time.thread_time()
        while time.thread_time() - began < 0.02:
            pass

    async def work() -> None:
        spin()
        with MeteredThreads(1) as threads:
            await asyncio.get_running_loop().run_in_executor(threads, spin)
        worked.set()
        try:
            await asyncio.Event().wait()
        finally:
            spin()

    async def request() -> None:
        await visit.begin("Ada")
        with visit.current():
            await metered(work(), visit.charge)

    task = asyncio.create_task(request())
    await worked.wait()
    task.cancel()
    await asyncio.wait([task])
    assert task.cancelled()
    assert sum(charge >= 0.02 for charge in charges) >= 3
