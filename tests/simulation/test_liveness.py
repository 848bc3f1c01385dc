"""With the shipped admission, little room and long prompts, every session ends once the faults do."""

import asyncio
from collections import Counter

import pytest

from enbanc.coordinator.placement import admission, room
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
def test_every_session_ends_right_once_the_faults_end(first: int) -> None:
    seen = sum(map(crowded_storm, range(first, first + SHARD)), Counter[str]())
    assert {"queued", "waited for room", "out of time", "kept out"} <= seen.keys()
