"""Clause after clause for one contract: reading it ahead, the reading's progress, and one masked text."""

import asyncio
import sys
from asyncio.subprocess import PIPE

from enbanc.client import Client, Done, Reading
from enbanc.gateway.reading import retention
from enbanc.wire.feed import Cancel
from tests.gateway.rig import Rig, until

CONTRACT = "Quillon Widgets Ltd shall supply the goods.\n\n"


async def prefill(rig: Rig, **more: object) -> str:
    return (await rig.user.call("POST", "/v1/prefills", 201, json={"prompt": CONTRACT, **more}))["id"]


async def test_a_prefill_is_masked_and_read_like_a_session_but_never_listed(rig: Rig) -> None:
    drafts = [await rig.user.create(f"{CONTRACT}Fees")]
    for _ in range(20):
        ahead = await prefill(rig, matter="Sale", mask=True, max_tokens=300)
    drafts.insert(0, await rig.user.create(f"{CONTRACT}Term"))
    session = await rig.store.sessions.get(ahead)
    assert rig.puppet.tokenizer.decode(session.prompt) == "[Party 1] shall supply the goods.\n\n"
    assert (await rig.puppet.commit(ahead, [500, 501])).tokens == [500]
    for query in ({}, {"q": "goods"}):
        first = await rig.user.get("/v1/sessions", limit=1, **query)
        second = await rig.user.get("/v1/sessions", limit=1, before=first["next"], **query)
        assert ([each["id"] for each in first["data"] + second["data"]], second["next"]) == (drafts, None)
    assert (await rig.user.get("/v1/matters"))["data"] == []
    await rig.user.call("POST", "/v1/prefills", 409, json={"prompt": CONTRACT, "mask": True, "preview": "0"})


async def test_a_prefill_is_erased_with_a_later_draft_of_hers_or_after_an_hour(rig: Rig) -> None:
    other = await rig.client("Bea")
    hers = (await other.call("POST", "/v1/prefills", 201, json={"prompt": CONTRACT}))["id"]
    earlier, draft = await prefill(rig), await rig.user.create(f"{CONTRACT}Fees")
    await rig.user.call("DELETE", f"/v1/sessions/{draft}")
    later, kept = await prefill(rig), await rig.user.create(max_tokens=1)
    for session in (hers, later, kept):
        await rig.puppet.commit(session, [500])

    async def left() -> set[str]:
        return {each.id for each in await rig.store.sessions.get_many([hers, earlier, draft, later, kept])}

    await until(lambda: Cancel(earlier, deleted=True) in rig.puppet.heard)
    await rig.store.uptime.advance(59)
    await retention.expire(rig.store)
    assert await left() == {hers, later, kept}
    await rig.store.uptime.advance(65)
    await retention.expire(rig.store)
    assert await left() == {kept}


async def test_only_a_reader_who_asks_gets_the_reading_as_an_event(rig: Rig) -> None:
    session = await rig.user.create(max_tokens=1)
    async with rig.user.stream(session, "?reading=1") as asked, rig.user.stream(session, "?queued=1") as old:
        for read, wait_s in ((0, None), (4000, 12)):
            rig.puppet.report([], reading={session: Reading(read, 9000, wait_s)})
            event = await asked.next()
            assert (event.name, event.data) == ("reading", {"read": read, "total": 9000, "wait_s": wait_s})
        shown = await rig.user.get(f"/v1/sessions/{session}", prompt=0)
        assert (shown["state"], shown["place"], shown["reading"]) == ("running", None, event.data)
        assert "Licensee" not in str(shown) and "prompt_token_ids" not in shown
        await rig.puppet.commit(session, [500])
        for stream in (asked, old):
            assert [event.name for event in await stream.rest()] == ["commit", "done"]
    assert (await rig.user.get(f"/v1/sessions/{session}"))["reading"] is None


async def test_the_next_clause_hides_the_contract_as_the_last_one_did(rig: Rig) -> None:
    asked = {"prompt": f"{CONTRACT}Fees", "mask": {"hide": ["goods"]}}
    first = await rig.user.call("POST", "/v1/sessions", 201, json=asked)
    again = {"prompt": f"{CONTRACT}Term", "mask_like": first["id"]}
    second = await rig.user.call("POST", "/v1/sessions", 201, json=again)
    assert second["masking"]["prompt"] == "[Party 1] shall supply the [Name 1].\n\nTerm"
    assert second["parent"] is None
    refusal = await (await rig.client("Bea")).call("POST", "/v1/sessions", 400, json=again)
    assert refusal["error"]["param"] == "mask_like"


async def test_the_client_has_a_contract_read_ahead_and_hears_how_far_that_is(rig: Rig) -> None:
    client, heard = Client(rig.url, rig.user.key), list[Reading]()
    ahead = await asyncio.to_thread(client.prefill, CONTRACT)
    rig.puppet.report([], reading={ahead.id: Reading(5, 9, 1)})
    following = asyncio.create_task(asyncio.to_thread(list, client.stream(ahead.id, on_reading=heard.append)))
    try:
        await until(lambda: heard == [Reading(5, 9, 1)])
    finally:
        await rig.puppet.commit(ahead.id, [500])
    _, done = await following
    assert isinstance(done, Done)
    assert await asyncio.to_thread(list, client.history()) == []


async def test_the_command_says_how_far_the_reading_is(rig: Rig) -> None:
    arguments = "generate", "It shall", "--max-tokens", "1", "--url", rig.url, "--key", rig.user.key
    command = await asyncio.create_subprocess_exec(
        sys.executable, "-m", "enbanc", *arguments, stdout=PIPE, stderr=PIPE
    )
    session = (await command.stderr.readline()).split()[1].rstrip(b",").decode()
    rig.puppet.report([], reading={session: Reading(4000, 9000, 12)})
    said = await command.stderr.readline()
    await rig.puppet.commit(session, [500])
    assert (said, await command.wait()) == (b"[reading: 4,000 of 9,000 tokens, about 12 s left]\n", 0)
