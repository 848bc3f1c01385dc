"""The stand-in firms and their prompts, and the processes that share a study's trials."""

import functools
import multiprocessing
import random
import signal
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple, TypeVar

from enbanc.domain.request import MAX_SEED
from enbanc.domain.roster import Member, Roster
from enbanc.domain.settings import Settings
from enbanc.models.base import Model
from enbanc.models.drafters import load_drafter
from enbanc.models.firms import load_model
from enbanc.models.standins import build_standins, held_out_documents, standin_tokenizer

_Trial = TypeVar("_Trial")
_Result = TypeVar("_Result")
_PROMPT_TOKENS = 20, 600


class Prompted(NamedTuple):
    prompt: list[int]
    settings: Settings


class Ensemble(NamedTuple):
    roster: Roster
    models: Sequence[Model]
    drafter: Model


@functools.cache
def standin_panel(firms: int, uneven: bool = False) -> Ensemble:
    """On an uneven panel, each firm has half the weight of the one before."""
    built = build_standins(firms)
    models = [load_model(folder) for folder in built.firms]
    members = tuple(
        Member(folder.name, 0.5**seat if uneven else 1.0, model.fingerprint)
        for seat, (folder, model) in enumerate(zip(built.firms, models, strict=True))
    )
    roster = Roster(members, models[0].vocabulary, models[0].context)
    return Ensemble(roster, models, load_drafter(built.drafter))


@functools.cache
def _held_out() -> list[int]:
    return standin_tokenizer().encode("\n\n".join(held_out_documents()))


def openings(count: int, name: str) -> Iterator[tuple[list[int], int]]:
    """Prompts cut at random from the held-out text, each with a seed. `name` fixes them."""
    rng, text = random.Random(name), _held_out()
    for _ in range(count):
        size = rng.randint(*_PROMPT_TOKENS)
        start = rng.randrange(1, len(text) - size)
        yield [text[0], *text[start : start + size]], rng.randint(0, MAX_SEED)


def run_all(run: Callable[[_Trial], _Result], trials: Sequence[_Trial], processes: int) -> Iterator[_Result]:
    """Each trial's result, in order."""
    if processes == 1:
        yield from map(run, trials)
        return
    context = multiprocessing.get_context("spawn")
    pool = ProcessPoolExecutor(processes, context, signal.signal, (signal.SIGINT, signal.SIG_DFL))
    try:
        yield from pool.map(run, trials)
    finally:
        pool.shutdown(cancel_futures=True)
