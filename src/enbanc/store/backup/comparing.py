"""Whether a backup holds something that another state of its installation has lost."""

import contextlib
import time
from collections.abc import Sequence
from typing import NamedTuple

from cryptography import x509

from enbanc.store.backup.copying import CUT_SHORT, lost_endings
from enbanc.store.backup.stamps import LAST_CHECK, OWN, document, table_names
from enbanc.store.database import Batch, Reader
from enbanc.store.layout import layout
from enbanc.store.migrations import MIGRATIONS
from enbanc.store.migrations.scopes import matters_of
from enbanc.store.schema import VERSION
from enbanc.store.tables.registry import CHANGE
from enbanc.store.tables.scopes import choices_in, erasures, matter_key
from enbanc.wire.identity.certificates import revoked_grants
from enbanc.wire.identity.credentials import AUTHORITY_DOCUMENT, REVOCATIONS_DOCUMENT

_AT_ONCE = 2000
_ADOPTED = "SELECT id, adopted FROM rosters"
"""A return to an earlier roster adds no row. It only raises this number, which never falls."""


class Kind(NamedTuple):
    """Rows that a store never drops, though a session may give way to its tombstone."""

    name: str
    table: str
    where: str = "TRUE"
    key: str = "id"


ENDINGS = Kind("a cancellation or failure", "sessions", "finish_reason IN ('cancelled', 'failed')")
_INHERITED = ENDINGS._replace(where=f"finish_reason IN {CUT_SHORT}")
SESSIONS = Kind("a session", "sessions")
SETTINGS = Kind(
    "a setting", "documents", f"name NOT LIKE 'standing/%' AND name NOT IN {(*OWN, LAST_CHECK)}", "name"
)
PRECEDENTS = Kind("a precedent", "precedents")
"""A store does drop these, so they tell only where it may never have had them."""
_ALWAYS = (
    Kind("a user", "users"),
    Kind("a revocation", "keys", "revoked_at IS NOT NULL"),
    Kind("a key", "keys"),
    Kind("a deletion", "tombstones"),
    Kind("a roster", "rosters"),
    Kind("a retirement", "rosters", "retired_at IS NOT NULL"),
    Kind("a change to a setting or precedent", "documents", f"name LIKE '{CHANGE}%'", "name"),
)


async def lost(later: Reader, backup: Reader, *also: Kind) -> str | None:
    """Names something that only the backup holds, if anything. Each may have any version of the schema."""
    tables = layout(MIGRATIONS[: (await backup.read(VERSION))[0][0]])
    remembered = set(await lost_endings(later))
    for kind in (each for each in (*_ALWAYS, *also) if each.table in tables):
        select = f"SELECT {kind.key} FROM {kind.table} WHERE {kind.where}"
        if "expires_at" in tables[kind.table].columns:  # A store drops the sign-ins that have expired.
            select += f" AND (expires_at IS NULL OR expires_at > {time.time()})"
        select += f" AND {kind.key} > $1 ORDER BY {kind.key} LIMIT {_AT_ONCE}"
        after = ""
        while rows := await backup.read(select, after):
            ids = [name for (name,) in rows if not (kind is ENDINGS and name in remembered)]
            if kind.table == "tombstones":
                ids = await _never_lifted(later, backup, ids)
            if not await _has_all(later, kind, ids):
                return kind.name
            after = rows[-1][0]
    adopted = {row[0]: row[1] for row in await later.read(_ADOPTED)}
    if any(turn > adopted.get(roster, turn) for roster, turn in await backup.read(_ADOPTED)):
        return "a change of roster"
    inherited = set(await lost_endings(backup)) - remembered
    if ENDINGS in also and not await _has_all(later, _INHERITED, list(inherited)):
        return ENDINGS.name
    authority = await document(later, AUTHORITY_DOCUMENT) or await document(backup, AUTHORITY_DOCUMENT)
    if await _revoked(backup, authority) - await _revoked(later, authority):
        return "a certificate's revocation"
    return None


