"""What masking remembers for one user, by scope: a matter, or a family of drafts that has none.

A scope's choices are one row, so they are whole or missing, and each session that refers to the scope is a
witness to that row and its revision. A scope goes with the last such session. What the choices mean is the
business of `gateway/masking/choices.py`: here they are only read, and changed in the write of a session.
"""

import hashlib
import secrets
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from enbanc.domain.request import RequestError
from enbanc.domain.spelling import label_key
from enbanc.store.backup.stamps import LINEAGE
from enbanc.store.checksums import checked, unsound
from enbanc.store.database import Batch, Database, Statement, same
from enbanc.store.errors import Damaged

NEW = -1
"""As `hidden_at`: the version that the write of this Hide will make."""
_MOST_DETECTED = 100_000
"""Names and short forms in one read."""
_MOST_BYTES = 8 << 20
_ERA_BITS, _COUNT_BITS = 20, 32
"""A version's two parts. Together they fit JavaScript's numbers."""

_COUNT = f"""(SELECT coalesce(max(version), 0) FROM (
    SELECT version FROM choice_versions WHERE {same("user_id", "$1")}
    UNION ALL SELECT version FROM inventory WHERE {same("id", "$1")} AND kind = 'choice_versions'
    UNION ALL SELECT max(revision) FROM scopes WHERE {same("user_id", "$1")}) AS known)"""
"""It outlasts the loss of any one of those rows."""
_LINEAGE = f"""coalesce(
    (SELECT {checked("documents", "content")} FROM documents WHERE {same("name", repr(LINEAGE))} LIMIT 1),
    (SELECT {checked("inventory", "content")} FROM inventory
     WHERE {same("id", repr(LINEAGE))} AND kind = 'documents' LIMIT 1))"""
_WITNESSED = "(SELECT max(revision) FROM session_scopes AS w WHERE w.user_id = $1 AND w.scope = batch.id)"
_IN_MATTER = "SELECT 1 FROM sessions AS m WHERE m.user_id = $1 AND m.matter_key = batch.id AND m.matter <> ''"
_JOINED = f"{{batch}} LEFT JOIN scopes AS s ON {same('s.user_id', '$1')} AND {same('s.scope', 'batch.id')}"


class Choice(msgspec.Struct, frozen=True, array_like=True):
    """What a scope holds on one term."""

    spellings: tuple[str, ...]
    hidden_at: int = 0
    """The version that her latest Hide made, or 0 if the term is released."""
    ended: dict[str, int] = {}
    """The Hides of other scopes that she has taken back here, each as its `hidden_at`.

    Each 0 is for a line of drafts from elsewhere, which masked the term until she released it here.
    """


class Scope(NamedTuple):
    revision: int = 0
    """The version that its latest change made."""
    choices: tuple[Choice, ...] = ()
    detected: Mapping[str, str] = {}
    """Each term's kind."""


class Remembered(NamedTuple):
    era: int
    """It changes with each restore or move, after which counts may be given again."""
    counted: int
    """How many changes she has made. `scopes` has them all, and no later one."""
    scopes: dict[str, Scope]
    """Those that exist."""

    @property
    def version(self) -> int:
        return self.era << _COUNT_BITS | self.counted

    def counted_in(self, version: int) -> int:
        """How many of her changes that version had."""
        era, counted = divmod(version, 1 << _COUNT_BITS)
        return counted if era == self.era else 0


class Change(NamedTuple):
    """What a new session refers to, and what it does to the first of those scopes."""

    revisions: Mapping[str, int | None]
    """Of its scopes, nearest first. It is written only if they are still these. None stands for any."""
    choices: Sequence[Choice] | None = None
    """All that the first has afterwards. None leaves them as they are."""
    detected: Mapping[str, str] = {}
    guard: Statement | None = None
    """For what else it was masked by."""
    sources: Sequence[str] = ()
    """The sessions whose words it has."""


_decode = msgspec.msgpack.Decoder(tuple[Choice, ...]).decode


def matter_key(label: str) -> str:
    """Its scope. Labels that differ only in case or spacing name one matter."""
    return "\t" + digest(label_key(label))


