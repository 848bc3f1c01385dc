"""What admission says and does while a firm or a part of the store is missing."""

from typing import Any
from unittest.mock import AsyncMock

import pytest

from enbanc.gateway.queue.gate import Gate
from enbanc.gateway.queue.pace import Pace
from enbanc.store.errors import Damaged
from enbanc.store.tables.queue import Queue
from tests.gateway.rig import Rig, until
from tests.gateway.test_admission import shows


async def test_retry_after_is_at_most_five_minutes(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Pace, "wait_s", lambda *_: 1e12)
    user = await rig.client("Ada", await rig.only_gateway(max_sessions=1, queue_wait_s=0))
    await user.create()
    async with user.request("POST", "/v1/sessions", json={"prompt": "The"}) as response:
        assert response.status == 429
        assert 295 <= int(response.headers["Retry-After"]) <= 300


async def test_bulk_work_that_outwaits_a_firm_is_bounded(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    user = await rig.client("Ada", await rig.only_gateway(queue_per_user=3))
    rig.puppet.report(["firm-02"])

    async def is_unready() -> bool:
        async with user.request("GET", "/ready") as response:
            return response.status == 503

    await until(is_unready)
    reviews, review = [], Gate.review
    monkeypatch.setattr(Gate, "review", lambda *given: reviews.append(1) or review(*given))
    for status in 201, 201, 201, 429:
        reviews.clear()
        await until(lambda: len(reviews) > 1)
        await user.call("POST", "/v1/sessions", status, json={"prompt": "The", "service_tier": "flex"})


async def test_a_waiter_whose_user_cannot_be_read_stops_nobody(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    url = await rig.only_gateway(max_sessions=1)
    ada, ben = await rig.client("Ada", url), await rig.client("Ben", url)
    first, second, hers = await ben.create(max_tokens=1), await ben.create(), await ada.create()
    lost, kind = (await rig.store.sessions.get(hers)).user, type(rig.store.queue._database)
    read = kind.read

    async def faulty(self: Any, sql: str, *arguments: Any, batch: Any = None) -> Any:
        if "firm FROM users" in sql and (batch is None or (lost,) in batch.rows):
            raise Damaged("a page of users is blank")
        return await read(self, sql, *arguments, batch=batch)

    monkeypatch.setattr(kind, "read", faulty)
    assert [bool(each.firm) for each in await rig.store.queue.page(0, 9)] == [True, True, False]
    await rig.puppet.commit(first, [500])
    await shows(ben, second, state="running")


async def test_nobody_joins_a_queue_that_cannot_be_read(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    user = await rig.client("Ada", await rig.only_gateway(max_sessions=1))
    await user.create()
    monkeypatch.setattr(Queue, "page", reading := AsyncMock(side_effect=Damaged("a page of live is blank")))
    await until(lambda: reading.call_count > 1)
    refusal = await user.call("POST", "/v1/sessions", 503, json={"prompt": "The"})
    assert refusal["error"]["code"] == "store_damaged"
