"""What becomes of an OpenAI request when its gateway goes. journal/waiting.md has the reasons.

Its client sends it again with no idempotency key, so the same key, path and body take over the sessions that
had to wait at a gateway that has stopped beating. Those that nobody comes for are cancelled.
"""

import asyncio
import secrets
from typing import NoReturn

from enbanc.domain.session import Session
from enbanc.gateway.reading.sessions import SessionService
from enbanc.store import Store, StoreError, Unavailable
from enbanc.store.database import Statement
from enbanc.store.tables.waiting_requests import Held, WaitingRequests

BEAT_S = 0.5
SILENT_BEATS, GONE_BEATS = 5, 120
"""Beats of ours after which another had none. So an outage, a full disk or our freeze is nobody's silence."""


class Takeover:
    def __init__(self, store: Store, sessions: SessionService) -> None:
        self._store, self._sessions, self._table = store, sessions, WaitingRequests(store.database)
        self._name, self._beats = secrets.token_hex(8), 0
        """The name is this process's."""
        self._waited: set[str] = set()
        """The requests here that a resend could take over."""
        self._heard: dict[str, tuple[int, int]] = {}
        """Each gateway's last beat, and ours since."""
        self._beating = True

    def can_be_taken(self, sessions: list[str]) -> bool:
        return sessions[0] in self._waited

    def tying(self, sessions: list[str], digest: str | None) -> list[Statement]:
        """For the write that saves them. With a `digest` they can be taken over. Call `end` in any case."""
        if digest:
            self._waited.add(sessions[0])
        return self._table.adding(digest, sessions, self._name)

    async def keep(self, sessions: list[str]) -> bool:
        """False if this gateway was taken for dead, so that their outcome is no longer its request's."""
        return await self._table.keep(sessions, self._name)

    async def end(self, sessions: list[str]) -> None:
        """Cancels those that are open, unless another request has them now."""
        await self._end(sessions, self._name)
        self._waited.discard(sessions[0])

    async def take(self, digest: str) -> list[Session]:
        """The sessions of such a request whose gateway is dead, now held here, or none.

        A gateway is alive once it beats after this request has come. Until it is either, this waits.
        """
        asked: dict[str, int] = {}
        while alike := await self._table.alike(digest, but=self._name):
            alike = [each for each in alike if asked.setdefault(each.gateway, each.beats) == each.beats]
            if not alike:
                break
            for held in alike:
                dead = self._silence(held.gateway, held.beats) >= SILENT_BEATS
                if dead and not self.can_be_taken(held.sessions) and (sessions := await self._take(held)):
                    return sessions
            if not self._beating:
                raise Unavailable("it takes no writes")
            await asyncio.sleep(BEAT_S)
        return []

    async def watch(self) -> NoReturn:
        while True:
            try:
                await self._review()
                self._beating = True
            except StoreError:
                self._beating = False
            await asyncio.sleep(BEAT_S)

    async def _review(self) -> None:
        self._beats += 1
        await self._table.beat(self._name, self._beats)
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
            self._waited.add(held.sessions[0])
            found = {each.id: each for each in await self._store.sessions.get_many(held.sessions)}
            if not all(x in found and (found[x].open or found[x].state == "finished") for x in held.sessions):
                await self._end(held.sessions, held.gateway)
            elif await self._table.take(held, self._name):
                sessions = [found[name] for name in held.sessions]
            return sessions
        finally:
            if not sessions:
                self._waited.discard(held.sessions[0])

    async def _end(self, sessions: list[str], gateway: str) -> None:
        await self._table.end(sessions, gateway)
        progress = await self._store.sessions.progress(sessions)
        cancelled = [name for name, each in progress.items() if each.finish_reason == "cancelled"]
        for name in cancelled:
            self._sessions.closed(name)
        unstarted = [name for name in cancelled if not progress[name].tokens]
        for session in await self._store.sessions.get_many(unstarted[:1]) if unstarted else ():
            await self._sessions.withdraw_prefills(session)
