"""A cluster reduced to a formula, with the real meter of costs and the real gate before it."""

import itertools
import random
from collections.abc import Container, Sequence
from dataclasses import dataclass
from types import SimpleNamespace

from msgspec.structs import replace

from enbanc.config import GatewayConfig
from enbanc.coordinator import costs
from enbanc.gateway.queue.gate import Gate, Moves, News
from enbanc.store.tables.queue import Open, Tier
from enbanc.tuning import Tuning
from enbanc.wire.costs import Costs
from enbanc.wire.link import Load, ServerReport

COSTS = Costs(session_s=4e-4, idle_s=0.02, read_s=1e-4)


def review(
    gate: Gate,
    now: float,
    sessions: Sequence[Open],
    resting: Container[str] = (),
    cramped: Container[str] = (),
    costs: Costs = COSTS,
    **news,
) -> Moves:
    """Of one coordinator. Those that start are given as they waited."""
    start, stop = gate.review(now, sessions, News({"c": (0, costs)}, resting, cramped, **news), lambda _: "c")
    return Moves([replace(each, owner=None) for each in start], stop)


@dataclass
class Job:
    row: Open
    length: int
    came: float
    promised_s: float | None
    left_to_read: float
    written: float = 0.0
    began: float | None = None


class Model:
    """A token takes `idle_s`, and `session_s` for each session under way. Reading slows both."""

    step_s = 0.25
    is_reported = True
    """Whether the time goes to the server's passes. If not, it goes to the link, and nobody reports it."""

    def __init__(
        self, idle_s: float = 0.02, session_s: float = 4e-4, token_s: float = 1e-4, **config
    ) -> None:
        self.idle_s, self.session_s, self.token_s = idle_s, session_s, token_s
        self.gate = Gate(GatewayConfig(store="unused", **config), Tuning())
        self.now = self.read = self.written = self.speed = 0.0
        self.open: dict[str, Job] = {}
        self.random = random.Random(0)
        self.costs, self._meter, self._quickest_s = Costs(), costs.CostMeter(), idle_s
        self._round_s = idle_s
        self._numbers = itertools.count(1)

    def round_s(self, sessions: int) -> float:
        return self.idle_s + self.session_s * sessions

    def reported_s(self) -> float:
        """What the server takes `session_s` to be."""
        return self.session_s * self.is_reported

    def running(self, user: str | None = None) -> list[Job]:
        return [job for job in self.open.values() if job.row.owner and user in (None, job.row.user)]

    def submit(
        self,
        user: str = "",
        *,
        prompt: int = 500,
        length: int = 0,
        tier: Tier = Tier.ORDINARY,
        here: bool = True,
        firm: str = "",
        warm: int = 0,
    ) -> Job:
        number = next(self._numbers)
        firm = firm or user or f"firm {number % 24}"
        row = self.gate.classed(
            Open(f"s{number}", "r", user or f"u{number}", firm, tier, warm, prompt, None, number)
        )
        row = replace(row, owner="c")
        position = self.gate.arrive(row) if here else (self.gate.prospect(row) or [None])[0]
        row = replace(row, owner=None if position else "c")
        length = length or self.random.randint(50, 550)
        self.open[row.id] = Job(row, length, self.now, position.wait_s if position else 0, prompt)
        return self.open[row.id]

    def run(self, seconds: float, arrivals_s: float = 0, *, here: bool = True) -> list[float]:
        """Returns a session's speed at each step. Requests come `here`, or to another gateway."""
        speeds = []
        for _ in range(round(seconds / self.step_s)):
            for _ in range(int(arrivals_s * self.step_s + self.random.random())):
                self.submit(here=here)
            self._work()
            self._review()
            speeds.append(self.speed)
        return speeds

    def _work(self) -> None:
        allowance = whole = 0.9 * self.step_s / self.token_s
        writing = [job for job in self.running() if not job.left_to_read]
        for job in self.running():
            job.began = self.now if job.began is None else job.began
            read = min(job.left_to_read, allowance)
            job.left_to_read, allowance, self.read = (
                job.left_to_read - read,
                allowance - read,
                self.read + read,
            )
        self._round_s = self.round_s(len(writing))
        self.speed = (1 - 0.9 * (1 - allowance / whole)) / self._round_s
        for job in writing:
            job.written += self.speed * self.step_s
            job.row = replace(job.row, count=int(job.written))
            if job.written >= job.length:
                del self.open[job.row.id]
        self.written += len(writing) * self.speed * self.step_s
        self.now += self.step_s

    def _review(self) -> None:
        rows = [job.row for job in self.open.values()]
        running = [row for row in rows if row.owner]
        self.costs = replace(self._measure(len(running)), read_s=self.token_s)
        self.gate.waiters.renew([row for row in rows if not row.owner])
        moves = review(self.gate, self.now, running, costs=self.costs)
        for rows, owner in (moves.start, "c"), (moves.stop, None):
            for row in rows:
                self.open[row.id].row = replace(row, owner=owner)

    def _measure(self, sessions: int) -> Costs:
        """There is no drafter. As on a real link, the quickest round is that of the link's whole life."""
        self._quickest_s = min(self._quickest_s, self.idle_s)
        report = ServerReport(
            quickest_s=self._quickest_s / costs.ROUND,
            round_trip_s=0 if self.is_reported else self._quickest_s,
            pass_s=self._round_s * self.is_reported,
            load=Load(token_s=max(self.reported_s(), 1e-9) / costs.SCORED),
        )
        server = costs.Server("f", report, SimpleNamespace(oldest=(1, 0), least_s=self._round_s))
        return self._meter.note(
            self.now, [server], {"accepted": 0, "drafted": 0, "tokens": self.written}, costs.Own(sessions, 0)
        )
