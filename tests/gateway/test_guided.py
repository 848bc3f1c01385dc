"""What a gateway makes of a constraint: its refusals, its compiler, and masking."""

import asyncio
import json
import random

import jsonschema
import msgspec
import psutil
import pytest

from enbanc.constraints.guide import Guide, Speller
from enbanc.gateway.masking.revealing import readable_stream
from enbanc.gateway.starting import compiling
from tests.constraints.texts import BYTES, fits, fits_json, wander
from tests.gateway.rig import Rig, until

NAME, ADDRESS = 'Quillon "Q" Ltd', "1 Back\\Lane\nLeeds"
PROMPT, HIDE = f"{NAME} of {ADDRESS} must pay. Who?", {"hide": [NAME, ADDRESS]}
YES_OR_NO = {"structured_outputs": {"choice": ["yes", "no"]}}
ENDLESS = {"structured_outputs": {"json": {"enum": ["a" * 60 + "!"], "pattern": "^(a+)+$"}}}


@pytest.fixture
def compilers(monkeypatch: pytest.MonkeyPatch) -> list[compiling.Parent]:
    """Its parent, for each that has started."""
    started, fork = [], compiling.Parent.fork
    monkeypatch.setattr(compiling.Parent, "fork", lambda parent: started.append(parent) or fork(parent))
    return started


async def refusal(rig: Rig, **fields) -> dict:
    return (await rig.user.call("POST", "/v1/sessions", 400, json={"prompt": PROMPT, **fields}))["error"]


async def stored_guide(rig: Rig, session: str, speller: Speller = BYTES) -> Guide:
    return Guide((await rig.store.sessions.get(session)).settings.constraint.automaton, speller)


async def test_a_session_keeps_and_shows_its_constraint(rig: Rig) -> None:
    schema = {"type": "object", "properties": {"b": {"type": "null"}, "a": {"type": "null"}}}
    form = {"type": "json_schema", "json_schema": {"name": "x", "strict": True, "schema": schema}}
    session = await rig.user.create("It is ", response_format=form, bad_words=[" shall "])
    shown, guide = await rig.user.get(f"/v1/sessions/{session}"), await stored_guide(rig, session)
    assert (shown["structured_outputs"], shown["bad_words"], shown["rule"]) == (
        {"json": schema},
        ["shall"],
        4,
    )
    assert msgspec.convert(shown["automaton"], bytes) == guide.packed
    assert fits(guide, ' {"b": null, "a": null}')
    assert "automaton" not in (await rig.user.get("/v1/sessions"))["data"][0]


async def test_what_cannot_be_enforced_is_refused_by_name_and_leaves_no_session(rig: Rig) -> None:
    unique = {"type": "json_schema", "json_schema": {"schema": {"uniqueItems": True}}}
    for param, words, fields in [
        ("response_format", "uniqueItems", {"response_format": unique}),
        ("response_format", "json_schema", {"response_format": {"type": "json_schema"}}),
        ("structured_outputs", "grammar", {"structured_outputs": {"grammar": "root ::= x"}}),
        ("structured_outputs", "not valid JSON", {"structured_outputs": {"json": "{"}}),
        ("structured_outputs", "regular expression", {"structured_outputs": {"regex": "["}}),
        ("structured_outputs", "empty", {"structured_outputs": {"choice": []}}),
        ("structured_outputs", "at most", {"structured_outputs": {"regex": "a" * 300_000}}),
        ("structured_outputs", "only one", YES_OR_NO | {"response_format": {"type": "json_object"}}),
        ("structured_outputs", "no text", YES_OR_NO | {"bad_words": ["yes", "no"]}),
        ("bad_words", "blank", {"bad_words": [" "]}),
        ("stop", "could end", YES_OR_NO | {"stop": "\n"}),
        ("rule", "only be 4", YES_OR_NO | {"rule": 1}),
        ("prompt", "within a character", YES_OR_NO | {"prompt": [500, 3 + 0xE2]}),
        ("automaton", "not a supported", {"automaton": "AQ=="}),
    ]:
        error = await refusal(rig, **fields)
        assert (error["param"], words in error["message"]) == (param, True), error
    assert not (await rig.user.get("/v1/sessions"))["data"]


async def test_a_constraint_is_compiled_once_for_each_user(rig: Rig, compilers: list) -> None:
    await asyncio.gather(*(rig.user.create(f"Is {number} odd?", **YES_OR_NO) for number in range(4)))
    assert len(compilers) == 1
    await (await rig.client("Bo")).create(**YES_OR_NO)
    assert len(compilers) == 2


