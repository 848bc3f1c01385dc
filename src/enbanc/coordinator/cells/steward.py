"""Keeps the stored table in step with who runs. Every coordinator does, and the first to write wins."""

from collections.abc import Mapping

import msgspec
import structlog

from enbanc.coordinator.cells.revision import revise
from enbanc.coordinator.cells.table import Table
from enbanc.store import Damaged
from enbanc.store.tables.registry import Registry, Seated

DOCUMENT = "cells"
SETTLING_ROUNDS = 40
"""A lost node's place is kept for so long. Most restarts take less."""
_log = structlog.get_logger()


class Steward:
    def __init__(self, registry: Registry) -> None:
        self.table = Table()
        self.unsettled_rounds = 0
        """For how long the table has kept places for the lost."""
        self._registry = registry
        self._stored: bytes | None = None
        self._damaged = False
        self._reviewed: object = None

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

    async def review(self, coordinators: Mapping[str, str], seated: frozenset[Seated]) -> None:
        """One round, after `read`."""
        old, case = self.table, (self._stored, coordinators, seated)
        self.unsettled_rounds += self.unsettled_rounds > 0
        settle = self.unsettled_rounds > SETTLING_ROUNDS
        if not coordinators or (case == self._reviewed and not settle):
            return
        new = revise(old, coordinators, seated, settle=settle)
        if new != old or self._stored is None:
            content = msgspec.json.encode(new, order="deterministic")
            if self._damaged:
                await self._registry.put(DOCUMENT, content)
            elif not await self._registry.replace(DOCUMENT, self._stored, content):
                return
            self.table, self._stored = new, content
            if new.cells != old.cells:
                _log.info("cells changed", version=new.version, cells=" | ".join(map(" ".join, new.cells)))
        settled = revise(new, coordinators, seated, settle=True) == new
        self.unsettled_rounds = 0 if settled else max(self.unsettled_rounds, 1)
        self._reviewed = self._stored, coordinators, seated
