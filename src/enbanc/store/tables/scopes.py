"""What masking remembers for one user, by scope: one of her matters, or "no matter".

A scope's choices are one row, so they are whole or missing. That row is never removed, and no deletion takes
a Hide from it. Its entry in the inventory, and each session that was masked by it, are witnesses to it.
What the choices mean is the business of `gateway/masking/choices.py`: here they are only read and written.
"""

import hashlib
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from enbanc.domain.request import RequestError
from enbanc.domain.spelling import label_key, term_key
from enbanc.store.backup.stamps import LINEAGE
from enbanc.store.checksums import checked, unsound
from enbanc.store.database import Batch, Database, Reader, Statement, same
from enbanc.store.errors import Damaged

NO_MATTER = "none"
"""The scope of the requests that name no matter."""
NEW = -1
"""As `hidden_at`: the version that the write of this Hide will make."""
ELSEWHERE = "scopes <> '' AND scopes <> coalesce(matter_key, '')"
"""SQL for a session that lists a scope other than its matter's. An index has just these."""
_ERASED = "choices erased/"
"""Starts the name of a document, by which a restore repeats an erasure."""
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
_LISTED = f"""(SELECT max(number) FROM inventory AS i
               WHERE {same("i.id", "$1 || ' ' || batch.id")} AND i.kind = 'scopes')"""
_JOINED = f"{{batch}} LEFT JOIN scopes AS s ON {same('s.user_id', '$1')} AND {same('s.scope', 'batch.id')}"


class Choice(msgspec.Struct, frozen=True, array_like=True):
    """What a scope holds on one term."""

    spellings: tuple[str, ...]
    hidden_at: int = 0
    """The version that her latest Hide made, or 0 if the term is released."""
    ended: dict[str, int] = {}
    """The Hides of other scopes that this release overrules, each as its `hidden_at`."""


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
    """The scopes that a request was masked by, and what it does to the first of them."""

    revisions: Mapping[str, int | None]
    """It is written only if they are still these. None stands for any."""
    choices: Sequence[Choice] | None = None
    """All that the first has afterwards. None leaves them as they are."""
    detected: Mapping[str, str] = {}

    @property
    def scopes(self) -> list[str]:
        """Those that its session lists. The usual request lists none, and so takes no lock of its user's."""
        names = list(self.revisions)
        return [] if names == [NO_MATTER] and self.choices is None else names


_decode = msgspec.msgpack.Decoder(tuple[Choice, ...]).decode


def matter_key(label: str) -> str:
    """Labels that differ only in case or spacing name one matter."""
    return "\t" + digest(label_key(label))


def scope_of(label: str) -> str:
    return matter_key(label) if label.strip() else NO_MATTER


def is_matter(scope: str) -> bool:
    return scope.startswith("\t")


def scopes_in(listed: str) -> list[str]:
    """From a session's row. One from before schema 9 also names scopes that are now part of "no matter"."""
    return [each for each in listed.split(",") if is_matter(each) or each == NO_MATTER]


def lock_of(user: str) -> str:
    """Held by whatever changes one of her scopes, or makes or deletes a session that lists one."""
    return f"matters of {user}"


def choices_in(content: bytes, revision: int) -> tuple[Choice, ...]:
    found = _decode(content) if content else ()
    return tuple(replace(each, hidden_at=revision) if each.hidden_at == NEW else each for each in found)


def by_key(choices: Iterable[Choice]) -> dict[str, Choice]:
    """Where several are on one term, as when more spellings have come to count as one, Hide wins."""
    groups: dict[str, list[Choice]] = {}
    for choice in choices:
        if key := term_key(choice.spellings[0]):
            groups.setdefault(key, []).append(choice)
    found = {}
    for key, group in groups.items():
        latest = max(group, key=lambda each: each.hidden_at)
        alike = (each for each in group if bool(each.hidden_at) == bool(latest.hidden_at))
        spellings = dict.fromkeys(term for each in alike for term in each.spellings)
        found[key] = Choice(tuple(spellings), latest.hidden_at, latest.ended)
    return found


def sessions_of(user: str, scope: str) -> str:
    """SQL for the ids of the sessions that list a scope."""
    hers = f"SELECT m.id FROM sessions AS m WHERE m.user_id = {user}"
    return f"""{hers} AND m.matter_key = {scope} AND m.matter <> ''
               UNION ALL {hers} AND {ELSEWHERE} AND {{position}}(m.scopes, {scope}) > 0"""


