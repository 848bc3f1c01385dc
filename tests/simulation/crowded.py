"""A world with the gateways' own admission, servers with little room, and long prompts."""

import asyncio
import functools
from collections.abc import Callable
from types import SimpleNamespace
from unittest import mock

from msgspec.structs import replace

from enbanc.config import GatewayConfig
from enbanc.domain.session import NewSession, Session
from enbanc.gateway.queue import admission
from enbanc.gateway.queue.admission import Admission
from enbanc.store.tables.queue import Open, Tier
from enbanc.wire.costs import Costs
from enbanc.wire.feed import Status
from enbanc.worker.pool import Pool
from tests.simulation.parts import Connection, Coordinator, Server
from tests.simulation.world import NO_CAP, Move, World


class Feeds:
    """What a gateway has last heard from the coordinators. They find its decisions in the store."""

    def __init__(self, choose: Callable[[], str], token_s: float) -> None:
        self.statuses: list[Status] = []
        self.costs = Costs(session_s=0.01, idle_s=0.03, read_s=token_s)
        self.unseated: list[int] = []
        self._choose = choose

    def absent(self, _roster: str) -> list[int]:
        return self.unseated

    def choose(self, *_: object) -> str:
        return self._choose()

    def tell(self, *_: object) -> None:
        """Such a message may be lost, and here it always is."""


class Crowded(World):
    def __init__(self, seed: int, runner: asyncio.Runner) -> None:
        super().__init__(seed)
        limits, self._run = self.limits, runner.run
        self.rooms, self.caps, self.unsubmitted = [], [NO_CAP], limits.randint(8, 24)
        for server in self.servers:
            server.restart(NO_CAP)
            server.pool = Pool(server.model, limits.choice([600, 3000, 7000]))
        self._feeds = Feeds(lambda: self.random.choice(self.coordinators).name, limits.choice([1e-4, 1e-2]))
        self.gateways = [self._gateway() for _ in range(limits.choice([1, 2]))]

    def moves(self) -> list[Move]:
        bind = functools.partial
        moves = [*super().moves(), self.report, *(bind(self.review, each) for each in self.gateways)]
        return moves + [
            bind(self.overhear, x) for x in self.connections if x.coordinator_open and x.server_open
        ]

    def save(self, new: NewSession) -> Session:
        size, bulk = self.limits.choice([0, 0, 300, 2000, 4500]), self.limits.random() < 0.3
        return self._run(self._admit(replace(new, prompt=[*new.prompt, *[3] * size], bulk=bulk)))

    async def _admit(self, new: NewSession) -> Session:
        name, tier = f"session-{self.unsubmitted}", Tier.BULK if new.bulk else Tier.ORDINARY
        arrival = Open(
            name, new.roster, new.user, "", tier, 0, len(new.prompt), None, 0, self._feeds.choose()
        )
        async with self.random.choice(self.gateways).admit(arrival) as given:
            self.seen["queued"] += given.owner is None and not new.bulk
            create = self.store.sessions.create
            return (await create(new, owner=given.owner, session_id=name, ticket=given.ticket))[0]

    def report(self) -> None:
        seated = {each.server.firm for each in self.connections if each.coordinator_open}
        self._feeds.unseated = [firm for firm in range(len(self.models)) if firm not in seated]
        self._feeds.statuses = [
            Status(x.name, 0, {}, {}, {}, {}, queue=x.sessions.queue(), costs=self._feeds.costs)
            for x in self.coordinators
        ]

    def review(self, gateway: Admission) -> None:
        with mock.patch.object(admission, "time", SimpleNamespace(monotonic=lambda: self.now)):
            self._run(gateway._review())

    def connect(self, coordinator: Coordinator, server: Server) -> None:
        super().connect(coordinator, server)
        coordinator.engine.limit(self.connections[-1].id, server.pool.whole)

    def overhear(self, connection: Connection) -> None:
        scorer = connection.server.scorer
        assert not scorer.caches.check()
        self.seen["kept out"] += bool((load := scorer.load).roomless)
        connection.coordinator.engine.overhear(connection.id, load, scorer.progress([connection.id]))

    def crash_gateway(self) -> None:
        self.gateways[self.random.randrange(len(self.gateways))] = self._gateway()

    def _gateway(self) -> Admission:
        self.review(gateway := Admission(GatewayConfig(store="unused"), self.store, self._feeds))
        gateway._reviewed.set()
        return gateway
