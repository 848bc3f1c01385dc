"""Prompts as people type and paste them, on every way in."""

import json
import subprocess
import sys
from typing import Any

import openai
import pytest
from hypothesis import given
from hypothesis import strategies as st

from enbanc.client import Client
from enbanc.domain.prompts import tidy
from enbanc.gateway.openai.messages import as_prompt
from enbanc.gateway.openai.shapes import Message, Part
from enbanc.lab.cluster import Cluster
from enbanc.models.standins import held_out_documents, standin_tokenizer
from tests.gateway.rig import Rig

CLEAN = "The Licensee shall"
ENDINGS = [" ", "   ", "\t", "\xa0", "\u200b", "\xad", " \u200e", "\ufeff\u2009\u2060", "\u200d"]


@pytest.mark.parametrize(
    ("untidy", "expected"),
    [
        ("One \r\n\r\nTwo\t\r\n", "One\n\nTwo\n"),
        ("4. Term\u2028  ", "4. Term\n"),
        ("in\xaddem\u200bni\x1ffy \u200b \xad", "indemnify "),
        ("E\u200b\u0301nergie, 97 ㎡\u200f", "Énergie, 97 ㎡"),
        ("  §\xa04\tمی\u200cشود 👩\u200d⚖️", "  §\xa04\tمی\u200cشود 👩\u200d⚖️"),
        ("a" + "\u0301\u0316" * 200_000, "a" + "\u0301\u0316" * 200_000),
        ("One\ufffc\nTwo\x9d\u206a\nThree \u3164\u2800", "One\nTwo\nThree "),
        ("1\ufe0f\u20e3 葛\U000e0100 a\ufe0f shall \U000e0041", "1\ufe0f\u20e3 葛\U000e0100 a shall "),
    ],
    ids=range(8),
)
def test_tidying_changes_nothing_that_a_reader_sees(untidy: str, expected: str) -> None:
    assert tidy(untidy) == expected


@given(st.text("ae \t\r\n\0\xa0\xad\u0301\u2000\u200b\u200d\u2028"))
def test_tidy_text_is_left_alone(text: str) -> None:
    assert tidy(tidy(text)) == tidy(text)


async def test_the_clause_starts_at_the_same_word_and_token_ids_stay(rig: Rig) -> None:
    precedent = "Pre\xadce\xaddent.  \r\n\r\n"
    session = await rig.user.create(precedent + "4. Term\r\n", clause_start=len(precedent))
    shown = await rig.user.get(f"/v1/sessions/{session}")
    assert (shown["prompt"], shown["clause_start"]) == ("Precedent.\n\n4. Term\n", 12)
    ids = rig.puppet.tokenizer.encode("Li\xadcensee shall ")
    assert (await rig.user.get(f"/v1/sessions/{await rig.user.create(ids)}"))["prompt_token_ids"] == ids


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_prompt_plus_text_reads_the_same_on_every_interface(shared_cluster: Cluster) -> None:
    manifest, settings = shared_cluster.manifest, {"seed": 3, "max_tokens": 8}
    client = Client(manifest.url, manifest.user_key)
    stock = openai.OpenAI(base_url=f"{manifest.url}/v1", api_key=manifest.user_key)
    prompts = [CLEAN, *(CLEAN + ending for ending in ENDINGS), "The Li\xadcensee shall"]
    lines = "".join(json.dumps({"prompt": prompt, **settings}) + "\n" for prompt in prompts)
    command = ["-m", "enbanc", "reference", "--dir", shared_cluster.directory, "--requests", "-"]
    printed = subprocess.check_output([sys.executable, *command], input=lines, text=True)
    clean, *_ = references = [json.loads(line) for line in printed.splitlines()]
    assert clean["text"].startswith(" ")
    for prompt, reference in zip(prompts, references, strict=True):
        started = client.start(prompt, **settings)
        streamed = "".join(getattr(event, "text", "") for event in client.stream(started.id))
        session = client.get(started.id)
        assert session.tokens == reference["tokens"] == clean["tokens"]
        assert session.prompt + session.text == CLEAN + clean["text"]
        completed = stock.completions.create(model="enbanc", prompt=prompt, **settings).choices[0].text
        assert session.text == streamed == completed == reference["text"]


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_a_typed_space_is_the_first_tokens_own(shared_cluster: Cluster) -> None:
    """Without the space, some of these go on with a comma, a full stop or 's."""
    manifest, tokenizer = shared_cluster.manifest, standin_tokenizer()
    client = Client(manifest.url, manifest.user_key)
    stock = openai.OpenAI(base_url=f"{manifest.url}/v1", api_key=manifest.user_key)
    words = "The Supplier shall indemnify the Licensee"
    choices = [{"seed": seed, "max_tokens": 6} for seed in range(12)]

    def written(prompt: str, **settings: Any) -> Any:
        started = client.start(prompt, **settings)
        streamed = "".join(getattr(event, "text", "") for event in client.stream(started.id))
        session = client.get(started.id)
        assert session.text == streamed
        return session

    lines = "".join(json.dumps({"prompt": f"{words} ", **settings}) + "\n" for settings in choices)
    command = ["-m", "enbanc", "reference", "--dir", shared_cluster.directory, "--requests", "-"]
    printed, redrawn = subprocess.check_output([sys.executable, *command], input=lines, text=True), []
    for settings, line in zip(choices, printed.splitlines(), strict=True):
        session, bare = written(f"{words} ", **settings), written(words, **settings)
        assert f"{words} {session.text}" == tokenizer.decode(session.prompt_token_ids + session.tokens)
        assert json.loads(line) == {"tokens": session.tokens, "text": session.text}
        completed = stock.completions.create(model="enbanc", prompt=f"{words} ", **settings)
        assert completed.choices[0].text == session.text
        assert (session.tokens == bare.tokens) == bare.text.startswith(" ")
        redrawn += [session.text] * (session.tokens != bare.tokens)
    assert len(redrawn) > 1
    assert all(text[0].isalpha() or text[0] == "(" for text in redrawn)
    precedent = " ".join(held_out_documents()[0].split()[:300])
    for settings in choices:  # Each opens otherwise, so none has a start in the firms' caches.
        session = written(f"{settings['seed']}. Lease. {precedent}\n\n{words} ", **settings)
        assert session.cached_tokens == 0


@pytest.mark.parametrize(
    ("asked", "replied", "expected"),
    [
        ("shall", "not", "shall not"),
        ("shall", " not", "shall not"),
        ("shall ", "not", "shall not"),
        ("pay.", "“Fees” means", "pay. “Fees” means"),
        ("shall", ", at once", "shall, at once"),
        ("a non-", "exclusive", "a non-exclusive"),
        ("株式", "会社", "株式会社"),
    ],
)
def test_a_stripped_reply_gets_its_space_back(asked: str, replied: str, expected: str) -> None:
    assert as_prompt([Message("user", asked), Message("assistant", replied)]) == expected


def test_text_parts_never_fuse() -> None:
    parts = [Part("text", text) for text in ("", "paid monthly", "The ", "", "Licensee")]
    assert as_prompt([Message("user", parts)]) == "paid monthly\n\nThe Licensee"
