"""What the store has lost, for the status. Gateways tell each other through the store, if it lets them."""

import asyncio
import contextlib
import random
import secrets
from collections.abc import Sequence
from typing import NoReturn

import structlog

from enbanc.store import Damaged, Store, Unavailable
from enbanc.store.backup.stamps import LAST_CHECK
from enbanc.store.integrity.checking import losses, record, recorded, revise

_CHECK_EVERY_S = 3600.0
_RECHECK_S = 60.0
_LEAST_GAP_S = 5.0
_REPORT_S = 0.2
_REST = 9
"""A check rests this many times as long as it works."""
_MOST = 10


def problem(findings: Sequence[str]) -> str:
    more = ", and more" * (len(findings) > _MOST)
    return f"The store is damaged: {'; '.join(findings[:_MOST])}{more}. Run: enbanc store repair"


class DamageWatch:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._met: dict[str, None] = {}
        """What requests and chores have met, and the store's record may lack."""
        self._hurry = asyncio.Event()

    def note(self, error: Exception) -> None:
        if isinstance(error, Damaged) and str(error) not in self._met and len(self._met) <= _MOST:
            structlog.get_logger().error("the store is damaged", reason=str(error))
            self._met[str(error)] = None
            self._hurry.set()

    async def problems(self) -> list[str]:
        try:
            known = await recorded(self._store.database)
        except Damaged as error:
            known = [str(error)]
        findings = list(dict.fromkeys([*self._met, *known]))
        return [problem(findings)] if findings else []

    async def watch(self) -> NoReturn:
        """Checks the whole store, so that a loss is found while a copy still holds it."""
        wait_s, registry = _RECHECK_S, self._store.registry
        while True:
            seen = None
            with contextlib.suppress(Damaged):
                seen = await registry.get(LAST_CHECK)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(wait_s * random.uniform(0.5, 1)):
                    await self._hurry.wait()
            self._hurry.clear()
            wait_s = _RECHECK_S
            with contextlib.suppress(Unavailable):
                is_due = self._met or await self._takes_turn(seen)
                if not await (self._check() if is_due else self.problems()):
                    wait_s = _CHECK_EVERY_S
            await asyncio.sleep(_LEAST_GAP_S)

    async def _takes_turn(self, seen: bytes | None) -> bool:
        """Not if another gateway has begun a check since this one saw that mark. It needs no clock."""
        try:
            return await self._store.registry.replace(LAST_CHECK, seen, secrets.token_bytes(8))
        except Damaged:
            return True

    async def _check(self) -> list[str]:
        database = self._store.database
        earlier, met = await recorded(database), list(self._met)
        checking = asyncio.create_task(losses(database, rest=_REST))
        try:
            while not checking.done():  # A large store takes minutes to check.
                if self._met and not earlier:
                    await record(database, earlier := list(self._met))
                await asyncio.wait([checking], timeout=_REPORT_S)
        finally:
            checking.cancel()
            await asyncio.gather(checking, return_exceptions=True)
        findings = [str(loss.error()) for loss in checking.result()] or list(self._met)
        await revise(database, earlier, findings)
        self._met = {each: None for each in self._met if each not in met}
        return findings
