"""Work done and speed, against the load that was offered."""

from collections.abc import Mapping, Sequence
from pathlib import Path

from matplotlib.figure import Figure

from enbanc.lab.bench.overload import Step

_COLOURS = "#0072b2", "#d55e00", "#009e73"


def plot(runs: Mapping[str, Sequence[Step]], path: Path) -> None:
    figure = Figure((9, 3.4), layout="constrained")
    work, speed = figure.subplots(1, 2)
    for (name, steps), colour in zip(runs.items(), _COLOURS, strict=False):
        loads, style = [step.multiple for step in steps], {"color": colour, "marker": "o", "markersize": 4}
        work.plot(loads, [step.tokens_s for step in steps], label=name, **style)
        speed.plot(loads, [step.slowest_1pct for step in steps], label=f"{name}, slowest 1%", **style)
        speed.plot(loads, [step.median for step in steps], ":", label=f"{name}, median", **style)
    for axes, title in (work, "Work done"), (speed, "A session's speed after its first token"):
        axes.set(title=title, xlabel="Offered load, in capacities", ylabel="Tokens/s", xscale="log")
        axes.set_xticks(loads, [f"{load:g}" for load in loads])
        axes.minorticks_off()
        axes.set_ylim(bottom=0)
        axes.legend(frameon=False)
    figure.savefig(path, dpi=120)
