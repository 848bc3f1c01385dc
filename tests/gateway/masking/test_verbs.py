"""An instruction keeps its own words beside a party's name. With the real model."""

from typing import Any

import pytest

from tests.gateway.rig import Rig

pytestmark = pytest.mark.heavy
DEED = "This deed is between Quillon Widgets Ltd and Marlowe Foods Inc.\n\n"


async def sent(rig: Rig, prompt: str, **fields: Any) -> str:
    return (await rig.user.call("POST", "/v1/masks", json={"prompt": prompt, **fields}))["prompt"]


async def test_a_party_that_is_named_already_takes_no_verb_with_it(rig: Rig) -> None:
    for text in (
        "Draft Marlowe's payment obligations.",
        "Ban Quillon from subcontracting",
        "Price Quillon's services by the hour",
        "Audit Marlowe Foods once a year",
        "Fund Quillon until completion",
        "Debit Marlowe for each late delivery",
    ):
        right = text.replace("Quillon", "[Party 1-2]").replace(" Foods", "").replace("Marlowe", "[Party 2-2]")
        assert (await sent(rig, DEED + text)).endswith(f"\n\n{right}")


async def test_nor_does_one_that_its_matter_or_parent_names(rig: Rig) -> None:
    await sent(rig, ".")
    for place in {"parent": await rig.user.create(DEED, matter="Sale", mask=True)}, {"matter": "Sale"}:
        assert (await sent(rig, "Ban Quillon from subcontracting", **place)).startswith("Ban [Party 1")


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
        for word in "Spark", "Drive", "Thrive", *["Engage"] * (rest in rests):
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LEAK-74: it is still taken for a verb")
async def test_a_statements_first_word_is_hidden_though_it_is_mostly_a_verb(rig: Rig) -> None:
    assert "Engage" not in await sent(
        rig, "Quillon Ltd is the parent. Engage Quillon as Tenant pays the rent."
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LEAK-54: nothing tells it from an instruction")
async def test_a_name_that_reads_just_as_an_instruction_is_hidden_whole(rig: Rig) -> None:
    assert "Spark" not in await sent(rig, DEED + "Spark Quillon to pay the rent")


async def test_a_figure_that_repeats_an_amount_in_words_is_hidden_with_it(rig: Rig) -> None:
    assert await sent(rig, "pay two hundred and fifty thousand dollars (250,000) now") == "pay [Amount 1] now"
