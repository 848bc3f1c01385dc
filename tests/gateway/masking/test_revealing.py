"""Placeholders coming out."""

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from enbanc.domain.masks import RULE, Mask, Masking, Terms
from enbanc.domain.settings import Settings
from enbanc.domain.tokenizer import Tokenizer
from enbanc.gateway.masking.revealing import RevealedStream

REAL = {
    "[Party 1]": "Quarle",
    "[Party 2]": "Énergie [SA]",
    "[Party 10]": "Tenth",
    "[Person 1]": "Roe",
    "[Amount 1]": "$900",
}


def read(tokenizer: Tokenizer, text: str, rule: int, stop: tuple[str, ...] = (), *, eos: bool = False) -> str:
    """What is said after the prompt "The Principal", a bar, and what is held back until the end.

    Neither may depend on where commits fall.
    """
    masking = Masking("The Principal", (), tuple(Mask(*mask) for mask in REAL.items()), Terms(), rule=rule)
    tokens = tokenizer.encode(text)[1:] + [*tokenizer.vocabulary.ends][:eos]
    readings = set()
    for step in range(1, len(tokens) + 1):
        stream = RevealedStream(tokenizer, tokenizer.encode("To"), Settings(seed=0, stop=stop), masking)
        said = "".join(stream.feed(tokens[at : at + step]).text for at in range(0, len(tokens), step))
        readings.add((said, stream.held))
    [(said, held)] = readings
    return f"{said}|{held}"


@pytest.mark.parametrize("stop", [(), ("] end", "zz")])
@pytest.mark.parametrize(
    ("written", "shown", "under_rule_1"),
    [
        (
            "[[Party 2][Party 10] [Party 3] Party 10. Party",
            " [Énergie [SA]Tenth [Party 3] Tenth. |Party",
            None,
        ),
        ("a Party 1,000 or Party 1's [Party 1]s", " a Party 1,000 or Quarle's Quarles|", None),
        (
            "Pay Amount 1 per month to Party 1 and Person 1.",
            " Pay $900 per month to |Quarle and Roe.",
            " Pay $900 per month to Quarle and |Roe.",
        ),
        ("to [Party 1", " to |", " to |[Quarle"),
        ("to Party 1", " to |", " to |Quarle"),
        ("to [Party 10", " to |Tenth", " to |[Tenth"),
        ("to [Party 2", " to |Énergie [SA]", " to |[Énergie [SA]"),
        ("to [Person ", " to |", " to |[Person "),
        ("to [Per", " to |", " to |[Per"),
        ("to [insert", " to [insert|", None),
        ("of Amount 1", " of |", " of |$900"),
        ("on Principal Amount 1% a year", " on Principal Amount 1% a year|", " on Principal $900% a year|"),
        ("Amount 1 is due", " |Amount 1 is due", " $900 is due|"),
        ("the Amount 1 per cent", " the |Amount 1 per cent", " the $900 per cent|"),
        ("that Party 10 Business Days", " that |Party 10 Business Days", " that Tenth Business Days|"),
        ("a Third Party 1 or Party 1st", " a Third Party 1 or Party 1st|", " a Third Quarle or Quarlest|"),
    ],
)
def test_only_what_surely_stands_for_a_term_is_revealed(
    tokenizer: Tokenizer, written: str, shown: str, under_rule_1: str | None, stop: tuple[str, ...]
) -> None:
    assert read(tokenizer, written, RULE, stop) == read(tokenizer, written, 2, stop) == shown
    assert read(tokenizer, written, 1, stop) == (under_rule_1 or shown)


@pytest.mark.parametrize(
    "spelt",
    [
        "[PARTY 1]",
        "[party 1]",
        "[Party1]",
        "[party_1]",
        "[Party-01]",
        "[Party #1]",
        "[Party\xa01]",
        "PARTY 1",
    ],
)
def test_another_spelling_is_put_back_unless_the_session_is_older(tokenizer: Tokenizer, spelt: str) -> None:
    assert read(tokenizer, f"to {spelt}; it", RULE) == " to Quarle; it|"
    for rule in 1, 2:
        assert read(tokenizer, f"to {spelt}; it", rule) == f" to {spelt}; it|"


def test_a_name_in_capitals_keeps_its_own_placeholder_and_a_respelt_one_its_stop() -> None:
    masks = Mask("[PARTY 1]", "Z INC.", True), Mask("[Party 1]", "Z Inc.", True), Mask("[Party 1-2]", "Z")
    masking = Masking("To", (), masks, Terms(), rule=RULE)
    assert masking.reveal("[PARTY 1], [party 1]. [PARTY 1-2], [party_1_2]") == "Z INC., Z Inc. Z, Z"
    assert masking.reveal(". It", "to [party1]") == " It"


