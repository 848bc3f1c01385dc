"""A user's history: lists, searches, and the chore that keeps the store's search index up to date."""

import asyncio
import contextlib
import random
import time
from collections.abc import AsyncIterator, Callable
from functools import partial
from itertools import chain
from typing import NoReturn, TypeVar

import structlog

from enbanc.chores import describe
from enbanc.domain.layouts import without_layout
from enbanc.domain.search import Match, distinct_words, first_match, fold, query_words
from enbanc.domain.session import Detail, Session, Transcript
from enbanc.gateway.http.replies import ApiError
from enbanc.gateway.limits.metering import MeteredThreads
from enbanc.gateway.limits.shares import visit
from enbanc.gateway.reading.sessions import SessionService
from enbanc.store import Store, StoreError, Unavailable
from enbanc.store.integrity.inventory import apart
from enbanc.store.tables.search import Unread

_AT_ONCE = 16
"""Sessions in memory for one request. The longest text takes about 1 MB."""
_INDEX_EVERY_S = 5.0
_REST = 4
"""The chore rests this many times as long as it computed, and once more for as long as it took in all."""
_PARTS = 8
"""Each gateway takes the parts of the backlog in an order of its own, so that few do the same work."""
_ON_THE_LOOP = 20_000
"""Characters. A longer text is searched in a thread."""
_Result = TypeVar("_Result")
_log = structlog.get_logger()


class History:
    def __init__(self, store: Store, sessions: SessionService) -> None:
        self._store = store
        self._sessions = sessions
        self._thread = MeteredThreads(1, "search")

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
            with contextlib.suppress(Unavailable):
                await self.index_unread()

    async def index_unread(self) -> None:
        """Gives the index every ended session that it lacks. A search reads those itself, more slowly."""
        search = self._store.search
        if len(unread := await search.unread(None, _AT_ONCE)) < _AT_ONCE:
            await self._index(unread)
            return
        for part in random.sample(range(_PARTS), _PARTS):
            last: Unread | None = None
            while unread := await search.unread(last, _AT_ONCE, part, _PARTS):
                began, last = time.monotonic(), unread[-1]
                computed_s = await self._index(unread)
                await asyncio.sleep(min(_REST * computed_s + time.monotonic() - began, _INDEX_EVERY_S))

    async def _index(self, unread: list[Unread]) -> float:
        """Returns for how long it worked on their texts."""
        if not unread:
            return 0.0
        by_id, read = {each.session: each for each in unread}, []
        parts, _ = await apart(self._read, list(by_id))
        began = time.monotonic()
        for transcript in chain(*parts):
            session = transcript.session
            # Another gateway may be able to load its tokenizer.
            if (output := await self._output(transcript)) is not None:
                text = f"{session.matter} {_asked(session)}{output}"
                read.append((by_id[session.id], await self._work(text, partial(distinct_words, text))))
        computed_s = time.monotonic() - began
        await self._store.search.add(read)
        return computed_s

    async def _confirm(self, candidates: list[str], words: list[str]) -> list[tuple[Session, Match | None]]:
        hits = []
        for transcript in sorted(
            await self._read(candidates), key=lambda each: candidates.index(each.session.id)
        ):
            session = transcript.session
            text = _asked(session) + (await self._output(transcript) or "")
            hits += await self._work(text, partial(_hit, session, text, words))
        return hits

    async def _work(self, text: str, work: Callable[[], _Result]) -> _Result:
        if len(text) < _ON_THE_LOOP:
            return work()
        return await asyncio.get_running_loop().run_in_executor(self._thread, work)

    async def _read(self, sessions: list[str]) -> list[Transcript]:
        """All but those whose records cannot be decoded."""
        try:
            return await self._store.history.read_many(sessions, 0, Detail.TEXT)
        except StoreError:
            raise
        except Exception as error:
            if len(sessions) > 1:
                return [found for each in sessions for found in await self._read([each])]
            _log.error("a session's record cannot be read", session=sessions[0], error=describe(error))
            return []

    async def _output(self, transcript: Transcript) -> str | None:
        """None if its tokenizer will not load, or lacks one of its tokens."""
        try:
            return await self._sessions.text(transcript)
        except (ApiError, IndexError):
            return None


def _hit(session: Session, text: str, words: list[str]) -> list[tuple[Session, Match | None]]:
    folded = fold(f"{session.matter} {text}")
    if not all(word in folded for word in words):
        return []
    own = text if session.messages else text[session.clause_start :]
    return [(session, first_match([own, text], words))]


def _asked(session: Session) -> str:
    """The user's own words, with none of a template's or layout's. An assistant's last message runs on."""
    if not session.messages:
        return session.prompt_text
    text = "\n\n".join(without_layout(session.messages))
    return text if session.messages[-1].role == "assistant" else f"{text}\n\n"
