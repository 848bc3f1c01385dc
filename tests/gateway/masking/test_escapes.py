"""A hidden term stays hidden, whatever standard encoders its text has been through."""

import functools
import html
import itertools
import json
import quopri
import re
from collections.abc import Callable
from urllib.parse import quote, quote_plus

import pytest

from enbanc.domain.escapes import unescaped
from enbanc.domain.masks import Terms
from enbanc.masking.match.hiding import Source, hide

ENCODERS: dict[str, Callable[[str], str]] = {
    "json": json.dumps,
    "bytes": lambda text: repr(text.encode()),
    "ascii": ascii,
    "backslashreplace": lambda text: text.encode("ascii", "backslashreplace").decode(),
    "octal": lambda text: "".join(chr(each) if each < 128 else f"\\{each:o}" for each in text.encode()),
    "link": quote,
    "old form": lambda text: quote_plus(text, encoding="cp1252"),
    "html": lambda text: html.escape(text).encode("ascii", "xmlcharrefreplace").decode(),
    "mail": lambda text: quopri.encodestring(text.encode()).decode(),
    "old mail": lambda text: quopri.encodestring(text.encode("cp1252"), header=True).decode(),
}
TERMS = {"Nézquo": "zquo", "Tørvik & Rünz": "rvik", "Café Zyx": "zyx", "DEÜXWOLD": "xwold"}
"""Each with letters that no encoder changes."""


def sent(text: str, *terms: str) -> str:
    return hide([text], {}, Terms(terms), Source(), lambda _: False).texts[0]


@pytest.mark.parametrize("outermost", ENCODERS)
def test_no_encoders_one_within_another_uncover_a_term(outermost: str) -> None:
    for inner in (), *itertools.product(ENCODERS), *itertools.product(ENCODERS, repeat=2):
        for term, letters in TERMS.items():
            text = f"D:\\deals\\{term.lower()}\\terms.pdf?for={term}"
            text = functools.reduce(lambda text, name: ENCODERS[name](text), [*inner, outermost], text)
            assert letters not in re.sub(r"=\n", "", sent(text, term)).lower(), (inner, text)


@pytest.mark.parametrize(
    "spelt",
    [r"M\u{fc}ller", "M%u00FCller", r"M\U000000fcller", "M_x00FC_ller", r"M\374ller", "M=C3=\r\n=BCller"],
)
def test_rarer_escapes_are_read_too(spelt: str) -> None:
    assert sent(f"Pay {spelt} now", "Müller") == "Pay [Name 1] now"


def test_sixteen_layers_are_read_in_a_bounded_number_of_readings() -> None:
    deep = functools.reduce(lambda text, _: quote(text), range(16), "Müller")
    text = rf"{deep} &amp; =FC %FC \xfc \u00fc \n \\ a=" + "\nb"
    assert sent(text, "Müller").startswith("[Name 1] &amp;")
    assert len(unescaped(text)) <= 13
