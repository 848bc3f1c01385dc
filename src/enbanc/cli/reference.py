"""`enbanc reference`: the text that each request must give, computed on this machine alone."""

import functools
import itertools
import json
import multiprocessing
import os
import signal
import threading
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Annotated, NamedTuple

import msgspec
import typer

from enbanc import reference
from enbanc.constraints.automaton import unpack
from enbanc.constraints.jobs import with_automaton
from enbanc.domain.request import SessionRequest, convert, parse_object, resolve
from enbanc.domain.roster import Roster
from enbanc.domain.settings import Settings
from enbanc.domain.tokenizer import Tokenizer
from enbanc.errors import ConfigError
from enbanc.jit import kernel_threads
from enbanc.models.bans import with_bans
from enbanc.models.base import Model
from enbanc.models.card import roster_tokenizer
from enbanc.models.firms import load_model

app = typer.Typer()


class _Job(NamedTuple):
    models: list[Model]
    roster: Roster
    tokenizer: Tokenizer
    prompt: list[int]
    settings: Settings


_inherited: list[_Job] = []
"""In a forked process, every job. Models cannot be pickled."""


@app.command()
def main(
    folder: Annotated[Path, typer.Option("--dir", help="The folder of `enbanc up`.", exists=True)],
    requests: Annotated[typer.FileBinaryRead, typer.Option(help="One request body a line; - is stdin.")],
) -> None:
    """Print the tokens and text of each request, with no drafter, network or store."""
    load = functools.cache(lambda path: load_model(path).by_fingerprint())

    @functools.cache
    def panel(name: str) -> tuple[Roster, list[Model], Tokenizer]:
        paths = {path.stem: path for path in folder.glob("rosters/*.json")}
        if name not in paths:
            raise ValueError(f"{folder / 'rosters'} holds no roster named {name!r}")
        roster = msgspec.json.decode(paths[name].read_bytes(), type=Roster)
        homes = []
        for member in roster.members:
            held = sorted((folder / "firms" / member.firm).glob("model*/"))
            home = next((path for path in held if member.model in load(path)), None)
            if home is None:
                raise ValueError(f"{folder / 'firms' / member.firm} holds no model {member.model}")
            homes.append(home)
        seats = zip(homes, roster.members, strict=True)
        models = [with_bans(load(home)[member.model], roster.vocabulary.banned) for home, member in seats]
        return roster, models, roster_tokenizer(roster.vocabulary.tokenizer, folder / "rosters", homes)

    jobs, fault = [], None
    for number, line in enumerate(requests.read().removeprefix(b"\xef\xbb\xbf").splitlines(), 1):
        if not line.strip():
            continue
        try:
            fields = parse_object(line)
            automaton, request = fields.pop("automaton", ""), convert(fields, SessionRequest)
            if request.mask:
                raise ValueError("in place of mask, give the text that the session's masking reports")
            if request.seed is None and request.temperature != 0:
                raise ValueError("seed is required: use the one that the session reports")
            roster, models, tokenizer = panel(request.roster or "current")
            prompt, settings = resolve(request, roster, tokenizer.encode, chat=tokenizer)
            if automaton:
                settings = _with_stored(settings, automaton)
            settings = reference.compiled(tokenizer, prompt, settings)
        except ValueError as error:
            fault = ConfigError(f"{requests.name}, line {number}: {error}")
            break
        jobs.append(_Job(models, roster, tokenizer, prompt, settings))
    for result in _results(jobs):
        thought = {"thought": result.thought} if result.thought else {}
        print(json.dumps({"tokens": result.tokens, "text": result.text, **thought}), flush=True)
    if fault:
        raise fault


def _with_stored(settings: Settings, automaton: object) -> Settings:
    """A session's own automaton has its placeholders, and gives its text whatever this release compiles."""
    if not settings.constraint:
        raise ValueError("automaton needs the session's structured_outputs, bad_words or tools")
    unpack(packed := msgspec.convert(automaton, bytes))
    return with_automaton(settings, packed)


def _results(jobs: list[_Job]) -> Iterator[reference.Generated]:
    """In order. A network is not forked: it has threads of its own, and a cache in every process."""
    processes = min(kernel_threads(), len(jobs))
    if processes < 2 or not all(model.thread_safe for job in jobs for model in job.models):
        yield from itertools.starmap(reference.generate, jobs)
        return
    for job in {job.settings.reconstruction: job for job in jobs}.values():
        first = msgspec.structs.replace(job.settings, max_tokens=1)
        reference.generate(*job._replace(settings=first))  # so that kernels are loaded once
    pool = ProcessPoolExecutor(processes, multiprocessing.get_context("fork"), _inherit, (jobs,))
    try:
        yield from pool.map(_run, range(len(jobs)))
    finally:
        pool.shutdown(cancel_futures=True)


def _inherit(jobs: list[_Job]) -> None:
    """Start a forked process, which must not outlive a parent that is killed."""

    def follow() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    _inherited.extend(jobs)
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    threading.Thread(target=follow, daemon=True).start()


def _run(index: int) -> reference.Generated:
    return reference.generate(*_inherited[index])
