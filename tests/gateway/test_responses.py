"""The Responses API, through the real `openai` package."""

import asyncio
import os
import signal
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from unittest.mock import AsyncMock

import httpx2
import openai
import pytest
from msgspec.structs import replace

from enbanc.config import GatewayConfig
from enbanc.gateway.masking.detector import Detector
from enbanc.gateway.node import serving
from enbanc.lab.cluster import Cluster
from enbanc.lab.conditions import Conditions, Firm
from enbanc.models.card import load_tokenizer
from enbanc.wire.feed import Cancel
from tests.gateway.rig import Rig, until
from tests.models.tiny import add_conventions, save_tokenizer

ASK = {"model": "enbanc", "input": "The Licensee"}


@pytest.fixture
async def client(rig: Rig) -> AsyncIterator[openai.AsyncOpenAI]:
    async with openai.AsyncOpenAI(
        base_url=f"{rig.url}/v1", api_key=rig.user.key, _strict_response_validation=True
    ) as client:
        yield client


def text_of(events: list) -> str:
    return "".join(event.delta for event in events if event.type == "response.output_text.delta")


async def test_a_response_is_a_session_that_can_be_continued(rig: Rig, client: openai.AsyncOpenAI) -> None:
    async def ask(**fields: object) -> tuple:
        asking = asyncio.create_task(client.responses.create(model="enbanc", max_output_tokens=2, **fields))
        session = await rig.puppet.next_session()
        await rig.puppet.commit(session, rig.spell("shall pay"), cached=3)
        return await asking, await rig.user.get(f"/v1/sessions/{session}")

    first, shown = await ask(instructions="A precedent.", input="The Licensee")
    assert (first.id, first.output_text, shown["prompt"]) == (
        shown["id"],
        " shall pay",
        "A precedent.\n\nThe Licensee",
    )
    assert (first.status, first.incomplete_details.reason) == ("incomplete", "max_output_tokens")
    assert (first.usage.input_tokens, first.usage.output_tokens) == (shown["prompt_tokens"], 2)
    stored = await client.responses.retrieve(first.id)
    assert (stored.output, stored.usage) == (first.output, first.usage)
    assert first.usage.input_tokens_details.cached_tokens == 3
    _, linked = await ask(instructions="A precedent.", previous_response_id=first.id, input="Moreover")
    history = [{"role": "user", "content": shown["prompt"]}, *(item.model_dump() for item in first.output)]
    _, resent = await ask(input=[*history, {"role": "user", "content": "Moreover"}])
    assert linked["prompt"] == resent["prompt"] == "A precedent.\n\nThe Licensee shall pay\n\nMoreover"
    assert linked["parent"] == first.id


async def answered(rig: Rig, **fields: object) -> dict:
    """The session of an ended response whose text is "shall pay"."""
    body = {"model": "enbanc", "background": True, **fields}
    session = (await rig.user.call("POST", "/v1/responses", json=body))["id"]
    await rig.puppet.commit(session, rig.spell("shall pay"))
    await rig.store.sessions.cancel(session)
    return await rig.user.get(f"/v1/sessions/{session}")


@pytest.mark.parametrize("param", ["previous_response_id", "input"])
async def test_a_response_is_not_continued_while_it_is_written(rig: Rig, param: str) -> None:
    body = ASK | {"background": True}
    first = (await rig.user.call("POST", "/v1/responses", json=body))["id"]
    body[param] = [{"id": f"msg_{first}"}] if param == "input" else first
    for word in "shall", "pay":
        assert (await rig.user.call("POST", "/v1/responses", 409, json=body))["error"]["param"] == param
        await rig.puppet.commit(first, rig.spell(word))
    assert len(await rig.store.database.read("SELECT 1 FROM sessions")) == 1
    await rig.user.call("POST", f"/v1/responses/{first}/cancel")
    later = (await rig.user.call("POST", "/v1/responses", json=body))["id"]
    assert "shall pay" in (await rig.user.get(f"/v1/sessions/{later}"))["prompt"]


