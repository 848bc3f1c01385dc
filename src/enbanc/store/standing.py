"""What is remembered of each server while it is away, so that all coordinators treat it alike."""

import contextlib
from typing import NamedTuple

import msgspec

from enbanc.store.base import Store

_DISPUTE, _CAP = "standing/dispute/", "standing/cap/"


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


Charges = dict[int, str]
"""The story of each disagreement of a server, by the number of its rival. That may be its own."""


class Standing(NamedTuple):
    disputes: dict[ServerId, Charges]
    """The servers that must not be used, and why."""
    caps: dict[ServerId, Cap]


class Standings:
    """Each fact is a document of its own, so no write can undo another."""

    def __init__(self, store: Store) -> None:
        self._store = store

    async def read(self) -> Standing:
        standing = Standing({}, {})
        rows = await self._store.database.read(
            "SELECT name, content FROM documents WHERE name LIKE 'standing/%'"
        )
        for name, content in rows:
            firm, _, numbers = name.split("/", 2)[2].rpartition("/")
            number, _, rival = numbers.partition("~")
            server = ServerId(firm, int(number))
            if name.startswith(_DISPUTE):
                story = bytes(content).decode(errors="replace")
                standing.disputes.setdefault(server, {})[int(rival or number)] = story
            else:
                with contextlib.suppress(msgspec.DecodeError):  # The server will say it again.
                    standing.caps[server] = msgspec.json.decode(content, type=Cap)
        return standing

    async def dispute(self, server: ServerId, reason: str, rival: int | None = None) -> None:
        await self._store.registry.put(_charge(server, rival), reason.encode())
        await self._store.registry.note_change()

    async def clear(self, server: ServerId, rival: int) -> None:
        """Settle one of a server's disputes."""
        await self._store.registry.delete(_charge(server, rival))
        await self._store.registry.note_change()

    async def settle(self, server: ServerId) -> None:
        for rival in (await self.read()).disputes.get(server, ()):
            await self.clear(server, rival)

    async def note_cap(self, server: ServerId, cap: Cap) -> None:
        await self._store.registry.put(f"{_CAP}{server}", msgspec.json.encode(cap))

    async def forget_cap(self, server: ServerId) -> None:
        await self._store.registry.delete(f"{_CAP}{server}")


def _charge(server: ServerId, rival: int | None) -> str:
    return f"{_DISPUTE}{server}" + ("" if rival in (None, server.number) else f"~{rival}")
