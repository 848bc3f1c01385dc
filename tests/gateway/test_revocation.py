import asyncio

from enbanc.store.tables.accounts import key_id
from enbanc.wire.feed import Cancel
from tests.gateway.rig import Client, Rig, Stream, until

ASK = {"model": "enbanc", "prompt": "The"}


async def test_revoking_a_key_ends_its_open_requests_at_another_gateway_and_no_others(rig: Rig) -> None:
    elsewhere = await rig.gateway(heartbeat_s=600)
    doomed, spare = Client(rig.http, elsewhere, rig.user.key), await rig.client("Ada", elsewhere)
    native = await doomed.create(max_tokens=1)
    await rig.puppet.next_session()
    whole = asyncio.create_task(doomed.call("POST", "/v1/completions", 401, json=ASK))
    async with (
        doomed.stream(native) as cut,
        spare.stream(native) as kept,
        doomed.request("POST", "/v1/completions", json=ASK | {"stream": True}) as compatible,
    ):
        cancels = [Cancel(await rig.puppet.next_session()) for _ in range(2)]
        await rig.admin.call("POST", f"/v1/admin/keys/{key_id(doomed.key)}/revoke")
        assert await cut.rest() == []
        (last,) = await Stream(compatible).rest()
        assert last.data["error"]["code"] == (await whole)["error"]["code"] == "invalid_api_key"
        await until(lambda: all(cancel in rig.puppet.heard for cancel in cancels))
        await rig.puppet.commit(native, [500])
        assert [event.name for event in await kept.rest()] == ["commit", "done"]
