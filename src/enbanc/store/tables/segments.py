"""How tokens and their provenance are laid out on disk. See journal/store-at-scale.md.

One append is one segment, and segments are joined by plain concatenation. Integers are little-endian.
A segment gives its servers in one of two ways, whichever is shorter:

    count: u16 | firms: u16   | token bytes << 4 | server bits: u8 | tokens | matrix
    count: u16 | changes: u16 | token bytes << 4 | 15: u8          | tokens | (cell: u16, server: u8)...

The matrix has a row for each token and a column for each firm, first cell in the highest bits, with as few
bits a cell as its largest number needs. The changes are the cells that differ from the row above, so a
session that stays on its servers pays nothing for them, whatever their numbers.

Each page, and each tail, can be read by itself. One that would begin with changes begins with an *opening*:
a matrix of no tokens, whose one row is that of the token before.
"""

import struct
from collections.abc import Iterator, Sequence
from itertools import groupby
from typing import NamedTuple

from enbanc.domain.session import Span

MAX_TOKENS = 0xFFFF

_HEADER, _CHANGE = struct.Struct("<HHB"), struct.Struct("<HB")
_CHANGES = 15
"""In place of the server bits."""
_MAX_CELLS = 0xFFFF
_TOKEN_CODES = {2: "H", 4: "I"}
_DIGITS = b"0123456789abcdef"
_TO_DIGITS = bytes.maketrans(bytes(range(16)), _DIGITS)
_FROM_DIGITS = bytes.maketrans(_DIGITS, bytes(range(16)))
_BELOW = {bits: bytes(range(1 << bits)) for bits in (0, 1, 4)}


class Packed(NamedTuple):
    opening: bytes
    """What must go first if the segment begins a page or tail."""
    segment: bytes


def pack(tokens: Sequence[int], servers: bytes) -> bytes:
    """A segment that can be read by itself."""
    return pack_after(b"", tokens, servers).segment


def pack_after(before: bytes, tokens: Sequence[int], servers: bytes) -> Packed:
    """`before` is the provenance of the token that comes before these, or empty if that is unknown."""
    count = len(tokens)
    if not count:
        return Packed(b"", b"")
    firms, spare = divmod(len(servers), count)
    if spare or not firms or count > MAX_TOKENS:
        raise ValueError(f"{len(servers)} server numbers cannot be the provenance of {count} tokens")
    bits, cells = _pack_servers(servers)
    if cells and len(before) == firms and len(servers) <= _MAX_CELLS:
        changes = _changes(before, servers)
        if len(changes) < len(cells):
            opening = _segment((), firms, *_pack_servers(before))
            return Packed(opening, _segment(tokens, len(changes) // _CHANGE.size, _CHANGES, changes))
    return Packed(b"", _segment(tokens, firms, bits, cells))


def tokens(data: bytes) -> list[int]:
    found: list[int] = []
    for count, _, width, _, at in _segments(data):
        found += struct.unpack_from(f"<{count}{_TOKEN_CODES[width]}", data, at)
    return found


def spans(data: bytes) -> list[Span]:
    """The provenance of a whole session's segments, in the longest runs possible."""
    found, start = [], 0
    for servers, run in groupby(_server_rows(data)):
        count = sum(1 for _ in run)
        found.append(Span(start, count, servers))
        start += count
    return found


def last_servers(data: bytes) -> bytes:
    """The provenance of the last token, if there is one."""
    matrices = (at - _HEADER.size for *_, bits, at in _segments(data) if bits != _CHANGES)
    return [b"", *_server_rows(data[max(matrices, default=0) :])][-1]


def _segment(tokens: Sequence[int], listed: int, bits: int, servers: bytes) -> bytes:
    count, width = len(tokens), 2 if max(tokens, default=0) <= 0xFFFF else 4
    layout = f"<HHB{count}{_TOKEN_CODES[width]}"
    return struct.pack(layout, count, listed, width << 4 | bits, *tokens) + servers


def _segments(data: bytes) -> Iterator[tuple[int, int, int, int, int]]:
    """The fields of each header, and where its tokens begin."""
    at = 0
    while at < len(data):
        count, listed, sizes = _HEADER.unpack_from(data, at)
        width, bits = divmod(sizes, 16)
        at += _HEADER.size
        yield count, listed, width, bits, at
        at += count * width + _servers_size(count, listed, bits)


def _servers_size(count: int, listed: int, bits: int) -> int:
    return listed * _CHANGE.size if bits == _CHANGES else _bytes_for((count or 1) * listed, bits)


def _server_rows(data: bytes) -> Iterator[bytes]:
    row = b""
    for count, listed, width, bits, at in _segments(data):
        at += count * width
        packed = data[at : at + _servers_size(count, listed, bits)]
        if bits == _CHANGES:
            rows = _changed_rows(row, count, packed)
        else:
            cells = (count or 1) * listed
            matrix = _unpack_servers(packed, cells, bits)
            rows = [matrix[first : first + listed] for first in range(0, cells, listed)]
        row = rows[-1]
        yield from rows[:count]


def _changes(before: bytes, servers: bytes) -> bytes:
    above = before + servers[: -len(before)]
    if above == servers:
        return b""
    return b"".join(_CHANGE.pack(cell, new) for cell, new in enumerate(servers) if new != above[cell])


def _changed_rows(row: bytes, count: int, changes: bytes) -> list[bytes]:
    if not (row and count):
        raise ValueError("a segment has changes to nothing")
    rows: list[bytes] = []
    for cell, server in _CHANGE.iter_unpack(changes):
        token, firm = divmod(cell, len(row))
        rows += [row] * (token - len(rows))
        row = row[:firm] + bytes([server]) + row[firm + 1 :]
    return rows + [row] * (count - len(rows))


def _pack_servers(servers: bytes) -> tuple[int, bytes]:
    """Reads the cells as the digits of one number, which is much quicker than NumPy at this size."""
    for bits, fitting in _BELOW.items():
        if not servers.translate(None, fitting):
            number = int(servers.translate(_TO_DIGITS), 1 << bits) if bits else 0
            return bits, number.to_bytes(_bytes_for(len(servers), bits))
    return 8, servers


def _unpack_servers(packed: bytes, cells: int, bits: int) -> bytes:
    if bits == 8:
        return packed
    digits = format(int.from_bytes(packed), f"0{cells}{'x' if bits == 4 else 'b'}")
    return digits.encode().translate(_FROM_DIGITS)


def _bytes_for(cells: int, bits: int) -> int:
    return (cells * bits + 7) // 8
