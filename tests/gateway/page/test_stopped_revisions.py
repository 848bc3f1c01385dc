"""Wherever a revision stops, its clause has each sentence once, and lacks only what the models dropped."""

import io
import re
from pathlib import Path

import docx
import msgspec
import pytest
from playwright.async_api import Page, expect

from enbanc.domain.layouts import lay_out
from enbanc.domain.turn import Turn
from tests.gateway.page.browser import NEEDS_BROWSER, button, sign_in
from tests.gateway.page.test_instructions import serve_chat
from tests.gateway.page.test_revisions import cut_off, struck, write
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
}


def phrases(text: str, length: int) -> list[tuple[str, ...]]:
    words = re.findall(r"\w+|[^\w\s]", text.lower())
    return [tuple(words[at : at + length]) for at in range(len(words) - length + 1)]


@pytest.mark.parametrize("gap", [" ", "\n\n"])
@pytest.mark.parametrize("revision", REVISIONS)
def test_no_stop_doubles_drops_or_glues_text(revision: str, gap: str) -> None:
    old, new = gap.join(SENTENCES), gap.join(REVISIONS[revision])
    for end in range(len(new) + 1):
        parts = cut_off(old, new[:end]).whole_clause()
        assert "".join(part.text for part in parts if part.kind != "inserted") == old
        accepted = "".join(part.text for part in parts if part.kind != "deleted")
        before, after, got = (
            [each for each in phrases(text, 3) if "." not in each[:2]] for text in (old, new, accepted)
        )
        for phrase in {*before, *got}:
            least, most = sorted([before.count(phrase), after.count(phrase)])
            assert least <= got.count(phrase) <= most, (phrase, new[:end], accepted)


def test_a_stop_just_after_a_sentence_was_moved_up_strikes_no_other() -> None:
    assert all(sentence in cut_off(CLAUSE, f"{A} {G} {B[:20]}").accepted() for sentence in SENTENCES)


@pytest.mark.parametrize(
    "added",
    [F.replace("assign", "vary"), B.replace("pack", "carry")],
    ids=["like a later one", "like the next"],
)
def test_a_stop_just_after_an_added_sentence_strikes_no_other(added: str) -> None:
    accepted = cut_off(CLAUSE, f"{A} {added}").accepted()
    assert [sentence for sentence in SENTENCES if sentence not in accepted] == []


@pytest.mark.parametrize(
    "added",
    [B.replace("pack", "carry")[:60], A.replace("Buyer", "Supplier").replace("Supplier", "Buyer", 1)],
    ids=["unfinished", "mirrored"],
)
def test_an_unfinished_or_mirrored_addition_strikes_nothing(added: str) -> None:
    assert B in cut_off(CLAUSE, f"{A} {added}").accepted()
    assert H in cut_off(f"{A} {H}", f"{A} {added}").accepted()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-62: so far, it is the text of a change")
def test_an_addition_in_the_place_of_a_moved_sentence_strikes_nothing() -> None:
    revision = f"{A} {B.replace('pack', 'carry')} {C} {B}"
    assert B in cut_off(CLAUSE, revision.removesuffix(f" {B}")).accepted()


def test_a_sentence_that_comes_back_after_it_seemed_changed_is_kept() -> None:
    assert cut_off(CLAUSE, f"{A} {B.replace('pack', 'carry')} {C} {B} The Buyer").accepted() == CLAUSE


def test_a_change_counts_from_the_end_of_the_next_sentence_that_is_unchanged() -> None:
    new = CLAUSE.replace("thirty", "ten").replace(f"{B} ", f"{B.replace('good', 'best')} Crates are free. ")
    shown = new.index(C) + len(C)
    for end in range(len(new) + 1):
        found = cut_off(CLAUSE, new[:end])
        assert found.accepted() == (new if end >= shown else CLAUSE)
        assert found.unplaced == ("" if end >= shown or CLAUSE.startswith(new[:end]) else new[:end])


