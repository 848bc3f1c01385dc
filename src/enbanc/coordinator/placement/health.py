"""The states of a firm's server at a coordinator. This table alone says how far a server is relied on.

| State | The server | Then | Its way out |
| --- | --- | --- | --- |
| Prompt | Has answered every batch that has settled | It scores its own sessions | |
| Late | Has not | Their copies stand in | It catches up |
| Overdue | Has owed an answer for so long that it may be frozen | It also gets no new session | It answers |
| Hung | Has been overdue for long | Twins with lower caps also answer for the firm | It answers |

Each state implies the measures of those above it, so kernels compare them. A server can disconnect in any.
What a server says of itself, such as that it is leaving or has text to read, is in `Head` and is no state.
"""

from enum import Enum, IntEnum, auto


class Health(IntEnum):
    PROMPT = 0
    LATE = 1
    OVERDUE = 2
    HUNG = 3


class Sign(Enum):
    FELL_BEHIND = auto()
    CAUGHT_UP = auto()
    DEADLINE = auto()
    """Its oldest debt is due."""
    LAST_DEADLINE = auto()
    NOT_DUE = auto()
    """It has paid that debt."""


TRANSITIONS: dict[Health, dict[Sign, Health]] = {
    Health.PROMPT: {Sign.FELL_BEHIND: Health.LATE, Sign.DEADLINE: Health.OVERDUE},
    Health.LATE: {Sign.CAUGHT_UP: Health.PROMPT, Sign.DEADLINE: Health.OVERDUE},
    Health.OVERDUE: {Sign.NOT_DUE: Health.LATE, Sign.LAST_DEADLINE: Health.HUNG},
    Health.HUNG: {Sign.NOT_DUE: Health.LATE},
}
"""A sign that is not listed leaves the state as it is."""
