"""Shares out the room that the firms' models have for open sessions. No clock, socket or await.

A session advances only while every firm holds it, so the servers cannot each choose whom to evict.
The coordinator gives the engine only sessions that fit, and the rest wait in order of arrival, except
that the user who holds the least room goes first.
"""

from collections import Counter
from dataclasses import dataclass
from typing import NamedTuple

DRAFTS = 64
"""Tokens set aside for each session's tree of drafts."""
LEAST_TURN = 256
"""Tokens that a session may write before it gives way to those that wait."""
FILL = 0.8
"""New sessions fill only this share of the limit, so that those under way have room to grow."""


class _Waiter(NamedTuple):
    size: int
    user: str


@dataclass(slots=True)
class _Turn:
    user: str
    began_with: int
    size: int

    @property
    def earned(self) -> float:
        """Tokens written in this turn, for each that would have to be read again after it."""
        return 1 - self.began_with / self.size


class Space:
    """A size is a session's prompt plus its output so far, in tokens."""

    def __init__(self) -> None:
        self.limit: int | None = None
        """The least that any server can hold for this coordinator. A session may exceed it if it is alone."""
        self._turns: dict[str, _Turn] = {}
        self._waiting: dict[str, _Waiter] = {}
        self._used = 0

    def enter(self, session: str, size: int, user: str = "") -> bool:
        """Whether the session may run now. If not, `admit` will name it when it may."""
        if session not in self._turns and (self._waiting or not self._begin(session, size, user)):
            self._waiting[session] = _Waiter(size, user)
        return session in self._turns

    def grow(self, session: str, size: int) -> None:
        if turn := self._turns.get(session):
            self._used += size - turn.size
            turn.size = size

    def leave(self, session: str) -> None:
        self._waiting.pop(session, None)
        if turn := self._turns.pop(session, None):
            self._used -= turn.size + DRAFTS

    def stop(self) -> list[str]:
        """The running sessions that must now wait, at the back of the queue.

        While others wait, a turn ends once the session has doubled, which bounds what is read again.
        Usually the prefix cache still has the text, and nothing is.
        """
        turns = self._turns.items() if self._waiting else ()
        stopped = [
            name for name, turn in turns if turn.size >= turn.began_with + max(turn.began_with, LEAST_TURN)
        ]
        for session in stopped:
            self._requeue(session)
        while self.limit is not None and self._used > self.limit and len(self._turns) > 1:
            stopped.append(max(reversed(self._turns), key=lambda session: self._turns[session].earned))
            self._requeue(stopped[-1])
        return stopped

    def admit(self) -> list[str]:
        """The waiting sessions that may now run. None passes for being short, so a long one cannot starve."""
        admitted = []
        while (session := self._next()) is not None and self._begin(session, *self._waiting[session]):
            del self._waiting[session]
            admitted.append(session)
        return admitted

    def _next(self) -> str | None:
        if not self._waiting:
            return None
        held = Counter[str]()
        for turn in self._turns.values():
            held[turn.user] += turn.size
        return min(self._waiting, key=lambda session: held.get(self._waiting[session].user, 0))

    def _requeue(self, session: str) -> None:
        turn = self._turns[session]
        self.leave(session)
        self._waiting[session] = _Waiter(turn.size, turn.user)

    def _begin(self, session: str, size: int, user: str) -> bool:
        if self._turns and self.limit is not None and self._used + size + DRAFTS > FILL * self.limit:
            return False
        self._turns[session] = _Turn(user, size, size)
        self._used += size + DRAFTS
        return True
