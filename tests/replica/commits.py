"""Times 400 sessions' commits, and weighs the archive that they leave: `python -m tests.replica.commits`."""

import asyncio
import statistics
import tempfile
import time
from pathlib import Path

import psutil
import typer

from enbanc.replica.health.status import survey
from enbanc.store import open_store
from tests.replica.trio import Trio
from tests.store.samples import ROSTER, append, create


def cpu_s(processes: list[psutil.Process]) -> float:
    """With that of their children that have ended, such as pgBackRest."""
    return sum(sum(each.cpu_times()[:4]) for each in processes)


async def measure(trio: Trio, seconds: float) -> None:
    await trio.healthy()
    async with await open_store(trio.address) as store:
        await store.rosters.add(ROSTER)
        sessions = await asyncio.gather(*(create(store) for _ in range(400)))
        nodes, took = [trio.tree(index)[0] for index in range(3)], []
        before, used_s = (await survey(trio.nodes, trio.identity))[0], cpu_s(nodes)
        until = time.monotonic() + seconds
        while (began := time.monotonic()) < until:
            tokens = [(7919 * (3 * len(took) + n)) % 32000 for n in range(3)]
            await store.ledger.append([append(each, 3 * len(took), tokens) for each in sessions])
            took.append(1000 * (time.monotonic() - began))
            await asyncio.sleep(began + 0.1 - time.monotonic())
        after, cuts = (await survey(trio.nodes, trio.identity))[0], statistics.quantiles(took, n=100)
    archive = getattr(after, "archive", None)
    print(
        f"commit: median {cuts[49]:.1f} ms, p99 {cuts[98]:.1f} ms; "
        f"log {(after.position.lsn - before.position.lsn) / 1e6:.0f} MB; "
        f"archive {archive.size / 1e6 if archive else 0:.0f} MB; "
        f"each node's own process {(cpu_s(nodes) - used_s) / 3 / seconds:.1%} of a core"
    )


def main(seconds: float = 60) -> None:
    with tempfile.TemporaryDirectory() as scratch, Trio(Path(scratch)) as trio:
        asyncio.run(measure(trio, seconds))


if __name__ == "__main__":
    typer.run(main)
