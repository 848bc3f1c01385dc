"""Every message reaches the models, or the request is refused, whatever the roster's template."""

import base64
from pathlib import Path

import openai
import pytest

from enbanc.coordinator.audit.records import examine
from tests.gateway.chats import chat_tokenizer, serve, stock_client
from tests.gateway.rig import Rig
from tests.models.tiny import TEMPLATE, THINKING

EACH = "{% for message in messages %}"
FIRST_ONLY = TEMPLATE.replace(EACH, EACH + "{% if loop.first or message.role != 'system' %}").replace(
    "{% endfor %}", "{% endif %}{% endfor %}"
)
STRICT = TEMPLATE.replace(
    EACH, EACH + "{{ raise_exception('misplaced') if message.role == 'system' and not loop.first }}"
)
NO_SYSTEM = TEMPLATE.replace(EACH, "{% for message in messages if message.role != 'system' %}")
JOINED = "system\nLeases.\n\nLeases\nuser\nRent?\nassistant\nYes.\nuser\nBe brief.\n\nAgain.\nassistant\n"


@pytest.mark.parametrize(
    ("template", "prompt"),
    [
        (
            TEMPLATE,
            "system\nLeases.\nsystem\nLeases\nuser\nRent?\nassistant\nYes.\nsystem\nBe brief.\nuser\nAgain.\n"
            "assistant\n",
        ),
        (FIRST_ONLY, JOINED),
        (STRICT, JOINED),
        (NO_SYSTEM, JOINED.replace("system", "user").replace("Leases\nuser\n", "Leases\n\n")),
    ],
)
async def test_every_instruction_reaches_the_models(
    rig: Rig, tmp_path: Path, template: str, prompt: str
) -> None:
    await serve(rig, chat_tokenizer(tmp_path, template))
    said = [("developer", "Leases"), ("user", "Rent?"), ("assistant", "Yes."), ("system", "Be brief.")]
    messages = [{"role": role, "content": words} for role, words in [*said, ("user", "Again.")]]
    whole = [{"role": "system", "content": "Leases."}, *messages]
    async with stock_client(rig) as client:
        for ask in (
            lambda: client.responses.create(
                model="enbanc", instructions="Leases.", input=messages, stream=True
            ),
            lambda: client.chat.completions.create(model="enbanc", messages=whole, stream=True),
        ):
            async with await ask():
                record = await examine(rig.store, await rig.puppet.next_session())
            assert record.tokenizer.decode(record.transcript.session.prompt) == prompt


async def test_a_last_system_message_is_answered_and_not_continued(rig: Rig, tmp_path: Path) -> None:
    await serve(rig, chat_tokenizer(tmp_path, STRICT))
    messages = [{"role": role, "content": role.title()} for role in ("user", "assistant", "system")]
    view = await rig.user.call("POST", "/v1/sessions", 201, json={"messages": messages})
    assert view["prompt"] == "user\nUser\nassistant\nAssistant\nuser\nSystem\nassistant\n"


@pytest.mark.parametrize(
    ("template", "words", "lost"),
    [
        (TEMPLATE.replace("in messages", "in messages[-2:]"), "Again", r"1 \(user\)"),
        (TEMPLATE.replace("content }}", "content[:200] }}"), "Again " * 50, r"3 \(user\)"),
        (THINKING, "Never this.</think> Again", r"3 \(user\)"),
    ],
)
async def test_a_conversation_that_the_template_cuts_is_refused(
    rig: Rig, tmp_path: Path, template: str, words: str, lost: str
) -> None:
    await serve(rig, chat_tokenizer(tmp_path, template))
    said = [("user", "Again"), ("assistant", "<think>Rent?</think>Yes."), ("user", words)]
    async with stock_client(rig) as client:
        with pytest.raises(openai.BadRequestError, match=f"leaves out all or part of message {lost}"):
            await client.chat.completions.create(
                model="enbanc", messages=[{"role": role, "content": each} for role, each in said], stream=True
            )
    assert (await rig.user.get("/v1/sessions"))["data"] == []


async def test_an_earlier_rule_replays_the_prompt_that_it_made(rig: Rig, tmp_path: Path) -> None:
    await serve(rig, chat_tokenizer(tmp_path, FIRST_ONLY))
    messages = [{"role": role, "content": role.title()} for role in ("user", "system")]
    view = await rig.user.call("POST", "/v1/sessions", 201, json={"messages": messages, "rule": 1})
    assert (view["prompt"], view["rule"]) == ("user\nUser\nassistant\n", 1)
    assert (await examine(rig.store, view["id"])).transcript.session.prompt == view["prompt_token_ids"]


async def test_a_template_that_loses_every_instruction_enters_no_roster(rig: Rig, tmp_path: Path) -> None:
    tokenizer = chat_tokenizer(tmp_path, TEMPLATE.replace("message.content", "message.content.text"))
    content = base64.b64encode(tokenizer.to_bytes()).decode()
    await rig.admin.call("POST", "/v1/admin/tokenizers", 201, json={"content": content})
    rig.puppet.offer({"firm-09": ["new"]}, vocabulary=tokenizer.vocabulary)
    while not (await rig.admin.get("/v1/admin/rosters"))["offers"]:
        pass
    refusal = await rig.admin.call("POST", "/v1/admin/rosters", 409, json={"members": [{"firm": "firm-09"}]})
    assert "leaves out all or part of message 1" in refusal["error"]["message"]
