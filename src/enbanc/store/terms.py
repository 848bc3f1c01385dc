"""The terms that a matter remembers. They are private to one user, and go with the matter's last session.

Labels that differ only in case or spacing name one matter. What the terms mean is the gateway's business:
here they are only read, and changed in the transaction that makes a session.
"""

import hashlib
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec

from enbanc.domain.masks import HIDE, RELEASE, Choice
from enbanc.domain.spelling import label_key
from enbanc.store.database import Batch, Database, Statement

_MOST_DETECTED = 2000
_CHOSEN = f"kind IN ('{HIDE}', '{RELEASE}')"
_OF_MATTER = "user_id = $1 AND matter = $2"
_REFUSED = "SELECT id FROM tombstones WHERE id IN (SELECT id FROM {batch})"
_UNKEYED = "matter <> '' AND matter_key IS NULL"


class _Signed(msgspec.Struct):
    """What the column `stamps` holds for a choice that names its request. Others have a bare list."""

    stamps: tuple[float, ...]
    by: str


_stamps = msgspec.json.Decoder(tuple[float, ...] | _Signed).decode


class Remembered(NamedTuple):
    detected: dict[str, str]
    """Each term's kind."""
    choices: dict[str, Choice]
    """By the id of their row, which changes with the choice."""


class Change(NamedTuple):
    """What a new session does to its matter, provided that the choices are still those that were `read`."""

    read: Mapping[str, Remembered]
    """By `matter_key`. The matters of its parents are among them."""
    choices: Sequence[Choice]
    """All that its matter has afterwards."""
    detected: Mapping[str, str]
    by: str = ""
    """Its request, if that releases anything."""
    inherited: Collection[str] = ()
    """The requests whose releases it has from other sessions. None of them may have been undone."""


def choice_of(term: str, kind: str, stamps: str) -> Choice:
    """From the columns of its row."""
    known = _stamps(stamps)
    return Choice(term, kind, *((known.stamps, known.by) if isinstance(known, _Signed) else (known, "")))


def old_stamp(place: str) -> float:
    """For the Hides that a version before 0.3.0 left with no stamp, by their matter's key or session's id.

    It precedes all times. Each place has its own, so that a release in one takes back no Hide of another.
    """
    return -float(int(_digest(place)[:12], 16))


def matter_key(label: str) -> str:
    """The tab keeps it apart from any label, under which older releases stored their terms."""
    return "\t" + _digest(label_key(label))


def lock_of(user: str) -> str:
    """Held by whatever changes her matters, or deletes one of their sessions."""
    return f"matters of {user}"


class MatterTerms:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def now(self) -> float:
        """Unix time by the store's clock, the one that orders choices."""
        return float((await self._database.read("SELECT {now}"))[0][0])

    async def get(self, user: str, key: str) -> Remembered:
        rows = await self._database.read(
            f"SELECT id, term, kind, stamps FROM terms WHERE {_OF_MATTER} ORDER BY term, kind", user, key
        )
        found = Remembered({}, {})
        for row, term, kind, stamps in rows:
            if kind in (HIDE, RELEASE):
                choice = choice_of(term, kind, stamps)
                unstamped = kind == HIDE and not choice.stamps
                found.choices[row] = Choice(term, kind, (old_stamp(key),)) if unstamped else choice
            else:
                found.detected[term] = kind
        return found

    async def refused(self, requests: Collection[str]) -> set[str]:
        """Those whose releases were undone. Each left a tombstone, since sessions may have copied them."""
        rows = await self._database.read(_REFUSED, batch=_ids(requests)) if requests else ()
        return {by for (by,) in rows}

    async def give_keys(self, user: str) -> None:
        """Gathers what an older release stored under each label. It must precede a `get` or a deletion."""
        sql = f"SELECT DISTINCT matter FROM sessions WHERE user_id = $1 AND {_UNKEYED} LIMIT 500"
        while labels := await self._database.read(sql, user):
            await self._gather(user, [label for (label,) in labels])

    async def _gather(self, user: str, labels: Sequence[str]) -> None:
        """After a restore the rows may come from two databases whose ids are alike, hence the prefix."""
        rows = [(label, matter_key(label), f"{n}:") for n, label in enumerate(labels)]
        batch = Batch("label TEXT, keyed TEXT, prefix TEXT", rows)
        statements = (
            """INSERT INTO terms SELECT $1, keyed, min(prefix || id), term, kind, stamps
               FROM {batch} JOIN terms ON user_id = $1 AND matter = label
               WHERE TRUE GROUP BY keyed, term, kind, stamps ON CONFLICT DO NOTHING""",
            "DELETE FROM terms WHERE user_id = $1 AND matter IN (SELECT label FROM {batch})",
            "UPDATE sessions SET matter_key = keyed FROM {batch} WHERE user_id = $1 AND matter = label",
        )
        await self._database.transact(
            *(Statement(each, (user,), batch) for each in statements), lock=lock_of(user)
        )

    async def erase_orphans(self) -> None:
        """Erases the terms of matters that have no session, as a restore can leave them.

        Those that an older release stored under a label may have lost the sessions with that very label,
        by which `give_keys` would find them, while the matter has others. So they get their key first.
        """
        labels: dict[str, list[str]] = {}
        sql = "SELECT DISTINCT user_id, matter FROM terms WHERE substr(matter, 1, 1) <> $1"
        for user, label in await self._database.read(sql, "\t"):
            labels.setdefault(user, []).append(label)
        for user, hers in labels.items():
            await self._gather(user, hers)
        for (user,) in await self._database.read(f"SELECT DISTINCT user_id FROM sessions WHERE {_UNKEYED}"):
            await self.give_keys(user)
        await self._database.write(
            """DELETE FROM terms WHERE NOT EXISTS (SELECT 1 FROM sessions AS s
               WHERE s.user_id = terms.user_id AND s.matter_key = terms.matter AND s.matter <> '')"""
        )

    async def erase_refused(self) -> None:
        """A backup may have caught a release before it was undone."""
        sql = f"SELECT user_id, matter, id, term, stamps FROM terms WHERE kind = '{RELEASE}'"
        rows = await self._database.read(sql)
        releases = {row[:3]: choice_of(row[3], RELEASE, row[4]).by for row in map(tuple, rows)}
        refused = await self.refused(set(releases.values()))
        for (user, key, row), by in releases.items():
            if by in refused:
                await self._database.transact(_removing(user, key, [row]), lock=lock_of(user))


