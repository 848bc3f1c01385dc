"""Placeholders going in, with no detection."""

import re

import pytest
from hypothesis import given
from hypothesis import strategies as st

from enbanc.domain.masks import RULE, Mask, Masking, Terms
from enbanc.domain.request import RequestError
from enbanc.masking.match.hiding import Source, hide
from enbanc.masking.match.matching import Abandoned, Effort
from enbanc.masking.match.parties import ShortForms

FOUND = {"Acme": "Party", "Acme Ltd": "Party", "Jo O'Roe": "Person", "Ltd Jo": "Party", "$5": "Amount"}
FOUND["Zed Inc."] = "Party"
WORDS = frozenset(("acme", "cook", "grant", "granted", "her", "on", "other", "one", "project", "street"))


def ordinary(word: str) -> bool:
    return word.lower() in WORDS


@pytest.mark.parametrize(
    ("text", "terms", "expected"),
    [
        (
            "Acme owes ACME's agent $5, not $50",
            Terms(),
            "[Party 1] owes [PARTY 1]'s agent [Amount 1], not $50",
        ),
        ("Acme Ltd or Acme\nLtd or Acme", Terms(), "[Party 1] or [Party 1-2] or [Party 1-3]"),
        ("the acme of Acmes, AcmeCloud", Terms(), "the acme of [Party 1]s, [Party 1]Cloud"),
        ("Jo O’Roe, but Acme Ltd Jo O'Roe", Terms(), "[Person 1], but [Party 1]"),
        ("[Party 1], Party 2 and Acme", Terms(), "[Party 1], Party 2 and [Party 3]"),
        ("Acme pays $5", Terms(release=("ACME",)), "Acme pays [Amount 1]"),
        (
            "heron, (a+b) 株式会社とは",
            Terms(("Heron", "(a+b)", "会社")),
            "[Name 1], [Name 2] 株式[Name 3]とは",
        ),
    ],
)
def test_every_spelling_is_hidden_and_nothing_else(text: str, terms: Terms, expected: str) -> None:
    assert hide([text], FOUND, terms, Source(), ordinary).texts == [expected]


@pytest.mark.parametrize(
    ("term", "text", "expected"),
    [
        (
            "kqv",
            "kqvⁱⁱ, ᵃkqv, kqvsᵢ, kqvproject",
            "[Name 1]ⁱⁱ, ᵃ[Name 1], [Name 1]sᵢ, [Name 1]project",
        ),
        ("kqv", "kqvptyltd, kqvcoltd", "[Name 1]ptyltd, [Name 1]coltd"),
        ("kqv", "kqvptylimited, kqvgmbhcokg", "[Name 1]ptylimited, [Name 1]gmbhcokg"),
        ("RIN", "rinse, rinab", "rinse, [Name 1]ab"),
        ("BP", "bpag, bpaps, bpse", "[Name 1]ag, [Name 1]aps, [Name 1]se"),
        ("ING", "ingnv, ingbv, ingcokg", "[Name 1]nv, [Name 1]bv, [Name 1]cokg"),
        ("SN", "snag, snaps", "snag, snaps"),
        ("SAP", "sapse, mysapbid, sapling", "[Name 1]se, my[Name 1]bid, sapling"),
        ("kqv", "kqvco, kqvltd, kqvgmbh", "[Name 1]co, [Name 1]ltd, [Name 1]gmbh"),
        ("AXA", "AXA, taxable", "[Name 1], taxable"),
        ("TUI", "TUI, gratuity", "[Name 1], gratuity"),
        ("Grant", "Grantᵉᵈ granted", "[Name 1]ᵉᵈ granted"),
        ("bp", "bpproject, subpoena, bpⁱ", "[Name 1]project, subpoena, [Name 1]ⁱ"),
        ("one", "onestreet, exonerate", "[Name 1]street, exonerate"),
        ("Mme Roe", "Mᵐᵉ Roe", "[Name 1]"),
        ("Goetz", "götz, go\u0308tz, gotz", "[Name 1], [Name 1-2], gotz"),
        ("Baer", "Bär at the bar", "[Name 1] at the bar"),
        ("Goetz Müller", "Götz Mueller", "[Name 1]"),
        ("Haakon", "Håkon", "[Name 1]"),
    ],
)
def test_short_terms_marks_and_umlauts(term: str, text: str, expected: str) -> None:
    assert hide([text], {}, Terms((term,)), Source(), ordinary).texts == [expected]


