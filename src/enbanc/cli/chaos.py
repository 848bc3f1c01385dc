"""`enbanc chaos`."""

import asyncio
import contextlib
import gc
import secrets
import signal
import tempfile
from pathlib import Path
from typing import Annotated

import msgspec
import typer
import uvloop
from typer import Argument, Option

from enbanc.cli.console import messages, orderly
from enbanc.cli.up import Store
from enbanc.lab.chaos import run
from enbanc.lab.chaos.network import isolate
from enbanc.lab.chaos.record import ChaosError, Recording, load_episodes, load_record
from enbanc.lab.chaos.report import judge, lines
from enbanc.lab.conditions import load_conditions, reference

app = typer.Typer()

_Seed = Annotated[int | None, Option(min=0, help="Fixes the requests and the faults.", show_default="random")]
_Sessions = Annotated[int, Option(min=1, help="How many sessions run at once.")]
_Json = Annotated[Path | None, Option(help="Write the verdict and the pauses to this file.")]
_Directory = Annotated[Path, Option("--dir", help="The cluster's directory.")]


@app.callback(invoke_without_command=True)
def chaos(
    context: typer.Context,
    faults: Annotated[
        str, Option(help="Names, roles or ways, such as coordinator-kill,primary,freeze.", show_default="all")
    ] = "",
    store: Annotated[
        Store, Option(help="Only postgres lets every role have its own machine.")
    ] = Store.SQLITE,
    seed: _Seed = None,
    sessions: _Sessions = 24,
    firms: Annotated[int, Option(min=1, max=96, help="How many, under the reference conditions.")] = 3,
    conditions: Annotated[str | None, Option(help="A conditions file, in place of --firms.")] = None,
    spares: Annotated[bool, Option(help="Give every firm two servers, not only those that are hit.")] = False,
    hold: Annotated[float, Option(min=0, help="Seconds for which a fault lasts.")] = 8,
    away: Annotated[float, Option(min=0, help="Seconds for which a whole firm is away.")] = 60,
    calm: Annotated[float, Option(min=0, help="Seconds between faults.")] = 3,
    directory: Annotated[Path | None, Option("--dir", help="A new folder in which to keep the logs.")] = None,
    record: Annotated[Path | None, Option(help="Save all that clients sent and received here.")] = None,
    json: _Json = None,
) -> None:
    """Run a workload through seeded faults, and check what clients saw against each promise.

    It exits with 1 if a promise is broken. A pause over its goal is only marked.
    """
    if context.invoked_subcommand:
        return
    with orderly(interrupted=130), contextlib.ExitStack() as stack:
        isolate()
        plan = run.Plan(
            seed=_drawn(seed),
            sessions=sessions,
            conditions=reference(firms) if conditions is None else load_conditions(conditions),
            store=store.value,
            spares=spares,
            faults=faults.replace(",", " ").split(),
            hold_s=hold,
            away_s=away,
            calm_s=calm,
        )
        if directory is None:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="enbanc-")))
        elif directory.exists() and any(directory.iterdir()):
            raise ChaosError(f"{directory} is not empty, and faults erase data: choose a new folder")
        gc.disable()  # a collection would walk the whole record, and look like a pause of the cluster
        made = uvloop.run(run.inject(directory.resolve(), plan, messages.print))
        if record:
            made.save(record)
        _conclude(made, directory, json)


@app.command()
def watch(
    record: Annotated[Path, Argument(help="Where to save the record.")],
    directory: _Directory,
    seed: _Seed = None,
    sessions: _Sessions = 400,
) -> None:
    """Load a running cluster and record it until Ctrl-C or SIGTERM, while you inject the faults."""

    async def until_stopped() -> Recording:
        stop = asyncio.Event()
        for number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(number, stop.set)
        return await run.watch(directory, _drawn(seed), sessions, stop)

    with orderly(interrupted=130):
        record.parent.mkdir(parents=True, exist_ok=True)
        gc.disable()
        uvloop.run(until_stopped()).save(record)


@app.command()
def check(
    record: Annotated[Path, Argument(help="A saved record.", exists=True, dir_okay=False)],
    directory: _Directory,
    episodes: Annotated[Path | None, Option(help="The faults that you injected, one a line.")] = None,
    json: _Json = None,
) -> None:
    """Check a saved record. It needs the firms' models, but no running cluster."""
    with orderly(interrupted=130):
        injected = load_episodes(episodes) if episodes else []
        loaded = load_record(record)
        loaded.episodes += injected
        _conclude(loaded, directory, json)


def _drawn(seed: int | None) -> int:
    seed = secrets.randbelow(1_000_000) if seed is None else seed
    messages.print(f"Seed {seed}")
    return seed


def _conclude(record: Recording, directory: Path, json: Path | None) -> None:
    messages.print("Checking the record")
    report = judge(record, directory)
    print(*lines(report), sep="\n", flush=True)
    if json is not None:
        json.parent.mkdir(parents=True, exist_ok=True)
        json.write_bytes(msgspec.json.encode(report) + b"\n")
    if report.broken:
        raise typer.Exit(1)
