"""The gateway's own part of a session's account, and who may read it."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from enbanc.domain.timing import Timing
from enbanc.gateway.masking.detector import Detector
from enbanc.gateway.masking.masker import Masker
from enbanc.store.tables.timings import Addition
from tests.gateway.rig import Rig


async def causes(rig: Rig, session: str) -> dict[str, float]:
    found = await rig.admin.get(f"/v1/admin/sessions/{session}/timing")
    return {each["cause"]: each["seconds"] for each in found["causes"]}


async def test_the_search_for_names_is_counted(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Masker, "detect", lambda *_, **__: asyncio.sleep(0.3, ({}, [0])))
    monkeypatch.setattr(Detector, "ordinary", AsyncMock(return_value=str.islower))
    masked, plain = await rig.user.create(mask=True), await rig.user.create()
    assert (await causes(rig, masked))["masking"] > 0.29
    assert "masking" not in await causes(rig, plain)


@pytest.mark.parametrize(
    ("rounds_ms", "reason"),
    [
        (2000, "Of that, 58 minutes went on waiting for a coordinator to take it over."),
        (3_400_000, "The firms' servers were all busy or slow."),
    ],
)
async def test_time_that_is_no_one_parts_has_a_reason_too(rig: Rig, rounds_ms: int, reason: str) -> None:
    session = await rig.user.create()
    began = (await rig.user.call("POST", f"/v1/sessions/{session}/cancel"))["created_at"]
    await rig.store.timings.add([Addition(session, 0, began + 3480, Timing([rounds_ms]))])
    told = (await rig.user.get(f"/v1/sessions/{session}"))["slow_reason"]
    assert told == f"This draft took 58 minutes. {reason}"
    assert [each["slow_reason"] for each in (await rig.admin.get("/v1/admin/slow-sessions"))["data"]] == [
        told
    ]


async def test_refusals_name_their_causes(rig: Rig) -> None:
    path = f"/v1/admin/sessions/{await rig.user.create()}/timing"
    await rig.user.get(path, 403)
    await rig.user.get("/v1/admin/slow-sessions", 403)
    assert (await rig.admin.get("/v1/admin/slow-sessions?since=9&until=8", 400))["error"]["param"] == "since"
    assert (await rig.admin.get("/v1/admin/sessions/none/timing", 404))["error"][
        "code"
    ] == "session_not_found"
    await rig.store.database.write("DELETE FROM timings")
    assert (await rig.admin.get(path, 404))["error"]["code"] == "timing_not_found"
