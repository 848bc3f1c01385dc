"""What a worker sends back: the lists of one pass, as columns.

An answer is its head, any stock, its lists, any fine lists that were asked for since, and a checksum.
"""

import hashlib
import math
import struct
import zlib
from typing import Annotated, NamedTuple

import msgspec
import numpy as np
from msgspec import Meta

from enbanc.decoding.arrays import F64, I32, I64, U8, Lists, Records
from enbanc.decoding.coarse import COARSE, DROPPED_BITS, LEAST_CODE
from enbanc.decoding.codes import MAX_CODE, entry_token
from enbanc.decoding.noise import mix
from enbanc.forest import rice
from enbanc.forest.errors import ProtocolError
from enbanc.forest.stock import Stock
from enbanc.forest.work import MAX_NODES, Count
from enbanc.jit import inline_kernel, kernel, lean_kernel

_HEAD = struct.Struct("<qq8sIff???I")
"""`Head`, with a flag for its stock, and the size of the answer's own lists."""
_SERIAL, _SIZE, _CHECKSUM = struct.Struct("<q"), struct.Struct("<I"), struct.Struct("<I")

SCORED, CAPPED, MODEL_FAILED = range(3)
"""A position's outcome. Unless it was scored, its list is empty."""
REMARK = np.dtype([("outcome", "u1"), ("missing", "<i8")])
"""`missing` is the mass outside the top K of a row that the firm rebuilt. Blank remarks are not sent."""
_REMARK_AT = np.dtype([("row", "<u4"), *REMARK.descr])

_CUTOFF_SHIFT, _CUTOFF_BIAS = 43, 1023 - 16 << 9
"""A cut-off is rounded up to a 16-bit float with nine bits of mantissa. It spans 2 ** -16 to 2 ** 112."""
_COARSE_CUTOFF_BITS = 6
"""A coarse list's loses so many more."""
SEAL_MASK = 0xFFFFFFFF
_MALFORMED = "the lists' lengths do not add up"


def model_tag(fingerprint: str) -> bytes:
    return hashlib.sha256(fingerprint.encode()).digest()[:8]


class Head(NamedTuple):
    mirror: int
    serial: int
    """Of the last work that the mirror had applied when the pass began."""
    model: bytes
    number: int
    """Counts this mirror's answers, so that a gap shows."""
    backlog_s: float = 0.0
    """The work that this pass left for later ones, over all coordinators. Exactly 0 if there is none."""
    token_s: float = 0.0
    """How much longer one more token makes a pass, or 0 until passes of enough sizes have been timed."""
    leaving: bool = False
    """Whether the server is about to stop, and would have its sessions moved to the firm's others."""
    unproven: bool = False
    """Whether its lists still await a probe. The mirror's next answer comes only if that is passed."""
    stock: Stock | None = None
    """If what the server holds has changed."""


class Columns(NamedTuple):
    nodes: I64
    seal: int
    """Of the prefixes that were scored: see `seal_of`."""
    levels: I64
    lists: Lists
    remarks: Records


class Refinement(NamedTuple):
    """The fine lists behind earlier coarse ones, for which a probe has already vouched."""

    serial: int
    """Of the last work that the mirror had applied when they were sent."""
    scores: Columns


class _Packed(msgspec.Struct, array_like=True, gc=False):
    seal: Annotated[int, Meta(ge=0, le=SEAL_MASK)]
    counts: tuple[Count, Count, Count, Count, Count]
    """Of the coarse lists, the other lists, the entries of each kind, and the distinct tokens."""
    top: Annotated[int, Meta(ge=0, le=0xFFFF)]
    """The highest cut-off. The others are sent as steps down from it."""
    remarks: bytes
    numbers: bytes


_DECODER, _STOCK = msgspec.msgpack.Decoder(_Packed), msgspec.msgpack.Decoder(Stock)
_Counts = tuple[int, int, int, int, int]
_NONE = np.zeros(0, np.int64)
NO_COLUMNS = Columns(_NONE, 0, _NONE, Lists(np.zeros(1, np.int64), _NONE, np.zeros(0)), np.zeros(0, REMARK))


@inline_kernel
def sealed(seal: int, node: int, digest: int) -> int:
    """The seal with one more node."""
    return seal + (mix(digest, node) & SEAL_MASK) & SEAL_MASK


@lean_kernel
def seal_of(nodes: I64, digests: I64) -> int:
    """It stands for all the nodes' digests, in any order."""
    seal = 0
    for index, node in enumerate(nodes):
        seal = sealed(seal, node, digests[index])
    return seal


@kernel
def _sizes(counts: _Counts) -> I64:
    """Of the columns of numbers: node steps, levels, lengths, cut-offs, token gaps, codes and the dictionary.

    Cut-offs and codes take two each, since those of coarse lists are much smaller numbers.
    """
    count, total = counts[0] + counts[1], counts[2] + counts[3]
    return np.array([count, count, count, counts[0], counts[1], total, counts[2], counts[3], counts[4]])


