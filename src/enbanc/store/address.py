"""The three kinds of address: a SQLite file, the replicated store, and any other PostgreSQL."""

import re
from pathlib import Path

from enbanc.config import store_file
from enbanc.store.errors import StoreError

_PASSWORD = re.compile(r"(?<=password=)[^&]*")


def sqlite_path(address: str | Path) -> Path | None:
    if isinstance(address, Path):
        return address
    if "://" in address and not address.startswith("sqlite://"):
        return None
    try:
        return Path(store_file(address))
    except ValueError as error:
        raise StoreError(f"the store's address: {error}") from None


def is_postgres(address: str) -> bool:
    return address.startswith(("postgres://", "postgresql://"))


def is_replicated(address: str) -> bool:
    """Its address names no user and no database, which an ordinary one with the short scheme must."""
    scheme, login, _, path, _ = split_uri(address)
    return scheme == "postgres" and not (login or path)


def split_uri(address: str) -> tuple[str, str, str, str, str]:
    """The scheme, the user and password with their `@`, the hosts, the path and the query."""
    before, _, query = address.partition("?")
    scheme, _, rest = before.partition("://")
    login, at, rest = rest.rpartition("@")
    hosts, slash, path = rest.partition("/")
    return scheme, login + at, hosts, slash + path, query


def shown(address: str | Path) -> str:
    """The address with no password, for a message."""
    if not is_postgres(str(address)):
        return str(address)
    return _PASSWORD.sub("***", re.sub(r"(://[^:/@]*):.*@", r"\1:***@", str(address)))
