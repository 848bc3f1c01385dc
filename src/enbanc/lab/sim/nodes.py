"""What stands around a real engine and a real scorer: their processes' loops, links and processor time."""

import math
import random
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from enbanc.coordinator.engine import Decided, Engine
from enbanc.drafter.timing import is_cheap
from enbanc.forest.trees import NONE
from enbanc.lab.conditions import Firm
from enbanc.lab.links.shaping import Cap
from enbanc.lab.sim.drafter import DrafterNode, Timed
from enbanc.lab.sim.timeline import Timeline
from enbanc.models.base import Model
from enbanc.models.probe import FULL, SHORT, Probe
from enbanc.tuning import Tuning
from enbanc.wire.link import ServerReport
from enbanc.wire.twins import Beat
from enbanc.worker.cache import Caches
from enbanc.worker.disclosure import Disclosure
from enbanc.worker.long_passes import excused_s
from enbanc.worker.passes import Pass
from enbanc.worker.scorer import Scorer
from enbanc.worker.twins.network import watcher_of
from enbanc.worker.twins.port import Port

_NOTHING_DISCLOSED = Disclosure(max_entries=0, audits=False)


@dataclass(frozen=True)
class Costs:
    """What the conditions do not say, in seconds. These are from a trace of `peak` on one 32-core machine."""

    answer: float = 150e-6
    list: float = 0.5e-6
    step: float = 60e-6
    proof: float = 10e-6
    batch: float = 2e-3
    drafted: float = 11e-6
    send: float = 40e-6
    """A coordinator's time for each answer and each list in it, each step, token, batch, guess and server."""
    brief: float = 150e-6
    between_drafts: float = 1e-3
    """With a drafter's process: a coordinator's time for a brief, and the drafter's around a pass."""
    passing: float = 6e-3
    scored: float = 13e-6
    """A stand-in's real time for each pass and each node, which rules if the injected time is shorter."""
    between_passes: float = 2e-3
    hop: float = 1e-3
    """Sockets, TLS and the link emulator's timers, each way."""
    submit: float = 10e-3
    commit: float = 10e-3
    id_bytes: int = 1
    """What a real token's id takes beyond a recording's."""
    frame_bytes: int = 27
    list_bytes: int = 12
    """For the roofline: a coarse list, with its share of the fine ones and of the answer's head."""


class Link:
    """One direction of a firm's link, and perhaps a bottleneck that all firms share at its far end."""

    def __init__(self, time: Timeline, firm: Firm, costs: Costs, shared: Cap | None = None) -> None:
        self._time, self._cap, self._shared, self._hop = time, Cap(None), shared, costs.hop
        self.carried = 0
        self.become(firm)

    def become(self, firm: Firm) -> None:
        self._cap.bytes_per_s = Cap(firm.link_mbit_s).bytes_per_s
        self._delay = firm.rtt_ms / 2000 + self._hop

    def send(self, size: int, deliver: Callable[..., None], *arguments: Any) -> None:
        self.carried += size
        last = self._cap.send(size, self._time.now) + self._delay
        if self._shared is None:
            self._time.at(last, deliver, *arguments)
        else:
            self._time.at(last - size / self._cap.bytes_per_s, self._share, size, last, deliver, arguments)

    def _share(self, size: int, last: float, deliver: Callable[..., None], arguments: Any) -> None:
        assert self._shared
        self._time.at(max(self._shared.send(size, self._time.now), last), deliver, *arguments)


