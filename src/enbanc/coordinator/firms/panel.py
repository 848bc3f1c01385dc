"""One roster in use: its engine, the servers that sit for each firm, and who is absent."""

import math
import time
from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Protocol

from enbanc.coordinator.engine import Engine
from enbanc.coordinator.firms.waits import Waits
from enbanc.coordinator.placement.carrier import Carrier
from enbanc.coordinator.prefix_cache.publisher import Publisher
from enbanc.coordinator.verify.servers import caps_of
from enbanc.domain.roster import Roster
from enbanc.domain.tokenizer import Tokenizer
from enbanc.store.tables.standing import Cap, ServerId
from enbanc.wire.feed import SILENCE_S, STANDING_S
from enbanc.wire.frames import frame
from enbanc.wire.link import Cover, Hello, Offer

_IDLE_S = 0.5
"""The oldest that the echo of a server that owes nothing can be: too old to vouch for it, but not overdue."""
_HUNG_S = 30.0
"""A connected firm may be silent for this long before we give up room at the others. It may just be slow."""


class Line(Protocol):
    """What a panel needs of a connection."""

    heard_at: float
    payload_at: float
    ponged_at: float
    working_at: float
    publishers: dict[int, Publisher]

    def write(self, frames: bytes) -> None: ...


@dataclass(slots=True)
class Seat:
    """One verified server, on one lane of its connection."""

    line: Line
    lane: int
    firm: int
    number: int
    name: str
    proven: bool = False
    """Whether it has ever been out of debt. Reconnecting, alone, does not end a firm's silence."""
    waits: Waits = field(default_factory=Waits)


