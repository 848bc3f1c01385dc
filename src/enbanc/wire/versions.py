"""The peers that speak another version of the protocol, so that the operator can be told who they are."""

import time
from typing import Any

from enbanc.wire.channel import Channel
from enbanc.wire.frames import PREAMBLE

_REMEMBER_S = 3.0
"""A refused peer dials again several times a second, so one that has not for so long has stopped."""


class OtherVersions:
    """They never get to say who they are, so each is known by its certificate."""

    def __init__(self) -> None:
        self._heard: dict[str, tuple[int, float]] = {}

    def note(self, closed: Channel[Any]) -> None:
        if closed.preamble[:-1] == PREAMBLE[:-1] and closed.preamble != PREAMBLE:
            self._heard[closed.identity.name or closed.peer] = closed.preamble[-1], time.monotonic()

    @property
    def recent(self) -> dict[str, int]:
        """Each one's version, by its name."""
        since = time.monotonic() - _REMEMBER_S
        return {name: version for name, (version, at) in self._heard.items() if at > since}
