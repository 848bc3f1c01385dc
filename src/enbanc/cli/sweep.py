"""`enbanc sweep`."""

from typing import Annotated

import typer
from typer import Option

from enbanc.cli.console import orderly
from enbanc.lab.sim.sweep import draw, play
from enbanc.lab.study.panel import run_all
from enbanc.lab.topology import usable_cores

app = typer.Typer()


@app.command()
def sweep(
    cases: Annotated[int, Option(min=1, help="Each has the next seed, and takes about a minute.")] = 32,
    seed: Annotated[int, Option(min=0, help="Of the first case.")] = 0,
) -> None:
    """Simulate random clusters with slower firms. It exits with 1 if any loses to one that is all slow."""
    failures = 0
    with orderly(interrupted=130):
        drawn = [draw(seed + number) for number in range(cases)]
        for finding in run_all(play, drawn, min(cases, usable_cores())):
            print(finding, flush=True)
            failures += not finding.holds
    print(f"{cases - failures} of {cases} hold")
    raise typer.Exit(int(failures > 0))
