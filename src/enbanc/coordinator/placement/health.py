"""The states of a firm's server at a coordinator. This table alone says how far a server is relied on.

| State | The server | Then | Its way out |
| --- | --- | --- | --- |
| Prompt | Has answered every batch that has settled | It scores its own sessions | |
| Late | Has not | Copies that cannot watch it stand in | It catches up |
| Stalled | Has missed a beat, is in a long pass, or was overdue | All its copies stand in | It catches up |
| Overdue | Has owed an answer in silence, and may be frozen | It also gets no new session | It answers |
| Hung | Has been overdue for long | Twins with lower caps also answer for the firm | It answers |

Each state implies the measures of those above it, so kernels compare them. A server can disconnect in any.
What a server says of itself, such as that it is leaving or has text to read, is in `Head` and is no state.
"""

from enum import Enum, IntEnum, auto


class Health(IntEnum):
    PROMPT = 0
    LATE = 1
    STALLED = 2
    OVERDUE = 3
    HUNG = 4


class Sign(Enum):
    FELL_BEHIND = auto()
    CAUGHT_UP = auto()
    ALARM = auto()
    WOKE = auto()
    """It has answered work that was sent since."""
    DEADLINE = auto()
    """Its oldest debt is due, and it has not lately said that it is in a long pass."""
    LAST_DEADLINE = auto()
    NOT_DUE = auto()
    """It has paid that debt."""


_STOPS = {Sign.ALARM: Health.STALLED, Sign.DEADLINE: Health.OVERDUE}
TRANSITIONS: dict[Health, dict[Sign, Health]] = {
    Health.PROMPT: _STOPS | {Sign.FELL_BEHIND: Health.LATE},
    Health.LATE: _STOPS | {Sign.CAUGHT_UP: Health.PROMPT},
    Health.STALLED: {Sign.WOKE: Health.LATE, Sign.DEADLINE: Health.OVERDUE},
    Health.OVERDUE: {Sign.NOT_DUE: Health.STALLED, Sign.LAST_DEADLINE: Health.HUNG},
    Health.HUNG: {Sign.NOT_DUE: Health.STALLED},
}
"""A sign that is not listed leaves the state as it is."""
