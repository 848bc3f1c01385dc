"""Works out a new session's prefix-cache tag, so that it can go to a coordinator of the servers that have
read its text."""

import asyncio
import contextlib
import time
from typing import NoReturn

import numpy as np

from enbanc.domain.session import NewSession
from enbanc.gateway.cluster.catalog import Catalog
from enbanc.gateway.http.replies import ApiError
from enbanc.store import Store, StoreError
from enbanc.tagging.catalogue import Catalogue
from enbanc.tagging.tags import LONG_RUN, shared_secret, tags_of
from enbanc.tuning import Tuning
from enbanc.wire.feeds import Feeds
from enbanc.wire.spans import Affinity

_REVIEW_S = 0.5


class Affinities:
    def __init__(self, store: Store, catalog: Catalog, feeds: Feeds) -> None:
        self._store, self._catalog, self._feeds = store, catalog, feeds
        self._secret = b""
        self._catalogues: dict[str, Catalogue] = {}
        """The current roster's, once it is needed."""

    def of(self, new: NewSession) -> Affinity | None:
        """None if the prompt is too short to have a tag, or every coordinator uses every server."""
        if (catalogue := self._catalogues.get(new.roster)) is None:
            return None
        tokens = np.array(new.prompt, np.int32)
        if (needed := catalogue.common.longest(tokens)[0] + LONG_RUN) > len(tokens):
            return None
        tag = tags_of(self._secret, new.user, new.roster, time.time(), tokens[:needed])[0]
        return Affinity.of(tag, len(tokens), Tuning())

    async def follow(self) -> NoReturn:
        while True:
            if self._catalogues or self._feeds.divided:
                with contextlib.suppress(StoreError, ApiError):
                    await self._review()
            await asyncio.sleep(_REVIEW_S)

    async def _review(self) -> None:
        entry, precedents = await self._catalog.current(), self._store.precedents
        self._secret = self._secret or await shared_secret(self._store)
        catalogue = self._catalogues.get(entry.id) or Catalogue(entry.tokenizer, entry.roster.context)
        await catalogue.update(precedents, await precedents.ids())
        self._catalogues = {entry.id: catalogue}
