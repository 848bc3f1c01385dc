"""What is left out neither joins its neighbours nor takes them along, and nothing else brings it back."""

import pytest

from enbanc.documents import read_document
from enbanc.documents.document import Remark
from tests.documents.test_paint import solid
from tests.documents.test_unseen import MARKER, ink, new_box, old_box
from tests.documents.word_files import paragraph, run, word_file

WHITE = ink("FFFFFF")


def said(names):
    return [Remark[name].value for name in names.split()]


def markdown(tmp_path, source):
    (tmp_path / "a.md").write_text(source)
    return read_document(tmp_path / "a.md")


@pytest.mark.parametrize("look", [WHITE, solid("000000", "<e:alpha e:val='100000'/>")])
@pytest.mark.parametrize(
    ("content", "between"),
    [
        ("<w:t> </w:t>", " "),
        ("<w:t> or </w:t>", " "),
        ("<w:tab/>", " "),
        ("<w:br/>", " "),
        ("<w:br w:type='page'/>", "\n\n"),
    ],
)
def test_unseen_space_keeps_words_apart(tmp_path, look, content, between):
    body = paragraph(run("12"), f"<w:r><w:rPr>{look}</w:rPr>{content}</w:r>", run("30"))
    assert read_document(word_file(tmp_path / "a.docx", body)).text == f"12{between}30"


@pytest.mark.parametrize(
    ("pieces", "look", "seen"),
    [
        ("12|x|30", WHITE, "12 30"),
        ("the| |'Fee'", WHITE, "the 'Fee'"),
        ("Buyer| or Seller|'s", "<w:strike/>", "Buyer's"),
        ("Buyer| or Seller|'s", WHITE, "Buyer's"),
        ("12| or 90|.", WHITE, "12."),
        ("(|or |12)", "<w:strike/>", "(12)"),
        ("part|y|ies", "<w:strike/>", "parties"),
        ("12| |30", "<w:vanish/>", "1230"),
        ('"Closing| Date|"', "<w:strike/>", '"Closing"'),
        ("$|1.5 million |2 million", "<w:strike/>", "$2 million"),
        ("5| or 6|%", "<w:strike/>", "5%"),
        ("year 1| or |250", "<w:strike/>", "year 1 250"),
        ("$1|5|0,000", "<w:strike/>", "$10,000"),
        ("$1|0 million or $2|5 million", "<w:strike/>", "$15 million"),
        ("year 1| or 2 |250", "<w:strike/>", "year 1 250"),
        ("30| business|-day", "<w:strike/>", "30-day"),
        ("Licens|or and |ee", "<w:strike/>", "Licensee"),
        ("$1|5|0,000", "\n  <w:strike/>\n", "$10,000"),
        ("$1||0,000", f"\n  {WHITE}\n", "$10,000"),
        ("By: __|sign here|__", WHITE, "By: ____"),
    ],
)
def test_a_gap_is_left_only_where_a_reader_sees_one(tmp_path, pieces, look, seen):
    before, unseen, after = pieces.split("|")
    body = paragraph(run(before), run(unseen, look), run(after))
    assert read_document(word_file(tmp_path / "a.docx", body)).text == seen


def test_struck_markdown_takes_no_room(tmp_path):
    assert markdown(tmp_path, "at 5<del> or 6</del>%").text == "at 5%"
    assert markdown(tmp_path, "in 20<s><b>23</b> or <b>20</b></s>24").text == "in 2024"


@pytest.mark.parametrize("content", ["<w:tab/>", "<w:br/>"])
def test_a_struck_tab_or_break_keeps_figures_apart(tmp_path, content):
    struck = f"<w:r><w:rPr><w:strike/></w:rPr>{content}</w:r>"
    body = f"<w:p><w:r><w:t>12</w:t></w:r>{struck}<w:r><w:t>30</w:t></w:r></w:p>"
    assert read_document(word_file(tmp_path / "a.docx", body)).text == "12 30"


def filled(name, change):
    kind = "srgbClr" if len(name) == 6 else "schemeClr"
    return new_box(f"<a:solidFill><a:{kind} val='{name}'><a:{change}/></a:{kind}></a:solidFill>")


@pytest.mark.parametrize(
    ("box", "remark"),
    [
        (filled("FFFFFF", "alpha val='100000'"), "BLACKED_OUT"),
        (filled("bg1", "lumMod val='50000'"), "BLACKED_OUT"),
        (old_box("", "<v:fill opacity='1'/>"), "BLACKED_OUT"),
        (filled("FFFFFF", "alpha val='50000'"), "FAINT"),
        (new_box("<a:gradFill/>"), "FAINT"),
    ],
)
def test_a_redaction_in_a_box_is_left_out_or_remarked_on(tmp_path, box, remark):
    content = box % f"<w:txbxContent>{paragraph(run('90', MARKER))}</w:txbxContent>"
    document = read_document(word_file(tmp_path / "a.docx", paragraph(f"<w:r>{content}</w:r>")))
    assert document == ("90" * (remark == "FAINT"), said(f"{remark} TEXT_BOX"))


@pytest.mark.parametrize(
    ("fill", "own", "seen", "remark"), [("tx1", "FFFFFF", "", "WHITE"), ("bg1", "FF0000", "90", "FAINT")]
)
def test_a_runs_colour_overrules_the_fill_of_its_style(tmp_path, fill, own, seen, remark):
    style = f"<w:style w:type='paragraph' w:styleId='Body'><w:rPr>{solid(fill)}</w:rPr></w:style></w:styles>"
    file = word_file(
        tmp_path / "a.docx", paragraph(run("90", ink(own)), style="Body"), ("</w:styles>", style)
    )
    assert read_document(file) == (seen, said(remark))


def test_a_theme_may_give_white_as_the_colour_of_a_window(tmp_path):
    body = paragraph(run("90", "<w:color w:val='FFFFFF' w:themeColor='background1'/>"))
    assert read_document(word_file(tmp_path / "a.docx", body, (' lastClr="FFFFFF"', ""))).text == ""
