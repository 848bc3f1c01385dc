"""Masking follows a link or an email of a precedent over a line break."""

import json
from urllib.request import Request, urlopen

import docx
import pytest

from enbanc.documents import read_document
from enbanc.documents.document import unwrap
from tests.client.test_commands import run

WRAPPED = (
    "The papers are\nat https://room.example.com/deals/\nheron-takeover\n2024/offer.pdf for review.\n\n"
    "Write to tobiah-\nwrenfield\n@example.com or to legal@quillon-\nwidgets.ch at\nonce."
)
SECRETS = ("heron", "offer", "tobiah", "wrenfield", "quillon", "widgets")


@pytest.mark.parametrize(
    ("name", "source"), [("a.txt", WRAPPED), ("a.md", WRAPPED), ("a.md", WRAPPED.replace("/\n", "/<br>"))]
)
def test_only_the_breaks_beside_an_address_stay(tmp_path, name, source):
    (tmp_path / name).write_text(source)
    kept = WRAPPED.replace("are\n", "are ").replace("at\n", "at ")
    assert read_document(tmp_path / name, may_be_masked=True).text == kept
    assert read_document(tmp_path / name).text == unwrap(WRAPPED)


def test_the_command_and_an_upload_send_no_part_of_one(shared_cluster, tmp_path):
    word = docx.Document()
    word.add_paragraph(WRAPPED)
    word.save(str(file := tmp_path / "a.docx"))
    result = run(shared_cluster, "generate", "It", "--precedent", file, "--mask", "--json", "--max-tokens", 1)
    session = json.loads(result.stdout)
    assert [each for each in SECRETS if each in session["masking"]["prompt"]] == []
    headers = {"Authorization": f"Bearer {shared_cluster.manifest.user_key}"}
    with urlopen(Request(f"{shared_cluster.url}/v1/documents/text", file.read_bytes(), headers)) as upload:
        assert json.load(upload)["text"] + "\n\nIt" == session["prompt"]
