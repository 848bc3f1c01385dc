"""`enbanc prepare`."""

import contextlib
from pathlib import Path
from typing import Annotated

import typer
from typer import Option

from enbanc.cli import cluster_flags as flags
from enbanc.cli.console import Bars, messages, orderly
from enbanc.lab import spread
from enbanc.lab.conditions import load_conditions
from enbanc.lab.drafting import Drafting
from enbanc.lab.topology import load_hosts

app = typer.Typer()


@app.command()
def prepare(
    directory: flags.Directory,
    hosts: Annotated[Path, Option(help="A JSON file of the machines and the nodes that each runs.")],
    conditions: flags.Conditions = None,
    first_port: Annotated[
        int, Option(min=1, max=65000, help="Ports count up from here.")
    ] = spread.FIRST_PORT,
    models: flags.Models = None,
    draft_tokens: flags.DraftTokens = None,
    drafter: flags.Drafter = None,
    second_drafter: flags.SecondDrafter = None,
) -> None:
    """Lay out a test cluster over several machines of a private network."""
    with orderly(), contextlib.closing(Bars()) as bars:
        spread.prepare(
            directory,
            load_hosts(hosts),
            None if conditions is None else load_conditions(conditions),
            drafting=Drafting(draft_tokens, drafter, second_drafter),
            models=models or (),
            first_port=first_port,
            progress=bars,
        )
    messages.print(f"Copy {directory} to each host, and there run: enbanc up --dir {directory} --host NAME")
