"""An engine that invents tokens and asks no firm. Owners, commits, feeds and streams stay real."""

import functools
import math
import random
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from enbanc.coordinator.engine import Engine
from enbanc.coordinator.policy.drafting import Drafter
from enbanc.coordinator.verify.events import Decided, Step
from enbanc.domain.roster import Roster
from enbanc.domain.settings import Settings
from enbanc.models.standins import held_out_documents, standin_tokenizer

_ROUND_S = 0.075
_RUN_TOKENS = 6
"""Under `large-models` a coordinator verifies this often, and a session then gains so many tokens or none."""
_SERVERS = 30
"""Provenance names one of so many servers of each firm, as at full scale."""
_DOCUMENTS = 20


@functools.cache
def _text() -> list[int]:
    """Real words, since what the gateways and the search index spend depends on them."""
    return standin_tokenizer().encode(" ".join(held_out_documents()[:_DOCUMENTS]))[1:]


@dataclass(slots=True)
class _Invented:
    seed: int
    done: int
    most: int
    servers: bytes
    owed: float
    """The tokens that it is behind its speed."""
    run: int = 1
    """The size of its next commit."""


class HollowEngine(Engine):
    """A session's text depends only on its seed, so it is the same after a takeover."""

    def __init__(self, speed: float, roster: Roster, drafter: Drafter | None, **options: Any) -> None:
        """`speed` is each session's, in tokens/s."""
        super().__init__(roster, drafter, **options)
        self._speed, self._firms, self._words = speed, len(roster.members), _text()
        self._invented: dict[str, _Invented] = {}
        self._random = random.Random()
        self._wrote_at = self._due_at = -math.inf

    @property
    def is_writing(self) -> bool:
        return bool(self._invented)

    def open(
        self, session: str, prefix: Sequence[int], done: int, settings: Settings, started: float, **_: Any
    ) -> None:
        servers = bytes([self._random.randrange(_SERVERS)]) * self._firms
        self._invented[session] = _Invented(settings.seed, done, settings.max_tokens, servers, 0.0)

    def close(self, session: str) -> None:
        self._invented.pop(session, None)

    def step(self, now: float) -> Step:
        step, decided = super().step(now), []
        if not self._invented:
            self._wrote_at = now
            return step
        if now >= self._due_at:
            earned = self._speed * min(now - self._wrote_at, 4 * _ROUND_S)
            self._wrote_at, self._due_at = now, now + _ROUND_S * self._random.uniform(0.7, 1.3)
            decided = [
                run for name, each in self._invented.items() if (run := self._write(name, each, earned))
            ]
        return step._replace(decided=decided, wake_at=min(step.wake_at or math.inf, self._due_at))

    def _write(self, name: str, session: _Invented, earned: float) -> Decided | None:
        session.owed += earned
        count, start = min(int(session.owed), session.most - session.done), session.done
        if not count or session.owed < session.run:
            return None
        tokens = [self._words[(session.seed + at) % len(self._words)] for at in range(start, start + count)]
        session.done, session.owed = start + count, session.owed - count
        session.run = self._random.randrange(1, 2 * _RUN_TOKENS - 1)
        self.counters["tokens"] += count
        return Decided(name, start, tokens, session.servers * count, [0.0] * count)
