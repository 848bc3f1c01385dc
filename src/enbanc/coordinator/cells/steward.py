"""Keeps the stored table in step with who runs. Any coordinator may write it, and the first wins.

In a large cluster each leaves it to the first by name of those that it takes to be alive. All would write the
same, and would queue for one row with a flush each, while their heartbeats waited.
"""

from collections.abc import Iterable, Mapping

import msgspec
import structlog

from enbanc.coordinator.cells.revision import revise
from enbanc.coordinator.cells.table import FEW_COORDINATORS, Table
from enbanc.store import Damaged
from enbanc.store.tables.registry import Heard, Registry, Seated

DOCUMENT = "cells"
SETTLING_ROUNDS = 40
"""A lost node's place is kept for so long. Most restarts take less."""
_SPACING_ROUNDS = 2
"""In a large cluster, between two tables."""
_LULL_ROUNDS, _GATHERING_ROUNDS = 8, 40
"""There, new servers get their places together: once none has come for the first time, or after the second.
Each table makes servers dial, and one for each of 720 newcomers overloads every machine."""
_log = structlog.get_logger()


class Steward:
    def __init__(self, name: str, registry: Registry) -> None:
        self.table = Table()
        self._name, self._registry = name, registry
        self._stored: bytes | None = None
        self._damaged = False
        self._reviewed: object = None
        self._aged, self._age, self._waits = self.table, 0, False
        """The table, the rounds for which it has stood, and whether those are too few for another."""
        self._unsettled = 0
        """The rounds for which it has kept places for the lost."""
        self._long_away: set[tuple[str, int]] = set()
        """The servers that have been away for all of them."""
        self._newcomers: frozenset[Seated] = frozenset()
        self._lull = self._gathering = 0
        """The rounds since the last of those came, and since the first."""

    @property
    def is_busy(self) -> bool:
        """Whether a later round may change the table with no further news."""
        return bool(self._unsettled or self._newcomers or self._waits)

    async def read(self) -> None:
        """Before the heartbeats are read, so that no table is replaced by one from older news.

        One that is lost or damaged is made afresh, which costs only the caches' warmth.
        """
        try:
            stored = await self._registry.get(DOCUMENT)
            if stored != self._stored:
                self.table = msgspec.json.decode(stored, type=Table) if stored is not None else self.table
            self._stored, self._damaged = stored, False
        except (Damaged, msgspec.DecodeError):
            self._stored, self._damaged = None, True

    async def review(self, coordinators: Mapping[str, str], heard: Iterable[Heard]) -> None:
        """One round, after `read`. `heard` is from those coordinators."""
        old, is_large = self.table, len(coordinators) > FEW_COORDINATORS
        if is_large and self._name != min(coordinators):
            self._unsettled, self._newcomers, self._waits, self._reviewed = 0, frozenset(), False, None
            return
        seated = frozenset().union(*(each.seated for each in heard))
        self._age = self._age + 1 if old is self._aged else 0
        self._aged, self._newcomers = old, self._newcomers if is_large else frozenset()
        seated = self._admitted(seated) if is_large else seated
        # While coordinators come and go, which of them are lost for good is not known.
        if self._unsettled:
            self._unsettled = self._unsettled + 1 if coordinators == old.addresses else 1
        settle, case = self._unsettled > SETTLING_ROUNDS, (self._stored, coordinators, seated)
        self._waits = is_large and self._age < _SPACING_ROUNDS
        if self._waits or not coordinators or (case == self._reviewed and not settle):
            return
        here = {(server.firm, server.number) for server in seated}
        away = {(firm, number) for firm, lineup in old.firms.items() for number in lineup.line} - here
        self._long_away &= away
        new = revise(old, coordinators, seated, settle=settle, excused=away - self._long_away)
        if (new != old or self._stored is None) and not await self._write(new):
            return
        settled = revise(new, coordinators, seated, settle=True) == new
        if settled or settle or not self._unsettled:
            self._unsettled, self._long_away = int(not settled), away
        self._reviewed = self._stored, coordinators, seated

    def _admitted(self, seated: frozenset[Seated]) -> frozenset[Seated]:
        """Leaves out newcomers while more keep coming, unless their firm has lost all its others."""
        placed = {(firm, number) for firm, lineup in self.table.firms.items() for number in lineup.line}
        known = frozenset(server for server in seated if (server.firm, server.number) in placed)
        newcomers, before = seated - known, self._newcomers
        self._lull = self._lull + 1 if newcomers <= before else 0
        self._gathering = self._gathering + 1 if newcomers & before else 0
        self._newcomers = newcomers
        if self._lull >= _LULL_ROUNDS or self._gathering >= _GATHERING_ROUNDS:
            return seated
        away = self.table.firms.keys() - {server.firm for server in known}
        return known.union(server for server in newcomers if server.firm in away)

    async def _write(self, new: Table) -> bool:
        content = msgspec.json.encode(new, order="deterministic")
        if self._damaged:
            await self._registry.put(DOCUMENT, content)
        elif not await self._registry.replace(DOCUMENT, self._stored, content):
            return False
        if new.cells != self.table.cells:
            _log.info("cells changed", version=new.version, cells=" | ".join(map(" ".join, new.cells)))
        self.table, self._stored = new, content
        return True
