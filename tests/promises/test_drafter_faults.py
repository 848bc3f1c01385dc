"""A drafter's process may freeze or die. That costs only its guesses."""

import asyncio
import itertools
from collections.abc import Callable

import psutil
import pytest

from enbanc.lab.bench.gauges import read_metrics
from enbanc.lab.cluster import Cluster
from enbanc.lab.conditions import Conditions, Drafter, Firm
from tests.promises.witness import Witness, request, until


def drafters(cluster: Cluster, name: str = "drafter") -> list[psutil.Process]:
    children = psutil.Process(cluster.manifest.process("coordinator-0").pid).children()
    return [
        each for each in children if each.status() != "zombie" and f"coordinator-0/{name}" in each.cmdline()
    ]


def guesses(cluster: Cluster, counter: str = "drafter_positions") -> float:
    (family,) = (each for each in read_metrics(cluster) if each.name == f"enbanc_engine_{counter}")
    return sum(sample.value for sample in family.samples if sample.name.endswith("_total"))


@pytest.mark.heavy
async def test_sessions_write_on_while_the_drafter_is_frozen_killed_and_replaced(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(Conditions((Firm(pass_ms=10),) * 3, drafter=Drafter("trigram", 6, 3)))
    (first,) = drafters(cluster)

    async def write(seed: int) -> None:
        async with Witness(cluster) as user:
            transcripts = await user.begin([request(seed + number, max_tokens=100) for number in range(3)])
            await user.finish()
            await user.assert_right(transcripts)

    await write(0)
    await until(lambda: guesses(cluster) > 0)
    first.suspend()
    await write(10)
    first.kill()
    await write(20)
    before = guesses(cluster)
    log = cluster.directory / "logs" / "coordinator-0.log"
    await until(lambda: log.read_text().count("drafter in use") == 2)
    await write(30)
    await until(lambda: guesses(cluster) > before)
    (second,) = drafters(cluster)
    cluster.kill("coordinator-0")
    await until(lambda: not second.is_running() or second.status() == "zombie")


@pytest.mark.heavy
async def test_a_second_drafter_earns_a_say_and_may_freeze_and_die(
    start_cluster: Callable[..., Cluster],
) -> None:
    first, second = Drafter("trigram", 6, 3), Drafter("public", 20, 60)
    cluster = start_cluster(Conditions((Firm(pass_ms=30),) * 3, drafter=first, second_drafter=second))
    seeds = itertools.count()

    async def write() -> None:
        async with Witness(cluster) as user:
            transcripts = await user.begin([request(next(seeds), max_tokens=100) for _ in range(4)])
            await user.finish()
            await user.assert_right(transcripts)

    async def write_until_it_has_a_say() -> None:
        before = guesses(cluster, "second_drafted")
        async with asyncio.timeout(120):
            while guesses(cluster, "second_drafted") == before:
                await write()

    await write_until_it_has_a_say()
    (process,), others = drafters(cluster, "second_drafter"), drafters(cluster)
    process.suspend()
    await write()
    process.kill()
    await write()
    log = cluster.directory / "logs" / "coordinator-0.log"
    await until(lambda: log.read_text().count("second drafter in use") == 2)
    await write_until_it_has_a_say()
    assert drafters(cluster) == others
