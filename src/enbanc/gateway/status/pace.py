"""Which firm sets the pace, and what limits it. Every commit needs every firm, so the tightest one does."""

import statistics
from collections import Counter
from collections.abc import Collection, Mapping

from enbanc.domain.health import Limit, Pace

_SLOWER, _LEAST_EXCESS_S = 1.25, 0.02
"""A firm sets the pace if its answers take this multiple of the other firms' median, and this much longer."""
_FEWEST_SAMPLES = 4
_CAUSES: dict[Limit, str] = {
    "compute": "its model's passes",
    "link": "sending them over its link",
    "distance": "the round trip",
}


def pace(delays: Mapping[tuple[str, int], Counter[str]], firms: Collection[str]) -> Pace | None:
    """`delays` has the growth of each server's `Delays`. Only the servers of `firms` count."""
    sampled = {
        (firm, number): sums
        for (firm, number), sums in sorted(delays.items())
        if firm in firms and sums["samples"] >= _FEWEST_SAMPLES
    }
    return _fullest(sampled) or _slowest(sampled) if sampled else None


def _fullest(delays: Mapping[tuple[str, int], Counter[str]]) -> Pace | None:
    """Firms with equal room take turns at being the one that is full, so their turns add up."""
    shares: dict[str, float] = {}
    for (firm, _), sums in delays.items():
        shares[firm] = max(shares.get(firm, 0), sums["full"] / sums["samples"])
    if sum(shares.values()) < 0.5:
        return None
    firm = max(shares, key=shares.__getitem__)
    detail = f"Sessions waited for room at its servers {shares[firm]:.0%} of the time."
    return Pace(firm=firm, limit="space", detail=detail)


def _slowest(delays: Mapping[tuple[str, int], Counter[str]]) -> Pace | None:
    means = {
        server: {limit: sums[f"{limit}_s"] / sums["samples"] for limit in _CAUSES}
        for server, sums in delays.items()
    }
    firm, number = max(means, key=lambda server: sum(means[server].values()))
    if not (others := [parts for (name, _), parts in means.items() if name != firm]):
        return None
    own = means[firm, number]
    own_s, usual_s = sum(own.values()), statistics.median(sum(parts.values()) for parts in others)
    if own_s < max(_SLOWER * usual_s, usual_s + _LEAST_EXCESS_S):
        return None
    limit = max(own, key=lambda limit: own[limit] - statistics.median(parts[limit] for parts in others))
    detail = (
        f"The answers of {firm}/{number} take {1000 * own_s:,.0f} ms, and the other firms' "
        f"{1000 * usual_s:,.0f} ms. Of that, {1000 * own[limit]:,.0f} ms is {_CAUSES[limit]}."
    )
    return Pace(firm=firm, limit=limit, detail=detail)
