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
        ("Müller", "M%FCller"),
        ("O'Brien", "O%92Brien"),
        ("Café Noir", "Caf%e9%a0Noir"),
        ("B&Q", "B%2526Q"),
        ("Müller", "M%25C3%25BCller"),
        ("Project Heron", "Project%2520Heron"),
        ("B&Q", "B&amp;amp;Q"),
        ("B&Q", r"B\u0026amp;Q"),
        ("Société", r"Soci\u00e9t\u00E9"),
        ("Société", r"Soci\\u00e9t\\u00e9"),
        ("Société", r"Soci\xe9t\xe9"),
        ("𠮷田屋", r"\ud842\udfb7\u7530\u5c4b"),
        ("Project Heron", r"Project\r\nHeron"),
    ],
)
def test_it_is_hidden_where_html_or_a_link_escapes_it(term: str, spelt: str) -> None:
    start, searched = "Rent &lt; 5%, &#" + "9" * 5000 + "; &nosuch; %FF%81 \\ud800" + " and so on" * 900, None
    for end in "", ". Then pay", f". Then pay {spelt}":
        text = f"{start}. Pay {spelt} now{end}"
        hidden = hide([text], {}, Terms((term,)), Source(), str.islower, [], Effort(), searched)
        assert hidden.texts[0].replace("];", "]") == text.replace(spelt, "[Name 1]")
        searched = hidden.searched


@pytest.mark.parametrize("term", ["elk &amp; owl", "elk%20%26%20owl", r"elk \u0026 owl"])
def test_a_term_with_escapes_hides_its_plain_words(term: str) -> None:
    start, searched = "And so on. " * 900, None
    for end in "", ", or elk & owl":
        text = f"{start}Pay elk & owl{end}"
        hidden = hide([text], {}, Terms((term,)), Source(), str.islower, [], Effort(), searched)
        assert hidden.texts == [text.replace("elk & owl", "[Name 1]")]
        searched = hidden.searched


def test_a_company_of_generic_words_is_hidden_without_its_legal_form() -> None:
    found = ShortForms(lambda _: True).added_to([("Legal & General Ltd", "Party")])
    hidden = hide(["Pay Legal and General now"], found, Terms(), Source(), lambda _: True)
    assert hidden.texts == ["Pay [Party 1] now"]


@pytest.mark.parametrize(
    ("term", "before", "spelt"),
    [
        ("Nestlé", "clients\\", "nestl%C3%A9"),
        ("Rowan & Tate", "C:\\", "rowan &amp; tate"),
        ("AB&C", "50%", "AB&amp;C"),
    ],
)
def test_what_only_looks_like_an_escape_takes_no_letter_from_a_term(
    term: str, before: str, spelt: str
) -> None:
    hidden = hide([f"See {before}{spelt} now"], {}, Terms((term,)), Source(), str.islower)
    assert hidden.texts[0].lower() == f"see {before}[name 1] now".lower()
