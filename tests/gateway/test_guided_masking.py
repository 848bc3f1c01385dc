"""Names in the places where programs put them: JSON's escapes, patterns, numbers and words to avoid."""

import json

import pytest

from enbanc.gateway.openai.messages import without_tools
from enbanc.gateway.openai.shapes import ChatMessage
from tests.constraints.texts import fits, fits_json
from tests.gateway.rig import Rig
from tests.gateway.test_guided import refusal, stored_guide

NAMES = ["Marrowgate", "Okonkwo", "Peter Vanderlyn", "Zoë Lefèvre", "Jürgen Müller", "pv@marrowgate.com"]
TEXTS = ["The lease was signed.\n{} is the tenant.", "Notices go to:\t\n{}\nby post."]
ZOD = [
    r"^(?:(?:\d\d[2468][048]|\d\d[13579][26]|\d\d0[48]|[02468][048]00|[13579][26]00)-02-29|\d{4}-(?:0[13578]|1[02])-31)$",
    "^([0-9a-fA-F]{8}-[1-8][0-9a-fA-F]{3}-[89abAB][0-9a-fA-F]{3}"
    "|00000000-0000-0000-0000-000000000000|ffffffff-ffff-ffff-ffff-ffffffffffff)$",
]
"""In the manner of its dates and UUIDs."""


def test_a_tools_json_reaches_the_models_in_letters_and_means_the_same() -> None:
    value = {"who": "Zoë 😀", "odd": '\\u00fc \x01 \ud83d "'}
    [result] = without_tools([ChatMessage("tool", json.dumps(value), tool_call_id="1")])
    assert "Zoë 😀" in result.content
    assert json.loads(result.content.encode().splitlines()[1]) == value


def tool(description: str) -> dict:
    return {"type": "function", "function": {"name": "note", "description": description}}


@pytest.mark.parametrize("name", NAMES)
async def test_a_name_among_the_escapes_of_json_is_hidden_whole_and_alone(rig: Rig, name: str) -> None:
    for text in (each.format(name) for each in TEXTS):
        result = {"prompt": f"<tool_response>\n{json.dumps({'text': text})}\n</tool_response>"}
        for body in result, {"prompt": "Who is it?", "tools": [tool(text)]}:
            preview = await rig.user.call("POST", "/v1/masks", json=body | {"mask": True})
            [hidden] = (mask["text"] for mask in preview["masks"])
            assert json.loads(f'"{hidden}"') == name


async def test_undoing_escapes_loses_nothing_that_was_found_without_them(rig: Rig) -> None:
    secrets = ["thomas.roe@marrowgate.com", "Fenwick Road", "LS1 4AP", "7946", "Vanderlyn"]
    text = "Write to Peter\nVanderlyn,\n14 Fenwick Road,\nLeeds\nLS1 4AP, or ring +44\u00a020 7946 0958."
    body = {"prompt": json.dumps(text) + r" See C:\thomas.roe@marrowgate.com \ud83d", "mask": True}
    sent = (await rig.user.call("POST", "/v1/masks", json=body))["prompt"]
    assert not [each for each in (*secrets, r"\t") if each in sent], sent


@pytest.mark.parametrize(
    "pattern",
    [
        "[Zz][Oo][Rr][Bb][Ll][Aa][Tt]",
        "Zorb{1}lat",
        r"Zor(?:b)\s*lat",
        "(Z|z)orb(L|l)at",
        "z(o|ou)rblat",
        "zorbl[ea]t",
    ],
)
async def test_a_pattern_that_spells_a_name_in_any_way_is_refused(rig: Rig, pattern: str) -> None:
    error = await refusal(rig, mask={"hide": ["Zorblat"]}, structured_outputs={"regex": pattern})
    assert "hidden from the firms" in error["message"]


