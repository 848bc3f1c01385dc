"""`enbanc ngram`."""

import contextlib
from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from enbanc.cli.console import Bars, orderly
from enbanc.models.card import load_tokenizer
from enbanc.models.ngram.folder import read_model, write_public
from enbanc.models.ngram.table import ORDER
from enbanc.models.train import new_folder, public_text, require_new

app = typer.Typer()


@app.command()
def ngram(
    model: Annotated[
        Path,
        Argument(exists=True, file_okay=False, help="A model or a local cluster with the firms' tokenizer."),
    ],
    out: Annotated[Path, Option(help="A new folder for the drafter.")],
    documents: Annotated[
        Path | None,
        Option(
            exists=True, file_okay=False, help="Public documents.", show_default="the stand-ins' licences"
        ),
    ] = None,
) -> None:
    """Build a drafter from public text, in the firms' own tokenizer. It needs no cluster."""
    require_new(out)
    tokenizer = load_tokenizer(model)
    with orderly(interrupted=130), contextlib.closing(Bars()) as bars:
        text = public_text(documents, tokenizer, bars)
        with new_folder(out) as folder:
            write_public(folder, tokenizer, text, ORDER)
    print(f"Drafter {read_model(out)[2]} is in {out} (tokens: {sum(map(len, text)):,})")
