"""A document reads as its reader sees it."""

import pytest

from enbanc.documents import DocumentError, read_document
from enbanc.documents.document import Remark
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


@pytest.mark.parametrize(
    ("source", "seen"),
    [
        ("---\nclient: Northwind\n\ntags: [a]\n---\n# Term", "Term"),
        ("\ufeff---\r\n# private\r\nclient:\r\n  - Northwind\r\n...\r\nTerm", "Term"),
        ('---\n"dc:title": Northwind\n---\nTerm', "Term"),
        ("---\n- Northwind\n---\nTerm", "Term"),
        ("---\n\nclient:Northwind\n---\nTerm", "Term"),
        (
            "<i style='font-size:0px'>90 </i><i style='font-size: 0.8em'>30</i> <Party = Buyer>",
            "30 <Party = Buyer>",
        ),
        ("+++\nclient = 'Northwind'\n+++\n\nTerm", "Term"),
        ("---\n\nTerm\n\n---\n\nFees", "Term\n\nFees"),
        ("| To |\n| --- |\n| Legal Department<br>Main<BR/>Street |", "To\n\nLegal Department Main Street"),
        ("<table><tr><td>Buyer<td>Seller<br>Ltd</table>", "Buyer\n\nSeller Ltd"),
        ("By <Company Name> of <address> on <DATE>.", "By <Company Name> of <address> on <DATE>."),
        ("<Title>\n**Fees** of <a sum> <a href='x'>here</a>", "<Title> Fees of <a sum> here"),
        ("`<Name>`, <https://a.example> and [b](<my file.md>)", "<Name>, https://a.example and b"),
        ("30<!-- or 90 --> <u>days</u><span hidden> or <b>90</b></span>.", "30 days."),
        ("<div style='display: none'>\n\nAccept 90.\n\n</div>\n<style>p {}</style>\n\n30 days", "30 days"),
        ("[//]: # (accept 90)\n\nIt shall ~~not~~ pay.![logo](a.png)", "It shall pay."),
        ("in&shy;dem\xadni\xad\nty", "indemnity"),
        ("$5,000<sup>1</sup> by the 1<sup>st</sup> for CO<sub>2</sub>", "$5,000¹ by the 1st for CO₂"),
        (
            "<ol start=4><li>Term<ol type=a><li>One</ol><li>Fees<ul><li>Two</ul></ol>",
            "4. Term\n\na. One\n\n5. Fees\n\nTwo",
        ),
        ("3) Term\n\n5) Fees", "3) Term\n\n5) Fees"),
        ("<ol><li>Term</li><del><li>Fees</li></del><li>Law</li></ol>", "1. Term\n\n3. Law"),
        ('<ol><li style="text-decoration: line-through">Term<li>Fees</ol>', "2. Fees"),
        ("<div><p hidden>Term<p>Fees</div>", "Fees"),
        ("<table><tr><td hidden>Term<td>Fees<tr hidden><td>Tax<tr><td>Law</table>", "Fees\n\nLaw"),
        ("<ol reversed><li>Term</li></ol>", "1. Term"),
        ('Pay <span style="color: #FFF">or 90 <b style="color: red">30</b></span>', "Pay 30"),
        ('<div style="background: navy"><font color="white">Term</font></div>', "Term"),
        ("1. Term\n2. ~~Fees~~\n3. Law", "1. Term\n\n3. Law"),
        ("1. Term\n2. ~~Fees~~\n\n# Law", "1. Term\n\nLaw"),
        ("1. ~~Term~~\n   1. ~~Start~~\n   2. End", "1. 2. End"),
        ("<ol><li><s>Term</s><li>Fees</ol>Law", "2. Fees\n\nLaw"),
        ('<ol><li value="5">Term</li><li type="a">Fees</li></ol>', "5. Term\n\nf. Fees"),
        ('<ol reversed start="3"><li>Term</li><li>Fees</li></ol>', "3. Term\n\n2. Fees"),
        ('<ol style="list-style-type: upper-roman"><li>Term</li></ol>', "I. Term"),
        ('<ol style="list-style: none"><li>(a) Term</li></ol>', "(a) Term"),
        ('It is <span style="text-decoration: underline line-through">not</span> liable', "It is liable"),
    ],
)
def test_markdown(tmp_path, source, seen):
    (tmp_path / "a.md").write_bytes(source.encode())
    assert read_document(tmp_path / "a.md").text == seen


def test_plain_text_loses_what_is_invisible(tmp_path):
    (tmp_path / "a.txt").write_bytes("in\xaddem\u200bni\xad\r\n  ty of <Name>\fSchedule".encode())
    assert read_document(tmp_path / "a.txt").text == "indemnity of <Name> Schedule"


def test_markdown_says_what_is_left_out(tmp_path):
    (tmp_path / "a.md").write_text("It shall ~~not~~ pay ![the fee](a.png)<!-- or 90 --><b hidden>late</b>.")
    remarks = Remark.STRUCK, Remark.HIDDEN, Remark.PICTURE, Remark.COMMENT
    assert read_document(tmp_path / "a.md") == ("It shall pay .", [remark.value for remark in remarks])


@pytest.mark.parametrize(
    ("source", "remark"),
    [
        ('<style>.x {text-decoration: line-through}</style>\n\nIt is <b class="x">not</b>', "STRUCK"),
        ("<style>p > b {text-decoration: line-through}</style>\n\nIt is <b>not</b>", "STYLE_SHEET"),
        ("---\nThe Buyer shall pay.\n\n---\nLaw", "FRONT_MATTER"),
        ('Pay <span style="color: white">90</span>', "WHITE"),
    ],
)
def test_markdown_says_where_it_may_differ_from_what_is_shown(tmp_path, source, remark):
    (tmp_path / "a.md").write_text(source)
    assert read_document(tmp_path / "a.md").remarks == [Remark[remark].value]
