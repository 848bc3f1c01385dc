"""The real gate, with what a gateway would know of the simulated cluster."""

from collections.abc import Callable, Sequence

from msgspec.structs import replace

from enbanc.config import GatewayConfig
from enbanc.coordinator import costs
from enbanc.coordinator.placement.states import State
from enbanc.decoding.arrays import I64
from enbanc.gateway.queue.gate import Gate, News
from enbanc.lab.sim.nodes import Coordinator, Server
from enbanc.lab.sim.timeline import Timeline
from enbanc.store.tables.queue import Open, Tier
from enbanc.tagging.tags import LONG_RUN
from enbanc.tuning import Tuning
from enbanc.wire.costs import Costs

_REVIEW_S = 0.2


class Gateway:
    """It refuses nobody. `move` is told of each session that gets an owner or loses it."""

    def __init__(
        self,
        time: Timeline,
        nodes: tuple[Sequence[Coordinator], Sequence[Server]],
        settings: tuple[float, Tuning],
        choose: Callable[[Open], str],
        move: Callable[[Open], None],
        cells: Sequence[int],
    ) -> None:
        """`settings` are the `speed_floor` and the constants. `cells` has each coordinator's."""
        self._cells = cells
        self.gate = Gate(GatewayConfig(store="none", speed_floor=settings[0]), settings[1])
        self.sessions: dict[str, Open] = {}
        self._time, (self._coordinators, self._servers), self._choose, self._move = time, nodes, choose, move
        self._meters = [costs.CostMeter() for _ in self._coordinators]
        self._sent: set[int] = set()
        self._count = 0
        self._review()

    def submit(self, name: str, user: str, tokens: I64, tag: int | None) -> bool:
        """Returns whether it has to wait. Only a text with a `tag` can have been read before."""
        starts = [hash(user)]
        for end in range(LONG_RUN, len(tokens) + 1, LONG_RUN) if tag is not None else ():
            starts.append(hash((starts[-1], tokens[end - LONG_RUN : end].tobytes())))
        warm, self._count = LONG_RUN * len(self._sent.intersection(starts[1:])), self._count + 1
        self._sent.update(starts[1:])
        session = Open(name, "", user, "", Tier.ORDINARY, warm, len(tokens) - warm, tag, self._count)
        session = self.gate.classed(replace(session, owner=self._choose(session)))
        if waits := self.gate.arrive(session) is not None:
            self.gate.waiters.renew([session := replace(session, owner=None)], self._count - 1)
        self.sessions[name] = session
        if not waits:
            self._move(session)
        return waits

    def note(self, name: str, count: int) -> None:
        self.sessions[name] = replace(self.sessions[name], count=count)

    def _review(self) -> None:
        engines, running = (
            [x.engine for x in self._coordinators],
            [x for x in self.sessions.values() if x.owner],
        )
        news = News(
            {str(each.number): (self._cells[each.number], self._costs(each)) for each in self._coordinators},
            {name for engine in engines for name in engine.held_back},
            {name for engine in engines for name in engine.states[State.AWAITING_ROOM]},
        )
        start, stop = self.gate.review(self._time.now, running, news, self._choose)
        for session in *start, *(replace(each, owner=None) for each in stop):
            self.sessions[session.id] = session
            self._move(session)
        if stop:
            self.gate.waiters.renew([each for each in self.sessions.values() if not each.owner])
        self._time.at(self._time.now + _REVIEW_S, self._review)

    def _costs(self, coordinator: Coordinator) -> Costs:
        engine = coordinator.engine
        lags = ((server, engine.lag(server.link)) for server in self._servers)
        seated = (costs.Server(str(server.name[0]), server.told, lag) for server, lag in lags if lag)
        meter = self._meters[coordinator.number]
        return meter.note(
            self._time.now, seated, engine.counters, costs.Own(engine.sessions, coordinator.busy_s)
        )
