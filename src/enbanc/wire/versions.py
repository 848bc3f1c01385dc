"""Peers that speak another version of the protocol. They are refused, and both sides are told why.

So a firm starts its new servers ahead of an upgrade, and the running release shows that they are waiting.
"""

import re
import time
from collections.abc import Iterable
from importlib import metadata
from typing import TYPE_CHECKING, Any

from enbanc.wire.frames import PREAMBLE, VERSION

if TYPE_CHECKING:  # `enbanc status` loads no numeric library.
    from enbanc.wire.channel import Channel

RELEASE = metadata.version("enbanc")
_REMEMBER_S = 3.0
"""A refused peer dials again several times a second, so one that has not for so long has stopped."""
_WAITING = re.compile(
    rf"Refused for speaking version {VERSION} of the protocol, not \d+: (.*)\. Upgrade the "
)
"""`refusal`, as the release before this one words it."""


def other_version(closed: "Channel[Any]") -> int | None:
    """The peer's, if it is not ours."""
    differs = closed.preamble[:-1] == PREAMBLE[:-1] and closed.preamble != PREAMBLE
    return closed.preamble[-1] if differs else None


def refusal(version: int, names: Iterable[str]) -> str:
    """For the operator. The next release's `waiting_firms` reads it, so its wording must stay."""
    refused = f"Refused for speaking version {version} of the protocol, not {VERSION}"
    advice = "Upgrade them." if version < VERSION else "Upgrade the other nodes."
    return f"{refused}: {', '.join(sorted(names))}. {advice}"


def waiting_firms(problems: Iterable[str], firms: Iterable[str]) -> set[str]:
    """Those that an earlier release's status names for dialling with this release."""
    names = "".join(f", {found[1]}, " for problem in problems if (found := _WAITING.match(problem)))
    waiting = set()
    for firm in sorted(firms, key=len, reverse=True):  # "Abel, Baker" is not "Baker".
        if f", {firm}, " in names:
            waiting.add(firm)
            names = names.replace(f", {firm}, ", ", \n, ", 1)
    return waiting


def advice_to_firm(closed: "Channel[Any]") -> str:
    """Nothing, unless that coordinator speaks another version."""
    if (version := other_version(closed)) is None:
        return ""
    speaks = f"the coordinator speaks version {version} of the protocol, and this server {VERSION}"
    if version < VERSION:
        return f"waiting for the operator to upgrade: {speaks}. Keep the old server running until then"
    return f"this server must be upgraded, or stopped if its successor runs: {speaks}"


class OtherVersions:
    """They never get to say who they are, so each is known by its certificate."""

    def __init__(self) -> None:
        self._heard: dict[str, tuple[int, float]] = {}

    def note(self, closed: "Channel[Any]") -> None:
        if (version := other_version(closed)) is not None:
            self._heard[closed.identity.name or closed.peer] = version, time.monotonic()

    @property
    def recent(self) -> dict[str, int]:
        """Each one's version, by its name."""
        since = time.monotonic() - _REMEMBER_S
        return {name: version for name, (version, at) in self._heard.items() if at > since}