def new_family() -> str:
    return secrets.token_hex(12)


def is_matter(scope: str) -> bool:
    return scope.startswith("\t")


def lock_of(user: str) -> str:
    """Held by whatever makes or deletes one of her sessions that has a scope."""
    return f"matters of {user}"


def choices_in(content: bytes, revision: int) -> tuple[Choice, ...]:
    found = _decode(content) if content else ()
    return tuple(replace(each, hidden_at=revision) if each.hidden_at == NEW else each for each in found)


class Scopes:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def of(self, sessions: Collection[str]) -> dict[str, list[str]]:
        """The scopes of each that exists, nearest first."""
        sql = f"""SELECT s.id, {checked("sessions", "scopes", "s")}
                  FROM {{batch}} CROSS JOIN sessions AS s WHERE {same("s.id", "batch.id")}"""
        rows = await self._database.read(sql, batch=_ids(sessions)) if sessions else ()
        return {session: scopes.split(",") if scopes else [] for session, scopes in rows}

    async def read(self, user: str, scopes: Iterable[str], detected_in: Collection[str] = ()) -> Remembered:
        """One moment of them. Raises `Damaged` if a row is missing or old."""
        all_names = f"(SELECT sum(s.names) FROM {_JOINED} WHERE batch.detected)"
        rows = await self._database.read(
            f"""SELECT 0, batch.id, CASE WHEN NOT {unsound("scopes", alias="s")} THEN s.revision END,
                       s.names, {_WITNESSED}, '', '',
                       CASE WHEN sum(length(s.choices)) OVER () <= {_MOST_BYTES} THEN s.choices END
                FROM {_JOINED}
                WHERE s.scope IS NOT NULL OR {_WITNESSED} IS NOT NULL OR EXISTS ({_IN_MATTER})
                UNION ALL SELECT 1, '', {_COUNT}, 0, 0, '', '',
                                 {_LINEAGE}
                UNION ALL SELECT 2, batch.id, 0, 0, 0, {checked("terms", "term")}, kind, NULL
                FROM {{batch}} CROSS JOIN terms
                WHERE batch.detected AND {same("terms.user_id", "$1")}
                AND {same("terms.matter", "batch.id")} AND {all_names} <= {_MOST_DETECTED}""",
            user,
            batch=Batch("id TEXT, detected BOOLEAN", [(each, each in detected_in) for each in scopes]),
        )
        detected: dict[str, dict[str, str]] = {}
        for scope, term, kind in sorted((row[1], row[5], row[6]) for row in rows if row[0] == 2):
            detected.setdefault(scope, {})[term] = kind
        found, listed = {}, sum(row[3] or 0 for row in rows if row[0] == 0 and row[1] in detected_in)
        for _, scope, revision, names, witnessed, _, _, content in (row for row in rows if row[0] == 0):
            if revision is None or revision < (witnessed or 0):
                raise Damaged(f"choices of user {user} are missing")
            if content is None or listed > _MOST_DETECTED:
                raise RequestError("the sessions that this one continues have too many terms", "mask")
            if scope in detected_in and len(detected.get(scope, ())) < names:
                raise Damaged(f"names that a matter of user {user} remembers are missing")
            found[scope] = Scope(revision, choices_in(content, revision), detected.get(scope, {}))
        [(counted, lineage)] = [(row[2], row[7]) for row in rows if row[0] == 1]
        return Remembered(1 + int(digest(lineage), 16) % (2**_ERA_BITS - 1) if lineage else 0, counted, found)

    async def erase_orphans(self) -> None:
        """Erases what belongs to no session, as a restore can leave it."""
        for sql in (
            f"session_scopes WHERE {_no_session('session_id')}",
            f"inventory WHERE kind = 'refers to ' || name AND {_no_session('inventory.id')}",
            f"scopes WHERE {unused('scopes.user_id', 'scopes.scope')}",
            """inventory WHERE kind || '' = 'scopes'
               AND id NOT IN (SELECT user_id || ' ' || scope FROM scopes)
               AND id NOT IN (SELECT DISTINCT user_id || ' ' || scope FROM session_scopes)""",
            f"terms WHERE {unused('terms.user_id', 'terms.matter')}",
        ):
            await self._database.write(f"DELETE FROM {sql}")