@pytest.mark.parametrize("old", ["Old.", "Ol\xadd, e\u0301. \r\n", "Old. "])
async def test_instructions_last_for_one_response(rig: Rig, old: str) -> None:
    first = await answered(rig, instructions=old, input="The Licensee")
    second = await answered(rig, instructions="New.", previous_response_id=first["id"], input="Also")
    third = await answered(rig, previous_response_id=second["id"], input="Last")
    assert second["prompt"] == "New.\n\nThe Licensee shall pay\n\nAlso"
    assert third["prompt"] == "The Licensee shall pay\n\nAlso shall pay\n\nLast"


async def test_instructions_leave_the_first_letter_of_an_assistants_message(rig: Rig) -> None:
    """The message begins with a Hangul vowel, which joins the consonant that ends the instructions."""
    first = await answered(
        rig, instructions="Old \u1100", input=[{"role": "assistant", "content": "\u1161 fee"}]
    )
    second = await answered(rig, previous_response_id=first["id"], input="Also")
    assert second["prompt"].lstrip() == "\u1161 fee shall pay\n\nAlso"


async def test_new_instructions_leave_a_developers_message(rig: Rig, tmp_path: Path) -> None:
    add_conventions(folder := save_tokenizer(tmp_path / "instruct"))
    rig.puppet.tokenizer = tokenizer = load_tokenizer(folder)
    rig.puppet.roster = replace(rig.puppet.roster, vocabulary=tokenizer.vocabulary)
    await rig.store.rosters.add_tokenizer(tokenizer.fingerprint, tokenizer.to_bytes())
    await rig.store.rosters.add(rig.puppet.roster)
    rig.puppet.report([])
    given = [{"role": "developer", "content": "Be brief."}, {"role": "user", "content": "Draft."}]
    first = await answered(rig, instructions="Old.", input=given)
    for new in ["New."], []:
        later = await answered(
            rig, instructions="".join(new), previous_response_id=first["id"], input="More."
        )
        said = [message["content"] for message in later["messages"]]
        assert said == [*new, "Be brief.", "Draft.", first["text"], "More."]


async def test_an_item_reference_stands_for_her_own_responses_text(rig: Rig) -> None:
    item = f"msg_{(await answered(rig, input='The Licensee'))['id']}"
    for said in [
        {"type": "item_reference", "id": item},
        {"id": item},
        {"role": "assistant", "content": " shall pay", "phase": "final_answer"},
    ]:
        later = await answered(rig, input=[{"role": "user", "content": "The Tenant"}, said])
        assert later["prompt"] == "The Tenant shall pay"
    other = await rig.client("Bob")
    for client, name in (other, item), (rig.user, "msg_\0"):
        await client.call("POST", "/v1/responses", 404, json={"model": "enbanc", "input": [{"id": name}]})


async def test_a_reference_to_a_masked_response_is_masked(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Detector, "terms", AsyncMock(return_value={}))  # The model is a large download.
    first = await answered(rig, input="Heron", mask={"hide": ["Heron"]})
    later = await answered(rig, input=[{"role": "user", "content": "Heron"}, {"id": f"msg_{first['id']}"}])
    assert "Heron" not in rig.puppet.tokenizer.decode(later["prompt_token_ids"])


