"""Masking follows a link or an email of a precedent over a line break."""

import json
from unittest.mock import Mock
from urllib.request import Request, urlopen

import docx
import pytest

from enbanc.cli import generate
from enbanc.client import ApiError, Client
from enbanc.documents import read_document
from enbanc.documents.document import unwrap
from tests.client.test_commands import run

WRAPPED = (
    "The papers are\nat https://room.example.com/deals/\nheron-takeover\n2024/offer.pdf for review.\n\n"
    "Write to tobiah-\nwrenfield\n@example.com or to legal@quillon-\nwidgets.ch at\nonce."
)
SECRETS = ("heron", "offer", "tobiah", "wrenfield", "quillon", "widgets")


def uploaded(cluster, file):
    headers = {"Authorization": f"Bearer {cluster.manifest.user_key}"}
    with urlopen(Request(f"{cluster.url}/v1/documents/text", file.read_bytes(), headers)) as upload:
        return json.load(upload)["text"]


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
    assert uploaded(shared_cluster, file) + "\n\nIt" == session["prompt"]


def test_a_published_file_still_matches_and_what_is_added_to_it_is_masked(shared_cluster, tmp_path):
    word = docx.Document()
    word.add_paragraph("Tessaly Legal Limited\nforms@tessaly.example.com\nLeeds")
    word.add_paragraph("The Tenant shall pay on each quarter day. " * 5)
    word.save(str(file := tmp_path / "a.docx"))
    published, administrator = (
        read_document(file).text,
        Client(shared_cluster.url, shared_cluster.manifest.admin_key),
    )
    precedent = administrator.call("POST", "/v1/admin/precedents", dict, {"title": "a", "text": published})
    try:
        assert uploaded(shared_cluster, file) == published
        word.add_paragraph(WRAPPED)
        word.save(str(file))
        result = run(
            shared_cluster, "generate", "It", "--precedent", file, "--mask", "--json", "--max-tokens", 1
        )
    finally:
        administrator.call("DELETE", f"/v1/admin/precedents/{precedent['id']}", dict)
    sent = json.loads(result.stdout)["masking"]["prompt"]
    assert sent.startswith(published)
    assert [each for each in SECRETS if each in sent] == []


def test_a_precedent_that_is_withdrawn_as_the_command_reads_it_is_passed_over():
    client = Mock(**{"call.side_effect": ApiError(404, "no such precedent")})
    assert generate._published(client, "gone") == ""
