"""What a client was told outlives every crash, and sessions carry on by themselves."""

import asyncio
import fcntl
import signal
from collections.abc import Callable, Sequence

import pytest

from enbanc.lab.cluster import Cluster
from enbanc.lab.conditions import Conditions, Firm
from tests.promises.witness import Transcript, Witness, request, until
from tests.sabotage.patches import BAD_ANSWERS
from tests.sabotage.saboteur import Saboteur

PACED = Conditions(tuple(Firm(weight=weight, pass_ms=15) for weight in (1, 3, 2)))


async def progress(transcripts: Sequence[Transcript], tokens: int = 1) -> None:
    """Wait until every session has grown by this much."""
    goals = [(transcript, len(transcript.tokens) + tokens) for transcript in transcripts]
    await until(lambda: all(one.done or len(one.tokens) >= goal for one, goal in goals))
    assert not any(transcript.done for transcript in transcripts), "a session ended before its fault"


async def test_after_a_coordinator_crash_sessions_resume_from_their_last_committed_word(
    start_cluster: Callable[..., Cluster], sabotage: Callable[..., Saboteur]
) -> None:
    saboteur = sabotage("coordinator_dies_around_a_commit")
    cluster = start_cluster(PACED)
    async with Witness(cluster) as user:
        transcripts = await user.begin([request(number, max_tokens=500) for number in range(6)])
        for moment in ("before", "in_flight", "in_transaction", "after"):
            await progress(transcripts, 10)
            pid = cluster.manifest.process("coordinator-0").pid
            await saboteur.strike(moment)
            await until(lambda pid=pid: cluster.manifest.process("coordinator-0").pid != pid)
        await user.finish()  # on the connections that were open from the start
        await user.assert_right(transcripts)


@pytest.mark.heavy
async def test_a_coordinator_that_dies_once_the_last_token_is_saved_still_ends_the_stream(
    start_cluster: Callable[..., Cluster], sabotage: Callable[..., Saboteur]
) -> None:
    saboteur = sabotage("coordinator_dies_around_a_commit")
    async with Witness(start_cluster(PACED)) as user:
        _, transcripts = await asyncio.gather(
            saboteur.strike("after"), user.write([request(0, max_tokens=1)])
        )
        await user.assert_right(transcripts)


@pytest.mark.heavy
async def test_committed_words_survive_any_crash_and_never_change(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(PACED)
    async with Witness(cluster) as user:
        finished = await user.write([request(50, max_tokens=20)])
        transcripts = [await user.create(request(number, max_tokens=400)) for number in range(8)]
    for _ in range(2):
        async with Witness(cluster) as user:
            user.listen(transcripts)
            await progress(transcripts, 10)
            cluster.crash()
        cluster.start()
    async with Witness(cluster) as user:
        for transcript in transcripts:
            assert (await user.session(transcript))["tokens"][: len(transcript.tokens)] == transcript.tokens
        user.listen(transcripts)
        await user.finish()
        await user.assert_right(finished + transcripts)


async def test_a_word_is_durably_saved_before_the_client_is_told(
    start_cluster: Callable[..., Cluster],
) -> None:
    """While no write can reach the disk, clients hear of nothing that a crash then takes away."""
    cluster = start_cluster(PACED)
    async with Witness(cluster) as user:
        transcripts = await user.begin([request(number, max_tokens=400) for number in range(4)])
        await progress(transcripts, 10)
        (writers_turn,) = cluster.directory.rglob("*.db-lock")
        with writers_turn.open() as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            saved = [(await user.session(transcript))["tokens"] for transcript in transcripts]
            answered = sum(cluster.traffic().up)
            await asyncio.sleep(1)
            await until(lambda: sum(cluster.traffic().up) > answered)
            cluster.crash()
    for transcript, tokens in zip(transcripts, saved, strict=True):
        assert transcript.tokens == tokens[: len(transcript.tokens)]


@pytest.mark.heavy
@pytest.mark.parametrize(
    "victims", [("firm-00/0", "gateway-0", "firm-02/0"), ("firm-00/0", "firm-02/0", "gateway-0")]
)
async def test_each_stream_only_grows_as_a_prefix_and_shows_no_draft(
    start_cluster: Callable[..., Cluster], victims: tuple[str, ...]
) -> None:
    """At a high temperature and k = 1, most drafts are wrong. Any node may die meanwhile."""
    cluster = start_cluster(PACED)
    async with Witness(cluster) as user:
        bodies = [request(number, max_tokens=400, temperature=2, k=1) for number in range(4)]
        transcripts = await user.begin(bodies)
        views = []
        for node in victims:
            await progress(transcripts, 10)
            views += [(transcript, await user.session(transcript)) for transcript in transcripts]
            # Sessions run on without a gateway, so hold them if a later fault needs them.
            hold = node == "gateway-0" and node != victims[-1]
            if hold:
                cluster.signal("firm-01/0", signal.SIGSTOP)
            await asyncio.to_thread(cluster.kill, node)
            await user.hang_up()
            await user.reachable()
            if hold:
                cluster.signal("firm-01/0", signal.SIGCONT)
            user.listen(transcripts)
        await user.finish()
        await user.assert_right(transcripts)
    for transcript, view in views:
        assert view["tokens"] == transcript.tokens[: len(view["tokens"])]
        assert transcript.text.startswith(view["text"])


@pytest.mark.heavy
async def test_a_malformed_or_stale_answer_is_never_blended(
    start_cluster: Callable[..., Cluster], sabotage: Callable[..., Saboteur]
) -> None:
    saboteur = sabotage("worker_answers_badly")
    async with Witness(start_cluster(PACED)) as user:
        transcripts = await user.begin(
            [request(number, max_tokens=700, temperature=1) for number in range(6)]
        )
        for fault in BAD_ANSWERS:
            await progress(transcripts, 10)
            await saboteur.strike(fault)
        await user.finish()
        await user.assert_right(transcripts)


async def test_every_committed_word_records_which_workers_produced_it(shared_cluster: Cluster) -> None:
    weights = [firm.weight for firm in shared_cluster.conditions.firms]
    async with Witness(shared_cluster) as user:
        transcripts = await user.begin([request(0), request(1, max_tokens=4000)])
        await until(lambda: transcripts[1].tokens)
        await user.call("POST", f"/v1/sessions/{transcripts[1].id}/cancel")
        await user.finish()
        for transcript in transcripts:
            for span in await user.assert_provenance(transcript):
                recorded = [worker["weight"] for worker in span["workers"]]
                assert [weight / recorded[0] for weight in recorded] == pytest.approx(weights)
                assert all(str(worker["server"]).endswith("0") for worker in span["workers"])
