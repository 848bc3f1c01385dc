"""Whether a backup holds something that another state of its installation has lost."""

import contextlib
import time
from collections.abc import Sequence
from typing import NamedTuple

from cryptography import x509

from enbanc.store.copying import CUT_SHORT, lost_endings
from enbanc.store.database import Batch, Reader
from enbanc.store.layout import layout
from enbanc.store.migrations import MIGRATIONS
from enbanc.store.stamps import document
from enbanc.wire.certificates import revoked_grants
from enbanc.wire.credentials import AUTHORITY_DOCUMENT, REVOCATIONS_DOCUMENT

_AT_ONCE = 2000


class Kind(NamedTuple):
    """Rows that a store never drops, though a session may give way to its tombstone."""

    name: str
    table: str
    where: str = "TRUE"


ENDINGS = Kind("a cancellation or failure", "sessions", "finish_reason IN ('cancelled', 'failed')")
_INHERITED = ENDINGS._replace(where=f"finish_reason IN {CUT_SHORT}")
SESSIONS = Kind("a session", "sessions")
PRECEDENTS = Kind("a precedent", "precedents")
"""A store does drop these, so they tell only where it may never have had them."""
_ALWAYS = (
    Kind("a user", "users"),
    Kind("a revocation", "keys", "revoked_at IS NOT NULL"),
    Kind("a key", "keys"),
    Kind("a deletion", "tombstones"),
    Kind("a roster", "rosters"),
    Kind("a retirement", "rosters", "retired_at IS NOT NULL"),
)


async def lost(later: Reader, backup: Reader, *also: Kind) -> str | None:
    """Names something that only the backup holds, if anything. Each may have any version of the schema."""
    tables = layout(MIGRATIONS[: len(await backup.read("SELECT version FROM migrations"))])
    remembered = set(await lost_endings(later))
    for kind in (each for each in (*_ALWAYS, *also) if each.table in tables):
        select = f"SELECT id FROM {kind.table} WHERE {kind.where}"
        if "expires_at" in tables[kind.table].columns:  # A store drops the sign-ins that have expired.
            select += f" AND (expires_at IS NULL OR expires_at > {time.time()})"
        after = ""
        while rows := await backup.read(f"{select} AND id > $1 ORDER BY id LIMIT {_AT_ONCE}", after):
            ids = [name for (name,) in rows if not (kind is ENDINGS and name in remembered)]
            if not await _has_all(later, kind, ids):
                return kind.name
            after = rows[-1][0]
    inherited = set(await lost_endings(backup)) - remembered
    if ENDINGS in also and not await _has_all(later, _INHERITED, list(inherited)):
        return ENDINGS.name
    authority = await document(later, AUTHORITY_DOCUMENT) or await document(backup, AUTHORITY_DOCUMENT)
    if await _revoked(backup, authority) - await _revoked(later, authority):
        return "a certificate's revocation"
    return None


async def _revoked(database: Reader, authority: bytes | None) -> set[int]:
    """A replaced authority's list counts for nothing, though it stays until the new one publishes its own."""
    if listing := await document(database, REVOCATIONS_DOCUMENT):
        if authority is None:  # No coordinator before 0.3.0 noted it.
            return {entry.serial_number for entry in x509.load_pem_x509_crl(listing)}
        with contextlib.suppress(ValueError):
            return revoked_grants(listing, x509.load_pem_x509_certificate(authority))
    return set()


async def _has_all(database: Reader, kind: Kind, ids: Sequence[str]) -> bool:
    chosen = "id IN (SELECT id FROM {batch})"
    sql = f"SELECT id FROM {kind.table} WHERE {chosen} AND {kind.where}"
    if kind.table == "sessions":
        sql += f" UNION SELECT id FROM tombstones WHERE {chosen}"
    return len(await database.read(sql, batch=Batch("id TEXT", [(name,) for name in ids]))) == len(ids)
