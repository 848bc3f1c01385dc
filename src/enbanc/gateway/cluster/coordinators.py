"""What a gateway knows of the coordinators: where they are, and which firms they lack."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from typing import NoReturn

from enbanc.config import UNNAMED, GatewayConfig
from enbanc.domain.request import RequestError
from enbanc.domain.roster import Roster
from enbanc.domain.session import Session
from enbanc.domain.settings import Reconstruction, Settings
from enbanc.gateway.cluster.affinities import Affinities
from enbanc.gateway.cluster.catalog import Catalog
from enbanc.gateway.cluster.isolation import BEAT_S, Isolation
from enbanc.gateway.cluster.latencies import Latencies
from enbanc.gateway.http.replies import ApiError
from enbanc.gateway.reading.bunching import Bunching
from enbanc.gateway.reading.hub import Hub
from enbanc.store import Store, StoreError
from enbanc.store.tables.standing import Cap, ServerId, StandingWatch
from enbanc.wire.cells import Affinity
from enbanc.wire.feed import Beat, SavedTokens
from enbanc.wire.feeds import Feeds
from enbanc.wire.identity.credentials import Credentials, Role
from enbanc.wire.ticks import nap

_POLL_S = 0.25
_UNHEARD_BEATS, _QUIET_S = 8, 1.0
_RESTART_S = 10.0
"""How long a new session waits for any coordinator at all. A restart takes less."""


class Coordinators:
    def __init__(self, store: Store, catalog: Catalog, hub: Hub, config: GatewayConfig) -> None:
        credentials = Credentials(config.identity, Role.GATEWAY) if config.identity else None
        self.bunching = Bunching(hub.on_commits)
        self.latencies = Latencies()
        self.feeds = Feeds(self._on_commits, self._on_status, hub.check_all, credentials)
        self.name = credentials.identity.name if credentials and config.name == UNNAMED else config.name
        """By which the other nodes know this gateway, and miss it."""
        self.isolation = Isolation(self.name, store, self.feeds, hub.wake_all)
        self.affinities = Affinities(store, catalog)
        self._beats: dict[str, int] = {}
        self._unheard_beats = 0
        """How often the store has shown a coordinator's heartbeat since we last heard one ourselves."""
        self._store = store
        self._catalog = catalog
        self._hub = hub
        self._roster = ""
        self._caps: dict[ServerId, Cap] = {}
        self._least_caps: dict[str, tuple[int, tuple[int, str] | None]] = {}
        """By roster: the feeds' revision, and the lowest cap that a firm then had, with that firm."""
        self._silent: tuple[object, ...] = {}, {}
        self._paused: dict[str, list[str]] = {}
        self._changed = asyncio.Event()

    @property
    def isolated(self) -> bool:
        return bool(self.isolation.cause)

    @property
    def out_of_reach(self) -> bool:
        return self._unheard_beats >= _UNHEARD_BEATS

    @property
    def able(self) -> int:
        """How many coordinators could start a session on the current roster now."""
        if self.feeds.absent(self._roster):
            return 0
        return sum(status.absent.get(self._roster) == [] for status in self.feeds.statuses)

    def waiting_for(self, session: Session) -> list[str]:
        return self.feeds.waiting_for(session.id, session.roster, session.owner) if session.open else []

    async def choose(self, roster: str, patience_s: float, affinity: Affinity | None) -> str:
        """The owner for a new session, once every firm of its roster can answer."""
        await self._until(lambda: self.feeds.absent(roster) is not None, _RESTART_S)
        await self._until(lambda: self.feeds.absent(roster) == [], patience_s)
        if firms := self.feeds.absent(roster):
            message = f"every firm must answer, and there is no answer from {', '.join(firms)}"
            raise ApiError(503, "firm_unavailable", message, retry_after=2)
        owner = self.feeds.choose(roster, affinity)
        if owner is None:
            raise ApiError(503, "coordinator_unavailable", "no coordinator is running", retry_after=5)
        return owner

    def require_disclosure(self, roster: Roster, settings: Settings) -> None:
        """Refuse a plain `k` above a firm's cap. A firm's cap is its most generous server's, even if away.

        Refuse a constraint if any of a firm's servers does, since the session could come to that one.
        """
        for server in self.feeds.servers.values() if settings.constraint else ():
            if not server.guided and server.state != "refused" and server.firm in roster.firms:
                message = f"{server.firm} takes no guided sessions, and no text is written without every firm"
                raise RequestError(message, code="guided_refused")
        if settings.reconstruction is Reconstruction.EXACT:
            return
        revision, least = self._least_caps.get(roster.id, (None, None))
        if revision != self.feeds.revision:
            least = self._least_cap(roster)
            self._least_caps[roster.id] = self.feeds.revision, least
        cap, firm = least or (settings.k, "")
        if settings.k > cap:
            reason = f"{firm} discloses no more; `exact` gives the full blend at any k"
            raise RequestError(
                f"k can be at most {cap:,} under `{settings.reconstruction}`, as {reason}", "k"
            )

    def _least_cap(self, roster: Roster) -> tuple[int, str] | None:
        caps: dict[str, int] = {}
        firms, members = set(roster.firms), {(member.firm, member.model) for member in roster.members}
        for server in self.feeds.servers.values():
            if server.state != "refused" and server.firm in firms:
                caps[server.firm] = max(caps.get(server.firm, 0), server.max_entries)
        for (firm, _), known in self._caps.items():
            if any((firm, model) in members for model in known.models):
                caps[firm] = max(caps.get(firm, 0), known.max_entries)
        return min(((cap, firm) for firm, cap in caps.items()), default=None)

    async def discover(self) -> NoReturn:
        """Follow whichever coordinators the store lists. While it is away, keep those already known."""
        standing = StandingWatch(self._store.database.peek)  # The listing proves that this is the primary.
        try:
            while True:
                with contextlib.suppress(StoreError, ApiError):
                    listed = await self._store.registry.coordinators()
                    self.feeds.follow(found.address for found in listed)
                    self._count_beats({found.name: found.beats for found in listed})
                    self.isolation.heard()
                    self._roster = (await self._catalog.current()).id
                    if (caps := (await standing.read()).caps) != self._caps:
                        self._caps, self._least_caps = caps, {}
                await asyncio.sleep(_POLL_S)
        finally:
            await self.feeds.close()

    def _count_beats(self, beats: dict[str, int]) -> None:
        self._unheard_beats += any(count != self._beats.get(name, count) for name, count in beats.items())
        self._beats = beats
        if not beats or any(feed.quiet_s < _QUIET_S for feed in self.feeds.live):
            self._unheard_beats = 0

    async def beat(self) -> NoReturn:
        while True:
            late_s, saturated = await nap(BEAT_S)
            self.feeds.tell_all(Beat(self.name, saturated or late_s > BEAT_S / 2))
            self.isolation.beat()
            self.feeds.tell_spenders()

    async def _until(self, condition: Callable[[], bool], timeout_s: float) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not condition():
                    self._changed.clear()
                    await self._changed.wait()

    def _on_commits(self, commits: list[SavedTokens]) -> None:
        self.latencies.hear(commits, time.monotonic())
        self.bunching.on_commits(self._hub.read_here(commits))

    def _on_status(self) -> None:
        self._changed.set()
        if any(not feed.quiet_s for feed in self.feeds.live):
            self.isolation.heard()
        silences, paused = self.feeds.silences, self.feeds.paused
        silent = {roster: firms for roster, firms in silences.everywhere.items() if firms}, silences.in_cells
        if silent != self._silent:
            self._hub.wake_all()
        if paused is not self._paused:
            self._hub.wake(
                name for name in paused | self._paused if paused.get(name) != self._paused.get(name)
            )
        self._silent, self._paused = silent, paused
