"""Rosters and their tokenizers. Neither ever changes, so each is loaded once."""

import asyncio

import msgspec

from enbanc.domain.roster import Roster
from enbanc.domain.session import Session
from enbanc.domain.text import TextStream, ThoughtStream
from enbanc.domain.tokenizer import Tokenizer
from enbanc.gateway.http.replies import ApiError
from enbanc.gateway.masking.revealing import readable_stream
from enbanc.store import Store
from enbanc.store.integrity.inventory import Loss


class Entry(msgspec.Struct, frozen=True):
    id: str
    roster: Roster
    tokenizer: Tokenizer


class Catalog:
    def __init__(self, store: Store) -> None:
        self.latest: Entry | None = None
        """What `current` last gave. It may have been replaced since."""
        self._store = store
        self._entries: dict[str, Entry] = {}
        self._tokenizers: dict[str, Tokenizer] = {}
        self._loading = asyncio.Lock()

    async def current(self) -> Entry:
        """The roster that a new session gets."""
        roster = await self._store.rosters.current()
        if roster is None:
            raise ApiError(503, "no_roster", "the operator has not set up a roster yet", retry_after=30)
        self.latest = entry = await self.get(roster.id)
        return entry

    async def get(self, roster_id: str) -> Entry:
        if roster_id not in self._entries:
            async with self._loading:
                if roster_id not in self._entries:
                    self._entries[roster_id] = await self._load(roster_id)
        return self._entries[roster_id]

    async def text_stream(self, session: Session) -> TextStream:
        return readable_stream((await self.get(session.roster)).tokenizer, session)

    async def thought_stream(self, session: Session) -> ThoughtStream | None:
        """None if the session can have no thought."""
        return ThoughtStream(await self.text_stream(session)) if session.settings.thought else None

    async def tokenizer(self, fingerprint: str) -> Tokenizer | None:
        """None if the store lacks it."""
        if fingerprint not in self._tokenizers:
            blob = await self._store.rosters.tokenizer(fingerprint)
            if blob is None:
                return None
            try:
                self._tokenizers[fingerprint] = await asyncio.to_thread(Tokenizer.from_bytes, blob)
            except ValueError as error:
                message = f"this gateway cannot load the tokenizer {fingerprint}: {error}"
                raise ApiError(503, "tokenizer_unusable", message, retry_after=30) from None
        return self._tokenizers[fingerprint]

    async def _load(self, roster_id: str) -> Entry:
        roster = await self._store.rosters.get(roster_id)
        if roster is None:
            raise Loss("rosters", roster_id).error()
        tokenizer = await self.tokenizer(roster.vocabulary.tokenizer)
        if tokenizer is None:
            raise Loss("tokenizers", roster.vocabulary.tokenizer).error()
        return Entry(roster_id, roster, tokenizer)
