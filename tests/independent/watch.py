"""Record the clients of a cluster that runs elsewhere, until SIGTERM or Ctrl-C. Inject faults meanwhile.

python -m tests.independent.watch record.jsonl --dir D
"""

import argparse
import asyncio
import gc
import json
import signal
from pathlib import Path

from tests.independent.users import at_work


async def watch(options: argparse.Namespace) -> None:
    info = json.loads((options.dir / "cluster.json").read_text())
    stop = asyncio.Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    async with at_work(options.url or info["urls"], info["admin_key"], options.record, options):
        await stop.wait()


def add_load(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--sessions", type=int, default=400, help="how many run at once")
    parser.add_argument("--tokens", type=int, default=300, help="the median length of prompts and outputs")
    parser.add_argument("--heavy", type=int, default=0, help="further lanes, all of one user's long prompts")
    parser.add_argument("--contracts", type=int, default=0, help="further lanes, which send whole contracts")
    parser.add_argument("--guided", type=int, default=0, help="further lanes, whose texts have constraints")
    parser.add_argument("--batch", type=int, default=0, help="keep a batch of this many lines running")
    parser.add_argument("--mask", action="store_true", help="mask some prompts; gateways need the model")
    parser.add_argument("--seed", type=int, default=0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, help="the file to write")
    parser.add_argument("--dir", type=Path, required=True, help="a copy of the cluster's directory")
    parser.add_argument("--url", action="append", help="a gateway; by default those in its cluster.json")
    add_load(parser)
    gc.disable()  # a collection of millions of entries would stop every client for seconds
    asyncio.run(watch(parser.parse_args()))


if __name__ == "__main__":
    main()
