"""Word files whose structure, not their runs, decides what is shown."""

import subprocess
import sys

import pytest

from enbanc.documents import read_document
from enbanc.documents.document import Remark
from tests.documents.test_word_numbering import definition, item, level, use
from tests.documents.word_files import paragraph, row, run, word_file

WHITE = "<w:color w:val='FFFFFF'/>"


def test_a_tracked_insertion_in_an_equation_is_read(tmp_path):
    changed = "<m:r><w:ins><w:rPr/><m:t>25</m:t></w:ins></m:r><m:r><w:del><m:t>9</m:t></w:del></m:r>"
    formula = f"<m:oMath><m:r><m:t>1.</m:t></m:r>{changed}<m:r><m:t>0</m:t></m:r></m:oMath>"
    assert read_document(word_file(tmp_path / "a.docx", paragraph(formula))).text == "1.250"


def test_a_level_that_is_restyled_keeps_its_start(tmp_path):
    restyled = "<w:lvl w:ilvl='0'><w:numFmt w:val='decimal'/><w:lvlText w:val='%1)'/></w:lvl>"
    numbering = definition(0, level(0, "%1.", start=4)) + use(1, 0, restyled)
    file = word_file(tmp_path / "a.docx", item() + item(), numbering=numbering)
    assert read_document(file).text == "4) x\n\n5) x"


def test_a_row_whose_end_mark_is_hidden_is_read(tmp_path):
    table = f"<w:tbl>{row(paragraph(run('Not for fraud.')), '<w:hidden/>')}</w:tbl>"
    assert read_document(word_file(tmp_path / "a.docx", table)).text == "Not for fraud."


def test_a_drop_cap_is_part_of_its_word(tmp_path):
    body = paragraph(run("N"), properties="<w:framePr w:dropCap='drop'/>") + paragraph(run("o party"))
    assert read_document(word_file(tmp_path / "a.docx", body)).text == "No party"


@pytest.mark.parametrize(
    ("style", "look", "own", "seen"),
    [
        ("LightList-Accent1", "w:val='04A0'", "", "00 01"),
        ("LightList-Accent1", "w:firstRow='0'", "", ""),
        ("LightList-Accent1", "w:val='04A0'", "<w:shd w:val='clear' w:fill='FFFFFF'/>", ""),
        ("LightShading-Accent1", "w:firstRow='1' w:noVBand='1'", "", "10 11 30 31"),
        ("MediumShading2-Accent1", "w:firstColumn='1' w:noHBand='1' w:noVBand='1'", "", "00 10 20 30"),
        ("DarkList", "w:val='04A0'", "", "00 01 10 11 20 21 30 31"),
    ],
)
def test_white_text_is_read_only_in_the_cells_that_a_style_shades(tmp_path, style, look, own, seen):
    def cell(text):
        return f"<w:tc><w:tcPr>{own}</w:tcPr>{paragraph(run(text, WHITE))}</w:tc>"

    rows = "".join(f"<w:tr>{cell(f'{at}0')}{cell(f'{at}1')}</w:tr>" for at in range(4))
    table = f"<w:tbl><w:tblPr><w:tblStyle w:val='{style}'/><w:tblLook {look}/></w:tblPr>{rows}</w:tbl>"
    text, remarks = read_document(word_file(tmp_path / "a.docx", table))
    assert text.split() == seen.split()
    assert (Remark.WHITE.value in remarks) == (len(seen.split()) < 8)


def test_a_header_that_is_white_by_its_style_is_left_out_once_its_shading_is_taken_away(tmp_path):
    cell = f"<w:tc><w:tcPr><w:shd w:val='clear' w:fill='auto'/></w:tcPr>{paragraph(run('90'))}</w:tc>"
    table = f"<w:tbl><w:tblPr><w:tblStyle w:val='LightList-Accent1'/></w:tblPr><w:tr>{cell}</w:tr></w:tbl>"
    assert read_document(word_file(tmp_path / "a.docx", table)) == ("", [Remark.WHITE.value])