async def test_a_turn_stays_masked_in_langchains_old_format(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    """With `output_version="v0"` it passes a message's id back only if the response's starts with resp_."""
    monkeypatch.setattr(Detector, "terms", AsyncMock(return_value={}))
    first = await answered(rig, input="Heron", mask={"hide": ["Heron"]})
    response = await rig.user.get(f"/v1/responses/{first['id']}")
    [said] = response["output"]
    if not response["id"].startswith("resp_"):
        del said["id"]
    later = await answered(rig, input=[said, {"role": "user", "content": "Heron"}])
    assert "Heron" not in rig.puppet.tokenizer.decode(later["prompt_token_ids"])


async def test_a_response_has_no_limit_but_the_operators_and_the_contexts(rig: Rig) -> None:
    assert (await answered(rig, input="The Licensee"))["max_tokens"] == 8192
    rig.puppet.roster = replace(rig.puppet.roster, context=2000)
    await rig.store.rosters.add(rig.puppet.roster)
    rig.puppet.report([])
    cramped = await answered(rig, input="The Licensee")
    assert cramped["max_tokens"] == 2000 - cramped["prompt_tokens"]


async def test_the_stream_helper_gets_the_final_response(rig: Rig, client: openai.AsyncOpenAI) -> None:
    async with client.responses.stream(**ASK, extra_body={"stop": "."}) as stream:
        await rig.puppet.commit(await rig.puppet.next_session(), rig.spell("shall pay. More"))
        final = await stream.get_final_response()
    assert (final.status, final.output_text) == ("completed", " shall pay")


async def test_resuming_after_any_event_gives_exactly_the_rest(rig: Rig, client: openai.AsyncOpenAI) -> None:
    tokens = rig.spell(text := "§ 4 “Énergie” 🧬 shall")
    started = await client.responses.create(
        **ASK, background=True, max_output_tokens=len(tokens), extra_body={"stop": "shall not"}
    )
    assert (started.status, started.background) == ("in_progress", True)
    live = await client.responses.retrieve(started.id, stream=True)
    for part in (tokens[:2], tokens[2:-3], tokens[-3:]):
        await rig.puppet.commit(started.id, part)
    events = [event async for event in live]
    assert [event.sequence_number for event in events] == list(range(len(events)))
    assert text_of(events) == events[-1].response.output_text == f" {text}"
    for after in range(len(events) + 1):
        rest = await client.responses.retrieve(started.id, stream=True, starting_after=after)
        assert [event async for event in rest] == events[after + 1 :]


@pytest.mark.parametrize("background", [False, True])
async def test_only_the_background_outlives_a_hang_up(
    rig: Rig, client: openai.AsyncOpenAI, background: bool
) -> None:
    async with await client.responses.create(**ASK, background=background, stream=True) as stream:
        session = (await anext(stream)).response.id

    async def unread() -> bool:
        return await rig.admin.metric("enbanc_streams") == 0

    await until(unread)
    if background:
        await rig.puppet.commit(session, rig.spell("shall"))
        assert (await client.responses.retrieve(session)).status == "in_progress"
        cancelled = await client.responses.cancel(session)
        assert (cancelled.status, cancelled.output_text) == ("cancelled", " shall")
    await until(lambda: Cancel(session) in rig.puppet.heard)


async def test_a_drained_stream_never_looks_complete(rig: Rig) -> None:
    async with serving(GatewayConfig(store="given", listen="127.0.0.1:0"), rig.store) as url:
        client = openai.AsyncOpenAI(base_url=f"{url}/v1", api_key=rig.user.key)
        stream = await client.responses.create(**ASK, background=True, stream=True)
    with pytest.raises(openai.APIError, match="shutting down"):
        async for _ in stream:
            pass
    assert (await rig.user.get("/v1/sessions"))["data"][0]["state"] == "running"


async def test_a_response_exists_only_for_its_owner(rig: Rig, client: openai.AsyncOpenAI) -> None:
    mine, other = (await client.responses.create(**ASK, background=True)).id, await rig.client("Bob")
    for method, rest in [("GET", ""), ("GET", "?stream=true"), ("POST", "/cancel"), ("DELETE", "")]:
        await other.call(method, f"/v1/responses/{mine}{rest}", 404)
    await other.call("POST", "/v1/responses", 404, json=ASK | {"previous_response_id": mine})
    await client.responses.delete(mine)
    await rig.user.get(f"/v1/sessions/{mine}", 404)


@pytest.mark.heavy
def test_the_stock_client_resumes_after_its_gateway_is_killed(start_cluster: Callable[..., Cluster]) -> None:
    manifest = start_cluster(Conditions((Firm(pass_ms=30),) * 2)).manifest
    client = openai.OpenAI(base_url=f"{manifest.url}/v1", api_key=manifest.user_key, max_retries=20)
    settings = {"max_output_tokens": 400, "extra_body": {"ignore_eos": True}}
    events = []
    with pytest.raises((openai.APIError, httpx2.TransportError)):
        for event in client.responses.create(**ASK, **settings, background=True, stream=True):
            events.append(event)
            if event.sequence_number == 30:
                os.kill(next(p.pid for p in manifest.processes if p.role == "gateway"), signal.SIGKILL)
    response = events[0].response.id
    events += client.responses.retrieve(response, stream=True, starting_after=events[-1].sequence_number)
    assert [event.sequence_number for event in events] == list(range(len(events)))
    assert text_of(events) == client.responses.retrieve(response).output_text
    assert events[-1].response.usage.output_tokens == 400
