"""A switch for thinking takes effect, asks for nothing, or is refused."""

import asyncio
import json
from pathlib import Path

import openai
import pytest

from enbanc.cli import batch, generate
from enbanc.coordinator.audit.records import examine
from tests.gateway.chats import MAY_THINK, THINKS, serve, stock_client, thinker
from tests.gateway.rig import Rig
from tests.gateway.test_thoughts import ASK, CLAUSE, command, write
from tests.models.tiny import TEMPLATE, THINKING

OTHER_NAME = THINKS.replace("enable_thinking", "thinking")
BY_EFFORT = THINKS.replace("enable_thinking is false", "reasoning_effort == 'none'")
LEVELS = "Effort: {{ reasoning_effort if reasoning_effort in ('low', 'high') else 'max' }}" + THINKS
KEEPS = THINKING.replace("[-1] %}", "[-1] if not preserve_thinking else message.content %}")
OVERRULED = MAY_THINK.replace("is false", "is false and 'Quillon' not in messages[0].content")
OFF, ON = {"enable_thinking": False}, {"enable_thinking": True}


def kwargs(**variables: object) -> dict:
    return {"chat_template_kwargs": variables}


@pytest.mark.parametrize(
    ("template", "mode", "variables"),
    [
        (THINKS, "optional", OFF),
        (MAY_THINK, "optional", OFF),
        (OTHER_NAME, "optional", {"thinking": False}),
        (BY_EFFORT, "optional", {"reasoning_effort": "none"}),
        (TEMPLATE, "off", {}),
    ],
)
async def test_no_effort_sets_whichever_switch_the_template_has(
    rig: Rig, tmp_path: Path, template: str, mode: str, variables: dict
) -> None:
    await serve(rig, thinker(tmp_path, template))
    assert (await rig.user.get("/v1/me"))["roster"]["thinking"] == mode
    async with stock_client(rig) as client:
        for ask in (
            lambda: client.chat.completions.create(
                model="enbanc", messages=ASK, reasoning_effort="none", stream=True
            ),
            lambda: client.responses.create(
                model="enbanc", input=ASK, reasoning={"effort": "none"}, stream=True
            ),
        ):
            async with await ask():
                session = (await examine(rig.store, await rig.puppet.next_session())).transcript.session
            assert session.settings.chat_template_kwargs == variables
            assert session.prompt_text.rstrip().endswith("</think>" if variables else "assistant")


@pytest.mark.parametrize(
    ("template", "fields", "shown"),
    [
        (LEVELS, {"reasoning_effort": "low"}, "Effort: low"),
        (LEVELS, {"reasoning_effort": "max"}, "Effort: max"),
        (THINKS, kwargs(**ON), "<think>\n"),
        (THINKING, kwargs(**ON), "<think>\n"),
        (KEEPS, kwargs(preserve_thinking=False), "<think>\n"),
        (TEMPLATE, kwargs(**OFF), "assistant\n"),
    ],
)
async def test_a_switch_that_works_or_asks_for_nothing_is_taken(
    rig: Rig, tmp_path: Path, template: str, fields: dict, shown: str
) -> None:
    await serve(rig, thinker(tmp_path, template))
    view = await rig.user.call("POST", "/v1/sessions", 201, json={"messages": ASK, **fields})
    assert view["prompt"].startswith(shown) or view["prompt"].endswith(shown)


@pytest.mark.parametrize(
    ("template", "fields"),
    [
        (THINKING, {"reasoning_effort": "none"}),
        (THINKING, {"reasoning": {"effort": "none"}}),
        (THINKING, kwargs(**OFF)),
        (THINKS, {"reasoning_effort": "low"}),
        (THINKS, {"reasoning_effort": "none", **kwargs(**ON)}),
        (THINKS, {"reasoning_effort": "none", "reasoning": {"effort": "high"}}),
        (THINKS, {"reasoning": {"summary": "detailed"}}),
        (THINKS, kwargs(thinking=False)),
        (THINKS, kwargs(enable_thinking=0)),
        (THINKS, kwargs(enable_thinking="disabled")),
        (THINKS, kwargs(thinking_budget=100)),
        (LEVELS, {"reasoning_effort": "medium"}),
        (OVERRULED, {"reasoning_effort": "none"}),
        (TEMPLATE, kwargs(**ON)),
        (TEMPLATE, {"reasoning_effort": "high"}),
    ],
)
async def test_a_switch_that_would_be_ignored_is_refused(
    rig: Rig, tmp_path: Path, template: str, fields: dict
) -> None:
    await serve(rig, thinker(tmp_path, template))
    async with stock_client(rig) as client:
        with pytest.raises(openai.BadRequestError) as refusal:
            await client.chat.completions.create(model="enbanc", messages=ASK, extra_body=fields, stream=True)
    assert refusal.value.param == next(iter(fields))


async def test_the_thought_can_be_left_out(rig: Rig, tmp_path: Path) -> None:
    await serve(rig, thinker(tmp_path))
    without = {"model": "enbanc", "extra_body": {"include_reasoning": False}}
    async with stock_client(rig) as client:
        chat, (_, count) = await asyncio.gather(
            client.chat.completions.create(messages=ASK, **without), write(rig)
        )
        response, _ = await asyncio.gather(
            client.responses.create(input=ASK, include=["reasoning.encrypted_content"], **without), write(rig)
        )
        stored = await client.responses.retrieve(response.id)
    assert chat.choices[0].message.to_dict() == {"role": "assistant", "content": CLAUSE}
    assert chat.usage.completion_tokens_details.reasoning_tokens == count
    for each in response, stored:
        assert ([item.type for item in each.output], each.output_text) == (["message"], CLAUSE)
    view = await rig.user.call(
        "POST", "/v1/sessions", 201, json={"messages": ASK, "include_reasoning": False}
    )
    assert not (await examine(rig.store, view["id"])).transcript.session.settings.thought.shown


async def test_the_commands_turn_thinking_off(rig: Rig, tmp_path: Path) -> None:
    await serve(rig, tokenizer := thinker(tmp_path / "thinker"))

    async def answer() -> dict:
        await rig.puppet.commit(session := await rig.puppet.next_session(), [*tokenizer.encode(CLAUSE), 0])
        return (await rig.store.sessions.get(session)).settings.chat_template_kwargs

    running = command(rig, generate.app, "--instruct", "Draft", "--no-thinking")
    result, variables = await asyncio.gather(running, answer())
    assert (result.stdout, variables) == (f"{CLAUSE}\n", OFF)
    (prompts := tmp_path / "in.txt").write_text("Draft a clause")
    running = command(
        rig, batch.app, prompts, "--output", tmp_path / "out.jsonl", "--instruct", "--no-thinking"
    )
    _, variables = await asyncio.gather(running, answer())
    [choice] = json.loads((tmp_path / "out.jsonl").read_text())["response"]["body"]["choices"]
    assert (choice["message"]["content"], variables) == (CLAUSE, OFF)
