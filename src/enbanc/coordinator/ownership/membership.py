"""Ownership as the engine's loop sees it: it starts the pulse, and acts on what each round finds."""

import asyncio
import concurrent.futures
import time
from collections import Counter
from typing import get_args

from enbanc.coordinator.firms.directory import Directory
from enbanc.coordinator.firms.links import Links
from enbanc.coordinator.intake import Intake
from enbanc.coordinator.ownership.diagnosis import VAGUE_S
from enbanc.coordinator.ownership.notes import Reach
from enbanc.coordinator.ownership.pulse import SILENCE_S, Pulse, Round
from enbanc.coordinator.ownership.succession import Reason
from enbanc.coordinator.ownership.vitals import Echoes, Probe
from enbanc.coordinator.sessions import OwnedSessions

_LAPSE_S = 2.0


class Membership:
    def __init__(self, name: str, store: str, links: Links, sessions: OwnedSessions, intake: Intake) -> None:
        self.moved = Counter[str](dict.fromkeys(get_args(Reason), 0))
        """The sessions that we have taken over, by what was wrong with their owners."""
        self._name = name
        self._links = links
        self._sessions = sessions
        self._intake = intake
        self._loop = asyncio.get_running_loop()
        self._probe = Probe(
            self._echoes,
            lambda: self._pulse.on_trial and not sessions.held,
        )
        self._pulse: Pulse = Pulse(name, store, self._probe, self._report)
        self._held: dict[str, int] = {}
        """The epochs of the sessions that we held before the next round reads the leases."""
        self._inherited: set[str] = set()
        self._lapse: asyncio.TimerHandle | None = None
        links.directory = Directory(name)

    @property
    def fit(self) -> bool:
        """Whether new sessions should come here."""
        note, current = self._pulse.note, self._links.current
        cut = current in note.rosters and note.rosters[current].reach == Reach.CUT
        return time.monotonic() - self._pulse.beat_at < SILENCE_S and not (cut or note.slow)

    @property
    def lag_s(self) -> float:
        return self._probe.latest.lag_s

    @property
    def draining(self) -> bool:
        return self._pulse.draining

    @property
    def awaiting_heirs(self) -> bool:
        """Whether we hold sessions that another coordinator could take."""
        return not self._inherited.isdisjoint(self._sessions.rosters())

    def drain(self) -> None:
        self._pulse.draining = True
        self._pulse.hurry()

    def gone(self, name: str) -> None:
        self._pulse.gone(name)

    async def run(self, for_gateways: str, for_firms: str) -> None:
        """Until it is cancelled, after which no heartbeat begins. It publishes our two addresses."""
        self._pulse.address, self._pulse.for_firms = for_gateways, for_firms
        with concurrent.futures.ThreadPoolExecutor(1, "pulse") as thread:
            pulsing = self._loop.run_in_executor(thread, self._pulse.run)
            try:
                async with asyncio.TaskGroup() as group:
                    group.create_task(self._probe.run())
                    await asyncio.shield(pulsing)
            finally:
                self._pulse.stop()
                await asyncio.wait([pulsing])

    def _echoes(self) -> Echoes:
        links, vague_at = self._links, time.monotonic() - VAGUE_S
        return {x.id: links.directory.comparable(x.echoes(), vague_at) for x in links.panels.values()}

    def _publish(self, found: Round) -> None:
        self._links.publish(found.table, found.sound)
        if self._lapse:
            self._lapse.cancel()
        self._lapse = self._loop.call_later(
            _LAPSE_S, self._links.directory.lapse, self._links.servers.values()
        )

    async def _report(self, found: Round) -> None:
        """Runs on the pulse's thread."""
        await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(self._reconcile(found), self._loop))

    async def _reconcile(self, found: Round) -> None:
        """Catch up with what no nudge told us. Only what we held before the reading can be judged lost."""
        before, now, mine = self._held, self._sessions.epochs(), found.epochs
        self._sessions.surrender([s for s, epoch in before.items() if s not in mine and now.get(s) == epoch])
        self._intake.want(found.claimed)
        self._intake.want(s for s, epoch in mine.items() if epoch > max(before.get(s, -1), now.get(s, -1)))
        self.moved.update(found.reasons)
        self._publish(found)
        self._pulse.heard, self._links.elsewhere = self._links.heard(), found.elsewhere
        self._held, self._inherited = self._sessions.epochs(), found.inherited
