"""Without every firm's answer, nothing is written."""

import contextlib
import signal
from collections.abc import Callable, Sequence
from pathlib import Path

import pytest

from enbanc.lab.cluster import Cluster
from enbanc.lab.conditions import Conditions, Firm
from tests.promises.witness import Transcript, Witness, request, until
from tests.sabotage.patches import FATAL_TOKEN
from tests.sabotage.saboteur import Saboteur

SLOW = Conditions((Firm(weight=5, pass_ms=20), Firm(weight=0.0001, pass_ms=20), Firm(weight=3, pass_ms=20)))
"""The middle firm is too light to change a token, so nothing but the promise makes anyone wait for it."""


async def assert_waiting(user: Witness, transcripts: Sequence[Transcript], firm: str) -> None:
    """The sessions pause and name the firm, a new one is refused, and not a token is added meanwhile."""
    await until(lambda: all(transcript.waiting_for == [firm] for transcript in transcripts))
    before = [await user.session(transcript) for transcript in transcripts]
    listed = await user.get("/v1/sessions")
    status, refusal = await user.call("POST", "/v1/sessions", json=request(0))
    assert status == 503
    assert firm in refusal["error"]["message"]
    assert await user.get("/v1/sessions") == listed
    for transcript, session in zip(transcripts, before, strict=True):
        assert (session["state"], session["waiting_for"]) == ("paused", [firm])
        assert (await user.session(transcript))["tokens"] == session["tokens"] == transcript.tokens


async def assert_carries_on(user: Witness, transcripts: Sequence[Transcript]) -> None:
    await user.finish()
    assert all(("resumed" in dict(one.events)) and not one.waiting_for for one in transcripts)
    await user.assert_right([*transcripts, *await user.write([request(99, max_tokens=5)])])


@pytest.mark.parametrize(
    "fault", ["frozen", *(pytest.param(cut, marks=pytest.mark.heavy) for cut in ("up", "down"))]
)
async def test_a_session_pauses_or_is_refused_if_any_firm_fails_to_answer(
    start_cluster: Callable[..., Cluster], fault: str
) -> None:
    cluster = start_cluster(SLOW)
    async with Witness(cluster) as user:
        transcripts = await user.begin([request(number, max_tokens=400) for number in range(4)])
        await until(lambda: all(transcript.tokens for transcript in transcripts))
        if fault == "frozen":
            cluster.signal("firm-01/0", signal.SIGSTOP)
        else:
            cluster.cut(1, fault)
        try:
            await assert_waiting(user, transcripts, "firm-01")
        finally:
            cluster.signal("firm-01/0", signal.SIGCONT)
            cluster.heal(1)
        await assert_carries_on(user, transcripts)


@pytest.mark.heavy
@pytest.mark.parametrize("wrong", ["model", "tokenizer"])
async def test_a_worker_with_the_wrong_model_or_tokenizer_is_never_blended(
    start_cluster: Callable[..., Cluster], wrong: str
) -> None:
    cluster = start_cluster(SLOW)
    folder = cluster.directory / "firms" / "firm-01" / "model"
    other = cluster.directory / "firms" / "firm-00" / "model"
    kept = folder.rename(folder.with_name("kept"))
    folder.mkdir()
    for file in (other if wrong == "model" else kept).iterdir():
        (folder / file.name).symlink_to(file)
    if wrong == "tokenizer":
        # Still a valid tokenizer of 32,000 pieces, but two of them have changed places.
        first, second = ("▁shall".encode(), "▁might".encode())
        parts = [part.replace(second, first) for part in (kept / "tokenizer").read_bytes().split(first)]
        (folder / "tokenizer").unlink()
        (folder / "tokenizer").write_bytes(second.join(parts))
    async with Witness(cluster) as user:
        transcripts = await user.begin([request(number, max_tokens=400) for number in range(4)])
        await until(lambda: all(transcript.tokens for transcript in transcripts))
        cluster.signal("firm-01/0", signal.SIGKILL)
        log = Path(cluster.manifest.process("firm-01/0").log)
        await until(lambda: ("does not hold" if wrong == "model" else "tokenizer") in log.read_text())
        await assert_waiting(user, transcripts, "firm-01")
        folder.rename(folder.with_name("wrong"))
        kept.rename(folder)
        with contextlib.suppress(ProcessLookupError):  # one that refuses to start is between restarts
            cluster.signal("firm-01/0", signal.SIGKILL)
        await assert_carries_on(user, transcripts)


@pytest.mark.heavy
async def test_a_model_that_fails_on_one_prompt_fails_only_that_session(
    start_cluster: Callable[..., Cluster], sabotage: Callable[..., Saboteur]
) -> None:
    sabotage("worker_model_fails_on_one_token")
    cluster = start_cluster(SLOW)
    worker = cluster.manifest.process("firm-01/0").pid
    async with Witness(cluster) as user:
        bodies = [request(number, max_tokens=100) for number in range(4)]
        *others, fatal = await user.write([*bodies, request(4) | {"prompt": [415, FATAL_TOKEN]}])
        await user.assert_right(others)
        session = await user.session(fatal)
    assert (session["state"], session["tokens"]) == ("failed", [])
    assert session["error"] == "the model of firm-01 cannot score this text"
    assert cluster.manifest.process("firm-01/0").pid == worker
