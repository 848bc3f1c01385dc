"""The histograms of sessions' times."""

import asyncio
from dataclasses import replace

from enbanc.gateway.cluster.latencies import Latencies
from enbanc.store.tables.queue import Ticket, Tier
from enbanc.wire.feed import SavedTokens
from tests.gateway.rig import Client, Rig, until

FIRST, GAPS = "time_to_first_token_seconds", "inter_commit_latency_seconds"
WHOLE, SPEED = "e2e_request_latency_seconds", "session_tokens_per_second"


def observed(latencies: Latencies, tier: str = "ordinary") -> dict[str, tuple[float, ...]]:
    """The count and the sum of each histogram that has any."""
    found = {
        family.name.removeprefix("enbanc_"): tuple(
            x.value for x in family.samples if x.labels == {"tier": tier}
        )
        for family in latencies.collect()
    }
    return {name: figures for name, figures in found.items() if any(figures)}


def test_a_session_is_timed_from_its_request() -> None:
    (latencies := Latencies()).follow("ours", 100, Ticket(warm=100_000, unread=20))
    latencies.hear([SavedTokens(name, 0, [1] * 4, False) for name in ("ours", "another gateway's")], 110)
    latencies.hear([SavedTokens("ours", 4, [1] * 10, False)], 110.5)
    latencies.hear([SavedTokens("ours", 14, [1] * 30, True)], 112)
    assert observed(latencies) == {FIRST: (1, 10), GAPS: (2, 2), WHOLE: (1, 12), SPEED: (1, 20)}
    buckets = {x.labels.get("le"): x.value for x in next(latencies.collect()).samples if x.value}
    assert next(iter(buckets)) == "10.0"


def test_contracts_and_bulk_work_are_kept_apart() -> None:
    latencies = Latencies()
    for name, ticket in {
        "a": Ticket(unread=100_000),
        "b": Ticket(Tier.BULK),
        "c": Ticket(Tier.FLOOD),
    }.items():
        latencies.follow(name, 100, ticket)
        latencies.hear([SavedTokens(name, 0, [1], False)], 130)
    assert [observed(latencies, tier) for tier in ("ordinary", "long", "bulk")] == [
        {},
        {FIRST: (1, 30)},
        {FIRST: (2, 60)},
    ]


def test_a_missed_commit_is_no_gap_and_a_cancelled_session_is_forgotten() -> None:
    (latencies := Latencies()).follow("cancelled", 100, Ticket())
    latencies.follow("missed", 5000, Ticket())
    latencies.hear([SavedTokens("cancelled", 0, [1], False), SavedTokens("missed", 9, [1] * 50, True)], 5007)
    assert observed(latencies) == {WHOLE: (1, 7)}


async def test_a_session_counts_once_however_many_gateways_and_readers_it_has(rig: Rig) -> None:
    async def read(client: Client) -> None:
        async with client.stream(watched) as stream:
            await stream.rest()

    async def count(name: str) -> float:
        return sum([await replace(rig.admin, url=url).metric(f"enbanc_{name}_count") for url in urls])

    async def both_ended() -> bool:
        return await count(WHOLE) >= 2

    urls = rig.url, await rig.gateway()
    unread, watched = [await replace(rig.user, url=url).create(max_tokens=30) for url in urls]
    readers = asyncio.gather(*(read(replace(rig.user, url=url)) for url in urls * 2))
    for session in [unread, watched] * 3:
        await rig.puppet.commit(session, rig.spell("the") * 10)
    await readers
    await until(both_ended)
    assert [await count(name) for name in (FIRST, GAPS, WHOLE, SPEED)] == [2, 4, 2, 2]
