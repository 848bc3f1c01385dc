"""All that a Word paragraph or run may hold is read as Word shows it, or else is remarked on."""

import pytest

from enbanc.documents import read_document
from enbanc.documents.document import Remark
from tests.documents.word_files import bare, field, paragraph, row, run, word_file

UP, DOWN = "<w:vertAlign w:val='superscript'/>", "<w:vertAlign w:val='subscript'/>"
WHITE, NAVY = "<w:color w:val='FFFFFF'/>", "<w:shd w:val='clear' w:fill='000080'/>"
MENU = "<w:ddList>{}<w:listEntry w:val='may'/><w:listEntry w:val='may not'/></w:ddList>"


def sym(code, font="Symbol"):
    return bare(f"sym w:font='{font}' w:char='{code}'")


def code(text):
    return f"<w:r><w:instrText xml:space='preserve'> {text} </w:instrText></w:r>"


def unsaved(instruction, form=""):
    """A field with no result."""
    begin = f"<w:r><w:fldChar w:fldCharType='begin'><w:ffData>{form}</w:ffData></w:fldChar></w:r>"
    return begin + code(instruction) + bare("fldChar w:fldCharType='end'")


def box(text, style=""):
    content = f"<v:textbox><w:txbxContent>{paragraph(run(text))}</w:txbxContent></v:textbox>"
    return f"<w:pict><v:shape style='{style}'>{content}</v:shape></w:pict>"


def math(tag, **parts):
    return (
        f"<m:{tag}>" + "".join(f"<m:{name}>{each}</m:{name}>" for name, each in parts.items()) + f"</m:{tag}>"
    )


def term(text):
    return f"<m:r><m:t>{text}</m:t></m:r>"


def note(kind, name, text):
    return f"<w:{kind} w:id='{name}'>{paragraph(bare(f'{kind}Ref'), run(text))}</w:{kind}>"


def cite(kind, name):
    return bare(f"{kind}Reference w:id='{name}'")


SHOWN = {
    "Uptime ≥ 99%, dose 5 μg": [run("Uptime "), sym("F0B3"), run(" 99%, dose 5 "), sym("F06D"), run("g")],
    "≤ 5 μg": [run("\uf0a3 5 m", "<w:rFonts w:ascii='Symbol' w:hAnsi='Symbol'/>"), run("g")],
    "5 mg": [run("5 mg", "<w:rFonts w:ascii='Symbol' w:asciiTheme='minorHAnsi'/>")],
    "✓ § ±": [sym("F0FC", "Wingdings"), run(" "), sym("00A7", "Arial"), run(" "), sym("B1")],
    "± 2": [unsaved(r'SYMBOL 177 \f "Symbol" \s 10'), run(" 2")],
    "The Tenant may not sublet": [
        *(run("The Tenant "), unsaved("FORMDROPDOWN", MENU.format("<w:result w:val='1'/>")), run(" sublet"))
    ],
    "may": [unsaved("FORMDROPDOWN", MENU.format(""))],
    "may not": [unsaved("FORMDROPDOWN", MENU.format("<w:default w:val='1'/>"))],
    "☒☐☒": [
        unsaved("FORMCHECKBOX", f"<w:checkBox>{state}</w:checkBox>")
        for state in (
            "<w:checked/>",
            "<w:default w:val='1'/><w:checked w:val='0'/>",
            "<w:default w:val='1'/>",
        )
    ],
    "in _____ days": [run("in "), field(code("FORMTEXT"), run("\u2002" * 5)), run(" days")],
    "in 30 days": [run("in "), field(code("FORMTEXT"), run("30")), run(" days")],
    "pay _____ days": [run("pay"), "<w:r><w:rPr><w:u w:val='single'/></w:rPr><w:tab/></w:r>", run("days")],
    "of _____ ,": [run("of"), run(" " * 9, "<w:u w:val='single'/>"), run(",")],
    "[Name of Buyer]": [unsaved("MACROBUTTON NoMacro [Name of Buyer]")],
    "Term": [run("Term"), unsaved('XE "Term"'), field(code("SET floor 90"), run("90"))],
    "clause 4.2": [run("clause "), f"<w:fldSimple w:instr='REF fees \\r'>{run('4.2')}</w:fldSimple>"],
    "$5,000¹": [run("$5,000"), run("1", UP)],
    "$6,000²": [run("$6,000"), run("2", "<w:position w:val='8'/>")],
    "$7,0003": [run("$7,000", "<w:position w:val='8'/>"), run("3", "<w:position w:val='8'/>")],
    "10⁻¹² of CO₂": [run("10"), run("-1", UP), run("2", UP), run(" of CO"), run("2", DOWN)],
    "the 4th": [run("the 4"), run("t", UP), run("h", UP)],
    "Fee_(gross)": [run("Fee"), run("gross", DOWN)],
    "NO WARRANTY OF 5 µG": [run("No warranty of 5 µg", "<w:caps/>")],
    "甲(こう)": [
        f"<w:r><w:ruby><w:rt>{run('こう')}</w:rt><w:rubyBase>{run('甲')}</w:rubyBase></w:ruby></w:r>"
    ],
    "\u202e12\u202c days": [f"<w:bdo w:val='rtl'>{run('12')}</w:bdo>", run(" days")],
    "Heading": [run("Heading", WHITE + NAVY)],
    "P=((a+b)/2)(1+r)ⁿ³√(x)": [
        "<m:oMath>",
        term("P="),
        math("f", num=term("a+b"), den=term("2")),
        math("sSup", e=math("d", e=term("1+r")), sup=term("n")),
        math("rad", deg=term("3"), e=term("x")),
        "</m:oMath>",
    ],
    "∑ᵢ₌₁ⁿ(Fᵢ)": [
        "<m:oMath>",
        math(
            "nary",
            naryPr="<m:chr m:val='∑'/>",
            sub=term("i=1"),
            sup=term("n"),
            e=math("sSub", e=term("F"), sub=term("i")),
        ),
        "</m:oMath>",
    ],
}


