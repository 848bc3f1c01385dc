"""What is remembered of each server while it is away, so that all coordinators treat it alike."""

import contextlib
import re
import string
from collections.abc import Awaitable, Callable, Container, Iterable, Sequence
from typing import NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from enbanc.store.base import Store
from enbanc.store.checksums import checked, unsound
from enbanc.store.database import Row
from enbanc.store.errors import Damaged
from enbanc.store.integrity.inventory import absent, proven, proving
from enbanc.store.migrations.standing_marks import prefix_of
from enbanc.store.tables.ledger import DISPUTE, is_dispute

_CAP, _TENURE, _SETTLED = "standing/cap/", "standing/tenure/", "settled/"
_NUMBERED = re.compile(f"(?:{DISPUTE}|{_SETTLED})(.+)/([0-9]+)/([0-9]+)")
_REMEMBERED = 8
"""Of a server's processes, and of its disputes."""
_Fact = TypeVar("_Fact")
_CONTENT = checked("documents", "content")
_DISPUTES = f"SELECT name, {_CONTENT}, CAST(NULL AS TEXT) FROM documents WHERE {is_dispute('name')}"
_SOUND = f"NOT {unsound('documents')}"
_OTHERS = f"""SELECT name, content, NULL FROM documents WHERE name LIKE 'standing/%'
              AND name || '' LIKE 'standing/%' AND name NOT LIKE '{DISPUTE}%' AND {_SOUND}"""
_IS_NEW = "{position}($1, mark) = 0"
_MARKS = f"SELECT prefix, CASE WHEN {_IS_NEW} THEN {{no_bytes}} END, mark FROM standing_marks"
"""A mark that `$1` lists has no content."""
_MARKED_ANEW = f"""SELECT name, content, NULL FROM standing_marks CROSS JOIN documents
                   WHERE {_IS_NEW} AND name BETWEEN prefix || '0' AND prefix || '{"9" * 20}'
                   AND ({prefix_of("name")} = prefix) IS TRUE AND {_SOUND}"""
_NONE_LOST = f"""(SELECT 'documents ' || i.id FROM inventory AS i WHERE {is_dispute("i.id")}
                  AND (i.kind = 'documents') IS TRUE AND {absent("documents")} LIMIT 1)"""
"""A cap or a tenure needs no proof, since its server will say it again."""
_STANDING, _WITH_MARKS, _CHANGES = (
    proving(" UNION ALL ".join([_DISPUTES, *parts]), [_NONE_LOST])
    for parts in ([_OTHERS], [_OTHERS, _MARKS], [_MARKED_ANEW, _MARKS])
)
"""Each is one statement, so that disputes, tenures and marks are of one moment."""
_READINGS_BY_MARKS = 240
"""Then all is read again, since a row that is lost changes no mark."""


class ServerId(NamedTuple):
    firm: str
    number: int

    def __str__(self) -> str:
        return f"{self.firm}/{self.number}"


class Cap(msgspec.Struct, frozen=True):
    """What a server said when it last connected."""

    max_entries: int
    audits: bool
    models: frozenset[str]


class Tenure(msgspec.Struct, frozen=True):
    """Which processes have served under a server's number, the latest first."""

    seated: tuple[int, ...] = ()
    spent: tuple[int, ...] = ()
    """Those from before a dispute that no hearing cleared. No check of another process vouches for them."""
    disputes: tuple[int, ...] = ()
    """The numbers of its latest, settled or not, for the twins that were away and still have its states."""

    @property
    def holder(self) -> int | None:
        """The only one that may be seated."""
        return self.seated[0] if self.seated else None


class Standing(NamedTuple):
    disputes: dict[ServerId, str]
    """The servers that must not be used, and why."""
    caps: dict[ServerId, Cap]
    tenures: dict[ServerId, Tenure]


def _with_latest(number: int, earlier: tuple[int, ...]) -> tuple[int, ...]:
    return tuple(dict.fromkeys((number, *earlier)))[:_REMEMBERED]


