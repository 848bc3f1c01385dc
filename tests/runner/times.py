"""How long each test takes, and how many cores it keeps busy.

Every run leaves its measurements in `build/last-run.jsonl`. After a run of whole files,
`python -m tests.runner.times [MEASUREMENTS...]` writes them into `times.txt`.
"""

import sys
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

ROOT = Path(__file__).parents[2]
RECORD = Path(__file__).with_name("times.txt")
LAST_RUN = Path("build/last-run.jsonl")
_HEADER = "# Seconds on the clock and on processors, for one case. Written by python -m tests.runner.times"
_OTHERS = "*"


class Cost(NamedTuple):
    seconds: float
    cpu: float
    """Processor seconds, with those of every process that the test started."""


class Measured(msgspec.Struct, array_like=True):
    test: str
    heavy: bool
    cost: Cost


Times = dict[tuple[str, bool], dict[str, Cost]]
"""For a file's heavy or quick tests: the cost of each long one, and the mean of the others."""

_GUESS = {True: Cost(30, 60), False: Cost(0.5, 0.5)}
_LONG_S = {True: 20, False: 3}


def cost_of(times: Times, test: str, heavy: bool) -> Cost:
    """A new test is taken to be like the others of its file."""
    file, function = _names(test)
    known = times.get((file, heavy), {})
    return known.get(function) or known.get(_OTHERS) or _GUESS[heavy]


def read(path: Path = RECORD) -> Times:
    times: Times = {}
    for line in path.read_text(encoding="utf-8").splitlines()[1:]:
        name, *kind, seconds, cpu = line.split()
        if kind:
            name, known = _OTHERS, times.setdefault((name, kind == ["heavy"]), {})
        known[name] = Cost(float(seconds), float(cpu))
    return times


def write(times: Times, path: Path = RECORD) -> None:
    lines = [_HEADER]
    for (file, heavy), known in sorted(times.items()):
        for name, cost in sorted(known.items()):
            label = f"{file} {'heavy' if heavy else 'quick'}" if name == _OTHERS else f"  {name}"
            lines.append(" ".join([label, *(f"{float(f'{max(each, 0.01):.2g}'):g}" for each in cost)]))
    path.write_text("\n".join(lines) + "\n", encoding="utf-8")


def condense(run: Iterable[Measured]) -> Times:
    cases = defaultdict[tuple[str, bool], dict[str, list[Cost]]](lambda: defaultdict(list))
    for each in run:
        file, function = _names(each.test)
        cases[file, each.heavy][function].append(each.cost)
    times: Times = {}
    for (file, heavy), functions in cases.items():
        means = {name: _mean(costs) for name, costs in functions.items()}
        long = {name: mean for name, mean in means.items() if mean.seconds >= _LONG_S[heavy]}
        others = [cost for name in functions.keys() - long.keys() for cost in functions[name]]
        times[file, heavy] = {_OTHERS: _mean(others or [*long.values()]), **long}
    return times


def _names(test: str) -> tuple[str, str]:
    file, _, function = test.partition("[")[0].partition("::")
    return file, function


def _mean(costs: Sequence[Cost]) -> Cost:
    return Cost(*(sum(column) / len(costs) for column in zip(*costs, strict=True)))


if __name__ == "__main__":
    runs = b"".join(Path(each).read_bytes() for each in sys.argv[1:] or [ROOT / LAST_RUN])
    fresh = read() | condense(msgspec.json.Decoder(Measured).decode_lines(runs))
    write({key: known for key, known in fresh.items() if (ROOT / key[0]).exists()})
