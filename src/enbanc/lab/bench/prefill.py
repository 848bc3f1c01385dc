"""First tokens and the firms' reading, against what each request's new text made necessary."""

import math
from collections.abc import Iterator, Sequence

import msgspec
import numpy as np

from enbanc.lab.bench.client import Attempt
from enbanc.lab.bench.workloads import Unread
from enbanc.lab.conditions import Conditions

_GRACE_S = 1


class Percentiles(msgspec.Struct, frozen=True):
    """Each is a real session's figure, never interpolated downwards."""

    sessions: int
    p50: float
    p90: float
    p99: float


class Prefill(msgspec.Struct, frozen=True, kw_only=True):
    sent_before_s: Percentiles | None
    new_s: Percentiles | None
    """First tokens, for a text that its user has sent before and for a new or edited one."""
    over_own_reading: Percentiles | None
    """The latter, less `_GRACE_S`, over `own_reading_s`. None if the conditions are unknown or free."""
    read: float
    fewest: float
    """The tokens that the mean firm read in the window, and those that it had to."""


def own_reading_s(unread: Unread, conditions: Conditions) -> float:
    """What the slowest firm is charged for these tokens, and for each one's pairs with those before it."""
    count = unread.end - unread.start
    pairs = count * (unread.start + unread.end - 1) / 2
    return max(count * firm.position_us / 1e6 + pairs * firm.pair_ns / 1e9 for firm in conditions.firms)


def measure(
    records: Sequence[Attempt], window: tuple[float, float], read: float, conditions: Conditions | None
) -> Prefill | None:
    """None if the workload does not say what is new in its requests."""
    if not (told := [(record, record.unread) for record in records if record.unread]):
        return None
    new = [(record.first_token_s, unread) for record, unread in told if not unread.sent_before]
    own = [(wait_s, own_reading_s(unread, conditions)) for wait_s, unread in new] if conditions else []
    return Prefill(
        sent_before_s=_percentiles([record.first_token_s for record, unread in told if unread.sent_before]),
        new_s=_percentiles([wait_s for wait_s, _ in new]),
        over_own_reading=_percentiles([(wait_s - _GRACE_S) / own_s for wait_s, own_s in own if own_s]),
        read=read,
        # A prompt's last token is scored, and servers do not count it as read.
        fewest=sum((unread.end - unread.start - 1) * _inside(record, window) for record, unread in told),
    )


def lines(found: Prefill) -> Iterator[str]:
    for name, each in ("sent before", found.sent_before_s), ("new or edited", found.new_s):
        if each:
            spread = f"p50 {each.p50:.2f} s, p90 {each.p90:.2f} s, p99 {each.p99:.2f} s"
            yield f"  text {name} ({each.sessions:,}): {spread}"
    times = found.over_own_reading
    shown = f"p50 {times.p50:.2f}, p90 {times.p90:.2f}" if times else "not measured"
    yield f"  new or edited, less {_GRACE_S} s, over its own reading: {shown}"
    if found.read and found.fewest:
        yield (
            f"tokens read by a firm: {found.read:,.0f}, "
            f"or {found.read / found.fewest:.3f} times the fewest possible ({found.fewest:,.0f})"
        )


def _inside(record: Attempt, window: tuple[float, float]) -> float:
    """The share of its wait for a first token that fell in the window. With no token it excuses nothing."""
    if record.first is None:
        return 0
    begins, ends = np.clip([record.submitted, record.first], *window)
    return float(ends - begins) / (record.first - record.submitted or math.inf)


def _percentiles(figures: Sequence[float]) -> Percentiles | None:
    if not figures:
        return None
    return Percentiles(len(figures), *np.percentile(figures, [50, 90, 99], method="higher").tolist())
