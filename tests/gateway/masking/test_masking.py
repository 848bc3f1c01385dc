"""Masking through the API, with the real model."""

import asyncio
import io
import os
import re
import shutil
import threading
import time
from pathlib import Path
from typing import Any

import docx
import pytest

from enbanc.client import Client as Program
from enbanc.gateway.masking import detector
from enbanc.masking.detect import encoder, recogniser
from enbanc.masking.match.matching import Abandoned, Effort
from tests.gateway.rig import Client, Rig, joined, until

pytestmark = pytest.mark.heavy
PROMPT = "Quillon Ltd owes Mr John Roe $900 for the heron, and"
MASKED = "[Party 1] owes Mr [Person 1] [Amount 1] for the heron, and"


async def preview(user: Client, prompt: str, **fields: Any) -> str:
    return (await user.call("POST", "/v1/masks", json={"prompt": prompt, **fields}))["prompt"]


async def test_each_kind_is_found_and_the_words_of_the_trade_are_left(rig: Rig) -> None:
    for text, expected in {
        'Harrowgate Dynamics, Inc., a Delaware firm of 12 Elm Drive, Troy, NY 12180 ("Harrowgate")': (
            '[Party 1], a Delaware firm of [Address 1] ("[Party 1-2]")'
        ),
        "Write to Priya Raghunathan at p.r@example.com or +44 20 7946 0958. Ms Raghunathan decides.": (
            "Write to [Person 1] at [Email 1] or [Phone 1]. Ms [Person 1-2] decides."
        ),
        "Pay US$1,250.50, 5 million euros or Two Hundred Dollars in 30 days.": (
            "Pay [Amount 1], [Amount 2] or [Amount 3] in 30 days."
        ),
        "IN NO EVENT SHALL ZENTARA OR ITS AGENTS PAY": "IN NO EVENT SHALL [Party 1] OR ITS AGENTS PAY",
        "Warranties. You and Licensor obey the GDPR and the laws of the State of New York.": None,
    }.items():
        assert await preview(rig.user, text) == (expected or text)


@pytest.mark.parametrize("rest", [":8443/deals/teal", "?deal=teal", "#teal", ":8443"])
async def test_a_link_is_hidden_whatever_follows_its_host(rig: Rig, rest: str) -> None:
    assert await preview(rig.user, f"See zentara.com{rest} now.") == "See [Website 1] now."


async def test_an_endnotes_mark_is_no_part_of_a_found_name(rig: Rig) -> None:
    sent = await preview(rig.user, "Ask Ms Priya Raghunathanⁱⁱ for the folder raghunathan_files.")
    assert sent.startswith("Ask Ms [Person 1]ⁱⁱ for")
    assert "raghunathan" not in sent


@pytest.mark.parametrize("name", [encoder.PANELS, encoder.WORDS, encoder.REST, recogniser.TOKENIZER])
@pytest.mark.parametrize("begun", [False, True])
async def test_masking_starts_once_the_model_has_been_copied(
    rig: Rig, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, name: str, begun: bool
) -> None:
    await asyncio.to_thread(recogniser.load)
    model = recogniser.cache_home() / recogniser.FOLDER
    late = shutil.copytree(model, tmp_path / model.name, copy_function=os.symlink) / name
    late.unlink()
    if begun:
        late.write_bytes((model / name).read_bytes()[:20])
    monkeypatch.setattr(recogniser, "cache_home", lambda: tmp_path)
    monkeypatch.setattr(recogniser, "load", recogniser.load.__wrapped__)
    monkeypatch.setattr(detector, "_RETRY_S", 0)
    monkeypatch.setattr(detector, "_LOADING_S", 600)
    refusal = await rig.user.call("POST", "/v1/masks", 503, json={"prompt": PROMPT})
    assert refusal["error"]["code"] == "masking_unavailable"
    shutil.copy(model / name, late)
    assert await preview(rig.user, PROMPT) == MASKED


async def test_a_retry_that_drops_mask_false_under_a_masked_parent_is_another_body(rig: Rig) -> None:
    asked, key = (
        {"prompt": PROMPT, "parent": await rig.user.create(PROMPT, mask=True)},
        {"Idempotency-Key": "a"},
    )
    for body, status in (asked | {"mask": False}, 201), (asked, 422), (asked | {"mask": False}, 201):
        await rig.user.call("POST", "/v1/sessions", status, json=body, headers=key)


