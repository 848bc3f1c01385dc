"""Which sessions may reuse each other, as the coordinators have said."""

from collections import defaultdict
from collections.abc import Iterable

_ERASED_S = 60.0
"""How long a deletion is remembered while its session is not open. It may come ahead of the session."""


class Tags:
    """A session's tags come with its opening, and go soon after its end."""

    def __init__(self) -> None:
        self._tags: dict[int, frozenset[int]] = {}
        """By handle."""
        self._erased_at: dict[int, float] = {}
        self._handles: defaultdict[int, set[int]] = defaultdict(set)
        self.expendable: set[int] = set()
        self.tickets: dict[int, int] = {}

    def of(self, handle: int) -> frozenset[int]:
        return self._tags.get(handle, frozenset())

    def kin(self, handle: int) -> set[int]:
        return self.having(self.of(handle)) - {handle}

    def having(self, tags: Iterable[int]) -> set[int]:
        return {handle for tag in tags for handle in self._handles.get(tag, ())}

    def assign(self, handle: int, tags: Iterable[int], expendable: bool = False) -> None:
        if handle in self._erased_at:
            return
        self._remove(handle)
        self._tags[handle] = frozenset(tags)
        for tag in self._tags[handle]:
            self._handles[tag].add(handle)
        if expendable:
            self.expendable.add(handle)

    def erase(self, handle: int, now: float) -> None:
        """The news of a deletion can overtake the session's tags and its end."""
        self._remove(handle)
        self._erased_at[handle] = now

    def expire(self, now: float, open_handles: set[int]) -> None:
        for handle in self._tags.keys() - open_handles:
            self._remove(handle)
        self.tickets = {handle: self.tickets[handle] for handle in self.tickets.keys() & open_handles}
        self._erased_at |= dict.fromkeys(self._erased_at.keys() & open_handles, now)
        self._erased_at = {handle: at for handle, at in self._erased_at.items() if now - at < _ERASED_S}

    def _remove(self, handle: int) -> None:
        self.expendable.discard(handle)
        for tag in self._tags.pop(handle, ()):
            self._handles[tag].remove(handle)
            if not self._handles[tag]:
                del self._handles[tag]
