"""What masking has worked out for each user. It holds digests and offsets, and never text."""

import time
from collections import OrderedDict
from collections.abc import Hashable
from dataclasses import dataclass
from typing import Any

_MOST_BYTES = 64 << 20
_BYTES_AN_ENTRY = 600
_KEPT_S = 3600.0


@dataclass(slots=True)
class _Entry:
    value: Any
    size: int
    used_at: float


class Cache:
    """No user gets another's entry, or a quick answer would show that another had sent the same words."""

    def __init__(self, most_bytes: int = _MOST_BYTES) -> None:
        self._entries = OrderedDict[tuple[str, Hashable], _Entry]()
        self._room = most_bytes

    def get(self, user: str, key: Hashable) -> Any:
        if (entry := self._entries.get(hers := (user, key))) is None:
            return None
        entry.used_at = time.monotonic()
        self._entries.move_to_end(hers)
        return entry.value

    def put(self, user: str, key: Hashable, value: object, size: int) -> None:
        """`size` is about the bytes that the value takes."""
        self._drop((user, key))
        self._entries[user, key] = _Entry(value, size, time.monotonic())
        self._room -= size + _BYTES_AN_ENTRY
        self.expire()

    def expire(self) -> None:
        now = time.monotonic()
        while self._entries:
            oldest, entry = next(iter(self._entries.items()))
            if self._room >= 0 and now - entry.used_at < _KEPT_S:
                break
            self._drop(oldest)

    def users(self) -> set[str]:
        return {user for user, _ in self._entries}

    def forget(self, user: str) -> None:
        for key in [key for key in self._entries if key[0] == user]:
            self._drop(key)

    def _drop(self, key: tuple[str, Hashable]) -> None:
        if entry := self._entries.pop(key, None):
            self._room += entry.size + _BYTES_AN_ENTRY
