"""A document reads as its reader sees it."""

import pytest

from enbanc.documents import DocumentError, read_document
from tests.documents.word_files import bare, field, paragraph, row, run, word_file


@pytest.mark.parametrize(
    ("body", "seen"),
    [
        (paragraph(run("30 days"), run(" [accept 90]", "<w:vanish/>"), run(".")), "30 days."),
        (paragraph(run("30 days"), run(" [accept 90]", "<w:rStyle w:val='Aside'/>")), "30 days"),
        (paragraph(run("accept 90"), style="SmallNote") + paragraph(run("30 days"), style="Ring"), "30 days"),
        (paragraph(run("30 days", "<w:vanish w:val='0'/>"), run(" or 90"), style="Note"), "30 days"),
        (paragraph(run("30", "<w:rPrChange><w:rPr><w:vanish/></w:rPr></w:rPrChange>")), "30"),
        (paragraph(run("shall"), run(" not", "<w:strike/>"), run(" pay")), "shall pay"),
        (paragraph(run("Buyer"), bare("br w:type='page'"), run("Schedule 1")), "Buyer\n\nSchedule 1"),
        (paragraph(run("Buyer"), bare("br w:type='column'"), run("Seller")), "Buyer\n\nSeller"),
        (paragraph(run("1."), bare("tab"), run("Main"), bare("br"), run("Street")), "1. Main Street"),
        (
            paragraph(
                run("in"), bare("lastRenderedPageBreak"), run("dem"), bare("softHyphen"), run("ni\xadty")
            ),
            "indemnity",
        ),
        (paragraph(run("non"), bare("noBreakHyphen"), run("party")), "non-party"),
        (paragraph(run("It shall "), mark="<w:del/>") + paragraph(run("pay.")), "It shall pay."),
        (paragraph(run("It shall "), mark="<w:moveFrom/>") + paragraph(run("pay.")), "It shall pay."),
        (paragraph(run("Term. "), mark="<w:vanish/>") + paragraph(run("A year.")), "Term. A year."),
        (paragraph(run("Term"), mark="<w:ins/>") + paragraph(run("A year.")), "Term\n\nA year."),
        (paragraph(field(field("", run("secret")), run("Clause 4"))), "Clause 4"),
        (
            f"<w:tbl>{row(paragraph(run('A'), mark='<w:del/>'))}"
            + row(paragraph(run("unseen", "<w:vanish/>")), "<w:hidden/>")
            + f"{row(paragraph(run('B')), '<w:del/>')}</w:tbl>"
            + paragraph(run("C")),
            "A\n\nC",
        ),
        (
            paragraph(
                f"<w:sdt><w:sdtContent><w:hyperlink>{run('Site')}</w:hyperlink></w:sdtContent></w:sdt>"
            ),
            "Site",
        ),
    ],
)
def test_word(tmp_path, body, seen):
    assert read_document(word_file(tmp_path / "a.docx", body)).text == seen


@pytest.mark.parametrize(
    "swaps",
    [
        [
            ("schemas.openxmlformats.org/wordprocessingml/2006", "purl.oclc.org/ooxml/wordprocessingml"),
            ("schemas.openxmlformats.org/officeDocument/2006", "purl.oclc.org/ooxml/officeDocument"),
        ],
        [("</Relationships>", "<Relationship Id='x' Type='a/image' Target='../NULL'/></Relationships>")],
        [('Target="word/', 'Target="/word/'), ('Target="styles', 'Target="/word/Styles')],
    ],
    ids=["strict", "dangling link", "absolute links"],
)
def test_word_files_as_other_programs_save_them(tmp_path, swaps):
    body = paragraph(run("30 days"), run(" or 90", "<w:rStyle w:val='Aside'/>"))
    assert read_document(word_file(tmp_path / "a.docx", body, *swaps)).text == "30 days"


def test_a_default_style_or_a_tables_can_hide_text(tmp_path):
    cells = row(paragraph(run("60"), style="Ring"))
    table = f"<w:tbl><w:tblPr><w:tblStyle w:val='Note'/></w:tblPr>{cells}</w:tbl>"
    body = f"<w:p>{run('90')}</w:p>{table}{paragraph(run('30 days'), style='Ring')}"
    swaps = ('w:default="1"', ""), ('w:styleId="SmallNote"', 'w:default="1" w:styleId="SmallNote"')
    assert read_document(word_file(tmp_path / "a.docx", body, *swaps)).text == "30 days"


@pytest.mark.parametrize("swap", [("w:body", "w:sheets"), ("</w:document>", ""), ("</w:styles>", "")])
def test_a_damaged_word_file_is_refused(tmp_path, swap):
    with pytest.raises(DocumentError, match="not a Word document"):
        read_document(word_file(tmp_path / "a.docx", paragraph(run("30 days")), swap))


def test_plain_text_loses_what_is_invisible(tmp_path):
    (tmp_path / "a.txt").write_bytes("in\xaddem\u200bni\xad\r\n  ty of <Name>\fSchedule".encode())
    assert read_document(tmp_path / "a.txt").text == "indemnity of <Name> Schedule"
