"""A server that leaves, and the passes of one that inherits its sessions."""

import numpy as np

from enbanc.tuning import Tuning
from enbanc.worker.drain import Drain
from enbanc.worker.recovery import Recovery

READING, PAUSED = 1000, 50


def lasts_s(scored) -> int:
    """`scored` gives the positions scored by each second."""
    drain = Drain(0, 200, 0)
    return next(second for second in range(1, 1000) if drain.is_stuck(second, 200, scored(second)))


def test_a_drain_ends_when_nothing_moves_or_no_coordinator_says():
    assert lasts_s(lambda second: min(second, 10)) == 16
    assert lasts_s(lambda second: second) == 121


def reads(recovery, *sessions):
    """Each session is its unread tokens, whether they are a prompt, and its urgency."""
    unread, new, urgency = np.array(sessions).T
    found = recovery.reads(unread.copy(), new > 0, urgency.astype(float), READING)
    return None if found is None else found.tolist()


def test_lost_sessions_are_read_most_urgent_first_and_ahead_of_prompts_until_none_waits():
    recovery, prompt, running = Recovery(Tuning()), (3000, 1, 1e6), (3, 0, 1)
    assert reads(recovery, (2000, 0, PAUSED), (2000, 0, 2 * PAUSED), prompt, running) == [1000, 2000, 187, 3]
    assert reads(recovery, (2000, 0, PAUSED), prompt) == [2000, 187]
    assert reads(recovery, running, prompt) is None


def test_a_move_that_nobody_waits_for_and_a_short_reading_leave_the_passes_as_they_are():
    assert reads(Recovery(Tuning()), *[(3000, 0, 2)] * 50) is None
    assert reads(Recovery(Tuning()), (3000, 0, PAUSED)) is None