class Coordinator:
    """It handles all that has come, takes a step, and is deaf for as long as that took."""

    def __init__(
        self,
        time: Timeline,
        number: int,
        engine: Engine,
        drafters: list[Timed],
        tuning: Tuning,
        costs: Costs,
        commit: Callable[[Decided], None],
    ) -> None:
        self.engine, self.number, self.busy_s = engine, number, 0.0
        self.servers: dict[int, Server] = {}
        """By link."""
        self._time, self._costs, self._commit = time, costs, commit
        self._inbox: list[tuple[int, bytes]] = []
        self._free_at, self._wake_at = 0.0, math.inf
        self._drafter = drafters[0]
        self._processes = [
            DrafterNode(time, each, costs.between_drafts, tuning, self.wake) for each in drafters
        ]
        first, *others = (process.remote for process in self._processes)
        engine.use_drafter(self._drafter if is_cheap(first.cost) else first)
        for second in others:
            engine.use_second_drafter(second)

    def seat(self, server: "Server", quickest_s: float) -> None:
        self.servers[server.link] = server
        self.engine.attach(server.link, *server.name, max_entries=128, audits=False)
        self.engine.expect(server.link, quickest_s)
        self.wake(self._time.now)

    def unseat(self, link: int) -> None:
        del self.servers[link]
        self._inbox = [each for each in self._inbox if each[0] != link]
        self.engine.detach(link)
        self.wake(self._time.now)

    def hear(self, link: int, payload: bytes) -> None:
        self._inbox.append((link, payload))
        self.wake(self._time.now)

    def hear_alarm(self, link: int, twin: int) -> None:
        if self.engine.alarm(link, twin):
            self.wake(self._time.now)

    def wake(self, when: float) -> None:
        if (when := max(when, self._free_at)) < self._wake_at:
            self._wake_at = when
            self._time.at(when, self._turn, when)

    def _turn(self, due: float) -> None:
        if due != self._wake_at:
            return
        costs, counters, now = self._costs, self.engine.counters, self._time.now
        before = counters["lists"], counters["tokens"]
        for link, payload in self._inbox:
            self.engine.receive(link, payload, now)
        now += len(self._inbox) * costs.answer + (counters["lists"] - before[0]) * costs.list
        self._inbox.clear()
        now += sum(process.deliver() for process in self._processes) * costs.answer
        drafted_s, step = self._drafter.spent_s, self.engine.step(now)
        now += costs.step + self._drafter.spent_s - drafted_s
        now += (counters["tokens"] - before[1]) * costs.proof
        now += costs.batch * bool(step.sends)
        for link, payload in step.sends:
            now += costs.send
            server = self.servers[link]
            self._time.at(now, server.down.send, len(payload), server.live(server.hear), self.number, payload)
        for process in self._processes:
            for payload in process.unsent:
                now += costs.brief
                self._time.at(now, process.hear, payload)
            process.unsent.clear()
        for decided in step.decided:
            self._time.at(now + costs.commit, self._commit, decided)
        self.busy_s += now - self._time.now
        poll_at = min(self._time.now + step.poll_s, step.wake_at or math.inf)
        self._free_at, self._wake_at = max(now, poll_at), math.inf
        if step.wake_at is not None:
            self.wake(step.wake_at + 1e-6)


