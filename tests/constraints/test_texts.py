"""Patterns, choices and bad words; what comes before an answer; and the stored format."""

import itertools
import json
import random
import re

import numpy as np
import pytest

from enbanc.constraints.automaton import Edge, State, pack, unpack
from enbanc.constraints.guide import START, Guide, Speller
from enbanc.constraints.regular import Unsupported
from enbanc.domain.thought import Phase, Thinking, Thought
from tests.constraints.texts import BYTES, fits, fits_json, guide_for, members, samples

WORDS = [b" shall", b" sh", b"all", b" shallow", b"ow", b" Shall", b"ll ", b"marshall", b'": "', b"name"]
PIECES = [*(bytes([byte]) for byte in range(256)), b"", *WORDS]
SPELLER = Speller(PIECES, (256,), ())


def next_words(guide, *said):
    cursor = guide.after(START, np.array([PIECES.index(each) for each in said], np.int32))
    return {PIECES[token] for token in members(guide, cursor)}


@pytest.mark.parametrize(
    "pattern",
    [
        "a|ab",
        "(a|b)*abb",
        "a{2,3}b?",
        "[^a]+",
        r"\d\w?\s*",
        "(^a|b$)+",
        "(?!ab)[ab]{2}",
        "(?=.*b)a.+",
        "é|",
        "(a*)*b",
    ],
)
def test_a_pattern_allows_exactly_what_python_matches(pattern):
    guide = guide_for(regex=pattern)
    for text in map("".join, (x for size in range(5) for x in itertools.product("ab1 é", repeat=size))):
        assert fits(guide, text) == bool(re.fullmatch(pattern, text, re.ASCII)), text


def test_any_range_of_characters_is_spelt_exactly():
    choose, edges = random.Random(0), [0x7F, 0x7FF, 0xD7FF, 0xFFFF, 0x3FFFF, 0x10FFFE]
    for _ in range(40):
        low, high = sorted(choose.choice(edges) - choose.choice([-1, 0, 1, 63, 100]) for _ in range(2))
        pattern = f"^[\\U{low:08x}-\\U{high:08x}a]$"
        text, string = guide_for(regex=pattern), guide_for({"type": "string", "pattern": pattern})
        for code in {low - 1, low, high, high + 1, *edges, choose.randint(low, high)} - {
            *range(0xD800, 0xE000)
        }:
            wanted = code <= 0x10FFFF and bool(re.match(pattern, chr(code)))
            assert code > 0x10FFFF or fits(text, chr(code)) == fits_json(string, chr(code)) == wanted
            assert wanted or code > 0x10FFFF or not fits(string, json.dumps(chr(code)))


def test_a_bad_word_is_kept_out_however_it_is_split():
    guide = guide_for(bad_words=("shall", "and/or", "May"), speller=SPELLER)
    assert {b" shallow", b"marshall", b" sh"} <= next_words(guide)
    assert not {b" shall", b" Shall"} & next_words(guide)
    assert b"all" not in next_words(guide, b" sh")
    assert b"ll " not in next_words(guide, b" sh", b"a")
    assert b"l" not in next_words(guide, b" sh", b"a", b"l")
    assert all(fits(guide, text) for text in ["a shallow marshall", "it may", "sand/or", ""])
    assert not any(fits(guide, text) for text in ["SHALL", "x shall’", "_shall_", "in May.", "a and/or b"])


def test_bad_words_go_with_any_other_constraint():
    words = {"bad_words": ("no", "b")}
    assert set(samples(guide_for(choice=("yes", "no", "oh no", "not"), **words))) == {"yes", "not"}
    guide = guide_for(regex="[ab ]{1,3}", **words)
    assert [fits(guide, text) for text in ("ab", "bb", "b", "a b")] == [True, True, False, False]
    guide = guide_for({"properties": {"no": {"maxLength": 4}, "e": {"enum": ["no", "ok"]}}}, **words)
    assert fits_json(guide, {"no": "not", "e": "ok"})
    assert not any(fits_json(guide, each) for each in [{"no": "\nno"}, {"no": ["no"]}, {"e": "no"}])
    assert not fits(guide, r'{"no": "\u006eo"}')
    with pytest.raises(Unsupported, match="no text"):
        guide_for(choice=("no",), **words)


