"""`python -m enbanc.lab.links CONFIG` runs the emulator until it is killed."""

import asyncio
import sys
from pathlib import Path

import msgspec
import uvloop

from enbanc.lab.links.emulator import Emulator, LinksConfig


async def serve(config: LinksConfig) -> None:
    async with Emulator(config).serving():
        await asyncio.Event().wait()


uvloop.run(serve(msgspec.json.decode(Path(sys.argv[1]).read_bytes(), type=LinksConfig)))
