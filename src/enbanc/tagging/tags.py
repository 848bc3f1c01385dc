"""A tag is a keyed hash of the user, the period, and the session's tokens as far as `LONG_RUN` beyond any
text that is common to all.

So two sessions have a tag in common only if one user began them lately with the same long run of her own.
Every node works out the same tags, and none has to look another session up.
"""

import hashlib
import hmac
import secrets

import msgspec

from enbanc.decoding.arrays import I32
from enbanc.store import Store
from enbanc.wire.reuse import IDLE_S

LONG_RUN = 128
"""Tokens. Stock openings are shorter, and would otherwise link most of a lawyer's sessions."""


async def shared_secret(store: Store) -> bytes:
    return await store.registry.put_once("prefix-cache-secret", secrets.token_bytes(32))


def tags_of(secret: bytes, user: str, roster: str, created_at: float, start: I32) -> list[int]:
    """For the period in which a session began, and for the one before."""
    period = int(created_at // IDLE_S)
    return [_keyed(secret, user, roster, each, start.tobytes()) for each in (period, period - 1)]


def key_of(secret: bytes, user: str, roster: str, start: I32) -> int:
    """It chooses a session's homes, which must not change with the period. No firm is told it."""
    return _keyed(secret, user, roster, start.tobytes())


def _keyed(secret: bytes, *named: object) -> int:
    digest = hmac.digest(secret, msgspec.msgpack.encode(named), hashlib.sha256)
    return int.from_bytes(digest[:8], "little", signed=True)
