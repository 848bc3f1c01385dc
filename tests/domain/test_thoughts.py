"""A thought is told from the clause in the same way, however its tokens come."""

import tempfile
from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st

from enbanc.domain.request import RequestError, SessionRequest, resolve
from enbanc.domain.roster import Member, Roster
from enbanc.domain.settings import Settings
from enbanc.domain.text import TextStream, ThoughtStream
from enbanc.domain.thought import Thought
from enbanc.domain.turn import Turn
from tests.gateway.chats import MAY_THINK, THINKS, chat_tokenizer, thinker
from tests.models.tiny import TEMPLATE, THINKING

with tempfile.TemporaryDirectory() as _folder:
    TOKENIZER = thinker(Path(_folder))
MAY, OPENED = Thought("<think>", "</think>"), Thought("<think>", "</think>", opened=True)
LONG = "The Tenant shall pay the rent on the first day of each month, in advance."
ASK = Turn("user", "Draft")


def read(tokens, thought, cuts=(), **more):
    """The thought, the clause, and the tokens that each had taken when it ended."""
    settings = Settings(seed=0, thought=thought, **more)
    clause, apart = TextStream(TOKENIZER, [5], settings), ThoughtStream(TextStream(TOKENIZER, [5], settings))
    parts = [tokens[start:end] for start, end in zip([0, *cuts], [*cuts, len(tokens)], strict=True)]
    text = "".join(clause.feed(part).text for part in parts) + clause.held
    return "".join(map(apart.feed, parts)) + apart.held, text, apart.count, clause.count


@pytest.mark.parametrize(
    ("marks", "output", "more", "thought", "clause"),
    [
        (OPENED, "Rent?\n\nYes.\n</think>\n\nPay.\n\nMore", {"stop": ("\n\n",)}, "Rent?\n\nYes.", "Pay."),
        (MAY, "\n<think>\nRent? é\n</think>\nPay é", {}, "Rent? é", "Pay é"),
        (OPENED, "<think>Again</think>Pay", {}, "Again", "Pay"),
        (MAY, "<think>\n\n</think>\n\nPay", {}, "", "Pay"),
        (MAY, "</think>Pay", {}, "", "Pay"),
        (OPENED, f"{LONG}\n\n</think>{LONG}\n\nNext", {"stop_at_clause_end": True}, LONG, LONG),
        (OPENED, "Rent? Yes", {"max_tokens": 1}, "R", ""),
        (OPENED, "Never closed", {}, "Never closed", ""),
        (MAY, "\n <b>Pay <think> it", {}, "", "\n <b>Pay <think> it"),
        (MAY, " \nPay", {"stop": ("\n",)}, "", " "),
        (MAY, " \n", {"stop": ("\n",)}, "", " "),
    ],
)
def test_the_thought_and_the_clause_are_apart(marks, output, more, thought, clause):
    assert read(TOKENIZER.encode(output), marks, **more)[:2] == (thought, clause)


PIECES = ["<think>", "</think>", "<", "/", "think", ">", "\n", " ", "a", "é", "Pay."]


@given(st.lists(st.sampled_from(PIECES), max_size=24), st.sampled_from([MAY, OPENED]), st.data())
def test_they_do_not_depend_on_how_the_tokens_come(pieces, marks, data):
    tokens = [token for piece in pieces for token in TOKENIZER.encode(piece)]
    cuts = sorted(data.draw(st.lists(st.integers(0, len(tokens)), max_size=5)))
    stop = data.draw(st.sampled_from([(), ("\n",), ("a ", "<")]))
    found = read(tokens, marks, cuts, stop=stop)
    assert found == read(tokens, marks, range(len(tokens)), stop=stop) == read(tokens, marks, stop=stop)
    text, thought = "".join(pieces), ""
    if marks.opened or text.lstrip().startswith(("<think>", "</think>")):
        thought, _, text = text.lstrip().removeprefix("<think>").partition("</think>")
        text = text.lstrip()
    assert found[0] == thought.strip()
    assert found[1] == text if not stop else text.startswith(found[1])


def resolved(tokenizer, *messages, **more):
    roster = Roster((Member("a", 1, "m"),), tokenizer.vocabulary, 4096)
    request = SessionRequest(messages=messages or (ASK,), **more)
    prompt, settings = resolve(request, roster, tokenizer.encode, chat=tokenizer)
    return tokenizer.decode(prompt), settings


@pytest.mark.parametrize(
    ("template", "begun", "more", "thought", "has_room"),
    [
        (THINKS, None, {}, OPENED, True),
        (THINKS, None, {"chat_template_kwargs": {"enable_thinking": False}}, None, False),
        (THINKS, None, {"rule": 1}, None, False),
        (THINKS, "The Tenant", {}, None, False),
        (THINKS, "<think>Rent", {}, OPENED, True),
        (MAY_THINK, None, {}, MAY, True),
        (MAY_THINK, "", {}, MAY, True),
        (TEMPLATE, None, {}, MAY, False),
        (
            THINKS.replace("think>", "seed:think>"),
            None,
            {},
            Thought("<seed:think>", "</seed:think>", True),
            True,
        ),
    ],
)
def test_the_prompt_says_whether_a_thought_comes(tmp_path, template, begun, more, thought, has_room):
    messages = [ASK] if begun is None else [ASK, Turn("assistant", begun)]
    _, settings = resolved(thinker(tmp_path, template), *messages, **more)
    assert (settings.thought, settings.max_tokens > 512) == (thought, has_room)


def test_her_words_are_not_continued_inside_a_thought(tmp_path):
    template = TEMPLATE.replace(
        "{{ message.content", "{{ '<think>' if message.role == 'assistant' }}{{ message.content"
    )
    prompt, settings = resolved(thinker(tmp_path, template), ASK, Turn("assistant", "The Tenant"))
    assert (prompt.endswith("<think></think>\n\nThe Tenant"), settings.thought) == (True, None)


CHANNELS = TEMPLATE.replace(
    "{{ message.content", "{{ '<channel>final' if message.role == 'assistant' }}{{ message.content"
)


@pytest.mark.parametrize(
    ("template", "tokens", "reason"),
    [
        (CHANNELS, {"special": ["<channel>"]}, "would have to write '<channel>final' before their answer"),
        (CHANNELS, {"plain": ["<channel>"]}, "would have to write '<channel>final' before their answer"),
        (THINKING, {"special": ["<think>", "</think>"]}, "with </think>, a control token"),
        ("{{ 'Muse first. ' if enable_thinking is not false }}" + TEMPLATE, {}, "with no marks"),
    ],
)
def test_models_that_could_not_answer_rightly_are_refused(tmp_path, template, tokens, reason):
    tokenizer = chat_tokenizer(tmp_path, template, **tokens)
    with pytest.raises(ValueError, match=reason):
        tokenizer.require_servable()
    with pytest.raises(RequestError, match=reason):  # on a roster that had it already
        resolved(tokenizer)
    assert resolved(tokenizer, rule=1)[1].thought is None


def test_a_template_that_opens_the_answers_channel_is_served(tmp_path):
    template = CHANNELS.replace("<role>assistant\n", "<role>assistant\n<channel>final")
    tokenizer = chat_tokenizer(tmp_path, template, special=["<channel>"])
    tokenizer.require_servable()
    assert resolved(tokenizer)[0].endswith("assistant\nfinal")
