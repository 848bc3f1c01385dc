"""What becomes of an OpenAI request that waits when its gateway goes. journal/waiting.md has the reasons.

Its client sends it again with no idempotency key, so the same key, path and body take over the sessions of a
gateway that has stopped beating. Those that nobody comes for are cancelled.
"""

import asyncio
import contextlib
import secrets
from typing import NoReturn

from enbanc.domain.session import Session
from enbanc.gateway.reading.sessions import SessionService
from enbanc.store import Store, StoreError
from enbanc.store.tables.waiting_requests import Held, WaitingRequests

BEAT_S = 0.5
SILENT_BEATS, GONE_BEATS = 5, 120
"""Readings of the store that found no new beat. So an outage, or a freeze of ours, is nobody's silence."""


class Takeover:
    def __init__(self, store: Store, sessions: SessionService) -> None:
        self._store, self._sessions, self._table = store, sessions, WaitingRequests(store.database)
        self._name, self._beats = secrets.token_hex(8), 0
        """The name is this process's. It beats only while it holds a request."""
        self._held: set[str] = set()
        self._heard: dict[str, tuple[int, int]] = {}
        """Each gateway's last beat, and the readings since."""

    def holds(self, sessions: list[str]) -> bool:
        return sessions[0] in self._held

    async def hold(self, digest: str, sessions: list[str]) -> None:
        """Call `end` afterwards, whatever happens here."""
        with contextlib.suppress(StoreError):
            await self._begin_holding(sessions)
            await self._table.add(digest, sessions, self._name)

    async def end(self, sessions: list[str]) -> None:
        await self._end(sessions, self._name)
        self._held.discard(sessions[0])

    async def take(self, digest: str, *, resent: bool) -> list[Session]:
        """The sessions of such a request whose gateway is silent, now held here, or none.

        One that says that it is `resent` waits to see whether those gateways still beat.
        """
        silences = (silence for name, (_, silence) in self._heard.items() if name != self._name)
        if not resent and max(silences, default=0) < SILENT_BEATS:
            return []
        asked: dict[str, int] = {}
        while alike := await self._table.alike(digest, but=self._name):
            alike = [each for each in alike if asked.setdefault(each.gateway, each.beats) == each.beats]
            if silent := [x for x in alike if self._silence(x.gateway, x.beats) >= SILENT_BEATS]:
                for held in silent:
                    if not self.holds(held.sessions) and (sessions := await self._take(held)):
                        return sessions
            elif not (resent and alike):
                break
            longest = max(self._silence(each.gateway, each.beats) for each in alike)
            await asyncio.sleep(max(SILENT_BEATS - longest, 1) * BEAT_S)
        return []

    async def watch(self) -> NoReturn:
        while True:
            with contextlib.suppress(StoreError):
                await self._review()
            await asyncio.sleep(BEAT_S)

    async def _begin_holding(self, sessions: list[str]) -> None:
        """A gateway that held nothing looks silent, so it beats first."""
        idle = not self._held or self._silence(self._name, self._beats) > 0
        self._held.add(sessions[0])
        if idle:
            await self._beat()

    async def _beat(self) -> None:
        await self._table.beat(self._name, beats := self._beats + 1)
        self._beats = max(self._beats, beats)

    async def _review(self) -> None:
        if self._held:
            await self._beat()
        found = await self._table.beats()
        self._heard = {name: (beats, self._silence(name, beats) + 1) for name, beats in found.items()}
        for name, (beats, silence) in self._heard.items():
            if silence >= GONE_BEATS:
                left = await self._table.held_by(name)
                ending = (self._end(each.sessions, name) for each in left if each.beats == beats)
                await asyncio.gather(*ending, return_exceptions=True)
                if not left:
                    await self._table.strike_off(name, beats)

    def _silence(self, gateway: str, beats: int) -> int:
        last, silence = self._heard.get(gateway, (beats, -1))
        return silence if last == beats else -1

    async def _take(self, held: Held) -> list[Session]:
        sessions: list[Session] = []
        try:
            await self._begin_holding(held.sessions)
            found = {each.id: each for each in await self._store.sessions.get_many(held.sessions)}
            if not all(x in found and (found[x].open or found[x].state == "finished") for x in held.sessions):
                await self._end(held.sessions, held.gateway)
            elif await self._table.take(held, self._name):
                sessions = [found[name] for name in held.sessions]
            return sessions
        finally:
            if not sessions:
                self._held.discard(held.sessions[0])

    async def _end(self, sessions: list[str], gateway: str) -> None:
        await self._table.end(sessions, gateway)
        for name, (_, reason, _) in (await self._store.sessions.progress(sessions)).items():
            if reason == "cancelled":
                self._sessions.closed(name)