async def test_output_that_is_passed_back_keeps_what_its_response_hid(rig: Rig) -> None:
    body = {"model": "enbanc", "max_output_tokens": 2, "background": True}
    first = await rig.user.create(PROMPT, matter="Sale", mask={"hide": ["heron"]})
    await rig.user.call("POST", f"/v1/sessions/{first}/cancel")
    [item] = (await rig.user.get(f"/v1/responses/{first}"))["output"]
    item["content"][0]["text"] = "the heron"
    for name, hidden in (item["id"], True), ("msg_0123abcd", False), ("their-own", False):
        second = await rig.user.call("POST", "/v1/responses", json=body | {"input": [item | {"id": name}]})
        sent = rig.puppet.tokenizer.decode((await rig.store.sessions.get(second["id"])).prompt)
        assert ("heron" not in sent) == hidden
        await rig.user.call("POST", f"/v1/sessions/{second['id']}/cancel")


async def test_everything_that_she_reads_has_the_real_words(rig: Rig) -> None:
    program = Program(rig.url, rig.user.key)
    started = await asyncio.to_thread(program.start, PROMPT, mask=True, clause_start=12)
    assert (started.prompt, started.masking.prompt) == (PROMPT, MASKED)
    assert rig.puppet.tokenizer.decode(started.prompt_token_ids) == MASKED
    assert "Quillon" not in repr(rig.puppet.heard)
    text, tokens = " John Roe repays Quillon Ltd ", rig.spell("[Person 1] repays [Party 1] [Party")
    async with rig.user.stream(started.id) as stream:
        for token in tokens:
            await rig.puppet.commit(started.id, [token])
        await rig.user.call("POST", f"/v1/sessions/{started.id}/cancel")
        assert joined(await stream.rest()) == (tokens, text)
    async with rig.user.stream(started.id, "?after=2") as stream:
        assert joined(await stream.rest())[1] == text[1:]
    assert (await asyncio.to_thread(program.get, started.id)).text == text
    passages = (await rig.user.get(f"/v1/sessions/{started.id}/passages"))["passages"]
    assert "".join(passage["text"] for passage in passages) == text
    word = docx.Document(io.BytesIO(await asyncio.to_thread(program.export, started.id)))
    assert word.paragraphs[1].text == PROMPT[12:] + text

    async def found() -> list[Any]:
        return (await rig.user.get("/v1/sessions", q="repays quillon"))["data"]

    await until(found)
    assert "repays Quillon Ltd" in "".join((await found())[0]["match"].values())


@pytest.mark.parametrize("route", ["completions", "responses"])
async def test_a_placeholder_that_the_models_make_up_is_pointed_out(rig: Rig, route: str) -> None:
    prompt, made_up = f"Party 9 says that {PROMPT}", ["[Party 2-1]"]
    body = {"model": "enbanc", "mask": True, "prompt" if route == "completions" else "input": prompt}
    asking = asyncio.create_task(rig.user.call("POST", f"/v1/{route}", json=body))
    session = await rig.puppet.next_session()
    tokens = [
        *rig.spell("[Party 2-1] pays [Party 1] and Party 9."),
        min(rig.puppet.tokenizer.vocabulary.ends),
    ]
    await rig.puppet.commit(session, tokens)
    answer = await asking
    assert answer.get("choices", [answer])[0]["unknown_placeholders"] == made_up
    shown = await asyncio.to_thread(Program(rig.url, rig.user.key).get, session)
    assert (shown.text, shown.unknown_placeholders) == (" [Party 2-1] pays Quillon Ltd and Party 9.", made_up)
    async with rig.user.stream(session, f"?after={len(tokens)}") as stream:
        assert (await stream.rest())[-1].data["unknown_placeholders"] == made_up


async def test_a_continuation_inherits_the_map_unless_it_declines(rig: Rig) -> None:
    parent = await rig.user.create(PROMPT, mask={"hide": ["heron"], "release": ["$900"]})
    later = "Zentara Inc. and Quillon Ltd sell a heron at $900"
    child = await rig.user.get(f"/v1/sessions/{await rig.user.create(later, parent=parent)}")
    assert child["masking"]["prompt"] == "[Party 2] and [Party 1] sell a [Name 1] at $900"
    plain = await rig.user.create(later, parent=parent, mask=False)
    assert (await rig.user.get(f"/v1/sessions/{plain}"))["masking"] is None