async def test_the_syntax_of_a_pattern_is_not_taken_for_a_name_but_its_words_are(rig: Rig) -> None:
    for pattern in ZOD:
        await rig.user.create(mask=True, structured_outputs={"json": {"type": "string", "pattern": pattern}})
    dated = {"properties": {"on": {"type": "string", "format": "date", "pattern": ZOD[0]}}}
    await rig.user.create(
        mask=True, tools=[{"type": "function", "function": {"name": "a", "parameters": dated}}]
    )
    for pattern in r"^(Thornfield\s+Holdings\ Ltd|none)$", r"pv@marrowgate\.com":
        error = await refusal(rig, mask=True, structured_outputs={"regex": pattern})
        assert "hidden from the firms" in error["message"]


@pytest.mark.parametrize(
    "schema",
    [{"const": 48213377}, {"enum": [[{"a": 48213377}]]}, {"minimum": 48213377}, {"multipleOf": 48213377}],
)
async def test_a_hidden_number_does_not_reach_the_firms_in_a_schema(rig: Rig, schema: dict) -> None:
    error = await refusal(rig, mask={"hide": ["48213377"]}, structured_outputs={"json": schema})
    assert "hidden from the firms" in error["message"]


async def test_a_later_hide_takes_back_a_waiting_session_that_has_the_number(rig: Rig) -> None:
    waiting = await rig.user.create("Which?", structured_outputs={"json": {"enum": [48213377, 0]}})
    await rig.user.create("Account 48213377", mask={"hide": ["48213377"]})
    assert (await rig.user.get(f"/v1/sessions/{waiting}"))["state"] == "failed"


async def test_the_bounds_that_zod_gives_an_integer_are_no_secret(rig: Rig) -> None:
    schema = {"type": "integer", "minimum": 1 - 2**53, "maximum": 2**53 - 1}
    session = await rig.user.create("Quillon Ltd pays $900", mask=True, structured_outputs={"json": schema})
    assert fits(await stored_guide(rig, session), "12")


async def test_the_firms_are_never_trusted_to_avoid_a_word_that_they_cannot_see(rig: Rig) -> None:
    hide = {"mask": {"hide": ["Microsoft"]}}
    other = {"structured_outputs": {"json": {"type": "string", "not": {"const": "Microsoft"}}}}
    for asked in {"bad_words": ["shall", "Microsoft"]}, other:
        assert "'Microsoft' is hidden from the firms" in (await refusal(rig, **hide, **asked))["message"]
    schema = {"properties": {"Microsoft": {"type": "integer"}}, "additionalProperties": {"type": "null"}}
    session = await rig.user.create(**hide, structured_outputs={"json": schema})
    assert not fits_json(await stored_guide(rig, session), {"Microsoft": None})
    session = await rig.user.create(mask={"release": ["Witnesseth"]}, bad_words=["Witnesseth"])
    assert not fits(await stored_guide(rig, session), "Witnesseth")


async def test_a_continuation_does_not_finish_a_bad_word_that_its_prompt_began(rig: Rig) -> None:
    for prompt, barred, allowed in [
        ("The Buyer Sh", "all pay", "allow"),
        ("The Buyer may", " not pay", " note"),
        ("The Buyer may ", " not pay", " note"),
        ("The mars", " shall", "hall"),
        ("In ma", " May", "y"),
        ("The Buyer shall", " shall", " pay"),
    ]:
        session = await rig.user.create(prompt, bad_words=["shall", "may not", "May"])
        guide = await stored_guide(rig, session)
        assert (fits(guide, barred), fits(guide, allowed)) == (False, True), prompt


@pytest.mark.xfail(
    strict=True, reason="WRONG-102: a name is put back as the JSON of a tool's result spelt it"
)
async def test_a_name_that_json_broke_over_two_lines_is_put_back_without_the_escape(rig: Rig) -> None:
    body = {"prompt": json.dumps({"to": "Zorblat\nHouse"}), "mask": {"hide": ["Zorblat House"]}}
    [mask] = (await rig.user.call("POST", "/v1/masks", json=body))["masks"]
    assert "\\" not in mask["text"]
