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
from enbanc.store import Store, Unavailable
from enbanc.store.tables.queue import Ticket, Tier
from enbanc.tagging.catalogue import Catalogue
from enbanc.tagging.tags import LONG_RUN, key_of, shared_secret
from enbanc.tuning import Tuning
from enbanc.wire.cells import Affinity
from enbanc.wire.reuse import IDLE_S

_TUNING = Tuning()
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

    def ticket(self, new: NewSession) -> Ticket:
        """A short prompt has no tag."""
        tokens, catalogue = np.array(new.prompt, np.int32), self._catalogues.get(new.roster)
        common, since = catalogue.common.longest(tokens)[0] if catalogue else 0, time.monotonic() - IDLE_S
        own = LONG_RUN * sum(self._sent.get(start, since) > since for start in _starts(new))
        warm, tag = max(common, own), None
        if catalogue and common + LONG_RUN <= len(tokens):
            tag = key_of(self._secret, new.user, new.roster, tokens[: common + LONG_RUN])
        return Ticket(Tier.BULK if new.bulk else Tier.ORDINARY, warm, len(tokens) - warm, tag)

    def note_saved(self, new: NewSession) -> None:
        for start in reversed(_starts(new)):
            self._sent[start] = time.monotonic()
            self._sent.move_to_end(start)
        while len(self._sent) > _MOST_RUNS:
            self._sent.popitem(last=False)

    async def follow(self) -> NoReturn:
        while True:
            with contextlib.suppress(Unavailable, ApiError):
                await self._review()
            await asyncio.sleep(_REVIEW_S)

    async def _review(self) -> None:
        entry, precedents = await self._catalog.current(), self._store.precedents
        self._secret = self._secret or await shared_secret(self._store)
        catalogue = self._catalogues.get(entry.id) or Catalogue(entry.tokenizer, entry.roster.context)
        await catalogue.update(precedents, await precedents.ids())
        self._catalogues = {entry.id: catalogue}


def affinity_of(ticket: Ticket) -> Affinity | None:
    return None if ticket.tag is None else Affinity.of(ticket.tag, ticket.warm + ticket.unread, _TUNING)


def _starts(new: NewSession) -> list[int]:
    starts = [hash((new.user, new.roster))]
    for end in range(LONG_RUN, len(new.prompt) + 1, LONG_RUN):
        starts.append(hash((starts[-1], *new.prompt[end - LONG_RUN : end])))
    return starts[1:]
