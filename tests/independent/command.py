"""Running the `enbanc` command, and waiting for what the manual promises."""

import asyncio
import subprocess
import sys
import time
from collections.abc import Callable

ENBANC = [sys.executable, "-m", "enbanc"]
PATIENCE_S = 240


class Stuck(Exception):
    """Something that the manual says will happen by itself did not."""


async def until(what: str, condition: Callable[[], object], every_s: float = 0.05) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline:
            raise Stuck(f"waited {PATIENCE_S} s for {what}")
        await asyncio.sleep(every_s)


async def enbanc(*args: object, check: bool = True) -> subprocess.CompletedProcess[str]:
    command = [*ENBANC, *map(str, args)]
    done = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
    if check and done.returncode:
        raise Stuck(f"enbanc {args[0]} exited with {done.returncode}: {done.stderr}")
    return done
