from itertools import pairwise

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from enbanc.domain.settings import Settings
from enbanc.domain.text import TextStream
from enbanc.models.standins import standin_tokenizer

TOKENIZER = standin_tokenizer()
EOS = TOKENIZER.vocabulary.eos
PROMPT = TOKENIZER.encode("The parties agree")
AWKWARD = "§ 4.2 “Énergie” 株式会社 🙂 𝔘"


def words(text):
    """The tokens of a space and then `text`."""
    return TOKENIZER.encode(text)[1:]


def spelled(data):
    return [3 + byte for byte in data]


def stream(prompt=PROMPT, **chosen):
    return TextStream(TOKENIZER, prompt, Settings(seed=0, **chosen))


@pytest.mark.parametrize("tokens", [words(AWKWARD), spelled(f" {AWKWARD}".encode())])
def test_characters_survive_a_cut_anywhere(tokens):
    for cut in range(len(tokens) + 1):
        text = stream()
        assert text.feed(tokens[:cut]).text + text.feed(tokens[cut:]).text == f" {AWKWARD}"
        assert text.held == ""


@pytest.mark.parametrize("prompt", ["", " ", "The parties", "The parties ", "1.\n"])
def test_prompt_plus_output_reads_as_the_whole_sequence(prompt):
    start, output = TOKENIZER.encode(prompt), words("shall pay")
    assert prompt + stream(start).feed(output).text == TOKENIZER.decode(start + output)


def test_the_output_finishes_a_character_that_a_prompt_of_tokens_began():
    smile = spelled("🙂".encode())
    assert stream(PROMPT + smile[:3]).feed(smile[3:]).text == "🙂"


def test_an_unfinished_character_is_held_to_the_end():
    text = stream(max_tokens=3)
    assert text.feed(spelled("a🙂".encode())) == (3, "a")
    assert (text.finish_reason, text.held) == ("length", "\ufffd\ufffd")


def test_a_stop_inside_a_block_ends_at_the_token_that_completes_it():
    text = stream(stop=("y the",))
    assert text.feed(words("to pay the fee")) == (3, " to pa")
    assert (text.finish_reason, text.count, text.held) == ("stop", 3, "")
    assert text.feed(words("more")) == (0, "")


@pytest.mark.parametrize("stops", [("ment", "gree"), ("gree", "ment")])
def test_the_earliest_match_wins_whatever_the_order(stops):
    assert stream(stop=stops).feed(words("this agreement")) == (2, " this a")


def test_the_length_cap_does_not_hide_a_stop_in_the_last_token():
    text = stream(stop=("pay",), max_tokens=2)
    assert text.feed(words("to pay the fee")) == (2, " to ")
    assert text.finish_reason == "stop"


def test_a_possible_start_of_a_stop_is_held_until_it_is_ruled_out():
    text = stream(stop=("pay the rent",))
    assert (text.feed(words("to pay the")).text, text.held) == (" to ", "pay the")
    assert (text.feed(words("fee")).text, text.held) == ("pay the fee", "")


def test_a_stop_does_not_match_in_the_prompt():
    assert stream(stop=("agree to",)).feed(words("to pay")) == (2, " to pay")


def test_a_block_is_cut_at_max_tokens():
    text = stream(max_tokens=3)
    text.feed(words("to pay"))
    assert text.feed(words("the full fee")) == (1, " the")
    assert (text.count, text.finish_reason) == (3, "length")


def test_eos_is_the_last_token_unless_ignored():
    tokens = [*words("to"), EOS, *words("pay")]
    heeding, ignoring = stream(max_tokens=2), stream(ignore_eos=True)
    assert (heeding.feed(tokens), heeding.finish_reason) == ((2, " to"), "stop")
    assert (ignoring.feed(tokens), ignoring.finish_reason) == ((3, " to pay"), None)


@settings(max_examples=500, deadline=None)
@given(
    tokens=st.lists(st.sampled_from([EOS, *words("a ab"), *spelled(b"ab \xed\xa0" + "é🙂".encode())])),
    stops=st.lists(st.text("abé ", min_size=1, max_size=4), max_size=3),
    max_tokens=st.integers(1, 30),
    ignore_eos=st.booleans(),
    cuts=st.lists(st.integers(0, 30)),
)
def test_any_feeding_equals_decoding_every_prefix_afresh(tokens, stops, max_tokens, ignore_eos, cuts):
    count, whole, reason = 0, "", None
    while reason is None and count < len(tokens):
        count += 1
        whole = TOKENIZER.decode(PROMPT + tokens[:count]).removeprefix("The parties agree")
        if matches := [whole.index(stop) for stop in stops if stop in whole]:
            whole, reason = whole[: min(matches)], "stop"
        elif tokens[count - 1] == EOS and not ignore_eos:
            reason = "stop"
        elif count == max_tokens:
            reason = "length"

    chosen = {"stop": tuple(stops), "max_tokens": max_tokens, "ignore_eos": ignore_eos}
    text, released = stream(**chosen), ""
    for start, end in pairwise(sorted([0, *cuts, len(tokens)])):
        released += text.feed(tokens[start:end]).text
        assert released == stream(**chosen).feed(tokens[:end]).text
    assert (text.count, released + text.held, text.finish_reason) == (count, whole, reason)


SENTENCE = "that the Licensee shall pay the fee within thirty days of each invoice"


@pytest.mark.parametrize(
    ("written", "kept"),
    [
        (f"{SENTENCE}.\n\n2. Term", f"{SENTENCE}."),
        (f"{SENTENCE} (the “Fee.”\n\nNext", f"{SENTENCE} (the “Fee.”"),
        (f"{SENTENCE[:50]}.\n\nThe prompt's words count", f"{SENTENCE[:50]}."),
        (f"so:\n\n1. Fees.\n\n{SENTENCE}:\n\n(a) {SENTENCE};\n\n(b) {SENTENCE}.\n{SENTENCE}.\n\nMore", -6),
        (f"{SENTENCE}.\n", None),
    ],
)
def test_a_clause_ends_at_a_blank_line_after_a_full_sentence(written, kept):
    tokens, expected = spelled(f" {written}".encode()), kept if isinstance(kept, str) else written[:kept]
    for size in (1, 2, 7, len(tokens)):
        text = stream(stop_at_clause_end=True)
        released = "".join(text.feed(tokens[at : at + size]).text for at in range(0, len(tokens), size))
        assert released + text.held == f" {expected}"
        assert text.finish_reason == (kept and "stop")
        assert text.count == (len(f" {expected}\n\n".encode()) if kept else len(tokens))
