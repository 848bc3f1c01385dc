"""A thinking model's thought is saved, and is apart from the clause in everything that a gateway gives."""

import asyncio
import csv
import io
import json
from pathlib import Path

import docx
import pytest
import typer
from typer.testing import CliRunner

from enbanc.cli import batch, generate
from enbanc.coordinator.audit.records import examine
from tests.gateway.chats import MAY_THINK, THINKS, serve, stock_client, thinker
from tests.gateway.rig import DEADLINE_S, Rig, joined

ASK = [{"role": "user", "content": "Draft a rent clause for Quillon Ltd"}]
THOUGHT, CLAUSE = "They want rent.\n\nAsk Quillon Ltd", "Quillon Ltd shall pay."
STOPPED = {"stop": ["\n\n"]}


@pytest.fixture(params=[THINKS, MAY_THINK], ids=["opened", "unopened"])
async def rig(rig: Rig, tmp_path: Path, request: pytest.FixtureRequest) -> Rig:
    await serve(rig, thinker(tmp_path / "thinker", request.param))
    return rig


async def write(rig: Rig, session: str | None = None) -> tuple[str, int]:
    """Commits the thought, the clause and more, a few tokens at a time. Gives the thought's tokens too."""
    session = session or await rig.puppet.next_session()
    stored, encode = await rig.store.sessions.get(session), rig.puppet.tokenizer.encode
    name = "[Party 1]" if stored.masking else "Quillon Ltd"
    opening = "" if rig.puppet.tokenizer.template == THINKS else "<think>\n"
    thought = encode(f"{opening}{THOUGHT}\n</think>".replace("Quillon Ltd", name))
    more = "\n\nMore." if stored.settings.stop else ""
    tokens = [*thought, *encode(f"\n\n{CLAUSE}{more}".replace("Quillon Ltd", name)), 0]
    for at in range(0, len(tokens), 4):
        if (await rig.puppet.commit(session, tokens[at : at + 4])).ended:
            break
    return session, len(thought)


@pytest.mark.parametrize("mask", [False, True])
async def test_the_native_routes_keep_them_apart(rig: Rig, mask: bool) -> None:
    view = await rig.user.call("POST", "/v1/sessions", 201, json={"messages": ASK, "mask": mask, **STOPPED})
    assert (await examine(rig.store, view["id"])).transcript.session.settings.thought
    async with rig.user.stream(view["id"]) as stream:
        session, thought_tokens = await write(rig)
        events = await stream.rest()
    view = await rig.user.get(f"/v1/sessions/{session}")
    assert (view["thought"], view["text"], view["thought_tokens"]) == (THOUGHT, CLAUSE, thought_tokens)
    assert joined(events) == (view["tokens"], CLAUSE)
    assert "".join(event.data.get("thought", "") for event in events) == THOUGHT
    for at, event in enumerate(events[:-1]):
        async with rig.user.stream(session, f"?after={event.id}") as stream:
            resumed = [*events[: at + 1], *await stream.rest()]
        assert ("".join(each.data.get("thought", "") for each in resumed), joined(resumed)[1]) == (
            THOUGHT,
            CLAUSE,
        )
    async with rig.user.request("GET", f"/v1/sessions/{session}/export.docx") as reply:
        paragraphs = [each.text for each in docx.Document(io.BytesIO(await reply.read())).paragraphs]
    assert paragraphs[1] == CLAUSE and "They want" not in "".join(paragraphs)
    passages = (await rig.user.get(f"/v1/sessions/{session}/passages"))["passages"]
    assert "".join(each["text"] for each in passages) == CLAUSE


