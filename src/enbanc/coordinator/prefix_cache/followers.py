"""A session that will share another's reading is told how far that is."""

from collections.abc import Sequence

from enbanc.domain.events import Reading
from enbanc.domain.session import Session

_SHARED = 0.9
"""Of each prompt, for the one's progress to stand for the other's."""
_COMPARED = 128
"""Tokens. Only what is shown depends on it, and it is asked four times a second."""


def with_followers(reading: dict[str, Reading], unstarted: Sequence[Session]) -> dict[str, Reading]:
    """`reading`, and the same for each of its users' other sessions on the same contract."""
    found = dict(reading)
    for leader in (each for each in unstarted if each.id in reading):
        told = reading[leader.id]
        for other in unstarted:
            behind = other.id not in found or found[other.id].read < told.read
            if (other.user, other.roster) == (leader.user, leader.roster) and behind:
                total = len(other.prompt)
                end = int(_SHARED * max(total, len(leader.prompt)))
                stretch = slice(max(0, end - _COMPARED), end)
                if other.prompt[stretch] == leader.prompt[stretch]:
                    found[other.id] = Reading(min(told.read, total), total, told.wait_s)
    return found