@pytest.mark.parametrize("seen", SHOWN)
def test_it_is_read_as_word_shows_it(tmp_path, seen):
    assert read_document(word_file(tmp_path / "a.docx", paragraph(*SHOWN[seen]))) == (seen, [])


@pytest.mark.parametrize(
    ("content", "read", "remark"),
    [
        (sym("F041", "WP MathA"), "\ufffd", Remark.SYMBOL),
        (sym("D800"), "\ufffd", Remark.SYMBOL),
        (sym("no code"), "\ufffd", Remark.SYMBOL),
        (unsaved(r"EQ \f(1,2)"), "\ufffd", Remark.FIELD),
        (unsaved("AUTONUMLGL"), "\ufffd", Remark.FIELD),
        ("<w:fldSimple w:instr='DATE'/>", "\ufffd", Remark.FIELD),
        (bare("yearLong"), "\ufffd", Remark.FIELD),
        ("<w:sdt><w:sdtPr><w:dataBinding/></w:sdtPr><w:sdtContent/></w:sdt>", "\ufffd", Remark.FIELD),
        ("<w:subDoc r:id='x'/>", "", Remark.INSERTED_FILE),
        (f"<w:del>{run('not')}</w:del>", "", Remark.CHANGES),
        (f"<w:ins>{run('not')}</w:ins>", "not", Remark.CHANGES),
        (f"<m:oMath>{term('5')}<w:del>{term('0')}</w:del></m:oMath>", "5", Remark.CHANGES),
        (run("not", "<w:dstrike/>"), "", Remark.STRUCK),
        (run("not", "<w:vanish/>"), "", Remark.HIDDEN),
        (f"<w:r>{box('accept 90', 'visibility: hidden')}</w:r>", "", Remark.HIDDEN),
        (run("not", WHITE), "", Remark.WHITE),
        (bare("drawing"), "", Remark.PICTURE),
        ("<w:r><w:object><o:OLEObject/></w:object></w:r>", "", Remark.PICTURE),
        (bare("contentPart"), "", Remark.PICTURE),
        (bare("commentReference w:id='0'"), "", Remark.COMMENT),
    ],
)
def test_what_is_not_read_is_remarked_on(tmp_path, content, read, remark):
    body = paragraph(run("["), content, run("]"))
    assert read_document(word_file(tmp_path / "a.docx", body)) == (f"[{read}]", [remark.value])


