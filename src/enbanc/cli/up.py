"""`enbanc up`."""

import contextlib
from pathlib import Path
from typing import Annotated

import typer
from typer import Option

from enbanc.cli.console import Bars, messages, orderly
from enbanc.lab.conditions import load_conditions
from enbanc.lab.home import Home
from enbanc.lab.layout import Options
from enbanc.lab.manifest import manifest_path
from enbanc.lab.up import running

app = typer.Typer()


@app.command()
def up(
    directory: Annotated[Path, Option("--dir", help="Where the cluster keeps its models, keys and data.")],
    port: Annotated[int, Option(min=0, max=65535, help="The gateway's port. 0 picks a free one.")] = 8400,
    conditions: Annotated[
        str | None, Option(help="A conditions file, or a built-in name such as `reference`.")
    ] = None,
    draft_tokens: Annotated[int | None, Option(min=0, max=64, help="The longest draft.")] = None,
    drafter: Annotated[str | None, Option(help="Another drafter's folder, or `none`.")] = None,
    parent: Annotated[int | None, Option(hidden=True, help="Stop when this parent process ends.")] = None,
) -> None:
    """Run a whole cluster on this machine, restarting any node that dies, until Ctrl-C."""
    home = Home(directory.resolve())
    options = Options(port=port, draft_tokens=draft_tokens, drafter=drafter)
    with orderly(), contextlib.closing(Bars()) as bars:
        chosen = None if conditions is None else load_conditions(conditions)
        with running(home, chosen, options, bars, parent) as cluster:
            bars.close()
            messages.print(f"Serving at {cluster.publish().url}. The keys are in {manifest_path(home.root)}")
            for node in cluster.restarts():
                messages.print(f"Restarted {node.name}. Its log is {node.log}")
