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
from enbanc.lab.bench.client import Attempt, Client, connect
from enbanc.lab.cluster import ClusterError
from enbanc.lab.home import Home
from enbanc.lab.manifest import Manifest, manifest_path
from enbanc.lab.up import Options, running

app = typer.Typer()
_PROMPT = "Limitation of Liability. In no event shall either party be liable to the other for"
_INSTRUCTION = "Draft a limitation of liability clause."
_BASE = "HuggingFaceTB/SmolLM2-360M-Instruct"
_REAL_FIRMS = 3


@app.command()
def demo(
    directory: Annotated[
        Path | None,
        Option(
            "--dir", help="Where the cluster keeps its data.", show_default="state/demo or state/demo-real"
        ),
    ] = None,
    port: Annotated[
        int | None,
        Option(
            min=0,
            max=65535,
            help="The gateway's port; 0 for any free one.",
            show_default="8400, or any free one",
        ),
    ] = None,
    real: Annotated[bool, Option("--real", help="Use three fine-tunes of a real language model.")] = False,
    base: Annotated[str, Option(help="With --real: the model's name on the model hub.")] = _BASE,
    steps: Annotated[int, Option(min=1, help="With --real: the steps of each firm's tuning.")] = 20,
) -> None:
    """Start 24 firms on this machine, write a sample clause, and stay up until Ctrl-C."""
    home = Home((directory or Path("state/demo-real" if real else "state/demo")).resolve())
    with orderly(), contextlib.closing(Bars()) as bars:
        models = _real_models(base, home.root / "models", steps, bars) if real else []
        messages.print("Starting the cluster. The first start also builds the models and compiles.")
        options = Options(port=port or 0, preferred_port=8400 if port is None else 0, models=models)
        with running(home, None, options, bars) as cluster:
            bars.close()
            manifest = cluster.manifest
            asyncio.run(_write_sample(manifest, home.current_roster().vocabulary.chat))
            print(f"Page: {manifest.url}\nKey:  {manifest.user_key}")
            print(f"The admin key is in {manifest_path(home.root)}. Ctrl-C stops the cluster.", flush=True)
            for node in cluster.restarts():
                messages.print(f"Restarted {node.name}. Its log is {node.log}")


def _real_models(name: str, out: Path, steps: int, bars: Bars) -> list[Path]:
    try:
        from enbanc.lab import fine_tunes
    except ModuleNotFoundError as error:
        raise ClusterError(
            f"--real needs {error.name}: install enbanc with its `transformers` extra"
        ) from None
    messages.print(f"Fetching {name} and tuning it for {_REAL_FIRMS} firms. That is done once.")
    return fine_tunes.adapters(
        fine_tunes.fetch(name, out / name.replace("/", "--")), _REAL_FIRMS, steps, bars
    )


async def _write_sample(manifest: Manifest, chat: bool) -> None:
    instructed = {"messages": [{"role": "user", "content": _INSTRUCTION}], "max_tokens": 300}
    body = instructed if chat else {"prompt": _PROMPT, "max_tokens": 120}
    record = Attempt(lane=0, user="lawyer", body=body, submitted=0)
    print(f"\n> {_INSTRUCTION}\n\n" if chat else f"\n{_PROMPT}", end="", flush=True)
    async with connect(manifest.url) as http:
        client = Client(http, time.monotonic(), (0, math.inf))
        await client.run(record, manifest.user_key, lambda text: print(text, end="", flush=True))
    if record.outcome != "finished":
        raise ClusterError(f"the sample clause was {record.outcome}: {record.detail}")
    print(f"\n\n{len(record.tokens)} tokens in {record.ended:.1f} s, from seed {record.body['seed']}.\n")
