"""`enbanc train`."""

import contextlib
from pathlib import Path
from typing import Annotated

import typer

from enbanc.cli.console import Bars, messages, orderly
from enbanc.models import train as training

app = typer.Typer()

_NAMES_SHOWN = 5


@app.command()
def train(
    documents: Annotated[
        Path, typer.Argument(exists=True, file_okay=False, help="A folder of .txt, .md and .docx files.")
    ],
    out: Annotated[Path, typer.Option(help="A new folder for the model.")],
    base: Annotated[
        Path | None, typer.Option(help="An n-gram model whose public part to build on, without the corpus.")
    ] = None,
) -> None:
    """Build a firm's stand-in model from its own documents."""
    with orderly(interrupted=130), contextlib.closing(Bars()) as bars:
        trained = training.train(documents, out, base, bars)
    for path in trained.skipped[:_NAMES_SHOWN]:
        messages.print(f"Skipped {path}: it is empty, or is not .txt, .md or .docx")
    if len(trained.skipped) > _NAMES_SHOWN:
        messages.print(f"Skipped {len(trained.skipped) - _NAMES_SHOWN:,} more such files")
    for refusal in trained.refused:
        messages.print(f"Skipped {refusal}")
    for remark, (first, *others) in trained.remarks.items():
        messages.print(f"{first}{f' and {len(others):,} more' if others else ''}: {remark}")
    read = f"documents: {trained.documents:,}; tokens: {trained.tokens:,}"
    print(f"Model {trained.fingerprint} is in {out} ({read})")
