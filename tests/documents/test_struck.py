"""A struck stretch is judged whole, however it is split into runs."""

import itertools
import random
import re

import pytest

from enbanc.documents import read_document
from tests.documents.test_left_out import markdown, said
from tests.documents.word_files import paragraph, run, word_file

STRUCK = "<w:strike/>"
RAISED = "<w:vertAlign w:val='superscript'/>"


def in_word(tmp_path, *paragraphs):
    return read_document(word_file(tmp_path / "a.docx", "".join(paragraphs))).text


def in_both(tmp_path, cases):
    """Each case is a paragraph: the runs before the stretch, those of it, and those after it."""
    word, source = [], []
    for before, struck, after in cases:
        word.append(paragraph(*map(run, before), *(run(each, STRUCK) for each in struck), *map(run, after)))
        tagged = zip(("b", "del", "b"), (before, struck, after), strict=True)
        source.append("".join(f"<{tag}>{each}</{tag}>" for tag, runs in tagged for each in runs))
    return in_word(tmp_path, *word), markdown(tmp_path, "\n\n".join(source)).text


@pytest.mark.parametrize(
    ("pieces", "seen"),
    [
        ("clause 12|, within 14 days, |30 days", "clause 12 30 days"),
        ("year 1|(see Schedule 4) |250", "year 1 250"),
        ("year 1| or 2| |250", "year 1 250"),
        ("year 1| or |2| |250", "year 1 250"),
        ("clause 12.| It is void. |30 days", "clause 12. 30 days"),
        ("clause 12,| in 14 days, |300 shares", "clause 12, 300 shares"),
        ("in 20|23| or |20|24", "in 2024"),
        ("$1,|000 or $2,|500", "$1,500"),
        ("$1|,000 or $2|,500", "$1,500"),
        ("£5| (five)|,000", "£5,000"),
        ("£5,| (five) |000", "£5,000"),
        ("5| or 6|.2%", "5.2%"),
        ("$12|,|000", "$12000"),
        ("Fee¹| on demand|²", "Fee¹ ²"),
    ],
)
def test_struck_words_keep_figures_apart(tmp_path, pieces, seen):
    before, *struck, after = pieces.split("|")
    assert in_both(tmp_path, [([before], struck, [after])]) == (seen, seen)


def test_struck_words_between_digits_are_remarked_on(tmp_path):
    file = word_file(tmp_path / "a.docx", paragraph(run("£5"), run(" (five)", STRUCK), run(",000")))
    assert (
        read_document(file) == markdown(tmp_path, "£5<s> (five)</s>,000") == ("£5,000", said("FIGURE STRUCK"))
    )


@pytest.mark.parametrize("seed", range(5))
def test_no_split_into_runs_changes_the_text_and_no_whole_figure_is_joined(tmp_path, seed):
    rng = random.Random(seed)

    def letters(alphabet, most):
        return "".join(rng.choices(alphabet, k=rng.randint(1, most)))

    def split(text):
        cuts = [0, *(at for at in range(1, len(text)) if rng.random() < 0.5), len(text)]
        return [text[start:end] for start, end in itertools.pairwise(cuts)]

    def inside_figures(text):
        figures = re.finditer(r"\d+(?:[.,]\d+)*", text)
        return {at for figure in figures for at in range(figure.start() + 1, figure.end())}

    def seen(before, struck, after):
        cuts_both = {len(before), len(before + struck)} <= inside_figures(before + struck + after)
        apart = " " in struck and len(before) in inside_figures(before + after) and not cuts_both
        return before + " " * (apart and after[0].isdigit()) + after

    cases = [
        ("a" + letters("123.,a", 3), letters("456.,  a(", 6), letters("789.,a", 3) + "z") for _ in range(400)
    ]
    expected = "\n\n".join(seen(*case) for case in cases)
    assert in_both(tmp_path, [[[each] for each in case] for case in cases]) == (expected, expected)
    assert in_both(tmp_path, [map(split, case) for case in cases]) == (expected, expected)


@pytest.mark.parametrize(
    ("runs", "seen"),
    [
        ([run("x"), run("Q", RAISED), run("1", STRUCK + RAISED), run("2", RAISED)], "x^(Q2)"),
        ([run("1"), run("s", RAISED), run("2", STRUCK + RAISED), run("t", RAISED)], "1st"),
        ([run("Fee"), run("1", RAISED), run(" under clause 4.", STRUCK), run("2", RAISED)], "Fee¹ ²"),
        ([run("2024"), run(" or later", STRUCK), run("2", RAISED)], "2024²"),
        ([f"<w:oMath>{run('12')}{run(' or 4 ', STRUCK)}{run('30')}</w:oMath>"], "12 30"),
        ([f"<w:oMath>{run('12')}{run('4', STRUCK)}{run('30')}</w:oMath>"], "1230"),
    ],
)
def test_struck_text_in_a_script_or_an_equation(tmp_path, runs, seen):
    assert in_word(tmp_path, paragraph(*runs)) == seen
