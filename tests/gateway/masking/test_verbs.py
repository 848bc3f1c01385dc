"""A first word that may be a verb or part of a name is hidden, and she is told. With the real model."""

import asyncio
import re
from asyncio.subprocess import PIPE
from pathlib import Path
from typing import Any

import pytest

from tests.client.test_commands import ENBANC
from tests.gateway.page.test_placeholders import finish
from tests.gateway.rig import Rig

pytestmark = pytest.mark.heavy
DEED = "This deed is between Quillon Widgets Ltd and Marlowe Foods Inc.\n\n"


async def sent(rig: Rig, prompt: str, **fields: Any) -> str:
    return (await rig.user.call("POST", "/v1/masks", json={"prompt": prompt, **fields}))["prompt"]


@pytest.mark.parametrize(
    "text",
    [
        "Cap Marlowe's payment obligations.",
        "Ban Quillon from subcontracting, and ban Quillon from assigning",
        "Price Quillon's services by the hour",
        "(a) Audit Marlowe Foods once a year",
        "Novate Quillon's rights",
        "Grant Quillon Widgets Ltd a licence",
        "Ensure Quillon Widgets Ltd pays on time",
    ],
)
async def test_a_hidden_verb_is_named_and_can_be_released_alone(rig: Rig, text: str) -> None:
    verb = text.removeprefix("(a) ").split()[0]
    first = await rig.user.call("POST", "/v1/masks", json={"prompt": DEED + text})
    assert verb not in first["prompt"] and first["possible_verbs"][0] == verb
    then = await rig.user.call("POST", "/v1/masks", json={"prompt": DEED + text, "mask": {"release": [verb]}})
    right = re.sub("Quillon( Widgets Ltd)?", "1", re.sub("Marlowe( Foods)?", "2", text))
    assert re.sub(r"\[Party (\d)(-\d)?\]", r"\1", then["prompt"]).endswith(f"\n\n{right}")
    assert then["possible_verbs"] == []


async def test_a_session_names_its_hidden_verb_and_its_matter_keeps_the_release(rig: Rig) -> None:
    await sent(rig, ".")
    session = await rig.user.create(
        text := DEED + "Ban Quillon from subcontracting", matter="Sale", mask=True
    )
    assert (await rig.user.get(f"/v1/sessions/{session}"))["masking"]["possible_verbs"] == ["Ban"]
    await rig.user.create(text, matter="Sale", mask={"release": ["Ban"]})
    for place in {"matter": "Sale"}, {"matter": "Sale", "parent": session}:
        assert re.fullmatch(r"Ban \[P[^]]+\] from it", await sent(rig, "Ban Quillon from it", **place))


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize(("route", "field"), [("completions", "prompt"), ("responses", "input")])
async def test_an_openai_answer_names_a_hidden_verb(rig: Rig, route: str, field: str, stream: bool) -> None:
    async def ask() -> str:
        body = {"model": "enbanc", field: DEED + "Ban Quillon from it", "mask": True, "stream": stream}
        async with rig.user.request("POST", f"/v1/{route}", json=body) as response:
            return await response.text()

    await sent(rig, ".")
    asking = asyncio.create_task(ask())
    await finish(rig, await rig.puppet.next_session(), "Agreed.")
    assert '"possible_verbs":["Ban"]' in await asking


@pytest.mark.parametrize("command", ["generate", "batch"])
async def test_the_commands_name_a_hidden_verb(rig: Rig, tmp_path: Path, command: str) -> None:
    await sent(rig, ".")
    (source := tmp_path / "in.txt").write_text(text := "Ban Quillon Widgets Ltd from subcontracting")
    output = tmp_path / "out.csv"
    words = [text] if command == "generate" else [source, "-o", output]
    where = "--mask", "--url", rig.url, "--key", rig.user.key
    process = await asyncio.create_subprocess_exec(*ENBANC, command, *words, *where, stderr=PIPE)
    await finish(rig, await rig.puppet.next_session(), "Agreed.")
    _, notes = await process.communicate()
    assert "if it is your verb: Ban" in (notes.decode() if command == "generate" else output.read_text())


async def test_a_released_verb_stays_in_a_name_that_she_hid_or_that_is_surely_one(rig: Rig) -> None:
    mask = {"hide": ["Spark Quillon"], "release": ["Spark"]}
    assert "Spark" not in await sent(rig, "Spark Quillon to pay the rent", mask=mask)
    text = "Target Freight Ltd delivers. The Buyer pays Target Freight Ltd."
    assert (await rig.user.call("POST", "/v1/masks", json={"prompt": text}))["possible_verbs"] == []
    assert "Target" not in await sent(rig, text, mask={"release": ["Target"]})


