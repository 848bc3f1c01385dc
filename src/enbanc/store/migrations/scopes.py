"""Part of version 7: a user's choices are kept by scope and version, and sessions refer to them.

Before, a matter had a row for each spelling, and each session had copies. A Hide had stamps (none before
0.3.0), and a release listed those that it took back. Whatever Hide was not surely taken back still stands.
"""

from collections import defaultdict
from collections.abc import AsyncIterator, Iterable, Iterator, Sequence, Set

import msgspec

from enbanc.domain.spelling import term_key
from enbanc.store.database import Batch, Conversion, DropTrigger, Migration, Reader, Row, Statement
from enbanc.store.tables.scopes import Choice, digest, is_matter, matter_key

_HIDE, _RELEASE = "hide", "release"
_AT_ONCE = 200


class _Old(msgspec.Struct, array_like=True):
    term: str
    kind: str
    stamps: tuple[float, ...] = ()
    by: str = ""
    """The request that made a release. If that was refused, it has a tombstone."""


class _Signed(msgspec.Struct):
    stamps: tuple[float, ...]
    by: str


class _Terms(msgspec.Struct):
    hide: list[str] = []
    release: list[str] = []


class _Masking(msgspec.Struct):
    terms: _Terms


class _Request(msgspec.Struct):
    masking: _Masking | None = None
    choices: list[_Old] = []
    absent_hides: list[_Old] = []


class Matter:
    def __init__(self) -> None:
        self.choices: list[_Old] = []
        self.detected: dict[str, str] = {}

    def in_force(self, refused: Set[str] = frozenset()) -> list[Choice]:
        return list(_in_force(self.choices, refused).values())


async def matters_of(database: Reader, user: str) -> defaultdict[str, Matter]:
    """By key, from a schema of version 4 to 6."""
    found = defaultdict[str, Matter](Matter)
    for _, place, _, term, kind, *rest in await database.read("SELECT * FROM terms WHERE user_id = $1", user):
        matter = found[key := place if is_matter(place) else matter_key(place)]
        if kind not in (_HIDE, _RELEASE):
            matter.detected[term] = kind
            continue
        known = msgspec.json.decode(rest[0], type=tuple[float, ...] | _Signed) if rest else ()
        stamps, by = (known.stamps, known.by) if isinstance(known, _Signed) else (known, "")
        matter.choices.append(_Old(term, kind, stamps or (_unstamped(key) if kind == _HIDE else ()), by))
    return found


def _unstamped(place: str) -> tuple[float]:
    """The stamp under which 0.3.0 took back an earlier release's Hide."""
    return (-float(int(digest(place)[:12], 16)),)


def _in_force(choices: Iterable[_Old], refused: Set[str], also: Iterable[_Old] = ()) -> dict[str, Choice]:
    """By `term_key`. The releases in `also` take Hides back too, but add no term."""
    by_key, freed = defaultdict[str, list[_Old]](list), defaultdict[str, set[float]](set)
    for each in choices:
        if each.by not in refused:
            by_key[term_key(each.term)].append(each)
    for each in (*(each for own in by_key.values() for each in own), *also):
        if each.kind == _RELEASE and each.by not in refused:
            freed[term_key(each.term)].update(each.stamps)
    found = {}
    for key, own in by_key.items():
        stands = any(
            each.kind == _HIDE and not (each.stamps and freed[key] >= {*each.stamps}) for each in own
        )
        if key and (spelt := {each.term for each in own if each.kind == (_HIDE if stands else _RELEASE)}):
            found[key] = Choice(tuple(sorted(spelt)), int(stands))
    return found


def _carried(content: bytes, place: str) -> list[_Old]:
    """What a session would have passed on. A record of removals has no requests."""
    try:
        request = msgspec.msgpack.decode(content, type=_Request)
    except msgspec.DecodeError:
        return []
    if request.masking and not request.choices:
        request.choices = [_Old(term, _HIDE, _unstamped(place)) for term in request.masking.terms.hide]
        request.choices += [_Old(term, _RELEASE) for term in request.masking.terms.release]
    return [*request.choices, *request.absent_hides]


