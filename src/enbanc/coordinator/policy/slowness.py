"""Gives a server that is lastingly slower than most a price of its own.

Every commit needs every firm, so the slowest one's time is the scarcest. It is sent only drafts that are
nearly sure, while the others spend their spare time on finding those. The longer its work takes, the surer a
draft must be, whether its model or its link is the cause. Distance and the fixed time of a pass do not
count, since sending less would not shorten them.
"""

import math
import statistics
from collections.abc import Collection

from enbanc.coordinator.placement.source import Source
from enbanc.tuning import Tuning


def price_slow_servers(sources: Collection[Source], usual: float, passed_s: float, tuning: Tuning) -> None:
    """`usual` is the price by which the trees grow. A server whose own is lower is sent all of them."""
    loads_s = [max(source.lag.usual_s - (source.quickest_s or 0), 0) for source in sources]
    middle_s = statistics.median_low(loads_s or [0])
    rising, falling = (1 - math.exp(-passed_s / each) for each in (tuning.slowing_s, tuning.recovering_s))
    for source, load_s in zip(sources, loads_s, strict=True):
        change_s = max(load_s - middle_s, 0) - source.excess_s
        source.excess_s += change_s * (rising if change_s > 0 else falling)
        price = source.excess_s / (source.excess_s + tuning.excess_s)
        source.price = price if price > usual else 0.0