@pytest.mark.parametrize(
    ("body", "read", "remark"),
    [
        ("<w:altChunk r:id='x'/>", "Fees", Remark.INSERTED_FILE),
        (
            paragraph(
                f"<w:r><mc:AlternateContent><mc:Choice>{box('Draft')}</mc:Choice>",
                "<mc:Fallback><w:pict/></mc:Fallback></mc:AlternateContent></w:r>",
            ),
            "Draft\n\nFees",
            Remark.TEXT_BOX,
        ),
        (paragraph(run("Term"), bare("fldChar w:fldCharType='begin'")), "Term", Remark.UNENDED_FIELD),
        (
            paragraph(
                f"<w:r><mc:AlternateContent><mc:Choice><w:drawing>{box('Draft')}</w:drawing></mc:Choice>",
                f"<mc:Fallback>{box('Draft')}</mc:Fallback></mc:AlternateContent></w:r>",
                run("Term"),
            ),
            "Term\n\nDraft\n\nFees",
            Remark.TEXT_BOX,
        ),
        (
            "<w:tbl>"
            + row(f"<w:tcPr>{NAVY}</w:tcPr>{paragraph(run('Term', WHITE))}</w:tc><w:tc>")
            + "</w:tbl>",
            "Term\n\nFees",
            Remark.TABLE,
        ),
        (
            paragraph(properties="<w:sectPr><w:headerReference r:id='header'/></w:sectPr>"),
            "Fees",
            Remark.HEADER,
        ),
    ],
)
def test_the_parts_of_a_page(tmp_path, body, read, remark):
    file = word_file(tmp_path / "a.docx", body + paragraph(run("Fees")), header=paragraph(run("Privileged")))
    assert read_document(file) == (read, [remark.value])


def test_a_tab_with_a_line_for_its_leader_is_a_blank(tmp_path):
    stops = "<w:tabs><w:tab w:pos='720'/><w:tab w:leader='underscore' w:pos='4000'/></w:tabs>"
    body = paragraph(bare("tab"), run("By:"), bare("tab"), properties=stops)
    assert read_document(word_file(tmp_path / "a.docx", body)).text == "By: _____"


def test_notes_are_numbered_in_the_order_of_their_marks(tmp_path):
    own_mark = "<w:r><w:footnoteReference w:customMarkFollows='1' w:id='3'/><w:t>*</w:t></w:r>"
    body = paragraph(
        *(run("$5,000"), cite("footnote", 7), f"<w:del>{cite('footnote', 9)}</w:del>", own_mark),
        *(run(" a m"), run("2", UP), cite("footnote", 2), run(" now"), cite("endnote", 2)),
    )
    footnotes = [(2, "Net."), (3, "* Agreed."), (7, "Plus VAT."), (9, "Accept less.")]
    file = word_file(
        tmp_path / "a.docx",
        body,
        footnotes="".join(note("footnote", *each) for each in footnotes),
        endnotes=note("endnote", 2, "Or later."),
    )
    text = "$5,000¹ * a m² ² nowⁱ\n\n¹ Plus VAT.\n\n* Agreed.\n\n² Net.\n\nⁱ Or later."
    assert read_document(file) == (text, [Remark.CHANGES.value, Remark.NOTE.value])


def test_two_marks_stay_apart_across_struck_words(tmp_path):
    body = paragraph(run("Fee"), cite("footnote", 2), run(" on demand", "<w:strike/>"), cite("footnote", 3))
    footnotes = note("footnote", 2, "Net.") + note("footnote", 3, "Gross.")
    assert read_document(word_file(tmp_path / "a.docx", body, footnotes=footnotes)).text.startswith("Fee¹ ²")


def test_each_section_numbers_its_notes_in_its_own_way(tmp_path):
    def section(settings, *notes):
        marks = (run(" A") + cite("footnote", each) for each in notes)
        return paragraph(*marks, properties=f"<w:sectPr><w:footnotePr>{settings}</w:footnotePr></w:sectPr>")

    again = "<w:numFmt w:val='chicago'/><w:numRestart w:val='eachSect'/>"
    body = section("<w:numStart w:val='4'/>", 1, 2) + section(again, 3, 4)
    assert read_document(word_file(tmp_path / "a.docx", body)).text == "A⁴ A⁵\n\nA* A†"
