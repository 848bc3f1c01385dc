"""Runs the engines in turn, and prints the median of each one's speed."""

import os
import tempfile
from pathlib import Path
from typing import Annotated

import typer
from rich.console import Console
from rich.table import Table
from typer import Option

from enbanc.lab.engines.cases import Engine, cases, spread
from enbanc.lab.engines.ours import Ours
from enbanc.lab.engines.pytorch import Transformers


def passes(
    folder: Annotated[Path, typer.Argument(help="A Transformers model.", exists=True)],
    llama_cpp: Annotated[
        Path | None, Option(help="Its llama-batched-bench, built natively.", exists=True)
    ] = None,
    prompt: Annotated[list[int], Option(help="The tokens of each session's prompt.")] = [128, 2048],  # noqa: B006
    threads: Annotated[int, Option(min=1)] = 4,
    repeats: Annotated[int, Option(min=1)] = 3,
) -> None:
    """Compare passes in tokens/s. Pin the command to as many cores as it has threads, as with taskset."""
    os.environ["ENBANC_THREADS"] = str(threads)
    engines: dict[str, Engine] = {"enbanc": Ours(folder)}
    engines |= {
        f"Transformers, {kind}": Transformers(folder, threads, kind) for kind in ("float32", "bfloat16")
    }
    with tempfile.TemporaryDirectory() as scratch:
        if llama_cpp:
            from enbanc.lab.engines.llama_cpp import LlamaCpp, convert  # needs the package `gguf`

            for kind in ("F32", "BF16", "Q8_0"):
                convert(folder, Path(scratch, kind), kind)
                engines[f"llama.cpp, {kind}"] = LlamaCpp(llama_cpp, Path(scratch, kind), threads)
        for engine in engines.values():  # a first call compiles and pages in
            engine(cases(16)[0])
        for size in prompt:
            Console(width=150).print(_measure(engines, size, repeats))


def _measure(engines: dict[str, Engine], prompt: int, repeats: int) -> Table:
    cells: dict[str, list[str]] = {name: [] for name in engines}
    for case in cases(prompt):
        turns = [[case.tokens / engine(case) for engine in engines.values()] for _ in range(repeats)]
        for name, speeds in zip(engines, zip(*turns, strict=True), strict=True):
            cells[name].append(spread(speeds))
    table = Table(f"Prompts of {prompt:,}", *(case.name for case in cases(prompt)), box=None)
    for name, row in cells.items():
        table.add_row(name, *row)
    return table
