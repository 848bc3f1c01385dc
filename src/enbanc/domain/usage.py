"""What each firm has taken from the consortium and given to it. It names no user and no session."""

from typing import Literal

import msgspec
from msgspec.structs import astuple

Period = Literal["day", "month", "year", "all"]


class Totals(msgspec.Struct, frozen=True):
    sessions: int = 0
    """Its lawyers' sessions that got a token. Each counts, with its tokens, when it ends."""
    prompt_tokens: int = 0
    cached_tokens: int = 0
    """Those of the prompts' tokens that no firm had to read."""
    output_tokens: int = 0
    observed_s: float = 0.0
    """How long it was in a roster in use while a gateway heard a coordinator."""
    up_s: float = 0.0
    """The part of that in which it answered."""
    server_s: float = 0.0
    """The time in which each of its servers served, added up."""
    pauses: int = 0
    """How often sessions began to wait for it when none did."""
    paused_s: float = 0.0
    """How long at least one session was paused for it."""

    def __add__(self, other: "Totals") -> "Totals":
        return Totals(*(own + more for own, more in zip(astuple(self), astuple(other), strict=True)))


class FirmUsage(msgspec.Struct, frozen=True):
    period: str
    """Such as `2027-01-08`, `2027-01` or `2027`, in UTC, or `all`."""
    firm: str
    totals: Totals


class UsageReport(msgspec.Struct, frozen=True):
    data: list[FirmUsage]
    """By period, then firm."""
