"""Whose Hides a restore may have lost, and which it must erase again."""

import contextlib

from enbanc.store.database import Database, Reader
from enbanc.store.errors import Damaged
from enbanc.store.integrity import lost_scopes
from enbanc.store.tables import names
from enbanc.store.tables.scopes import Scopes, erasures
from enbanc.store.tables.unstarted import failing

_WAITED = "it had not started when the store was backed up, and its masking may be outdated; send it again"


async def anybody(restored: Reader) -> set[str]:
    sql = "SELECT id FROM users WHERE NOT admin UNION SELECT user_id FROM choice_versions"
    return {user for (user,) in await restored.read(sql)}


async def withdraw_waiting(restored: Database) -> int:
    """A later Hide, rule or revocation would have failed those that have no token, and none is known."""
    waiting = [name for (name,) in await restored.read("SELECT id FROM live WHERE count = 0")]
    await restored.transact(failing(waiting, _WAITED))
    return len(waiting)


async def with_losses(restored: Reader, later: Reader) -> set[str]:
    """A restore takes every scope from the old store, but for those that it has lost."""
    try:
        return {loss.id.partition(" ")[0] async for some in lost_scopes.losses(later) for loss in some}
    except Damaged:
        return await anybody(restored)


async def repeat_erasures(backup: Reader, restored: Database) -> None:
    """A record of removals has only the notes of them. A lost scope stays lost."""
    for erasure in await erasures(restored) - await erasures(backup):
        with contextlib.suppress(Damaged):
            await Scopes(restored).erase(*erasure)


async def forget_unused_names(restored: Database) -> None:
    for user, scope, *_ in await names.unused(restored):
        await names.forget(restored, user, [scope])
