"""A coordinator's heartbeats and claims, on a thread with its own event loop and connections to the store.

On the engine's loop each of a round's trips to the store would wait behind the firms' answers, and a
busy coordinator would pass for dead.
"""

import asyncio
import contextlib
import itertools
import math
import time
from collections import Counter, deque
from collections.abc import Awaitable, Callable
from typing import NamedTuple

import structlog
from msgspec.structs import replace

from enbanc.coordinator.cells.steward import Steward
from enbanc.coordinator.cells.table import Table
from enbanc.coordinator.ownership.diagnosis import Diagnosis
from enbanc.coordinator.ownership.lookout import Lookout
from enbanc.coordinator.ownership.notes import Note
from enbanc.coordinator.ownership.succession import DEAD_ROUNDS, ROUND_S, Succession
from enbanc.coordinator.ownership.vitals import STUCK_S, Probe
from enbanc.coordinator.repeating import repeat
from enbanc.store import Coordinator, Store
from enbanc.store.opening import connect
from enbanc.store.tables.ledger import Census
from enbanc.store.tables.registry import Heard

SILENCE_S = DEAD_ROUNDS * ROUND_S
"""The others take a longer gap between heartbeats for death."""
_WAITS = 40
_log = structlog.get_logger()


class Round(NamedTuple):
    """What the engine's loop must learn from a round."""

    epochs: dict[str, int]
    """Of our sessions."""
    claimed: list[str]
    """The sessions that have become ours since `epochs` was read."""
    reasons: Counter[str]
    inherited: set[str]
    """The rosters whose sessions another coordinator would take if we drained."""
    table: Table
    sound: list[str]
    """The coordinators of our cell that get new sessions."""
    elsewhere: frozenset[int]
    """The servers' processes that the others hear."""


