"""What the operator's commands ask of the primary's archives."""

import asyncio
import secrets

from enbanc.replica.archive.state import FOREIGN
from enbanc.replica.health.status import discover
from enbanc.store import StoreError
from enbanc.store.address import is_replicated
from enbanc.store.database import closing
from enbanc.store.opening import connect

CHANNEL = "enbanc_repair"
_POLL_S = 0.5


async def require_own_place(store: str) -> None:
    """Before a store is filled. With the old store's `offsite` it would serve, and could ship nothing."""
    while is_replicated(store):
        states = [each.offsite for each in (await discover(store))[1].values() if each.offsite]
        if any(each.failure == FOREIGN for each in states):
            raise StoreError(f"the new store cannot use its off-site place: {FOREIGN}. Nothing was changed.")
        if not any(each.shipping and not (each.until or each.failure) for each in states):
            return
        await asyncio.sleep(_POLL_S)


async def repair_from_archive(store: str) -> bool:
    """Whether the archive could be searched. The request is repeated, since the primary may change."""
    request = secrets.token_hex(8)
    async with closing(connect(store, few=True)) as database:
        while True:
            await database.read("SELECT pg_notify($1, $2)", CHANNEL, request)
            await asyncio.sleep(_POLL_S)
            for status in (await discover(store))[1].values():
                if status.role == "primary" and status.archive and request in status.archive.answered:
                    return not status.archive.unsearched
