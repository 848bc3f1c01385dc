from collections import Counter
from dataclasses import dataclass

from enbanc.wire.feed import Status
from enbanc.wire.feeds import Feeds


@dataclass(eq=False)
class Feed:
    quiet_s: float = 0.0
    chosen: int = 0


def shares(**lags: float) -> Counter[str | None]:
    feeds = Feeds(lambda _: None, lambda: None, lambda: None)
    for name, lag_s in lags.items():
        feeds.live[Feed()] = Status(name, 0, {"roster": []}, {}, {}, [], {}, lag_s=lag_s)
    return Counter(feeds.choose("roster") for _ in range(90))


def test_new_sessions_go_evenly_to_coordinators_that_lag_alike_and_avoid_one_that_lags_more() -> None:
    assert shares(a=0.2, b=0.2, c=0.2) == {"a": 30, "b": 30, "c": 30}
    assert shares(a=0.01, b=0.01, c=0.03) == {"a": 40, "b": 40, "c": 10}
