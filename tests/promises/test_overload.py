"""Those who wait outlive every crash, and bulk work that gave way goes on to the same tokens."""

import asyncio
import itertools
import json
from collections.abc import Callable, Sequence

import pytest
from openai import AsyncOpenAI

from enbanc.lab.cluster import Cluster
from enbanc.lab.conditions import Conditions, Firm
from tests.promises.witness import PATIENCE_S, Transcript, Witness, reference, request, until

pytestmark = pytest.mark.heavy

SLOW = Conditions((Firm(pass_ms=20, position_us=1000),) * 3)
LINES = [request(1000 + number, max_tokens=10) for number in range(20)]


def stock_client(cluster: Cluster) -> AsyncOpenAI:
    return AsyncOpenAI(base_url=f"{cluster.url}/v1", api_key=cluster.manifest.user_key)


async def begin_batch(cluster: Cluster) -> str:
    route = {"method": "POST", "url": "/v1/completions"}
    lines = [route | {"custom_id": str(body["seed"]), "body": body | {"model": "enbanc"}} for body in LINES]
    async with stock_client(cluster) as client:
        file = await client.files.create(file="\n".join(map(json.dumps, lines)).encode(), purpose="batch")
        batch = await client.batches.create(
            input_file_id=file.id, endpoint="/v1/completions", completion_window="24h"
        )
    return batch.id


async def texts_of_batch(cluster: Cluster, name: str) -> list[str]:
    async with stock_client(cluster) as client, asyncio.timeout(PATIENCE_S):
        while (batch := await client.batches.retrieve(name)).status == "in_progress":  # noqa: ASYNC110
            await asyncio.sleep(0.1)
        assert batch.output_file_id
        lines = map(json.loads, (await client.files.content(batch.output_file_id)).text.splitlines())
    return [x["response"]["body"]["choices"][0]["text"] for x in sorted(lines, key=lambda x: x["custom_id"])]


async def all_wait(user: Witness, transcripts: Sequence[Transcript]) -> bool:
    return all(each["state"] == "queued" for each in await asyncio.gather(*map(user.session, transcripts)))


async def test_no_waiter_is_lost_or_doubled_by_crashes_at_the_height_of_an_overload(
    start_cluster: Callable[..., Cluster],
) -> None:
    no_flood = "user_share = 1.0\n"  # One key stands for all the lawyers.
    cluster = start_cluster(SLOW, "--gateways", "2", "--coordinators", "2", gateway=no_flood)
    async with Witness(cluster) as user, asyncio.timeout(PATIENCE_S):
        bulk: list[Transcript] = []
        lawyers: list[Transcript] = []
        batches: list[str] = []
        seeds = itertools.chain(range(3), itertools.count(10))

        async def overload(waiters: int) -> None:
            """The queue drains while the test does other things, so it is filled again before the faults.

            Bulk work that has ended meanwhile is replaced, so that three always wait in mid-text.
            """
            while not (lawyers and await all_wait(user, bulk[-3:] + lawyers[-waiters:])):
                if not bulk or any([(await user.session(x))["finish_reason"] for x in bulk[-3:]]):
                    bodies = [request(next(seeds), max_tokens=300, service_tier="flex") for _ in range(3)]
                    bulk.extend(await user.begin(bodies))
                    await until(lambda: all(each.tokens for each in bulk[-3:]))
                lawyers.extend(await user.begin([request(next(seeds)) for _ in range(5)]))

        await overload(20)
        cancelled, deleted = lawyers.pop(), lawyers.pop()
        await user.call("POST", f"/v1/sessions/{cancelled.id}/cancel")
        await user.hang_up()
        await user.call("DELETE", f"/v1/sessions/{deleted.id}")
        while not batches or (await user.get(f"/v1/batches/{batches[-1]}"))["status"] != "in_progress":
            batches.append(await begin_batch(cluster))
            await overload(18)
        await user.hang_up()
        await asyncio.gather(*(asyncio.to_thread(cluster.kill, x) for x in ("coordinator-0", "gateway-1")))
        assert await all_wait(user, bulk[-3:] + lawyers[-1:]), "the overload ended before the crash"
        cluster.crash()
    cluster.start()
    async with Witness(cluster) as user:
        user.listen(bulk + lawyers)
        await user.finish()
        await user.assert_right(bulk + lawyers)
        expected = await asyncio.to_thread(reference, cluster.directory, LINES)
        for batch in batches:
            assert await texts_of_batch(cluster, batch) == [each["text"] for each in expected]
        history = (page := await user.get("/v1/sessions?limit=200"))["data"]
        while page["next"]:
            history += (page := await user.get(f"/v1/sessions?limit=200&before={page['next']}"))["data"]
        bodies = [*LINES * len(batches), *(each.body for each in (*bulk, *lawyers, cancelled))]
        assert sorted(each["seed"] for each in history) == sorted(body["seed"] for body in bodies)
        view = await user.session(cancelled)
        assert (view["state"], view["count"]) == ("cancelled", 0)
