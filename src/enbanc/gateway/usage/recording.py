"""Times the firms' service and the pauses that they cause.

Every gateway observes, and one that finds that another has written since it last looked drops what it has.
So no second counts twice, whatever their clocks say, and a gateway's crash loses at most one period's.
"""

import asyncio
import contextlib
import time
from collections import Counter, defaultdict
from datetime import UTC, date, datetime
from typing import NoReturn

from enbanc.domain.usage import Totals
from enbanc.store import StoreError, Unavailable
from enbanc.store.tables.usage import Usage
from enbanc.wire.feeds import Feeds

_OBSERVE_S, _SAVE_S = 0.5, 10.0
_MOST_S = 5.0
"""What one observation can stand for. A gateway that was frozen for longer saw nothing meanwhile."""


def utc_today() -> date:
    return datetime.now(UTC).date()


class UsageRecorder:
    def __init__(self, usage: Usage) -> None:
        self._usage = usage
        self._turn: bytes | None = None
        self._unsaved: defaultdict[str, Totals] = defaultdict(Totals)
        """All of it was observed during that turn."""
        self._pausing: set[str] = set()

    def observe(self, feeds: Feeds, seconds: float) -> None:
        """A firm is blamed exactly when lawyers are told to wait for it. It is up if any cell has it."""
        serving = Counter(server.firm for server in feeds.servers.values() if server.state == "serving")
        firms = {server.firm for server in feeds.servers.values() if server.state != "refused"}
        down, pausing = set[str](), feeds.silences.pausing.union(*feeds.paused.values())
        for status in feeds.statuses:
            firms.update(*status.absent.values())
            down.update(*(feeds.silences.everywhere.get(roster, ()) for roster in status.absent))
        for firm in firms:
            self._unsaved[firm] += Totals(
                observed_s=seconds,
                up_s=seconds * (firm in serving and firm not in down),
                server_s=seconds * serving[firm],
                pauses=int(firm in pausing and firm not in self._pausing),
                paused_s=seconds * (firm in pausing),
            )
        self._pausing = pausing

    async def save(self, day: date) -> None:
        """A gateway that hears no coordinator leaves the turn to those that do."""
        turn = await self._usage.turn()
        if turn != self._turn:
            self._turn = turn
            self._unsaved.clear()
        elif self._unsaved:
            saving, self._unsaved = self._unsaved, defaultdict(Totals)
            try:
                self._turn = await self._usage.add(turn, day, saving)
            except StoreError:  # If it has landed all the same, the turn has changed.
                for firm, totals in saving.items():
                    self._unsaved[firm] += totals
                raise

    async def keep_observing(self, feeds: Feeds) -> NoReturn:
        while True:
            began = time.monotonic()
            await asyncio.sleep(_OBSERVE_S)
            self.observe(feeds, min(time.monotonic() - began, _MOST_S))

    async def keep_saving(self) -> NoReturn:
        while True:
            with contextlib.suppress(Unavailable):
                await self.save(utc_today())
            await asyncio.sleep(_SAVE_S)
