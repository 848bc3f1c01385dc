"""`enbanc simulate`."""

import contextlib
import dataclasses
from typing import Annotated, TypeVar

import msgspec
import typer
from typer import Argument, Option

from enbanc.cli.console import Bars, orderly
from enbanc.coordinator.policy import POLICIES
from enbanc.lab.bench.builtin import NAMES, TIMINGS
from enbanc.lab.conditions import load_conditions
from enbanc.lab.drafting import drafter_folder
from enbanc.lab.sim import run
from enbanc.lab.sim.outages import Outage
from enbanc.lab.sim.world import Scenario
from enbanc.lab.study.panel import run_all
from enbanc.lab.topology import usable_cores
from enbanc.tuning import Tuning

app = typer.Typer()
_Kind = TypeVar("_Kind")
_AS_BENCH = "As for `enbanc bench`."


@app.command()
def simulate(
    workload: Annotated[str, Argument(help=", ".join(NAMES))],
    conditions: Annotated[str, Option(help="A conditions file or a built-in name.")] = "reference",
    blind: Annotated[bool, Option("--blind", help=_AS_BENCH)] = False,
    cache: Annotated[bool, Option(help="Whether a lawyer's sessions share what was read.")] = True,
    drafter: Annotated[
        str | None,
        Option(help="A folder, `distilled`, `trigram` or `public`.", show_default="as in the conditions"),
    ] = None,
    draft_tokens: Annotated[int, Option(min=0, max=64)] = 64,
    policy: Annotated[str, Option(help=" or ".join(POLICIES))] = "planner",
    changes: Annotated[
        list[str] | None,
        Option("--set", help="NAME=VALUE, for a constant of tuning.py. Repeat it for several."),
    ] = None,
    coordinators: Annotated[int, Option(min=1, max=64)] = 6,
    servers_per_firm: Annotated[int, Option(min=1, max=60)] = 1,
    outage: Annotated[
        str | None,
        Option(help="Servers to lose, as in kind=kill,at_s=30,away_s=8,firm=1,servers=1. Or kind=freeze."),
    ] = None,
    lanes: Annotated[int | None, Option(min=1)] = None,
    warm_up: Annotated[float | None, Option(min=0, help=_AS_BENCH)] = None,
    window: Annotated[float | None, Option(min=1, help=_AS_BENCH)] = None,
    limit: Annotated[float | None, Option(min=0, help=_AS_BENCH)] = None,
    seed: Annotated[int, Option(min=0, help="Of the first run. The same seed gives the same figures.")] = 0,
    runs: Annotated[int, Option(min=1, help="Each has the next seed, and a core of its own.")] = 1,
) -> None:
    """Play a workload against the real scheduler on simulated time, and account for each millisecond."""
    for value, known in (workload, NAMES), (policy, POLICIES):
        if value not in known:
            raise typer.BadParameter(f"{value} is not one of: {', '.join(known)}")
    scenario = Scenario(
        conditions=load_conditions(conditions),
        timing=TIMINGS[workload].changed(warm_up, window, limit),
        blind=blind,
        cache=cache,
        coordinators=coordinators,
        servers_per_firm=servers_per_firm,
        policy=policy,
        draft_tokens=draft_tokens,
        tuning=_tuning(changes or []),
        outage=_parsed(outage.split(","), Outage) if outage else None,
    )
    if scenario.outage and scenario.outage.firm >= len(scenario.conditions.firms):
        raise typer.BadParameter(f"the conditions have no firm {scenario.outage.firm}")
    with orderly(interrupted=130), contextlib.closing(Bars()) as bars:
        folder, outcomes = drafter_folder(drafter or scenario.conditions.drafter.model or "distilled"), []
        scenarios = [dataclasses.replace(scenario, seed=seed + number) for number in range(runs)]
        named = scenario.conditions.second_drafter.model
        second = drafter_folder(named) if named and named != "none" else None
        trials = [run.Trial(workload, lanes, folder, each, second) for each in scenarios]
        bars("Runs", 0, runs)
        for outcome in run_all(run.simulate, trials, min(runs, usable_cores())):
            outcomes.append(outcome)
            bars("Runs", len(outcomes), runs)
    print(*run.lines(outcomes), sep="\n")


def _tuning(changes: list[str]) -> Tuning:
    names = [field.name for field in dataclasses.fields(Tuning)]
    if unknown := {change.partition("=")[0] for change in changes}.difference(names):
        raise typer.BadParameter(f"{min(unknown)} is not one of: {', '.join(names)}")
    return _parsed(changes, Tuning)


def _parsed(settings: list[str], kind: type[_Kind]) -> _Kind:
    try:
        return msgspec.convert(dict(each.partition("=")[::2] for each in settings), kind, strict=False)
    except msgspec.ValidationError as error:
        raise typer.BadParameter(str(error)) from None