@pytest.mark.parametrize(
    ("found", "expected"),
    [
        ("Kest, Kest Oil Ltd, Kest Oil, Kest Oil Limited, KOL", "1, 1-2, 1-3, 1-4, 1"),
        ("Ida M. Roe, Ida Roe, Roe, Ida", "1, 1-2, 1-3, 1-4"),
        ("Ida Roe, Tom Roe, Roe, Tom", "1, 2, 3, 2-2"),
        ("Kest Oil Ltd, Kest Oil Inc, Kest Ltd, Kest Oil", "1, 2, 3, 4"),
        ("Kest Oil Europe Ltd, Kest Oil Ltd, Kest Oil", "1, 2, 2-2"),
    ],
)
def test_a_party_has_one_number_and_shares_it_with_no_other(found: str, expected: str) -> None:
    [masked] = hide([found], dict.fromkeys(found.split(", "), "Party"), Terms(), Source(), ordinary).texts
    assert re.sub(r"(?i)\[party |\]", "", masked) == expected


def test_a_short_name_takes_the_number_that_a_parent_gave_its_party() -> None:
    inherited = [Mask("[Party 1]", "Acme Ltd"), Mask("[Party 2]", "Kest Oil Ltd")]
    assert hide(["Ask Kest"], {"Kest": "Person"}, Terms(), Source(inherited), ordinary).texts == [
        "Ask [Party 2-2]"
    ]


def test_a_known_short_form_has_no_short_forms() -> None:
    remembered = ShortForms(ordinary).added_to([("Kest Widgets Ltd", "Party")])
    assert ShortForms(ordinary).added_to(remembered.items()) == remembered


@given(st.lists(st.sampled_from([*FOUND, "ACME", " ", "\n", "[", "]", "[Party 1]", "Party 2", *"-1x.X"])))
def test_revealing_gives_the_text_back(parts: list[str]) -> None:
    text = "".join(parts)
    [masked], masks, *_ = hide([text], FOUND, Terms(), Source([Mask("[Party 2]", "Acme")]), ordinary)
    assert Masking(masked, (), masks, Terms(), rule=RULE).reveal(masked) == text


@pytest.mark.parametrize(
    ("term", "text", "expected"),
    [
        ("He\xadron", "Heron", "#"),
        ("Zoe\u0308", "Zoë or Zoe or Zoe\u0308.", "# or # or #."),
        ("Project Heron", "project_heron.docx, ProjectHeron, Project%20Heron", "#.docx, #, #"),
        ("heron", "herons, Heron's, heronry, He-\nron, H E R O N", "#s, #'s, #ry, #, #"),
        ("Herons", "a heron", "a #"),
        ("Griffin", "Griﬃn, Ｇｒｉｆｆｉｎ, GRIFFIN™, Gr\u200dif\u200efin", "#, #, #™, #"),
        ("Heron", "Нerоn", "#"),
        ("Müller", "Mueller, Muller", "#, #"),
        ("Mueller", "Müller", "#"),
        ("Søren Weiß", "Soren Weiss", "#"),
        ("Roe & Sons", "Roe and Sons", "#"),
        ("bath & body", "bath_body.docx, bath-body.pdf, bathbody, Bath Body", "#.docx, #.pdf, #, #"),
        ("AT&T", "att.com, at the AT&T", "#.com, at the #"),
        ("O&N", "o_n.pdf on O&N", "#.pdf on #"),
        ("R&D", "the 3rd at Elm Rd, rd_plan", "the 3rd at Elm Rd, #_plan"),
        ("Tory", "tories, depositories", "#, depositories"),
        ("ruby", "rubies, Rubies_2.pdf", "#, #_2.pdf"),
        ("Ivy", "ivies, privies", "#, privies"),
        ("EUR 125,000", "EUR\xa0125\u202f000, EUR\n125.000¹", "#, #¹"),
        ("14 Harbour Street", "14\xa0Harbour\nStreet", "#"),
        ("Acme Inc.", "Acme Inc. or Acme, Inc", "# or #"),
        ("Acme Inc.", "For Acme Inc. Be fair to Acme Inc.", "For #. Be fair to #."),
        ("C++", "C++ but not C", "# but not C"),
        ("Grant", "granted to Grant", "granted to #"),
        ("Heron", "serve her on the other one", "serve her on the other one"),
    ],
)
def test_her_term_is_hidden_however_it_is_spelled(term: str, text: str, expected: str) -> None:
    [masked] = hide([text], {}, Terms((term,)), Source(), ordinary).texts
    assert re.sub(r"\[.*?\]", "#", masked) == expected


@pytest.mark.parametrize(
    "own",
    ["Party\xa01", "Party\n1", "[PARTY \r\n 1]", "Party  1", "Par\xadty\t1", "party 1", "Party 1\u200b2"],
)
@pytest.mark.parametrize("inherited", [[], [Mask("[Party 1]", "Acme")]])
def test_a_prompts_own_label_never_becomes_a_name(own: str, inherited: list[Mask]) -> None:
    """The models may write it back with a plain space."""
    [masked], masks, *_ = hide([f"{own} pays Acme"], FOUND, Terms(), Source(inherited), ordinary)
    assert Masking(masked, (), masks, Terms(), rule=RULE).reveal("Party 1, [Party 2]") == "Party 1, Acme"