@kernel
def _cut(numbers: I64, count: int, total: int) -> tuple[I64, I64, I64, I64, I64, I64, I64]:
    lists, entries = numbers[: 4 * count].reshape(4, count), numbers[4 * count :]
    return (
        lists[0],
        lists[1],
        lists[2],
        lists[3],
        entries[:total],
        entries[total : 2 * total],
        entries[2 * total :],
    )


@kernel
def _index(entries: I64, dictionary: I64) -> tuple[I32, int]:
    """Write the gaps between the tokens in use. Returns each token's place among them, and their number."""
    places = np.zeros(entry_token(entries.max()) + 1 if len(entries) else 0, np.int32)
    for entry in entries:
        places[entry_token(entry)] = 1
    distinct, previous = 0, -1
    for token in range(len(places)):
        if places[token]:
            places[token], dictionary[distinct] = distinct, token - previous - 1
            distinct, previous = distinct + 1, token
    return places, distinct


@inline_kernel
def _rounded_up(cutoff: float) -> int:
    bits = int(np.float64(cutoff).view(np.int64)) + (1 << _CUTOFF_SHIFT) - 1 >> _CUTOFF_SHIFT
    return max(bits - _CUTOFF_BIAS, int(cutoff > 0))


@kernel
def _pack(
    nodes: I64, levels: I64, ends: I64, entries: I64, cutoffs: F64, remarks: Records
) -> tuple[_Counts, int, Records, U8]:
    """The last four fields of `_Packed`. The lists go in order of node."""
    count, total = len(nodes), ends[-1]
    coarse_lists = coarse_entries = top = remarked = 0
    for index in range(count):
        coarse_lists += levels[index] == COARSE
        coarse_entries += (levels[index] == COARSE) * (ends[index + 1] - ends[index])
        top = max(top, _rounded_up(cutoffs[index]))
    numbers, sent = np.empty(4 * count + 3 * total, np.int64), np.empty(count, _REMARK_AT)
    steps, kinds, lengths, falls, gaps, codes, dictionary = _cut(numbers, count, total)
    places, distinct = _index(entries[:total], dictionary)
    next_fall, next_code = np.array([coarse_lists, 0]), np.array([coarse_entries, 0])  # by coarseness
    node = at = 0
    for row, index in enumerate(np.argsort(nodes)):
        coarse, cutoff, remark = int(levels[index] == COARSE), _rounded_up(cutoffs[index]), remarks[index]
        steps[row], node = nodes[index] - node, nodes[index]
        kinds[row], lengths[row] = levels[index], ends[index + 1] - ends[index]
        falls[next_fall[coarse]] = (top - cutoff >> _COARSE_CUTOFF_BITS * coarse) + 1 if cutoff else 0
        next_fall[coarse] += 1
        sent[remarked]["row"], sent[remarked]["outcome"] = row, remark["outcome"]
        sent[remarked]["missing"] = remark["missing"]
        remarked += remark["outcome"] != SCORED or remark["missing"] != 0
        previous = -1
        for entry in entries[ends[index] : ends[index + 1]]:
            place = places[entry_token(entry)]
            gaps[at], at, previous = place - previous - 1, at + 1, place
            codes[next_code[coarse]] = (MAX_CODE - entry & 0xFFFF) >> DROPPED_BITS * coarse
            next_code[coarse] += 1
    counts = coarse_lists, count - coarse_lists, coarse_entries, total - coarse_entries, distinct
    return counts, top, sent[:remarked], rice.pack(numbers, _sizes(counts))


@kernel
def _join(numbers: I64, counts: _Counts, top: int, cutoffs: F64, ends: I64) -> bool:
    """Undo `_pack`, in place: the steps become the nodes, and the gaps the entries."""
    count, total = len(cutoffs), counts[2] + counts[3]
    nodes, levels, lengths, falls, entries, codes, dictionary = _cut(numbers, count, total)
    node, ends[0], token, coarse_lists, coarse_entries = 0, 0, -1, 0, 0
    for row in range(count):
        nodes[row] = node = node + nodes[row]
        ends[row + 1] = ends[row] + lengths[row]
        coarse_lists += levels[row] == COARSE
        coarse_entries += (levels[row] == COARSE) * lengths[row]
    for place in range(len(dictionary)):
        dictionary[place] = token = token + dictionary[place] + 1
    if (coarse_lists, coarse_entries, ends[-1]) != (counts[0], counts[2], total) or token >= 1 << 31:
        return False
    fine_fall, coarse_fall, fine_code, coarse_code = coarse_lists, 0, coarse_entries, 0
    for row in range(count):
        coarse, place = int(levels[row] == COARSE), -1
        fall, own = falls[coarse_fall if coarse else fine_fall], codes[coarse_code if coarse else fine_code :]
        coarse_fall, fine_fall = coarse_fall + coarse, fine_fall + 1 - coarse
        coarse_code, fine_code = coarse_code + coarse * lengths[row], fine_code + (1 - coarse) * lengths[row]
        cutoff = top - (fall - 1 << _COARSE_CUTOFF_BITS * coarse)
        if fall and cutoff < 1:
            return False
        cutoffs[row] = np.int64(cutoff + _CUTOFF_BIAS << _CUTOFF_SHIFT).view(np.float64) if fall else 0
        listed = entries[ends[row] : ends[row + 1]]
        for at in range(len(listed)):
            place, code = place + listed[at] + 1, MAX_CODE - (own[at] << DROPPED_BITS * coarse)
            if place >= len(dictionary) or code < LEAST_CODE * coarse:
                return False
            listed[at] = dictionary[np.uint64(place)] << 16 | code
    return True


