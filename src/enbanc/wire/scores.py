"""What a worker sends back: the lists of one pass, as columns."""

import hashlib
import struct
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import I64, Lists
from enbanc.wire import varint
from enbanc.wire.errors import ProtocolError

_HEAD = struct.Struct("<qq8sIII")
_LIST = np.dtype([("digest", "<u4"), ("cutoff", "<f4")])
_ENTRY = np.dtype([("code", "<u2"), ("token", "<u4")])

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


def encode(head: Head, columns: Columns) -> bytes:
    ends, entries, cutoffs = columns.lists
    numbers = varint.pack(np.concatenate((columns.nodes, columns.ks, np.diff(ends))))
    rows = np.empty(len(cutoffs), _LIST)
    rows["digest"], rows["cutoff"] = columns.digests & DIGEST_MASK, cutoffs
    packed = np.ndarray(int(ends[-1]), "V6", entries, strides=8)
    return b"".join((_HEAD.pack(*head, len(rows), len(numbers)), numbers, rows.tobytes(), packed.tobytes()))


def decode(payload: bytes) -> tuple[Head, Columns]:
    try:
        *head, count, size = _HEAD.unpack_from(payload)
        nodes, ks, counts = varint.unpack(payload[_HEAD.size : _HEAD.size + size]).reshape(3, count)
        rows = np.frombuffer(payload, _LIST, count, _HEAD.size + size)
        packed = np.frombuffer(payload, _ENTRY, offset=_HEAD.size + size + rows.nbytes)
    except (struct.error, ValueError) as error:
        raise ProtocolError(f"malformed scores: {error}") from None
    ends = np.concatenate(([0], np.cumsum(counts)))
    if ends[-1] != len(packed):
        raise ProtocolError("the lists' lengths do not add up")
    entries = packed["token"].astype(np.int64) << 16 | packed["code"]
    lists = Lists(ends, entries, rows["cutoff"].astype(np.float64))
    return Head(*head), Columns(nodes, rows["digest"].astype(np.int64), ks, lists)
