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


CUT = "<style>/* old */ .cut, h6 {text-decoration: line-through} %s</style>\n\n"
MARKDOWN = {
    "Rent <s>is\n\nnot\n\nat all</s> due": "Rent\n\ndue",
    "Rent <b hidden>is\n\nnot</b> due": "Rent\n\ndue",
    "Rent <font color=white>is\n\nnot</font> due": "Rent\n\ndue",
    "Rent <del>is\n\nnow</del> due": "Rent\n\nnow due",
    "Rent <s>is\n\n1. not</s> due\n2. Tax": "Rent\n\n1. due\n\n2. Tax",
    "<b>Rent <s>is</b> not</s> due": "Rent due",
    "<table><tr><td><s>Rent<td>Tax</table>\n\nFees</s>": "Tax\n\nFees",
    "<td>Rent <div hidden></td>not\n\n</div>due": "Rent due",
    "<s>Not <td></td>now </s>Rent <table><tr><td>is</td></tr>due</table>": "Rent\n\ndue\n\nis",
    "<iframe src='a.pdf' />\n\nRent <span hidden>not</span> due": "Rent due",
    "Rent <textarea rows='2'/> ~~not~~ due": "Rent due",
    "Rent <iframe src='a.pdf'><b>not</b></iframe> due": "Rent due",
    "<style>p {background: #036} a:hover {color: red}</style>\n\n<p style='color: white'>Rent</p>": "Rent",
    "<style>p b {color: #fff}</style>\n\n<p style='color: #000; background: #000'><b>Rent</b></p>": "Rent",
    "<style>.a b {font-size: 9pt}</style>\n\n<p class='a' style='font-size: 0'><b>Rent</b></p>": "Rent",
    "<body bgcolor='black' text='white'>\n\nRent\n\n</body>": "Rent",
    "<p style='font-size: 0'>90 <b style='font: 14px Arial'>Rent</b></p>": "Rent",
    "Rent <b style='background: rgba(0, 0, 0, 1)'>not</b> due": "Rent due",
    "Rent <b style='background: currentColor'>not</b> due": "Rent due",
    "Rent <b style='color: windowtext; background: black'>not</b> due": "Rent due",
    "Rent <span style='background: #000'>90 <a href='x'>days</a></span>": "Rent days",
    "<div style='font-size: 0'>90 <b style='font-size: 9pt'>Rent</b></div>": "Rent",
    "<div style='visibility: hidden'>90 <b style='visibility: visible'>Rent</b></div>": "Rent",
    "Rent <s style='text-decoration: none'>due</s>": "Rent due",
    "<b style='color: initial; background: initial'>Rent</b>": "Rent",
    CUT % "" + "Rent <i class='new cut'>not</i> <i class='Cut'>due</i>": "Rent due",
    "Rent <i id='a'>not</i>\n\n<style>#a {display: none}</style>": "Rent",
    CUT % "i.cut {text-decoration: none}" + "Rent <i class='cut'>due</i>": "Rent due",
    CUT % "i {text-decoration: none}" + "Rent <i class='cut'>not</i>": "Rent",
    CUT % "i {text-decoration: none !important}" + "Rent <i class='cut'>due</i>": "Rent due",
    CUT % "p .cut {text-decoration: none}" + "Rent <i class='cut'>due</i>": "Rent due",
    CUT % "@media print {i {display: none}}" + "<i>Rent</i> <b class='cut'>not</b>": "Rent",
    "<style media='print'>i {display: none}</style>\n\n*Rent*": "Rent",
    "<style>body {background: #000} p {color: #fff}</style>\n\nRent": "Rent",
    "<style>:root {color: #fff} p {background: #000}</style>\n\nRent": "Rent",
    "<style>body {color: #fff} p {background: #000}</style>\n\nRent": "Rent",
    "`<style>code {display: none}</style>`": "<style>code {display: none}</style>",
}


@pytest.mark.parametrize("source", MARKDOWN)
def test_markdown_is_read_as_a_browser_shows_it(tmp_path, source):
    (tmp_path / "a.md").write_text(source)
    assert read_document(tmp_path / "a.md").text == MARKDOWN[source]
