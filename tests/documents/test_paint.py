"""Transparent letters are left out, and those that an effect may show are read with a remark."""

import pytest

from enbanc.documents import read_document
from enbanc.documents.document import Remark
from tests.documents.test_unseen import MARKER, ink, new_box
from tests.documents.word_files import paragraph, row, run, word_file

W14 = "xmlns:e='http://schemas.microsoft.com/office/word/2010/wordml'"
DARK = "<w:clrSchemeMapping w:bg1='dark1' w:t1='light1'/>"


def expected(remark):
    return "90" if remark in ("", "FAINT") else "", [Remark[remark].value] if remark else []


def effect(name, content="", attributes=""):
    return f"<e:{name} {W14} {attributes}>{content}</e:{name}>"


def paint(name, changes=""):
    kind = "srgbClr" if len(name) == 6 else "schemeClr"
    return f"<e:{kind} e:val='{name}'>{changes}</e:{kind}>"


def solid(name, changes="", of="textFill"):
    return effect(of, f"<e:solidFill>{paint(name, changes)}</e:solidFill>")


def gradient(*names):
    stops = "".join(f"<e:gs>{paint(name)}</e:gs>" for name in names)
    return effect("textFill", f"<e:gradFill><e:gsLst>{stops}</e:gsLst></e:gradFill>")


@pytest.mark.parametrize(
    ("own", "remark"),
    [
        (effect("textFill", "<e:noFill/>"), "HIDDEN"),
        (solid("000000", "<e:alpha e:val='100000'/>"), "HIDDEN"),
        (solid("000000", "<e:alpha e:val='0'/>"), ""),
        (solid("FFFFFF"), "WHITE"),
        (solid("bg1"), "WHITE"),
        (solid("bg1", "<e:lumMod e:val='50000'/>"), ""),
        (gradient("bg1", "FFFFFF"), "WHITE"),
        (ink("FFFFFF") + gradient("bg1", "FF0000"), ""),
        (ink("FFFFFF") + solid("tx1"), ""),
        (effect("textFill", "<e:noFill/>") + solid("tx1", of="textOutline"), "FAINT"),
        (ink("FFFFFF") + "<w:emboss/>", "FAINT"),
        (MARKER + "<w:shadow/>", "BLACKED_OUT"),
        (MARKER + ink("0D0D0D") + solid("tx1", "<e:lumOff e:val='5000'/>"), "BLACKED_OUT"),
        (ink("FFFFFF") + effect("glow", paint("FF0000"), "e:rad='63500'"), "FAINT"),
        (ink("FFFFFF") + effect("shadow", paint("000000"), "e:dist='38100'"), "FAINT"),
        (ink("FFFFFF") + effect("shadow", paint("000000"), "e:dist='0'"), "WHITE"),
        (ink("FFFFFF") + effect("textOutline", "<e:noFill/>") + "<w:outline w:val='0'/>", "WHITE"),
        ("<w:color w:val='000000' w:themeColor='background1'/>", "WHITE"),
        ("<w:color w:val='808080' w:themeColor='background1' w:themeShade='80'/>", ""),
    ],
)
def test_text_effects(tmp_path, own, remark):
    assert read_document(word_file(tmp_path / "a.docx", paragraph(run("90", own)))) == expected(remark)


WHITE_TEXT = paragraph(run("90", ink("FFFFFF")))
THEMED = "<w:shd w:val='clear' w:fill='FFFFFF' w:themeFill='background1'/>"
BOX = new_box("<a:solidFill><a:schemeClr val='bg1'/></a:solidFill>")


@pytest.mark.parametrize(
    ("body", "seen"),
    [
        (paragraph(run("90", "<w:color w:val='000000' w:themeColor='text1'/>")), ""),
        (paragraph(run("90", solid("tx1"))), ""),
        (paragraph(run("90", "<w:color w:val='FFFFFF' w:themeColor='background1'/>")), "90"),
        (paragraph(run("90", ink("FFFFFF")), properties=THEMED), "90"),
        (f"<w:tbl>{row(f'<w:tcPr>{THEMED}</w:tcPr>{WHITE_TEXT}')}</w:tbl>", "90"),
        (paragraph(f"<w:r>{BOX}</w:r>") % f"<w:txbxContent>{WHITE_TEXT}</w:txbxContent>", "90"),
    ],
)
def test_a_document_may_swap_its_themes_light_and_dark(tmp_path, body, seen):
    assert read_document(word_file(tmp_path / "a.docx", body, settings=DARK)).text == seen
