"""A process's periodic jobs share their wake-ups, which cost more than most of the jobs do."""

import asyncio
import random

TICK_S = 0.25
_PHASE_S = random.randrange(int(1000 * TICK_S)) / 1000
"""So that the processes of one machine do not all wake at once."""


def until_tick(within_s: float = TICK_S) -> float:
    """The seconds until the last tick within that time, which is a multiple of `TICK_S`."""
    early_s = 0.002  # A timer may fire just before its tick, and must not get the same one again.
    return within_s + early_s - (asyncio.get_running_loop().time() + early_s - _PHASE_S) % TICK_S
