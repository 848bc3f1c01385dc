"""What is remembered of each server while it is away, so that all coordinators treat it alike."""

import contextlib
import re
from collections.abc import Callable, Container
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from enbanc.store.base import Store
from enbanc.store.checksums import checked, unsound
from enbanc.store.errors import Damaged
from enbanc.store.integrity.inventory import lost, proven, proving
from enbanc.store.tables.ledger import DISPUTE

_CAP, _TENURE, _SETTLED = "standing/cap/", "standing/tenure/", "settled/"
_NUMBERED = re.compile(f"(?:{DISPUTE}|{_SETTLED})(.+)/([0-9]+)/([0-9]+)")
_REMEMBERED = 8
"""Of a server's processes, and of its disputes."""
_CONTENT = checked("documents", "content")
_STANDING = proving(
    f"""SELECT name, {_CONTENT} FROM documents WHERE name LIKE 'standing/%' AND name || '' LIKE 'standing/%'
        AND (name LIKE '{DISPUTE}%' OR NOT {unsound("documents")})""",
    [lost("documents", f"i.id LIKE '{DISPUTE}%'")],
)
"""A cap or a tenure needs no proof, since its server will say it again."""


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


class Standings:
    """Each fact is a document of its own, so no write can undo another."""

    def __init__(self, store: Store) -> None:
        self._store = store

    async def read(self, *, urgent: bool = False) -> Standing:
        standing = Standing({}, {}, {})
        read = self._store.database.read_urgently if urgent else self._store.database.read
        for name, content in proven(await read(_STANDING)):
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
