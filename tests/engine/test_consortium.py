"""Each coordinator keeps to a few of every firm's servers, and together they load all alike."""

import random
from collections import Counter, deque

import pytest

from enbanc.domain.settings import Settings
from enbanc.forest.work import Tagged
from enbanc.tuning import Tuning
from enbanc.wire.cells import Affinity, Bid, Place, choose
from enbanc.wire.reuse import handle_of
from tests.coordinator.test_cell_table import settled
from tests.engine.rig import Rig

TUNING = Tuning(keepers=0, loyal_tokens=100)


class Consortium:
    """A gateway's choices, the table of cells, and an engine for each coordinator. Nothing is scored."""

    def __init__(self, servers, lags):
        self.table, self.lags, self.open, self.started = settled(len(lags), *servers), lags, deque(), 0
        (names,), self.rigs, self.places = self.table.cells, [], []
        for name in names:
            self.rigs.append(rig := Rig((1,) * len(servers), servers=max(servers), tuning=TUNING))
            for firm, count in enumerate(servers):
                for number in range(count, max(servers)):
                    rig.engine.detach(firm * max(servers) + number)
            positions = self.table.range_of(0, name, names)
            rig.engine.assign([self.table.shares(firm, 0, positions) for firm in self.table.firms], positions)
            self.places.append(Place(*positions))

    def start(self, position, size):
        bids = zip(self.rigs, self.lags, self.places, strict=True)
        tag, session = int(position * 2**32), str(self.started)
        owner = choose(
            [Bid(rig.engine.sessions, lag_s, 0, place) for rig, lag_s, place in bids],
            Affinity.of(tag, size, TUNING),
        )
        rig, self.started = self.rigs[owner], self.started + 1
        rig.engine.open(session, [1] * size, 0, Settings(seed=1), 0)
        rig.engine.tag(session, Tagged(handle_of(session), [tag]))
        rig.engine._send(0)  # A step would wait for answers to the last batch.
        seating = rig.engine._dispatch.seating
        (slot,) = ((seating.slots["handle"] == handle_of(session)) & (seating.slots["size"] > 0)).nonzero()[0]
        homes = [
            int(row["number"][at])
            for row, at in zip(seating.servers, seating.places["home"][slot], strict=True)
        ]
        self.open.append((owner, session, homes))
        return homes

    def play(self, rng, sessions=400):
        for _ in range(4 * sessions):
            if len(self.open) == sessions:
                owner, session, _ = self.open.popleft()
                self.rigs[owner].engine.close(session)
            self.start(rng.random(), rng.choice([1, 5, 30]))


@pytest.mark.heavy
@pytest.mark.parametrize("servers", [(4, 4), (2, 2), (3, 4)])
@pytest.mark.parametrize("coordinators", [1, 3, 6, 13])
def test_coordinators_keep_to_few_servers_load_all_alike_and_bring_a_retry_back(servers, coordinators):
    assert_even(servers, [0] * coordinators)


UNEVEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="OTHER-63: its range stays as wide")


@pytest.mark.heavy
@pytest.mark.parametrize("servers", [(2, 2), *(pytest.param(x, marks=UNEVEN) for x in [(4, 4), (3, 4)])])
def test_the_servers_of_a_coordinator_that_lags_get_their_share_of_new_sessions(servers):
    assert_even(servers, [0.01, *[0] * 5])


def assert_even(servers, lags):
    consortium = Consortium(servers, lags)
    consortium.play(random.Random(0))
    for firm, count in enumerate(servers):
        loads = Counter(homes[firm] for *_, homes in consortium.open)
        assert max(loads.values()) <= 1.15 * loads.total() / count
        links = {(owner, homes[firm]) for owner, _, homes in consortium.open}
        assert len(links) <= 1.25 * (len(lags) + count)
    lines = [firm.line for firm in consortium.table.firms.values()]
    for position in (0.01 + 0.05 * at for at in range(20)):
        assert consortium.start(position, 30) == [line[int(position * len(line))] for line in lines]
