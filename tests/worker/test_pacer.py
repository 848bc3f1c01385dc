"""Lower bounds only: a busy machine may make anything later, but nothing may come early."""

import asyncio
import time
from typing import Any

import pytest

from enbanc.config import WorkerConfig
from enbanc.worker.effort import Effort
from enbanc.worker.pacer import Pacer
from enbanc.worker.watched import Calls


def pacer(**injected: Any) -> Pacer:
    return Pacer(
        WorkerConfig(firm="f", identity="i", models=["m"], coordinators=["c:1"], stall_seed=1, **injected)
    )


async def test_no_answer_leaves_before_the_pass_ends() -> None:
    paced = pacer(pass_ms=30, position_us=100)
    before = time.monotonic()
    assert await paced.run(lambda: "answers", Effort(500), paced.now()) == "answers"
    assert time.monotonic() - before >= 0.080


@pytest.mark.parametrize("calls", [Calls(1, 2, 51), Calls(0, 2, 51), Calls(3, 0, 51)])
async def test_each_call_of_the_model_lasts_as_a_pass_and_probes_tokens_count(calls: Calls) -> None:
    config = WorkerConfig(
        firm="f", identity="i", models=["m"], coordinators=["c:1"], pass_ms=30, position_us=1000
    )
    paced = Pacer(config, lambda _: calls)
    before = time.monotonic()
    await paced.run(lambda: None, Effort(9), paced.now())
    assert time.monotonic() - before >= 0.150


async def test_the_given_share_of_passes_stall_within_the_range(monkeypatch: pytest.MonkeyPatch) -> None:
    stalls: list[float] = []
    monkeypatch.setattr(time, "sleep", stalls.append)
    paced = pacer(stall_rate=0.1, stall_ms=(200, 800))
    for _ in range(2000):
        await paced.run(lambda: None, Effort(1), paced.now())
    assert 160 <= len(stalls) <= 240
    assert 0.2 <= min(stalls) < 0.25 < 0.75 < max(stalls) <= 0.8


async def test_a_random_stall_lengthens_the_pass_that_it_interrupts() -> None:
    paced = pacer(pass_ms=200, stalls_per_s=40, stall_ms=(10, 10))
    stalling = asyncio.create_task(paced.stall_at_random())
    before, started = time.monotonic(), paced.now()
    await paced.run(lambda: None, Effort(1), started)
    stalling.cancel()
    assert paced.now() - started >= 0.2
    assert time.monotonic() - before >= 0.21
