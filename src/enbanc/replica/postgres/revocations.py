"""Shuts revoked certificates out of PostgreSQL and etcd, without a restart."""

import asyncio
import contextlib
from pathlib import Path

from cryptography import x509

from enbanc.replica.postgres.disk import Disk
from enbanc.store import StoreError
from enbanc.store.postgres.servers import LOST, dial, glance
from enbanc.wire.identity.certificates import Identity
from enbanc.wire.identity.credentials import REVOCATIONS_DOCUMENT, Credentials

_CHECK_S = 2.0
_PUBLISHED = f"SELECT (SELECT content FROM documents WHERE name = '{REVOCATIONS_DOCUMENT}')"
_EJECT = "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_ssl WHERE client_serial IN ({})"


def require_valid(credentials: Credentials, shown: Identity) -> None:
    """`shown` is the certificate that the node started with, and still serves under.

    Once it has expired the node cannot log in to its own database, and so could shut nobody out.
    """
    if objection := credentials.objection(shown) or credentials.objection(credentials.identity):
        raise StoreError(f"{objection}; start the node with a new one from `enbanc ca issue store`")


async def enforce(node: str, credentials: Credentials, disk: Disk) -> None:
    """Follows the list in the node's identity folder, and the one that coordinators publish in the store."""
    enforced = b""
    while True:
        await asyncio.sleep(_CHECK_S)
        credentials.refresh()
        with contextlib.suppress(*LOST):
            if published := await _ask(node, disk.identity, "enbanc", _PUBLISHED):
                credentials.learn(published)
        if (newest := credentials.revocations) != enforced:
            with contextlib.suppress(*LOST):
                disk.write_revocations(newest)
                await _ask(node, disk.identity, "postgres", "SELECT pg_reload_conf()")
                await asyncio.sleep(_CHECK_S / 2)  # a connection made before the reload must not be missed
                serials = ", ".join(["-1", *(str(e.serial_number) for e in x509.load_pem_x509_crl(newest))])
                await _ask(node, disk.identity, "postgres", _EJECT.format(serials))
                enforced = newest


async def _ask(node: str, identity: Path, user: str, sql: str) -> bytes | None:
    connection = await dial(node, identity, user)
    try:
        [answer] = await glance(connection, sql, _CHECK_S)
        return answer if isinstance(answer, bytes) else None
    finally:
        connection.terminate()