async def test_an_endless_one_holds_up_nobody_and_ends_with_its_request(
    rig: Rig, compilers: list, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(compiling, "_PROCESSOR_S", 600)
    endless = asyncio.create_task(refusal(rig, **ENDLESS))
    await until(lambda: compilers)
    await until((parent := psutil.Process(compilers[0]._running[0].pid)).children)
    [process] = parent.children()
    await rig.user.create()
    await (await rig.client("Bo")).create(**YES_OR_NO)
    assert process.is_running()
    endless.cancel()
    await until(lambda: not process.is_running())


async def test_compiling_goes_on_after_its_parent_process_has_died(rig: Rig, compilers: list) -> None:
    await rig.user.create(**YES_OR_NO)
    compilers[0]._running[0].kill()
    compilers[0]._running[0].wait()
    await rig.user.create(bad_words=["shall"])


async def test_one_that_takes_too_long_is_refused_and_not_tried_again(
    rig: Rig, compilers: list, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(compiling, "_PROCESSOR_S", 1)
    for _ in range(2):
        assert "too large" in (await refusal(rig, **ENDLESS))["message"]
    assert len(compilers) == 1


async def test_a_masked_schema_spells_no_name_and_fits_once_the_names_are_back(rig: Rig) -> None:
    properties = {
        NAME: {"enum": [f"at {ADDRESS}", "none"]},
        "short": {"type": "string", "maxLength": 15},
        "free": {"type": "string", "description": f"About {NAME}"},
    }
    schema = {"type": "object", "properties": properties, "required": list(properties)}
    body = {"prompt": PROMPT, "mask": HIDE, "structured_outputs": {"json": schema}, "max_tokens": 200}
    preview = await rig.user.call("POST", "/v1/masks", json=body)
    name, address = (
        next(x["placeholder"] for x in preview["masks"] if x["text"] == each) for each in HIDE["hide"]
    )
    assert preview["literals"] == [name, f"at {address}", "none", "short", "free"]
    session = await rig.user.create(**body, preview=preview["preview"])
    guide, sent = (
        await stored_guide(rig, session),
        {name: f"at {address}", "short": name, "free": f"{address}."},
    )
    assert fits_json(guide, sent)
    assert not any(fits_json(guide, sent | {"short": each}) for each in (address, f"a {name}", name[1:-1]))
    assert not fits_json(guide, {NAME: "none", "short": "", "free": ""})

    tokenizer, stored = rig.puppet.tokenizer, await rig.store.sessions.get(session)
    tokens = [3 + byte for byte in json.dumps(sent).encode()] + [tokenizer.vocabulary.eos]
    for cut in range(len(tokens)):
        stream = readable_stream(tokenizer, stored)
        text = stream.feed(tokens[:cut]).text + stream.feed(tokens[cut:]).text + stream.held
        assert json.loads(text) == {NAME: f"at {ADDRESS}", "short": NAME, "free": f"{ADDRESS}."}
    vocabulary, choose = tokenizer.vocabulary, random.Random(0)
    guide = await stored_guide(rig, session, Speller(tokenizer.pieces, vocabulary.ends, vocabulary.banned))
    for _ in range(20):
        stream = readable_stream(tokenizer, stored)
        text = stream.feed(wander(guide, choose, tuple(tokenizer.pieces), 200)).text + stream.held
        if stream.finish_reason == "stop":
            jsonschema.validate(json.loads(text), schema)
    await rig.puppet.commit(session, tokens)
    assert json.loads((await rig.user.get(f"/v1/sessions/{session}"))["text"])["short"] == NAME


async def test_a_name_that_only_the_constraint_has_is_found_and_hidden(rig: Rig) -> None:
    choices = ["Thornfield Holdings Ltd", "nobody"]
    session = await rig.user.create("Who pays?", mask=True, structured_outputs={"choice": choices})
    guide = await stored_guide(rig, session)
    assert [fits(guide, text) for text in (*choices, "[Party 1]")] == [False, True, True]


async def test_a_pattern_that_spells_a_hidden_name_is_refused(rig: Rig) -> None:
    for asked in {"regex": "Zorblat|no"}, {"json": {"type": "string", "pattern": "^(Zorblat|no)$"}}:
        error = await refusal(rig, mask={"hide": ["Zorblat"]}, structured_outputs=asked)
        assert "hidden from the firms" in error["message"]


async def test_an_earlier_hide_masks_a_request_that_shows_its_term_only_in_the_constraint(rig: Rig) -> None:
    await rig.user.create("Zorblat pays", mask={"hide": ["Zorblat"]})
    session = await rig.user.create("Who pays?", structured_outputs={"choice": ["Zorblat", "nobody"]})
    assert not fits(await stored_guide(rig, session), "Zorblat")


async def test_a_later_hide_takes_back_a_waiting_session_whose_constraint_shows_the_term(rig: Rig) -> None:
    waiting = await rig.user.create("Who pays?", structured_outputs={"choice": ["Zorblat", "nobody"]})
    other = await rig.user.create("Who pays?", **YES_OR_NO)
    await rig.user.create("Zorblat pays", mask={"hide": ["Zorblat"]})
    states = [(await rig.user.get(f"/v1/sessions/{each}"))["state"] for each in (waiting, other)]
    assert states == ["failed", "running"]


async def test_a_firm_that_takes_no_guided_session_has_them_refused_and_no_other(rig: Rig) -> None:
    rig.puppet.offer({"firm-01": ["model-1"]})
    rig.puppet.servers = [msgspec.structs.replace(rig.puppet.servers[0], guided=False)]
    rig.puppet.report([])

    async def refused() -> bool:
        async with rig.user.request("POST", "/v1/sessions", json={"prompt": "Is it?", **YES_OR_NO}) as reply:
            return reply.status == 400

    await until(refused)
    error = await refusal(rig, bad_words=["shall"])
    assert (error["code"], "firm-01" in error["message"]) == ("guided_refused", True)
    await rig.user.create()
