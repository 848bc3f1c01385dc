"""`enbanc study`: what each reconstruction costs and changes, and whether `exact` is exact."""

import contextlib
import importlib.util
import os
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Annotated, TypeVar

import typer

from enbanc.cli.console import Bars, orderly
from enbanc.config import DEFAULT_MAX_ENTRIES
from enbanc.lab.study import compression, disclosure, exactness
from enbanc.lab.study.hearing import StudyError
from enbanc.lab.study.panel import run_all
from enbanc.lab.study.report import compression_report, disclosure_report, exactness_report
from enbanc.models.standins import build_standins

app = typer.Typer()

_Trial = TypeVar("_Trial")
_Result = TypeVar("_Result")
Firms = Annotated[int, typer.Option(min=1, max=96)]
Processes = Annotated[int, typer.Option(min=1)]
_PROCESSES = min(os.cpu_count() or 1, 8)


def _run(
    run: Callable[[_Trial], _Result], trials: Sequence[_Trial], firms: int, processes: int
) -> list[_Result]:
    results: list[_Result] = []
    with contextlib.closing(Bars()) as bars:
        build_standins(firms, bars)
        bars("Trials", 0, len(trials))
        for result in run_all(run, trials, processes):
            results.append(result)
            bars("Trials", len(results), len(trials))
    return results


def _temperatures(values: list[float] | None) -> list[float] | None:
    if not all(0 <= value <= 2 for value in values or ()):
        raise typer.BadParameter("a temperature is from 0 to 2")
    return values


@app.callback(invoke_without_command=True)
def study(
    context: typer.Context,
    k: Annotated[list[int] | None, typer.Option(min=1, help="Repeat it for several.")] = None,
    temperature: Annotated[
        list[float] | None, typer.Option(callback=_temperatures, help="Repeat it for several.")
    ] = None,
    prompts: Annotated[int, typer.Option(min=1)] = 32,
    tokens: Annotated[int, typer.Option(min=1, max=4096, help="How far to continue each prompt.")] = 100,
    plots: Annotated[Path | None, typer.Option(file_okay=False, help="A folder to draw into.")] = None,
    firms: Firms = 24,
    seed: int = 0,
    processes: Processes = _PROCESSES,
) -> None:
    """Measure the skew, acceptance, rounds and bytes of each reconstruction and K, on the stand-ins."""
    if context.invoked_subcommand:
        return
    with orderly(interrupted=130):
        if plots:
            if not importlib.util.find_spec("matplotlib"):
                raise StudyError("--plots needs matplotlib: install enbanc with its `test` extra")
            plots.mkdir(parents=True, exist_ok=True)
        ks, temperatures = k or compression.KS, temperature or compression.TEMPERATURES
        trials = compression.plan(ks, temperatures, firms, prompts, tokens, seed)
        findings = _run(compression.measure, trials, firms, processes)
        print(compression_report(findings))
        if plots:
            from enbanc.lab.study.plots import draw

            draw(findings, plots)
        if broken := [found for found in findings if not found.holds]:
            raise StudyError(f"a bound or `exact` failed in {len(broken)} trials, first in {broken[0]}")


@app.command("exactness")
def check_exactness(
    tokens: Annotated[int, typer.Option(min=1, help="How many to compare, at least.")] = 1_200_000,
    full_lists: Annotated[
        float, typer.Option(min=0, max=1, help="The share to compare with `renormalize` on full lists too.")
    ] = 0.2,
    firms: Firms = 24,
    seed: int = 0,
    processes: Processes = _PROCESSES,
) -> None:
    """Compare `exact`, as the engine proves it from short lists, with the reference's full blend."""
    with orderly(interrupted=130):
        trials = exactness.plan(tokens, firms, full_lists, seed)
        comparisons = _run(exactness.compare, trials, firms, processes)
        print(exactness_report(comparisons))
        if faults := [fault for found in comparisons for fault in found.faults]:
            raise StudyError("\n".join(faults[:20]))


@app.command("disclosure")
def check_disclosure(
    tokens: Annotated[int, typer.Option(min=1, help="How many to write, at least.")] = 10_000_000,
    max_entries: Annotated[int, typer.Option(min=1, help="Every firm's cap.")] = DEFAULT_MAX_ENTRIES,
    firms: Firms = 24,
    seed: int = 0,
    processes: Processes = _PROCESSES,
) -> None:
    """Count the follow-ups that `exact` needs under the firms' cap, and the sessions that the cap fails."""
    with orderly(interrupted=130):
        trials = disclosure.plan(tokens, firms, max_entries, seed)
        outcomes = _run(disclosure.attempt, trials, firms, processes)
        print(disclosure_report(outcomes))
        if failed := [trial.name for trial, counts in outcomes if counts["failed"]]:
            raise StudyError(f"the cap failed a session in {len(failed)} trials, first in trial {failed[0]}")
