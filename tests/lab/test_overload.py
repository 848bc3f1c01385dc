"""The figures of `bench overload` and `bench burst`, on a server whose true figures are known."""

from pathlib import Path

import numpy as np
import pytest

from enbanc.lab.bench import overload
from enbanc.lab.bench.client import Attempt
from enbanc.lab.bench.plot import plot


def served_in_turn(name: str) -> list[Attempt]:
    """Ten sessions start in a second. Each gets a token after 0.5 s, and 20 more over the next 2."""
    records, free_at = [], 0.0
    for phase in overload.phases(name, 10):
        for at in np.arange(phase.begins, phase.ends, 1 / phase.visits_s):
            record, free_at = (
                Attempt(lane=len(records), user="", body={}, submitted=at),
                max(free_at + 0.1, at),
            )
            for after_s, count in (0.5, 1), (1.5, 10), (2.5, 10):
                record.receive([7] * count, free_at + after_s, (0, 0))
            record.ended, record.outcome = record.last, "finished"
            records.append(record)
    return records


def test_each_step_has_its_own_work_speed_and_queue(tmp_path: Path) -> None:
    steps = overload.curve("overload", 10, served_in_turn("overload")).steps
    assert [step.tokens_s for step in steps] == pytest.approx([105, 210, 210, 210, 210], rel=0.02)
    assert [step.slowest_1pct for step in steps] == pytest.approx([10] * 5)
    assert [step.waiting for step in steps] == pytest.approx([0, 0, 225, 1125, 5175], abs=10)
    plot({"in turn": steps}, tmp_path / "load.png")
    assert (tmp_path / "load.png").read_bytes().startswith(b"\x89PNG")


def test_a_server_that_loses_nothing_recovers_in_the_least_time() -> None:
    recovery = overload.curve("burst", 10, served_in_turn("burst")).recovery
    assert (recovery.took_s, recovery.least_s) == pytest.approx((80, 80), abs=1)
