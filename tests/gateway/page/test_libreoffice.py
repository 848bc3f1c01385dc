"""A word processor, which shares no code with the writer, reads the exports as they were meant."""

import asyncio
import shutil
import subprocess
from pathlib import Path
from xml.etree import ElementTree

import msgspec
import pytest

from enbanc.domain.layouts import lay_out
from tests.gateway.page.test_instructions import serve_chat
from tests.gateway.page.test_revisions import write
from tests.gateway.page.test_stopped_revisions import A, B, C, D, tracked
from tests.gateway.rig import Rig

pytestmark = [
    pytest.mark.heavy,
    pytest.mark.skipif(not shutil.which("soffice"), reason="LibreOffice is not on PATH"),
]
ODF = {name: f"urn:oasis:names:tc:opendocument:xmlns:{name}:1.0" for name in ("office", "text", "table")}


async def opened(file: bytes, folder: Path) -> ElementTree.Element:
    (folder / "clause.docx").write_bytes(file)
    profile = f"-env:UserInstallation={(folder / 'profile').as_uri()}"
    command = ["soffice", profile, "--headless", "--convert-to", "fodt", "clause.docx"]
    await asyncio.to_thread(subprocess.run, command, cwd=folder, check=True, timeout=300)
    return ElementTree.parse(folder / "clause.fodt").find("office:body/office:text", ODF)


def texts(body: ElementTree.Element, path: str) -> list[str]:
    return ["".join(each.itertext()).strip() for each in body.iterfind(path, ODF)]


def paragraphs_without(body: ElementTree.Element, change: str) -> list[str]:
    """Marks in the text give the start and end of each change, which may lie in different paragraphs."""
    text = f"{{{ODF['text']}}}"
    ids = {each.get(f"{text}id") for each in body.iterfind(f".//text:changed-region[text:{change}]", ODF)}
    kept, inside = "", False
    for paragraph in body.iterfind("text:p", ODF):
        kept += "" if inside else paragraph.text or ""
        for part in paragraph:
            if part.get(f"{text}change-id") in ids:
                inside = part.tag == f"{text}change-start"
            kept += "" if inside else "".join([*part.itertext(), part.tail or ""])
        kept += "" if inside else "\n"
    return kept.splitlines()


async def test_a_clause_opens_with_its_provenance(rig: Rig, tmp_path: Path) -> None:
    session = await rig.user.create("The Licensee", matter='A "&" B')
    await rig.puppet.commit(session, rig.spell("pays <w:b/> 株式会社.\n\nהספק ABC Ltd"))
    body = await opened(await tracked(rig, session), tmp_path)
    assert texts(body, "text:h") == ['A "&" B', "Provenance note"]
    assert texts(body, "text:p")[:2] == ["The Licensee pays <w:b/> 株式会社.", "הספק ABC Ltd"]
    assert {session, "firm-02", "model-2"} <= set(texts(body, ".//table:table-cell"))


async def test_a_revision_opens_with_its_tracked_changes(rig: Rig, tmp_path: Path) -> None:
    await serve_chat(rig, tmp_path)
    revised = A.replace("thirty", "sixty")
    messages = lay_out("revise", f"{A}\n\n{B}\n\n{C}\n\n{D}", "Allow more time")
    session = await rig.user.call(
        "POST", "/v1/sessions", 201, json={"messages": msgspec.to_builtins(messages)}
    )
    await write(rig, session["id"], f"{revised} {B}\n\n{C}\n\n{D}", ends=True)
    body = await opened(await tracked(rig, session["id"]), tmp_path)
    assert paragraphs_without(body, "deletion")[:3] == [f"{revised} {B}", C, D]
    assert paragraphs_without(body, "insertion")[:4] == [A, B, C, D]
