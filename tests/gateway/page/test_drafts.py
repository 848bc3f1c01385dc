"""Passages, the Word export and the pages' files."""

import gc
import io
import time
import zipfile
from types import SimpleNamespace

import docx
import psutil
import pytest

from enbanc.domain.layouts import lay_out
from enbanc.gateway.page.redline import redline
from tests.gateway.rig import Rig


async def exported(rig: Rig, session: str) -> tuple[list[str], dict[str, list[str]]]:
    """The document's paragraphs, and its tables' rows by their first cell."""
    async with rig.user.request("GET", f"/v1/sessions/{session}/export.docx") as response:
        name = f"clause-{session.removeprefix('resp_')[:8]}.docx"
        assert response.headers["Content-Disposition"] == f'attachment; filename="{name}"'
        word = docx.Document(io.BytesIO(await response.read()))
    rows = [[cell.text for cell in row.cells] for table in word.tables for row in table.rows]
    return [paragraph.text for paragraph in word.paragraphs], {name: rest for name, *rest in rows}


async def test_a_response_is_exported_under_a_name_of_its_own(rig: Rig) -> None:
    body = {"model": "enbanc", "input": "The Licensee", "background": True}
    session = (await rig.user.call("POST", "/v1/responses", json=body))["id"]
    assert (await exported(rig, session))[1]["Session"] == [session]


async def test_the_export_names_only_penalties_that_were_set(rig: Rig) -> None:
    assert "Penalties" not in (await exported(rig, await rig.user.create("The Licensee ")))[1]
    _, facts = await exported(rig, await rig.user.create("The Licensee ", presence_penalty=1))
    assert facts["Penalties"] == ["frequency 0, presence 1"]


async def test_held_back_text_is_credited_to_the_servers_that_wrote_it(rig: Rig) -> None:
    session = await rig.user.create(stop=["the end"])
    for server, words in enumerate(["pays the", "fee 🙂 at", "the end"]):
        await rig.puppet.commit(session, rig.spell(words), server=server)
    record = await rig.user.get(f"/v1/sessions/{session}/passages")
    assert [(passage["text"], passage["servers"]) for passage in record["passages"]] == [
        (" pays the", [0, 0, 0]),
        (" fee 🙂 at", [1, 1, 1]),
        (" ", [2, 2, 2]),
    ]
    assert (await rig.user.get(f"/v1/sessions/{session}"))["text"] == " pays the fee 🙂 at "


async def test_the_export_holds_the_clause_and_its_provenance_but_no_precedent(rig: Rig) -> None:
    first, second = rig.spell("shall pay\n\n(a)\tfees;"), rig.spell("<w:b/> & 株式会社\x07")
    parent = await rig.user.create()
    session = await rig.user.create(
        "Secret 🙂\n\nThe Licensee",
        clause_start=10,
        matter='A "&" B',
        parent=parent,
        seed=2**53 - 1,
        max_tokens=len(first + second),
    )
    await rig.puppet.commit(session, first)
    await rig.puppet.commit(session, second, server=3)
    paragraphs, rows = await exported(rig, session)
    assert paragraphs[:4] == [
        'A "&" B',
        "The Licensee shall pay",
        "(a)\tfees; <w:b/> & 株式会社\ufffd",
        "Provenance note",
    ]
    assert "up to and including “The Licensee”" in paragraphs[4]
    assert "may hold generated text" in paragraphs[4]
    assert "Secret" not in str((paragraphs, rows))
    assert rows["Ending"] == ["Incomplete: the length limit cut it off."]
    assert (rows["Session"], rows["Earlier session"], rows["Seed"]) == ([session], [parent], [str(2**53 - 1)])
    assert rows["firm-02"] == ["50.0%", "#0, #3", "model-2"]


async def test_the_export_does_not_credit_an_opening_of_unknown_origin_to_the_author(rig: Rig) -> None:
    paragraphs, _ = await exported(rig, await rig.user.create("Words from a draft that was deleted"))
    assert "author" not in paragraphs[3]
    assert "may hold text that was generated earlier" in paragraphs[3]