def test_only_what_may_begin_a_placeholder_is_held_back(tokenizer: Tokenizer) -> None:
    masking = Masking("The Principal", (), tuple(Mask(*mask) for mask in REAL.items()), Terms(), rule=RULE)
    stream = RevealedStream(tokenizer, tokenizer.encode("To"), Settings(seed=0), masking)
    said = stream.feed(tokenizer.encode("pay [Party 1] and [Party 10")[1:]).text
    assert (said, stream.held) == (" pay Quarle and ", "Tenth")


@pytest.mark.parametrize(
    ("shares", "shown"), [(True, " Z Inc. Z Inc.. Z Inc. "), (False, " Z Inc.. Z Inc... Z Inc.. ")]
)
def test_a_name_shares_its_stop_with_the_sentence_unless_it_was_stored_without(
    tokenizer: Tokenizer, shares: bool, shown: str
) -> None:
    masking = Masking("To", (), (Mask("[Party 1]", "Z Inc.", shares),), Terms(), rule=RULE)
    tokens = [tokenizer.pieces.index(bytes([each])) for each in b" [Party 1]. [Party 1].. Party 1. "]
    for cut in range(len(tokens)):
        stream = RevealedStream(tokenizer, tokenizer.encode("To"), Settings(seed=0), masking)
        assert stream.feed(tokens[:cut]).text + stream.feed(tokens[cut:]).text + stream.held == shown


def test_a_draft_that_ends_by_itself_ends_in_a_whole_number(tokenizer: Tokenizer) -> None:
    assert read(tokenizer, "to Party 1", RULE, eos=True) == " to |Quarle"
    assert read(tokenizer, "to [Party 1] or", RULE, ("]",)) == " to |Quarle"
    assert read(tokenizer, "to [Party 10] or", RULE, ("0",)) == " to |"


PIECES = [
    "Party",
    "PARTY",
    "Amount",
    "Person",
    "Principal",
    " 1",
    " 10",
    "1",
    "-2",
    "[",
    "]",
    " ",
    ".",
    ",",
    "%",
]
PIECES += ["A", "P", "E", "s", "x", " days", " per", " cent", " business", "Third ", "party", "[p", "_", "\n"]


@settings(max_examples=1500)
@given(st.lists(st.sampled_from(PIECES), min_size=1, max_size=9).map("".join), st.sampled_from([1, 2, 3]))
@example("the Party 1A shall", 2)
@example("Party 1 daysParty 2 x", 2)
@example("to Party 1A", 2)
@example("Party 1[party_1][PARTY\n10]", 3)
def test_a_session_has_one_text_wherever_its_commits_fall(
    tokenizer: Tokenizer, written: str, rule: int
) -> None:
    """It is the text that earlier releases gave on reading the whole session."""
    masking = Masking("The Principal", (), tuple(Mask(*mask) for mask in REAL.items()), Terms(), rule=rule)
    tail = masking.unfinished(text := f" {written}")
    head = text.removesuffix(tail)
    stored = masking.reveal(head, masking.prompt) + masking.reveal_end(
        tail, masking.prompt + head, cut_off=True
    )
    tokens, readings = [tokenizer.pieces.index(bytes([each])) for each in text.encode()], set()
    for cuts in (range(len(tokens)), *([0, cut] for cut in range(len(tokens)))):
        stream = RevealedStream(tokenizer, tokenizer.encode("To"), Settings(seed=0), masking)
        commits = (tokens[start:end] for start, end in zip(cuts, [*cuts[1:], None], strict=True))
        readings.add(("".join(stream.feed(commit).text for commit in commits), stream.held))
    [(said, held)] = readings
    assert said + held == stored


@pytest.mark.parametrize(
    ("written", "unknown"),
    [
        ("[Party 2-1] pays [Party 1], Party 2 and [Party 2-1]", ["[Party 2-1]"]),
        ("[party 4], [Party4], [Party B] or [Date 1]", ["[party 4]", "[Party4]", "[Party B]", "[Date 1]"]),
        ("Party One, party 1, PARTY_2 or [Party Two]", ["Party One", "party 1", "PARTY_2", "[Party Two]"]),
        ("Person No. 1 pays amount1 to party 4 and Party Six", ["Person No. 1", "amount1"]),
        ("each party one copy, a party 2 days, a third party one, the party\n1. Term", []),
        ("Person 2 pays Party 7", ["Person 2"]),
        ("a Third Party 3 has [insert date], and gives the Party 5 days", []),
    ],
)
def test_placeholders_that_stand_for_nothing_are_listed(
    tokenizer: Tokenizer, written: str, unknown: list[str]
) -> None:
    masks = tuple(Mask(*mask) for mask in REAL.items())
    masking = Masking("Her own Party 7 and [Party 1]", (), masks, Terms(), rule=RULE)
    stream = RevealedStream(tokenizer, tokenizer.encode("To"), Settings(seed=0), masking)
    text = "".join(stream.feed([token]).text for token in tokenizer.encode(written)[1:]) + stream.held
    assert stream.unknown_placeholders() == masking.unknown_placeholders(text) == unknown