async def test_a_matter_remembers_for_one_user_until_she_erases_its_choices(rig: Rig) -> None:
    first = await rig.user.create(PROMPT, matter="Sale", mask={"hide": ["heron"], "release": ["$900"]})
    second = await rig.user.create(matter="Sale")
    text, usual = "a heron at $900", "a heron at [Amount 1]"
    await rig.user.call("DELETE", f"/v1/sessions/{first}")
    assert await preview(rig.user, text, matter="Sale") == "a [Name 1] at $900"
    assert await preview(rig.user, text, matter="Sale", mask=await rig.user.releasing("HERON")) == text
    assert await preview(rig.user, text, matter="Lease") == usual
    assert await preview(await rig.client("Grace"), text, matter="Sale") == usual
    await rig.user.call("DELETE", f"/v1/sessions/{second}")
    assert await rig.store.database.read("SELECT term FROM terms") == []
    assert await preview(rig.user, text, matter="Sale") == "a [Name 1] at [Amount 1]"
    await asyncio.to_thread(Program(rig.url, rig.user.key).erase_choices, "Sale")
    assert await preview(rig.user, text, matter="Sale") == usual


async def test_published_text_is_left_as_it_is(rig: Rig) -> None:
    text = "Form of Zentara Inc., as agreed.\n" * 8 + "The fee is $10."
    await rig.admin.call("POST", "/v1/admin/precedents", 201, json={"title": "Form", "text": text})
    assert await preview(rig.user, f"{text}\n\n{PROMPT}") == f"{text}\n\n{MASKED}"
    assert await preview(rig.user, text.replace("$10", "$19")) == text.replace("$10", "[Amount 1]")


