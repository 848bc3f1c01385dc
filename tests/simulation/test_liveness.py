"""With the shipped admission, little room and long prompts, every session ends once the faults do."""

import asyncio
import math
from collections import Counter

import pytest

from enbanc.coordinator.placement import admission, room
from enbanc.coordinator.placement.states import Entry
from enbanc.forest.work import DRAFTS
from tests.oracle import toys
from tests.simulation.crowded import Crowded
from tests.simulation.schedules import FAULTS, calm

SHARD = 6


@pytest.fixture(autouse=True)
def long_texts_and_short_turns(small_limits: None, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(toys, "CONTEXT", 8000)
    monkeypatch.setattr(room, "DRAFTS", DRAFTS)
    monkeypatch.setattr(admission, "TURN_S", 0.5)


def crowded_storm(seed: int) -> Counter[str]:
    with asyncio.Runner() as runner:
        world = Crowded(seed, runner)
        choose = world.random
        rate = choose.choice([0, 0.002, 0.02])
        for _ in range(choose.choice([500, 3000])):
            if choose.random() < rate:
                choose.choice([*FAULTS, *[Crowded.crash_gateway] * 3])(world)
            choose.choice(world.moves())()
        return calm(world, 400_000)


@pytest.mark.heavy
@pytest.mark.parametrize("first", range(0, 2 * SHARD, SHARD))
def test_every_session_ends_right_once_the_faults_end(first: int, monkeypatch: pytest.MonkeyPatch) -> None:
    turns, is_over = Counter[str](), admission._is_over

    def counted(entry: Entry, now: float) -> bool:
        turns["out of time"] += is_over(entry, now) and not is_over(entry, -math.inf)
        return is_over(entry, now)

    monkeypatch.setattr(admission, "_is_over", counted)
    seen = sum(map(crowded_storm, range(first, first + SHARD)), Counter[str]()) + turns
    assert {"queued", "waited for room", "out of time", "kept out"} <= seen.keys()
