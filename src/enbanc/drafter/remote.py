"""The coordinator's end of a drafter that works by itself: briefs go out, and its guesses are kept."""

from collections import deque
from collections.abc import Callable

import msgspec
import numpy as np

from enbanc.decoding.arrays import I64, Lists, Records
from enbanc.drafter.index import Index, claim, find
from enbanc.drafter.messages import GUESS, GUESSES, SESSION, Brief, Guesses, Hello
from enbanc.forest.trees import NONE
from enbanc.jit import kernel, lean_kernel

_ROWS = 1 << 18
"""Some seconds of a busy drafter's guesses. Nearly all that are ever used are used within one."""
_MOST_UNHEARD = 8 << 20
"""The bytes of briefs that may wait for a slow or frozen drafter."""
_MOST_UNTAKEN = 8
"""The passes whose guesses may wait to be shown to the other drafter."""
_MOST_REMEMBERED = 128
"""About as many briefs as are ever sent between two calls of `take_unguessed`."""
_GUESSES = msgspec.msgpack.Decoder(Guesses)


@lean_kernel
def _keep(index: Index, entries: I64, guesses: Records, now: int) -> None:
    for guess in guesses:
        row, _ = claim(index, guess["digest"], guess["handle"], now)
        for rank in range(GUESSES):
            entries[row, rank] = guess["entries"][rank]


@kernel
def _look_up(index: Index, kept: I64, digests: I64) -> Lists:
    ends, entries, end = np.zeros(len(digests) + 1, np.int64), np.empty(len(digests) * GUESSES, np.int64), 0
    for number, digest in enumerate(digests):
        row = find(index, digest)
        for rank in range(0 if row == NONE else GUESSES):
            entries[end] = kept[row, rank]
            end += kept[row, rank] != 0
        ends[number + 1] = end
    return Lists(ends, entries, np.zeros(len(digests)))


@kernel
def _unguessed(index: Index, told: Records, ended: I64) -> float:
    """Only the last row of each session counts."""
    seen, sessions, lacking = set(ended), 0, 0
    for session in told[::-1]:
        if session["handle"] not in seen and session["size"] < session["horizon"]:
            sessions, lacking = sessions + 1, lacking + (find(index, session["digest"]) == NONE)
        seen.add(session["handle"])
    return lacking / max(sessions, 1)


class Remote:
    """Several engines may share one. `send` must not block."""

    def __init__(self, hello: Hello, send: Callable[[bytes], None]) -> None:
        self.fingerprint, self.vocabulary, self.context = hello.fingerprint, hello.vocabulary, hello.context
        self.cost = hello.cost
        self.guessed = 0
        """How many prefixes it has guessed at."""
        self._send, self._sent, self._heard, self._uncounted = send, 0, 0, 0
        self._index, self._entries = Index.empty(_ROWS), np.zeros((_ROWS, GUESSES), np.int64)
        self._ended: deque[tuple[int, int]] = deque()
        """The bytes sent up to each session's end, and its handle. Guesses come until that is heard."""
        self._untaken: deque[bytes] = deque(maxlen=_MOST_UNTAKEN)
        self._told: deque[tuple[bytes, list[int]]] = deque(maxlen=_MOST_REMEMBERED)
        """The sessions that the latest briefs changed and ended."""

    @property
    def owes(self) -> bool:
        """Whether it has yet to answer a brief."""
        return self._heard < self._sent

    @property
    def listens(self) -> bool:
        return self._sent - self._heard < _MOST_UNHEARD

    def tell(self, brief: Brief) -> None:
        payload = msgspec.msgpack.encode(brief)
        self._sent += len(payload)
        self._send(payload)
        self._told.append((brief.sessions, brief.ended))

    def forget(self, handle: int) -> None:
        self.tell(Brief(ended=[handle]))
        self._ended.append((self._sent, handle))

    def receive(self, payload: bytes) -> None:
        answer = _GUESSES.decode(payload)
        guesses, self._heard = np.frombuffer(answer.guesses, GUESS), answer.heard
        while self._ended and self._ended[0][0] <= self._heard:
            self._entries[self._index.free(self._ended.popleft()[1])] = 0
            self._untaken.clear()
        if answer.guesses:
            self._untaken.append(answer.guesses)
        self.guessed, self._uncounted = self.guessed + len(guesses), self._uncounted + len(guesses)
        _keep(self._index, self._entries, guesses, self.guessed)

    def take_count(self) -> int:
        """How many prefixes it has guessed at since the last call."""
        count, self._uncounted = self._uncounted, 0
        return count

    def take_guesses(self) -> bytes:
        """Its latest guesses since the last call, as it sent them."""
        guesses = b"".join(self._untaken)
        self._untaken.clear()
        return guesses

    def take_unguessed(self) -> float:
        """Of the sessions that have changed since the last call, the share whose next token has no guess."""
        rows = np.frombuffer(b"".join(sessions for sessions, _ in self._told), SESSION)
        ended = np.array([handle for _, handles in self._told for handle in handles], np.int64)
        self._told.clear()
        return _unguessed(self._index, rows, ended)

    def lists(self, digests: I64) -> Lists:
        """Its guesses after those prefixes, best first. A list that has not come is empty."""
        return _look_up(self._index, self._entries, digests)
