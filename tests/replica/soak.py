"""Random, overlapping faults under load: `python -m tests.replica.soak --seed 1 --rounds 20`.

Each round strikes one to four times, without waiting for recovery, and then lets all nodes run.
At most one disk a round is lost or turned back. Nothing acknowledged or shown may ever be missing.
With `--changing`, the faults of each round fall on a change of members.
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
from tests.replica.test_members import change, reached
from tests.replica.trio import Trio

PROGRAMS = ["bin/postgres", "patroni", "bin/etcd", "walreceiver", "startup"]


async def strike(trio: Trio, rng: random.Random, primary: int) -> list[str]:
    down: set[int] = set()
    story, unlucky, disk = [], rng.choice(trio.members), rng.choice(["same", "old", "empty"])
    if disk == "old":
        await asyncio.to_thread(trio.snapshot, unlucky)
        await asyncio.sleep(1)
    for _ in range(rng.randint(1, 4)):
        node = rng.choice([primary, *trio.members])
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


async def strike_a_change(trio: Trio, rng: random.Random, primary: int) -> list[str]:
    old, size = trio.members, rng.choice([3, 5])
    staying = rng.sample(old, rng.randint(1, min(size, len(old)) - (size == len(old))))
    trio.recruit(staying, size - len(staying))
    wanted, asking = trio.members, asyncio.create_task(change(trio))
    await reached(trio, lambda now: now.addresses(now.wanted) == {trio.nodes[index] for index in wanted})
    asking.cancel()
    await asyncio.sleep(rng.choice([0, 0, 1, 3, 5]))
    trio.members = sorted({*old, *wanted})
    story = await strike(trio, rng, primary)
    trio.members = wanted
    await change(trio)
    for index in set(old) - set(wanted):
        trio.kill(index)
        trio.swap_disk(index, "empty")
    for index in wanted:
        trio.configure(index, wanted)
    return [f"{old} to {wanted}", *story]


async def soak(trio: Trio, seed: int, rounds: int, *, changing: bool) -> None:
    rng = random.Random(seed)
    primary, *_ = await trio.healthy()
    async with loaded(trio.address, 50) as load:
        for _ in range(rounds):
            story = await (strike_a_change if changing else strike)(trio, rng, primary)
            print(f"{time.strftime('%X')} primary {primary}: {', '.join(story)}", end="", flush=True)
            released = time.monotonic()
            await asyncio.sleep(1)
            await load.advance()
            primary, *_ = await trio.healthy()
            await load.verify()
            print(f"; whole after {time.monotonic() - released:.0f} s", flush=True)


def main(
    seed: int = 1, rounds: int = 20, folder: Path | None = None, nodes: int = 3, changing: bool = False
) -> None:
    with tempfile.TemporaryDirectory() as scratch, Trio(folder or Path(scratch), nodes) as trio:
        asyncio.run(soak(trio, seed, rounds, changing=changing))


if __name__ == "__main__":
    typer.run(main)
