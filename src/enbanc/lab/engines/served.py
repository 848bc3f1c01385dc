"""Times enbanc and llama-server through `/v1/completions`, in turn and with the same prompts."""

import asyncio
import contextlib
import os
import random
import statistics
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Annotated

import typer
from typer import Option

from enbanc.lab.engines import servers, supplies
from enbanc.lab.engines.cases import Case, spread
from enbanc.lab.engines.load import OUTPUT, speed
from enbanc.lab.engines.ours import Ours
from enbanc.models.card import load_tokenizer
from enbanc.models.standins import held_out_documents

_LOADS = {"1x200": (1, 200), "64x200": (64, 200), "16x2000": (16, 2000)}
"""Sessions at once, and the tokens of each prompt."""

Prompts = Callable[[int, int], list[list[int]]]


def served(
    model: Annotated[str, Option(help=f"One of {', '.join(supplies.MODELS)}.")] = supplies.MODELS[0],
    load: Annotated[list[str], Option(help="Sessions at once, and each prompt's tokens.")] = [*_LOADS],  # noqa: B006
    bits: Annotated[list[int], Option(help="Our formats.")] = [16, 8, 4],  # noqa: B006
    gguf: Annotated[list[str], Option(help="llama-server's formats.")] = ["BF16", "Q8_0", "Q4_0"],  # noqa: B006
    llama_server: Annotated[Path | None, Option(exists=True, show_default="built from source")] = None,
    top_k: Annotated[int, Option(help="For llama-server. At 0 it samples from all tokens, as we do.")] = 0,
    threads: Annotated[int, Option(min=1)] = 4,
    repeats: Annotated[int, Option(min=1)] = 3,
) -> None:
    """Compare whole servers in tokens/s. Pin the command to as many cores as it has threads, with taskset."""
    if model not in supplies.MODELS or set(load) - _LOADS.keys() or set(bits) - {16, 8, 4}:
        raise typer.BadParameter("--help lists the choices for --model, --load and --bits")
    program, prompts = llama_server or supplies.native_llama_server(), _prompts(supplies.original(model))
    folders = {f"enbanc, {each} bits": supplies.ours(model, each) for each in bits}
    files = {f"llama-server, {each}": supplies.theirs(model, each) for each in gguf}
    for name in load:
        sessions, size = _LOADS[name]
        with contextlib.ExitStack() as stack:
            starting = {own: servers.enbanc(folder, threads) for own, folder in folders.items()}
            for other, file in files.items():
                starting[other] = servers.llama(program, file, threads, sessions, size + OUTPUT + 8, top_k)
            running = {engine: stack.enter_context(each) for engine, each in starting.items()}
            speeds = dict(
                zip(running, _turns([*running.values()], prompts, sessions, size, repeats), strict=True)
            )
        kind = "in all" if sessions > 1 else "after the first"
        print(f"\n{model}, {name}: tokens/s {kind}. The load average is {os.getloadavg()[0]:.1f}")
        for engine, own in speeds.items():
            others = files if engine in folders else ()
            ratios = [
                f"{statistics.median(own) / statistics.median(speeds[other]):.2f} x {files[other].stem}"
                for other in others
            ]
            print(f"  {engine:20}{spread(own):26}{', '.join(ratios)}", flush=True)
        for engine in folders if sessions == 1 else ():
            token_ms, pass_ms = (
                1e3 / statistics.median(speeds[engine]),
                1e3 * _pass_s(folders[engine], size, threads),
            )
            print(f"  {engine:20}{pass_ms:.1f} ms a token in the pass, {token_ms - pass_ms:.1f} outside")


def _prompts(folder: Path) -> Prompts:
    """Licence text, cut at random places, so that no server has a prompt's start in its cache."""
    text, chance = load_tokenizer(folder).encode("\n\n".join(held_out_documents())), random.Random(0)
    return lambda count, size: [text[at : at + size] for at in chance.sample(range(len(text) - size), count)]


def _turns(
    running: Sequence[servers.Server], prompts: Prompts, sessions: int, size: int, repeats: int
) -> list[list[float]]:
    for server in running:  # a first request pages in
        asyncio.run(speed(server, prompts(1, 16)))
    speeds: list[list[float]] = [[] for _ in running]
    for _ in range(repeats):
        same = prompts(sessions, size)
        for server, own in zip(running, speeds, strict=True):
            measured = asyncio.run(speed(server, same))
            own.append(measured.total if sessions > 1 else measured.session)
    return speeds


def _pass_s(folder: Path, size: int, threads: int) -> float:
    """One session's pass with nothing around it, halfway through the output."""
    os.environ["ENBANC_THREADS"] = str(threads)
    engine, case = Ours(folder), Case("", size + OUTPUT // 2, 1, 1)
    return statistics.median(engine(case) for _ in range(9)) / case.tokens
