"""Whether a firm's answers were the most that it would give, or only the most of its servers at hand."""

from collections.abc import Collection, Iterable, Sequence

from enbanc.coordinator.verify.servers import Caps, Server


class Ceilings:
    def __init__(self, size: int) -> None:
        self.expected: Sequence[tuple[int, Caps]] = ()
        """The firm and the caps of every server that has not been given up, connected or not."""
        self._size = size
        self._answered: dict[tuple[int, int, int], int] = {}
        """For a firm and an audit or none, and the highest cap connected: the serial at the last answer."""

    def willing(self, firm: int, audit: int) -> int:
        """How many of a firm's servers, connected or not, disclose anything."""
        return sum(caps[audit] > 0 for other, caps in self.expected if other == firm)

    def untried(
        self, firm: int, audit: int, gave: int, failed: Collection[int], connected: Iterable[Server]
    ) -> bool:
        """Whether a server that has not `failed` discloses more than the one that `gave` the list."""
        caps = {server.server: server.caps[audit] for server in connected if server.firm == firm}
        sound = [cap for number, cap in caps.items() if number not in failed]
        given = max(sound, default=0) if gave in failed else caps.get(gave, 0)
        better = sum(each[audit] > given for other, each in self.expected if other == firm)
        return given < self._size and better > sum(caps.get(number, 0) > given for number in failed)

    def note_answer(self, firm: int, twins: Sequence[Server], serial: int) -> None:
        for audit in 0, 1:
            self._answered[firm, audit, max([twin.caps[audit] for twin in twins])] = serial

    def short(self, since: int, audit: int, connected: Iterable[Server]) -> list[int]:
        """The firms that have answered, at that serial or later, without a server that discloses more."""
        known = [*self.expected, *((server.firm, server.caps) for server in connected)]
        return [
            firm
            for (firm, kind, cap), serial in self._answered.items()
            if kind == audit and serial >= since and cap < self._size
            if any(caps[audit] > cap for other, caps in known if other == firm)
        ]
