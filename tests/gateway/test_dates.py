"""A chat template that states the date is told the session's, on the day and in an audit."""

from pathlib import Path

from enbanc.coordinator.audit.records import examine
from enbanc.domain.roster import Roster
from enbanc.domain.turn import today
from enbanc.models.card import load_tokenizer
from tests.gateway.rig import Rig
from tests.models.tiny import TEMPLATE, add_conventions, save_tokenizer

MESSAGES = [{"role": "user", "content": "Draft"}, {"role": "assistant", "content": "  Fees.\n"}]


async def tell_the_date(rig: Rig, tmp_path: Path) -> None:
    template = "{{ strftime_now('%Y-%m-%d') }}" + TEMPLATE.replace("content }}", "content | trim }}")
    add_conventions(folder := save_tokenizer(tmp_path / "instruct"), template)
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
