"""A simulated cluster, and the lanes of a workload that play against it as `enbanc bench` would.

It has no follow-ups or published precedents, only its servers have faults, and the store is only a delay.
"""

import itertools
import math
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from functools import partial
from typing import NamedTuple

import numpy as np

from enbanc.config import GatewayConfig
from enbanc.coordinator.cells.revision import revise
from enbanc.coordinator.cells.table import Table
from enbanc.coordinator.engine import Decided, Engine
from enbanc.decoding.arrays import I64, U16
from enbanc.domain.roster import Member, Roster
from enbanc.domain.settings import Settings
from enbanc.domain.tokenizer import Tokenizer
from enbanc.drafter.pace import Pace
from enbanc.forest.work import Tagged
from enbanc.lab.bench.client import Attempt
from enbanc.lab.bench.load import Timing
from enbanc.lab.bench.workloads import Request, Workload, blinded
from enbanc.lab.conditions import Conditions, Firm, firm_name
from enbanc.lab.links.shaping import Cap
from enbanc.lab.sim.drafter import Timed
from enbanc.lab.sim.gateway import Gateway
from enbanc.lab.sim.nodes import Coordinator, Costs, Link, Server
from enbanc.lab.sim.outages import Outage
from enbanc.lab.sim.timeline import Timeline
from enbanc.lab.sim.trace import CANDIDATES, Replay
from enbanc.store.tables.queue import Open
from enbanc.store.tables.registry import Seated
from enbanc.tagging.tags import LONG_RUN
from enbanc.tuning import Tuning
from enbanc.wire.cells import Affinity, Bid, Place, choose
from enbanc.wire.feed import Spenders
from enbanc.wire.reuse import handle_of
from enbanc.worker.cache import Bounds, Caches
from enbanc.worker.pool import Limits

_POLL_S = _REPORT_S = 0.5
_STATUS_S = 0.25


class Slowdown(NamedTuple):
    """From this time on, the firms and their links are as these conditions say. None gets any quicker."""

    at_s: float
    conditions: Conditions


@dataclass(frozen=True)
class Scenario:
    conditions: Conditions
    timing: Timing = field(default_factory=Timing)
    blind: bool = False
    cache: bool = True
    coordinators: int = 6
    servers_per_firm: int = 1
    seed: int = 0
    policy: str = "planner"
    draft_tokens: int = 64
    tuning: Tuning = field(default_factory=Tuning)
    costs: Costs = field(default_factory=Costs)
    slowdown: Slowdown | None = None
    outage: Outage | None = None
    speed_floor: float = GatewayConfig(store="none").speed_floor


@dataclass(slots=True)
class _Playing:
    record: Attempt
    prompt: I64
    rest: Iterator[Request]
    output: list[int]
    owner: Coordinator | None = None


def _drafters(scenario: Scenario, codes: U16) -> list[Timed]:
    """One coordinator's: the first, and the second if the recording has one."""
    conditions = scenario.conditions
    recorded = codes[len(conditions.firms) :][::-1]
    return [
        Timed(Replay("drafter", scores), Pace(timed.pass_ms, timed.position_us), scenario.costs.drafted)
        for scores, timed in zip(recorded, (conditions.drafter, conditions.second_drafter), strict=False)
    ]


def _table(coordinators: int, servers: list[int]) -> Table:
    """As a real cluster makes it. It is never revised, so a cell is lent no server for one that is lost."""
    seated = [
        Seated(firm_name(firm), number, frozenset(), 128, False)
        for firm, count in enumerate(servers)
        for number in range(count)
    ]
    return revise(Table(), {f"{number:03d}": "" for number in range(coordinators)}, seated)


def _caches(bounds: Bounds, firm: Firm, model: Replay) -> Caches:
    return Caches(bounds, {model.fingerprint: Limits(firm.open_tokens, *bounds).pool(model)}.get)