def _no_session(name: str) -> str:
    """SQL. One that is lost but still listed may come back, and so keeps its Hides."""
    return f"""NOT EXISTS (SELECT 1 FROM sessions AS s WHERE s.id = {name})
               AND NOT EXISTS (SELECT 1 FROM inventory AS i WHERE i.id = {name} AND i.kind = 'sessions')"""


def unused(user: str, scope: str) -> str:
    """SQL for whether no session refers to the scope."""
    return f"""NOT EXISTS (SELECT 1 FROM session_scopes AS w WHERE w.user_id = {user} AND w.scope = {scope})
               AND NOT EXISTS (SELECT 1 FROM sessions AS m
                               WHERE m.user_id = {user} AND m.matter_key = {scope} AND m.matter <> '')"""


def referring(session: str, user: str, scopes: Sequence[str], change: Change | None) -> list[Statement]:
    """They follow the statement that inserts the session. A scope that was lost is not made anew."""
    if not scopes:
        return []
    begin = f"""INSERT INTO scopes (user_id, scope, revision, names, choices)
                SELECT $1, id, 0, 0, {{no_bytes}} FROM {{batch}}
                WHERE {_WITNESSED} IS NULL AND NOT EXISTS ({_IN_MATTER} AND m.id <> $2)
                ON CONFLICT DO NOTHING"""
    witness = f"""INSERT INTO session_scopes SELECT $2, batch.id, $1, coalesce(s.revision, 0)
                  FROM {_JOINED} WHERE TRUE ON CONFLICT DO NOTHING"""
    return [
        Statement(begin, (user, session), _ids(scopes)),
        *(_changing(user, scopes[0], change) if change else ()),
        Statement(witness, (user, session), _ids(scopes)),
    ]


def _changing(user: str, scope: str, change: Change) -> list[Statement]:
    unchanged = f"""SELECT 1 WHERE NOT EXISTS
                    (SELECT 1 FROM {_JOINED} WHERE s.scope IS NULL OR s.revision <> batch.revision)"""
    known = [each for each in change.revisions.items() if each[1] is not None]
    statements = [Statement(unchanged, (user,), Batch("id TEXT, revision BIGINT", known), True)] * bool(known)
    statements += [change.guard] if change.guard else []
    own = f"{same('user_id', '$1')} AND {same('scope', '$2')}"
    if change.choices is not None:
        save = f"UPDATE scopes SET revision = {_COUNT} + 1, choices = $3 WHERE {own}"
        count = f"""INSERT INTO choice_versions (user_id, version) VALUES ($1, {_COUNT})
                    ON CONFLICT (user_id)
                    DO UPDATE SET version = excluded.version WHERE choice_versions.user_id = $1"""
        content = msgspec.msgpack.encode(change.choices)
        statements += [Statement(save, (user, scope, content)), Statement(count, (user,))]
    if change.detected:
        held = f"(SELECT count(*) FROM terms WHERE {same('user_id', '$1')} AND {same('matter', '$2')})"
        add = """INSERT INTO terms (user_id, matter, id, term, kind)
                 SELECT $1, $2, id, term, kind FROM {batch} WHERE TRUE ON CONFLICT DO NOTHING"""
        # PostgreSQL's text cannot hold NUL, and no match depends on one.
        kinds = {term.replace("\0", ""): kind for term, kind in change.detected.items()}
        rows = [(digest(term), term, kind) for term, kind in kinds.items()]
        statements += [
            Statement(add, (user, scope), Batch("id TEXT, term TEXT, kind TEXT", rows)),
            Statement(f"UPDATE scopes SET names = {held} WHERE {own} AND names < {held}", (user, scope)),
        ]
    return statements


def _ids(rows: Iterable[str]) -> Batch:
    return Batch("id TEXT", [(row,) for row in rows])


def digest(value: object) -> str:
    """Short enough for PostgreSQL's index, which a term or a folded label may not be."""
    return hashlib.sha256(msgspec.msgpack.encode(value)).hexdigest()[:32]