async def _sessions(database: Reader, user: str) -> AsyncIterator[Row]:
    sql = f"""SELECT number, id, matter, request FROM sessions WHERE user_id = $1 AND number > $2
              ORDER BY number LIMIT {_AT_ONCE}"""
    after = 0
    while rows := await database.read(sql, user, after):
        for row in rows:
            yield row[1:]
        after = rows[-1][0]


async def _convert(database: Reader) -> list[Statement]:
    """A session that had choices gets a scope of its own name, for those that its matter does not speak for.

    It gets one even if that leaves none, so that two states of a store convert to the same scopes.
    """
    refused = {by for (by,) in await database.read("SELECT id FROM tombstones WHERE number = 0")}
    scopes: list[Row] = []
    names: list[Row] = []
    sessions: list[Row] = []
    for (user,) in await database.read("SELECT DISTINCT user_id FROM sessions"):
        matters, in_force = await matters_of(database, user), {"": dict[str, Choice]()}
        async for session, label, request in _sessions(database, user):
            key = matter_key(label) if label else ""
            if key not in in_force:
                in_force[key], detected = _in_force(matters[key].choices, refused), matters[key].detected
                scopes.append((user, key, len(detected), msgspec.msgpack.encode([*in_force[key].values()])))
                names += [(user, key, digest(term), term, kind) for term, kind in detected.items()]
            if carried := _carried(request, key or session):
                own = _in_force(carried, refused, matters[key].choices)
                rest = [each for term, each in own.items() if _adds_to(each, in_force[key].get(term))]
                scopes.append((user, session, 0, msgspec.msgpack.encode(rest)))
            if its := [key] * bool(key) + [session] * bool(carried):
                sessions.append((session, key or None, ",".join(its)))
    return [
        *_writing(
            "INSERT INTO scopes SELECT user_id, scope, 1, names, choices FROM {batch}",
            Batch("user_id TEXT, scope TEXT, names INTEGER, choices {blob}", scopes),
        ),
        *_writing(
            "INSERT INTO terms SELECT * FROM {batch}",
            Batch("user_id TEXT, matter TEXT, id TEXT, term TEXT, kind TEXT", names),
        ),
        *_writing(
            """UPDATE sessions SET matter_key = batch.keyed, scopes = batch.scopes FROM {batch}
               WHERE sessions.id {is_batch_id}""",
            Batch("id TEXT, keyed TEXT, scopes TEXT", sessions),
        ),
    ]


def _adds_to(own: Choice, matters: Choice | None) -> bool:
    if matters is None or not own.hidden_at:
        return matters is None
    return not (matters.hidden_at and {*own.spellings} <= {*matters.spellings})


def _writing(sql: str, batch: Batch) -> Iterator[Statement]:
    rows: Sequence[Row] = batch.rows
    for first in range(0, len(rows), _AT_ONCE):
        yield Statement(sql, batch=Batch(batch.columns, rows[first : first + _AT_ONCE]))


STEPS: Migration = (
    DropTrigger("erase_terms"),
    "DELETE FROM terms",
    "ALTER TABLE terms DROP COLUMN stamps",
    "ALTER TABLE sessions ADD COLUMN scopes TEXT NOT NULL DEFAULT ''",
    "CREATE TABLE choice_versions (user_id TEXT PRIMARY KEY, version BIGINT NOT NULL)",
    """CREATE TABLE scopes (
        user_id TEXT NOT NULL, scope TEXT NOT NULL, revision BIGINT NOT NULL, names INTEGER NOT NULL,
        choices {blob} NOT NULL, PRIMARY KEY (user_id, scope))""",
    "CREATE INDEX scopes_by_revision ON scopes (user_id, revision)",
    """CREATE TABLE session_scopes (
        session_id TEXT NOT NULL, scope TEXT NOT NULL, user_id TEXT NOT NULL, revision BIGINT NOT NULL,
        PRIMARY KEY (session_id, scope))""",
    "CREATE INDEX sessions_by_scope ON session_scopes (user_id, scope, revision)",
    Conversion(_convert),
    """INSERT INTO session_scopes SELECT id, matter_key, user_id, 1 FROM sessions WHERE matter <> ''
       UNION ALL SELECT id, id, sessions.user_id, 1
       FROM scopes JOIN sessions ON id = scope AND sessions.user_id = scopes.user_id""",
    "INSERT INTO choice_versions SELECT DISTINCT user_id, 1 FROM scopes",
)
