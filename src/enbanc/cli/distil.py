"""`enbanc distil`."""

import contextlib
import functools
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

import numpy as np
import typer
from typer import Option

from enbanc.cli import remote
from enbanc.cli.console import Bars, orderly
from enbanc.client import Client
from enbanc.decoding.arrays import I32
from enbanc.domain.tokenizer import SentencePiece, Tokenizer
from enbanc.jit import kernel_threads
from enbanc.lab.home import Home
from enbanc.models.adapters import base_of
from enbanc.models.backends import load
from enbanc.models.card import ModelError, backend_of, load_tokenizer
from enbanc.models.distilled import lessons, samples
from enbanc.models.distilled.acceptance import Acceptance, acceptance
from enbanc.models.distilled.folder import MAX_VOCABULARY, read_drafter
from enbanc.models.distilled.generating import Collection, Request, generate
from enbanc.models.distilled.prompts import Prompts
from enbanc.models.distilled.train import DEFAULT_TOKENS, OUTPUT_TOKENS, train_drafter
from enbanc.models.standins import Progress
from enbanc.models.train import new_folder, public_text, require_new

app = typer.Typer()
_NETWORK_SESSIONS, _NGRAM_SESSIONS = 16, 64
_MOST_THREADS = 8
"""A lesson is too short to keep more of them busy."""


@dataclass(frozen=True)
class _Job:
    out: Path
    samples: Path
    prompts: Path | None
    tokenizer: Tokenizer
    connect: Callable[[], Client]
    progress: Progress

    def public(self) -> list[I32]:
        return public_text(self.prompts, self.tokenizer, self.progress)

    def generate(self, requests: Iterator[Request], file: Collection, tokens: int, sessions: int) -> None:
        def show(done: int) -> None:
            self.progress("Generating", min(done, tokens), tokens)

        generate(self.connect(), self.tokenizer, requests, file, sessions, show)


@app.command()
def distil(
    out: Annotated[Path, Option(help="A new folder for the drafter.")],
    samples: Annotated[
        Path, Option(dir_okay=False, help="The file of generated text. A later run adds to it.")
    ],
    base: Annotated[
        Path | None,
        Option(
            exists=True,
            file_okay=False,
            help="The public network to tune. Without one, a 4-gram is trained.",
            show_default="the base of the adapters in --dir",
        ),
    ] = None,
    tokens: Annotated[
        int | None,
        Option(
            min=OUTPUT_TOKENS,
            help="How much text to train on.",
            show_default=f"{lessons.DEFAULT_TOKENS:,}; for the stand-ins' 4-gram, {DEFAULT_TOKENS:,}",
        ),
    ] = None,
    sessions: Annotated[
        int | None,
        Option(
            min=1,
            max=1000,
            help="How many to keep open at once.",
            show_default=f"{_NETWORK_SESSIONS}; for a 4-gram, {_NGRAM_SESSIONS}",
        ),
    ] = None,
    prompts: Annotated[
        Path | None,
        Option(
            exists=True, file_okay=False, help="Public documents.", show_default="the stand-ins' licences"
        ),
    ] = None,
    tokenizer_folder: Annotated[
        Path | None,
        Option(
            "--tokenizer",
            exists=True,
            help="A folder with the firms' tokenizer.",
            show_default="--dir, or else --base",
        ),
    ] = None,
    url: remote.Url = None,
    key: remote.Key = None,
    ca_file: remote.CaFile = None,
    directory: remote.Directory = None,
) -> None:
    """Generate text from public prompts, as any user could, and train a drafter on it."""
    require_new(out)
    if not (source := tokenizer_folder or directory or base):
        raise ModelError("name a public network with --base, or the firms' tokenizer with --tokenizer")
    tokenizer, base = load_tokenizer(source), base or (directory and _shared_base(directory))
    if not (base or tokens or isinstance(tokenizer, SentencePiece)):
        raise ModelError(
            "a 4-gram of real firms' text would take weeks to distil: name a public network to tune with "
            "--base, or build a 4-gram of public text with `enbanc ngram`. To go on anyway, give --tokens"
        )
    with orderly(interrupted=130), contextlib.closing(Bars()) as bars:
        connect = functools.partial(remote.connect, url, key, ca_file, directory)
        job = _Job(out, samples, prompts, tokenizer, connect, bars)
        if base:
            report = _network(job, base, tokens or lessons.DEFAULT_TOKENS, sessions or _NETWORK_SESSIONS)
        else:
            report = _ngram(job, tokens or DEFAULT_TOKENS, sessions or _NGRAM_SESSIONS)
    print(report)


def _shared_base(directory: Path) -> Path | None:
    """The base of a local cluster's adapters. A firm's whole model is its own, so is never taken."""
    home = Home(directory)
    models = [home.model(index) for index in range(len(home.current_roster().members))]
    return next((base_of(model) for model in models if base_of(model) != model), None)


def _network(job: _Job, base: Path, tokens: int, sessions: int) -> str:
    if backend_of(base) != "transformers" or base_of(base) != base:
        raise ModelError(f"--base must be a whole Transformers model, which {base} is not")
    if not job.tokenizer.suits(load_tokenizer(base).vocabulary):
        raise ModelError(f"{base} has another tokenizer than the firms, so it cannot draft for them")
    untuned = load(base)  # before any text is paid for, since it may be refused
    try:
        from enbanc.models.distilled.tune import tune
    except ModuleNotFoundError as error:
        raise ModelError(f"tuning needs {error.name}: install enbanc with its `transformers` extra") from None
    with lessons.opened(job.samples, job.tokenizer) as file:
        if not file.suffice(tokens):
            job.generate(file.requests(Prompts(job.public(), job.tokenizer), tokens), file, tokens, sessions)
    before, training = acceptance(untuned, file.held_out), file.first(tokens)
    threads = min(kernel_threads(), _MOST_THREADS)
    del untuned
    with new_folder(job.out, base) as folder:
        tune(base, training, job.tokenizer.vocabulary, folder, threads, job.progress)
        tuned = load(folder)
    return "\n".join(
        [
            f"Drafter {tuned.fingerprint} is in {job.out} (tokens: {lessons.length(training):,})",
            f"On {lessons.length(file.held_out):,} tokens from {len(file.held_out):,} held-out prompts, "
            f"at temperature {lessons.TEMPERATURE}:",
            _line("before tuning", before),
            _line("after tuning", acceptance(tuned, file.held_out)),
        ]
    )


def _line(label: str, accepted: Acceptance) -> str:
    return f"  {label + ':':<15}{accepted.first:.1%} guessed, {accepted.four:.1%} in the best four"


def _ngram(job: _Job, tokens: int, sessions: int) -> str:
    if (size := job.tokenizer.vocabulary.size) > MAX_VOCABULARY:
        raise ModelError(
            f"a distilled 4-gram holds at most {MAX_VOCABULARY:,} tokens, and the tokenizer has {size:,}"
        )
    wanted = -(-tokens // OUTPUT_TOKENS)
    with samples.opened(job.samples, job.tokenizer) as file:
        if len(file) < wanted:
            job.generate(file.requests(np.concatenate(job.public()), wanted), file, tokens, sessions)
        with new_folder(job.out) as folder:
            train_drafter(file.texts(wanted), job.tokenizer, folder, job.progress)
    card, _ = read_drafter(job.out)
    return f"Drafter {card.checksum[:16]} is in {job.out} (tokens: {wanted * OUTPUT_TOKENS:,})"
