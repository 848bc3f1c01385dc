"""The verdict on a record, and the longest pause that each fault cost."""

import itertools
import math
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np

from enbanc.decoding.arrays import F64
from enbanc.lab.chaos.checker import check
from enbanc.lab.chaos.record import Episode, Recording

_SHOWN = 5


class Pause(msgspec.Struct):
    episode: Episode
    longest_s: float


class ChaosReport(msgspec.Struct):
    sessions: int
    tokens: int
    breaches: dict[str, list[str]]
    calm_s: float
    """The longest pause before the first fault."""
    pauses: list[Pause]

    @property
    def broken(self) -> set[str]:
        return {promise for promise, breaches in self.breaches.items() if breaches}


def judge(record: Recording, directory: Path) -> ChaosReport:
    tokens = sum(len(commit.tokens) for story in record.stories for commit in story.commits)
    return ChaosReport(len(record.stories), tokens, check(record, directory), *pauses(record))


def pauses(record: Recording) -> tuple[float, list[Pause]]:
    """A pause is any client's wait for its next token, the first included.

    It belongs to the last fault that began before it ended, so a node's return is charged to its fault.
    """
    began, ended = _waits(record)
    episodes = sorted(record.episodes, key=lambda episode: episode.began)
    bounds = [*(episode.began for episode in episodes), math.inf]
    found = []
    for episode, following in zip(episodes, bounds[1:], strict=True):
        counted = np.maximum(began, episode.end) if episode.outage else began
        during = (episode.began < ended) & (ended <= following)
        found.append(Pause(episode, float((ended - counted)[during].max(initial=0))))
    return float((ended - began)[ended <= bounds[0]].max(initial=0)), found


def lines(report: ChaosReport) -> Iterator[str]:
    yield f"{'Fault':<30}{'Target':<16}{'Longest pause':>14}{'Goal':>8}"
    yield f"{'none':<46}{report.calm_s:>12.1f} s"
    for pause in report.pauses:
        episode = pause.episode
        goal = "" if episode.goal_s is None else f"{episode.goal_s:g} s"
        notes = ["after its end"] * episode.outage
        notes += ["over the goal"] * (pause.longest_s > (episode.goal_s or math.inf))
        if episode.rejoined is not None:
            notes.append(f"whole again after {episode.rejoined - episode.end:.1f} s")
        row = (
            f"{episode.fault:<30}{episode.target:<16}{pause.longest_s:>12.1f} s{goal:>8}  {', '.join(notes)}"
        )
        yield row.rstrip()
        if episode.diagnosis:
            yield f"    status, after {episode.diagnosis.took_s:.1f} s: {episode.diagnosis.text}"
    yield f"\n{report.tokens:,} tokens of {report.sessions:,} sessions were checked."
    for promise, breaches in report.breaches.items():
        yield f"BROKEN {len(breaches):,} times: {promise}" if breaches else f"held: {promise}"
        yield from (f"    {breach}" for breach in breaches[:_SHOWN])


def _waits(record: Recording) -> tuple[F64, F64]:
    waits: list[tuple[float, float]] = []
    for story in record.stories:
        times = [story.submitted, *(commit.at for commit in story.commits)]
        if (done := story.done) is not None:
            times.append(min(done.at, story.cancelled or math.inf))
        waits += itertools.pairwise(times)
    began, ended = np.array(waits).reshape(-1, 2).T
    return began, ended