def changing(user: str, key: str | None, change: Change) -> list[Statement]:
    """Guards, and then the writes to the session's own matter, if it has one."""
    statements = [
        Statement(
            f"""SELECT 1 FROM (SELECT count(*) AS stored, count(batch.id) AS known
                               FROM terms LEFT JOIN {{batch}} ON batch.id = terms.id
                               WHERE {_OF_MATTER} AND {_CHOSEN}) AS counts
                WHERE stored = $3 AND known = $3""",
            (user, matter, len(remembered.choices)),
            _ids(remembered.choices),
            guard=True,
        )
        for matter, remembered in change.read.items()
    ]
    if change.inherited:
        sql = f"SELECT 1 WHERE NOT EXISTS ({_REFUSED})"
        statements.append(Statement(sql, (), _ids(change.inherited), guard=True))
    if key is None:
        return statements
    before, after = change.read[key], set(change.choices)
    if gone := [row for row, choice in before.choices.items() if choice not in after]:
        statements.append(_removing(user, key, gone))
    if added := _added(key, change):
        statements.append(_adding(user, key, added))
    detected = {_storable(term): kind for term, kind in change.detected.items()}
    if rows := [
        (_digest(term), term, kind) for term, kind in detected.items() if term not in before.detected
    ]:
        sql = f"""INSERT INTO terms SELECT $1, $2, id, term, kind, '[]' FROM {{batch}}
                  WHERE place + (SELECT count(*) FROM terms WHERE {_OF_MATTER} AND NOT {_CHOSEN}) < $3
                  ON CONFLICT DO NOTHING"""
        placed = [(*row, place) for place, row in enumerate(rows)]
        batch = Batch("id TEXT, term TEXT, kind TEXT, place INTEGER", placed)
        statements.append(Statement(sql, (user, key, _MOST_DETECTED), batch))
    return statements


def taking_back(user: str, key: str, change: Change) -> Statement:
    """Undoes the releases of a change. Later sessions may rely on its Hides."""
    return _removing(user, key, [row for row, choice in _added(key, change).items() if choice.by])


def _added(key: str, change: Change) -> dict[str, Choice]:
    before = set(change.read[key].choices.values())
    return {_digest(choice): choice for choice in change.choices if choice not in before}


def _adding(user: str, key: str, choices: Mapping[str, Choice]) -> Statement:
    rows = []
    for row, choice in choices.items():
        stamps = msgspec.json.encode(_Signed(choice.stamps, choice.by) if choice.by else choice.stamps)
        rows.append((row, _storable(choice.term), choice.kind, stamps.decode()))
    return Statement(
        """INSERT INTO terms SELECT $1, $2, id, term, kind, stamps FROM {batch} WHERE TRUE
           ON CONFLICT DO NOTHING""",
        (user, key),
        Batch("id TEXT, term TEXT, kind TEXT, stamps TEXT", rows),
    )


def _removing(user: str, key: str, rows: Collection[str]) -> Statement:
    sql = f"DELETE FROM terms WHERE {_OF_MATTER} AND id IN (SELECT id FROM {{batch}})"
    return Statement(sql, (user, key), _ids(rows))


def _ids(rows: Iterable[str]) -> Batch:
    return Batch("id TEXT", [(row,) for row in rows])


def _digest(value: object) -> str:
    """Short enough for PostgreSQL's index, which a term or a folded label may not be."""
    return hashlib.sha256(msgspec.msgpack.encode(value)).hexdigest()[:32]


def _storable(term: str) -> str:
    """PostgreSQL's text cannot hold NUL, and no match depends on one."""
    return term.replace("\0", "")
