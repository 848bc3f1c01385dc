"""`enbanc quantize`."""

import contextlib
from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from enbanc.cli import evaluate
from enbanc.cli.console import Bars, orderly
from enbanc.models import sanity
from enbanc.models.adapters import base_of
from enbanc.models.backends import needing_transformers
from enbanc.models.train import new_folder, require_new

app = typer.Typer()


@app.command()
def quantize(
    folder: Annotated[Path, Argument(exists=True, file_okay=False, help="A Transformers model or adapter.")],
    out: Annotated[Path, Option(help="A new folder for the result.")],
    bits: Annotated[int, Option(help="8 or 4.")] = 8,
    documents: Annotated[
        Path | None,
        Option(exists=True, help="Held-out text to measure the loss on.", show_default="built-in clauses"),
    ] = None,
) -> None:
    """Convert a model to integer weights for size and speed, and show its loss before and after."""
    if bits not in (4, 8):
        raise typer.BadParameter("--bits must be 8 or 4")
    require_new(out)
    texts = evaluate.read(documents) if documents else list(sanity.TEXT)
    making = new_folder(out, folder, base_of(folder))
    with orderly(interrupted=130), contextlib.closing(Bars()) as bars, making as partial:
        before = evaluate.measure(folder, texts, bars)
        with needing_transformers(folder):
            from enbanc.models.hf import quantize as conversion
        conversion.quantize(folder, partial, bits, bars)
        after = evaluate.measure(partial, texts, bars)
    evaluate.show("Model", [before, after])
    print(f"Model {after.roster} is in {out}")
