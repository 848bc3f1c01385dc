"""Shares out a model's `open_tokens` among the lanes that use it. It has no clock and no socket.

While each lane needs less than an even share, that is its lease, and nothing more is said. Otherwise open
sessions keep their room, and those that wait get the rest in the order of their tickets. Room that is too
small for the first is lent to the others, and turns end only once that lets the first in. The lowest ticket
is first at every firm, so no two firms can keep room for each other's loser.
While no lawyer waits, bulk work takes turns in the same way, and lawyers start as if it were not waiting.
"""

from bisect import bisect_right
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from enbanc.wire.leases import FILL, Claim, Lease

_GROWTH = 4
"""A lane's sessions may grow by one part in this many while its lease is on the way."""
_STEPS = 16
"""An even share falls in this many steps. A lane that does not wait is told only of half a step or more."""


class Tenant(NamedTuple):
    held: int
    """The room that its homes take."""
    claim: Claim


def divide(whole: int, tenants: Mapping[int, Tenant]) -> dict[int, Lease]:
    """Both are by feed."""
    order = sorted(tenants, key=lambda feed: tenants[feed].claim.ticket)
    claims, fill = {feed: tenants[feed].claim for feed in order}, int(FILL * whole)
    waiting = [feed for feed in order if claims[feed].wanted and not claims[feed].stuck]
    waiting.sort(key=lambda feed: claims[feed].bulk)
    kept: dict[int, int] = {}
    granted: dict[int, int] = {}

    def taken() -> int:
        return sum(kept.values()) + sum(granted.values())

    def keep(*, stuck: bool) -> None:
        for feed in order:
            if claims[feed].stuck == stuck:
                kept[feed] = min(tenants[feed].held, max(whole - taken(), 0))

    keep(stuck=False)
    for feed in waiting:
        if taken() and taken() + claims[feed].wanted > fill:
            break
        granted[feed] = claims[feed].wanted
    blocked = waiting[len(granted) :]
    blocked = [feed for feed in blocked if claims[feed].bulk == claims[blocked[0]].bulk]
    pressed = any(not claims[feed].bulk for feed in blocked)
    lasting = sum(granted.values()) + sum(_lasting(held, claims[feed]) for feed, held in kept.items())
    suffices = not (blocked and lasting) or lasting + claims[blocked[0]].wanted <= fill
    loans, lent, free = dict.fromkeys(order, 0), 0, fill - taken()
    for feed in [] if suffices else blocked[1:]:
        loan = min(claims[feed].queued + kept[feed] // _GROWTH, max(free // len(blocked), 0))
        loans[feed], lent = kept[feed] + loan, lent + loan
    keep(stuck=True)
    each = max(fill - taken(), 0) // max(len(granted), 1)
    for feed in granted:
        is_rival = pressed or (blocked and claims[feed].bulk)
        behind = 0 if is_rival else max(claims[feed].queued - claims[feed].wanted, 0)
        granted[feed] += min(each, kept[feed] // _GROWTH + behind)
    needs = {feed: kept[feed] + granted.get(feed, 0) for feed in order}
    in_turn = {feed: needs[feed] if feed in granted else 0 for feed in order}
    if blocked:
        in_turn[blocked[0]] = max(fill - taken() - lent + kept[blocked[0]], 0)
    level = _level(list(needs.values()), fill)
    openings = in_turn if pressed else {feed: max(need, level) for feed, need in needs.items()}
    step = max(whole // (_STEPS * len(needs)), 1)  # Copies fill a share, so it must never be stale.
    needs = _with_copies(needs, claims, whole, step)
    level, leases = _level(list(needs.values()), whole), {}
    level -= level % step
    last = max((claims[feed].ticket[0] for feed in waiting), default=0)
    for feed, need in needs.items():
        share = min(max(need, level), whole)
        ceiling = kept[feed] if kept[feed] < tenants[feed].held else whole
        bulk_opening = in_turn[feed] if blocked and not pressed else None
        terms = share, openings[feed], ceiling, pressed, last, suffices, loans[feed], bulk_opening
        leases[feed] = Lease(claims[feed].lane, whole, *terms)
    return leases


def _lasting(held: int, claim: Claim) -> int:
    return held if claim.lasting is None else min(held, claim.lasting)


def _with_copies(
    needs: Mapping[int, int], claims: Mapping[int, Claim], whole: int, step: int
) -> dict[int, int]:
    """The needs, raised evenly towards what each lane could fill with copies. An idle one has none."""
    wishes = {feed: 0 if claim.stuck else int(claim.total / FILL) for feed, claim in claims.items()}

    def raised(steps: int) -> dict[int, int]:
        return {feed: max(need, min(steps * step, wishes[feed])) for feed, need in needs.items()}

    return raised(bisect_right(range(1, whole // step + 1), whole, key=lambda x: sum(raised(x).values())))


def is_news(lease: Lease, told: Lease | None, claim: Claim) -> bool:
    if (
        told is None
        or claim.wanted
        or (lease.suffices, lease.bulk_opening) != (told.suffices, told.bulk_opening)
    ):
        return lease != told
    sizes = (lease.share, told.share), (lease.opening, told.opening)
    return (lease.ceiling, lease.pressed, lease.last) != (told.ceiling, told.pressed, told.last) or any(
        abs(new - old) * 2 * _STEPS > old for new, old in sizes
    )


def _level(needs: Sequence[int], total: int) -> int:
    """The most to which all the smaller needs can be raised, within a total."""
    rest = sorted(needs)
    while rest and rest[-1] * len(rest) > total:
        total -= rest.pop()
    return total // len(rest) if rest else 0