@pytest.mark.parametrize("label", ["5.{} ", "{}. ", "({}) "])
@pytest.mark.parametrize(
    ("old", "new", "words"),
    [
        ([A, H, "No refunds.", G], [f"{A[:-1]}, and no refunds.", H, G], "refunds"),
        (
            [A, "It shall not assign.", H, "It shall not sublet.", G],
            [A, "It shall not sublet.", H, "It shall not assign.", G],
            "sublet",
        ),
    ],
    ids=["joined", "swapped"],
)
def test_an_items_number_does_not_disguise_a_move(
    label: str, old: list[str], new: list[str], words: str
) -> None:
    marks = ["i", "ii", "iii", "iv", "v"] if "(" in label else "12345"
    before, after = (
        "\n\n".join(label.format(marks[at]) + x for at, x in enumerate(each)) for each in (old, new)
    )
    for end in range(len(after) + 1):
        assert cut_off(before, after[:end]).accepted().count(words) == 1, after[:end]


def test_a_stopped_revision_strikes_a_deleted_phrase_once_it_has_repeated_a_later_sentence() -> None:
    phrase = ", at its own cost and in line with good practice in the trade,"
    new = CLAUSE.replace(phrase, "")
    for end in range(len(new) + 1):
        found, is_shown = cut_off(CLAUSE, new[:end]), end >= new.index(C) + len(C)
        assert (struck(found), found.accepted()) == (([phrase], new) if is_shown else ([], CLAUSE))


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


def test_the_words_after_an_abbreviation_confirm_no_change() -> None:
    hers = "The Tenant shall pay interest at 5% p.a. on all late sums."
    assert hers in cut_off(f"{hers} {H}", hers.replace("Tenant", "Landlord") + " The Tenant").accepted()


@pytest.mark.parametrize(
    "tail",
    [
        "; it accrues daily.",
        ": Five percent a year.",
        " p.a. (compounded each quarter).",
        " to\nAcme Ltd in Leeds.",
    ],
)
def test_the_end_of_an_added_sentence_confirms_no_change(tail: str) -> None:
    hers = f"The Tenant shall pay interest at 5%{tail}"
    assert hers in cut_off(f"{hers} {H}", hers.replace("Tenant", "Landlord") + " The Tenant").accepted()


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


async def test_an_export_keeps_every_blank_line(rig: Rig, tmp_path: Path) -> None:
    await serve_chat(rig, tmp_path)
    old = f"{A}\n\n{B}\n\n\n{C}\n\n\n\n{D}"
    word = docx.Document(io.BytesIO(await tracked(rig, await stopped(rig, old, f"{A}\n"))))
    assert [paragraph.text for paragraph in word.paragraphs[2:7]] == [A, B, f"\n{C}", "", D]


@NEEDS_BROWSER[0]
@NEEDS_BROWSER[1]
@pytest.mark.parametrize(
    ("written", "clause"),
    [
        (f"{A} {B} Risk".replace("thirty", "ten"), CLAUSE.replace("thirty", "ten")),
        (f"{A} Neither party", CLAUSE),
    ],
    ids=["after a sentence", "after two words"],
)
async def test_copy_export_and_a_further_revision_have_the_same_clause(
    page: Page, rig: Rig, tmp_path: Path, written: str, clause: str
) -> None:
    await serve_chat(rig, tmp_path)
    await sign_in(page, f"{rig.url}/#/draft/{await stopped(rig, CLAUSE, written)}", rig.user.key)
    await expect(notice := page.locator("#unreached-box .notice")).to_be_visible()
    async with page.expect_download() as download:
        await button(page, "Export to Word").click()
    *warnings, exported = accepted_paragraphs((await (await download.value).path()).read_bytes())
    assert exported == clause
    for said in warnings[-1], await notice.inner_text():
        assert ("“Neither party”" in said) == (clause == CLAUSE)
    await button(page, "Copy").click()
    await expect(page.locator("#draft-problem")).to_contain_text("Copied")
    assert await page.evaluate("navigator.clipboard.readText()") == clause
    await button(page, "Revise this clause").click()
    await expect(page.locator("[name=precedent]")).to_have_value(clause)


@pytest.mark.parametrize(
    ("old", "written", "words"),
    [
        (CLAUSE, f"{A} {B[:-1]}, and t{G[1:]} {C}", G[1:]),
        (f"{A} {B} {C} No refunds. {H}", f"{A} No refunds. {B} {C}", "No refunds."),
        (f"{A} No refunds. {B} {C} {H}", f"{A} {B} {C}", "No refunds."),
    ],
    ids=["joined to an earlier one", "short and moved up", "short and moved down"],
)
def test_a_sentence_that_moves_within_another_is_there_once(old: str, written: str, words: str) -> None:
    assert cut_off(old, written).accepted().count(words) == 1