@pytest.mark.parametrize(
    "own", ["[party_1]", "[Party1]", "[PARTY#01]", "Party 01", "[party-1_2]", "[party\n\n1]"]
)
@pytest.mark.parametrize("layout", ["{} pays Acme or ACME", "Acme or ACME pays {}"])
def test_a_prompts_own_blank_in_another_spelling_stays_a_blank(own: str, layout: str) -> None:
    [masked], masks, *_ = hide([text := layout.format(own)], FOUND, Terms(), Source(), ordinary)
    masking = Masking(masked, (), masks, Terms(), rule=RULE)
    assert masking.reveal(masked) == text


def test_a_found_name_is_hidden_without_its_ampersand_unless_it_is_short() -> None:
    found = {"Roe & Sons": "Party", "P&L": "Party"}
    assert hide(["roe_sons.pdf, PL"], found, Terms(), Source(), ordinary).texts == ["[Party 1].pdf, PL"]


def test_a_found_name_needs_its_capital_only_if_it_is_an_ordinary_word() -> None:
    text, found = "quillon may cook for Cook in cook_notes.txt", {"Quillon": "Party", "Cook": "Person"}
    expected = "[Party 1] may cook for [Person 1] in [Person 1-2]_notes.txt"
    assert hide([text], found, Terms(), Source(), ordinary).texts == [expected]


@pytest.mark.parametrize(
    ("terms", "expected"),
    [
        (Terms(release=("Ida Marlowe",)), "Ida [Person 1] and [Person 1-2]"),
        (Terms(release=("Ida Marlowe", "Marlowe")), "Ida Marlowe and [Person 1]"),
        (Terms(release=("Marlowe",)), "[Person 1] and [Person 2]"),
        (Terms(hide=("Ida",), release=("Ida Marlowe", "Marlowe")), "[Person 1] Marlowe and [Person 2]"),
    ],
)
def test_a_release_frees_the_whole_name_and_no_other(terms: Terms, expected: str) -> None:
    found = dict.fromkeys(("Ida Marlowe", "Ida", "Marlowe", "Tom Marlowe"), "Person")
    assert hide(["Ida Marlowe and Tom Marlowe"], found, terms, Source(), ordinary).texts == [expected]


@pytest.mark.parametrize(
    ("text", "released", "expected"),
    [
        ("Kest Oil Ltd pays. Give Kest Oil Ltd", "Give Kest Oil Ltd", "[Party 1] pays. Give [Party 1]"),
        ("Give Kest Oil Ltd", "Give Kest Oil Ltd", "Give [Party 1]"),
        ("Kest pays Kest Oil Ltd", "Kest Oil Ltd", "[Party 1] pays [Party 1] Oil Ltd"),
        ("at 1 Kest Road", "1 Kest Road", "at 1 [Party 1] Road"),
        ("$5 or $5,000", "$5,000", "[Amount 1] or $5,000"),
    ],
)
def test_a_release_uncovers_no_other_name_inside_it(text: str, released: str, expected: str) -> None:
    found = {"Give Kest Oil Ltd": "Party", "1 Kest Road": "Address", "$5": "Amount", "$5,000": "Amount"}
    found |= ShortForms(ordinary).added_to([("Kest Oil Ltd", "Party")])
    assert hide([text], found, Terms(release=(released,)), Source(), ordinary).texts == [expected]


def test_only_the_rest_of_a_term_that_starts_in_published_text_is_hidden() -> None:
    hidden = hide(
        ["Roe, Project\nHeron", "Jo"], {}, Terms(("Project Heron", "Roe", "Jo")), Source(), ordinary, [13]
    )
    assert (hidden.texts, hidden.matched) == (["Roe, Project\n[Name 1]", "[Name 2]"], {"Project Heron", "Jo"})


def test_overlapping_terms_are_refused_after_bounded_work_and_abandoned_work_stops() -> None:
    class Counted(Effort):
        spent, leaves_at = 0, None

        def spend(self, matches: int) -> None:
            self.spent += matches
            self.abandoned = self.spent == self.leaves_at
            super().spend(matches)

    terms, patient, gone = Terms(tuple("-" * length for length in range(1, 201))), Counted(), Counted()
    gone.leaves_at = 1000
    for effort, error in (patient, RequestError), (gone, Abandoned):
        with pytest.raises(error):
            hide(["-" * 100_000], {}, terms, Source(), ordinary, effort=effort)
    assert (patient.spent, gone.spent) == (200_001, 1000)


def test_no_placeholder_stands_for_more_than_a_thousand_characters() -> None:
    """The models may repeat one thousands of times."""
    text = "q" + "-" * 64_000 + "z pays"
    hidden = hide([text], {}, Terms(("qz",)), Source(), ordinary)
    assert max(len(mask.text) for mask in hidden.masks) <= 1000
    assert re.fullmatch(r"(\[Name [\d-]+\])+ pays", hidden.texts[0])
    assert Masking("", (), hidden.masks, Terms(), rule=RULE).reveal(hidden.texts[0]) == text
