"""A coordinator's round with the store: heartbeat, see who else lives, take over, let go."""

import asyncio
import time

import structlog

from enbanc.coordinator.intake import Intake
from enbanc.coordinator.links import Links
from enbanc.coordinator.ownership import Ownership
from enbanc.coordinator.sessions import Sessions
from enbanc.store import Lease, Store

_CUT_OFF_S = 1.0
_log = structlog.get_logger()


class Membership:
    def __init__(self, name: str, store: Store, links: Links, sessions: Sessions, intake: Intake) -> None:
        self.address = ""
        self.draining = False
        self.hurry = asyncio.Event()
        """Set when the next round should not wait."""
        self._name = name
        self._store = store
        self._links = links
        self._sessions = sessions
        self._intake = intake
        self._ownership = Ownership(name)
        self._beat_at = 0.0
        self._late = False
        self._owned: set[str] = set()
        self._namesake = ""

    @property
    def fit(self) -> bool:
        """Whether new sessions should come here."""
        return time.monotonic() - self._beat_at < _CUT_OFF_S and not self._ownership.shunned

    @property
    def awaiting_heirs(self) -> bool:
        """Whether we hold sessions that another coordinator could take."""
        return any(set(self._ownership.heirs(roster)) - {self._name} for roster in self._sessions.rosters())

    def gone(self, name: str) -> None:
        if self._ownership.gone(name):
            self.hurry.set()

    async def round(self) -> None:
        ownership, registry, now = self._ownership, self._store.registry, time.monotonic()
        note = ownership.note({roster: panel.reach(now) for roster, panel in self._links.panels.items()})
        await registry.heartbeat(self._name, self.address, draining=self.draining, note=note)
        self._beat()
        held = self._sessions.epochs()
        leases = await self._store.ledger.leases()
        self._reconcile(held, leases)
        listed = await registry.coordinators()
        ownership.observe(listed)
        for panel in self._links.panels.values():
            panel.engine.place = ownership.place()
        for peer in listed:
            if peer.name == self._name and peer.address not in (self.address, self._namesake):
                self._namesake = peer.address
                _log.error("another coordinator has this name; give each its own", other=peer.address)
        if claims := ownership.claims(leases):
            owners = ",".join(sorted(map(ownership.standing, {lease.owner for lease in claims})))
            _log.info("taking over", sessions=len(claims), owners=owners)
            await self._store.ledger.transfer(self._name, claims)
            self._owned.update(lease.session for lease in claims)
            self._intake.want(lease.session for lease in claims)
        for name, beats in ownership.forgotten():
            await registry.remove(name, beats=beats)

    def _beat(self) -> None:
        now = time.monotonic()
        late, self._beat_at = now - self._beat_at > _CUT_OFF_S, now
        if late and not self._late:  # only once, or a store that is always slow would protect the dead
            self._ownership.store_returned()
        self._late = late

    def _reconcile(self, before: dict[str, int], leases: list[Lease]) -> None:
        """Catch up with what no nudge told us. Only what we held `before` reading can be judged lost."""
        now = self._sessions.epochs()
        mine = {lease.session: lease.epoch for lease in leases if lease.owner == self._name}
        theirs = {lease.session for lease in leases if lease.owner != self._name}
        lost = {s for s, epoch in before.items() if s not in mine and now.get(s) == epoch}
        self._sessions.drop(lost - theirs)
        self._sessions.surrender(lost & theirs)
        if not theirs.isdisjoint(self._owned):
            self._ownership.lost_sessions()
        self._owned = set(mine)
        self._intake.want(s for s, epoch in mine.items() if epoch > max(before.get(s, -1), now.get(s, -1)))
