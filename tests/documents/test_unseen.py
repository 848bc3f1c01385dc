"""What a reader cannot see is left out, and what she can see is not."""

import pytest

from enbanc.documents import read_document
from enbanc.documents.document import Remark
from tests.documents.word_files import paragraph, run, word_file

MARKER = "<w:highlight w:val='black'/>"
DRAWING = "xmlns:a='http://schemas.openxmlformats.org/drawingml/2006/main'"


def ink(colour):
    return f"<w:color w:val='{colour}'/>"


def shade(fill, pattern="clear"):
    return f"<w:shd w:val='{pattern}' w:fill='{fill}'/>"


@pytest.mark.parametrize(
    ("own", "behind", "seen"),
    [
        (MARKER, "", False),
        (MARKER + ink("231F20"), "", False),
        (MARKER, shade("D9D9D9"), False),
        (MARKER, shade("auto", "pct10"), False),
        (ink("000000") + shade("000000"), "", False),
        (ink("000000"), shade("auto", "solid"), False),
        (ink("ffff00") + "<w:highlight w:val='yellow'/>", "", False),
        (ink("1F3864"), shade("1f3864"), False),
        (shade("000000"), "", True),
        ("", shade("000000"), True),
        (MARKER, shade("000000"), True),
        (MARKER + ink("FFFFFF"), "", True),
        (MARKER + ink("FF0000"), "", True),
        (ink("000000") + "<w:highlight w:val='yellow'/>", shade("000000"), True),
        ("<w:color w:val='000000' w:themeColor='background1'/>", shade("000000"), True),
        (ink("000000"), shade("auto", "pct25"), True),
    ],
)
def test_a_redaction_is_left_out(tmp_path, own, behind, seen):
    file = word_file(tmp_path / "a.docx", paragraph(run("90", own), properties=behind))
    assert read_document(file) == (("90", []) if seen else ("", [Remark.BLACKED_OUT.value]))


def test_the_words_beside_a_redaction_stay_apart(tmp_path):
    file = word_file(tmp_path / "a.docx", paragraph(run("pay"), run(" 90 ", MARKER), run("now")))
    assert read_document(file).text == "pay now"


def old_box(attributes, fill=""):
    return f"<w:pict><v:rect {attributes}>{fill}<v:textbox>%s</v:textbox></v:rect></w:pict>"


def new_box(fill):
    return f"<w:drawing><a:wsp {DRAWING}><a:spPr>{fill}</a:spPr><a:txbx>%s</a:txbx></a:wsp></w:drawing>"


@pytest.mark.parametrize(("lightness", "seen"), [(95, "pay"), (10, "pay 90")])
def test_a_redaction_in_a_tinted_box_is_left_out_if_its_letters_are_black(tmp_path, lightness, seen):
    tint = f"<a:srgbClr val='FFFFFF'><a:lumMod val='{lightness}000'/></a:srgbClr>"
    words = paragraph(run("pay "), run("90", MARKER))
    box = new_box(f"<a:solidFill>{tint}</a:solidFill>") % f"<w:txbxContent>{words}</w:txbxContent>"
    assert read_document(word_file(tmp_path / "a.docx", paragraph(f"<w:r>{box}</w:r>"))).text == seen


@pytest.mark.parametrize(
    ("box", "seen"),
    [
        (old_box(""), ""),
        (old_box("fillcolor='white [3201]'"), ""),
        (new_box("<a:solidFill><a:schemeClr val='lt1'/></a:solidFill>"), ""),
        (new_box("<a:solidFill><a:srgbClr val='FFFFFF'/></a:solidFill>"), ""),
        (old_box("fillcolor='#036'"), "90"),
        (old_box("filled='f'"), "90"),
        (old_box("", "<v:fill type='gradient' color2='navy'/>"), "90"),
        (new_box("<a:solidFill><a:schemeClr val='accent1'/></a:solidFill>"), "90"),
        (
            new_box(
                "<a:solidFill><a:schemeClr val='bg1'><a:lumMod val='50000'/></a:schemeClr></a:solidFill>"
            ),
            "90",
        ),
        (new_box("<a:noFill/>"), "90"),
        (new_box(""), "90"),
    ],
)
@pytest.mark.parametrize("anchor", ["", ink("FFFFFF")])
def test_white_text_is_judged_by_the_fill_of_its_box(tmp_path, box, anchor, seen):
    content = box % f"<w:txbxContent>{paragraph(run('90', ink('FFFFFF')))}</w:txbxContent>"
    body = paragraph(f"<w:r><w:rPr>{anchor}</w:rPr>{content}</w:r>")
    text, remarks = read_document(word_file(tmp_path / "a.docx", body))
    assert (text, Remark.WHITE.value in remarks) == (seen, not seen)