def test_forced_bytes_have_one_split_unless_a_token_reaches_beyond_them():
    guide = guide_for(regex='name": "[ab]|name": "c', speller=SPELLER)
    assert next_words(guide) == {b"name"}
    assert next_words(guide, b"name") == {b'": "'}
    assert next_words(guide_for(regex='name": ("a|1)', speller=SPELLER), b"name") == {b'"', b'": "'}
    assert next_words(guide_for(choice=("name", "nab"), speller=SPELLER)) == {b"n", b"name"}


def test_no_text_is_begun_that_needs_a_byte_with_no_token():
    alphabet = {"alphabet": bytes(range(256)).replace(b"z", b"")}
    assert set(samples(guide_for(choice=("jazz", "rock"), job=alphabet))) == {"rock"}


@pytest.mark.parametrize("opened", [False, True])
@pytest.mark.parametrize("asked", [{"regex": "[ <a>/]{3,6}"}, {"schema": {"type": "integer"}}])
def test_the_constraint_starts_where_a_thought_ends(opened, asked):
    marks = Thought("<a>", "</a>", opened)
    guide = guide_for(**asked, may_think=True, job={"thought": marks})
    answer, opening = "a a" if "regex" in asked else "12", "" if opened else "<a>"
    assert fits(guide, f"{opening}any <text> at all</a>\n\n{answer}")
    assert fits(guide, answer) != opened
    assert not fits(guide, f"{opening}x</a>y</a>{answer}")
    whole = [f"{opening}</a>{text}" for text in samples(guide_for(**asked))] + samples(guide)
    for text in (text for text in whole if fits(guide, text)):
        thinking, _ = Thinking(marks).after(text)
        assert thinking.phase is Phase.CLAUSE or not thinking.has_thought
        assert re.fullmatch(asked.get("regex", r"-?\d+"), thinking.held), text


def test_models_that_do_not_think_cannot_stray_into_a_thought():
    guide = guide_for(regex="[ <a>x]{1,5}", job={"thought": Thought("<a>", "</a>")})
    assert [fits(guide, text) for text in (" x", "<a", " <a>x", "<a></a>x")] == [True, True, False, False]


def test_counts_that_share_a_set_of_tokens_really_have_the_same():
    guide = guide_for({"type": "string", "minLength": 40, "maxLength": 90}, speller=SPELLER)
    cursor = guide.after(START, np.array([ord('"')], np.int32))
    for _ in range(91):
        assert members(guide, cursor) == members(Guide(guide.packed, SPELLER), cursor)
        cursor = guide.after(cursor, np.array([ord("a")], np.int32))
    assert len(guide._sets) < 50


def test_the_items_of_an_array_share_their_sets_of_tokens_unless_a_token_reaches_the_array():
    speller = Speller([*PIECES, b'"},', b'"}]'], (256,), ())
    item = {"type": "object", "properties": {key: {"type": "string", "maxLength": 2} for key in "ab"}}
    guide = guide_for({"type": "array", "minItems": 20, "maxItems": 20, "items": item}, speller=speller)
    cursor, text = START, json.dumps([{"a": "x", "b": "yz"}] * 20)
    for byte in text.encode():
        assert members(guide, cursor) == members(Guide(guide.packed, speller), cursor)
        cursor = guide.after(cursor, np.array([byte], np.int32))
    assert len(guide._sets) < 0.6 * len(text)


def test_the_stored_format_is_frozen():
    stored = bytes.fromhex(
        "010900000009000000789c63606060606440054c48340b0371e0fffffff5d83013d41c10b603620720b647a39131cc2d"
        "8c503d303eb29ba281580988758038168815a0fc44241a979a64249a110983ccfd0774308c0d64fe87d9c746c0ef00e1"
        "4823a0"
    )
    guide = Guide(stored, BYTES)
    assert [fits(guide, text) for text in ['["ab"]', '["abc"]', '["a", ""]', "[]"]] == [
        True,
        False,
        True,
        False,
    ]


@pytest.mark.parametrize(
    "state",
    [State([Edge(0, 9, 1)]), State([Edge(0, 9, -1)]), State([Edge(0, 9, 0, 7)]), State((), deepest=99)],
)
def test_an_automaton_that_would_lead_a_kernel_astray_is_refused(state):
    with pytest.raises(ValueError, match="damaged"):
        unpack(pack([state]))
