"""The users whose Hides a restore may have lost, and whether each has been told."""

import time
from collections.abc import Iterable

from enbanc.store.database import Batch, Database
from enbanc.store.tables.registry import Registry

_DOCUMENT = "hides forgotten/"
"""Followed by her id. It is empty until she is told, and then holds that Unix time."""
UNDER_WAY_S = 5.0
"""A request that comes so soon after she was told may have been sent before."""


class Forgotten:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def note(self, users: Iterable[str]) -> None:
        await self._database.write(
            """INSERT INTO documents (name, content) SELECT name, {no_bytes} FROM {batch} WHERE TRUE
               ON CONFLICT (name) DO UPDATE SET content = excluded.content""",
            batch=Batch("name TEXT", [(_DOCUMENT + user,) for user in users]),
        )

    async def is_news_to(self, user: str, *, telling: bool) -> bool:
        """With `telling`, the caller will tell her now if so."""
        registry = Registry(self._database)
        if (told_at := await registry.get(_DOCUMENT + user)) is None:
            return False
        if told_at:
            return abs(time.time() - float(told_at)) < UNDER_WAY_S
        if telling:
            await registry.replace(_DOCUMENT + user, b"", str(time.time()).encode())
        return True
