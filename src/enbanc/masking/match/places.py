"""Finds many strings in one long text, without reading all of it for each."""

import functools
from collections.abc import Iterator
from typing import Any

import numpy as np

_UNINDEXED = 50
"""How often the text is read whole before an index pays."""
_CHARACTERS_A_TRY = 500
"""That `str.find` reads in the time that it takes to try one place."""


class Places:
    def __init__(self, text: str) -> None:
        self._text, self._read = text, 0

    def of(self, needle: str, start: int) -> Iterator[int]:
        """Each offset at which it occurs, from `start` on."""
        text, left = self._text, len(self._text) - start
        self._read += left
        if len(needle) > 2 and left > 100 * _CHARACTERS_A_TRY and self._read > _UNINDEXED * len(text):
            (offsets, bounds), codes = self._index, list(map(ord, needle[:32]))
            trigrams = enumerate(map(_trigram, codes, codes[1:], codes[2:]))
            count, shift, first = min(
                (bounds[key + 1] - bounds[key], at, bounds[key]) for at, key in trigrams
            )
            if count * _CHARACTERS_A_TRY < left:
                tries = (offset - shift for offset in offsets[first : first + count])
                yield from (at for at in tries if at >= start and text.startswith(needle, at))
                return
        at = start - 1
        while (at := text.find(needle, at + 1)) >= 0:
            yield at

    @functools.cached_property
    def _index(self) -> tuple[memoryview, memoryview]:
        """The offsets in the order of their trigrams' hashes, and where each hash starts among them."""
        codes = np.frombuffer(self._text.encode("utf-32-le", "surrogatepass"), "<u4")
        keys = _trigram(codes[:-2], codes[1:-1], codes[2:]).astype(np.uint16)
        bounds = np.cumsum(np.append(0, np.bincount(keys, minlength=1 << 16)))
        return np.argsort(keys, kind="stable").data, bounds.data


def _trigram(first: Any, second: Any, third: Any) -> Any:
    """Of three characters' codes, or of arrays of them."""
    return (first * 1681 + second * 41 + third) & 0xFFFF
