"""An evaluation's result, and the rules that keep it from being one firm's. See journal/evaluating.md."""

from collections import Counter
from collections.abc import Iterable
from typing import Literal

import msgspec

from enbanc.domain.roster import Roster

Stance = Literal["never", "blended", "compared"]
"""A firm's part in evaluations. Only `compared` lets rosters be compared that differ mostly by that firm."""

LEAST_TOKENS, MOST_TOKENS = 1_000, 250_000
NOISE = 0.002
"""In nats a token: the standard deviation of what is added to a roster's loss.

Without it, two texts that differ by one token would give that token's blended probability, and the same
under several rosters would give each firm's.
"""
LARGEST_PART = 0.4
"""Of a roster's weight, or of the difference between two rosters, that may be one firm's."""


class Evaluation(msgspec.Struct, frozen=True):
    """`loss` is in nats a token. `bytes` is the length of the text that the `tokens` spell."""

    roster: str
    tokens: int
    bytes: int
    loss: float


def dominant(roster: Roster) -> list[str]:
    """The firms whose model is too large a part of the blend. Seats with the same model count as one."""
    by_model: Counter[str] = Counter()
    for member, units in zip(roster.members, roster.units(), strict=True):
        by_model[member.model] += units
    return [member.firm for member in roster.members if member.model in _too_large(by_model)]


def singled_out(roster: Roster, earlier: Iterable[Roster]) -> set[str]:
    """The firms that are too large a part of the difference between `roster` and any of the `earlier`."""
    firms = set()
    for other in earlier:
        changes = _shares(roster)
        changes.subtract(_shares(other))
        by_firm: Counter[str] = Counter()
        for (firm, _), change in changes.items():
            by_firm[firm] += abs(change)
        firms |= _too_large(by_firm)
    return firms


def _shares(roster: Roster) -> Counter[tuple[str, str]]:
    seats = zip(roster.members, roster.units(), strict=True)
    return Counter({(member.firm, member.model): units for member, units in seats})


def _too_large(parts: Counter[str]) -> set[str]:
    limit = LARGEST_PART * parts.total()
    return {name for name, part in parts.items() if part > limit * (1 + 1e-5)}  # units are rounded
