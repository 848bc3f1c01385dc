import docx
import numpy as np
import pytest
from docx.oxml import parse_xml
from docx.oxml.ns import nsdecls
from typer.testing import CliRunner

from enbanc.cli.main import build
from enbanc.documents import read_document
from enbanc.models.firms import load_model
from enbanc.models.standins import build_standins, public_model, standin_tokenizer

CLAUSE = "Term\n\n1. The “Tenant” shall feed the peacocks."


@pytest.fixture
def source(tmp_path):
    (tmp_path / "source/leases").mkdir(parents=True)
    (tmp_path / "source/leases/a.TXT").write_text(CLAUSE, encoding="utf-8")
    return tmp_path / "source"


def train(source, *options):
    return CliRunner().invoke(
        build("train"), ["train", str(source), "--out", str(source.parent / "model"), *map(str, options)]
    )


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("a.txt", "\ufeffTerm\r\n\r\n1. The “Tenant” shall\r\n   feed the peacocks.  \r\n"),
        ("a.md", "<center>Term</center>\n\n1. The &ldquo;Tenant&rdquo; shall feed the peacocks."),
        ("a.txt", "Term\r\r1.\tThe “Tenant” shall\rfeed\xa0the peacocks."),
        (
            "a.md",
            "\ufeff# Term\r\n<!-- draft -->\r\n\r\n1. The **“Tenant”** shall\r\n   [feed](x) the `peacocks`.",
        ),
    ],
)
def test_text_as_people_save_it_reads_like_clean_text(tmp_path, name, content):
    (tmp_path / name).write_bytes(content.encode())
    assert read_document(tmp_path / name).text == CLAUSE


def test_accents_read_the_same_however_they_were_composed(tmp_path):
    (tmp_path / "a.txt").write_bytes("Cafe\u0301".encode())
    assert read_document(tmp_path / "a.txt").text == "Caf\xe9"


def test_word_files_read_with_their_tables_and_with_changes_accepted(tmp_path):
    document = docx.Document()
    document.add_heading("Term")
    paragraph = document.add_table(1, 1).cell(0, 0).paragraphs[0]
    paragraph.add_run("1. The “Tenant” shall ")
    for change in ["del", "delText", "shoot"], ["ins", "t", "feed"]:
        xml = "<w:{0} {3}><w:r><w:{1}>{2}</w:{1}></w:r></w:{0}>".format(*change, nsdecls("w"))
        paragraph._p.append(parse_xml(xml))
    paragraph.add_run(" the peacocks.")
    document.save(tmp_path / "a.docx")
    assert read_document(tmp_path / "a.docx").text == CLAUSE


def test_the_model_learns_the_firms_words_and_skips_other_files(source):
    (source / "scan.pdf").write_bytes(b"%PDF")
    (source / "~$lease.docx").write_bytes(b"lock")
    result = train(source)
    assert result.exit_code == 0
    assert "documents: 1;" in result.stdout
    assert "scan.pdf" in result.stderr
    *prefix, following = standin_tokenizer().encode("The “Tenant” shall feed")
    own, public = (
        load_model(folder).probabilities(0, np.array(prefix))
        for folder in (source.parent / "model", public_model())
    )
    assert own[following] > 0.4 > 0.01 > public[following]


def test_the_firm_is_told_what_was_left_out_of_its_documents(source):
    for name in "bc":
        document = docx.Document()
        document.add_paragraph("It shall pay").add_run(" nothing").font.strike = True
        document.save(source / f"{name}.docx")
    said = " ".join(train(source).stderr.split())
    assert "b.docx and 1 more: Struck-out text is left out." in said


def test_any_standin_as_the_base_gives_the_same_model(source):
    train(source)
    first = (source.parent / "model").rename(source.parent / "first")
    train(source, "--base", build_standins(3).firms[1])
    assert load_model(source.parent / "model").fingerprint == load_model(first).fingerprint


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("b.txt", CLAUSE.encode("cp1252"), "not UTF-8"),
        ("b.md", CLAUSE.encode("utf-16"), "not UTF-8"),
        ("b.txt", CLAUSE.encode("utf-16-le"), "not UTF-8"),
        ("b.docx", b"\xd0\xcf\x11\xe0", "not a Word document"),
    ],
)
def test_an_unreadable_file_is_named_and_nothing_is_written(source, name, content, message):
    (source / name).write_bytes(content)
    result = train(source)
    assert result.exit_code == 1
    assert name in result.stderr
    assert message in result.stderr
    assert list(source.parent.iterdir()) == [source]


def test_refused_markdown_is_skipped_and_listed(source):
    (source / "b.md").write_text("Fees\n\n<font color=white>90</font>")
    result = train(source)
    assert result.exit_code == 0
    assert f"Skipped {source / 'b.md'}, line 3: the tag <font> is not supported" in result.stderr
    assert "documents: 1;" in result.stdout


def test_a_folder_without_text_is_refused(source):
    (source / "leases/a.TXT").write_text(" \n")
    assert "no .txt, .md or .docx file with text" in train(source).stderr


def test_an_existing_model_is_never_overwritten(source):
    train(source)
    before = load_model(source.parent / "model").fingerprint
    (source / "b.txt").write_text("More words.")
    assert "exists already" in train(source).stderr
    assert load_model(source.parent / "model").fingerprint == before
