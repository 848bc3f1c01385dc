"""`enbanc evaluate`."""

import contextlib
import math
import sys
from pathlib import Path
from typing import Annotated

import numpy as np
import typer
from typer import Argument, Option

from enbanc.cli import remote
from enbanc.cli.administration import table
from enbanc.cli.console import Bars, orderly
from enbanc.decoding.loss import blended_loss
from enbanc.documents import files_under, is_document, read_document
from enbanc.domain.evaluation import NOISE, Evaluation
from enbanc.gateway.routes.evaluations import NewEvaluation
from enbanc.models import likelihood
from enbanc.models.card import ModelError, load_tokenizer
from enbanc.models.firms import load_model
from enbanc.models.passages import cut

app = typer.Typer()
_TIMEOUT_S = 6 * 3600
"""The gateway says nothing until the slowest firm has read all of the text."""


@app.command()
def evaluate(
    documents: Annotated[
        Path, Argument(exists=True, help="A .txt, .md or .docx file that no firm trained on, or a folder.")
    ],
    rosters: Annotated[
        list[str] | None,
        Option("--roster", help="Repeat it to compare rosters.", show_default="the current one"),
    ] = None,
    models: Annotated[
        list[Path] | None,
        Option("--model", exists=True, file_okay=False, help="Measure your own model, and send nothing."),
    ] = None,
    yes: Annotated[bool, Option("--yes", help="Do not ask before sending the text to the firms.")] = False,
    url: remote.Url = None,
    key: remote.Key = None,
    ca_file: remote.CaFile = None,
    directory: remote.Directory = None,
) -> None:
    """Measure how well the blend, or a firm's own model, predicts held-out text. Lower is better."""
    if models and rosters:
        raise typer.BadParameter("give --roster or --model, not both")
    texts = read(documents)
    if models:
        with orderly(interrupted=130), contextlib.closing(Bars()) as bars:
            results = [measure(folder, texts, bars) for folder in models]
        show("Model", results)
        return
    client = remote.connect(url, key, ca_file, directory, admin=True, timeout_s=_TIMEOUT_S)
    typer.echo("warning: every firm of the roster will be sent this text, and it is not masked.", err=True)
    if sys.stdin.isatty() and not yes:
        typer.confirm("Send it?", abort=True, err=True)
    asked = [NewEvaluation(texts, roster) for roster in rosters or ()] or [NewEvaluation(texts)]
    show("Roster", [client.call("POST", "/v1/admin/evaluations", Evaluation, each) for each in asked])
    typer.echo(f"Each loss is blurred by about {NOISE}, so that no firm's own can be worked out.")


def read(source: Path) -> list[str]:
    paths = files_under(source) if source.is_dir() else [source]
    documents = {path: read_document(path) for path in paths if is_document(path)}
    for path, document in documents.items():
        for remark in document.remarks:
            remote.note(f"{path}: {remark}")
    if not (texts := [document.text for document in documents.values() if document.text]):
        raise ModelError(f"{source} has no .txt, .md or .docx file with text in it")
    return texts


def measure(folder: Path, texts: list[str], bars: Bars) -> Evaluation:
    model, loss = load_model(folder), 0.0
    passages = cut(texts, load_tokenizer(folder), model.context)
    if not passages.predicted:
        raise ModelError("the documents are too short to predict anything in them")
    for done, passage in enumerate(passages.tokens, 1):
        loss += blended_loss(np.array([likelihood.codes(model, 0, passage, 1, len(passage))]), [1])
        model.forget(0)
        bars(f"Measuring {folder.name}", done, len(passages.tokens))
    return Evaluation(model.fingerprint, passages.predicted, passages.bytes, loss / passages.predicted)


def show(kind: str, results: list[Evaluation]) -> None:
    """Bits a byte can be compared between tokenizers, so the change from the first row is in those."""
    bits = [each.loss * each.tokens / each.bytes / math.log(2) for each in results]
    rows = [
        [each.roster, f"{each.tokens:,}", f"{each.loss:.3f}", f"{math.exp(each.loss):.2f}", f"{own:.4f}"]
        for each, own in zip(results, bits, strict=True)
    ]
    for row, own in zip(rows[1:], bits[1:], strict=True):
        row.append(f"{own - bits[0]:+.4f}")
    header = [kind, "Tokens", "Nats a token", "Perplexity", "Bits a byte", "Change"]
    table(header[: len(rows[-1])], rows)
