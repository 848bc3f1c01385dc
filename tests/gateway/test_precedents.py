"""Published precedents, by route and by command."""

from pathlib import Path

import docx
import pytest

from tests.gateway.rig import Rig
from tests.gateway.test_admin import enbanc

PATH = "/v1/admin/precedents"


async def test_every_user_finds_and_reads_what_the_operator_publishes(rig: Rig) -> None:
    lease = {"title": "lease <b>", "text": "The Supplier’s 100% duty.  \r\nCafe\u0301"}
    first, again, other = [
        await rig.admin.call("POST", PATH, 201, json=body)
        for body in (lease, lease, {"title": "NDA", "text": "Hush"})
    ]
    assert first == again == await rig.user.get(f"/v1/precedents/{first['id']}")
    assert first["text"] == "The Supplier’s 100% duty.\nCafé"
    for query, titles in (
        ("", ["lease <b>", "NDA"]),
        ("supplier's CAFE", ["lease <b>"]),
        ("nda", ["NDA"]),
        ("h_sh", []),
    ):
        assert [each["title"] for each in (await rig.user.get("/v1/precedents", q=query))["data"]] == titles
    for _ in "first", "repeated":
        await rig.admin.call("DELETE", f"{PATH}/{first['id']}")
    await rig.user.get(f"/v1/precedents/{first['id']}", 404)
    assert [each["id"] for each in (await rig.user.get("/v1/precedents"))["data"]] == [other["id"]]


@pytest.mark.parametrize(
    ("field", "value"),
    [("title", " "), ("text", " \n\xad"), ("text", "a\0b"), ("text", "word " * 40_000)],
    ids=range(4),
)
async def test_a_text_that_no_prompt_could_start_with_is_refused(rig: Rig, field: str, value: str) -> None:
    refusal = await rig.admin.call("POST", PATH, 400, json={"title": "Lease", "text": "The", field: value})
    assert refusal["error"]["param"] == field


async def test_the_command_publishes_the_files_that_training_reads(rig: Rig, tmp_path: Path) -> None:
    (forms := tmp_path / "forms").mkdir()
    (forms / "Lease.md").write_text("---\nclient: Northwind\n---\n# Lease\n\nOf <Premises>.")
    (forms / "scan.pdf").write_bytes(b"%PDF")
    document = docx.Document()
    document.add_paragraph("Keep it secret.").add_run(" Or not.").font.hidden = True
    document.save(str(forms / "NDA.docx"))
    (forms / "z.txt").write_bytes("é".encode("cp1252"))
    assert "z.txt is not UTF-8" in await enbanc(rig, "precedents", "publish", str(forms), status=1)
    assert (await rig.user.get("/v1/precedents"))["data"] == []
    (forms / "z.txt").unlink()
    said = await enbanc(rig, "precedents", "publish", str(forms), "--title", "One", status=1)
    assert "--title" in said and "NDA.docx: Hidden text is left out." in said
    await enbanc(rig, "precedents", "publish", str(forms))
    lease, nda = (await rig.user.get("/v1/precedents"))["data"]
    assert (lease["preview"], nda["preview"]) == ("Lease\n\nOf <Premises>.", "Keep it secret.")
    assert "nothing was withdrawn" in await enbanc(rig, "precedents", "withdraw", nda["id"], "a/b", status=1)
    await enbanc(rig, "precedents", "withdraw", lease["id"])
    [row] = (await enbanc(rig, "precedents", "list")).splitlines()[1:]
    assert (row.split()[0], row.split()[-1]) == (nda["id"], "NDA")
