"""`enbanc bench`."""

import importlib.util
import math
import secrets
import shlex
from pathlib import Path
from typing import Annotated

import msgspec
import typer
from typer import Argument, Option

from enbanc.cli import guiding
from enbanc.cli.console import messages, orderly
from enbanc.domain.settings import Reconstruction
from enbanc.lab.bench import batch, builtin, heavy, overload
from enbanc.lab.bench.load import Timing
from enbanc.lab.bench.report import lines
from enbanc.lab.bench.run import Plan, run, run_batch, run_heavy
from enbanc.lab.conditions import load_conditions

app = typer.Typer()
_TO_THE_END = Timing(0, math.inf, math.inf)
_TIMINGS = builtin.TIMINGS | {batch.NAME: Timing()} | overload.TIMINGS


@app.command()
def bench(
    workload: Annotated[
        str, Argument(help=f"{', '.join(_TIMINGS)}, heavy[:CASE,...], or a JSON Lines file.")
    ],
    conditions: Annotated[
        str | None, Option(help="A conditions file or a built-in name.", show_default="reference")
    ] = None,
    directory: Annotated[
        Path | None, Option("--dir", help="Use the cluster that runs here, or else start one here.")
    ] = None,
    blind: Annotated[
        bool, Option("--blind", help="Ask for 3,200 tokens, and cancel at the request's real length.")
    ] = False,
    publish: Annotated[
        bool,
        Option("--publish", help="Publish the commonest templates for the run, up to half of the cache."),
    ] = False,
    mask: Annotated[
        bool, Option("--mask", help="Mask every request as the page does: a preview, and then the session.")
    ] = False,
    reconstruction: Annotated[Reconstruction | None, Option(help="For every request.")] = None,
    k: Annotated[int | None, Option("--k", min=1, help="For every request.")] = None,
    schema: guiding.Schema = None,
    seed: Annotated[int | None, Option(min=0, help="Fixes the requests.", show_default="random")] = None,
    json: Annotated[Path | None, Option(help="Write every figure and session to this file.")] = None,
    warm_up: Annotated[float | None, Option(min=0, help="Seconds before the window.")] = None,
    window: Annotated[float | None, Option(min=1, help="Seconds in which sessions count.")] = None,
    limit: Annotated[
        float | None, Option(min=0, help="After the window, wait for sessions up to this age in seconds.")
    ] = None,
    lanes: Annotated[int | None, Option(min=1, help="Change a built-in workload's lanes.")] = None,
    compare: Annotated[int, Option(min=1, help="Sessions to compare with the reference.")] = 50,
    compare_all: Annotated[bool, Option("--compare-all", help="Compare every session.")] = False,
    up: Annotated[str, Option(help="Flags for `enbanc up`, such as '--draft-tokens 4'.")] = "",
    kill: Annotated[str | None, Option(help="SIGKILL these nodes (a,b) a third into the window.")] = None,
    capacity: Annotated[
        float | None,
        Option(min=0.01, help="Visits a second, for overload, burst and surge.", show_default="measured"),
    ] = None,
    batch_requests: Annotated[
        int | None, Option("--batch", min=1, help="Another user runs a batch of so many requests meanwhile.")
    ] = None,
    plot: Annotated[Path | None, Option(help="Draw overload's steps in this image file.")] = None,
) -> None:
    """Measure a workload, and check its tokens against the reference.

    Most built-in workloads warm up for 20 s, with a 90 s window and a 40 s limit. A file plays to its end.
    """
    outputs = guiding.structured_outputs(schema, None, None)
    overrides = {
        "reconstruction": reconstruction,
        "k": k,
        "mask": mask or None,
        "structured_outputs": outputs,
    }
    kind, _, cases = workload.partition(":")
    timing = heavy.TIMING if kind == "heavy" else _TIMINGS.get(workload, _TO_THE_END)
    if plot and not (workload == "overload" and importlib.util.find_spec("matplotlib")):
        raise typer.BadParameter("it is for overload, and needs enbanc's `test` extra", param_hint="--plot")
    with orderly(interrupted=130):
        if json is not None:
            json.parent.mkdir(parents=True, exist_ok=True)
        plan = Plan(
            workload=workload,
            seed=secrets.randbelow(1_000_000) if seed is None else seed,
            timing=timing.changed(warm_up, window, limit),
            lanes=lanes,
            blind=blind,
            publish=publish,
            overrides={name: value for name, value in overrides.items() if value is not None},
            sample=None if compare_all else compare,
            directory=directory and directory.resolve(),
            conditions=None if conditions is None else load_conditions(conditions),
            options=shlex.split(up),
            kill=kill,
            capacity=capacity,
            batch=batch_requests,
        )
        if kind == "heavy":
            outcomes = []
            for outcome in run_heavy(plan, cases, messages.print):
                print(outcome, flush=True)
                outcomes.append(outcome)
            if json is not None:
                json.write_bytes(msgspec.json.encode(outcomes) + b"\n")
            return
        if workload == batch.NAME:
            alone, usage = run_batch(plan, messages.print)
            print(*batch.lines(alone), sep="\n", flush=True)
            if json is not None:
                json.write_bytes(msgspec.json.encode({"batch": alone, "usage": usage}) + b"\n")
            raise typer.Exit(bool(alone.wrong))
        report = run(plan, messages.print)
        print(*lines(report), sep="\n", flush=True)
        if json is not None:
            json.write_bytes(msgspec.json.encode(report) + b"\n")
        if plot and report.curve:
            from enbanc.lab.bench.plot import plot as draw

            draw({"enbanc": report.curve.steps}, plot)
    if report.wrong or (report.batch and report.batch.wrong):
        raise typer.Exit(1)
