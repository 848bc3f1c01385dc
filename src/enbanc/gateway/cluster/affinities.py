"""Works out where a new session's text may be warm, and how much of it the firms will have to read."""

import asyncio
import contextlib
import time
from collections import OrderedDict
from typing import NoReturn

import numpy as np

from enbanc.domain.session import NewSession
from enbanc.gateway.cluster.catalog import Catalog
from enbanc.gateway.http.replies import ApiError
from enbanc.store import Store, StoreError
from enbanc.tagging.catalogue import Catalogue
from enbanc.tagging.tags import LONG_RUN, shared_secret, tags_of
from enbanc.wire.reuse import IDLE_S

_REVIEW_S = 0.5
_MOST_RUNS = 1 << 16


class Affinities:
    def __init__(self, store: Store, catalog: Catalog) -> None:
        self._store, self._catalog = store, catalog
        self._secret = b""
        self._catalogues: dict[str, Catalogue] = {}
        """The current roster's."""
        self._sent = OrderedDict[int, float]()
        """When each start of a user's prompt last came through this gateway, by its hash. Oldest first."""

    def of(self, new: NewSession) -> tuple[int, int | None]:
        """The prompt's tokens that no cache is likely to hold, and its tag unless it is too short for one."""
        tokens, catalogue = np.array(new.prompt, np.int32), self._catalogues.get(new.roster)
        common, since = catalogue.common.longest(tokens)[0] if catalogue else 0, time.monotonic() - IDLE_S
        own = LONG_RUN * sum(self._sent.get(start, since) > since for start in _starts(new))
        unread = len(tokens) - max(common, own)
        if catalogue is None or common + LONG_RUN > len(tokens):
            return unread, None
        start = tokens[: common + LONG_RUN]
        return unread, tags_of(self._secret, new.user, new.roster, time.time(), start)[0]

    def note_saved(self, new: NewSession) -> None:
        for start in reversed(_starts(new)):
            self._sent[start] = time.monotonic()
            self._sent.move_to_end(start)
        while len(self._sent) > _MOST_RUNS:
            self._sent.popitem(last=False)

    async def follow(self) -> NoReturn:
        while True:
            with contextlib.suppress(StoreError, ApiError):
                await self._review()
            await asyncio.sleep(_REVIEW_S)

    async def _review(self) -> None:
        entry, precedents = await self._catalog.current(), self._store.precedents
        self._secret = self._secret or await shared_secret(self._store)
        catalogue = self._catalogues.get(entry.id) or Catalogue(entry.tokenizer, entry.roster.context)
        await catalogue.update(precedents, await precedents.ids())
        self._catalogues = {entry.id: catalogue}


def _starts(new: NewSession) -> list[int]:
    starts = [hash((new.user, new.roster))]
    for end in range(LONG_RUN, len(new.prompt) + 1, LONG_RUN):
        starts.append(hash((starts[-1], *new.prompt[end - LONG_RUN : end])))
    return starts[1:]
