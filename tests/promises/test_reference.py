"""The cluster writes what the reference writes, whatever the settings, the load and the drafts."""

import itertools
import json
from collections.abc import Callable

import pytest

from enbanc.domain.settings import Reconstruction
from enbanc.lab.cluster import Cluster, fetch
from enbanc.lab.conditions import Conditions, Firm, plain
from tests.promises.witness import Witness, request, until

UNEVEN = Conditions((Firm(weight=0.001), Firm(weight=1), Firm(weight=1), Firm(weight=7.3)))
GRID = [
    {"reconstruction": reconstruction, "k": k, "temperature": temperature, "top_p": top_p}
    for reconstruction, k, (temperature, top_p) in itertools.product(
        Reconstruction, (2, 8, 64, 32000), ((0, 1), (0.3, 1), (0.8, 0.9), (1, 1), (1.5, 0.5), (2, 1))
    )
]
UNCAPPED = "--max-entries", "32000"
"""For the plain sessions of the grid that ask for whole rows."""


async def test_output_matches_the_reference_for_a_seed_k_and_worker_set(
    start_cluster: Callable[..., Cluster],
) -> None:
    async with Witness(start_cluster(UNEVEN, *UNCAPPED)) as user:
        exact = [x | {"k": 1} for x in GRID if (x["k"], x["reconstruction"]) == (2, Reconstruction.EXACT)]
        bodies = [request(number, max_tokens=24, **settings) for number, settings in enumerate(GRID + exact)]
        transcripts = await user.write(bodies)
        await user.assert_right(transcripts)
    assert len({transcript.text for transcript in transcripts}) > len(GRID) // 2


async def test_a_vote_is_served_among_equal_weights_and_refused_where_they_would_name_a_firm(
    start_cluster: Callable[..., Cluster], shared_cluster: Cluster
) -> None:
    votes = [{**settings, "k": 1} for settings in GRID if settings["k"] == 2] + [{"top_p": 0.01}]
    async with Witness(start_cluster(plain(3))) as user:
        bodies = [request(number, max_tokens=24, **settings) for number, settings in enumerate(votes)]
        await user.assert_right(await user.write(bodies))
    for name, settings in [
        ("top_p", {"top_p": 0.49}),
        ("k", {"k": 1, "reconstruction": "renormalize"}),
        ("k", {"k": 1, "reconstruction": "uniform"}),
    ]:
        async with Witness(shared_cluster) as user:
            status, answer = await user.call("POST", "/v1/sessions", json=request(0, **settings))
        assert (status, answer["error"]["param"]) == (400, name)


@pytest.mark.heavy
async def test_penalties_and_the_clauses_end_match_the_reference_through_a_crash_and_an_audit(
    start_cluster: Callable[..., Cluster],
) -> None:
    cases = itertools.product(Reconstruction, ((0.3, 0), (2, 2), (0, 0.6), (-0.05, 0.5)), (False, True))
    bodies = [
        request(
            number,
            max_tokens=250,
            reconstruction=reconstruction,
            frequency_penalty=frequency,
            presence_penalty=presence,
            stop_at_clause_end=stop,
        )
        for number, (reconstruction, (frequency, presence), stop) in enumerate(cases)
    ]
    cluster = start_cluster(Conditions((Firm(weight=1), Firm(weight=2), Firm(weight=7.3, pass_ms=30))))
    async with Witness(cluster) as user:
        transcripts = await user.begin(bodies)
        await until(lambda: all(transcript.tokens for transcript in transcripts))
        cluster.kill("coordinator-0")
        await user.finish()
        await user.assert_right(transcripts)
        views = [await user.session(transcript) for transcript in transcripts]
    assert any(view["count"] < 250 and view["text"].endswith(".") for view in views)
    for view in views[::3]:
        audit = fetch(
            f"{cluster.url}/v1/admin/sessions/{view['id']}/audit", cluster.manifest.admin_key, b"{}"
        )
        assert (view["rule"], json.loads(audit)["verdict"]) == (2, "verified")


async def test_firms_disclose_128_tokens_by_default(shared_cluster: Cluster) -> None:
    async with Witness(shared_cluster) as user:
        allowed = [
            each | {"k": min(each["k"], 128)} if each["reconstruction"] != "exact" else each for each in GRID
        ]
        bodies = [request(number, max_tokens=12, **settings) for number, settings in enumerate(allowed[::2])]
        await user.assert_right(await user.write(bodies))
        status, refusal = await user.call(
            "POST", "/v1/sessions", json=request(0, reconstruction="uniform", k=129)
        )
    assert (status, refusal["error"]["param"]) == (400, "k")


@pytest.mark.heavy
async def test_two_thousand_words_are_the_same_alone_and_among_400(
    start_cluster: Callable[..., Cluster],
) -> None:
    long = [
        request(number, max_tokens=3200, temperature=0.8, reconstruction=reconstruction)
        for number, reconstruction in enumerate(Reconstruction)
    ]
    light = [settings for settings in GRID if settings["k"] < 32000]
    crowd = [request(100 + number, **light[number % len(light)]) for number in range(400)]
    async with Witness(start_cluster(UNEVEN)) as user:
        alone = [(await user.write([body]))[0] for body in long]
        among = await user.write(long + crowd)
        await user.assert_right(among)
    assert [one.output for one in alone] == [one.output for one in among[: len(long)]]
    assert {len(transcript.tokens) for transcript in alone} == {3200}


@pytest.mark.heavy
async def test_drafts_change_the_speed_and_never_the_text(start_cluster: Callable[..., Cluster]) -> None:
    bodies = [request(number, max_tokens=30, **settings) for number, settings in enumerate(GRID[::5])]
    cluster = start_cluster(UNEVEN, *UNCAPPED)
    async with Witness(cluster) as user:
        usual = await user.write(bodies)
        await user.assert_right(usual)
    drafters = ["--drafter", "none"], ["--drafter", "public"]
    for options in (["--draft-tokens", "1"], ["--draft-tokens", "21"], *drafters):
        cluster.stop()
        cluster.options = [*options, *UNCAPPED]
        async with Witness(cluster.start()) as user:
            assert [one.output for one in await user.write(bodies)] == [one.output for one in usual], options


@pytest.mark.heavy
async def test_all_24_firms_write_what_the_reference_writes(start_cluster: Callable[..., Cluster]) -> None:
    async with Witness(start_cluster(plain(24), *UNCAPPED)) as user:
        bodies = [request(number, max_tokens=20, **settings) for number, settings in enumerate(GRID[::5])]
        await user.assert_right(await user.write(bodies))
