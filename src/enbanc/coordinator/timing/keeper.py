"""Takes the samples, saves the sessions' accounts, and keeps the totals from which the status is made."""

import random
import time
from collections.abc import Iterable
from typing import NoReturn

import numpy as np
import structlog

from enbanc.coordinator.audience import Audience
from enbanc.coordinator.drafter_host.folder import DrafterFolder
from enbanc.coordinator.firms.links import Links
from enbanc.coordinator.firms.panel import Panel
from enbanc.coordinator.sessions import OwnedSessions
from enbanc.coordinator.timing.charging import CAUSES, PHASES
from enbanc.coordinator.timing.sheet import Moment
from enbanc.decoding.arrays import Flags
from enbanc.domain.timing import Cause
from enbanc.store import Append, Store
from enbanc.store.tables.timings import SAVE_EVERY_S, Addition
from enbanc.wire.feed import Spent
from enbanc.wire.ticks import nap

SAVE_S = 1.0
_SAMPLE_S = 0.1
"""On average. A fixed period could keep step with the firms' passes."""
_MANY = 50
"""With so many sessions a coordinator's time is dear, and it takes half as many samples."""
_MUTE_S = 0.65
"""A server or gateway that runs, and whose link works, is heard twice a second."""
_LONG_WRITE_S = 0.15
_NAMES = [cause.name.lower() for cause in Cause]
_log = structlog.get_logger()


class Timekeeper:
    def __init__(
        self,
        store: Store,
        links: Links,
        audience: Audience,
        sessions: OwnedSessions,
        drafters: DrafterFolder | None,
        second_drafters: DrafterFolder | None,
    ) -> None:
        self.spent = Spent()
        self.counters = dict.fromkeys(PHASES, 0)
        self.writing: tuple[float, list[Append]] | None = None
        """The commit that is under way, and since when."""
        self._store, self._links, self._audience, self._sessions = store, links, audience, sessions
        self._drafters, self._second_drafters = drafters, second_drafters
        self._unsaved: list[Addition] = []
        self._sampled_at = self._woke_at = time.monotonic()

    async def run(self) -> NoReturn:
        self._sampled_at = self._woke_at = time.monotonic()
        while True:
            period_s = _SAMPLE_S * (1 + min(len(self._sessions.held) / _MANY, 1))
            late_s, saturated = await nap(period_s * (0.5 + random.random()))
            now = time.monotonic()
            rounds = (
                Cause.DRAFTER if self._drafters and self._drafters.is_late(now - late_s) else Cause.ROUNDS
            )
            if self._second_drafters and self._second_drafters.is_late(now - late_s):
                self.spent.second_drafter += now - late_s - self._sampled_at
            self._sample(now, late_s, Cause.COORDINATOR if saturated else rounds)
            self._sampled_at = now

    async def save(self, every_s: float = SAVE_EVERY_S) -> None:
        """One read and one write for all sessions."""
        if not self._unsaved:  # So an outage piles nothing up.
            self._unsaved, ended = self._sessions.stints.take(time.monotonic(), every_s)
            log = _log.bind()
            for stint in ended:
                seconds = round(stint.until - stint.began_at, 1)
                log.info("session left", session=stint.session, seconds=seconds, tokens=stint.tokens)
        while self._unsaved:
            batch = {each.session: each for each in self._unsaved}
            crossed = await self._store.timings.add(list(batch.values()))
            self._unsaved = [each for each in self._unsaved if batch[each.session] is not each] + crossed

    def _sample(self, now: float, late_s: float, rounds: Cause) -> None:
        spent, sessions = self.spent, self._sessions
        spent.seconds += now - self._sampled_at
        if late_s > _SAMPLE_S:  # We could hear nobody meanwhile.
            self._woke_at = now
        since = now - _MUTE_S if self._woke_at < now - _MUTE_S else -np.inf
        for (firm, number), server in self._links.servers.items():
            if server.heard_at < since:
                _add(spent.mute, [(f"{firm}/{number}", self._mute_s(server.heard_at, now))])
        gateways = {}
        for gateway, heard_at, is_busy in self._audience.gateways(now):
            if heard_at < since or is_busy:
                gateways[gateway] = (
                    self._mute_s(heard_at, now) if heard_at < since else now - self._sampled_at
                )
        _add(spent.gateways, gateways.items())
        if sessions.held:
            moment = Moment(now, late_s, rounds, self._held_by_store(now), sessions.paused)
            for panel, sheet in sessions.stints.sheets.items():
                if sheet.rows:
                    sums = sheet.sample(moment, _mute_firms(panel, since)).tolist()
                    _add(spent.causes, zip(_NAMES, sums, strict=False))
                    _add(spent.firms, zip(panel.firms, sums[CAUSES:], strict=True))
                    for phase, seconds in zip(PHASES, sheet.phases.tolist(), strict=True):
                        self.counters[phase] += round(1000 * seconds)

    def _mute_s(self, heard_at: float, now: float) -> float:
        """What the earlier samples have not counted of a silence."""
        began = max(heard_at, self._woke_at)
        return now - (self._sampled_at if began < self._sampled_at - _MUTE_S else began)

    def _held_by_store(self, now: float) -> set[str]:
        if self.writing is None or now - self.writing[0] < _LONG_WRITE_S:
            return set()
        return {*self._sessions.unsaved, *(append.session for append in self.writing[1])}


def _mute_firms(panel: Panel, since: float) -> Flags:
    """Those that are silent, or of which no server has been heard since then."""
    heard = {seat.firm for seat in panel.seats.values() if seat.line.heard_at >= since}
    return np.array([at not in heard or firm in panel.silent for at, firm in enumerate(panel.firms)])


def _add(totals: dict[str, float], more: Iterable[tuple[str, float]]) -> None:
    for name, seconds in more:
        if seconds:
            totals[name] = totals.get(name, 0) + seconds