@pytest.mark.parametrize("mask", [False, True])
async def test_a_chat_has_reasoning_content(rig: Rig, mask: bool) -> None:
    asked = {"model": "enbanc", "messages": ASK, "extra_body": {"mask": mask}, **STOPPED}
    async with stock_client(rig) as client:
        whole, (_, count) = await asyncio.gather(client.chat.completions.create(**asked), write(rig))
        async with client.chat.completions.stream(**asked) as stream:
            await write(rig)
            streamed = await stream.get_final_completion()
        for message in whole.choices[0].message, streamed.choices[0].message:
            assert (message.reasoning_content, message.content) == (THOUGHT, CLAUSE)
        assert whole.usage.completion_tokens_details.reasoning_tokens == count
        again = [*ASK, whole.choices[0].message, {"role": "user", "content": "Shorter"}]
        async with await client.chat.completions.create(model="enbanc", messages=again, stream=True):
            session = await rig.store.sessions.get(await rig.puppet.next_session())
    assert session.messages[1].content == CLAUSE and "They want" not in session.prompt_text


@pytest.mark.parametrize("mask", [False, True])
async def test_a_response_has_a_reasoning_item(rig: Rig, mask: bool) -> None:
    asked = {"model": "enbanc", "input": ASK, "extra_body": {"mask": mask}}
    async with stock_client(rig) as client:
        whole, (_, count) = await asyncio.gather(client.responses.create(**asked), write(rig))
        async with client.responses.stream(**asked) as stream:
            await write(rig)
            events = [event async for event in stream]
            streamed = await stream.get_final_response()
        for response in whole, streamed, await client.responses.retrieve(whole.id):
            assert [item.type for item in response.output] == ["reasoning", "message"]
            assert (response.output[0].content[0].text, response.output_text) == (THOUGHT, CLAUSE)
            assert response.usage.output_tokens_details.reasoning_tokens == count
        deltas = [
            (event.type, event.output_index, event.delta) for event in events if hasattr(event, "delta")
        ]
        for place, text in (
            (("response.reasoning_text.delta", 0), THOUGHT),
            (("response.output_text.delta", 1), CLAUSE),
        ):
            assert "".join(each[2] for each in deltas if each[:2] == place) == text
        resumed = await client.responses.retrieve(streamed.id, stream=True, starting_after=6)
        assert [(each.sequence_number, each.type) async for each in resumed] == [
            (each.sequence_number, each.type) for each in events[7:]
        ]
        shorter = {"role": "user", "content": "Shorter"}
        references = [{"type": "item_reference", "id": item.id} for item in whole.output]
        for again in (
            {"input": [shorter], "previous_response_id": whole.id},
            {"input": [*ASK, *whole.output, shorter]},
            {"input": [*ASK, *references, shorter]},
        ):
            async with await client.responses.create(model="enbanc", stream=True, **again):
                session = await rig.store.sessions.get(await rig.puppet.next_session())
            assert [each.content for each in session.messages] == [ASK[0]["content"], CLAUSE, "Shorter"]
            assert bool(session.masking) == mask


async def test_a_reasoning_item_alone_keeps_its_conversation_masked(rig: Rig) -> None:
    """It is first in `output`, where the message used to be, and a client may leave out an empty message."""
    async with stock_client(rig) as client:
        asking = client.responses.create(model="enbanc", input=ASK, extra_body={"mask": True})
        thought = (await asyncio.gather(asking, write(rig)))[0].output[0]
        for item in thought, {"type": "item_reference", "id": thought.id}, {"id": thought.id}:
            again = [*ASK, item, {"role": "user", "content": "Go on"}]
            async with await client.responses.create(model="enbanc", input=again, stream=True):
                session = await rig.store.sessions.get(await rig.puppet.next_session())
            assert [each.role for each in session.messages] == ["user", "user"]
            assert "Quillon" not in rig.puppet.tokenizer.decode(session.prompt)


async def test_a_thought_that_is_cut_off_is_no_clause(rig: Rig) -> None:
    async with stock_client(rig) as client:
        chat, _ = await asyncio.gather(
            client.chat.completions.create(model="enbanc", messages=ASK, max_tokens=8), write(rig)
        )
        response, _ = await asyncio.gather(
            client.responses.create(model="enbanc", input=ASK, max_output_tokens=8), write(rig)
        )
    message = chat.choices[0].message
    assert (message.content, chat.choices[0].finish_reason) == ("", "length")
    assert message.reasoning_content and THOUGHT.startswith(message.reasoning_content)
    assert (response.output_text, response.status) == ("", "incomplete")
    assert response.output[0].content[0].text == message.reasoning_content


