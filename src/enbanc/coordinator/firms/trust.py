"""The questions of trust that only the store can settle, so that all coordinators settle them alike."""

import time
from collections.abc import Awaitable, Callable, Collection

import structlog

from enbanc.store import Store
from enbanc.store.tables.standing import Standings
from enbanc.wire.identity.certificates import Identity, load_public, public_pem
from enbanc.wire.identity.credentials import (
    AUTHORITY_DOCUMENT,
    FIRM_DAYS,
    REVOCATIONS_DOCUMENT,
    Credentials,
    Role,
)

_RENEW_BELOW_S = 60 * 86400
_log = structlog.get_logger()


def server_document(firm: str, server: int, model: str) -> str:
    """The name of a server's entry in the register, against which audits check provenance."""
    return f"server/{firm}/{server}/{model}"


async def _matches(
    first_seen: Callable[[str, bytes], Awaitable[bytes]],
    firm: str,
    model: str,
    probe: str,
    successor: str,
    aliases: Collection[str],
) -> bool:
    for kind, seen, same in (("probe", probe, ()), ("successor", successor, aliases)):
        if seen:
            first = await first_seen(f"{kind}/{firm}/{model}", seen.encode())
            if first not in [each.encode() for each in (seen, *same)]:
                return False
    return True


class Trust:
    def __init__(self, store: Store, credentials: Credentials) -> None:
        self._store = store
        self.credentials = credentials
        self.standings = Standings(store)
        self._unlisted: set[tuple[str, int]] = set()
        self._listed_as: Identity | None = None

    async def pin(
        self,
        firm: str,
        server: int,
        model: str,
        probe: str,
        successor: str = "",
        aliases: Collection[str] = (),
        bare_probe: str = "",
    ) -> bool:
        """Whether these are what was first seen for a firm's model, by any coordinator at any time.

        A former fingerprint does not cover the whole model, so it is held to one successor.
        That may have been noted under one of its `aliases`, by a release that named it so.
        A server that matches is registered.
        """
        probe = await self._unless_known(firm, model, probe, bare_probe)
        if matches := await _matches(self._store.registry.put_once, firm, model, probe, successor, aliases):
            if probe and bare_probe:
                await self._store.registry.put_once(f"bare-probe/{firm}/{model}", bare_probe.encode())
            await self._store.registry.put(server_document(firm, server, model), b"")
        return matches

    async def would_pin(
        self,
        firm: str,
        model: str,
        probe: str,
        successor: str,
        aliases: Collection[str],
        bare_probe: str = "",
    ) -> bool:
        """What `pin` would say now. A model that no roster has had is not yet held to anything."""

        async def first_seen(name: str, seen: bytes) -> bytes:
            return await self._store.registry.get(name) or seen

        probe = await self._unless_known(firm, model, probe, bare_probe)
        return await _matches(first_seen, firm, model, probe, successor, aliases)

    async def as_pinned(self, firm: str, model: str, probe: str, earlier: Collection[str]) -> str:
        """`probe`, unless the same scores were pinned as one of those `earlier` digests."""
        pinned = await self._store.registry.get(f"probe/{firm}/{model}") if earlier else None
        return next((each for each in earlier if each.encode() == pinned), probe)

    async def _unless_known(self, firm: str, model: str, probe: str, bare_probe: str) -> str:
        """`probe` follows the folder's bans, so it is waived for a `bare_probe` that came with it."""
        known = bare_probe and await self._store.registry.get(f"bare-probe/{firm}/{model}")
        return "" if known == bare_probe.encode() else probe

    async def enrol(self, invited: Identity, public_key: bytes) -> bytes:
        """A firm's first certificate. Raises ValueError if the kit was already used for another key."""
        key = public_pem(load_public(public_key))
        if await self._store.registry.put_once(f"kit/{invited.grant:040x}", key) != key:
            raise ValueError("this kit has already been used; ask the operator to revoke it and send another")
        self._unlisted.add((invited.name, invited.grant))
        await self._list(invited.name, invited.grant)
        _log.info("firm enrolled", firm=invited.name)
        return self._certify(invited, key)

    def renewal(self, firm: Identity, public_key: bytes) -> bytes | None:
        """A fresh certificate for the same key, if a third of the present one's life has gone."""
        self._unlisted.add((firm.name, firm.grant))
        return self._certify(firm, public_key) if firm.expires_at - time.time() < _RENEW_BELOW_S else None

    async def review_revocations(self) -> None:
        self.credentials.refresh()  # No handshake would, if our certificate has expired.
        if await self._store.polled.registry.get(AUTHORITY_DOCUMENT) != self.credentials.trust:
            await self._store.registry.put(AUTHORITY_DOCUMENT, self.credentials.trust)
        if published := await self._store.polled.registry.get(REVOCATIONS_DOCUMENT):
            self.credentials.learn(published)
        if (own := self.credentials.identity) != self._listed_as:
            await self._store.registry.note_grant(own.name, own.grant)
            self._listed_as = own
        for firm, grant in list(self._unlisted):
            await self._list(firm, grant)

    async def _list(self, firm: str, grant: int) -> None:
        await self._store.registry.note_grant(firm, grant)
        self._unlisted.discard((firm, grant))

    def _certify(self, holder: Identity, public_key: bytes) -> bytes:
        root = self.credentials.firms_root
        return root.sign(
            load_public(public_key), holder.name, role=Role.FIRM, days=FIRM_DAYS, grant=holder.grant
        )
