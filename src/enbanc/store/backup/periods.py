"""The retention period's document, and which of two states' periods a restore keeps."""

import math

import msgspec

from enbanc.store.backup.stamps import document
from enbanc.store.database import Database, Reader
from enbanc.store.tables.registry import Registry

DOCUMENT = "retention"


class Period(msgspec.Struct, forbid_unknown_fields=True):
    days: int | None = None
    changes: tuple[str, ...] = ()
    """The ids of the latest. Releases before 0.3.0 left none."""


def decode(content: bytes | None) -> Period:
    return msgspec.json.decode(content or b"{}", type=Period)


async def keep_longer(backup: Reader, later: Reader, target: Database) -> bool:
    """For a `later` state that may never have had the backup's period. Whether it is in doubt.

    A change with an id leaves a mark, by which the restore has ordered the two already.
    """
    theirs, ours = await document(later, DOCUMENT), await document(backup, DOCUMENT)
    if ours is None or decode(theirs).changes or decode(theirs).days == decode(ours).days:
        return False
    longer = max(ours, theirs or ours, key=lambda each: decode(each).days or math.inf)
    await Registry(target).put(DOCUMENT, longer)
    return theirs is not None  # It is never deleted, so a state that lacks it is the older.