async def test_what_cannot_be_masked_is_refused(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    def missing() -> None:
        raise recogniser.RecogniserError("offline")

    monkeypatch.setattr(recogniser, "load", missing)
    for body, status, code in [
        ({"prompt": [500, 600], "mask": True}, 400, "invalid_value"),
        ({"prompt": PROMPT, "mask": {"hid": ["heron"]}}, 400, "invalid_value"),
        ({"prompt": PROMPT * 4000, "mask": True}, 400, "context_length_exceeded"),
        ({"prompt": PROMPT, "mask": True}, 503, "masking_unavailable"),
    ]:
        assert (await rig.user.call("POST", "/v1/sessions", status, json=body))["error"]["code"] == code
    await rig.user.create(PROMPT)
    assert len((await rig.user.get("/v1/sessions"))["data"]) == 1


async def test_a_precedent_that_ends_in_mid_line_unmasks_nothing(rig: Rig) -> None:
    text = "Form of Zentara Inc., as agreed.\n" * 8 + "The fee is $"
    await rig.admin.call("POST", "/v1/admin/precedents", 201, json={"title": "Form", "text": text})
    assert await preview(rig.user, f"{text}125,000.") == f"{text[:-1]}[Amount 1]."
    assert await preview(rig.user, text) == text


async def test_blanks_do_not_defeat_detection_and_neighbours_stay_apart(rig: Rig) -> None:
    for text, expected in {
        "EUR\xa0125,000 or EUR\n7,000 at 14\xa0Harbour\nStreet": "[Amount 1] or [Amount 2] at [Address 1]",
        "Quillon Ltd has quillon_notes for quillon": "[Party 1] has [Party 1-2]_notes for [Party 1-2]",
        "Now pay Ida Marlowe US$900 now": "Now pay [Person 1] [Amount 1] now",
    }.items():
        assert await preview(rig.user, text) == expected
    text = "Now pay Ida Marlowe"
    assert await preview(rig.user, text, mask={"release": ["Ida Marlowe"]}) == text


async def test_a_matter_knows_short_forms_under_any_case_of_its_label(rig: Rig) -> None:
    await rig.user.create("The keys go to Ms Grace Cook at noon", matter="Sale", mask=True)
    assert await preview(rig.user, "The Cook shall cook", matter="SALE") == "The [Person 1] shall cook"
    await rig.user.create("This Agreement is between Quillon Ltd and Grace Cook.", matter="Lease", mask=True)
    assert re.fullmatch(
        r"The \[.*\] shall cook", await preview(rig.user, "The Cook shall cook", matter="Lease")
    )
    assert await preview(rig.user, "The Cook shall cook") == "The Cook shall cook"


@pytest.mark.parametrize("name", ["Zorbix Widgets Limited", "Zorbix", "Zorbix's fee", "(Zorbix) pays"])
async def test_a_matter_remembers_a_name_on_the_line_below_a_link(rig: Rig, name: str) -> None:
    await rig.user.create(f"Notices go to https://example.com/\n{name} at once", matter="Sale", mask=True)
    assert "zorbix" not in await preview(rig.user, "The zorbix account", matter="Sale")


async def test_her_latest_choice_holds_over_an_older_parent(rig: Rig) -> None:
    old = await rig.user.create(PROMPT, matter="Sale", mask={"release": ["Quillon Ltd"]})
    await rig.user.create(PROMPT, matter="Sale", mask={"hide": ["quillon ltd"]})
    for matter in ("Sale", "Lease", ""):
        child = await rig.user.create(PROMPT, matter=matter, parent=old)
        assert (await rig.user.get(f"/v1/sessions/{child}"))["masking"]["prompt"] == MASKED
    assert await preview(rig.user, PROMPT, matter="Sale") == MASKED
    hiding = await rig.user.create(PROMPT, matter="Sale", mask=True)
    await rig.user.create(PROMPT, matter="Sale", mask=await rig.user.releasing("Quillon Ltd"))
    assert "Quillon Ltd" in await preview(rig.user, PROMPT, matter="Sale", parent=hiding)


async def test_a_term_that_hides_nothing_is_named(rig: Rig) -> None:
    body = {"prompt": PROMPT, "mask": {"hide": ["HERON", "Herron", "\xad"]}}
    assert (await rig.user.call("POST", "/v1/masks", json=body))["unmatched"] == ["Herron", "\xad"]


async def test_a_word_built_on_a_placeholder_stays_hidden_when_it_is_continued(rig: Rig) -> None:
    parent = await rig.user.create("Ask about the elk and", mask={"hide": ["elk"]})
    await rig.puppet.commit(parent, rig.spell("the [Name 1]s, pro[Name 1] and [Name 1]ish views"))
    await rig.user.call("POST", f"/v1/sessions/{parent}/cancel")
    text = (await rig.user.get(f"/v1/sessions/{parent}"))["text"]
    assert text == " the elks, proelk and elkish views"
    assert await preview(rig.user, text, parent=parent) == " the [Name 1]s, [Name 2] and [Name 3] views"


async def test_no_term_goes_into_a_cache_that_users_share(rig: Rig) -> None:
    await preview(rig.user, PROMPT, mask={"hide": ["heron"]})
    re.purge()
    await preview(rig.user, PROMPT.replace("Roe", "Vantablack"), mask={"hide": ["for the"]})
    assert not [key for key in re._cache if "Vantablack" in repr(key) or "the" in repr(key)]


async def test_matching_stops_when_the_client_goes(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    began, spend, outcomes = threading.Event(), Effort.spend, []

    def slowly(effort: Effort, matches: int) -> None:
        began.set()
        time.sleep(0.001)
        try:
            spend(effort, matches)
        except Exception as error:
            outcomes.append(type(error))
            raise

    body = {"prompt": "-" * 100_000, "mask": {"hide": ["-" * length for length in range(1, 201)]}}
    assert (await rig.user.call("POST", "/v1/masks", 400, json=body))["error"]["param"] == "mask"
    monkeypatch.setattr(Effort, "spend", slowly)
    asking = asyncio.create_task(rig.user.call("POST", "/v1/masks", json=body))
    await until(began.is_set)
    asking.cancel()
    await until(lambda: outcomes)
    assert outcomes == [Abandoned]


async def test_a_start_is_held_to_its_preview(rig: Rig) -> None:
    body = {"prompt": PROMPT, "matter": "m", "mask": True}
    seen = await rig.user.call("POST", "/v1/masks", json=body)
    body["preview"], once = seen["preview"], {"Idempotency-Key": "once"}
    first = await rig.user.call("POST", "/v1/sessions", 201, json=body, headers=once)
    assert first["masking"]["prompt"] == seen["prompt"] == MASKED
    await rig.user.create(PROMPT, matter="m", mask={"release": ["Quillon Ltd"]})
    for changed in (body, body | {"mask": False, "matter": ""}):
        refusal = await rig.user.call("POST", "/v1/sessions", 409, json=changed)
        assert refusal["error"]["code"] == "preview_changed"
    assert len((await rig.user.get("/v1/sessions"))["data"]) == 2
    fresh = (await rig.user.call("POST", "/v1/masks", json=body))["preview"]
    for again in (body, body | {"preview": fresh}):
        replayed = await rig.user.call("POST", "/v1/sessions", 201, json=again, headers=once)
        assert replayed["id"] == first["id"]
