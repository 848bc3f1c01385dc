"""Divides the time that a server's answers take among its model, its link and its distance."""

from enbanc.coordinator.placement.lag import Lag
from enbanc.wire.feed import Delays
from enbanc.wire.link import ServerReport

_PASSES = 1.5
"""Work that comes to a busy server waits for half of the pass under way, and then takes one."""


def with_sample(delays: Delays, lag: Lag, report: ServerReport, *, full: bool) -> Delays:
    """What the round trip and the passes do not explain was spent on the link. Stalls are left out.

    A backlog is only counted. Its length is the server's own forecast, and no time that anybody waited.
    """
    distance_s = min(report.round_trip_s, lag.answer_s)
    passes_s = min(_PASSES * report.pass_s, lag.answer_s - distance_s)
    return Delays(
        samples=delays.samples + 1,
        compute_s=delays.compute_s + passes_s,
        link_s=delays.link_s + (lag.answer_s - distance_s - passes_s),
        distance_s=delays.distance_s + distance_s,
        full=delays.full + full,
        behind=delays.behind + (lag.usual_s > lag.answer_s),
    )
