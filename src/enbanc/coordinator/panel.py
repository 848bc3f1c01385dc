"""One roster in use: its engine, the servers that sit for each firm, and who is absent."""

from dataclasses import dataclass
from typing import Protocol

from enbanc.coordinator.engine import Engine
from enbanc.domain.roster import Roster
from enbanc.domain.tokenizer import Tokenizer
from enbanc.wire.feed import SILENCE_S
from enbanc.wire.link import Hello


class Line(Protocol):
    """What a panel needs of a connection."""

    heard_at: float
    payload_at: float

    def write(self, frames: bytes) -> None: ...


@dataclass(slots=True)
class Seat:
    """One verified server, on one lane of its connection."""

    line: Line
    lane: int
    firm: int
    proven: bool = False
    """Whether it has ever been out of debt. Reconnecting, alone, does not end a firm's silence."""


class Panel:
    def __init__(self, roster: Roster, tokenizer: Tokenizer, engine: Engine, now: float) -> None:
        self.id = roster.id
        self.roster = roster
        self.firms = roster.firms
        self.tokenizer = tokenizer
        self.engine = engine
        self.seats: dict[int, Seat] = {}
        self._well_at = [now] * len(self.firms)

    def seat(self, link: int, line: Line, lane: int, hello: Hello) -> None:
        firm = self.firms.index(hello.firm)
        self.seats[link] = Seat(line, lane, firm)
        self.engine.attach(link, firm, hello.server, max_entries=hello.max_entries, audits=hello.audits)

    def unseat(self, link: int) -> None:
        del self.seats[link]
        self.engine.detach(link)

    def receive(self, link: int, payload: bytes, now: float) -> None:
        self.engine.receive(link, payload, now)
        self.seats[link].proven = True

    def well_at(self, link: int) -> float:
        """When a server last showed that it works: by answering, or by beating while it owed nothing."""
        seat = self.seats[link]
        owed_since = self.engine.owed_since(link)
        if owed_since is None:
            seat.proven = True
            return seat.line.heard_at
        if not seat.proven:
            return seat.line.payload_at
        return min(seat.line.heard_at, max(owed_since, seat.line.payload_at))

    def roll_call(self, now: float) -> tuple[list[str], list[str]]:
        """The firms that could not answer now, and those of them that have been silent for long."""
        for link, seat in self.seats.items():
            self._well_at[seat.firm] = max(self._well_at[seat.firm], self.well_at(link))
        seated = {seat.firm for seat in self.seats.values()}
        silent = {firm for firm, well_at in enumerate(self._well_at) if now - well_at >= SILENCE_S}
        absent = [name for firm, name in enumerate(self.firms) if firm in silent or firm not in seated]
        return absent, [self.firms[firm] for firm in sorted(silent)]
