"""Clears the sound servers that one faulty twin has taken into dispute with it.

That A differs from B, and also from C, does not show that B and C agree. So both are asked for a position
at which A differed from B. If they agree there, B is cleared, and likewise C at a position of its own.
"""

import secrets
from collections.abc import Mapping
from typing import NamedTuple

from msgspec.structs import replace

from enbanc.coordinator.engine import Engine
from enbanc.coordinator.panel import Panel
from enbanc.coordinator.verify.events import Position
from enbanc.domain.roster import Roster
from enbanc.domain.tokenizer import Tokenizer
from enbanc.store.standing import Charges, ServerId
from enbanc.wire.scores import SCORED, decode

KEEP_S = 30.0
"""How long a disputed position is kept. It is part of a user's text, which she may want deleted."""


class Evidence(NamedTuple):
    """Where a server differed from a rival."""

    roster: Roster
    tokenizer: Tokenizer
    position: Position
    at: float


def witness_for(server: ServerId, rival: int, disputes: Mapping[ServerId, Charges]) -> ServerId | None:
    """A third server, if it and this one have both differed from the rival, and from nobody else."""
    accusers = [server._replace(number=each) for each in disputes.get(server._replace(number=rival), ())]
    sound = [x for x in accusers if x.number != rival and disputes.get(x, {}).keys() <= {rival}]
    return min(set(sound) - {server}, default=None) if server in sound else None


class Hearing(Panel):
    """Two twins score one position. The roster's other member never answers, so no token is decided."""

    def __init__(self, server: ServerId, witness: ServerId, evidence: Evidence, now: float) -> None:
        roster, (prefix, done, settings, audit) = evidence.roster, evidence.position
        member = roster.members[roster.firms.index(server.firm)]
        roster = replace(roster, members=(member, replace(member, firm=f"not {member.firm}")))
        super().__init__(roster, evidence.tokenizer, Engine(roster, None, draft_tokens=0), now)
        self.servers = {server, witness}
        self.agreed = False
        self._session = f"hearing-{secrets.token_hex(8)}"
        settings = replace(settings, max_tokens=done + 1)  # A shorter list might leave out what differed.
        self.engine.open(self._session, prefix, done, settings, now, audit=audit)

    def step(self, now: float) -> None:
        for link, payload in self.engine.step(now).sends:
            self.send(link, payload, now)
        self.claim()

    def receive(self, link: int, payload: bytes, now: float) -> bool:
        """The engine compares a list with the one that it holds, and closes the session if they differ."""
        engine = self.engine
        first, fresh = engine.listed_by(self._session, 0), self._fresh_lists()
        super().receive(link, payload, now)
        if first is not None and self._fresh_lists() > fresh and engine.sessions:
            scored = bool((decode(payload)[1].remarks["outcome"] == SCORED).all())
            self.agreed |= scored and first != self.seats[link].number
        return False

    def _fresh_lists(self) -> int:
        return self.engine.counters["lists"] - self.engine.counters["stale"]
