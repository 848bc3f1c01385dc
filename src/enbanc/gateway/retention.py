"""How long ended sessions are kept. The period is in the store, so every gateway gives the same notice."""

import asyncio
import contextlib
import time
from typing import Annotated, NoReturn

import msgspec
import structlog

from enbanc.store import Store, StoreError

_DOCUMENT = "retention"
_EVERY_S = 60.0
_BETWEEN_BATCHES_S = 0.1
"""Leaves the store's writer to the sessions that are running."""
_DAY_S = 86_400


class Retention(msgspec.Struct, forbid_unknown_fields=True):
    """Ended sessions are deleted this many days after they began. Null keeps them for ever."""

    days: Annotated[int, msgspec.Meta(ge=1, le=36_500)] | None = None


async def load(store: Store) -> Retention:
    return msgspec.json.decode(await store.registry.get(_DOCUMENT) or b"{}", type=Retention)


async def save(store: Store, retention: Retention) -> None:
    await store.registry.put(_DOCUMENT, msgspec.json.encode(retention))


async def expire(store: Store, now: float) -> int:
    """Delete what is due. The period is read again for each batch, so that a mistake can be stopped."""
    total = 0
    while (days := (await load(store)).days) and (
        deleted := await store.sessions.delete_older(now - days * _DAY_S)
    ):
        total += deleted
        await asyncio.sleep(_BETWEEN_BATCHES_S)
    return total


async def enforce(store: Store) -> NoReturn:
    while True:
        await asyncio.sleep(_EVERY_S)
        with contextlib.suppress(StoreError):
            if deleted := await expire(store, time.time()):
                structlog.get_logger().info("deleted sessions past their retention", sessions=deleted)
