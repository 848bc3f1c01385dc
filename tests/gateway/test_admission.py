import asyncio
import random

import pytest
from enbanc.gateway.limits.admission import Admission
from msgspec.structs import replace

from enbanc.config import GatewayConfig
from enbanc.gateway.cluster.coordinators import Coordinators
from enbanc.lab.bench.workloads import USERS
from tests.gateway.rig import DEADLINE_S, Client, Rig, until


async def queued(rig: Rig, client: Client, count: int) -> None:
    async def reached() -> bool:
        return await Client(rig.http, client.url, rig.admin.key).metric("enbanc_queued") == count

    await until(reached)


async def test_a_free_place_goes_to_the_user_who_holds_the_fewest(rig: Rig) -> None:
    url = await rig.gateway(max_sessions=3)
    bulk, other = await rig.client("Bulk", url), await rig.client("Grace", url)
    running = [await bulk.create(max_tokens=1) for _ in range(3)]
    backlog = [asyncio.create_task(bulk.create()) for _ in range(2)]
    await queued(rig, bulk, 2)
    late = asyncio.create_task(other.create())
    await queued(rig, bulk, 3)
    await rig.puppet.commit(running[0], [500])
    await late
    assert not any(task.done() for task in backlog)
    for session in running[1:]:
        await rig.puppet.commit(session, [500])
    await asyncio.gather(*backlog)
    assert len(await rig.store.ledger.leases()) == 3


async def test_a_bulk_job_on_a_busy_cluster_waits_while_others_start_at_once(rig: Rig) -> None:
    url = await rig.gateway(busy_sessions=4, user_share=0.5, queue_wait_s=0.3)
    bulk = await rig.client("Bulk", url)
    for _ in range(4):
        await bulk.create()
    async with bulk.request("POST", "/v1/sessions", json={"prompt": "The"}) as response:
        assert (response.status, (await response.json())["error"]["code"]) == (429, "over_fair_share")
        assert int(response.headers["Retry-After"]) > 0
    await (await rig.client("Grace", url)).create()
    assert len((await bulk.get("/v1/sessions"))["data"]) == 4


async def test_a_full_queue_refuses_at_once_and_hanging_up_leaves_it(rig: Rig) -> None:
    user = await rig.client("Ada", await rig.gateway(max_sessions=1, queue_per_user=1, queue_wait_s=600))
    options = {"json": {"prompt": "The"}, "headers": {"Idempotency-Key": "first"}}
    first = await user.call("POST", "/v1/sessions", 201, **options)
    waiting = asyncio.create_task(user.create())
    await queued(rig, user, 1)
    assert (await user.call("POST", "/v1/sessions", 429, json={"prompt": "The"}))["error"][
        "code"
    ] == "over_capacity"
    assert (await user.call("POST", "/v1/sessions", 201, **options))["id"] == first["id"]
    waiting.cancel()
    await queued(rig, user, 0)
    await user.call("POST", f"/v1/sessions/{first['id']}/cancel")
    second = await user.create()
    assert [lease.session for lease in await rig.store.ledger.leases()] == [second]


async def test_sessions_started_on_other_gateways_count(rig: Rig) -> None:
    await rig.user.create()
    user = await rig.client("Ada", await rig.gateway(max_sessions=1, queue_wait_s=0))
    await user.call("POST", "/v1/sessions", 429, json={"prompt": "The"})


@pytest.mark.parametrize("seed", range(3))
async def test_by_default_all_hands_from_zipf_users_start_at_once(seed: int) -> None:
    admission = Admission(GatewayConfig(store="unused", queue_wait_s=0), None)
    for user in random.Random(seed).choices(range(USERS), [1 / rank for rank in range(1, USERS + 1)], k=3000):
        assert admission.has_room(str(user))
        async with admission.place(str(user)):
            pass


async def test_by_default_one_user_may_fill_an_idle_cluster_to_its_peak_but_not_beyond() -> None:
    admission = Admission(GatewayConfig(store="unused"), None)
    started = 0
    while admission.has_room("bulk"):
        async with admission.place("bulk"):
            started += 1
    assert 400 <= started <= 500
    assert admission.has_room("other")


async def replace_roster(rig: Rig) -> str:
    """Unseat the last firm, as an operator does when it has gone for good."""
    rig.puppet.roster = roster = replace(rig.puppet.roster, members=rig.puppet.roster.members[:-1])
    await rig.store.rosters.add(roster)
    return roster.id


@pytest.mark.parametrize("retire", [False, True])
async def test_a_request_queued_across_a_roster_change_gets_the_new_roster(rig: Rig, retire: bool) -> None:
    user, old = await rig.client("Ada", await rig.gateway(max_sessions=1)), rig.puppet.roster.id
    first = await user.create()
    waiting = asyncio.create_task(user.create())
    await queued(rig, user, 1)
    new = await replace_roster(rig)
    rig.puppet.report([])
    await (rig.store.rosters.retire(old) if retire else rig.store.sessions.cancel(first))
    assert (await user.get(f"/v1/sessions/{await waiting}"))["roster"] == new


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
