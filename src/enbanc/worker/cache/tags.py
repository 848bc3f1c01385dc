"""Which sessions may reuse each other, as the coordinators have said."""

from collections import defaultdict
from collections.abc import Container, Iterable

_SPARE_S = 60.0
"""How long tags are kept while their session is not open. They may come ahead of it."""


class Tags:
    def __init__(self) -> None:
        self._tags: dict[int, frozenset[int]] = {}
        """By handle. A deleted session has the empty set, and keeps it."""
        self._needed_at: dict[int, float] = {}
        self._handles: defaultdict[int, set[int]] = defaultdict(set)
        self.expendable: set[int] = set()

    def of(self, handle: int) -> frozenset[int]:
        return self._tags.get(handle, frozenset())

    def kin(self, handle: int) -> set[int]:
        return {other for tag in self.of(handle) for other in self._handles[tag]} - {handle}

    def assign(self, handle: int, tags: Iterable[int], now: float, expendable: bool = False) -> None:
        if self._tags.get(handle) == frozenset():
            return
        self._remove(handle)
        self._tags[handle], self._needed_at[handle] = frozenset(tags), now
        for tag in self._tags[handle]:
            self._handles[tag].add(handle)
        if expendable:
            self.expendable.add(handle)

    def erase(self, handle: int, now: float) -> None:
        """The news of a deletion can overtake the session's tags and its end."""
        self.assign(handle, (), now)

    def expire(self, now: float, open_handles: Container[int]) -> None:
        for handle, needed_at in list(self._needed_at.items()):
            if handle in open_handles:
                self._needed_at[handle] = now
            elif now - needed_at >= _SPARE_S:
                self._remove(handle)

    def _remove(self, handle: int) -> None:
        self._needed_at.pop(handle, None)
        self.expendable.discard(handle)
        for tag in self._tags.pop(handle, ()):
            self._handles[tag].remove(handle)
            if not self._handles[tag]:
                del self._handles[tag]
