"""Ends the long requests of a key that is revoked meanwhile, through whichever gateway."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from typing import NoReturn

from enbanc.gateway.http.replies import ApiError, invalid_key
from enbanc.store import Store, Unavailable
from enbanc.store.integrity.inventory import apart
from enbanc.store.tables.accounts import Accounts

_POLL_S = 0.5


async def refusal_of_key(accounts: Accounts) -> ApiError:
    """A 401 makes a client drop its key, which an empty store is no reason for."""
    if await accounts.has_users():
        return invalid_key()
    message = (
        "the store has no users: the operator must make the first, or restore it, or correct its address"
    )
    return ApiError(503, "store_empty", message, retry_after=30)


class KeyWatch:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._open: dict[asyncio.Timeout, str] = {}
        """The means to interrupt each request, and the id of its key."""

    @contextlib.asynccontextmanager
    async def while_valid(self, key_id: str) -> AsyncIterator[None]:
        """Interrupt the block with a 401 once the key no longer opens anything."""
        interruption = asyncio.timeout(None)
        try:
            async with interruption:
                self._open[interruption] = key_id
                yield
        except TimeoutError:
            if interruption.expired():
                raise invalid_key() from None
            raise
        finally:
            self._open.pop(interruption, None)

    async def poll(self) -> NoReturn:
        """One query covers all keys. While the store is away, the requests go on."""
        while True:
            await asyncio.sleep(_POLL_S)
            if not (asked := set(self._open.values())):
                continue
            with contextlib.suppress(Unavailable):
                valid, damaged = await apart(self._store.accounts.holders, list(asked))
                revoked = asked.difference(*valid, damaged)
                for interruption in [each for each, key_id in self._open.items() if key_id in revoked]:
                    del self._open[interruption]
                    interruption.reschedule(0)
