"""Clauses have the numbers that Word gives them."""

import pytest

from enbanc.documents import read_document
from enbanc.documents.document import Remark
from tests.documents.word_files import bare, paragraph, run, word_file


def level(depth, text, style="decimal", more="", start=1):
    settings = f"<w:start w:val='{start}'/><w:numFmt w:val='{style}'/>{more}<w:lvlText w:val='{text}'/>"
    return f"<w:lvl w:ilvl='{depth}'>{settings}</w:lvl>"


def definition(name, *levels):
    return f"<w:abstractNum w:abstractNumId='{name}'>{''.join(levels)}</w:abstractNum>"


def use(name, of, override="", depth=0):
    changes = override and f"<w:lvlOverride w:ilvl='{depth}'>{override}</w:lvlOverride>"
    return f"<w:num w:numId='{name}'><w:abstractNumId w:val='{of}'/>{changes}</w:num>"


def numbered(name, depth=0):
    return f"<w:numPr><w:ilvl w:val='{depth}'/><w:numId w:val='{name}'/></w:numPr>"


def item(depth=0, name=1, text="x", **more):
    return paragraph(run(text), properties=numbered(name, depth), **more)


def list_number(arguments=""):
    begin, end = (bare(f"fldChar w:fldCharType='{step}'") for step in ("begin", "end"))
    return f"{begin}<w:r><w:instrText>LISTNUM {arguments}</w:instrText></w:r>{end}"


