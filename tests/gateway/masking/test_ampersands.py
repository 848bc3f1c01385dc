"""A name with an ampersand, where the text spells that out."""

import pytest

from enbanc.domain.masks import Terms
from enbanc.masking.match.hiding import Source, hide
from enbanc.masking.match.matching import Effort
from enbanc.masking.match.parties import ShortForms


@pytest.mark.parametrize(("term", "spelt"), [("Legal & General", "Legal and General"), ("B&Q", "B AND Q")])
def test_it_is_hidden_though_every_word_is_ordinary(term: str, spelt: str) -> None:
    for found, terms in ({term: "Name"}, Terms()), ({}, Terms((term,))):
        assert hide([f"Pay {spelt} now"], found, terms, Source(), lambda _: True).texts == [
            "Pay [Name 1] now"
        ]


@pytest.mark.parametrize(
    ("term", "spelt"),
    [
        ("Legal & General", "Legal &amp; General"),
        ("Legal &amp; General", "Legal &#38; General"),
        ("B&Q", "B%26Q"),
        ("O'Brien", "O&#x27;Brien"),
        ("Müller", "M&uuml;ller"),
        ("Müller", "M%C3%BCller"),
        ("Project Heron", "Project&nbsp;Heron"),
        ("Fish &amp", "Fish &amp;"),
    ],
)
def test_it_is_hidden_where_html_or_a_link_escapes_it(term: str, spelt: str) -> None:
    start, searched = "Rent &lt; 5%, &#" + "9" * 5000 + "; &nosuch; %FF%FF" + " and so on" * 900, None
    for end in "", ". Then pay", f". Then pay {spelt}":
        text = f"{start}. Pay {spelt} now{end}"
        hidden = hide([text], {}, Terms((term,)), Source(), str.islower, [], Effort(), searched)
        assert hidden.texts[0].replace("];", "]") == text.replace(spelt, "[Name 1]")
        searched = hidden.searched


def test_a_company_of_generic_words_is_hidden_without_its_legal_form() -> None:
    found = ShortForms(lambda _: True).added_to([("Legal & General Ltd", "Party")])
    hidden = hide(["Pay Legal and General now"], found, Terms(), Source(), lambda _: True)
    assert hidden.texts == ["Pay [Party 1] now"]