class Pulse:
    """`run` belongs to the new thread. The rest is for the engine's, and shares only whole values with it."""

    def __init__(
        self, name: str, store: str, probe: Probe, report: Callable[[Round], Awaitable[None]]
    ) -> None:
        self.address = self.for_firms = ""
        self.draining = False
        self.heard = Heard()
        self.note = Note()
        self.beat_at = -math.inf
        """When the store last accepted a heartbeat."""
        self._name = name
        self._store = Store(connect(store, few=True))
        self._probe = probe
        self._report = report
        self._diagnosis = Diagnosis(probe.latest)
        self._succession = Succession(name)
        self._loop = asyncio.SelectorEventLoop()  # two of uvloop's cannot start children at the same time
        self._stop, self._hurry, self._beaten = asyncio.Event(), asyncio.Event(), asyncio.Event()
        self._late = self._gap = False
        self._namesake = ""
        self._steward, self._lookout, self._cell = Steward(name, self._store.registry), Lookout(name), 0
        self._sessions = 0
        self._waits = deque([0.0] * _WAITS, maxlen=_WAITS)
        """How long the store took over each of our latest heartbeats."""
        self._elsewhere: frozenset[int] = frozenset()

    @property
    def on_trial(self) -> bool:
        return self._diagnosis.on_trial

    def run(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(self._serve())

    def stop(self) -> None:
        self._soon(self._stop.set)

    def hurry(self) -> None:
        self._soon(self._hurry.set)

    def gone(self, name: str) -> None:
        def hear() -> None:
            if name in self._steward.table.addresses and self._succession.gone(name):
                self._lookout.alarm()
                self._hurry.set()

        self._soon(hear)

    def _soon(self, call: Callable[[], object]) -> None:
        with contextlib.suppress(RuntimeError):  # the thread has ended
            self._loop.call_soon_threadsafe(call)

    async def _serve(self) -> None:
        async with self._store, asyncio.TaskGroup() as group:
            jobs = repeat(ROUND_S, self._beat, self._hurry), repeat(0, self._watch)
            tasks = [group.create_task(job) for job in jobs]
            await self._stop.wait()
            for task in tasks:
                task.cancel()

    async def _beat(self) -> None:
        """One write, which waits for nothing else."""
        if time.monotonic() - self._probe.latest.at > STUCK_S:
            return
        self.note = self._diagnosis.note(self._probe.latest, time.monotonic())
        note = replace(self.note, address=self.for_firms, cell=self._cell, sessions=self._sessions).encode()
        ailing = self.draining or bool(self._diagnosis.complaints)
        heard = replace(
            self.heard, version=self._steward.table.version, ailing=ailing, dead=self._succession.found_dead()
        )
        began = time.monotonic()
        await self._store.registry.heartbeat(
            self._name, self.address, draining=self.draining, note=note, heard=heard
        )
        now = time.monotonic()
        self._waits.append(now - began)
        late, self.beat_at = now - self.beat_at > SILENCE_S, now
        # Only once, or a store that is always slow would shield the dead.
        self._gap |= late and not self._late
        self._late = late
        self._beaten.set()

    async def _watch(self) -> None:
        """After a heartbeat: see how everybody is, take our share, and wait until the engine's loop knows."""
        await self._beaten.wait()
        self._beaten.clear()
        store, succession, steward = self._store, self._succession, self._steward
        after_gap = self._gap  # A listing from before the gap says nothing about it.
        if after_gap:
            self._lookout.alarm()
        census, listed, alert = await self._look()
        self._gap &= not after_gap
        # A long wait or two are an outage, which has a rule of its own.
        self._sessions, store_s = len(census.epochs), sorted(self._waits)[-3]
        others = succession.observe(listed, after_gap=after_gap, store_s=store_s)
        self._diagnose(others, set(census.held))
        self._check_name(listed)
        claimed, reasons = [], Counter[str]()
        moving = succession.moving(itertools.product(census.owners, self.note.rosters))
        leases = await store.ledger.leases_of({owner for owner, _ in moving if owner}) if moving else []
        if claims := succession.claims(leases):
            claimed = await store.ledger.transfer(self._name, [claim.lease for claim in claims])
            if claimed:
                self._diagnosis.restraint.took_over()
            won = Counter((lease.owner, why) for lease, why in claims if lease.session in claimed)
            for (owner, reason), count in won.items():
                _log.info("taking over", sessions=count, owner=owner, reason=reason)
                reasons[reason] += count
        inherited = {r for r in self.note.rosters if set(succession.heirs(r, "draining")) - {self._name}}
        if alert:
            self._elsewhere, members = (
                succession.heard_by_others(),
                succession.members(steward.table.addresses),
            )
            addresses = {name: address for name, (address, _) in members.items()}
            if not claimed:  # Those must not wait for another write.
                await steward.review(addresses, (heard for _, heard in members.values()))
        table = steward.table
        self._cell = self._cell if (cell := table.cell_of(self._name)) is None else cell
        self._lookout.end_round(amiss=succession.is_amiss or steward.is_busy or cell is None)
        sound = [] if cell is None else succession.sound(table.cells[cell])
        await self._report(Round(census.epochs, claimed, reasons, inherited, table, sound, self._elsewhere))
        for name, beats in succession.forgotten():
            await store.registry.remove(name, beats=beats)

    async def _look(self) -> tuple[Census, list[Coordinator], bool]:
        """Our sessions, the heartbeats that we need, and whether those are all and the table is read too."""
        store, lookout = self._store, self._lookout
        if not lookout.is_alert:
            census = await store.ledger.census(
                self._name, others=(watched := lookout.watched(self._steward.table)) is None
            )
            lookout.see(listed := await store.registry.peers(watched), watched)
            if not lookout.is_alert:
                return census, listed, False
        await self._steward.read()
        census = await store.ledger.census(self._name)
        lookout.see(listed := await store.registry.peers(), None)
        return census, listed, True

    def _diagnose(self, others: list[Note], owned: set[str]) -> None:
        ailing = bool(self._diagnosis.complaints)
        self._diagnosis.review(self._probe.latest, others, owned, self._cell)
        if (complaints := self._diagnosis.complaints) and not ailing:
            _log.warning("handing sessions over", because=", ".join(complaints))
            self._hurry.set()  # only once: a hurried heartbeat shortens the silence that others are allowed
        elif ailing and not complaints:
            _log.info("taking sessions again")

    def _check_name(self, listed: list[Coordinator]) -> None:
        for peer in listed:
            if peer.name == self._name and peer.address not in (self.address, self._namesake):
                self._namesake = peer.address
                _log.error("another coordinator has this name; give each its own", other=peer.address)