CLAUSES = level(0, "%1."), level(1, "%1.%2", more="<w:pStyle w:val='Sub'/>"), level(2, "(%3)", "lowerLetter")
ARTICLES = (
    level(0, "Article %1", "upperRoman", "<w:rPr><w:caps/></w:rPr>"),
    level(1, "Section %1.%2", "decimalZero", "<w:isLgl/>"),
    level(2, "[%3]", more="<w:lvlRestart w:val='1'/>"),
    level(3, "%4)", more="<w:lvlRestart w:val='0'/>"),
)
NUMBERING = "".join(
    [
        definition(1, "<w:name w:val='Clauses'/>", *CLAUSES),
        definition(2, *ARTICLES),
        definition(3, "<w:numStyleLink w:val='Outline'/>"),
        definition(4, level(0, "\uf0b7", "bullet", "<w:rPr><w:rFonts w:ascii='Symbol'/></w:rPr>")),
        *(use(1, 1), use(2, 2), use(3, 3), use(4, 4), use(5, 1)),
        use(6, 1, "<w:startOverride w:val='7'/>"),
        use(7, 1, level(0, "Part %1", "upperLetter")),
    ]
)
STYLES = f"""
<w:style w:type="numbering" w:styleId="Outline"><w:pPr>{numbered(1)}</w:pPr></w:style>
<w:style w:type="paragraph" w:styleId="Clause">
  <w:pPr><w:numPr><w:numId w:val="1"/></w:numPr></w:pPr></w:style>
<w:style w:type="paragraph" w:styleId="Sub"><w:basedOn w:val="Clause"/></w:style>
<w:style w:type="paragraph" w:styleId="PlainSub"><w:basedOn w:val="Sub"/></w:style>
</w:styles>"""
CASES = {
    "levels": ([item(depth) for depth in (0, 1, 2, 2, 1, 2, 0, 1)], "1. 1.1 (a) (b) 1.2 (a) 2. 2.1"),
    "a skipped level": ([item(1), item(0), item(2), item(1)], "1.1 2. (a) 2.2"),
    "styles": ([paragraph(run("x"), style=each) for each in ("Clause", "Sub", "PlainSub")], "1. 1.1 1.2"),
    "numbering turned off": ([item(0), item(0, 0, style="Clause"), item(0, 99), item(8), item(0)], "1. 2."),
    "one definition counts on": ([item(0), item(0, 5), item(0, 3), item(0, 7)], "1. 2. 3. Part D"),
    "a restart": ([item(0), item(0, 6), item(1, 6), item(0, 6), item(0)], "1. 7. 7.1 8. 9."),
    "legal numbers": ([item(0, 2), item(0, 2), item(1, 2)], "ARTICLE I ARTICLE II Section 2.01"),
    "levels that restart late or never": (
        [item(depth, 2) for depth in (2, 3, 1, 2, 0, 2, 3)],
        "[1] 1) Section 1.02 [2] ARTICLE II [1] 2)",
    ),
    "bullets": ([item(0, 4)], "•"),
    "a deleted clause": ([item(), item(text="", mark="<w:del/>"), item()], "1. 2."),
    "a hidden clause": ([item(), item(text="", mark="<w:vanish/>"), item()], "1. 3."),
    "a struck clause": ([item(), item(text="", mark="<w:strike/>"), item()], "1. 3."),
    "a run-in heading": ([item(text="x ", mark="<w:vanish/>"), paragraph(run("x")), item()], "1. 2."),
    "a section break": ([item(), paragraph(properties=numbered(1) + "<w:sectPr/>"), item()], "1. 2."),
    "numbers inside a clause": (
        [
            paragraph(list_number(), run(" x "), list_number(r"Clauses \l 3"), properties=numbered(1, 1)),
            item(2),
            paragraph(list_number(r"Clauses \l 1 \s 5")),
        ],
        "1.1 (a) (b) (c) 5.",
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_labels(tmp_path, case):
    body, labels = CASES[case]
    file = word_file(tmp_path / "a.docx", "".join(body), ("</w:styles>", STYLES), numbering=NUMBERING)
    assert [word for word in read_document(file).text.split() if word != "x"] == labels.split()


def test_a_number_stays_with_its_clause_across_a_page_break(tmp_path):
    body = paragraph(bare("br w:type='page'"), run("Term"), properties=numbered(1))
    assert read_document(word_file(tmp_path / "a.docx", body, numbering=NUMBERING)) == ("1. Term", [])


@pytest.mark.parametrize(
    ("style", "count", "language", "label"),
    [
        ("lowerLetter", 28, "en-GB", "bb"),
        ("lowerRoman", 1949, "en-GB", "mcmxlix"),
        ("cardinalText", 21, "en-US", "Twenty-one"),
        ("ordinalText", 2, "es-ES", "Segundo"),
        ("ordinal", 22, "en-GB", "22nd"),
        ("russianLower", 10, "ru-RU", "к"),
        ("japaneseCounting", 21, "en-US", "二十一"),
        ("decimalEnclosedCircle", 3, "en-US", "③"),
        ("decimalFullWidth", 12, "en-US", "１２"),
        ("upperLetter", 10**12, "en-US", "1000000000000"),
        ("hebrew1", 3, "en-US", None),
        ("cardinalText", 3, "xx-XX", None),
    ],
)
def test_numerals(tmp_path, style, count, language, label):
    numbering = definition(1, level(0, "%1", style, start=count)) + use(1, 1)
    file = word_file(tmp_path / "a.docx", item(mark=f"<w:lang w:val='{language}'/>"), numbering=numbering)
    assert read_document(file) == ((f"{label} x", []) if label else (f"{count} x", [Remark.NUMERALS.value]))


@pytest.mark.parametrize(
    ("values", "labels", "sure"),
    [
        ({1: 5}, "1. 2. 2.5 2.6 3. 3.1 4.", True),
        ({0: 2, 1: 5, 2: 1}, "1. 2. 2.5 2.6 3. 3.1 4.", True),
        ({0: 7, 1: 5}, "1. 2. 2.5 2.6 3. 3.1 4.", False),
    ],
)
def test_a_numbering_value_is_set_once(tmp_path, values, labels, sure):
    overrides = "".join(
        f"<w:lvlOverride w:ilvl='{depth}'><w:startOverride w:val='{count}'/></w:lvlOverride>"
        for depth, count in values.items()
    )
    numbering = f"{NUMBERING}<w:num w:numId='8'><w:abstractNumId w:val='1'/>{overrides}</w:num>"
    body = item() + item() + "".join(item(depth, 8) for depth in (1, 1, 0, 1)) + item()
    text, remarks = read_document(word_file(tmp_path / "a.docx", body, numbering=numbering))
    assert text.replace("x", "").split() == labels.split()
    assert remarks == ([] if sure else [Remark.RESTART.value])
