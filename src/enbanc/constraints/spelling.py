"""The bytes of a range of characters: as UTF-8, or within a JSON string."""

import functools
import json
from collections.abc import Iterator

from enbanc.constraints.regular import LAST_CHARACTER

Step = tuple[tuple[int, int], ...]
"""The ranges in which one byte may lie."""
Spelling = tuple[Step, ...]

_WIDTHS = (0, 0x7F), (0x80, 0x7FF), (0x800, 0xD7FF), (0xE000, 0xFFFF), (0x10000, LAST_CHARACTER)
_ESCAPED = [*range(0x20), ord('"'), ord("\\")]
_WIDE = 1000
"""A range of so many characters is free text, where models also write escapes such as \\u2019."""


def literal(data: bytes) -> Spelling:
    return tuple(((byte, byte),) for byte in data)


@functools.cache
def in_utf8(first: int, last: int) -> list[Spelling]:
    spellings: list[Spelling] = []
    for low, high in _WIDTHS:
        for start, end in _blocks(max(first, low), min(last, high), 6, len(chr(low).encode())):
            pairs = zip(chr(start).encode(), chr(end).encode(), strict=True)
            spellings.append(tuple((pair,) for pair in pairs))
    return spellings


@functools.cache
def in_json(first: int, last: int) -> list[Spelling]:
    """No control character is raw, and no surrogate stands alone."""
    spellings = [literal(json.dumps(chr(code))[1:-1].encode()) for code in _ESCAPED if first <= code <= last]
    for low, high in (0x20, 0x21), (0x23, 0x5B), (0x5D, LAST_CHARACTER):
        spellings += in_utf8(max(first, low), min(last, high))
    if last - first >= _WIDE:
        for low, high in (0x80, 0xD7FF), (0xE000, 0xFFFF):
            spellings += _escapes(max(first, low), min(last, high))
        if first <= 0x10000 and last == LAST_CHARACTER:
            spellings += [one + two for one in _escapes(0xD800, 0xDBFF) for two in _escapes(0xDC00, 0xDFFF)]
    return spellings


def _escapes(first: int, last: int) -> list[Spelling]:
    return [
        literal(b"\\u") + tuple(_hex_digits(start >> at & 15, end >> at & 15) for at in (12, 8, 4, 0))
        for start, end in _blocks(first, last, 4, 4)
    ]


def _hex_digits(low: int, high: int) -> Step:
    """A capital could start a placeholder, and a name in its place would break the escape."""
    kinds = (0, 9, ord("0")), (10, 15, ord("a") - 10)
    return tuple((base + max(low, a), base + min(high, b)) for a, b, base in kinds if low <= b and a <= high)


def _blocks(first: int, last: int, bits: int, digits: int) -> Iterator[tuple[int, int]]:
    """Cuts a range into parts in which each digit of so many bits has a range of its own."""
    for low in ((1 << bits * place) - 1 for place in range(1, digits if first <= last else 0)):
        if first | low != last | low and (first & low or last & low != low):
            middle = first | low if first & low else (last & ~low) - 1
            yield from _blocks(first, middle, bits, digits)
            yield from _blocks(middle + 1, last, bits, digits)
            return
    if first <= last:
        yield first, last
