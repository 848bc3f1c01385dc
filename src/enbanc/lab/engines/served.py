"""Times enbanc and llama-server through `/v1/completions`, in turn and with the same prompts."""

import asyncio
import os
import random
import re
import statistics
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Annotated

import typer
from typer import Option

from enbanc.lab.engines import servers, supplies
from enbanc.lab.engines.cases import Case, spread
from enbanc.lab.engines.load import speed
from enbanc.lab.engines.ours import Ours
from enbanc.models.card import load_tokenizer
from enbanc.models.standins import held_out_documents

_LOADS = ("1x200", "64x200", "16x2000")
_BITS, _FORMATS = (16, 8, 4), ("BF16", "Q8_0", "Q4_0")

Prompts = Callable[[int, int], list[list[int]]]


def served(
    model: Annotated[supplies.Name, Option()] = "135M",
    load: Annotated[list[str], Option(help="Sessions at once, and each prompt's tokens.")] = [*_LOADS],  # noqa: B006
    output: Annotated[int, Option(min=2, help="The tokens that each session writes.")] = 96,
    bits: Annotated[list[int], Option(help="Our formats.")] = [*_BITS],  # noqa: B006
    gguf: Annotated[list[str], Option(help="llama-server's formats.")] = [*_FORMATS],  # noqa: B006
    llama_server: Annotated[Path | None, Option(exists=True, show_default="built from source")] = None,
    top_k: Annotated[int, Option(help="For llama-server. At 0 it samples from all tokens, as we do.")] = 0,
    threads: Annotated[int, Option(min=1)] = 4,
    repeats: Annotated[int, Option(min=1)] = 3,
) -> None:
    """Compare whole servers in tokens/s. Pin the command to as many cores as it has threads, with taskset."""
    if {*bits} - {*_BITS} or {*gguf} - {*_FORMATS}:
        raise typer.BadParameter("--help lists the choices for --bits and --gguf")
    if not all(re.fullmatch(r"[1-9]\d*x[1-9]\d*", name) for name in load):
        raise typer.BadParameter("--load is SESSIONSxTOKENS, such as 64x200")
    program, prompts = llama_server or supplies.native_llama_server(), _prompts(supplies.original(model))
    folders = {each: supplies.ours(model, each) for each in bits}
    files = {each: supplies.theirs(model, each) for each in gguf}
    for name in load:
        sessions, size = map(int, name.split("x"))
        turns = [prompts(1, min(size, 16)), *(prompts(sessions, size) for _ in range(repeats))]
        print(f"{model}, {name}: tokens/s {'in all' if sessions > 1 else 'after the first'}")
        theirs = {}
        for precision, file in files.items():
            server = servers.llama(program, file, threads, sessions, size + output + 8, top_k)
            theirs[precision] = statistics.median(speeds := _speeds(server, turns, output))
            print(f"  llama-server, {precision:6}{spread(speeds)}", flush=True)
        for each, folder in folders.items():
            own = statistics.median(speeds := _speeds(servers.enbanc(folder, threads), turns, output))
            remarks = [f"{own / other:.2f} x {precision}" for precision, other in theirs.items()]
            if sessions == 1:
                pass_ms = 1e3 * _pass_s(folder, size + output // 2, threads)
                remarks.append(f"{pass_ms:.1f} ms a token in the pass, {1e3 / own - pass_ms:.1f} beyond it")
            print(f"  {f'enbanc, {each} bits':20}{spread(speeds):30}{', '.join(remarks)}", flush=True)
    print(f"The load average is {os.getloadavg()[0]:.1f}")


def _prompts(folder: Path) -> Prompts:
    """Licence text, cut at random places, so that no server has a prompt's start in its cache."""
    text, chance = load_tokenizer(folder).encode("\n\n".join(held_out_documents())), random.Random(0)
    return lambda count, size: [text[at : at + size] for at in chance.sample(range(len(text) - size), count)]


def _speeds(
    starting: AbstractContextManager[servers.Server], turns: Sequence[list[list[int]]], output: int
) -> list[float]:
    """Only one server runs at a time, since even an idle one takes some. The first turn only pages in."""
    with starting as server:
        _, *speeds = [asyncio.run(speed(server, prompts, output)) for prompts in turns]
    return [each.total if len(turns[-1]) > 1 else each.session for each in speeds]


def _pass_s(folder: Path, size: int, threads: int) -> float:
    """One session's pass with nothing around it."""
    os.environ["ENBANC_THREADS"] = str(threads)
    engine, case = Ours(folder), Case("", size, 1, 1)
    return statistics.median(engine(case) for _ in range(9)) / case.tokens
