"""A cluster reduced to a formula, with the real gate before it."""

import itertools
import random
from dataclasses import dataclass

from msgspec.structs import replace

from enbanc.config import GatewayConfig
from enbanc.gateway.queue.forecast import Reader
from enbanc.gateway.queue.gate import Gate
from enbanc.store.tables.queue import Open, Tier
from enbanc.tuning import Tuning


@dataclass
class Job:
    row: Open
    length: int
    came: float
    promised_s: float
    left_to_read: float
    written: float = 0.0
    began: float | None = None


class Model:
    """A token takes `idle_s`, and `session_s` for each session under way. Reading slows both."""

    step_s = 0.25

    def __init__(
        self, idle_s: float = 0.02, session_s: float = 4e-4, token_s: float = 1e-4, **config
    ) -> None:
        self.idle_s, self.session_s, self.token_s = idle_s, session_s, token_s
        self.gate = Gate(GatewayConfig(store="unused", **config), Tuning())
        self.now = self.read = self.written = self.speed = 0.0
        self.open: dict[str, Job] = {}
        self.random = random.Random(0)
        self._numbers = itertools.count(1)

    def round_s(self, sessions: int) -> float:
        return self.idle_s + self.session_s * sessions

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
    ) -> Job:
        number = next(self._numbers)
        firm = firm or user or f"firm {number % 24}"
        row = self.gate.classed(
            Open(f"s{number}", "r", user or f"u{number}", firm, tier, 0, prompt, None, number)
        )
        position = (self.gate.arrive if here else self.gate.prospect)(replace(row, owner="c"))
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
        self.speed = (1 - 0.9 * (1 - allowance / whole)) / self.round_s(len(writing))
        for job in writing:
            job.written += self.speed * self.step_s
            job.row = replace(job.row, count=int(job.written))
            if job.written >= job.length:
                del self.open[job.row.id]
        self.written += len(writing) * self.speed * self.step_s
        self.now += self.step_s

    def _review(self) -> None:
        rows, readers = (
            [job.row for job in self.open.values()],
            [Reader("f", 0, int(self.read), self.token_s)],
        )
        self.gate.waiters.renew(0, [row for row in rows if not row.owner], to_the_end=True)
        moves = self.gate.review(self.now, [row for row in rows if row.owner], readers, (), lambda _: True)
        for rows, owner in (moves.start, "c"), (moves.stop, None):
            for row in rows:
                self.open[row.id].row = replace(row, owner=owner)
