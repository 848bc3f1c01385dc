"""What is remembered of each server while it is away, so that all coordinators treat it alike."""

import contextlib
import re
import string
import time
from collections.abc import Awaitable, Callable, Container, Iterable, Sequence
from typing import Literal, NamedTuple, TypeVar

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
_DOUBTS = 64
_Fact = TypeVar("_Fact")
_CONTENT = checked("documents", "content")
_DISPUTES = f"SELECT name, {_CONTENT}, CAST(NULL AS TEXT) FROM documents WHERE {is_dispute('name')}"
_SOUND = f"NOT {unsound('documents')}"
_OTHERS = f"""SELECT name, content, NULL FROM documents WHERE name LIKE 'standing/%'
              AND name || '' LIKE 'standing/%' AND name NOT LIKE '{DISPUTE}%' AND {_SOUND}"""
_IS_NEW = "{position}($1, mark) = 0"
_MARKS = f"SELECT prefix, CASE WHEN {_IS_NEW} THEN {{no_bytes}} END, mark FROM standing_marks"
"""A mark that `$1` lists has no content."""
_UNDER_PREFIX = f"""name BETWEEN prefix || '0' AND prefix || '{"9" * 20}'
                    AND ({prefix_of("name")} = prefix) IS TRUE AND {_SOUND}"""
_MARKED_ANEW = f"""SELECT name, content, NULL FROM standing_marks CROSS JOIN documents
                   WHERE {_IS_NEW} AND {_UNDER_PREFIX}"""
_OF_FIRM = f"""SELECT name, content, NULL FROM (SELECT CAST($1 AS TEXT) AS prefix) AS firm
               CROSS JOIN documents WHERE {_UNDER_PREFIX}"""
_NONE_LOST = f"""(SELECT 'documents ' || i.id FROM inventory AS i WHERE {is_dispute("i.id")}
                  AND (i.kind = 'documents') IS TRUE AND {absent("documents")} LIMIT 1)"""
"""A cap or a tenure needs no proof, since its server will say it again."""
_STANDING, _WITH_MARKS, _CHANGES, _ONE_FIRM = (
    proving(" UNION ALL ".join([_DISPUTES, *parts]), [_NONE_LOST])
    for parts in ([_OTHERS], [_OTHERS, _MARKS], [_MARKED_ANEW, _MARKS], [_OF_FIRM])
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


Presence = Literal["joined", "leaving", "left", "lost"]
"""A server has `left` if its firm stopped it, or if it was `lost` and then replaced or forgotten."""


class Tenure(msgspec.Struct, frozen=True, omit_defaults=True):
    """Who has a server's number, and who has had it."""

    seated: tuple[int, ...] = ()
    """The processes that have served under it, the latest first."""
    spent: tuple[int, ...] = ()
    """Those from before a dispute that no hearing cleared. No check of another process vouches for them."""
    disputes: tuple[int, ...] = ()
    """The numbers of its latest, settled or not, for the twins that were away and still have its states."""
    doubts: tuple[int, ...] = ()
    """Likewise those of the latest doubts that servers have told of, for the other cells."""
    allotted: int | None = None
    """The process that has been given the number, and has not served yet."""
    marks: tuple[str, ...] = ()
    """By which its server is known again after a restart."""
    presence: Presence = "joined"
    came_at: float = 0.0
    left_at: float = 0.0
    """In Unix time, when a newcomer last got the number, and when its server last left."""
    strength: int = 0
    """If it is lost: how many servers its firm ran with it."""

    @property
    def latest(self) -> int | None:
        """The process that last served."""
        return next(iter(self.seated + self.spent), None)

    @property
    def occupants(self) -> frozenset[int]:
        """The processes that may still be using the number."""
        return frozenset(filter(None, (self.allotted, self.presence != "left" and self.latest)))

    @property
    def holder(self) -> int | None:
        """The only one that may be seated."""
        return self.seated[0] if self.seated else None


class Standing(NamedTuple):
    disputes: dict[ServerId, str]
    """The servers that must not be used, and why."""
    caps: dict[ServerId, Cap]
    tenures: dict[ServerId, Tenure]

    def expected(self) -> set[ServerId]:
        """Those that have served, and whose absence is a fault. One in dispute is never simply gone."""
        return {
            server
            for server, tenure in self.tenures.items()
            if server in self.caps and tenure.latest is not None
            if tenure.presence in ("joined", "lost") or server in self.disputes
        }

    def changing(self, since: float) -> set[ServerId]:
        """Those that are leaving, or have come or left since that Unix time."""
        return {
            server
            for server, tenure in self.tenures.items()
            if tenure.presence == "leaving" or max(tenure.came_at, tenure.left_at) > since
        }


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

    async def of_firm(self, firm: str) -> Standing:
        """Its tenures, and every firm's disputes."""
        return _decoded(proven(await self._store.database.read_urgently(_ONE_FIRM, f"{_TENURE}{firm}/")))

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
        await self._revise(
            server, lambda old: replace(old, seated=(), spent=old.seated + old.spent[:_REMEMBERED])
        )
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

    async def forget(self, server: ServerId) -> None:
        """It is gone for good. If it is in dispute, it stays so."""
        await self.forget_cap(server)
        await self._revise(
            server, lambda old: replace(old, presence="left", left_at=time.time()) if old.latest else old
        )

    async def note_leaving(self, server: ServerId, process: int) -> None:
        await self._revise(
            server, lambda old: replace(old, presence="leaving") if process in old.occupants else old
        )

    async def note_doubts(self, server: ServerId, numbers: Sequence[int]) -> None:
        def noted(old: Tenure) -> Tenure:
            news = [number for number in numbers if number not in old.doubts + old.disputes]
            return replace(old, doubts=(*news[:_REMEMBERED], *old.doubts)[:_DOUBTS])

        await self._revise(server, noted)

    async def swap(self, server: ServerId, old: Tenure, new: Tenure) -> bool:
        """Only if its tenure is still `old`. Returns whether it is `new` now."""
        return await self._revise(server, lambda found: new if found == old else found) == new

    async def take_number(
        self, server: ServerId, process: int, running: Container[int | None], marks: tuple[str, ...] = ()
    ) -> Tenure:
        """Make `process` the holder, unless it is spent or the holder is `running`."""

        def taken(old: Tenure) -> Tenure:
            if process in old.spent or old.holder in running:
                return old
            seated = _with_latest(process, old.seated)
            return replace(old, seated=seated, allotted=None, marks=marks or old.marks, presence="joined")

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