async def lost_term(restored: Reader, backup: Reader) -> str | None:
    """For a store that was restored from an earlier state, and so may never have had the backup's terms.

    Any other has them if it has the backup's sessions and deletions. It need not have those of a matter that
    it has erased, nor the names and releases of one that has no draft left. Before schema 9, Hides went too.
    """
    if "terms" not in (tables := await table_names(backup)):
        return None
    is_lasting = "scopes" in tables and "session_scopes" not in tables
    erased = {each[:2] for each in await erasures(restored) - await erasures(backup)}
    for (user,) in await backup.read(
        f"SELECT DISTINCT user_id FROM {'scopes' if is_lasting else 'sessions'}"
    ):
        kept = await _terms(restored, user)
        for scope, own in (await _terms(backup, user)).items():
            held = kept.get(scope, set() if is_lasting else own)
            wanted = {"hidden", *(kind for _, kind in held)}
            if (user, scope) not in erased and any(kind in wanted for _, kind in own - held):
                return "a term"
    return None


async def lost_text(later: Reader, backup: Reader) -> str | None:
    """A restore ends a session that was cut short with the tokens that it has, and none writes the rest."""
    ended = f"""SELECT id, count FROM sessions WHERE finish_reason IN {CUT_SHORT} AND id > $1
                ORDER BY id LIMIT {_AT_ONCE}"""
    longer = """SELECT 1 FROM {batch} CROSS JOIN sessions AS s LEFT JOIN live ON live.id = s.id
                WHERE s.id = batch.id AND coalesce(live.count, s.count) > batch.count LIMIT 1"""
    after = ""
    while rows := await later.read(ended, after):
        if await backup.read(longer, batch=Batch("id TEXT, count INTEGER", rows)):
            return "the end of a cancelled or failed session's text"
        after = rows[-1][0]
    return None


async def _terms(database: Reader, user: str) -> dict[str, set[tuple[str, str]]]:
    """Those of each scope, with what became of them."""
    if "scopes" in await table_names(database):
        rows = await database.read("SELECT scope, choices, revision FROM scopes WHERE user_id = $1", user)
        chosen = {scope: list(choices_in(content, revision)) for scope, content, revision in rows}
        detected = await database.read("SELECT matter, term FROM terms WHERE user_id = $1", user)
    else:
        matters = await matters_of(database, user)
        labels = await database.read("SELECT DISTINCT matter FROM sessions WHERE user_id = $1", user)
        chosen = {key: matters[key].in_force() for key in (matter_key(label) for (label,) in labels)}
        detected = [(key, term) for key in chosen for term in matters[key].detected]
    found = {
        scope: {(term, "hidden" if each.hidden_at else "released") for each in own for term in each.spellings}
        for scope, own in chosen.items()
    }
    for scope, term in detected:
        found.setdefault(scope, set()).add((term, "detected"))
    return found


async def _revoked(database: Reader, authority: bytes | None) -> set[int]:
    """A replaced authority's list counts for nothing, though it stays until the new one publishes its own."""
    if listing := await document(database, REVOCATIONS_DOCUMENT):
        if authority is None:  # No coordinator before 0.3.0 noted it.
            return {entry.serial_number for entry in x509.load_pem_x509_crl(listing)}
        with contextlib.suppress(ValueError):
            return revoked_grants(listing, x509.load_pem_x509_certificate(authority))
    return set()


async def _never_lifted(later: Reader, backup: Reader, tombstones: list[str]) -> list[str]:
    if "undeletions" not in await table_names(later):
        return tombstones
    sql = "SELECT id, deleted_at FROM {} WHERE id IN (SELECT id FROM {{batch}})"
    batch = Batch("id TEXT", [(name,) for name in tombstones])
    lifted = {tuple(row) for row in await later.read(sql.format("undeletions"), batch=batch)}
    held = await backup.read(sql.format("tombstones"), batch=batch) if lifted else ()
    return list({*tombstones} - {row[0] for row in held if tuple(row) in lifted})


async def _has_all(database: Reader, kind: Kind, ids: Sequence[str]) -> bool:
    chosen = f"{kind.key} IN (SELECT id FROM {{batch}})"
    sql = f"SELECT {kind.key} FROM {kind.table} WHERE {chosen} AND {kind.where}"
    if kind.table == "sessions":
        sql += f" UNION SELECT id FROM tombstones WHERE {chosen}"
    elif kind.where == "TRUE" and "inventory" in await table_names(database):  # It is lost, not unknown.
        sql += f" UNION SELECT id FROM inventory WHERE {chosen} AND kind = '{kind.table}'"
    return len(await database.read(sql, batch=Batch("id TEXT", [(name,) for name in ids]))) == len(ids)
