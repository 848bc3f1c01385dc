"""Placeholders going in and coming out, with no detection."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from enbanc.domain.masks import Mask, Masking, Terms
from enbanc.domain.settings import Settings
from enbanc.domain.tokenizer import Tokenizer
from enbanc.gateway.masking.hiding import hide
from enbanc.gateway.masking.revealing import RevealedStream

FOUND = {"Acme": "Party", "Acme Ltd": "Party", "Jo O'Roe": "Person", "Ltd Jo": "Party", "$5": "Amount"}


@pytest.mark.parametrize(
    ("text", "terms", "expected"),
    [
        (
            "ACME owes Acme's agent $5, not $50",
            Terms(),
            "[PARTY 1] owes [Party 1]'s agent [Amount 1], not $50",
        ),
        ("Acme Ltd or Acme\nLtd or Acme", Terms(), "[Party 1] or [Party 1-2] or [Party 2]"),
        ("the acme of Acmes, AcmeCloud", Terms(), "the acme of Acmes, [Party 1]Cloud"),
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
    assert hide([text], FOUND, terms, ())[0] == [expected]


@given(
    st.lists(st.sampled_from([*FOUND, "ACME", " ", "\n", "[", "]", "[Party 1]", "Party 2", "-", "1", "x"]))
)
def test_revealing_gives_the_text_back(parts: list[str]) -> None:
    text = "".join(parts)
    [masked], masks = hide([text], FOUND, Terms(), [Mask("[Party 2]", "Acme")])
    assert Masking(masked, (), masks, Terms()).reveal(masked) == text


@pytest.mark.parametrize("stop", [(), ("] end", "zz")])
def test_a_stream_only_grows_wherever_commits_fall(tokenizer: Tokenizer, stop: tuple[str, ...]) -> None:
    masking = Masking("", (), (Mask("[Party 1]", "Énergie [SA]"), Mask("[Party 12]", "Roe")), Terms())
    tokens = tokenizer.encode("[[Party 1][Party 12] [Party 3] Party 12. Party 1,000 Party [Party 1")[1:]
    for step in range(1, len(tokens) + 1):
        stream = RevealedStream(tokenizer, tokenizer.encode("To"), Settings(seed=0, stop=stop), masking)
        said = "".join(stream.feed(tokens[at : at + step]).text for at in range(0, len(tokens), step))
        assert (said, stream.held) == (" [Énergie [SA]Roe [Party 3] Roe. Party 1,000 Party ", "[Énergie [SA]")
