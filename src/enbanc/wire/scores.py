"""What a worker sends back: the lists of one pass, as columns."""

import hashlib
import struct
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import I64, U16, Lists
from enbanc.decoding.codes import entry_token
from enbanc.jit import kernel
from enbanc.wire import varint
from enbanc.wire.errors import ProtocolError

_HEAD = struct.Struct("<qq8sIII")
_LIST = np.dtype([("digest", "<u4"), ("cutoff", "<f4")])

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
    ks: I64
    """What each node asked for."""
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


def encode(head: Head, columns: Columns) -> bytes:
    ends, entries, cutoffs = columns.lists
    gaps, codes = _split(ends, entries)
    rows = np.empty(len(cutoffs), _LIST)
    rows["digest"], rows["cutoff"] = columns.digests & DIGEST_MASK, cutoffs
    numbers = varint.pack(np.concatenate((columns.nodes, columns.ks, np.diff(ends))))
    parts = rows.tobytes(), codes.tobytes(), numbers, varint.pack(gaps)
    return b"".join((_HEAD.pack(*head, len(rows), len(codes)), *parts))


def decode(payload: bytes) -> tuple[Head, Columns]:
    try:
        *head, count, total = _HEAD.unpack_from(payload)
        rows = np.frombuffer(payload, _LIST, count, _HEAD.size)
        codes = np.frombuffer(payload, "<u2", total, _HEAD.size + rows.nbytes)
    except (struct.error, ValueError) as error:
        raise ProtocolError(f"malformed scores: {error}") from None
    numbers = varint.unpack(memoryview(payload)[_HEAD.size + rows.nbytes + codes.nbytes :])
    if len(numbers) != 3 * count + total or numbers[2 * count : 3 * count].sum() != total:
        raise ProtocolError("the lists' lengths do not add up")
    nodes, ks, counts = numbers[: 3 * count].reshape(3, count)
    ends = np.concatenate(([0], np.cumsum(counts)))
    lists = Lists(ends, _join(ends, numbers[3 * count :], codes), rows["cutoff"].astype(np.float64))
    return Head(*head), Columns(nodes, rows["digest"].astype(np.int64), ks, lists)
