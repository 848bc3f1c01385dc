"""A chat template is told the session's date and variables, on the day and in an audit."""

from pathlib import Path

import pytest

from enbanc.coordinator.audit.records import examine
from enbanc.domain.roster import Roster
from enbanc.domain.turn import today
from enbanc.models.card import load_tokenizer
from tests.gateway.rig import Rig
from tests.models.tiny import TEMPLATE, add_conventions, save_tokenizer

MESSAGES = [{"role": "user", "content": "Draft"}, {"role": "assistant", "content": "  Fees.\n"}]


async def tell_the_date(rig: Rig, tmp_path: Path, more: str = "") -> None:
    template = "{{ strftime_now('%Y-%m-%d') }}" + TEMPLATE.replace("content }}", "content | trim }}")
    add_conventions(folder := save_tokenizer(tmp_path / "instruct"), template + more)
    puppet, tokenizer = rig.puppet, load_tokenizer(folder)
    puppet.tokenizer, puppet.roster = tokenizer, Roster(puppet.roster.members, tokenizer.vocabulary, 4096)
    await rig.store.rosters.add_tokenizer(tokenizer.fingerprint, tokenizer.to_bytes())
    await rig.store.rosters.add(puppet.roster)
    puppet.report([])


async def test_a_session_keeps_its_date(rig: Rig, tmp_path: Path) -> None:
    await tell_the_date(rig, tmp_path)
    before = str(today())
    view = await rig.user.call("POST", "/v1/sessions", 201, json={"messages": MESSAGES})
    assert view["prompt"][:10] == view["date"] in (before, str(today()))
    assert view["prompt"][view["clause_start"] :] == "Fees."
    view = await rig.user.call("POST", "/v1/sessions", 201, json={"messages": MESSAGES, "date": "2024-02-29"})
    assert view["prompt"][:10] == view["date"] == "2024-02-29"
    assert (await examine(rig.store, view["id"])).transcript.session.prompt == view["prompt_token_ids"]
    refusal = await rig.user.call(
        "POST", "/v1/sessions", 400, json={"messages": MESSAGES, "date": "2023-02-29"}
    )
    assert refusal["error"]["param"] == "date"


async def test_a_retry_may_spell_out_its_date_but_not_drop_another_day(rig: Rig, tmp_path: Path) -> None:
    await tell_the_date(rig, tmp_path)
    asked, once = {"messages": MESSAGES}, {"Idempotency-Key": "once"}
    view = await rig.user.call("POST", "/v1/sessions", 201, json=asked, headers=once)
    again = await rig.user.call(
        "POST", "/v1/sessions", 201, json=asked | {"date": view["date"]}, headers=once
    )
    assert again["id"] == view["id"]
    other = {"Idempotency-Key": "other"}
    await rig.user.call("POST", "/v1/sessions", 201, json=asked | {"date": "2024-02-29"}, headers=other)
    await rig.user.call("POST", "/v1/sessions", 422, json=asked, headers=other)


async def test_thinking_can_be_turned_off(rig: Rig, tmp_path: Path) -> None:
    await tell_the_date(rig, tmp_path, "{{ reasoning_effort }}{{ '</think>' if enable_thinking is false }}")
    variables = {"enable_thinking": False, "reasoning_effort": "low"}
    asked = {"messages": MESSAGES[:1], "chat_template_kwargs": variables}
    plain = await rig.user.call("POST", "/v1/sessions", 201, json={"messages": MESSAGES[:1]})
    view = await rig.user.call("POST", "/v1/sessions", 201, json=asked)
    assert (view["prompt"], view["chat_template_kwargs"]) == (plain["prompt"] + "low</think>", variables)
    assert (await examine(rig.store, view["id"])).transcript.session.prompt == view["prompt_token_ids"]


@pytest.mark.parametrize(
    "variables", [{"model_identity": "Acme's counsel"}, {"eos_token": "low"}, {"messages": 0}, {"a": [1]}, []]
)
async def test_variables_hold_no_text_and_replace_none_of_ours(
    rig: Rig, tmp_path: Path, variables: object
) -> None:
    await tell_the_date(rig, tmp_path)
    asked = {"messages": MESSAGES, "chat_template_kwargs": variables}
    refusal = await rig.user.call("POST", "/v1/sessions", 400, json=asked)
    assert refusal["error"]["param"] == "chat_template_kwargs"
