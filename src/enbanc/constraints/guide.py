"""The tokens that a constraint allows after a text. Firms, coordinators and the reference all ask here."""

import bisect
import functools
import hashlib
from collections.abc import Sequence
from weakref import WeakValueDictionary

import numpy as np

from enbanc.constraints.automaton import ACCEPTS, Edge, State, pack, unpack
from enbanc.constraints.walking import Pieces, advance, allowed_after, shared_starts
from enbanc.decoding.allowed import TokenSet
from enbanc.decoding.arrays import I32
from enbanc.pinning import pinned

Cursor = bytes
"""As in `walking.py`. It is empty after a text that the constraint forbids."""
START: Cursor = bytes(8)

_CACHE_BYTES = 4 << 20
"""For one constraint's sets of tokens. A schema of ten fields meets about a hundred."""


class Speller:
    """A roster's vocabulary, laid out for walking."""

    def __init__(self, pieces: Sequence[bytes], ends: tuple[int, ...], banned: tuple[int, ...]) -> None:
        """The `ends` and the `banned` tokens have no bytes, whatever `pieces` says."""
        if not ends or not all(0 <= token < len(pieces) for token in (*ends, *banned)):
            raise ValueError("the tokens' bytes are not known")
        spelt = list(pieces)
        for token in (*ends, *banned):
            spelt[token] = b""
        self.size, self.ends, self.longest = len(spelt), ends, max(map(len, spelt))
        data = np.frombuffer(b"".join(spelt), np.uint8)
        starts = np.cumsum([0, *map(len, spelt)], dtype=np.int32)
        order = np.array(
            sorted(filter(spelt.__getitem__, range(len(spelt))), key=spelt.__getitem__), np.int32
        )
        self.pieces = pinned(
            Pieces(data, starts, order, shared_starts(data, starts, order), np.array(ends, np.int32))
        )
        numbers = np.array([len(ends), *ends, len(spelt), *starts], "<i4")
        self.digest = hashlib.sha256(numbers.tobytes() + data.tobytes()).digest()

    @staticmethod
    def of(pieces: Sequence[bytes], ends: tuple[int, ...], banned: tuple[int, ...]) -> "Speller":
        """It takes 50 ms to make one, so the latest are kept."""
        return _speller(_Same(pieces), ends, banned)


class _Same:
    """A key that stands for one object, however large."""

    def __init__(self, pieces: Sequence[bytes]) -> None:
        self.pieces = pieces

    def __hash__(self) -> int:
        return id(self.pieces)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, _Same) and other.pieces is self.pieces


@functools.lru_cache(maxsize=16)
def _speller(same: _Same, ends: tuple[int, ...], banned: tuple[int, ...]) -> Speller:
    return Speller(same.pieces, ends, banned)


def digest_of(packed: bytes, speller: Speller) -> int:
    """It covers all that decides which tokens are allowed. It is never 0, which stands for no constraint."""
    return int.from_bytes(hashlib.sha256(speller.digest + packed).digest()[:8], "little", signed=True) or 1


class Guide:
    """A constraint over one vocabulary."""

    def __init__(self, packed: bytes, speller: Speller) -> None:
        automaton = unpack(packed)
        self.packed, self.speller, self.digest = packed, speller, digest_of(packed, speller)
        self._automaton = pinned(automaton)
        self._limits: list[int] = np.union1d(automaton.least[automaton.least > 0], automaton.most).tolist()
        self._sets: dict[tuple[int, Cursor], TokenSet] = {}
        """By a cursor's size, and as much of its top as a token reaches. So an array's items share them."""

    @staticmethod
    def of(packed: bytes, speller: Speller) -> "Guide":
        """Sessions with one constraint share it, and it goes with the last of them. Raises ValueError."""
        digest = digest_of(packed, speller)
        return _in_use.get(digest) or _in_use.setdefault(digest, Guide(packed, speller))

    def after(self, cursor: Cursor, tokens: I32) -> Cursor:
        if not (cursor and len(tokens)):
            return cursor
        return advance(self._automaton, self.speller.pieces, cursor, tokens).tobytes()

    def allowed(self, cursor: Cursor) -> TokenSet:
        size, alike = len(cursor), self._alike(cursor)
        for start in range(size - len(START), -1, -len(START)):
            if found := self._sets.get((size, alike[start:])):
                return found
        speller, tokens, untouched = self.speller, np.zeros(0, np.int32), 0
        if cursor:
            tokens, untouched = allowed_after(self._automaton, speller.pieces, cursor, speller.longest)
        if len(self._sets) * speller.size // 8 > _CACHE_BYTES:
            self._sets.clear()
        return self._sets.setdefault((size, alike[untouched * len(START) :]), TokenSet(tokens, speller.size))

    def _alike(self, cursor: Cursor) -> Cursor:
        """The same for cursors whose counts no token could tell apart, as far from the end of a string."""
        if len(limits := self._limits) == 1:
            return cursor
        numbers = memoryview(bytearray(cursor)).cast("i")
        for at in range(1, len(numbers), 2):
            above = bisect.bisect_left(limits, numbers[at])
            if above == len(limits) or numbers[at] + self.speller.longest < limits[above]:
                numbers[at] = -1 - above
        return numbers.tobytes()


_in_use: WeakValueDictionary[int, Guide] = WeakValueDictionary()


class Follower:
    """Keeps one session's cursor, so that each of its tokens is walked once."""

    def __init__(self, guide: Guide, prompt: int) -> None:
        """`prompt` is the number of tokens before the output."""
        self.guide = guide
        self._size, self._cursor = prompt, START

    def at(self, text: I32) -> Cursor:
        """`text` is the prompt and the output so far. It must start with the last one that was given."""
        if len(text) > self._size:
            self._size, self._cursor = len(text), self.guide.after(self._cursor, text[self._size :])
        return self._cursor


ANYTHING = pack([State([Edge(0, 255, 0)], ACCEPTS)])
"""For loading kernels."""


def warm() -> None:
    guide = Guide(ANYTHING, Speller([b"", b"a"], (0,), ()))
    guide.allowed(guide.after(START, np.ones(1, np.int32)))
