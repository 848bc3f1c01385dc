"""What the loss of every node costs, with MinIO on loopback: `python -m tests.replica.site_loss --help`."""

import asyncio
import random
import signal
import statistics
import tempfile
import time
from pathlib import Path

import typer

from enbanc.replica.health.status import survey
from enbanc.store import open_store
from tests.replica import scale
from tests.replica.bucket import bucket
from tests.replica.test_archive import size
from tests.replica.test_offsite import restored_until, shipped, writing
from tests.replica.trio import Trio

app = typer.Typer()


async def _restore(trio: Trio, archive: str, store: str) -> tuple[str, float]:
    began = time.monotonic()
    said = await trio.command("restore", archive, "--key", trio.authority.folder, "--store", store)
    return said, time.monotonic() - began


async def _window(root: Path, seconds: float, failover: bool) -> None:
    with bucket(root / "bucket") as (address, _), Trio(root, offsite=address) as trio:
        async with writing(trio.address, 400) as writer:
            await shipped(trio.address)
            lags, until = [], time.time() + seconds + random.uniform(0, 2)
            while time.time() < until:
                states = [each.offsite for each in await survey(trio.nodes, trio.identity) if each]
                lags += [time.time() - each.until for each in states if each and each.until]
                await asyncio.sleep(0.1)
            if failover:
                trio.kill((await trio.healthy())[0])
                await writer.advance(3)
            lost_at = time.time()
            trio.kill()
        said, took_s = await _restore(trio, address, restored := str(root / "restored.db"))
        cuts = statistics.quantiles([1000 * each for each in writer.took_s], n=100)
        print(
            f"lost {max(0, lost_at - await writer.first_lost_at(restored)):.1f} s,",
            f"and said {lost_at - restored_until(said):.1f} s; greatest lag before {max(lags):.1f} s;",
            f"commits: median {cuts[49]:.0f} ms, p99 {cuts[98]:.0f} ms; restore {took_s:.1f} s",
        )


async def _large(root: Path, tokens: int) -> None:
    with bucket(root / "bucket") as (address, server):
        with Trio(root / "old", offsite=address, failover_after_s=15, archive_gb=0.1) as old:
            old.kill(spared := (await old.healthy())[2])
            old.swap_disk(spared, "empty")
            await shipped(old.address)
            server.send_signal(signal.SIGSTOP)
            async with await open_store(old.address) as store:
                await scale.fill(store, root, tokens, keep_free=15 << 30)
                totals = await store.database.read(_TOTALS)
            server.send_signal(signal.SIGCONT)
            began = time.monotonic()
            await shipped(old.address, patience_s=3600)
            print(f"the archive had missed too much, and took {time.monotonic() - began:.0f} s to catch up")
            print(f"the bucket has {size(root / 'bucket') / 1e9:.1f} GB, of {size(root) / 1e9:.1f} GB in all")
            old.kill()
        with Trio(root / "new", failover_after_s=15, archive_gb=0.1) as new:
            new.kill(spared := (await new.healthy())[2])
            new.swap_disk(spared, "empty")
            said, took_s = await _restore(old, address, new.address)
            print(f"{said.splitlines()[0]} It took {took_s:.0f} s.")
            async with await open_store(new.address) as store:
                assert await store.database.read(_TOTALS) == totals
            print(await new.command("check", "--store", new.address), end="")


_TOTALS = "SELECT count(*), sum(count) FROM sessions"


@app.command()
def window(seconds: float = 20, trials: int = 5, failover: bool = False) -> None:
    """400 sessions write until every node is killed. With --failover, that is just after an election."""
    for _ in range(trials):
        with tempfile.TemporaryDirectory() as scratch:
            asyncio.run(_window(Path(scratch), seconds, failover))


@app.command()
def large(tokens: int = 100_000_000) -> None:
    """Restores the store of `scale.py`. To spare the disk, each store has two nodes and small archives."""
    with tempfile.TemporaryDirectory() as scratch:
        asyncio.run(_large(Path(scratch), tokens))


if __name__ == "__main__":
    app()