def _decoded(rows: Iterable[Row]) -> Standing:
    standing = Standing({}, {}, {})
    for name, content, _ in rows:
        firm, _, number = name.split("/", 2)[2].rpartition("/")
        server = ServerId(firm, int(number))
        if name.startswith(DISPUTE):
            standing.disputes[server] = bytes(content).partition(b"\0")[0].decode(errors="replace")
        else:
            with contextlib.suppress(msgspec.DecodeError):  # The server will say it again.
                if name.startswith(_TENURE):
                    standing.tenures[server] = msgspec.json.decode(content, type=Tenure)
                else:
                    standing.caps[server] = msgspec.json.decode(content, type=Cap)
    return standing


def _revised(
    old: dict[ServerId, _Fact], new: dict[ServerId, _Fact], kind: str, prefixes: set[str]
) -> dict[ServerId, _Fact]:
    if not (firms := {each[len(kind) : -1] for each in prefixes if each.startswith(kind)}):
        return old
    return {server: fact for server, fact in old.items() if server.firm not in firms} | new


class StandingWatch:
    """Reads the disputes each time, but a firm's caps and tenures only when their mark has changed.

    While they have not, it gives the same dictionaries again. See journal/store-at-scale.md.
    """

    def __init__(self, read: Callable[..., Awaitable[Sequence[Row]]]) -> None:
        """`read` is one of the database's ways to read."""
        self._read = read
        self._standing = Standing({}, {}, {})
        self._marks: dict[str, str] = {}
        self._readings_left = 0

    async def read(self) -> Standing:
        """As `Standings.read`. Calls must not overlap."""
        try:
            if not (self._readings_left and await self._read_changes()):
                await self._read_all()
        except Damaged:  # If it is only the marks, this succeeds.
            self._readings_left = 0
            self._standing = _decoded(proven(await self._read(_STANDING)))
        return self._standing

    async def _read_changes(self) -> bool:
        """False if a mark is gone."""
        documents, marks, changed = await self._ask(_CHANGES)
        if not self._marks.keys() <= marks.keys():
            return False
        old, new = self._standing, _decoded(documents)
        caps = _revised(old.caps, new.caps, _CAP, changed)
        tenures = _revised(old.tenures, new.tenures, _TENURE, changed)
        self._standing, self._marks = Standing(new.disputes, caps, tenures), marks
        self._readings_left -= 1
        return True

    async def _read_all(self) -> None:
        documents, marks, _ = await self._ask(_WITH_MARKS)
        self._standing, self._marks = _decoded(documents), marks
        prefixes = {name.rstrip(string.digits) for name, *_ in documents if not name.startswith(DISPUTE)}
        self._readings_left = _READINGS_BY_MARKS if prefixes <= marks.keys() else 0

    async def _ask(self, sql: str) -> tuple[list[Row], dict[str, str], set[str]]:
        """The documents, each prefix's mark, and the prefixes whose marks are new."""
        rows = proven(await self._read(sql, " ".join(self._marks.values())))
        marks = {prefix: mark for prefix, _, mark in rows if mark is not None}
        changed = {prefix for prefix, content, mark in rows if mark is not None and content is not None}
        return [row for row in rows if row[2] is None], marks, changed