class Panel:
    def __init__(self, roster: Roster, tokenizer: Tokenizer, engine: Engine, now: float) -> None:
        self.id = roster.id
        self.roster = roster
        self.firms = roster.firms
        self.tokenizer = tokenizer
        self.engine = engine
        self.seats: dict[int, Seat] = {}
        self.silent: list[str] = []
        """As of the last roll call."""
        self._well_at = [now] * len(self.firms)

    def backdate(self, firm: str, heard_at: float) -> None:
        """A firm's silence may have begun before this roster was taken up."""
        if firm in self.firms:
            self._well_at[self.firms.index(firm)] = heard_at

    def match(self, hello: Hello) -> Offer | str:
        """The model with which a server may sit here, or why it has none."""
        if hello.firm not in self.firms:
            return f"{hello.firm} is not in roster {self.id}"
        wanted = self.roster.members[self.firms.index(hello.firm)].model
        offer = next((offer for offer in hello.offers if offer.model == wanted), None)
        if offer is None:
            return f"roster {self.id} needs model {wanted}, which this server does not hold"
        if not self.tokenizer.suits(offer.vocabulary):
            return f"model {wanted} does not use the tokenizer of roster {self.id}"
        if offer.context < self.roster.context:
            return f"model {wanted} has a shorter context than roster {self.id}"
        return offer

    def seat(
        self,
        link: int,
        line: Line,
        lane: int,
        hello: Hello,
        open_tokens: int | None = None,
        carrier: Carrier | None = None,
    ) -> None:
        firm = self.firms.index(hello.firm)
        self.seats[link] = Seat(line, lane, firm, hello.server, f"{hello.firm}/{hello.server}")
        self.engine.attach(
            link, firm, hello.server, max_entries=hello.max_entries, audits=hello.audits, carrier=carrier
        )
        self.engine.limit(link, open_tokens)

    def unseat(self, link: int) -> None:
        del self.seats[link]
        self.engine.detach(link)

    def expect(self, caps: Mapping[ServerId, Cap]) -> None:
        """Count on those of these servers that hold the roster's models."""
        firms = {(member.firm, member.model): at for at, member in enumerate(self.roster.members)}
        self.engine.count_on(
            [
                (firms[server.firm, model], caps_of(cap.max_entries, audits=cap.audits))
                for server, cap in caps.items()
                for model in cap.models
                if (server.firm, model) in firms
            ]
        )

    def send(self, link: int, payload: bytes, now: float) -> None:
        seat = self.seats[link]
        seat.line.write(frame(seat.lane, payload))
        seat.waits.asked(now)

    def receive(self, link: int, payload: bytes, now: float) -> bool:
        """Returns whether the engine needs a step."""
        urgent, seat = self.engine.receive(link, payload, now), self.seats[link]
        seat.proven = True
        seat.waits.answered(now)
        return urgent

    def well_at(self, link: int) -> float:
        """When a server was last seen to work: by answering, in a long pass, or by beating out of debt."""
        seat = self.seats[link]
        owed_since = self.engine.owed_since(link)
        if owed_since is None:
            seat.proven, seat.waits.since = True, None
            return seat.line.heard_at
        worked_at = max(seat.line.payload_at, seat.line.working_at)
        return min(seat.line.heard_at, max(owed_since, worked_at)) if seat.proven else worked_at

    def roll_call(
        self, now: float, well_at: Mapping[str, float] | None = None
    ) -> tuple[list[str], list[str]]:
        """The firms that could not answer now, and those of them that have been silent for long."""
        lags = self._lags(now, well_at or servers_well_at([self]))
        self.silent = silent = [firm for firm, lag in lags.items() if lag >= SILENCE_S]
        self.engine.note_stuck(stuck=max(lags.values()) >= _HUNG_S or not self.unseated().isdisjoint(silent))
        if silent:
            self.engine.note_outage(now - max(lags.values()), now)
        absent = self.unseated().union(silent)
        return [firm for firm in self.firms if firm in absent], silent

    def cover(self, link: int, now: float, hung: Iterable[int]) -> Cover:
        """`hung` has the numbers of the firm's servers that say so themselves."""
        twins = {each: seat for each, seat in self.seats.items() if seat.firm == self.seats[link].firm}
        silent = [seat.number for each, seat in twins.items() if now - self.well_at(each) >= SILENCE_S]
        return self.engine.cover(link, [*silent, *hung])

    def standing(self) -> Counter[str]:
        return Counter(dict(zip(self.firms, self.engine.owed_for(STANDING_S).sum(0).tolist(), strict=True)))

    def unseated(self) -> set[str]:
        return set(self.firms) - {self.firms[seat.firm] for seat in self.seats.values()}

    def echoes(self) -> dict[str, float]:
        """When each firm last answered work or a ping, on any link; minus infinity if it has no seat.

        A server that has twins is listed too. If only we have lost it, another coordinator can go on with
        its caches, where we would have to have all its sessions read again.
        """
        latest, seats, servers = [-math.inf] * len(self.firms), [0] * len(self.firms), {}
        for seat in self.seats.values():
            latest[seat.firm] = max(latest[seat.firm], seat.line.payload_at, seat.line.ponged_at)
            seats[seat.firm] += 1
        idle_at = time.monotonic() - _IDLE_S
        for seat in self.seats.values():
            line, since = seat.line, seat.waits.since
            if seats[seat.firm] > 1 and since is None:
                servers[seat.name] = max(line.heard_at, idle_at)
            elif seats[seat.firm] > 1 and since is not None:
                servers[seat.name] = min(line.heard_at, max(line.payload_at, line.ponged_at, since))
        return dict(zip(self.firms, latest, strict=True)) | servers

    def _lags(self, now: float, well_at: Mapping[str, float]) -> dict[str, float]:
        for seat in self.seats.values():
            self._well_at[seat.firm] = max(self._well_at[seat.firm], well_at[seat.name])
        return {firm: now - at for firm, at in zip(self.firms, self._well_at, strict=True)}


def servers_well_at(panels: Iterable[Panel]) -> dict[str, float]:
    """By name. A server runs one pass at a time, so one that hangs for any roster does for all."""
    found: dict[str, float] = {}
    for panel in panels:
        for link, seat in panel.seats.items():
            found[seat.name] = min(panel.well_at(link), found.get(seat.name, math.inf))
    return found