@pytest.mark.parametrize(("url", "field"), [("/v1/chat/completions", "messages"), ("/v1/responses", "input")])
async def test_a_stream_is_not_silent_during_a_hidden_thought(rig: Rig, url: str, field: str) -> None:
    """A proxy would cut it off. Tokens keep coming here, far more often than heartbeats."""
    user, encode = await rig.client("bea", await rig.gateway(heartbeat_s=1)), rig.puppet.tokenizer.encode
    body = {"model": "enbanc", field: ASK, "stream": True, "include_reasoning": False}
    async with user.request("POST", url, json=body) as reply, asyncio.timeout(DEADLINE_S):
        session = await rig.puppet.next_session()
        await rig.puppet.commit(session, encode("<think>They want rent"))
        heard = asyncio.create_task(reply.content.readuntil(b": waiting\n\n"))
        while not (await asyncio.wait([heard], timeout=0.05))[0]:
            await rig.puppet.commit(session, encode("."))
        assert heard.result().endswith(b": waiting\n\n") and b"They" not in heard.result()


async def test_a_revision_that_ends_in_its_thought_strikes_nothing(rig: Rig) -> None:
    said = [("user", "Give me the clause to revise."), ("assistant", CLAUSE), ("user", "Shorter")]
    messages = [{"role": role, "content": words} for role, words in said]
    session = (await rig.user.call("POST", "/v1/sessions", 201, json={"messages": messages}))["id"]
    await rig.puppet.commit(session, [*rig.puppet.tokenizer.encode("<think>It is short."), 0])
    redline = await rig.user.get(f"/v1/sessions/{session}/redline")
    assert ([part for part in redline["parts"] if part["kind"] != "kept"], redline["unreached"]) == (
        [],
        CLAUSE,
    )


async def command(rig: Rig, app: typer.Typer, *arguments: object):
    env = {"ENBANC_URL": rig.url, "ENBANC_KEY": rig.user.key}
    return await asyncio.to_thread(CliRunner().invoke, app, list(map(str, arguments)), env=env)


async def test_the_command_prints_only_the_clause(rig: Rig) -> None:
    result, _ = await asyncio.gather(command(rig, generate.app, "--instruct", "Draft"), write(rig))
    assert (result.exit_code, result.stdout) == (0, f"{CLAUSE}\n")
    result, _ = await asyncio.gather(
        command(rig, generate.app, "--instruct", "Draft", "--max-tokens", 8), write(rig)
    )
    assert (result.exit_code, result.stdout, "there is no clause" in result.stderr) == (1, "\n", True)


@pytest.mark.parametrize(("url", "field"), [("/v1/chat/completions", "messages"), ("/v1/responses", "input")])
async def test_a_batchs_results_keep_them_apart(rig: Rig, tmp_path: Path, url: str, field: str) -> None:
    line = {"custom_id": "a", "method": "POST", "url": url, "body": {"model": "enbanc", field: ASK}}
    (tmp_path / "in.jsonl").write_text(json.dumps(line))
    running = command(rig, batch.app, tmp_path / "in.jsonl", "--output", tmp_path / "out.csv")
    result, (_, count) = await asyncio.gather(running, write(rig))
    assert result.exit_code == 0, result.output
    [row] = csv.DictReader(io.StringIO((tmp_path / "out.csv").read_text("utf-8-sig")))
    assert (row["text"], row["remark"]) == (CLAUSE, "")
    [done] = (await rig.user.get("/v1/batches"))["data"]
    assert done["usage"]["output_tokens_details"] == {"reasoning_tokens": count}
    async with stock_client(rig) as client:
        assert json.dumps(THOUGHT) in (await client.files.content(done["output_file_id"])).text
