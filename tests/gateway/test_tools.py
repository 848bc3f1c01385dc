"""Tools, through the real `openai` package. A test plays the models' part, within the real constraint."""

import asyncio
import json
import random
from pathlib import Path

import jsonschema
import pytest
from openai.lib.streaming.chat import ChatCompletionStreamState

from enbanc.domain.constraints import Constraint
from enbanc.domain.tools import Call, joined
from tests.constraints.texts import fits, guide_for, samples
from tests.gateway.chats import chat_tokenizer, serve, stock_client
from tests.gateway.rig import Rig
from tests.gateway.test_guided import NAME, refusal, stored_guide

FIND = {"properties": {"topic": {"type": "string"}, "near": {"$ref": "#"}}, "required": ["topic"]}
TOOLS = [
    {
        "type": "function",
        "function": {"name": "find", "description": f"In the files of {NAME}", "parameters": FIND},
    },
    {"type": "function", "function": {"name": "today"}},
]
ASK = {"model": "enbanc", "messages": [{"role": "user", "content": "When is notice due?"}], "tools": TOOLS}
AWKWARD = {"topic": 'a "}" \\ </tool_call> <tool_call>', "near": {"topic": "{"}}
CALLS = [Call("find", json.dumps(AWKWARD)), Call("today", "{}")]
WRITTEN = "\n".join(call.written() for call in CALLS)


@pytest.fixture
async def rig(rig: Rig, tmp_path: Path) -> Rig:
    await serve(rig, chat_tokenizer(tmp_path / "chat"))
    return rig


async def write(rig: Rig, text: str) -> str:
    """A token at a time, and then the end."""
    session = await rig.puppet.next_session()
    assert fits(await stored_guide(rig, session), text)
    for token in *rig.puppet.tokenizer.encode(text), 0:
        if (await rig.puppet.commit(session, [token])).ended:
            break
    return session


async def chat(rig: Rig, text: str, *, stream: bool, **asked):
    async def ask():
        async with stock_client(rig) as client:
            if not stream:
                return await client.chat.completions.create(**ASK | asked)
            state = ChatCompletionStreamState()
            async for chunk in await client.chat.completions.create(**ASK | asked, stream=True):
                state.handle_chunk(chunk)
            return state.current_completion_snapshot

    answer, session = await asyncio.gather(ask(), write(rig, text))
    return answer.choices[0], await rig.user.get(f"/v1/sessions/{session}")


def calls_of(choice) -> list[Call]:
    return [Call(each.function.name, each.function.arguments) for each in choice.message.tool_calls or ()]


@pytest.mark.parametrize("stream", [False, True])
async def test_words_and_calls_come_apart_and_the_results_go_back(rig: Rig, stream: bool) -> None:
    choice, shown = await chat(rig, f"A <tool> first.{WRITTEN}", stream=stream)
    assert (choice.message.content, calls_of(choice), choice.finish_reason) == (
        "A <tool> first.",
        CALLS,
        "tool_calls",
    )
    assert [Call(**each) for each in shown["tool_calls"]] == CALLS
    assert shown["messages"][0]["role"] == "system"
    assert json.dumps(FIND) in shown["messages"][0]["content"]

    said = {
        "role": "assistant",
        "content": None,
        "tool_calls": [x.model_dump() for x in choice.message.tool_calls],
    }
    results = [
        {"role": "tool", "tool_call_id": x["id"], "content": f"At {x['id']}"} for x in said["tool_calls"]
    ]
    choice, shown = await chat(rig, "In May.", stream=stream, messages=[*ASK["messages"], said, *results])
    assert (choice.message.content, calls_of(choice), choice.finish_reason) == ("In May.", [], "stop")
    *_, calls, answers = shown["messages"]
    assert calls == {"role": "assistant", "content": WRITTEN}
    assert all(f"<tool_response>\n{each['content']}\n" in answers["content"] for each in results)
    assert len({each["tool_call_id"] for each in results}) == 2


@pytest.mark.parametrize("stream", [False, True])
async def test_a_call_that_is_cut_off_says_length(rig: Rig, stream: bool) -> None:
    most = len(rig.puppet.tokenizer.encode(WRITTEN.partition("near")[0]))
    choice, _ = await chat(rig, WRITTEN, stream=stream, max_tokens=most)
    [call] = calls_of(choice)
    assert (choice.finish_reason, CALLS[0].arguments.startswith(call.arguments)) == ("length", True)


