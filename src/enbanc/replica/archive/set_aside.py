"""Removes the database that a node set aside, since deletions do not reach its text.

No timer alone does that. The archive must have begun after it, and backups are taken only of a whole store.
"""

import asyncio
import contextlib
import shutil
import time
from collections.abc import Callable, Iterable
from typing import NoReturn

import structlog

from enbanc.replica.health.status import IN_SERVICE, Peers, Status
from enbanc.replica.postgres.disk import Disk

_EVERY_S = 2.0


async def keep_expiring(disk: Disk, own: Callable[[], Status], peers: Peers) -> NoReturn:
    while True:
        await asyncio.sleep(_EVERY_S)
        with contextlib.suppress(OSError):
            if has_expired(disk, own(), peers.current().values()):
                structlog.get_logger().info("removing the database that was set aside")
                await asyncio.to_thread(shutil.rmtree, disk.set_aside.rename(disk.run / "expired"))


def has_expired(disk: Disk, own: Status, others: Iterable[Status]) -> bool:
    if not (own.archive and own.role in IN_SERVICE and disk.set_aside.exists()) or disk.surpasses.exists():
        return False
    primarys = [each.archive for each in (own, *others) if each.archive and each.role == "primary"]
    whole = any(not (each.missing or each.repairing or each.unsearched) for each in primarys)
    return whole and disk.set_aside.stat().st_mtime < min(
        own.archive.since, time.time() - own.archive.days * 86400
    )
