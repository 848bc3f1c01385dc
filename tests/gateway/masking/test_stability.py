"""A contract is masked once, and later words leave it as the firms have read it. No model is used."""

import random
import re

import pytest

from enbanc.domain.masks import RULE, Masking, Terms
from enbanc.gateway.masking.cache import Cache
from enbanc.masking.detect.passages import passages
from enbanc.masking.match.hiding import Hidden, Source, hide
from enbanc.masking.match.parties import ShortForms
from enbanc.masking.match.placeholders import kind_of
from enbanc.masking.match.places import Places
from enbanc.masking.match.searching import Searched

NAMES = [
    *(
        "Kest",
        "KEST",
        "Kest Oil",
        "Kest Oil Ltd",
        "Kest Oil Ltd.",
        "KEST OIL LIMITED",
        "Kest Oil Inc.",
        "KOL",
    ),
    *("Ida Roe", "Tom Roe", "Roe", "ROE", "Ida", "Grace Cook", "Cook", "Müller & Co", "Mueller"),
]
OTHERS = [
    *("pays", "the", "cook", "cook_notes.txt", "Oil", "days", "Principal", "kest-oil", ".", "\n\n", "The"),
    *("Party 1", "[Party 1]", "[Person 1-2]", "party\xa02", "PERSON 1", "Name 1", "-" * 300),
]
Found = list[tuple[str, str]]


def ordinary(word: str) -> bool:
    return word.lower() in ("oil", "cook", "grace", "the")


def written(rng: random.Random, words: int) -> tuple[str, Found]:
    """With what a detector finds that misses many names and cannot tell their kinds."""
    chosen = [rng.choice(rng.choice((NAMES, OTHERS))) for _ in range(words)]
    found = [
        (each, rng.choice(("Party", "Person"))) for each in chosen if each in NAMES and rng.random() < 0.6
    ]
    return "".join(
        each + rng.choice(("", ". ", " ", " ", " and ")) for each in chosen
    ) + " so be it.\n\n", found


def masked(text: str, found: Found, source: Hidden | None = None, earlier: Searched | None = None) -> Hidden:
    forms, masks = ShortForms(ordinary), source.masks if source else ()
    inherited = forms.added_to((), [(mask.text, kind_of(mask.placeholder)) for mask in masks])
    before = Source(masks, inherited, source.texts if source else ())
    hidden = hide([text], forms.added_to(found), Terms(), before, ordinary, earlier=earlier)
    assert Masking("", (), hidden.masks, Terms(), rule=RULE).reveal(hidden.texts[0]) == text
    return hidden


def opening(hidden: Hidden) -> tuple[str, str]:
    """Its first paragraph, and the same with its own labels and with all names alike."""
    text = hidden.texts[0].partition(" so be it.")[0]
    labels = tuple(mask for mask in hidden.masks if kind_of(mask.placeholder) == "Name")
    return text, re.sub(r"\[\w+ [\d-]+\]", "#", Masking("", (), labels, Terms(), rule=RULE).reveal(text))


def test_later_words_change_earlier_ones_only_by_hiding_more() -> None:
    unchanged = 0
    for rng in map(random.Random, range(1000)):
        (contract, found), (more, also) = written(rng, rng.randrange(1, 16)), written(rng, 4)
        alone, left = opening(masked(contract, found))
        longer, still_left = opening(masked(contract + more, found + also))
        unchanged += longer == alone
        if longer != alone:
            clear, still_clear = (re.sub("[#.]", "", each) for each in (left, still_left))
            remaining = iter(clear)
            assert all(each in remaining for each in still_clear), (contract, more)
            assert clear != still_clear or left.count("#") > still_left.count("#"), (contract, more)
    assert unchanged > 500


def test_a_draft_that_is_masked_like_another_sends_the_same_contract() -> None:
    for rng in map(random.Random, range(300)):
        (contract, found), (more, also) = written(rng, 15), written(rng, 4)
        first = masked(contract + more, found + also)
        assert opening(masked(contract + "Go on.", found, first)) == opening(first), contract


def test_a_sources_spelling_still_hides_more_in_new_words() -> None:
    first = masked("Cook, cook_notes, cook. ", [("Cook", "Person")])
    [text] = masked("Cook, cook_notes, cook. Ask cook", [], first).texts
    assert text == "[Person 1], [Person 1-2]_notes, cook. Ask [Person 1-2]"


def test_what_was_searched_earlier_changes_nothing() -> None:
    for rng in map(random.Random, range(20)):
        (text, found), earlier = written(rng, 500), None
        for _ in range(5):
            at, (words, also) = rng.randrange(len(text)), written(rng, 2)
            text, found = text[:at] + words[: rng.randrange(20)] + text[at + rng.randrange(9) :], found + also
            hidden = masked(text, found, earlier=earlier)
            assert hidden == masked(text, found)
            earlier = hidden.searched


@pytest.mark.parametrize("gap", [300, 4000, 9000])
def test_a_name_is_hidden_however_far_before_the_new_words_it_starts(gap: int) -> None:
    text, found = "Ida pays. " * 600 + "Ke" + "-" * gap, [("Kest", "Party"), ("Ida", "Person")]
    [hidden] = masked(text + "st", found, earlier=masked(text, found).searched).texts
    assert hidden.startswith("[Person 1] pays. " * 600 + "[Party 1]")


def test_a_contract_is_not_matched_again() -> None:
    contract, asked = "Kest pays mykest. " * 5000, list[str]()

    def again(text: str, earlier: Searched | None) -> Searched:
        asked.clear()
        return hide([text], {"Kest": "Party"}, Terms(), Source(), asked.append, earlier=earlier).searched

    earlier = again(contract + "Add a cap.", None)
    assert len(asked) > 5000
    again(contract + "Let Kest end it.", earlier)
    assert len(asked) < 50


def test_the_index_finds_what_reading_does() -> None:
    rng = random.Random(0)
    text = "".join(rng.choices("abcdefghijklmno株😀", k=60_000))
    places = Places(text)
    for at in (*rng.sample(range(len(text)), 200), 0, len(text) - 3):
        needle = text[at : at + rng.randrange(3, 40)]
        assert list(places.of(needle, 0)) == [each.start() for each in re.finditer(f"(?={needle})", text)]


@pytest.mark.parametrize("joint", [".\n\n", ".\n", ". ", " "])
def test_an_edit_leaves_the_other_passages_as_they_were(joint: str) -> None:
    rng = random.Random(0)
    words = ["".join(rng.choices("abcdefgh", k=rng.randrange(4, 9))) for _ in range(500)]
    text = joint.join(" ".join(rng.choices(words, k=20)) for _ in range(1000))
    before = {passage for _, passage in passages(text)}
    for at in range(0, len(text), 20_000):
        edited = text[:at] + "five more words go here " + text[at:]
        assert len({passage for _, passage in passages(edited)} - before) <= 4


def test_the_cache_is_bounded_and_keeps_users_apart() -> None:
    cache = Cache(30_000)
    for key in range(100):
        cache.put("ada", key, "hers", 9000)
        assert cache.get("ada", 0)
    assert [key for key in range(100) if cache.get("ada", key)] == [0, 98, 99]
    assert cache.get("grace", 99) is None
    cache.put("grace", 99, "another's", 1)
    cache.forget("ada")
    assert (cache.get("ada", 99), cache.get("grace", 99)) == (None, "another's")
