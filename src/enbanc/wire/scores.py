"""What a worker sends back: the lists of one pass, as columns."""

import hashlib
import struct
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import I64, Lists
from enbanc.wire.errors import ProtocolError

_HEAD = struct.Struct("<qq8sII")
_LIST = np.dtype([("node", "<u4"), ("digest", "<u4"), ("k", "<u4"), ("count", "<u4"), ("cutoff", "<f4")])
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
    rows = np.empty(len(columns.nodes), _LIST)
    rows["node"], rows["digest"], rows["k"] = columns.nodes, columns.digests & DIGEST_MASK, columns.ks
    rows["count"], rows["cutoff"] = np.diff(ends), cutoffs
    packed = np.ndarray(int(ends[-1]), "V6", entries, strides=8)
    return b"".join((_HEAD.pack(*head, len(rows)), rows.tobytes(), packed.tobytes()))


def decode(payload: bytes) -> tuple[Head, Columns]:
    try:
        *head, count = _HEAD.unpack_from(payload)
        rows = np.frombuffer(payload, _LIST, count, _HEAD.size)
        packed = np.frombuffer(payload, _ENTRY, offset=_HEAD.size + rows.nbytes)
    except (struct.error, ValueError) as error:
        raise ProtocolError(f"malformed scores: {error}") from None
    ends = np.concatenate(([0], np.cumsum(rows["count"], dtype=np.int64)))
    if ends[-1] != len(packed):
        raise ProtocolError("the lists' lengths do not add up")
    entries = packed["token"].astype(np.int64) << 16 | packed["code"]
    nodes, digests, ks = (rows[name].astype(np.int64) for name in ("node", "digest", "k"))
    return Head(*head), Columns(nodes, digests, ks, Lists(ends, entries, rows["cutoff"].astype(np.float64)))
