"""Whose heartbeats a round must read. No clock, socket or await.

While all is well a coordinator reads only its own cell's and the next one's, so an idle round costs the same
in any cluster. Whoever has news changes the digest in its heartbeat, which makes everybody read everything.
A cell that dies whole can say nothing, so the cell before it reports the deaths.
"""

from collections.abc import Sequence

from enbanc.coordinator.cells.table import Table
from enbanc.store import Coordinator

_ALERT_ROUNDS = 8
_CALM_ROUNDS = 40
"""After so many, one round reads everything, for a session whose owner nobody watches."""


class Lookout:
    def __init__(self, name: str) -> None:
        self._name = name
        self._digests: dict[str, str] = {}
        self._alert, self._calm = _ALERT_ROUNDS, 0

    @property
    def is_alert(self) -> bool:
        return self._alert > 0 or self._calm >= _CALM_ROUNDS

    def alarm(self) -> None:
        self._alert = _ALERT_ROUNDS

    def watched(self, table: Table) -> frozenset[str] | None:
        """None for everybody."""
        cell, cells = table.cell_of(self._name), table.cells
        if cell is None or len(cells) <= 2:
            return None
        return frozenset(cells[cell] + cells[(cell + 1) % len(cells)])

    def see(self, listed: Sequence[Coordinator], watched: frozenset[str] | None) -> None:
        """Take in a listing of those, and of any other whose digest is new."""
        digests = {peer.name: peer.digest for peer in listed}
        expected = self._digests if watched is None else {name: self._digests.get(name) for name in watched}
        if digests != expected:
            self.alarm()
        if watched is None:
            self._digests = digests

    def end_round(self, *, amiss: bool) -> None:
        self._alert, self._calm = self._alert - 1, 0 if self.is_alert else self._calm + 1
        if amiss:
            self.alarm()