class World:
    def __init__(self, scenario: Scenario, codes: U16, tokenizer: Tokenizer) -> None:
        self.time = time = Timeline()
        self._scenario, self._tokenizer = scenario, tokenizer
        firms, costs = scenario.conditions.firms, scenario.costs
        models = [Replay(firm_name(index), codes[index]) for index in range(len(firms))]
        members = (Member(m.fingerprint, f.weight, m.fingerprint) for m, f in zip(models, firms, strict=True))
        roster = Roster(tuple(members), Replay.vocabulary, Replay.context)
        tuning = replace(scenario.tuning, longest_match=0)  # A recording's tokens are not the text's.
        engine = partial(Engine, draft_tokens=scenario.draft_tokens, policy=scenario.policy, tuning=tuning)
        self.coordinators = [
            Coordinator(
                time, number, engine(roster, None), _drafters(scenario, codes), tuning, costs, self._commit
            )
            for number in range(scenario.coordinators)
        ]
        self.servers: list[Server] = []
        ingress = Cap(scenario.conditions.ingress_mbit_s)
        servers = scenario.conditions.servers(scenario.servers_per_firm)
        table = _table(scenario.coordinators, servers)
        self._places = [self._assign(table, coordinator) for coordinator in self.coordinators]
        """Each coordinator's cell and positions."""
        for index, firm in enumerate(firms):
            paths = Link(time, firm, costs, ingress), Link(time, firm, costs)
            caches = partial(_caches, Bounds(scenario.conditions.cache_tokens), firm, models[index])
            parts = models[index], firm, paths, costs, scenario.seed, scenario.tuning, caches
            own = [Server(time, len(self.servers) + at, (index, at), *parts) for at in range(servers[index])]
            self.servers += own
            for server in own:
                numbers = map(int, table.coordinators_of(firm_name(index), server.name[1]))
                server.coordinators = {number: self.coordinators[number] for number in numbers}
            for server in own:
                near = (x for x in own if x is not server and x.coordinators.keys() & server.coordinators)
                server.twins = {twin.name[1]: twin for twin in near} if firm.state_us < math.inf else {}
                server.connect()
                if slowdown := scenario.slowdown:
                    time.at(slowdown.at_s, server.become, slowdown.conditions.firms[index])
            if scenario.outage and scenario.outage.firm == index:
                scenario.outage.schedule(time, own)
        self._playing: dict[str, _Playing] = {}
        self._records: list[Attempt] = []
        self._prompt_tokens, self._outage_pause_s = 0, 0.0
        self._lines: dict[str, I64] = {}
        self._names = (f"{scenario.seed}-{number}" for number in itertools.count())
        self._tell_spenders()
        self._report()
        nodes, settings = (self.coordinators, self.servers), (scenario.speed_floor, scenario.tuning)
        self.gateway = Gateway(
            time, nodes, settings, self._choose, self._move, [cell for cell, _ in self._places]
        )

    def play(self, workload: Workload) -> tuple[list[Attempt], defaultdict[str, float]]:
        """Returns the sessions that count, and what was used inside the window."""
        time, timing = self.time, self._scenario.timing
        for lane in range(workload.lanes):
            output: list[int] = []
            self._next(lane, iter(workload.requests(lane, output.copy)), output)
        time.run(timing.window[0])
        before = self._totals()
        time.run(timing.window[1])
        used = defaultdict(float, {name: total - before[name] for name, total in self._totals().items()})
        while any(
            timing.counts(playing.record) and time.now - playing.record.submitted < timing.limit_s
            for playing in self._playing.values()
        ):
            time.run(time.now + _POLL_S)
        for playing in self._playing.values():
            self._note_pause(playing.record)
            playing.record.ended = time.now
        used["outage_pause_s"] = self._outage_pause_s
        return list(filter(timing.counts, self._records)), used

    def _tell_spenders(self) -> None:
        accounts, now = [coordinator.engine.fairness for coordinator in self.coordinators], self.time.now
        spenders = Spenders.of(each.spending(now) for each in accounts)
        for each in accounts:
            self.time.at(now + _STATUS_S, each.overhear, spenders, now + _STATUS_S)
        self.time.at(now + _STATUS_S, self._tell_spenders)

    def _report(self) -> None:
        for server in self.servers:
            server.report()
        self.time.at(self.time.now + _REPORT_S, self._report)

    def _assign(self, table: Table, coordinator: Coordinator) -> tuple[int, Place]:
        cell = table.cell_of(name := f"{coordinator.number:03d}") or 0
        positions = table.range_of(cell, name, table.cells[cell])
        coordinator.engine.assign(
            [table.shares(firm_name(at), cell, positions) for at in range(len(table.firms))], positions
        )
        return cell, Place(*positions)

    def _totals(self) -> defaultdict[str, float]:
        totals = defaultdict[str, float](
            float, link_up=sum(link.carried for link in {s.up for s in self.servers})
        )
        totals["link_down"] = sum(link.carried for link in {s.down for s in self.servers})
        totals["prompt_tokens"] = self._prompt_tokens
        for server in self.servers:
            for name, amount in server.totals.items():
                totals[f"server_{name}"] += amount
        for coordinator in self.coordinators:
            totals["cpu_coordinator"] += coordinator.busy_s
            for name, count in coordinator.engine.counters.items():
                totals[f"engine_{name}"] += count
        return totals

    def _next(self, lane: int, rest: Iterator[Request], output: list[int]) -> None:
        if request := next(rest, None):
            request = blinded(request) if self._scenario.blind else request
            due = max(request.at_s, self.time.now + request.after_s)
            self.time.at(due, self._submit, lane, request, rest, output)

    def _submit(self, lane: int, request: Request, rest: Iterator[Request], output: list[int]) -> None:
        now, name = self.time.now, next(self._names)
        record = Attempt.of(request, lane, now)
        tokens, user = self._encode(request.body["prompt"]), zlib.crc32(request.user.encode())
        is_tagged = self._scenario.cache and len(tokens) >= LONG_RUN
        tag = handle_of(f"{user} {tokens[:LONG_RUN]}") if is_tagged else None
        self._playing[name] = _Playing(record, tokens, rest, output)
        self._records.append(record)
        record.queued = self.gateway.submit(name, request.user, tokens, tag)

    def _choose(self, session: Open) -> str:
        affinity = (
            None if session.tag is None else Affinity.of(session.tag, session.size, self._scenario.tuning)
        )
        held = Counter(playing.owner.number for playing in self._playing.values() if playing.owner)
        return str(
            choose([Bid(held[number], 0, *place) for number, place in enumerate(self._places)], affinity)
        )

    def _move(self, session: Open) -> None:
        playing = self._playing[session.id]
        if playing.owner:
            self._cancel(session.id, playing.owner)
        playing.owner = None if session.owner is None else self.coordinators[int(session.owner)]
        self.time.at(self.time.now + self._scenario.costs.submit, self._open, session)

    def _encode(self, prompt: str) -> I64:
        """Prompts share most lines, and none of the stand-ins' tokens runs over a line break."""
        encode, (first, *rest) = self._tokenizer.encode, prompt.split("\n")
        lead = len(encode("\n")) - 1
        self._lines |= {
            line: np.array(encode(f"\n{line}")[lead:]) for line in rest if line not in self._lines
        }
        return np.concatenate([encode(first), *(self._lines[line] for line in rest)])

    def _open(self, session: Open) -> None:
        if not (playing := self._playing.get(name := session.id)) or not (owner := playing.owner):
            return
        record, user = playing.record, zlib.crc32(session.user.encode())
        self._prompt_tokens += len(playing.prompt)
        settings = Settings(seed=0, max_tokens=record.body["max_tokens"], temperature=0)
        prefix = (playing.prompt % CANDIDATES).tolist() + record.tokens
        started = self.time.now if record.queued else record.submitted
        owner.engine.open(name, prefix, len(record.tokens), settings, started, user=user)
        if session.tag is not None:
            owner.engine.tag(name, Tagged(handle_of(name), [session.tag]))
        owner.wake(self.time.now)

    def _commit(self, decided: Decided) -> None:
        if not (playing := self._playing.get(decided.session)) or not playing.owner:
            return
        record, now = playing.record, self.time.now
        self._note_pause(record)
        record.receive(decided.tokens, now, self._scenario.timing.window)
        self.gateway.note(decided.session, len(record.tokens))
        if not decided.start:
            session = self.gateway.sessions[decided.session]
            playing.owner.engine.fairness.refund(zlib.crc32(session.user.encode()), session.warm)
        if record.stopped or len(record.tokens) == record.body["max_tokens"]:
            record.ended, record.outcome = now, "finished"
            del self._playing[decided.session], self.gateway.sessions[decided.session]
            self.time.at(now + self._scenario.costs.submit, self._cancel, decided.session, playing.owner)
            playing.output[:] = record.tokens
            self._next(record.lane, playing.rest, playing.output)

    def _note_pause(self, record: Attempt) -> None:
        outage, now = self._scenario.outage, self.time.now
        if outage and record.first is not None and record.last and record.first < outage.at_s < now:
            self._outage_pause_s = max(self._outage_pause_s, now - record.last)

    def _cancel(self, name: str, owner: Coordinator) -> None:
        owner.engine.close(name)
        owner.wake(self.time.now)