@pytest.mark.parametrize("stream", [False, True])
async def test_a_description_is_masked_and_a_name_is_escaped_only_in_a_call(rig: Rig, stream: bool) -> None:
    hide = {"mask": {"hide": [NAME]}}
    preview = await rig.user.call(
        "POST", "/v1/masks", json={"messages": ASK["messages"], "tools": TOOLS, **hide}
    )
    assert "Quillon" not in json.dumps(preview["messages"])
    hide = {"messages": [{"role": "user", "content": f"It is for {NAME}"}], "extra_body": hide}
    preview = await rig.user.call(
        "POST", "/v1/masks", json={"messages": hide["messages"], "tools": TOOLS, **hide["extra_body"]}
    )
    [name] = (mask["placeholder"] for mask in preview["masks"] if mask["text"] == NAME)
    choice, _ = await chat(
        rig, name + Call("find", json.dumps({"topic": name})).written(), stream=stream, **hide
    )
    assert (choice.message.content, json.loads(calls_of(choice)[0].arguments)) == (NAME, {"topic": NAME})


async def test_tool_choice_says_what_can_be_written(rig: Rig) -> None:
    texts = ["Words", CALLS[0].written(), CALLS[1].written(), WRITTEN, "Words" + WRITTEN, '{"a": 1}']
    for asked, allowed in [
        ({}, [1, 1, 1, 1, 1, 1]),
        ({"tool_choice": "required"}, [0, 1, 1, 1, 0, 0]),
        ({"tool_choice": "required", "parallel_tool_calls": False}, [0, 1, 1, 0, 0, 0]),
        ({"tool_choice": TOOLS[1]}, [0, 0, 1, 0, 0, 0]),
        ({"response_format": {"type": "json_object"}}, [0, 1, 1, 1, 0, 1]),
    ]:
        body = {"messages": ASK["messages"], "tools": TOOLS, **asked}
        guide = await stored_guide(rig, (await rig.user.call("POST", "/v1/sessions", 201, json=body))["id"])
        assert [fits(guide, text) for text in texts] == allowed, asked
        assert not any(fits(guide, each.written()) for each in (Call("find", "{}"), Call("other", "{}")))


async def test_tools_that_cannot_be_served_are_refused_by_name(rig: Rig) -> None:
    unique = {"name": "sort", "parameters": {"properties": {"all": {"uniqueItems": True}}}}
    for param, words, fields in [
        ("tool_choice", "lacks", {"tool_choice": "required"}),
        ("tool_choice", "lacks", {"tools": TOOLS[:1], "tool_choice": TOOLS[1]}),
        ("tools", "same name", {"tools": TOOLS * 2}),
        ("tools", "in the tool sort, uniqueItems", {"tools": [{"type": "function", "function": unique}]}),
        ("tools", "text", {"tools": TOOLS, "prompt": [5, 6]}),
        ("stop", "could end", {"tools": TOOLS, "stop": "}"}),
    ]:
        error = await refusal(rig, **fields)
        assert (error["param"], words in error["message"]) == (param, True), error
    for route, body in ("responses", {"input": "A"}), ("completions", {"prompt": "A"}):
        answer = await rig.user.call(
            "POST", f"/v1/{route}", 400, json={"model": "enbanc", "tools": TOOLS, **body}
        )
        assert answer["error"]["param"] == "tools"


@pytest.mark.parametrize("form", [{}, {"schema": {"const": WRITTEN.partition("\n")[0]}}])
def test_any_output_reads_the_same_however_it_is_cut_and_its_arguments_fit(form: dict) -> None:
    tools = (("find", json.dumps(FIND)),)
    texts = samples(guide_for(tools=tools, must_call=True)) + samples(guide_for(tools=tools, **form), 20)
    choose, calls = random.Random(0), 0
    for text in [*texts, *([] if form else ["a <tool_", "<" + CALLS[0].written()])]:
        readers = [Constraint("{}" * bool(form), tools=tools).call_reader() for _ in range(2)]
        words, more = readers[0].feed(text, last=True)
        cuts = sorted(choose.sample(range(len(text) + 1), choose.choice([1, len(text) + 1])))
        parts = [readers[1].feed(text[a:b]) for a, b in zip([0, *cuts], [*cuts, len(text)], strict=True)]
        parts.append(readers[1].feed("", last=True))
        assert "".join(each for each, _ in parts) == words
        assert joined([each for _, some in parts for each in some]) == joined(more)
        written = [Call(each.name, each.arguments) for each in joined(more).values()]
        assert words + "\n".join(each.written() for each in written) == text
        for call in written:
            jsonschema.validate(json.loads(call.arguments), FIND)
            calls += 1
    assert calls > 20
