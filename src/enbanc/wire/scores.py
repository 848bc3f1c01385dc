"""What a worker sends back: the lists of one pass, as columns."""

import hashlib
import struct
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F64, I64, U16, Lists
from enbanc.decoding.codes import entry_token
from enbanc.jit import kernel
from enbanc.wire import varint
from enbanc.wire.errors import ProtocolError
from enbanc.wire.work import LEVELS

_HEAD = struct.Struct("<qq8sIHII")
_LIST = np.dtype([("digest", "<u4"), ("cutoff", "<u2")])

_TINY = 16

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
    price: int = 0
    """The delay that one more node in a pass causes, summed over all sessions, in 1/65536 s."""


class Columns(NamedTuple):
    nodes: I64
    digests: I64
    levels: I64
    lists: Lists


@kernel
def _split(ends: I64, entries: I64) -> tuple[I64, U16]:
    """Each entry's code, and the gap from the token before it, which mostly fits one or two bytes."""
    gaps, codes = np.empty(ends[-1], np.int64), np.empty(ends[-1], np.uint16)
    for index in range(len(ends) - 1):
        previous = -1
        for at in range(ends[index], ends[index + 1]):
            token = entry_token(entries[at])
            gaps[at], codes[at], previous = token - previous - 1, entries[at] & 0xFFFF, token
    return gaps, codes


@kernel
def _join(ends: I64, gaps: I64, codes: U16) -> I64:
    """The entries, written over `gaps`."""
    for index in range(len(ends) - 1):
        token = -1
        for at in range(ends[index], ends[index + 1]):
            token = min(token + gaps[at] + 1, 1 << 31)
            gaps[at] = token << 16 | codes[at]
    return gaps


def _round_up(cutoffs: F64) -> I64:
    """As 16-bit floats with nine bits of mantissa. Scores lie between 2 ** -10 and 2 ** 105."""
    codes = (cutoffs.view(np.int64) + (1 << 43) - 1 >> 43) - (1023 - _TINY << 9)
    return np.maximum(codes, cutoffs > 0)


def encode(head: Head, columns: Columns) -> bytes:
    ends, entries, cutoffs = columns.lists
    gaps, codes = _split(ends, entries)
    rows = np.empty(len(cutoffs), _LIST)
    rows["digest"], rows["cutoff"] = columns.digests & DIGEST_MASK, _round_up(cutoffs)
    steps = np.diff(columns.nodes, prepend=0)
    zigzag = steps << 1 ^ steps >> 63
    numbers = varint.pack(np.concatenate((zigzag, np.diff(ends) * LEVELS + columns.levels - 1)))
    parts = rows.tobytes(), codes.tobytes(), numbers, varint.pack(gaps)
    return b"".join((_HEAD.pack(*head, len(rows), len(codes)), *parts))


def decode(payload: bytes) -> tuple[Head, Columns]:
    try:
        *head, count, total = _HEAD.unpack_from(payload)
        rows = np.frombuffer(payload, _LIST, count, _HEAD.size)
        codes = np.frombuffer(payload, "<u2", total, _HEAD.size + rows.nbytes)
    except (struct.error, ValueError) as error:
        raise ProtocolError(f"malformed scores: {error}") from None
    rest = memoryview(payload)[_HEAD.size + rows.nbytes + codes.nbytes :]
    if len(rest) > varint.LONGEST * (2 * count + total):
        raise ProtocolError("the lists' lengths do not add up")
    numbers = varint.unpack(rest)
    counts, levels = np.divmod(numbers[count : 2 * count], LEVELS)
    if len(numbers) != 2 * count + total or counts.sum() != total:
        raise ProtocolError("the lists' lengths do not add up")
    nodes, ends = np.cumsum(numbers[:count] >> 1 ^ -(numbers[:count] & 1)), np.append(0, np.cumsum(counts))
    cutoffs = (
        np.ldexp(1 + (rows["cutoff"] & 511) / 512, rows["cutoff"] >> 9) * (rows["cutoff"] > 0) / 2**_TINY
    )
    lists = Lists(ends, _join(ends, numbers[2 * count :], codes), cutoffs)
    return Head(*head), Columns(nodes, rows["digest"].astype(np.int64), levels + 1, lists)
