"""The only truth: sessions, tokens, provenance, rosters, users and ownership."""

from enbanc.store.base import Store
from enbanc.store.errors import Damaged, NoSuchSession, RosterRetired, StoreError, Unavailable
from enbanc.store.opening import open_store
from enbanc.store.tables.accounts import Key, User
from enbanc.store.tables.ledger import Append, Committed, Lease, Receipt
from enbanc.store.tables.registry import Coordinator
from enbanc.store.tables.rosters import RosterRecord

__all__ = [
    "Append",
    "Committed",
    "Coordinator",
    "Damaged",
    "Key",
    "Lease",
    "NoSuchSession",
    "Receipt",
    "RosterRecord",
    "RosterRetired",
    "Store",
    "StoreError",
    "Unavailable",
    "User",
    "open_store",
]
