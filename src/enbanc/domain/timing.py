"""A session's account of its time. It holds no text, and nothing depends on it."""

from collections import Counter
from collections.abc import Sequence
from enum import IntEnum

import msgspec

from enbanc.domain.session import FinishReason

MOST_FIRMS = 6
"""Those that were awaited longest keep their names, so an account's size does not grow with its roster."""
LEAST_DELAY_S, LEAST_DELAY_SHARE = 5.0, 0.25
"""A session is slow if its delay reaches both."""


class Cause(IntEnum):
    """Where a moment of a coordinator's session goes. The numbers are stored, so only add to the end."""

    ROUNDS = 0
    READING = 1
    STARTING = 2
    COORDINATOR = 3
    OTHER_FIRMS = 4
    STORE = 5
    QUEUE = 6
    SHARE = 7
    ROOM = 8
    DRAFTER = 9


class Timing(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Milliseconds that coordinators have accounted for."""

    causes: list[int] = []
    """By `Cause`."""
    firms: dict[int, int] = {}
    """The wait for each firm, by its place in the roster."""

    @property
    def total_s(self) -> float:
        return (sum(self.causes) + sum(self.firms.values())) / 1000

    def plus(self, other: "Timing") -> "Timing":
        causes, firms = [0] * len(Cause), dict(other.firms)
        for each in (self, other):
            for cause, spent in enumerate(each.causes):
                causes[cause] += spent
        for firm, spent in self.firms.items():
            firms[firm] = firms.get(firm, 0) + spent
        for firm in sorted(firms, key=firms.__getitem__)[:-MOST_FIRMS]:
            causes[Cause.OTHER_FIRMS] += firms.pop(firm)
        return Timing(causes, firms)


_WORDS = {
    "accepting": "accepting the request at the gateway",
    "masking": "masking the text",
    "starting": "saving the request and passing it to a coordinator",
    "queue": "waiting in the queue",
    "share": "giving way to other users, who had used less",
    "room": "waiting for room at the firms' servers",
    "reading": "the firms' reading of the prompt",
    "rounds": "writing, at the pace of most firms",
    "drafter": "writing without the drafter's guesses",
    "firm": "waiting for {}",
    "other_firms": "shorter waits for other firms",
    "coordinator": "waiting for a busy coordinator",
    "store": "waiting for the store to save the text",
    "moving": "waiting for a coordinator to take it over",
}


class TimeSpent(msgspec.Struct, frozen=True):
    cause: str
    firm: str | None
    """Set if the cause is `firm`."""
    seconds: float
    detail: str

    @classmethod
    def of(cls, cause: str, seconds: float, firm: str | None = None) -> "TimeSpent":
        return cls(cause, firm, round(seconds, 3), _WORDS[cause].format(firm))


def itemise(timing: Timing, firms: Sequence[str], besides: dict[str, float]) -> list[TimeSpent]:
    """The longest first. `besides` has the seconds that were spent outside any coordinator."""
    seconds = Counter(besides)
    seconds.update({Cause(cause).name.lower(): spent / 1000 for cause, spent in enumerate(timing.causes)})
    items = [TimeSpent.of(cause, spent) for cause, spent in seconds.items()]
    items += [TimeSpent.of("firm", spent / 1000, firms[firm]) for firm, spent in timing.firms.items()]
    return sorted((item for item in items if item.seconds > 0), key=lambda item: -item.seconds)


class Explanation(msgspec.Struct, frozen=True, kw_only=True):
    """Where a session's time went."""

    id: str
    user: str
    created_at: float
    finish_reason: FinishReason | None
    count: int
    seconds: float
    """From the request's arrival until the session's end, or until now."""
    delay_s: float
    """The part of that which was not ordinary writing at the speed floor or above."""
    slow_reason: str | None
    """A sentence for its user. Null unless it was slow."""
    causes: list[TimeSpent]
    """The longest first."""


class Explanations(msgspec.Struct, frozen=True):
    data: list[Explanation]
