"""A small cluster in which a seeded choice decides what happens next, and every step is checked."""

import functools
import itertools
import random
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import replace
from unittest import mock

from enbanc import reference
from enbanc.coordinator.engine import Decided, Engine, Halted, Step
from enbanc.coordinator.firms.panel import Panel
from enbanc.domain.session import NewSession, Session
from enbanc.domain.settings import Reconstruction, Settings
from enbanc.forest.errors import ProtocolError
from enbanc.gateway.reading.hub import Tail
from enbanc.store import Receipt, Store
from enbanc.store.database import Batch, Row
from enbanc.tuning import Tuning
from enbanc.wire.feed import SavedTokens
from tests.oracle import toys
from tests.simulation.parts import (
    Connection,
    Coordinator,
    Distant,
    Letters,
    Reads,
    Server,
    Write,
    at_once,
    empty_store,
)

Move = Callable[[], None]
NO_CAP = 1 << 24
_TIGHT_SHARES = Tuning(least_burst=5, least_unread=4, burst_s=0.05)
"""Under these, a few short sessions are enough to put a user over her share."""


class World:
    def __init__(self, seed: int) -> None:
        self.random = choose = random.Random(seed)
        self.limits = limits = random.Random(f"limits/{seed}")
        """A generator of their own, so that a seed's firms and nodes do not depend on them."""
        self._names = random.Random(f"names/{seed}")
        """For sessions' ids, which choose their homes."""
        self.declared: dict[Server, int] = {}
        """The cap with which each server last connected to anybody, as the store would have it."""
        self.answered_at: dict[tuple[Coordinator, int], int] = {}
        """Of the highest caps that a coordinator had connected at each answer of a firm, the lowest."""
        self.users = [f"lawyer-{n}" for n in range(limits.choice([1, 2, 3]))]
        self.tuning = limits.choice([Tuning(), _TIGHT_SHARES])
        self.tuning = replace(
            self.tuning, coarse_from=seed % 3
        )  # With 2, it changes as sessions come and go.
        self.rooms = limits.choice([[None], [None], [1], [20], [None, 1, 20, 60]])
        """The tokens that the servers may say they can hold open."""
        self.caps = limits.choice([[NO_CAP], [NO_CAP], [NO_CAP, 8], [NO_CAP, 8, 4, 1], [NO_CAP, 1]])
        """The disclosure caps that a server may start with."""
        self.losses = limits.choice([[None], [None, None, "request", "reply"]])
        self.now = 0.0
        self.seen: Counter[str] = Counter()
        size, firms = choose.choice([6, 12, 28]), choose.choice([1, 2, 3, 5])
        self.models = [
            toys.chaotic(f"{seed}/{n}", size, choose.choice(list(toys.SHAPES))) for n in range(firms)
        ]
        self.drafter = choose.choice([None, *self.models[:2], toys.chaotic("drafter", size, "smooth")])
        self.roster = toys.roster_of(self.models, [choose.choice([1, 1, 5, 0.001]) for _ in self.models])
        self.tokenizer = Letters(self.models[0])
        self.store = empty_store()
        self.reads = Reads(self.store)
        self._distant = Distant(self.store.database, self._check_write)
        self._ledger = Store(self._distant).ledger
        self._epochs: dict[str, int] = {}
        self._written: set[tuple[str, int, int]] = set()
        """The session, epoch and end of every append that took effect."""
        at_once(self.store.rosters.add(self.roster))
        self.servers = [
            Server(firm, number, model, limits.choice(self.caps))
            for firm, model in enumerate(self.models)
            for number in range(choose.choice([1, 1, 2]))
        ]
        self.coordinators = [self._start(f"coordinator-{n}") for n in range(choose.choice([1, 2]))]
        self.connections: list[Connection] = []
        self.writes: list[Write] = []
        self.notices: list[SavedTokens] = []
        self.answers: list[bytes] = []
        """Every answer ever sent, so that any of them can turn up again."""
        self.unsubmitted = choose.randint(1, 4) + len(self.users) - 1
        self.sessions: dict[str, Session] = {}
        self.expected: dict[str, reference.Generated] = {}
        self.clients: dict[str, Tail] = {}
        self.cancelled: dict[str, int] = {}
        self.capped: set[str] = set()
        """The sessions that an engine has halted because a firm's cap left a token unproven."""
        self._ids = itertools.count()

    def moves(self) -> list[Move]:
        """All that could happen next in a healthy cluster."""
        bind = functools.partial
        moves: list[Move] = [self.submit] * bool(self.unsubmitted) + [self.notify] * bool(self.notices)
        moves += [bind(self.work, server) for server in self.servers]
        moves += [bind(self.carry, write) for write in self.writes]
        for coordinator in self.coordinators:
            moves += [bind(act, coordinator) for act in (self.step, self.commit, self.sweep)]
            held = {each.server for each in self.connections if each.coordinator is coordinator}
            moves += [bind(self.connect, coordinator, one) for one in self.servers if one not in held]
        for connection in self.connections:
            moves += [bind(self.deliver_work, connection)] * bool(connection.down)
            moves += [bind(self.deliver_answer, connection)] * bool(connection.up)
            if not (connection.coordinator_open and connection.server_open):
                moves.append(bind(self.hang_up, connection))
        return moves

    def submit(self) -> None:
        choose, size = self.random, self.roster.vocabulary.size
        settings = Settings(
            seed=choose.getrandbits(53),
            max_tokens=choose.choice([1, 5, 12, 25]),
            k=choose.choice([1, 2, 4, size]),
            reconstruction=choose.choice(list(Reconstruction)),
            temperature=choose.choice([0, 0.8, 0.8, 2]),
            top_p=choose.choice([1, 1, 0.7]),
            stop=choose.choice([(), (), ("ab", "cc")]),
            ignore_eos=choose.random() < 0.8,
        )
        prompt = [1, *choose.choices(range(3, size), k=choose.randrange(4))]
        user = self.limits.choice([self.users[0], *self.users])
        new = NewSession(user=user, roster=self.roster.id, prompt=prompt, settings=settings)
        with mock.patch("secrets.token_hex", lambda size: self._names.randbytes(size).hex()):
            session = self.save(new)
        self.unsubmitted -= 1
        self.sessions[session.id], self.clients[session.id] = session, Tail()
        self.expected[session.id] = reference.generate(
            self.models, self.roster, self.tokenizer, session.prompt, settings
        )

    def save(self, new: NewSession) -> Session:
        return at_once(self.store.sessions.create(new, owner=self.random.choice(self.coordinators).name))[0]

    def sweep(self, coordinator: Coordinator) -> None:
        mine = [each.session for each in self.reads.leases() if each.owner == coordinator.name]
        if self.rooms and self.limits.random() < 0.3:
            for connection in self.connections:
                if connection.coordinator is coordinator:
                    coordinator.engine.limit(connection.id, self.limits.choice(self.rooms))
        coordinator.sessions.surrender([each for each in coordinator.sessions.held if each not in mine])
        for session in mine:
            coordinator.sessions.adopt(self.reads.transcript(session), coordinator.panel, self.now)

    def step(self, coordinator: Coordinator) -> None:
        self.now += self.random.choice([0.001, 0.01, 0.1])
        coordinator.engine.count_on([(server.firm, (cap, cap)) for server, cap in self.declared.items()])
        step = coordinator.engine.step(self.now)
        coordinator.engine.check()
        connections = {connection.id: connection for connection in self.connections}
        for link, payload in step.sends:
            connections[link].down.append(payload)
        for decided in step.decided:
            coordinator.sessions.decided(decided)
        for halted in step.halted:
            coordinator.sessions.halted(halted)
        self.check_step(coordinator, step)
        reached = {
            "held back": coordinator.engine.held_back,
            "waited for room": coordinator.engine.counters["space_waits"],
        }
        self.seen.update(limit for limit, count in reached.items() if count)

    def commit(self, coordinator: Coordinator) -> None:
        if not coordinator.writing and (appends := coordinator.sessions.appends()):
            coordinator.writing = True
            self.writes.append(Write(coordinator, appends, self.limits.choice(self.losses)))

    def carry(self, write: Write) -> None:
        """One statement of a group commit, or the delivery of its receipt."""
        if write.receipt is not None:
            self.writes.remove(write)
            if write.coordinator in self.coordinators:
                self._acknowledge(write.coordinator, write.receipt)
            return
        self._epochs = {lease.session: lease.epoch for lease in self.reads.leases()}
        if write.call is None:
            write.call, self._distant.loss = self._ledger.append(write.appends), write.loss
        try:
            write.call.send(None)
            self.seen["in doubt"] += 1
        except StopIteration as end:
            write.receipt = end.value
            self.seen["refused"] += len(write.receipt.refused)
        self._distant.loss = None

    def _acknowledge(self, coordinator: Coordinator, receipt: Receipt) -> None:
        coordinator.writing, held = False, coordinator.sessions.epochs()
        for commit in coordinator.sessions.saved(receipt):
            saved = at_once(self.store.sessions.read(commit.session, commit.start)).tokens
            assert saved[: len(commit.tokens)] == commit.tokens, "a client is told of unsaved tokens"
            self.notices.append(commit)
        for append in receipt.committed:
            took_effect = (append.session, append.epoch, append.start + len(append.tokens)) in self._written
            assert took_effect, "another epoch's tokens were taken for an append's"
        for append in (*receipt.committed, *receipt.refused):
            if held.get(append.session, -1) > append.epoch:
                assert append.session in coordinator.sessions.epochs(), "a stale receipt dropped a session"
                self.seen["stale receipt"] += 1

    def notify(self) -> None:
        """Commits reach a gateway in any order, and now and then twice or never."""
        commit, luck = self.random.choice(self.notices), self.random.random()
        if luck > 0.1:
            self.notices.remove(commit)
        if luck < 0.9:
            tail = self.clients[commit.session]
            tail.extend(commit.start, commit.tokens)
            told = tail.tokens.tolist()
            assert told == self.expected[commit.session].tokens[: len(told)], "a wrong stream"

    def connect(self, coordinator: Coordinator, server: Server) -> None:
        connection = Connection(next(self._ids), coordinator, server, server.cap)
        self.connections.append(connection)
        self.declared[server] = server.cap
        server.scorer.attach(connection.id, server.model)
        coordinator.engine.attach(
            connection.id, server.firm, server.number, max_entries=server.cap, audits=True
        )
        coordinator.engine.expect(connection.id, (0.0, 0.1, 60.0)[connection.id % 3])  # small trees and large

    def hang_up(self, connection: Connection) -> None:
        self.close_at_coordinator(connection)
        self.close_at_server(connection)
        self.connections.remove(connection)

    def close_at_coordinator(self, connection: Connection) -> None:
        if connection.coordinator_open:
            connection.coordinator_open = False
            connection.coordinator.engine.detach(connection.id)

    def close_at_server(self, connection: Connection) -> None:
        if connection.server_open:
            connection.server_open = False
            connection.server.scorer.detach(connection.id)

    def deliver_work(self, connection: Connection) -> None:
        payload = connection.down.pop(0)
        try:
            if connection.server_open:
                connection.server.scorer.receive(connection.id, payload)
        except ProtocolError:
            assert connection.tampered, "sound work was refused"
            self.seen["work refused"] += 1
            self.close_at_server(connection)

    def deliver_answer(self, connection: Connection) -> None:
        payload = connection.up.pop(0)
        try:
            if connection.coordinator_open:
                self._note_caps(connection.coordinator, connection.server.firm)
                connection.coordinator.engine.receive(connection.id, payload, self.now)
        except ProtocolError:
            assert connection.tampered, "a sound answer was refused"
            self.seen["answer refused"] += 1
            self.close_at_coordinator(connection)

    def _note_caps(self, coordinator: Coordinator, firm: int) -> None:
        best = max(
            each.cap
            for each in self.connections
            if each.coordinator is coordinator and each.coordinator_open and each.server.firm == firm
        )
        self.answered_at[coordinator, firm] = min(best, self.answered_at.get((coordinator, firm), best))

    def work(self, server: Server) -> None:
        """A pass begins in one move and ends in another, so edits can arrive in between."""
        if server.running is None:
            server.running = server.scorer.next_pass()
            return
        if server.has_erred:  # This pass has the probe for the last.
            self.seen["failed a probe"] += 1
            self.crash_server(server)
            return
        feeds = {each.id: each for each in self.connections if each.server is server and each.server_open}
        for answer in server.running.finish(server.running.run()):
            self.answers.append(answer.payload)
            if answer.feed in feeds:
                feeds[answer.feed].up.append(answer.payload)
        server.running = None

    def crash_coordinator(self, coordinator: Coordinator) -> None:
        for connection in self.connections:
            if connection.coordinator is coordinator:
                self.close_at_coordinator(connection)
        self.coordinators[self.coordinators.index(coordinator)] = self._start(coordinator.name)

    def crash_server(self, server: Server) -> None:
        for connection in self.connections:
            if connection.server is server:
                self.close_at_server(connection)
        server.restart(self.limits.choice(self.caps))

    def assert_all_ended_right(self) -> None:
        for name, expected in self.expected.items():
            saved, client = at_once(self.store.sessions.read(name)), self.clients[name]
            client.absorb(saved)
            length, reason = None, expected.finish_reason
            if name in self.cancelled:
                length, reason = self.cancelled[name], "cancelled"
            elif name in self.capped and client.finish_reason == "failed":
                length, reason = len(saved.tokens), "failed"
            assert list(client.tokens) == saved.tokens == expected.tokens[:length]
            assert client.finish_reason == reason
            spans = at_once(self.store.sessions.provenance(name))
            assert sum(span.count for span in spans) == len(saved.tokens)
            for span in spans:
                for index in range(span.start, span.start + span.count):
                    self._check_scored(name, index, span.servers)

    def check_step(self, coordinator: Coordinator, step: Step) -> None:
        for halted in step.halted:
            self._check_halt(coordinator, halted)
        for decided in step.decided:
            self._check_decision(decided)

    def _check_halt(self, coordinator: Coordinator, halted: Halted) -> None:
        """A session may wait for a server that is away, but fail only if none of the firm's could help."""
        assert halted.reason in ("disclosure_cap", "server_away"), "an honest firm was blamed"
        most = max(cap for server, cap in self.declared.items() if server.firm == halted.firm)
        if halted.reason == "server_away":
            linked = (each.cap for each in self.connections if each.server.firm == halted.firm)
            best = min(max(most, *linked, 0), self.roster.vocabulary.size)
            assert self.answered_at[coordinator, halted.firm] < best, "no better server was ever away"
        else:
            assert most < self.roster.vocabulary.size, "a firm that discloses everything was blamed"
            self.capped.add(halted.session)
        self.seen["capped" if halted.reason == "disclosure_cap" else "awaited a server"] += 1

    def _check_write(self, batch: Batch, saved: Sequence[Row]) -> None:
        for session, epoch, _, end, *_ in batch.rows:
            if (session,) in saved:
                assert epoch == self._epochs.get(session), "a former owner has committed"
                self._written.add((session, epoch, end))

    def _check_decision(self, decided: Decided) -> None:
        """The engine may decide past a stop string, where the reference has ended."""
        expected, firms = self.expected[decided.session].tokens, len(self.models)
        for index, token in zip(range(decided.start, len(expected)), decided.tokens, strict=False):
            assert token == expected[index], "a token differs from the reference"
            self._check_scored(
                decided.session, index, decided.servers[(index - decided.start) * firms :][:firms]
            )
            self.seen["tokens"] += 1

    def _check_scored(self, session: str, index: int, numbers: bytes) -> None:
        prefix = (*self.sessions[session].prompt, *self.expected[session].tokens[:index])
        scorers = {(server.firm, server.number) for server in self.servers if prefix in server.scored}
        assert len(numbers) == len(self.models)
        assert scorers >= set(enumerate(numbers)), "a token was decided without a firm"

    def _start(self, name: str) -> Coordinator:
        depth = self.random.choice([1, 3, 8])
        engine = Engine(self.roster, self.drafter, draft_tokens=depth, tuning=self.tuning)
        return Coordinator(name, Panel(self.roster, self.tokenizer, engine, self.now))
