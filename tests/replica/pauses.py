"""Times the longest pause in 400 sessions' commits under each fault: `python -m tests.replica.pauses`."""

import asyncio
import signal
import tempfile
import time
from pathlib import Path

import typer

from tests.replica.load import loaded
from tests.replica.trio import Trio

CASES = [(role, fault) for role in ("primary", "standby") for fault in ("frozen", "same", "old", "empty")]


async def measure(trio: Trio, runs: int) -> None:
    await trio.healthy()
    async with loaded(trio.address, 400) as load:
        for role, fault in CASES:
            pauses, rejoins = [], []
            for _ in range(runs):
                if fault == "old":  # copying freezes a node, which may change the roles
                    for node in await trio.healthy():
                        await asyncio.to_thread(trio.snapshot, node)
                        await load.advance(20)
                        await trio.healthy()
                victim = (await trio.healthy())[role == "standby"]
                await load.advance()
                load.longest_pause_s = 0
                if fault == "frozen":
                    trio.signal(victim, signal.SIGSTOP)
                else:
                    await asyncio.to_thread(trio.kill, victim)
                await asyncio.sleep(3)
                await load.advance()
                if fault == "frozen":
                    trio.signal(victim, signal.SIGCONT)
                else:
                    await asyncio.to_thread(trio.swap_disk, victim, fault)
                    trio.start(victim)
                back = time.monotonic()
                await asyncio.sleep(0.5)
                await trio.healthy()
                rejoins.append(f"{time.monotonic() - back:.1f}")
                await load.advance()
                pauses.append(f"{load.longest_pause_s:.1f}")
            what = "frozen" if fault == "frozen" else f"killed, back with {fault} disk"
            print(
                f"{role} {what}: pause {', '.join(pauses)} s; rejoins in {', '.join(rejoins)} s", flush=True
            )


def main(runs: int = 3, failover_after_s: float = 1.5, folder: Path | None = None) -> None:
    with (
        tempfile.TemporaryDirectory() as scratch,
        Trio(folder or Path(scratch), failover_after_s=failover_after_s) as trio,
    ):
        asyncio.run(measure(trio, runs))


if __name__ == "__main__":
    typer.run(main)