@pytest.mark.heavy
def test_a_file_with_a_run_for_each_word_and_space_is_read_up_to_the_limit(tmp_path):
    look = "<w:color w:val='231F20'/><w:spacing w:val='-4'/><w:sz w:val='20'/>"
    file = word_file(tmp_path / "a.docx", paragraph((run("term", look) + run(" ", look)) * 49) * 2000)
    command = sys.executable, "-m", "enbanc.documents.piped"
    read = subprocess.run(command, input=file.read_bytes(), capture_output=True, check=True)
    assert read.stdout.count(b"term") == 98_000


@pytest.mark.heavy
def test_a_file_whose_runs_all_differ_is_read_up_to_the_limit(tmp_path):
    looks = (f"<w:color w:val='{n:06X}'/><w:spacing w:val='-4'/><w:sz w:val='20'/>" for n in range(196_000))
    paragraphs = (
        paragraph("".join(run(text, next(looks)) for text in ["term", " "] * 49)) for _ in range(2000)
    )
    file = word_file(tmp_path / "a.docx", "".join(paragraphs))
    command = sys.executable, "-m", "enbanc.documents.piped"
    read = subprocess.run(command, input=file.read_bytes(), capture_output=True, check=False)
    assert read.stdout.count(b"term") == 98_000, read


def in_a_cell(content, shading):
    return f"<w:tbl><w:tr><w:tc><w:tcPr>{shading}</w:tcPr>{content}</w:tc></w:tr></w:tbl>"


DARK, PALE = (f"<w:shd w:val='clear' w:fill='{fill}'/>" for fill in ("000080", "FFFFFF"))


@pytest.mark.parametrize(
    ("body", "seen"),
    [
        (in_a_cell(in_a_cell(paragraph(run("90", WHITE)), PALE), DARK), ""),
        (in_a_cell(paragraph(run("90", WHITE), properties=PALE), DARK), ""),
        (in_a_cell(paragraph(run("90", WHITE + PALE)), DARK), ""),
        (in_a_cell(paragraph(run("90", WHITE)), "<w:shd w:val='solid' w:color='FFFFFF'/>"), ""),
        (
            in_a_cell(in_a_cell(paragraph(run("90", WHITE)), "<w:shd w:val='clear' w:fill='auto'/>"), DARK),
            "90",
        ),
    ],
)
def test_white_text_is_judged_by_the_nearest_ground_behind_it(tmp_path, body, seen):
    assert read_document(word_file(tmp_path / "a.docx", body)).text == seen


def test_a_fraction_that_was_inserted_and_then_deleted_leaves_nothing(tmp_path):
    gone = "<m:f><m:fPr><m:ctrlPr><w:ins><w:del/></w:ins></m:ctrlPr></m:fPr><m:num/><m:den/></m:f>"
    formula = f"<m:oMath><m:r><m:t>x=</m:t></m:r>{gone}<m:r><m:t>5</m:t></m:r></m:oMath>"
    assert read_document(word_file(tmp_path / "a.docx", paragraph(formula))).text == "x=5"


@pytest.mark.heavy
def test_a_long_table_of_bordered_cells_is_read(tmp_path):
    sides = ("top", "left", "bottom", "right")
    borders = "".join(f"<w:{side} w:val='single' w:sz='4' w:space='0' w:color='auto'/>" for side in sides)
    spacing = "<w:spacing w:before='0' w:after='0'/><w:ind w:left='0'/><w:jc w:val='right'/>"
    content = paragraph(run("term"), properties=spacing)
    cell = f"<w:tc><w:tcPr><w:tcW w:w='900'/><w:tcBorders>{borders}</w:tcBorders></w:tcPr>{content}</w:tc>"
    file = word_file(tmp_path / "a.docx", f"<w:tbl>{f'<w:tr>{cell * 8}</w:tr>' * 6000}</w:tbl>")
    command = sys.executable, "-m", "enbanc.documents.piped"
    read = subprocess.run(command, input=file.read_bytes(), capture_output=True, check=True)
    assert read.stdout.count(b"term") == 48_000
