"""Wherever a revision stops, its clause is the earlier one, and she is told so."""

import io
from pathlib import Path

import docx
import msgspec
import pytest
from playwright.async_api import Page, expect

from enbanc.domain.layouts import lay_out
from enbanc.domain.turn import Turn
from tests.gateway.page.browser import NEEDS_BROWSER, button, sign_in
from tests.gateway.page.test_instructions import serve_chat
from tests.gateway.page.test_revisions import cut_off, write
from tests.gateway.rig import Rig

SENTENCES = [
    "The Supplier shall deliver the Goods to the premises of the Buyer within thirty days of each order.",
    "The Supplier shall pack the Goods, at its own cost and in line with good practice in the trade,"
    " so that they arrive undamaged.",
    "Risk in the Goods passes to the Buyer on delivery, and title passes once the price is paid in full.",
    "The Buyer shall inspect the Goods within five days of delivery and report any defect in writing.",
    "If the Buyer rejects any of the Goods, the Supplier shall collect and replace them without delay.",
    "Neither party may assign this agreement without the prior written consent of the other party.",
    "The Supplier shall keep insurance with a reputable insurer for as long as this agreement lasts.",
    "This clause survives termination.",
]
A, B, C, D, E, F, G, H = SENTENCES
CLAUSE = " ".join(SENTENCES)
REVISIONS = {
    "a passage dropped": [A, F, G, H],
    "the start dropped": [E, F, G, H],
    "a drop up to a sentence that starts alike": [A, G, H],
    "a drop and then a change": [A, E.replace("any of", "some of"), G.replace("reputable", "solvent"), H],
    "a phrase dropped": [A, "The Supplier shall pack the Goods so that they arrive undamaged.", C, H],
    "a later phrase used": [
        *(A, "No carrier is to be changed without the prior written consent of the other party."),
        *SENTENCES[1:],
    ],
    "a sentence split": [A, B, C.replace(", and title", ". Title"), *SENTENCES[3:]],
    "a sentence cut short": [A, B, C.partition(",")[0] + ".", G, H],
    "two sentences joined": [A, B, C, f"{D[:-1]}, and i{E[1:]}", F, G, H],
    "a sentence moved up": [A, G, B, C, D, E, F, H],
    "a sentence moved to the end": [A, *SENTENCES[2:], B],
    "a sentence changed and moved up": [A, G.replace("reputable", "solvent"), B, C, D, E, F, H],
    "a sentence wholly reworded": [A, "Packing is for the Supplier's account.", *SENTENCES[2:]],
    "an addition like a later sentence": [A, F.replace("assign", "vary"), *SENTENCES[1:]],
    "an addition like the last sentence": [*SENTENCES[:-1], H.replace("termination", "expiry"), H],
    "two additions like the next two": [A, *(x.replace("Goods", "Spares") for x in (B, C)), *SENTENCES[1:]],
    "an addition in the place of a moved sentence": [A, B.replace("pack", "carry"), C, B, *SENTENCES[3:]],
    "a sentence added at the end": [*SENTENCES, "The Supplier shall not be liable for delay."],
}


@pytest.mark.parametrize("gap", [" ", "\n\n"])
@pytest.mark.parametrize("revision", REVISIONS)
def test_no_stop_changes_her_clause(revision: str, gap: str) -> None:
    old, new = gap.join(SENTENCES), gap.join(REVISIONS[revision])
    for end in range(len(new) + 1):
        found = cut_off(old, new[:end])
        assert {part.kind for part in found.whole_clause()} == {"kept"}
        assert (found.accepted(), found.broken_off) == (old, True)
        assert bool(found.unplaced) != old.startswith(new[:end])


@pytest.mark.parametrize("tail", [" in U.S. Dollars on each demand.", " to Mr. Roe on each demand."])
def test_an_added_sentence_that_ends_as_hers_does_strikes_nothing(tail: str) -> None:
    hers, added = (f"The Tenant shall pay the {each}{tail}" for each in ("Rent", "Deposit"))
    assert cut_off(f"{hers} {H}", f"{added} The").accepted() == f"{hers} {H}"


