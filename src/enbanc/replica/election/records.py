"""The little that a node must read of PostgreSQL's log by itself: where records begin, and their lengths."""

import struct
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

SEGMENT = 1 << 24
"""Bytes in a file of log."""
PAGE = 8192
HEADER = struct.Struct("=8xQI4x")
"""A page's own place in the log, and how much was left of the record that runs into it."""
_FIRST_HEADER_SIZE = 40
_RECORD = struct.Struct("=I4xQ")
"""A record's length, and the place of the one before."""
_LONGEST = 1 << 30


class _Piece(NamedTuple):
    continues: int
    content: bytes


def begins(file: Path, lsn: int) -> bool:
    """Whether this file, which was blank when it was made, has anything from this place on."""
    later = range(lsn - lsn % PAGE + PAGE, lsn - lsn % SEGMENT + SEGMENT, PAGE)
    return any((piece := _rest_of_page(file, place)) and any(piece.content) for place in (lsn, *later))


def torn_to(file_with: Callable[[int], Path], start: int) -> int:
    """The end of the pages that hold only the beginning of one record from here, and so no commit.

    `file_with` takes a file's number.
    """
    if not (first := _rest_of_page(file_with(start // SEGMENT), start)):
        return start
    length, previous = _RECORD.unpack_from(first.content.ljust(_RECORD.size))
    if len(first.content) >= _RECORD.size and not 0 < start - previous < _LONGEST:
        return start
    end, left = start, length - len(first.content)
    while left > 0:
        end += PAGE - end % PAGE
        piece = _rest_of_page(file_with(end // SEGMENT), end)
        if not piece or piece.continues != left:
            break
        left -= len(piece.content)
    return end


def _rest_of_page(file: Path, lsn: int) -> _Piece | None:
    """None unless the page has been written. A file that is reused has pages of an earlier place."""
    address = lsn - lsn % PAGE
    try:
        with file.open("rb") as log:
            log.seek(address % SEGMENT)
            page = log.read(PAGE).ljust(PAGE, b"\0")
    except FileNotFoundError:
        return None
    named, continues = HEADER.unpack_from(page)
    header = HEADER.size if address % SEGMENT else _FIRST_HEADER_SIZE
    return _Piece(continues, page[max(header, lsn % PAGE) :]) if named == address else None
