"""Asks the primary for a repair from its archive, and waits for it."""

import asyncio
import secrets

from enbanc.replica.health.status import discover
from enbanc.store import StoreError
from enbanc.store.database import closing
from enbanc.store.opening import connect

CHANNEL = "enbanc_repair"
_POLL_S = 0.5


async def repair_from_archive(store: str) -> bool:
    """Whether the archive could be searched. The request is repeated, since the primary may change."""
    request = secrets.token_hex(8)
    async with closing(connect(store, few=True)) as database:
        while True:
            await database.read("SELECT pg_notify($1, $2)", CHANNEL, request)
            await asyncio.sleep(_POLL_S)
            for status in (await discover(store))[1].values():
                if status.role == "primary":
                    if not status.archive:
                        raise StoreError("the primary runs an earlier release, which keeps no archive")
                    if request in status.archive.answered:
                        return not status.archive.unsearched
