"""For how long a server may tell its coordinators that it is busy in a pass, and not silent."""

from enbanc.wire.feed import SILENCE_S

_LONG_S, _OVERDUE = 0.5, 3
"""A pass is long if it should take this time, and may be hung once it has taken that multiple of its own."""
_UNEXPLAINED_S = 3 * SILENCE_S
"""The most that is excused with no text to account for it."""


def excused_s(expected_s: float, read: float, shortest_s: float) -> float:
    """For a pass that reads or restores `read` tokens, on a server whose best pass took `shortest_s`.

    The forecast alone will not do. It is learnt from past passes, so a model that keeps hanging expects to.
    """
    if expected_s < _LONG_S or shortest_s >= SILENCE_S:
        return 0.0
    return min(_OVERDUE * expected_s, _UNEXPLAINED_S + _OVERDUE * read * shortest_s)
