"""`enbanc demo`."""

import asyncio
import contextlib
import math
import time
from pathlib import Path
from typing import Annotated

import typer
from typer import Option

from enbanc.cli.console import Bars, messages, orderly
from enbanc.lab.bench.client import Client, Record, connect
from enbanc.lab.cluster import ClusterError
from enbanc.lab.home import Home
from enbanc.lab.manifest import Manifest, manifest_path
from enbanc.lab.up import Options, running

app = typer.Typer()
_PROMPT = "Limitation of Liability. In no event shall either party be liable to the other for"


@app.command()
def demo(
    directory: Annotated[Path, Option("--dir", help="Where the cluster keeps its data.")] = Path(
        "state/demo"
    ),
    port: Annotated[
        int, Option(min=0, max=65535, help="The gateway's port.", show_default="8400, or any free one")
    ] = 0,
) -> None:
    """Start 24 firms on this machine, write a sample clause, and stay up until Ctrl-C."""
    home = Home(directory.resolve())
    with orderly(), contextlib.closing(Bars()) as bars:
        messages.print("Starting the cluster. The first start also builds the models and compiles.")
        with running(home, None, Options(port=port, preferred_port=8400), bars) as cluster:
            bars.close()
            manifest = cluster.manifest
            asyncio.run(_write_sample(manifest))
            print(f"Page: {manifest.url}\nKey:  {manifest.user_key}")
            print(f"The admin key is in {manifest_path(home.root)}. Ctrl-C stops the cluster.", flush=True)
            for node in cluster.restarts():
                messages.print(f"Restarted {node.name}. Its log is {node.log}")


async def _write_sample(manifest: Manifest) -> None:
    record = Record(lane=0, user="lawyer", body={"prompt": _PROMPT, "max_tokens": 120}, submitted=0)
    print(f"\n{_PROMPT}", end="", flush=True)
    async with connect(manifest.url) as http:
        client = Client(http, time.monotonic(), (0, math.inf))
        await client.run(record, manifest.user_key, lambda text: print(text, end="", flush=True))
    if record.outcome != "finished":
        raise ClusterError(f"the sample clause was {record.outcome}: {record.detail}")
    print(f"\n\n{len(record.tokens)} tokens in {record.ended:.1f} s, from seed {record.body['seed']}.\n")
