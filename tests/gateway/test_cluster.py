"""The faults that similar servers have had with text, stops, caps and seeds, on a real cluster."""

import asyncio
import json
from collections.abc import AsyncIterator

import aiohttp
import pytest

from enbanc.domain.tokenizer import Tokenizer
from enbanc.lab.cluster import Cluster
from tests.gateway.rig import Client, joined

PROMPT = "Subject to the terms of this Agreement, the Licensee"


@pytest.fixture
async def user(shared_cluster: Cluster) -> AsyncIterator[Client]:
    async with aiohttp.ClientSession() as http:
        yield Client(http, shared_cluster.url, shared_cluster.manifest.user_key)


async def write(user: Client, prompt: str = PROMPT, **settings: object) -> dict:
    """A finished session, whose stream must have said the same."""
    session = await user.create(prompt, **{"seed": 7, "max_tokens": 60, "ignore_eos": True, **settings})
    async with user.stream(session) as stream:
        streamed = joined(await stream.rest())
    shown = await user.get(f"/v1/sessions/{session}")
    assert streamed == (shown["tokens"], shown["text"])
    return shown


@pytest.mark.parametrize("prompt", [PROMPT, f"{PROMPT} ", "§ 4.2 “Énergie” 株式会社 🙂 🧬🧬 🧬🧬 " * 4])
async def test_prompt_and_output_read_as_one_sequence(
    user: Client, tokenizer: Tokenizer, prompt: str
) -> None:
    session = await write(user, prompt, temperature=1.2)
    assert prompt + session["text"] == tokenizer.decode(session["prompt_token_ids"] + session["tokens"])


async def test_an_accepted_block_never_overshoots_the_cap(user: Client) -> None:
    whole, *capped = await asyncio.gather(*(write(user, max_tokens=cap) for cap in (60, *range(1, 14))))
    for cap, session in enumerate(capped, 1):
        assert (session["tokens"], session["finish_reason"]) == (whole["tokens"][:cap], "length")


async def test_the_earliest_stop_wins_and_nothing_is_committed_past_it(
    user: Client, tokenizer: Tokenizer
) -> None:
    whole = await write(user)
    early, late = whole["text"][40:52], whole["text"][90:110]
    stopped = await write(user, stop=[late, early])
    assert (stopped["text"], stopped["finish_reason"]) == (whole["text"].partition(early)[0], "stop")
    assert stopped["tokens"] == whole["tokens"][: stopped["count"]]
    assert early not in tokenizer.decode(tokenizer.encode(PROMPT) + stopped["tokens"][:-1])[len(PROMPT) :]
    at_the_cap = await write(user, stop=early, max_tokens=stopped["count"])
    assert (at_the_cap["text"], at_the_cap["finish_reason"]) == (stopped["text"], "stop")


async def test_an_automatic_seed_replays_after_a_trip_through_floats(user: Client) -> None:
    first, other = await write(user, seed=None, temperature=1), await write(user, seed=None, temperature=1)
    seed = int(json.loads(json.dumps(first["seed"]), parse_int=float))
    assert (await write(user, seed=seed, temperature=1))["tokens"] == first["tokens"] != other["tokens"]


async def test_the_longest_prompt_is_written_on(user: Client) -> None:
    session = await write(user, "the " * 127_998 + "the", max_tokens=5)
    assert (session["prompt_tokens"], session["count"]) == (128_000, 5)
