"""Which coordinator a gateway gives a new session."""

import random
from collections import Counter

from enbanc.wire.cells import Affinity, Bid, Place, choose


class Gateway:
    def __init__(self, *sizes: int, lags: dict[int, float] | None = None) -> None:
        """`sizes` are the cells' numbers of coordinators."""
        places = [(cell, at / size, (at + 1) / size) for cell, size in enumerate(sizes) for at in range(size)]
        self.bids = [
            Bid(
                0, (lags or {}).get(n, 0), cell, Place((cell + start) / len(sizes), (cell + end) / len(sizes))
            )
            for n, (cell, start, end) in enumerate(places)
        ]

    def start(self, affinity: Affinity | None) -> int:
        chosen = choose(self.bids, affinity)
        self.bids[chosen] = self.bids[chosen]._replace(sessions=self.bids[chosen].sessions + 1)
        return chosen

    def fill(self, sessions: int) -> None:
        rng = random.Random(0)
        for _ in range(sessions):
            self.start(rng.choice([None, Affinity(rng.random(), rng.choice([0.05, 0.3]))]))

    def by_cell(self) -> list[int]:
        return [*sum((Counter({bid.cell: bid.sessions}) for bid in self.bids), Counter()).values()]


def test_cells_get_equal_shares_whatever_their_coordinators_and_every_text_returns_to_its_own() -> None:
    gateway = Gateway(5, 4, 3, 3)
    gateway.fill(1200)
    assert max(gateway.by_cell()) < 1.05 * min(gateway.by_cell())
    for at, bid in enumerate(gateway.bids):
        assert gateway.start(Affinity((bid.place.start + bid.place.end) / 2, 0.05)) == at


def test_a_text_in_great_demand_fills_its_coordinator_then_its_cell_and_then_spreads() -> None:
    gateway = Gateway(3, 3, 3, 3)
    gateway.fill(600)
    chosen = [gateway.start(Affinity(0.3, 0.3)) for _ in range(600)]
    assert set(chosen[:20]) == {3} and set(chosen[40:90]) == {4, 5}
    assert max(gateway.by_cell()) < 1.75 * min(gateway.by_cell())


def test_a_coordinator_that_lags_gets_fewer_sessions_even_of_its_own_texts() -> None:
    gateway = Gateway(4, lags={0: 0.01})
    gateway.fill(400)
    assert gateway.bids[0].sessions < 60
