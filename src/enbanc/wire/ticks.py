"""A process's periodic jobs share their wake-ups, which cost more than most of the jobs do."""

import asyncio
import random
import time

TICK_S = 0.25
_PHASE_S = random.randrange(int(1000 * TICK_S)) / 1000
"""So that the processes of one machine do not all wake at once."""
_EMPTY_TURN_S = 1e-4
_LEAST_REST_S = 5e-4


def until_tick(within_s: float = TICK_S) -> float:
    """The seconds until the last tick within that time, which is a multiple of `TICK_S`."""
    early_s = 0.002  # A timer may fire just before its tick, and must not get the same one again.
    return within_s + early_s - (asyncio.get_running_loop().time() + early_s - _PHASE_S) % TICK_S


async def rest(until: float) -> float:
    """Block the event loop, so that what comes meanwhile is read in one poll. Returns when that begins."""
    if until - (now := time.monotonic()) < _LEAST_REST_S:
        return now
    await asyncio.sleep(0)  # What has just been written or started goes first.
    time.sleep(max(until - time.monotonic(), 0))  # noqa: ASYNC251
    await asyncio.sleep(0)
    return until


async def nap(seconds: float) -> tuple[float, bool]:
    """Wait. Returns how late the event loop woke us, and whether it had work in every turn meanwhile.

    Its share of the processor would not tell that on a machine that others share.
    """
    due_at, saturated = time.monotonic() + seconds, True
    while saturated and time.monotonic() < due_at:
        computed = time.thread_time()
        await asyncio.sleep(0)
        saturated = time.thread_time() - computed > _EMPTY_TURN_S
    if not saturated:
        await asyncio.sleep(due_at - time.monotonic())
    return max(time.monotonic() - due_at, 0), saturated
