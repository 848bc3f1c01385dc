"""A user's history: lists, searches, and the chore that keeps the store's search index up to date."""

import asyncio
import contextlib
import random
import time
from collections.abc import AsyncIterator
from typing import NoReturn

from enbanc.domain.search import Match, distinct_words, first_match, fold, query_words
from enbanc.domain.session import Session, Transcript
from enbanc.gateway.limits.shares import visit
from enbanc.gateway.replies import ApiError
from enbanc.gateway.sessions import Sessions
from enbanc.store import Store, StoreError
from enbanc.store.search import Unread

_AT_ONCE = 16
"""Whole sessions in memory for one request. The longest kind takes about 1 MB."""
_INDEX_EVERY_S = 5.0
_REST = 4
"""The chore rests this many times as long as it worked."""


class History:
    def __init__(self, store: Store, sessions: Sessions) -> None:
        self._store = store
        self._sessions = sessions

    async def find(
        self, user: str, query: str, most: int, *, before: str | None, matter: str | None
    ) -> AsyncIterator[tuple[Session, Match | None]]:
        """Up to `most` of the user's sessions that hold every word of the query, newest first."""
        if not (words := query_words(query)):
            for left in range(most, 0, -_AT_ONCE):
                found = await self._store.history.history(
                    user, limit=min(left, _AT_ONCE), before=before, matter=matter
                )
                for session in found:
                    yield session, None
                if len(found) < _AT_ONCE:
                    return
                before, found = found[-1].id, []
                await visit().pace()
            return
        scan = self._store.search.scan(user, words, before=before, matter=matter)
        while most and not scan.done:
            await visit().pace()
            candidates = await scan.step()
            while most and candidates:
                await visit().pace()
                count = min(most, _AT_ONCE)
                hits, candidates = await self._confirm(candidates[:count], words), candidates[count:]
                most -= len(hits)
                for hit in hits:
                    yield hit

    async def index(self) -> NoReturn:
        while True:
            await asyncio.sleep(_INDEX_EVERY_S * random.uniform(0.5, 1.5))  # gateways seldom coincide
            with contextlib.suppress(StoreError):
                await self.index_unread()

    async def index_unread(self) -> None:
        """Gives the index every ended session that it lacks. A search reads those itself, more slowly."""
        last: Unread | None = None
        while unread := await self._store.search.unread(last, _AT_ONCE):
            began, last = time.monotonic(), unread[-1]
            by_id, read = {each.session: each for each in unread}, []
            for transcript in await self._store.history.read_many(list(by_id)):
                session = transcript.session
                with contextlib.suppress(ApiError):  # another gateway may be able to load its tokenizer
                    text = f"{session.matter} {session.prompt_text}{await self._sessions.text(transcript)}"
                    read.append((by_id[session.id], distinct_words(text)))
            await self._store.search.add(read)
            await asyncio.sleep(min(_REST * (time.monotonic() - began), _INDEX_EVERY_S))

    async def _confirm(self, candidates: list[str], words: list[str]) -> list[tuple[Session, Match | None]]:
        transcripts = await self._store.history.read_many(candidates)
        hits = []
        for transcript in sorted(transcripts, key=lambda each: candidates.index(each.session.id)):
            session, text = transcript.session, await self._whole_text(transcript)
            folded = fold(f"{session.matter} {text}")
            if all(word in folded for word in words):
                hits.append(
                    (session, first_match(text[session.clause_start :], words) or first_match(text, words))
                )
        return hits

    async def _whole_text(self, transcript: Transcript) -> str:
        try:
            return transcript.session.prompt_text + await self._sessions.text(transcript)
        except ApiError:  # one tokenizer that will not load must not fail every search
            return transcript.session.prompt_text