class Server:
    def __init__(
        self,
        time: Timeline,
        link: int,
        name: tuple[int, int],
        model: Model,
        firm: Firm,
        paths: tuple[Link, Link],
        costs: Costs,
        seed: int,
        tuning: Tuning,
        caches: Callable[[], Caches],
    ) -> None:
        """`name` is its firm's index and its own number."""
        self.link, self.name, self._model = link, name, model
        self._start: Callable[[], Scorer] = lambda: Scorer(
            max_entries=128, audits=False, caches=caches(), tuning=tuning, probed=True
        )
        self.scorer = self._start()
        self.up, self.down = paths
        self.coordinators: dict[int, Coordinator] = {}
        """Those of its cells, by number."""
        self.twins: dict[int, Server] = {}
        """The firm's other servers in those cells, by number, if they can reach each other."""
        self._connected, self._connections = False, 0
        self._long_pass_until, self._working_at = 0.0, -math.inf
        self._port, self._tuning, self._poll_at = Port(firm.state_us / 1e6), tuning, 0.0
        self.totals: defaultdict[str, float] = defaultdict(float)
        self._time, self._firm, self._costs = time, firm, costs
        self._random = random.Random(f"stalls {seed} {link}")
        self._passing, self._frozen_s, self._frozen_until = False, 0.0, 0.0
        self.told = ServerReport()
        self._due: Probe | None = None
        """As in `Watched`."""
        if firm.stalls_per_s:
            time.at(self._random.expovariate(firm.stalls_per_s), self._stall_by_time)

    def become(self, firm: Firm) -> None:
        self._firm = firm
        self.up.become(firm)
        self.down.become(firm)

    def live(self, action: Callable[..., None]) -> Callable[..., None]:
        """The action, unless the present connections have ended by the time it is due."""
        connections = self._connections
        return lambda *arguments: action(*arguments) if connections == self._connections else None

    def connect(self) -> None:
        self._connected, self._passing = True, False
        for number, coordinator in self.coordinators.items():
            self.scorer.attach(number, self._model)
            coordinator.seat(self, (self._firm.rtt_ms + self._firm.pass_ms) / 1e3 + 2 * self._costs.hop)
        for twin in self.twins.values():
            if twin._connected:
                for one, other in (self, twin), (twin, self):
                    one.scorer.exchange.link(other.name[1])
                    one._tell_links()

    def hang_up(self) -> None:
        """It keeps what it has read."""
        self._connected, self._connections = False, self._connections + 1
        self._passing = True  # so that no pass begins
        for number, coordinator in self.coordinators.items():
            self.scorer.detach(number)
            coordinator.unseat(self.link)
        for twin in self.twins.values():
            for one, other in (self, twin), (twin, self):
                one.scorer.exchange.unlink(other.name[1])
                one._port.forget(other.name[1])
                one._tell_links()

    def die(self) -> None:
        self.hang_up()
        self.scorer, self._due = self._start(), None

    def report(self) -> None:
        if self._connected and self._time.now >= self._frozen_until:
            self.scorer.caches.tick(self._time.now)
            load, trip_s = self.scorer.load, self._firm.rtt_ms / 1e3 + 2 * self._costs.hop
            quickest_s = min(self.told.quickest_s or math.inf, trip_s + self._firm.pass_ms / 1e3)
            pass_s = self.scorer.batcher.meter.usual_s
            self.told = ServerReport(quickest_s=quickest_s, round_trip_s=trip_s, pass_s=pass_s, load=load)
            if self._time.now < self._long_pass_until:
                self._working_at = self._time.now
            for number, coordinator in self.coordinators.items():
                coordinator.engine.overhear(self.link, load, self.scorer.progress([number]), self._working_at)
            if self.scorer.inventory.survey():
                self._begin()

    def freeze(self, seconds: float, beat_due_s: float = 0.0) -> None:
        self._frozen_s += seconds
        self._frozen_until = max(self._frozen_until, self._time.now) + seconds
        self.totals["stalled_s"] += seconds
        if linked := self.scorer.exchange.linked:
            watcher = self.twins[watcher_of(self.name[1], linked)]
            missed_at = self._time.now + beat_due_s + self._tuning.beat_grace_s
            self._time.at(missed_at, watcher.live(watcher._miss), self)

    def _tell_links(self) -> None:
        for coordinator in self.coordinators.values():
            coordinator.engine.note_twins(self.link, self.scorer.exchange.linked)

    def hear(self, feed: int, payload: bytes) -> None:
        self.scorer.receive(feed, payload, self._time.now)
        self._begin()

    def _begin(self) -> None:
        time = self._time
        if self._passing:
            return
        if wait_s := max(self._frozen_until - time.now, 0) or self.scorer.linger(time.now):
            self._poll(wait_s + 1e-9)
            return
        for arrived in self._port.arrived(time.now):
            self.scorer.exchange.deliver(*arrived)
        work = self.scorer.next_pass(time.now)
        chores = self.scorer.caches.take_chores() if self.twins and not work else []
        if not work and (chores or self._due):
            work = Pass(_NOTHING_DISCLOSED, chores)
        if work:
            self._beat()
            self._passing = True
            lasts_s, passes = self._charge(work)
            excused = excused_s(
                self.scorer.lasts_s(work), work.read + work.restored, self._firm.pass_ms / 1e3
            )
            self._long_pass_until = time.now + min(excused, lasts_s)
            time.at(time.now + lasts_s, self.live(self._end), work, self._frozen_s, passes)
        elif self.twins:
            if self.scorer.exchange.has_news(time.now):
                self._beat()
            if self._port.is_busy:
                self._poll(self._tuning.beat_s)

    def _poll(self, wait_s: float) -> None:
        if not self._time.now < self._poll_at <= self._time.now + wait_s:
            self._poll_at = self._time.now + wait_s
            self._time.at(self._poll_at, self._begin)

    def _beat(self) -> None:
        """Only the beats that carry something are played. The rest show in when an alarm comes."""
        for number, beat in self.scorer.exchange.beats(self._time.now, 0, NONE):
            self._port.send(beat, self._time.now)
            self.totals["taken"] += sum(parcel.shape[0] for parcel in beat.parcels)
            twin = self.twins[number]
            self._time.at(self._time.now + self._costs.hop, self.live(twin.live(twin._hear_twin)), self, beat)

    def _hear_twin(self, twin: "Server", beat: Beat) -> None:
        if self._time.now < self._frozen_until:
            self._time.at(self._frozen_until, twin.live(self.live(self._hear_twin)), twin, beat)
            return
        self.scorer.exchange.hear(number := twin.name[1], beat, self._time.now)
        self._port.receive(number, beat, self._time.now)
        if beat.wants:
            self._begin()
        elif beat.parcels:
            self._poll(self._tuning.beat_s)

    def _miss(self, twin: "Server") -> None:
        if self._time.now < self._frozen_until:
            self._time.at(self._frozen_until, self.live(self._miss), twin)
        elif self._time.now < twin._frozen_until:
            for each in self.coordinators.values():
                self.up.send(self._costs.frame_bytes, self.live(each.hear_alarm), self.link, twin.name[1])

    def _charge(self, work: Pass) -> tuple[float, int]:
        """Add a pass to the totals. Returns how long it lasts, and how many `Pacer` would charge."""
        firm, probe = self._firm, self._due
        passes = int(work.tokens > 0)
        if work.scored or (work.reads and work.carries_probe):
            self._due = FULL if work.afterwards else SHORT
        elif work.read or work.chores or work.afterwards or probe:
            probe, self._due = FULL if work.afterwards or probe is FULL else SHORT, None
            self.totals["probes"] += 1
            passes += 1
        token_s, pairs_s = firm.position_us / 1e6, work.pairs * firm.pair_ns / 1e9
        parts = {
            "fixed_s": passes * firm.pass_ms / 1e3 + (probe.tokens if probe else 0) * token_s,
            "scored_s": work.scored * token_s + pairs_s * work.writes,
            "read_s": work.read * token_s + pairs_s * (not work.writes),
            "context_s": work.context * firm.context_ns / 1e9,
            "restored_s": work.restored * firm.restore_us / 1e6,
        }
        parts["overrun_s"] = max(
            self._costs.passing * (passes > 0) + work.scored * self._costs.scored - sum(parts.values()), 0
        )
        for name, amount in {**parts, "passes": passes, "scored": work.scored, "read": work.read}.items():
            self.totals[name] += amount
        return sum(parts.values()), passes

    def _end(self, work: Pass, frozen_s: float, may_stall: int) -> None:
        for _ in range(may_stall):
            if self._random.random() < self._firm.stall_rate:
                self._stall(self._costs.hop)
        if self._frozen_s > frozen_s:
            ends_at = self._time.now + self._frozen_s - frozen_s
            self._time.at(ends_at, self.live(self._end), work, self._frozen_s, 0)
            return
        for answer in work.finish(work.run()):
            size = self._costs.frame_bytes + len(answer.payload) + answer.entries * self._costs.id_bytes
            self.up.send(size, self.live(self.coordinators[answer.feed].hear), self.link, answer.payload)
        self.scorer.exchange.end_packing(proven=not self._due)
        self._time.at(self._time.now + self._costs.between_passes, self.live(self._rest))

    def _rest(self) -> None:
        self._passing = False
        self._begin()

    def _stall_by_time(self) -> None:
        self._stall(self._random.uniform(0, max(self._firm.pass_ms / 1e3, self._tuning.beat_s)))
        self._time.at(self._time.now + self._random.expovariate(self._firm.stalls_per_s), self._stall_by_time)

    def _stall(self, beat_due_s: float) -> None:
        self.freeze(self._random.uniform(*self._firm.stall_ms) / 1e3, beat_due_s)
