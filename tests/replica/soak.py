"""Random, overlapping faults under load: `python -m tests.replica.soak --seed 1 --rounds 20`.

Each round strikes one to four times, without waiting for recovery, and then lets all three nodes run.
At most one disk a round is lost or turned back. Nothing acknowledged or shown may ever be missing.
"""

import asyncio
import contextlib
import random
import signal
import tempfile
import time
from pathlib import Path

import psutil
import typer

from tests.replica.load import loaded
from tests.replica.trio import Trio

PROGRAMS = ["bin/postgres", "patroni", "bin/etcd", "walreceiver", "startup"]


async def strike(trio: Trio, rng: random.Random, primary: int) -> list[str]:
    down: set[int] = set()
    story, unlucky, disk = [], rng.randrange(3), rng.choice(["same", "old", "empty"])
    if disk == "old":
        await asyncio.to_thread(trio.snapshot, unlucky)
        await asyncio.sleep(1)
    for _ in range(rng.randint(1, 4)):
        node = rng.choice([primary, *range(3)])
        fault = (
            "start"
            if node in down
            else rng.choice(["kill", "kill", "freeze", "thaw", "kill one", "freeze one"])
        )
        if fault == "start":
            down.remove(node)
            trio.start(node)
        elif fault == "kill":
            down.add(node)
            await asyncio.to_thread(trio.kill, node)
            if node == unlucky:
                await asyncio.to_thread(trio.swap_disk, node, disk)
                fault, disk = f"kill ({disk} disk)", "same"
        elif fault in ("freeze", "thaw"):
            trio.signal(node, signal.SIGSTOP if fault == "freeze" else signal.SIGCONT)
        else:
            fault = f"{fault.removesuffix(' one')} {(program := rng.choice(PROGRAMS))}"
            with contextlib.suppress(LookupError, psutil.NoSuchProcess):
                number = signal.SIGKILL if fault.startswith("kill") else signal.SIGSTOP
                trio.program(node, program).send_signal(number)
        story.append(f"{fault} {node}")
        await asyncio.sleep(rng.choice([0, 0.3, 1.6, 1.9, 2.2, 5]))
    trio.revive()
    return story


async def soak(trio: Trio, seed: int, rounds: int) -> None:
    rng = random.Random(seed)
    primary, *_ = await trio.healthy()
    async with loaded(trio.address, 50) as load:
        for _ in range(rounds):
            story = await strike(trio, rng, primary)
            print(f"{time.strftime('%X')} primary {primary}: {', '.join(story)}", end="", flush=True)
            released = time.monotonic()
            await asyncio.sleep(1)
            await load.advance()
            primary, *_ = await trio.healthy()
            await load.verify()
            print(f"; whole after {time.monotonic() - released:.0f} s", flush=True)


def main(seed: int = 1, rounds: int = 20, folder: Path | None = None) -> None:
    with tempfile.TemporaryDirectory() as scratch, Trio(folder or Path(scratch)) as trio:
        asyncio.run(soak(trio, seed, rounds))


if __name__ == "__main__":
    typer.run(main)
