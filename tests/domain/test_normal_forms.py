import unicodedata

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from enbanc.domain import search
from enbanc.domain.normal_forms import composed, decomposed
from enbanc.domain.prompts import tidy
from enbanc.domain.search import fold
from enbanc.models.standins import standin_tokenizer

AWKWARD = st.text(
    "aK \n\u212a\u037e\u1fef\ufe0f\u20e3\u2028\xa0\u200d\xad\u0301\u0316\uff9e\ufb01", max_size=40
)


@settings(max_examples=2000)
@given(AWKWARD)
@example("\u212a\ufe0f")
def test_tidy_text_is_left_unchanged(text):
    assert tidy(tidy(text)) == tidy(text)


@given(AWKWARD | st.text(max_size=40))
def test_ordinary_text_gets_unicodes_own_forms(text):
    assert composed(text) == unicodedata.normalize("NFC", text)
    assert decomposed(text) == unicodedata.normalize("NFKD", text)


@pytest.mark.parametrize("work", [tidy, fold, standin_tokenizer().encode_whole])
@pytest.mark.parametrize("run", ["\u0301\u0316", "\u0301 \u0316 ", "\u0301\uff9e", "\u0f73\u0f71"])
def test_no_long_run_of_accents_is_sorted(work, run, monkeypatch):
    """Sorting one takes quadratic time, during which the interpreter is held."""
    normalize, longest = unicodedata.normalize, [0]

    def watched(form, text):
        length = 0
        for character in normalize(form, text):
            length = length + 1 if unicodedata.combining(character) else 0
            longest[0] = max(longest[0], length)
        return normalize(form, text)

    monkeypatch.setattr(unicodedata, "normalize", watched)
    work("\u2581a" + run * 1000)
    assert longest[0] < 200


def test_folding_only_what_is_not_ascii_changes_nothing() -> None:
    text = "A".join(map(chr, range(0x20000)))
    assert search.fold(text) == search._fold(text)
