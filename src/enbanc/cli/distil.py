"""`enbanc distil`."""

import contextlib
from pathlib import Path
from typing import Annotated

import numpy as np
import typer
from typer import Option

from enbanc.cli import remote
from enbanc.cli.console import Bars, orderly
from enbanc.decoding.arrays import I32
from enbanc.domain.tokenizer import Tokenizer
from enbanc.models.card import ModelError, load_tokenizer
from enbanc.models.distilled import samples as sampling
from enbanc.models.distilled.folder import MAX_VOCABULARY
from enbanc.models.distilled.train import DEFAULT_TOKENS, OUTPUT_TOKENS, train_drafter
from enbanc.models.drafters import load_drafter
from enbanc.models.standins import Progress, public_tokens, standin_tokenizer
from enbanc.models.train import new_folder, read_tokens, require_new

app = typer.Typer()


@app.command()
def distil(
    out: Annotated[Path, Option(help="A new folder for the drafter.")],
    samples: Annotated[
        Path, Option(dir_okay=False, help="The file of generated text. A later run adds to it.")
    ],
    tokens: Annotated[int, Option(min=OUTPUT_TOKENS, help="How much text to train on.")] = DEFAULT_TOKENS,
    sessions: Annotated[int, Option(min=1, max=1000, help="How many to keep open at once.")] = 64,
    prompts: Annotated[
        Path | None,
        Option(
            exists=True, file_okay=False, help="Public documents.", show_default="the stand-ins' licences"
        ),
    ] = None,
    tokenizer_folder: Annotated[
        Path | None,
        Option("--tokenizer", exists=True, help="A folder with the firms' tokenizer.", show_default="--dir"),
    ] = None,
    url: remote.Url = None,
    key: remote.Key = None,
    ca_file: remote.CaFile = None,
    directory: remote.Directory = None,
) -> None:
    """Generate text from public prompts, as any user could, and train a small drafter on it."""
    require_new(out)
    if not (source := tokenizer_folder or directory):
        raise ModelError("--tokenizer must name the folder of a drafter or model with the firms' tokenizer")
    tokenizer, wanted = load_tokenizer(source), -(-tokens // OUTPUT_TOKENS)
    if (size := tokenizer.vocabulary.size) > MAX_VOCABULARY:
        raise ModelError(
            f"a distilled drafter holds at most {MAX_VOCABULARY:,} tokens, and {source} has {size:,}"
        )
    with (
        orderly(interrupted=130),
        contextlib.closing(Bars()) as bars,
        sampling.opened(samples, tokenizer) as file,
    ):
        if len(file) < wanted:
            client = remote.connect(url, key, ca_file, directory)
            public = _public(prompts, tokenizer, bars)
            sampling.generate(client, tokenizer, public, file, wanted, sessions, bars)
        with new_folder(out) as folder:
            train_drafter(file.texts(wanted), tokenizer, folder, bars)
    print(f"Drafter {load_drafter(out).fingerprint} is in {out} (tokens: {wanted * OUTPUT_TOKENS:,})")


def _public(prompts: Path | None, tokenizer: Tokenizer, progress: Progress) -> I32:
    if prompts:
        return np.concatenate(read_tokens(prompts, tokenizer, progress)[0])
    text = standin_tokenizer().decode(public_tokens(progress).tolist())
    return np.array(tokenizer.encode(text)[len(tokenizer.opening) :], np.int32)
