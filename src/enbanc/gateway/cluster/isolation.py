"""Whether this gateway is cut off where others may not be, so that its clients should try another."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

import structlog

from enbanc.gateway.http.replies import ApiError
from enbanc.store import Store
from enbanc.store.postgres.database import PostgresDatabase
from enbanc.wire.feed import Stranded
from enbanc.wire.feeds import Feeds

BEAT_S = 0.25
"""Time is counted in beats, so that a freeze of this process is not the others' silence."""
_ALONE_BEATS = 5
"""With no word from the store or from any coordinator."""
_DIALLING_BEATS = 8
"""After that, how long it waits for a coordinator too. Only they know which sessions are paused."""
_STRANDED_BEATS = 7
"""With no answer from the store while a coordinator is fit. One stays fit for 1 s after the store stops."""
_OVERTAKEN_BEATS = 4
"""The same, counting only beats with news of a commit. That news is at most two beats old."""
_FRESH_S = 2 * BEAT_S


class Interrupted(Exception):
    """The gateway was cut off during a request, which would only have waited for the store."""


class Isolation:
    def __init__(self, name: str, store: Store, feeds: Feeds, on_isolated: Callable[[], None]) -> None:
        self.cause = ""
        """Empty unless the gateway is cut off."""
        self._name = name
        self._database = store.database
        self._feeds = feeds
        self._on_isolated = on_isolated
        self._alone = self._dialling = self._stranded = self._overtaken = self._answers = self._commits = 0
        self._shared_outage = False
        """Whether the coordinators too have lacked the store since it last answered us. Their commits then
        prove little, since each node finds a new primary in its own time."""
        self._requests: set[asyncio.Timeout] = set()

    @property
    def stranded(self) -> bool:
        """Whether the store is known to work for others, so that another gateway would do better."""
        return self._stranded >= _STRANDED_BEATS or self._overtaken >= _OVERTAKEN_BEATS

    def heard(self) -> None:
        """The store or a coordinator has spoken."""
        self._alone = 0

    def beat(self) -> None:
        self._alone += 1
        self._stranded = self._stranded + 1 if self._store_answers_only_others() else 0
        before = self._commits
        self._commits = sum(status.counters.get("commits", 0) for status in self._feeds.live.values())
        counts = self._stranded and not self._shared_outage
        self._overtaken = self._overtaken + (self._commits > before) if counts else 0
        cause = ""
        if self.stranded:
            cause = f"{self._name} cannot reach the store, although coordinators can"
            for feed in self._feeds.live:
                feed.send(Stranded(self._name))
        elif self._alone >= _ALONE_BEATS:
            cause = f"{self._name} cannot reach the store or any coordinator"
            self._dialling = _DIALLING_BEATS
        elif self._dialling and not self._feeds.live:
            cause = f"{self._name} was cut off, and has yet to reach a coordinator"
            self._dialling -= 1
        else:
            self._dialling = 0
        newly, self.cause = cause and not self.cause, cause
        if newly:
            structlog.get_logger().warning("sending clients elsewhere", cause=cause)
            self._on_isolated()
            while self._requests:
                self._requests.pop().reschedule(0)

    def refusal(self) -> ApiError:
        return ApiError(503, "isolated", self.cause, retry_after=1)

    @contextlib.asynccontextmanager
    async def interrupting(self) -> AsyncIterator[Callable[[], None]]:
        """Ends the block with `Interrupted` on being cut off, unless it has called what it is given."""
        interruption = asyncio.timeout(None)
        try:
            async with interruption:
                self._requests.add(interruption)
                yield lambda: self._requests.discard(interruption)
        except TimeoutError:
            if interruption.expired():
                raise Interrupted from None
            raise
        finally:
            self._requests.discard(interruption)

    def _store_answers_only_others(self) -> bool:
        if not isinstance(self._database, PostgresDatabase):  # SQLite is on the coordinators' machine
            return False
        before, self._answers = self._answers, self._database.answers
        fit = any(status.fit and feed.quiet_s < _FRESH_S for feed, status in self._feeds.live.items())
        self._shared_outage = before == self._answers and (self._shared_outage or not fit)
        return fit and before == self._answers
