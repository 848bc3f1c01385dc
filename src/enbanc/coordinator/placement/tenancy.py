"""An engine's side of the servers' leases: the room that it has been given, and what it asks for."""

import secrets

from enbanc.wire.leases import LAST_TICKET, Claim, Lease

Place = tuple[int, int]
"""A firm and a server's number."""
_STEPS = 32
"""A total is rounded up to so many parts of a server's room, so that it is seldom news."""


class Tenancy:
    def __init__(self) -> None:
        self.leases: dict[Place, Lease | None] = {}
        """Of the servers that have a limit. None until the first has come, and nothing starts there."""
        self._tickets, self._last = dict.fromkeys((False, True), (0, secrets.randbits(61))), 0
        """Bulk work has its own, or each lawyer who started would send it to the back."""
        self._wanted = self._queued = 0
        self._suitable: set[Place] = set()
        self._bulk = False
        self.total = 0
        self.lasting: dict[Place, int] = {}
        """As in `Claim`."""

    def is_pressed(self, *, bulk: bool) -> bool:
        """Whether a session of that kind awaits room, in this lane or another."""
        ours = self._wanted > 0 and self._bulk == bulk
        return ours or any(lease and lease.is_pressed(bulk=bulk) for lease in self.leases.values())

    @property
    def for_bulk(self) -> bool:
        """Whether no lawyer awaits room, so that only bulk work's turns can end."""
        return not self.is_pressed(bulk=False)

    @property
    def clearing(self) -> set[Place]:
        """The servers at which turns must end."""
        bulk = self.for_bulk
        return {at for at, x in self.leases.items() if x and x.is_pressed(bulk=bulk) and x.suffices}

    def hear(self, place: Place, lease: Lease) -> None:
        self.leases[place], self._last = lease, max(self._last, lease.last)

    def want(self, size: int, queued: int, suitable: set[Place], *, bulk: bool = False) -> None:
        """A session of this size awaits room, which any of the `suitable` servers could have."""
        self._wanted, self._queued, self._suitable, self._bulk = size, queued, suitable, bulk

    def served(self, *, bulk: bool = False) -> None:
        """A session has started, so the next goes behind every lane that is known to wait."""
        self._tickets[bulk] = min(self._last + 1, LAST_TICKET), self._tickets[bulk][1]

    def claim(self, place: Place, lane: int, *, stuck: bool) -> Claim:
        sizes = (self._wanted, self._queued) if place in self._suitable else (0, 0)
        lease = self.leases.get(place)
        step = max(lease.whole // _STEPS, 1) if lease else 1
        lasting = self.lasting.get(place) if lease and lease.is_pressed(bulk=self.for_bulk) else None
        total = -(-self.total // step) * step
        return Claim(lane, self._tickets[self._bulk], *sizes, stuck, lasting, total, self._bulk)