def test_a_redline_takes_bounded_work_and_still_holds_both_texts() -> None:
    words = [f"w{at % 120}" for at in range(6000)]
    old, new = "; ".join(words), " ".join(words)
    turns = lay_out("revise", old, "Drop the semicolons")
    began = time.thread_time()
    parts = redline(SimpleNamespace(prompt_text="", clause_start=0, messages=turns), new, whole=True).parts
    assert time.thread_time() - began < 15  # With no bound it takes over a minute.
    for without, text in ("inserted", old), ("deleted", new):
        assert "".join(part.text for part in parts if part.kind != without) == text


async def test_each_paragraph_is_exported_in_its_own_direction(rig: Rig) -> None:
    session = await rig.user.create("1. הספק ABC Ltd ישלם.\n\nThe term שכר applies.")
    async with rig.user.request("GET", f"/v1/sessions/{session}/export.docx") as response:
        hebrew, english = docx.Document(io.BytesIO(await response.read())).paragraphs[1:3]
    assert [len(paragraph._p.xpath("w:pPr/w:bidi")) for paragraph in (hebrew, english)] == [1, 0]
    assert [(run.text, run.font.rtl) for run in hebrew.runs + english.runs] == [
        *[("1. הספק ", True), ("ABC Ltd", None), (" ישלם.", True)],
        *[("The term ", None), ("שכר", True), (" applies.", None)],
    ]


@pytest.mark.heavy
async def test_a_word_file_that_cannot_be_a_precedent_is_refused_with_the_cause(rig: Rig) -> None:
    docx.Document().save(empty := io.BytesIO())
    with (
        zipfile.ZipFile(empty) as source,
        zipfile.ZipFile(bomb := io.BytesIO(), "w", zipfile.ZIP_DEFLATED) as to,
    ):
        for name in source.namelist():
            to.writestr(name, source.read(name).replace(b"<w:body>", b"<w:body>" + b"<w:p/>" * 20_000_000))
    for content, cause in (
        (b"{\\rtf1", "not a Word"),
        (empty.getvalue(), "no text"),
        (bomb.getvalue(), "too long"),
    ):
        refusal = await rig.user.call("POST", "/v1/documents/text", 400, data=content)
        assert cause in refusal["error"]["message"]


async def test_an_export_before_the_end_says_so(rig: Rig) -> None:
    paragraphs, rows = await exported(rig, await rig.user.create())
    assert "No text was generated" in paragraphs[3]
    assert "still being written" in rows["Ending"][0]


async def test_an_export_frees_its_memory_without_the_collector(rig: Rig) -> None:
    path = f"/v1/sessions/{await rig.user.create()}/export.docx"
    resident = []
    gc.disable()
    try:
        for _ in range(16):
            async with rig.user.request("GET", path) as response:
                assert (await response.read()).startswith(b"PK")
            resident.append(psutil.Process().memory_info().rss)
    finally:
        gc.enable()
    assert resident[-1] - resident[3] < 20e6  # Each document that was kept would take 5 MB.


@pytest.mark.parametrize("route", ["passages", "redline", "export.docx"])
async def test_only_the_owner_gets_these(rig: Rig, route: str) -> None:
    path = f"/v1/sessions/{await rig.user.create()}/{route}"
    await (await rig.client("Grace")).get(path, 404)
    await rig.admin.get(path, 404)


async def test_the_pages_need_no_key_and_are_revalidated(rig: Rig) -> None:
    for path in ("/", "/status", "/assets/drafting.js"):
        async with rig.http.get(rig.url + path) as response:
            assert response.status == 200
            assert "default-src 'none'" in response.headers["Content-Security-Policy"]
        async with rig.http.get(rig.url + path, headers={"If-None-Match": response.headers["ETag"]}) as again:
            assert again.status == 304
    await rig.user.get("/assets/assets.py", 404)
