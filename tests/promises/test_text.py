"""Text, stop strings, caps and seeds, from the request to the screen."""

import json
from collections.abc import AsyncIterator

import pytest
import sentencepiece

from enbanc.lab.cluster import Cluster
from tests.promises.witness import Json, Transcript, Witness, request

FOREIGN = "§ 4.2 “Énergie” 株式会社 🙂 𝔘 "
BOS = 1


@pytest.fixture
async def user(shared_cluster: Cluster) -> AsyncIterator[Witness]:
    async with Witness(shared_cluster) as witness:
        yield witness


@pytest.fixture
def pieces(shared_cluster: Cluster) -> sentencepiece.SentencePieceProcessor:
    """The makers' own decoder, which shares nothing with the streams' text."""
    return sentencepiece.SentencePieceProcessor(model_file=str(shared_cluster.directory / "tokenizer"))


async def one(user: Witness, body: Json) -> Transcript:
    return (await user.write([body]))[0]


async def test_prompt_and_output_read_as_the_whole_token_sequence_does(
    user: Witness, pieces: sentencepiece.SentencePieceProcessor
) -> None:
    prompts = [
        "The Licensee",
        "The Licensee ",
        " ",
        "Clause 1.\n\n",
        "  indented",
        "<s></s><unk>",
        FOREIGN * 9,
    ]
    bodies = [request(seed, prompt=prompt, temperature=1.3) for prompt in prompts for seed in range(3)]
    for transcript in await user.write(bodies):
        prompt = transcript.body["prompt"]
        spelt = prompt.removesuffix(" ") or prompt  # A space after the last word is the output's own.
        whole = pieces.decode(pieces.encode(spelt) + transcript.tokens)
        assert prompt + transcript.text == whole
        assert not {0, BOS} & set(transcript.tokens)


async def test_a_stream_resumes_at_any_token_even_inside_a_character(
    user: Witness, pieces: sentencepiece.SentencePieceProcessor
) -> None:
    tries = await user.write([request(seed, prompt=FOREIGN * 40, temperature=1) for seed in range(24)])
    whole = max(tries, key=lambda transcript: sum(map(pieces.is_byte, transcript.tokens)))
    assert any(pieces.is_byte(token) and token >= 3 + 0x80 for token in whole.tokens)
    released = []
    for after in range(len(whole.tokens) + 1):
        rest = await user.follow(Transcript(whole.body, whole.id, after), header=after % 2 == 1)
        assert rest.tokens == whole.tokens[after:]
        assert whole.text.endswith(rest.text)
        released.append(whole.text.removesuffix(rest.text))
    # A session that is cut off at a token has released the same text as one that resumes there.
    for cut in await user.write([whole.body | {"max_tokens": count} for count in range(1, 61)]):
        assert (
            "".join(data["text"] for name, data in cut.events if name == "commit")
            == released[len(cut.tokens)]
        )


async def test_the_earliest_stop_string_wins_and_its_token_is_the_last(
    user: Witness, pieces: sentencepiece.SentencePieceProcessor
) -> None:
    free = await one(user, request(2, max_tokens=80))
    prompt = pieces.encode(free.body["prompt"])
    texts = [pieces.decode(prompt + free.tokens[:count])[len(free.body["prompt"]) :] for count in range(81)]
    bodies, expected = [], []
    for start in range(0, 150, 7):
        stops = [free.text[start + 30 : start + 34], free.text[start : start + 9], "never in any licence"]
        count = next(count for count, text in enumerate(texts) if any(stop in text for stop in stops))
        end = min(texts[count].index(stop) for stop in stops if stop in texts[count])
        for cap in (80, count):
            bodies.append(free.body | {"stop": stops, "max_tokens": cap})
            expected.append({"tokens": free.tokens[:count], "text": free.text[:end]})
    transcripts = await user.write(bodies)
    assert [transcript.output for transcript in transcripts] == expected
    assert {transcript.done["finish_reason"] for transcript in transcripts} == {"stop"}
    await user.assert_right(transcripts)


async def test_text_that_may_begin_a_stop_string_is_held_back_until_done(user: Witness) -> None:
    free = await one(user, request(3))
    held = await one(user, free.body | {"stop": free.text[-25:] + "\x00"})
    assert held.output == free.output
    assert (held.done["finish_reason"], held.done["text"]) == ("length", free.text[-25:])