async def test_a_stopped_revision_strikes_a_deleted_passage_once_it_is_finished(
    rig: Rig, tmp_path: Path
) -> None:
    await serve_chat(rig, tmp_path)
    first = await stopped(rig, CLAUSE, f"{A} {F}")
    messages = [*lay_out("revise", CLAUSE, "Shorten it"), Turn("assistant", f"{A} {F}")]
    body = {"messages": msgspec.to_builtins(messages), "parent": first}
    second = (await rig.user.call("POST", "/v1/sessions", 201, json=body))["id"]
    await write(rig, second, f" {G} {H}", ends=True)
    for session, deleted, clause in (first, [], CLAUSE), (second, [B, C, D, E], f"{A} {F} {G} {H}"):
        file = await tracked(rig, session)
        gone = docx.Document(io.BytesIO(file)).element.xpath(".//w:delText/text()")
        assert "".join(gone).strip(". ") == " ".join(deleted).strip(".")
        assert accepted_paragraphs(file)[-1] == clause


async def stopped(rig: Rig, old: str, new: str, **more: object) -> str:
    body = {"messages": msgspec.to_builtins(lay_out("revise", old, "Shorten it")), **more}
    session = (await rig.user.call("POST", "/v1/sessions", 201, json=body))["id"]
    await write(rig, session, new)
    await rig.user.call("POST", f"/v1/sessions/{session}/cancel")
    return session


async def tracked(rig: Rig, session: str) -> bytes:
    async with rig.user.request("GET", f"/v1/sessions/{session}/export.docx?tracked=1") as response:
        return await response.read()


def accepted_paragraphs(file: bytes) -> list[str]:
    """Those between the title and the note."""
    texts = ["".join(each._p.xpath(".//w:t/text()")) for each in docx.Document(io.BytesIO(file)).paragraphs]
    return texts[1 : texts.index("Provenance note")]


@pytest.mark.parametrize("query", ["", "?tracked=1"])
@pytest.mark.parametrize("more", ["", " The Supplier shall not be"])
async def test_an_export_says_that_a_revision_broke_off_after_all_her_words(
    rig: Rig, tmp_path: Path, more: str, query: str
) -> None:
    await serve_chat(rig, tmp_path)
    path = f"/v1/sessions/{await stopped(rig, H, H + more)}/export.docx{query}"
    async with rig.user.request("GET", path) as response:
        warning, *quoted, clause = accepted_paragraphs(await response.read())
    assert warning.startswith("Incomplete") and clause == H
    assert quoted == [f"What the models wrote after “{H}” is left out: “{more.strip()}”"] * bool(more)


async def test_an_export_keeps_every_blank_line(rig: Rig, tmp_path: Path) -> None:
    await serve_chat(rig, tmp_path)
    old = f"{A}\n\n{B}\n\n\n{C}\n\n\n\n{D}"
    word = docx.Document(io.BytesIO(await tracked(rig, await stopped(rig, old, f"{A}\n"))))
    assert [paragraph.text for paragraph in word.paragraphs[2:7]] == [A, B, f"\n{C}", "", D]


@NEEDS_BROWSER[0]
@NEEDS_BROWSER[1]
@pytest.mark.parametrize(
    ("written", "left_out"),
    [
        (f"{A} {B} Risk".replace("thirty", "ten"), f"ten days of each order. {B} Risk"),
        (f"{A} Neither party", "Neither party"),
        (f"{CLAUSE} The Supplier shall not be", "The Supplier shall not be"),
    ],
    ids=["after a change", "after two words", "in a sentence added at the end"],
)
async def test_copy_export_and_a_further_revision_have_the_same_clause(
    page: Page, rig: Rig, tmp_path: Path, written: str, left_out: str
) -> None:
    await serve_chat(rig, tmp_path)
    await sign_in(page, f"{rig.url}/#/draft/{await stopped(rig, CLAUSE, written)}", rig.user.key)
    await expect(page.get_by_text("none of its changes counts")).to_be_visible()
    await expect(page.locator("#redline ins")).to_have_text([left_out])
    async with page.expect_download() as download:
        await button(page, "Export to Word").click()
    warning, quoted, exported = accepted_paragraphs((await (await download.value).path()).read_bytes())
    assert warning.startswith("Incomplete") and quoted.endswith(f"is left out: “{left_out}”")
    assert exported == CLAUSE
    await button(page, "Copy").click()
    await expect(page.locator("#draft-problem")).to_contain_text("Copied the earlier clause")
    assert await page.evaluate("navigator.clipboard.readText()") == CLAUSE
    await button(page, "Revise this clause").click()
    await expect(page.locator("[name=precedent]")).to_have_value(CLAUSE)
