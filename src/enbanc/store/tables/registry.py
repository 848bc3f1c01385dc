"""What nodes publish to each other: live coordinators, and the installation's small documents."""

import functools
import hashlib
import secrets
from collections.abc import Iterable
from typing import NamedTuple

import msgspec

from enbanc.store.checksums import checked
from enbanc.store.database import Database, Statement
from enbanc.store.integrity.inventory import Loss, lost_row, read_whole, same, unlisting
from enbanc.wire.identity.credentials import grants_document

CHANGE = "change/"
_CONTENT = checked("documents", "content")
_REWRITE_BEATS = 16
"""An unchanged `Heard` is written only so often, which mends any damage to it."""


class Seated(NamedTuple):
    """A server that a coordinator can give sessions to."""

    firm: str
    number: int
    models: frozenset[str]
    """The ends of the fingerprints of those that it serves."""
    max_entries: int
    audits: bool


class Heard(msgspec.Struct, frozen=True, array_like=True):
    """The part of a heartbeat that seldom changes, and is fetched only when it has."""

    processes: frozenset[int] = frozenset()
    """Those of the firms' servers that the coordinator hears."""
    seated: frozenset[Seated] = frozenset()
    version: int = 0
    """Of its table of cells."""
    ailing: bool = False
    """Whether it wants sessions taken."""
    dead: frozenset[tuple[str, int]] = frozenset()
    """The coordinators whose silence it has timed, each with its last count of beats."""


_NOTHING = Heard()


class Coordinator(msgspec.Struct, frozen=True):
    name: str
    address: str
    """Where gateways reach it."""
    draining: bool
    beats: int
    """Grows with each heartbeat. Watchers time its silence on their own clocks."""
    note: bytes = b""
    """Whatever it wants the other coordinators to know."""
    heard: Heard = _NOTHING
    digest: str = ""
    """Of `heard`. Only `Registry.peers` reads these two."""


def _digest(content: bytes) -> str:
    return hashlib.blake2s(content, digest_size=8).hexdigest()


@functools.lru_cache(1)
def _encoded(heard: Heard) -> tuple[bytes, str]:
    content = msgspec.msgpack.encode(heard)
    return content, _digest(content)


class Registry:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._heard: dict[str, Heard] = {}
        """By digest, those that `peers` last found."""

    async def heartbeat(
        self,
        name: str,
        address: str,
        *,
        draining: bool = False,
        note: bytes = b"",
        heard: Heard = _NOTHING,
    ) -> None:
        """Registers the coordinator if it is not listed, and counts a beat.

        It writes the name too, in case a stale index has led it to another's row, which then registers again.
        """
        await self._database.write(
            f"""INSERT INTO coordinators (name, address, draining, beats, note, processes, processes_digest)
                VALUES ($1, $2, $3, 1, $4, $5, $6) ON CONFLICT (name) DO UPDATE
                SET name = $1, address = $2, draining = $3, beats = coordinators.beats + 1, note = $4,
                    processes_digest = $6, processes = CASE
                        WHEN coordinators.processes_digest = $6 AND coordinators.beats % {_REWRITE_BEATS} > 0
                        THEN coordinators.processes ELSE $5 END
                RETURNING 1""",  # A write that returns no row is followed by a second.
            *(name, address, draining, note, *_encoded(heard)),
            urgent=True,
        )

    async def peers(self, only: Iterable[str] | None = None) -> list[Coordinator]:
        """As `coordinators`, for one whose own heartbeat has just proven that it talks to the primary.

        It waits for no disk, and fetches only what has changed since the last call for everybody.
        With `only`, it lists just those, and any other whose `heard` has so changed.
        """
        known, is_new = dict(self._heard), "{position}($1, processes_digest) = 0"
        rows = await self._database.peek(
            f"""SELECT name, address, draining, beats, note, processes_digest,
                       CASE WHEN {is_new} THEN processes END
                FROM coordinators
                WHERE (SELECT $2 = '') OR {{position}}($2, '|' || name || '|') > 0 OR {is_new}
                ORDER BY name""",
            *(" ".join(known), "".join(f"|{name}|" for name in only or ())),
        )
        for *_, digest, content in rows:
            if digest not in known and content and _digest(content) == digest:
                known[digest] = msgspec.msgpack.decode(content, type=Heard)
        if only is None:
            self._heard = {digest: known[digest] for *_, digest, _ in rows if digest in known}
        return [
            Coordinator(name, address, bool(draining), beats, note, known.get(digest, _NOTHING), digest)
            for name, address, draining, beats, note, digest, _ in rows
        ]

    async def coordinators(self) -> list[Coordinator]:
        rows = await self._database.read(
            "SELECT name, address, draining, beats, note FROM coordinators ORDER BY name"
        )
        return [Coordinator(name, address, bool(draining), *rest) for name, address, draining, *rest in rows]

    async def remove(self, name: str, *, beats: int | None = None) -> None:
        """Strikes a coordinator off; with `beats`, only if it has been silent since that beat."""
        await self._database.write(
            "DELETE FROM coordinators WHERE name = $1 AND beats = coalesce($2, beats)", name, beats
        )

    async def put(self, name: str, content: bytes) -> None:
        await self._database.write(
            """INSERT INTO documents (name, content) VALUES ($1, $2)
               ON CONFLICT (name) DO UPDATE SET content = $2 WHERE documents.name || '' = $1""",
            *(name, content),
        )

    async def get(self, name: str) -> bytes | None:
        sql = f"SELECT {_CONTENT} FROM documents WHERE {same('name', '$1')}"
        rows = await read_whole(self._database, sql, [lost_row("documents")], name)
        return rows[0][0] if rows else None

    async def put_once(self, name: str, content: bytes) -> bytes:
        """The first writer wins. Returns what is stored."""
        rows = await self._database.write(
            f"""INSERT INTO documents (name, content) SELECT $1, $2
                WHERE {lost_row("documents")} IS NULL
                ON CONFLICT (name) DO UPDATE SET content = {_CONTENT}
                WHERE documents.name || '' = $1 RETURNING content""",
            *(name, content),
        )
        if not rows:
            raise Loss("documents", name).error()
        return bytes(rows[0][0])

    async def replace(self, name: str, old: bytes | None, new: bytes) -> bool:
        """Writes `new` only if the document is still `old`, and returns whether it holds `new` now."""
        if old is None:
            return await self.put_once(name, new) == new
        sql = f"""UPDATE documents SET content = $3
                  WHERE {same("name", "$1")} AND content IN ($2, $3) RETURNING 1"""
        return bool(await self._database.write(sql, name, old, new))

    async def note_grant(self, holder: str, grant: int) -> None:
        """So that it can be revoked by name, even from a copy of the authority that is older than it."""
        name, line = grants_document(holder), b"%040x\n" % grant
        while line not in ((listed := await self.get(name)) or b""):
            await self.replace(name, listed, (listed or b"") + line)

    async def note_change(self) -> None:
        """Leaves a mark for good, by which a backup tells a store that lost a change from one that undid it.

        It follows each change to a setting or precedent, before that is confirmed.
        """
        await self.put(CHANGE + secrets.token_hex(8), b"")

    async def delete(self, name: str, *, content: bytes | None = None) -> None:
        """With `content`, only if it holds that. Backups let only those under `standing/` go."""
        unchanged = "content = coalesce($2, content)"
        await self._database.transact(
            Statement(f"DELETE FROM documents WHERE {same('name', '$1')} AND {unchanged}", (name, content)),
            unlisting("documents", f"i.id = $1 AND {unchanged}", (name, content)),
            lock="documents",
        )