class Standings:
    """Each fact is a document of its own, so no write can undo another."""

    def __init__(self, store: Store) -> None:
        self._store = store

    async def read(self) -> Standing:
        return _decoded(proven(await self._store.database.read(_STANDING)))

    async def all_disputes(self) -> list[tuple[ServerId, int]]:
        """With their numbers, settled or not. Tenures lack those that 0.4 saved. A wrong one does no harm."""
        sql = f"SELECT name, content FROM documents WHERE name LIKE '{DISPUTE}%' OR name LIKE '{_SETTLED}%'"
        found = []
        for name, content in await self._store.database.read_urgently(sql):
            numbers = bytes(content).decode(errors="replace").split("\0")[1::2]
            for each in [f"{name}/{number}" for number in numbers] or [name]:
                if parts := _NUMBERED.fullmatch(each):
                    found.append((ServerId(parts[1], int(parts[2]) % 256), int(parts[3]) % 2**63))
        return found

    async def settled_among(self, disputes: set[tuple[ServerId, int]]) -> set[tuple[ServerId, int]]:
        sql = f"SELECT name FROM documents WHERE name LIKE '{_SETTLED}%'"
        names = {name for (name,) in await self._store.database.read_urgently(sql)}
        return {(server, number) for server, number in disputes if f"{_SETTLED}{server}/{number}" in names}

    async def dispute(self, server: ServerId, reason: str, number: int, *, overrule: bool = True) -> None:
        """Nothing happens if the dispute with this `number` has been settled, however late this comes.

        The document holds a reason and a number for each dispute, and the first reason is shown.
        """
        both = f"$2 || {_CONTENT}" if overrule else f"{_CONTENT} || $2"
        await self._store.database.write(
            f"""INSERT INTO documents (name, content) SELECT $1, $2
                WHERE NOT EXISTS (SELECT 1 FROM documents WHERE name = $3)
                ON CONFLICT (name) DO UPDATE SET content = CAST({both} AS {{blob}})
                WHERE documents.name = $1""",
            *(f"{DISPUTE}{server}", f"{reason}\0{number}\0".encode(), f"{_SETTLED}{server}/{number}"),
        )
        await self._revise(server, lambda old: replace(old, disputes=_with_latest(number, old.disputes)))
        await self._store.registry.note_change()

    async def settle(self, server: ServerId) -> None:
        """Trust the server again, in any process that has not served yet."""
        await self._revise(server, lambda old: Tenure((), old.seated + old.spent[:_REMEMBERED], old.disputes))
        registry = self._store.registry
        for number in set((await registry.get(f"{DISPUTE}{server}") or b"").split(b"\0")[1::2]):
            await registry.put(f"{_SETTLED}{server}/{int(number)}", b"")
        await registry.delete(f"{DISPUTE}{server}")
        await registry.note_change()

    async def acquit(self, server: ServerId, number: int) -> None:
        """Settle one dispute. The server is trusted again once all that it has are settled."""
        registry, name = self._store.registry, f"{DISPUTE}{server}"
        await registry.put(f"{_SETTLED}{server}/{number}", b"")
        disputes = await registry.get(name) or b""
        for other in set(disputes.split(b"\0")[1::2]):
            if await registry.get(f"{_SETTLED}{server}/{int(other)}") is None:
                return
        await registry.delete(name, content=disputes)
        await registry.note_change()

    async def note_cap(self, server: ServerId, cap: Cap) -> None:
        await self._store.registry.put(f"{_CAP}{server}", msgspec.json.encode(cap))

    async def forget_cap(self, server: ServerId) -> None:
        await self._store.registry.delete(f"{_CAP}{server}")

    async def take_number(self, server: ServerId, process: int, running: Container[int | None]) -> Tenure:
        """Make `process` the holder, unless it is spent or the holder is `running`."""

        def taken(old: Tenure) -> Tenure:
            if process in old.spent or old.holder in running:
                return old
            return replace(old, seated=_with_latest(process, old.seated))

        return await self._revise(server, taken)

    async def _revise(self, server: ServerId, change: Callable[[Tenure], Tenure]) -> Tenure:
        registry, name = self._store.registry, f"{_TENURE}{server}"
        while True:
            try:
                stored = await registry.get(name)
                old = Tenure() if stored is None else msgspec.json.decode(stored, type=Tenure)
            except (Damaged, msgspec.DecodeError):
                await registry.put(name, msgspec.json.encode(new := change(Tenure())))
                return new
            if (new := change(old)) == old or await registry.replace(name, stored, msgspec.json.encode(new)):
                return new
