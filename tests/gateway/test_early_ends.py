"""A response that ended early looks complete to no client, whichever field it reads."""

import asyncio
import json

import pytest
from msgspec.structs import replace

from tests.gateway.rig import Rig


@pytest.mark.parametrize("reason", ["cancelled", "roster_retired"])
async def test_a_response_that_ended_early_gives_a_reason_and_an_error(rig: Rig, reason: str) -> None:
    session = await rig.user.create()
    await rig.puppet.commit(session, rig.spell("shall not"))
    if reason == "cancelled":
        await rig.user.call("POST", f"/v1/sessions/{session}/cancel")
    else:
        await rig.store.rosters.add(replace(rig.puppet.roster, context=4096))
        await rig.store.rosters.retire(rig.puppet.roster.id)
    response = await rig.user.get(f"/v1/responses/{session}")
    assert response["error"].keys() == {"code", "message", "type", "param"}
    async with rig.user.request("GET", f"/v1/responses/{session}?stream=true") as stream:
        last = json.loads((await stream.text()).rpartition("data: ")[2])
    assert last["response"]["incomplete_details"] == {"reason": reason}


async def test_a_request_that_waits_for_its_whole_response_is_refused(rig: Rig) -> None:
    body = {"model": "enbanc", "input": "The Licensee"}
    asking = asyncio.create_task(rig.user.call("POST", "/v1/responses", 410, json=body))
    await rig.user.call("POST", f"/v1/sessions/{await rig.puppet.next_session()}/cancel")
    assert (await asking)["error"]["code"] == "cancelled"