@kernel
def _unpack(data: U8, counts: _Counts, top: int) -> tuple[bool, I64, I64, I64, I64, F64]:
    """Whether the numbers add up; then the nodes and levels, and the `Lists`."""
    count, total = counts[0] + counts[1], counts[2] + counts[3]
    numbers, whole = rice.unpack(data, _sizes(counts))
    cutoffs, ends = np.empty(count), np.empty(count + 1, np.int64)
    whole = whole and _join(numbers, counts, top, cutoffs, ends)
    return whole, numbers[:count], numbers[count : 2 * count], ends, numbers[4 * count :][:total], cutoffs


def _encoded(columns: Columns) -> bytes:
    if not len(columns.nodes):
        return b""
    counts, top, remarks, numbers = _pack(columns.nodes, columns.levels, *columns.lists, columns.remarks)
    return msgspec.msgpack.encode(_Packed(columns.seal, counts, top, remarks.tobytes(), numbers.tobytes()))


def _decoded(data: memoryview) -> Columns:
    packed = _DECODER.decode(data)
    coarse, fine, coarse_entries, fine_entries, distinct = counts = packed.counts
    # These bound what it expands to. No fine part of a distribution packs into less than a byte an entry.
    bounded = coarse + fine <= MAX_NODES and coarse_entries + fine_entries <= len(data) + 2 * MAX_NODES
    if not (bounded and distinct <= coarse_entries + fine_entries and coarse + fine <= 2 * len(data)):
        raise ProtocolError(_MALFORMED)
    whole, nodes, levels, *lists = _unpack(np.frombuffer(packed.numbers, np.uint8), counts, packed.top)
    if not whole:
        raise ProtocolError(_MALFORMED)
    remarks = np.zeros(len(nodes), REMARK)
    if packed.remarks:
        sent = np.frombuffer(packed.remarks, _REMARK_AT)
        remarks[sent["row"]] = sent[["outcome", "missing"]]
    return Columns(nodes, packed.seal, levels, Lists._make(lists), remarks)


def with_checksum(body: bytes) -> bytes:
    return body + _CHECKSUM.pack(zlib.crc32(body))


def encode(head: Head, columns: Columns) -> bytes:
    lists, stock = _encoded(columns), msgspec.msgpack.encode(head.stock) if head.stock else b""
    fixed = _HEAD.pack(*head[:-1], bool(stock), len(lists))
    return with_checksum(fixed + (_SIZE.pack(len(stock)) + stock if stock else b"") + lists)


def with_refinement(payload: bytes, refinement: Refinement) -> bytes:
    """`payload` is as `encode` gave it."""
    more = _SERIAL.pack(refinement.serial) + _encoded(refinement.scores)
    (checksum,) = _CHECKSUM.unpack(payload[-_CHECKSUM.size :])
    return payload[: -_CHECKSUM.size] + more + _CHECKSUM.pack(zlib.crc32(more, checksum))


def decode(payload: bytes) -> tuple[Head, Columns, Refinement | None]:
    """The lists come in order of node."""
    body, refinement = memoryview(payload)[: -_CHECKSUM.size], None
    if payload[-_CHECKSUM.size :] != _CHECKSUM.pack(zlib.crc32(body)):
        raise ProtocolError("an answer is damaged")
    try:
        *fields, has_stock, size = _HEAD.unpack_from(body)
        start, stock = _HEAD.size, None
        if has_stock:
            start += _SIZE.size + _SIZE.unpack_from(body, start)[0]
            stock = _STOCK.decode(body[_HEAD.size + _SIZE.size : start])
        if (end := start + size) > len(body):
            raise ProtocolError(_MALFORMED)
        columns = _decoded(body[start:end]) if size else NO_COLUMNS
        if end < len(body):
            refinement = Refinement(_SERIAL.unpack_from(body, end)[0], _decoded(body[end + _SERIAL.size :]))
    except (struct.error, msgspec.DecodeError, RecursionError, ValueError, IndexError) as error:
        raise ProtocolError(f"malformed scores: {error}") from None
    head = Head._make((*fields, stock))
    if not (0 <= head.backlog_s < math.inf and 0 <= head.token_s < math.inf):
        raise ProtocolError("an answer's times are not lengths of time")
    return head, columns, refinement
