"""How long ended sessions are kept. The period is in the store, so every gateway gives the same notice."""

import asyncio
import contextlib
from typing import Annotated, NoReturn

import msgspec
import structlog

from enbanc.store import Store, Unavailable
from enbanc.store.backup.periods import DOCUMENT, Period, decode
from enbanc.store.tables import names
from enbanc.wire.reuse import IDLE_S

PREFILL_MINUTES = 2 * int(IDLE_S) // 60
"""No later session can have a tag of an older prefill's. No list shows one, so nobody else would erase it."""
_CHANGES_KEPT = 100
_MINUTE_S = 60.0
_RETRY_S = 1.0
_BETWEEN_BATCHES_S = 0.1
"""Leaves the store's writer to the sessions that are running."""
_DAY_MINUTES = 24 * 60


class Retention(msgspec.Struct, forbid_unknown_fields=True):
    """Ended sessions are deleted this many days after they began. Null keeps them for ever."""

    days: Annotated[int, msgspec.Meta(ge=1, le=36_500)] | None = None


async def load(store: Store) -> Retention:
    return Retention(decode(await store.registry.get(DOCUMENT)).days)


async def save(store: Store, retention: Retention, change: str) -> None:
    """The change with this id is made once. A write that is repeated, or lands late, spares a later one."""
    while change not in (stored := decode(old := await store.registry.get(DOCUMENT))).changes:
        new = Period(retention.days, (*stored.changes, change)[-_CHANGES_KEPT:])
        await store.registry.replace(DOCUMENT, old, msgspec.json.encode(new))
    await store.registry.note_change()


async def expire(store: Store) -> int:
    """Delete what is due. The period is read again for each batch, so that a mistake can be stopped."""
    total, now = 0, await store.uptime.minutes()
    while await store.sessions.delete_prefills_older(now - PREFILL_MINUTES):  # noqa: ASYNC110
        await asyncio.sleep(_BETWEEN_BATCHES_S)
    while (days := (await load(store)).days) and (
        deleted := await store.sessions.delete_older(now - days * _DAY_MINUTES)
    ):
        total += deleted
        await asyncio.sleep(_BETWEEN_BATCHES_S)
    while days := (await load(store)).days:
        if not await store.erasures.erase_older(now - days * _DAY_MINUTES):
            break
        await asyncio.sleep(_BETWEEN_BATCHES_S)
    return total


async def forget_names(store: Store) -> NoReturn:
    """Of the matters whose last sessions expired. A draft may yet follow a prefill, so it looks twice."""
    before = set[tuple[str, str, int, int]]()
    while True:
        await asyncio.sleep(PREFILL_MINUTES * _MINUTE_S)
        with contextlib.suppress(Unavailable):
            now = await names.unused(store.database)
            for user, scope, *_ in now & before:
                await names.forget(store.database, user, [scope])
            before = now


async def count_minutes(store: Store) -> NoReturn:
    """Age the sessions by the monotonic clock, which setting the date does not move."""
    while True:
        try:
            minutes = await store.uptime.minutes()
            await asyncio.sleep(_MINUTE_S)
            await store.uptime.advance(minutes + 1)
        except Unavailable:
            await asyncio.sleep(_RETRY_S)


async def enforce(store: Store) -> NoReturn:
    while True:
        await asyncio.sleep(_MINUTE_S)
        with contextlib.suppress(Unavailable):
            if deleted := await expire(store):
                structlog.get_logger().info("deleted sessions past their retention", sessions=deleted)
