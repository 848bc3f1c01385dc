"""What a worker sends back: the lists of one pass, as columns."""

import hashlib
import struct
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F64, I64, U16, Lists, Records
from enbanc.decoding.codes import entry_token
from enbanc.jit import kernel
from enbanc.wire import varint
from enbanc.wire.errors import ProtocolError
from enbanc.wire.work import LEVELS

_HEAD = struct.Struct("<qq8sIII")
_LIST = np.dtype([("digest", "<u4"), ("cutoff", "<u2")])

_CUTOFF_SHIFT, _CUTOFF_BIAS = 43, 1023 - 16 << 9
"""A cut-off travels as a 16-bit float with nine bits of mantissa. Scores lie from 2 ** -10 to 2 ** 105."""

DIGEST_MASK = 0xFFFFFFFF


def model_tag(fingerprint: str) -> bytes:
    return hashlib.sha256(fingerprint.encode()).digest()[:8]


class Head(NamedTuple):
    mirror: int
    serial: int
    """Of the last work that the mirror had applied when the pass began."""
    model: bytes
    number: int
    """Counts this mirror's answers, so that a gap shows."""


class Columns(NamedTuple):
    nodes: I64
    digests: I64
    levels: I64
    lists: Lists


@kernel
def _split(columns: Columns, rows: Records) -> tuple[U16, I64]:
    """Fill in `rows`. Returns each entry's code, and the numbers that mostly fit one or two bytes.

    Those are each list's step from the node before and its length, then each entry's gap from the
    token before.
    """
    (ends, entries, cutoffs), count = columns.lists, len(rows)
    codes, numbers, node = np.empty(ends[-1], np.uint16), np.empty(2 * count + ends[-1], np.int64), 0
    for index in range(count):
        rounded_up = np.float64(cutoffs[index]).view(np.int64) + (1 << _CUTOFF_SHIFT) - 1 >> _CUTOFF_SHIFT
        rows[index]["cutoff"] = max(rounded_up - _CUTOFF_BIAS, int(cutoffs[index] > 0))
        rows[index]["digest"] = columns.digests[index] & DIGEST_MASK
        step, node = columns.nodes[index] - node, columns.nodes[index]
        numbers[index] = step << 1 ^ step >> 63
        numbers[count + index] = (ends[index + 1] - ends[index]) * LEVELS + columns.levels[index] - 1
        previous = -1
        for at in range(ends[index], ends[index + 1]):
            token = entry_token(entries[at])
            numbers[2 * count + at], codes[at], previous = token - previous - 1, entries[at] & 0xFFFF, token
    return codes, numbers


@kernel
def _join(rows: Records, codes: U16, numbers: I64, cutoffs: F64, ends: I64, digests: I64) -> bool:
    """Undo `_split`, in place: `numbers` become the nodes, the levels and the entries."""
    count, node, ends[0] = len(rows), 0, 0
    for index in range(count):
        code, digests[index] = np.int64(rows[index]["cutoff"]), rows[index]["digest"]
        cutoffs[index] = np.int64(code + _CUTOFF_BIAS << _CUTOFF_SHIFT).view(np.float64) if code else 0
        numbers[index] = node = node + (numbers[index] >> 1 ^ -(numbers[index] & 1))
        size, level = divmod(numbers[count + index], LEVELS)
        ends[index + 1], numbers[count + index] = ends[index] + size, level + 1
    if ends[count] != len(codes):
        return False
    entries = numbers[2 * count :]
    for index in range(count):
        token = -1
        for at in range(np.uint64(ends[index]), np.uint64(ends[index + 1])):
            token = min(token + entries[at] + 1, 1 << 31)
            entries[at] = token << 16 | codes[at]
    return True


def encode(head: Head, columns: Columns) -> bytes:
    rows = np.empty(len(columns.nodes), _LIST)
    codes, numbers = _split(columns, rows)
    parts = rows.tobytes(), codes.tobytes(), varint.pack(numbers)
    return b"".join((_HEAD.pack(*head, len(rows), len(codes)), *parts))


def decode(payload: bytes) -> tuple[Head, Columns]:
    try:
        *head, count, total = _HEAD.unpack_from(payload)
        rows = np.frombuffer(payload, _LIST, count, _HEAD.size)
        codes = np.frombuffer(payload, "<u2", total, _HEAD.size + rows.nbytes)
    except (struct.error, ValueError) as error:
        raise ProtocolError(f"malformed scores: {error}") from None
    rest, expected = memoryview(payload)[_HEAD.size + rows.nbytes + codes.nbytes :], 2 * count + total
    if len(rest) <= varint.LONGEST * expected and len(numbers := varint.unpack(rest)) == expected:
        cutoffs, ends, digests = np.empty(count), np.empty(count + 1, np.int64), np.empty(count, np.int64)
        if _join(rows, codes, numbers, cutoffs, ends, digests):
            lists = Lists(ends, numbers[2 * count :], cutoffs)
            return Head(*head), Columns(numbers[:count], digests, numbers[count : 2 * count], lists)
    raise ProtocolError("the lists' lengths do not add up")
