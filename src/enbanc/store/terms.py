"""The terms that a matter remembers. They are private to one user, and go with the matter's last session.

Labels that differ only in case or spacing name one matter. What the terms mean is the gateway's business:
here they are only read, and changed in the transaction that makes a session.
"""

import hashlib
import time
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from enbanc.domain.masks import HIDE, RELEASE, Choice
from enbanc.domain.spelling import label_key
from enbanc.store.database import Batch, Database, Statement

_MOST_DETECTED = 2000
_CHOSEN = f"kind IN ('{HIDE}', '{RELEASE}')"
_OF_MATTER = "user_id = $1 AND matter = $2"
_UNKEYED = "matter <> '' AND matter_key IS NULL"
_stamps = msgspec.json.Decoder(tuple[float, ...]).decode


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


def matter_key(label: str) -> str:
    """The tab keeps it apart from any label, under which older releases stored their terms."""
    return "\t" + _digest(label_key(label))


def lock_of(user: str) -> str:
    """Held by whatever changes her matters, or deletes one of their sessions."""
    return f"matters of {user}"


class MatterTerms:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def get(self, user: str, key: str) -> Remembered:
        rows = await self._database.read(
            f"SELECT id, term, kind, stamps FROM terms WHERE {_OF_MATTER} ORDER BY term, kind", user, key
        )
        found = Remembered({}, {})
        for row, term, kind, stamps in rows:
            if kind in (HIDE, RELEASE):
                found.choices[row] = Choice(term, kind, _stamps(stamps))
            else:
                found.detected[term] = kind
        return found

    async def give_keys(self, user: str) -> None:
        """Gathers what an older release stored under each label. It must precede a `get` or a deletion."""
        sql = f"SELECT DISTINCT matter FROM sessions WHERE user_id = $1 AND {_UNKEYED} LIMIT 500"
        while labels := await self._database.read(sql, user):
            batch = Batch("label TEXT, keyed TEXT", [(label, matter_key(label)) for (label,) in labels])
            statements = (
                """INSERT INTO terms SELECT $1, keyed, min(id), term, kind, stamps FROM {batch} JOIN terms
                   ON user_id = $1 AND matter = label WHERE TRUE GROUP BY keyed, term, kind, stamps
                   ON CONFLICT DO NOTHING""",
                "DELETE FROM terms WHERE user_id = $1 AND matter IN (SELECT label FROM {batch})",
                "UPDATE sessions SET matter_key = keyed FROM {batch} WHERE user_id = $1 AND matter = label",
            )
            await self._database.transact(
                *(Statement(each, (user,), batch) for each in statements), lock=lock_of(user)
            )

    async def erase_orphans(self) -> None:
        """Erases the terms of matters that have no session, as a restore can leave them."""
        for (user,) in await self._database.read(f"SELECT DISTINCT user_id FROM sessions WHERE {_UNKEYED}"):
            await self.give_keys(user)
        await self._database.write(
            """DELETE FROM terms WHERE NOT EXISTS (SELECT 1 FROM sessions AS s
               WHERE s.user_id = terms.user_id AND s.matter_key = terms.matter AND s.matter <> '')"""
        )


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
    if key is None:
        return statements
    before, after = change.read[key], _rows(change.choices)
    if gone := before.choices.keys() - after.keys():
        statements.append(_removing(user, key, gone))
    if added := {row: choice for row, choice in after.items() if row not in before.choices}:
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


def taking_back(user: str, key: str, change: Change) -> list[Statement]:
    """Undoes the releases of a change, if the matter has them. Later sessions may rely on its Hides.

    A Hide comes back with a new stamp, since a later session may have copied the release of its old ones.
    """
    before, after = change.read[key].choices, _rows(change.choices)
    added = [row for row, choice in after.items() if row not in before and choice.kind == RELEASE]
    lost = _rows(
        replace(choice, stamps=(*choice.stamps, time.time())) if choice.kind == HIDE else choice
        for row, choice in before.items()
        if row not in after
    )
    sql = f"SELECT 1 FROM terms WHERE {_OF_MATTER} AND id IN (SELECT id FROM {{batch}}) LIMIT 1"
    kept = Statement(sql, (user, key), _ids(added), guard=True)
    return [kept, _removing(user, key, added), _adding(user, key, lost)] if added else []


def _adding(user: str, key: str, choices: Mapping[str, Choice]) -> Statement:
    rows = [
        (row, _storable(choice.term), choice.kind, msgspec.json.encode(choice.stamps).decode())
        for row, choice in choices.items()
    ]
    return Statement(
        """INSERT INTO terms SELECT $1, $2, id, term, kind, stamps FROM {batch} WHERE TRUE
           ON CONFLICT DO NOTHING""",
        (user, key),
        Batch("id TEXT, term TEXT, kind TEXT, stamps TEXT", rows),
    )


def _removing(user: str, key: str, rows: Collection[str]) -> Statement:
    sql = f"DELETE FROM terms WHERE {_OF_MATTER} AND id IN (SELECT id FROM {{batch}})"
    return Statement(sql, (user, key), _ids(rows))


def _rows(choices: Iterable[Choice]) -> dict[str, Choice]:
    return {_digest(choice): choice for choice in choices}


def _ids(rows: Iterable[str]) -> Batch:
    return Batch("id TEXT", [(row,) for row in rows])


def _digest(value: object) -> str:
    """Short enough for PostgreSQL's index, which a term or a folded label may not be."""
    return hashlib.sha256(msgspec.msgpack.encode(value)).hexdigest()[:32]


def _storable(term: str) -> str:
    """PostgreSQL's text cannot hold NUL, and no match depends on one."""
    return term.replace("\0", "")
