"""How tokens and their provenance are laid out on disk.

One append is one segment, and segments are joined by plain concatenation:

    count: u16 | firms: u16 | token bytes << 4 | server bits: u8 | tokens | servers

Integers are little-endian. `servers` is the count x firms matrix, first cell in the highest bits,
with as few bits a cell as its largest number needs: none for one server a firm, one for two.
"""

import struct
from collections.abc import Iterator, Sequence
from itertools import groupby

from enbanc.domain.session import Span

MAX_TOKENS = 0xFFFF

_HEADER = struct.Struct("<HHB")
_TOKEN_CODES = {2: "H", 4: "I"}
_DIGITS = b"0123456789abcdef"
_TO_DIGITS = bytes.maketrans(bytes(range(16)), _DIGITS)
_FROM_DIGITS = bytes.maketrans(_DIGITS, bytes(range(16)))
_BELOW = {bits: bytes(range(1 << bits)) for bits in (0, 1, 4)}


def pack(tokens: Sequence[int], servers: bytes) -> bytes:
    count = len(tokens)
    if not count:
        return b""
    firms, spare = divmod(len(servers), count)
    if spare or not firms or count > MAX_TOKENS:
        raise ValueError(f"{len(servers)} server numbers cannot be the provenance of {count} tokens")
    width = 2 if max(tokens) <= 0xFFFF else 4
    bits, cells = _pack_servers(servers)
    return struct.pack(f"<HHB{count}{_TOKEN_CODES[width]}", count, firms, width << 4 | bits, *tokens) + cells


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
    start = max((at - _HEADER.size for *_, at in _segments(data)), default=0)
    return [b"", *_server_rows(data[start:])][-1]


def _segments(data: bytes) -> Iterator[tuple[int, int, int, int, int]]:
    at = 0
    while at < len(data):
        count, firms, sizes = _HEADER.unpack_from(data, at)
        width, bits = divmod(sizes, 16)
        at += _HEADER.size
        yield count, firms, width, bits, at
        at += count * width + _bytes_for(count * firms, bits)


def _server_rows(data: bytes) -> Iterator[bytes]:
    for count, firms, width, bits, at in _segments(data):
        at += count * width
        cells = count * firms
        matrix = _unpack_servers(data[at : at + _bytes_for(cells, bits)], cells, bits)
        yield from (matrix[row : row + firms] for row in range(0, cells, firms))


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