async def test_an_accepted_block_never_overshoots_max_tokens(user: Witness) -> None:
    transcripts = await user.write([request(2, temperature=0, max_tokens=cap) for cap in range(1, 26)])
    for cap, transcript in enumerate(transcripts, 1):
        assert transcript.tokens == transcripts[-1].tokens[:cap]
        assert (transcript.done["finish_reason"], transcript.done["count"]) == ("length", cap)
        assert (await user.session(transcript))["tokens"] == transcript.tokens


async def test_the_end_token_ends_a_session_unless_it_is_ignored(
    user: Witness, pieces: sentencepiece.SentencePieceProcessor
) -> None:
    ending = "EVEN IF ADVISED OF THE POSSIBILITY OF SUCH DAMAGE."
    bodies = [request(seed, prompt=ending, temperature=1, max_tokens=12) for seed in range(12)]
    ignored = await user.write(bodies)
    obeyed = await user.write([body | {"ignore_eos": False} for body in bodies])
    assert any(pieces.eos_id() in transcript.tokens for transcript in ignored)
    for whole, short in zip(ignored, obeyed, strict=True):
        ends = pieces.eos_id() in whole.tokens
        assert short.tokens == whole.tokens[: whole.tokens.index(pieces.eos_id()) + 1 if ends else 12]
        assert short.done["finish_reason"] == ("stop" if ends else "length")
    await user.assert_right(ignored + obeyed)


async def test_an_automatic_seed_replays_after_passing_through_javascript(user: Witness) -> None:
    body = {"prompt": "The Licensee shall", "max_tokens": 40, "temperature": 1.2, "ignore_eos": True}
    first = await user.write([body] * 6)
    sessions = [json.loads(json.dumps(await user.session(one)), parse_int=float) for one in first]
    seeds = [int(session["seed"]) for session in sessions]
    again = await user.write([body | {"seed": seed} for seed in seeds])
    assert [one.output for one in again] == [one.output for one in first]
    assert len(set(seeds)) == len({one.text for one in first}) == 6


async def test_every_bit_of_a_seed_counts(user: Witness) -> None:
    seeds = [0, *(1 << bit for bit in range(0, 53, 4)), 2**53 - 2, 2**53 - 1]
    transcripts = await user.write([request(0, seed=seed, temperature=1.2) for seed in seeds])
    assert len({transcript.text for transcript in transcripts}) == len(seeds)
    await user.assert_right(transcripts)


@pytest.mark.parametrize(
    ("field", "value"),
    [
        ("prompt", ""),
        ("prompt", "\ud800"),
        ("prompt", "term " * 140_000),
        ("max_tokens", 0),
        ("max_tokens", 10**9),
        ("seed", -1),
        ("seed", 2**53),
        ("temperature", 2.01),
        ("temperature", float("nan")),
        ("top_p", 0),
        ("k", 32001),
        ("k", True),
        ("reconstruction", "best"),
        ("stop", [""]),
        ("logit_bias", {"5": 1}),
    ],
    ids=lambda value: ascii(value)[:16],
)
async def test_bad_input_is_refused_by_name_and_leaves_no_session(
    user: Witness, field: str, value: object
) -> None:
    before = await user.get("/v1/sessions")
    status, answer = await user.call("POST", "/v1/sessions", json=request(0) | {field: value})
    assert 400 <= status < 500
    assert answer["error"]["param"] == field
    assert field in answer["error"]["message"]
    assert [one["id"] for one in (await user.get("/v1/sessions"))["data"]] == [
        one["id"] for one in before["data"]
    ]


@pytest.mark.heavy
async def test_the_stated_limits_can_be_used(
    user: Witness, pieces: sentencepiece.SentencePieceProcessor
) -> None:
    clause = "The Licensee shall not assign clause {}. "
    prompt = pieces.decode(pieces.encode("".join(map(clause.format, range(2000))))[:15_999])
    transcript = await one(user, request(0, prompt=prompt, max_tokens=4096))
    assert len(transcript.tokens) == 4096
    await user.assert_right([transcript])
