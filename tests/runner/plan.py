"""Cuts the tests into jobs, and decides when each may start. A job is what one process runs."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import groupby
from typing import NamedTuple

from tests.runner.times import Cost

_SLACK = 1.2
"""Nodes take a second or two of silence for a fault, so heavy tests leave room for each other's bursts."""
_FEWEST_CORES = 0.5
_TIMED_CORES = 8
_SHORTEST_CUT_S = {True: 60.0, False: 5.0}
_LONGEST_JOB_S = 300.0


class Case(NamedTuple):
    index: int
    """Its place among the collected tests."""
    file: str
    family: str
    """Tests of one family share fixtures that are slow to start."""
    heavy: bool
    timed: bool
    cost: Cost
    bound: bool = False
    """Whether it uses a fixture of its file. Such tests may build on each other, so they are never parted."""


@dataclass(frozen=True)
class Job:
    cases: Sequence[Case]

    @property
    def heavy(self) -> bool:
        return self.cases[0].heavy

    @property
    def timed(self) -> bool:
        return self.cases[0].timed

    @property
    def seconds(self) -> float:
        return sum(case.cost.seconds for case in self.cases)

    @property
    def cores(self) -> float:
        """What it reserves."""
        if self.timed:
            return _TIMED_CORES
        used = sum(case.cost.cpu for case in self.cases) / self.seconds
        return max(used * (_SLACK if self.heavy else 1), _FEWEST_CORES)


def plan(cases: Sequence[Case], cores: int) -> list[Job]:
    """The longest first, so that short jobs fill the end. Timed tests wait until all others have ended."""
    jobs = [Job([case]) for case in cases if case.timed]
    for heavy in True, False:
        families = defaultdict[str, list[Case]](list)
        for case in cases:
            if case.heavy == heavy and not case.timed:
                families[case.family].append(case)
        run_s = sum(case.cost.cpu for family in families.values() for case in family) / cores
        longest_s = min(max(run_s / 4, _SHORTEST_CUT_S[heavy]), _LONGEST_JOB_S)
        jobs += (job for family in families.values() for job in _jobs(family, longest_s))
    return sorted(jobs, key=lambda job: (job.timed, -job.seconds))


def _jobs(family: Sequence[Case], longest_s: float) -> Iterator[Job]:
    """Short files are joined, to share their fixtures. A long one is cut, or it would be the last to end."""
    joined: list[Case] = []
    for _, cases in groupby(family, lambda case: case.file):
        file = Job([*cases])
        if file.seconds > longest_s / 3:
            yield from _parts(file, 1 + int(file.seconds // longest_s))
            continue
        joined += file.cases
        if Job(joined).seconds > longest_s / 3:
            yield Job(joined)
            joined = []
    if joined:
        yield Job(joined)


def _parts(file: Job, count: int) -> Iterator[Job]:
    parts, share_s, before_s = defaultdict[int, list[Case]](list), file.seconds / count, 0.0
    for case in file.cases:
        parts[-1 if case.bound else int((before_s + case.cost.seconds / 2) // share_s)].append(case)
        before_s += case.cost.seconds
    return map(Job, parts.values())


def may_start(job: Job, running: Sequence[Job], cores: int, idle: float) -> bool:
    """`idle` is how many cores have been idle since the last heavy job started.

    It holds heavy jobs back where the record is wrong, or the host takes part of the machine. Since the load
    may be somebody else's, a third of the cores is used in any case.
    """
    if not running:
        return True
    reserved = job.cores + sum(each.cores for each in running)
    if reserved > cores or any(each.timed != job.timed for each in running):
        return False
    return job.timed or not job.heavy or reserved <= cores / 3 or idle >= job.cores