class Scopes:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def of(self, sessions: Collection[str]) -> dict[str, list[str]]:
        """The scopes of each that exists."""
        sql = f"""SELECT s.id, {checked("sessions", "scopes", "s")}
                  FROM {{batch}} CROSS JOIN sessions AS s WHERE {same("s.id", "batch.id")}"""
        rows = await self._database.read(sql, batch=_ids(sessions)) if sessions else ()
        return {session: scopes_in(listed) for session, listed in rows}

    async def with_choices(self, user: str) -> list[str]:
        """Her scopes that ever had one."""
        sql = f"SELECT scope FROM scopes WHERE {same('user_id', '$1')} AND revision > 0"
        return [scope for (scope,) in await self._database.read(sql, user)]

    async def read(self, user: str, scopes: Iterable[str], detected_in: Collection[str] = ()) -> Remembered:
        """One moment of them. Raises `Damaged` if a row is missing or old."""
        all_names = f"(SELECT sum(s.names) FROM {_JOINED} WHERE batch.detected)"
        rows = await self._database.read(
            f"""SELECT 0, batch.id, CASE WHEN NOT {unsound("scopes", alias="s")} THEN s.revision END,
                       s.names, {_LISTED}, '', '',
                       CASE WHEN sum(length(s.choices)) OVER () <= {_MOST_BYTES} THEN s.choices END
                FROM {_JOINED}
                WHERE s.scope IS NOT NULL OR {_LISTED} IS NOT NULL
                OR ({sessions_of("$1", "batch.id")} LIMIT 1) IS NOT NULL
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
        found, all_listed = {}, sum(row[3] or 0 for row in rows if row[0] == 0 and row[1] in detected_in)
        for _, scope, revision, names, listed, _, _, content in (row for row in rows if row[0] == 0):
            if revision is None or revision < (listed or 0):
                raise Damaged(f"choices of user {user} are missing")
            if content is None or all_listed > _MOST_DETECTED:
                raise RequestError("the sessions that this one continues have too many terms", "mask")
            if scope in detected_in and len(detected.get(scope, ())) < names:
                raise Damaged(f"names that a matter of user {user} remembers are missing")
            found[scope] = Scope(revision, choices_in(content, revision), detected.get(scope, {}))
        [(counted, lineage)] = [(row[2], row[7]) for row in rows if row[0] == 1]
        return Remembered(1 + int(digest(lineage), 16) % (2**_ERA_BITS - 1) if lineage else 0, counted, found)

    async def change(self, user: str, change: Change, beside: Sequence[Statement] = ()) -> bool:
        """With no session. False if nothing was written, since it must be drawn up again."""
        return bool(await self._database.transact(*changing(user, change), *beside, lock=lock_of(user)))

    async def erase(self, user: str, scope: str, seen: int) -> None:
        """Erases its choices, but for the Hides that came after so many of her changes."""
        sql = "INSERT INTO documents (name, content) VALUES ($1, {no_bytes}) ON CONFLICT DO NOTHING"
        note = Statement(sql, (f"{_ERASED}{user} {scope} {seen}",))
        while True:
            revision, choices, _ = (await self.read(user, [scope])).scopes.get(scope, Scope())
            later = [each for each in choices if each.hidden_at > seen]
            if len(later) == len(choices) or await self.change(
                user, Change({scope: revision}, later), [note]
            ):
                return


async def erasures(database: Reader, user: str = "") -> set[tuple[str, str, int]]:
    """The arguments of each `Scopes.erase` that erased anything, or of one user's."""
    rows = await database.read("SELECT name FROM documents WHERE name LIKE $1", f"{_ERASED}{user}%")
    parts = (name.removeprefix(_ERASED).split(" ") for (name,) in rows)
    return {(owner, scope, int(seen)) for owner, scope, seen in parts if user in ("", owner)}


def changing(user: str, change: Change, saved: str = "", listed: Sequence[str] = ()) -> list[Statement]:
    """They follow the insert of the `saved` session, and make the scopes that it lists, unless lost."""
    listed = listed or change.scopes
    begin = f"""INSERT INTO scopes (user_id, scope, revision, names, choices)
                SELECT $1, batch.id, 0, 0, {{no_bytes}} FROM {_JOINED}
                WHERE s.scope IS NULL AND {_LISTED} IS NULL
                AND (SELECT 1 FROM ({sessions_of("$1", "batch.id")}) AS w WHERE w.id <> $2 LIMIT 1) IS NULL
                ON CONFLICT DO NOTHING"""
    unchanged = f"""SELECT 1 WHERE NOT EXISTS (SELECT 1 FROM {_JOINED}
                    WHERE coalesce(s.revision, -1 - {_LISTED}, 0) <> batch.revision)"""
    statements = [Statement(begin, (user, saved), _ids(listed))] if listed else []
    known = [each for each in change.revisions.items() if each[1] is not None]
    if len(known) == 1:  # Nearly every request has this guard, and a statement with no batch is planned once.
        only = "(SELECT CAST($2 AS TEXT) AS id, CAST($3 AS BIGINT) AS revision) AS batch"
        statements.append(Statement(unchanged.replace("{batch}", only), (user, *known[0]), guard=True))
    elif known:
        statements.append(Statement(unchanged, (user,), Batch("id TEXT, revision BIGINT", known), guard=True))
    scope, own = next(iter(change.revisions)), f"{same('user_id', '$1')} AND {same('scope', '$2')}"
    if change.choices is not None:
        save = f"UPDATE scopes SET revision = {_COUNT} + 1, choices = $3 WHERE {own} RETURNING 1"
        count = f"""INSERT INTO choice_versions (user_id, version) VALUES ($1, {_COUNT})
                    ON CONFLICT (user_id)
                    DO UPDATE SET version = excluded.version WHERE choice_versions.user_id = $1"""
        content = msgspec.msgpack.encode(change.choices)
        statements += [Statement(save, (user, scope, content), guard=True), Statement(count, (user,))]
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
