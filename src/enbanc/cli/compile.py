"""`enbanc compile`."""

from pathlib import Path
from typing import Annotated

import typer

from enbanc.lab.warm import warming

app = typer.Typer()


@app.command()
def main(
    folders: Annotated[
        list[Path] | None,
        typer.Argument(exists=True, file_okay=False, help="The node's models, or its drafter."),
    ] = None,
) -> None:
    """Compile the kernels now, so that a node's first start after an upgrade need not."""
    with warming(again=True) as add_model:
        for folder in folders or ():
            add_model(folder)