async def test_the_name_after_a_hidden_verb_is_hidden_elsewhere_too(rig: Rig) -> None:
    assert "zentara" not in await sent(rig, "Pay Zentara Marine Ltd within a week, as in zentara_terms.pdf")


async def test_a_namesake_is_still_hidden_whole(rig: Rig) -> None:
    for text in "Mark Marlowe to sign.", "Bill Marlowe's shares", "Target Quillon shall pay.", "Sue Quillon":
        assert text.split()[0] not in await sent(rig, DEED + text)


async def test_releasing_a_swallowed_verb_does_not_send_the_name(rig: Rig) -> None:
    text, mask = "Ban Quillon from subcontracting.\n\n", {"release": ["Ban Quillon"]}
    assert "Ban" not in await sent(rig, text + DEED)
    for prompt in text + DEED, DEED + text:
        got = await sent(rig, prompt, mask=mask)
        assert "Ban [P" in got and "Quillon" not in got


async def test_a_clauses_subject_is_no_party(rig: Rig) -> None:
    for subject in "Most Favoured Nation", "Modern Slavery", "Drag Along":
        assert (await sent(rig, f"{DEED}Draft a {subject} clause.")).endswith(f"Draft a {subject} clause.")
    assert "Zentara" not in await sent(rig, "Draft a Zentara Marine clause.")


async def test_a_name_that_picks_out_a_clause_stays_hidden(rig: Rig) -> None:
    for name in "Project Heron", "Silver Lake", "Iron Mountain":
        assert name.split()[1] not in await sent(rig, f"Redraft the {name} clause so that it is mutual")
        assert name.split()[1] not in await sent(rig, f"Draft a {name} clause.")


async def test_another_company_keeps_a_first_word_that_is_also_a_verb(rig: Rig) -> None:
    assert "Shell" not in await sent(rig, DEED + "Shell Quillon, the joint venture")
    for name in "Shell Marlowe Foods", *(f"{x} Quillon" for x in ("Shell", "Target", "Harvest", "Anchor")):
        for rest in "", " as guarantor", " to pay the rent", "'s obligations", " of Leeds agrees":
            assert name.split()[0] not in await sent(rig, DEED + name + rest)
    for rest in ", the joint venture", " for its part shall pay", "'s debts are due":
        assert "Fund" not in await sent(rig, f"{DEED}Fund Quillon{rest}")


async def test_a_statement_is_no_instruction_whatever_stands_before_its_verb(rig: Rig) -> None:
    rests = " further agrees to pay", " today announced a loss", "'s board met", " and its lenders agree"
    for rest in *rests, " in turn agrees to pay", " as Tenant pays the rent":
        for word in "Spark", "Drive", "Thrive", "Engage":
            assert word not in await sent(rig, f"Quillon Ltd is the parent. {word} Quillon{rest}.")


@pytest.mark.parametrize(
    "rest",
    [
        " under clause 4.2 shall pay",
        " which owns the site shall pay",
        " after notice may end this lease",
        " of 12 St. John Street is the Tenant",
        " agree to pay",
        "'s directors agree",
    ],
)
async def test_a_statements_verb_may_be_anywhere(rig: Rig, rest: str) -> None:
    assert "Spark" not in await sent(rig, f"Quillon Ltd is the parent. Spark Quillon{rest}.")


@pytest.mark.parametrize("name", ["Quillon", "Quillon Robotics Ltd"])
async def test_a_name_that_opens_with_a_verb_is_hidden_whole(rig: Rig, name: str) -> None:
    rests = " to pay the rent", " as Tenant pays the rent", " and its lenders agree"
    statements = ", the Tenant, shall pay", " shall pay", " under clause 4.2 shall pay"
    for word in "Spark", "Engage", "Shield", "Record", "Enable", "Extend", "Ensure", "Give":
        for rest in statements + rests * (word != "Give"):
            assert word not in await sent(rig, f"Quillon Robotics Ltd is the parent. {word} {name}{rest}.")


@pytest.mark.parametrize(
    "name",
    [
        "Recognise Bank Ltd",
        "Reassure Life Ltd",
        "Warn Industries Inc",
        "Ask Lindqvist",
        "Tell Andersson",
        pytest.param(
            "Draft House Holding Ltd",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="LEAK-54: it is a listed verb"
            ),
        ),
    ],
)
async def test_a_name_that_opens_with_a_verb_of_drafting_is_hidden_whole(rig: Rig, name: str) -> None:
    assert name.split()[0] not in await sent(rig, f"{name} to pay the rent")


async def test_a_figure_that_repeats_an_amount_in_words_is_hidden_with_it(rig: Rig) -> None:
    assert await sent(rig, "pay two hundred and fifty thousand dollars (250,000) now") == "pay [Amount 1] now"
