"""What a worker sends back: the lists of one pass, as columns."""

import hashlib
import math
import struct
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F64, I32, I64, U8, Lists, Records
from enbanc.decoding.codes import MAX_CODE, entry_token
from enbanc.forest import rice
from enbanc.forest.errors import ProtocolError
from enbanc.jit import kernel

_HEAD = struct.Struct("<qq8sI?ffI??IIII")
_LIST = np.dtype([("digest", "<u4"), ("cutoff", "<u2")])
_ROWS_AT, _ROW_BYTES = _HEAD.size, _LIST.itemsize

SCORED, CAPPED, MODEL_FAILED = range(3)
"""A position's outcome. Unless it was scored, its list is empty."""
REMARK = np.dtype([("outcome", "u1"), ("missing", "<i8")])
"""`missing` is the mass outside the top K of a row that the firm rebuilt. Blank remarks are not sent."""
_REMARK_AT = np.dtype([("row", "<u4"), *REMARK.descr])
_REMARK_BYTES = _REMARK_AT.itemsize

_CUTOFF_SHIFT, _CUTOFF_BIAS = 43, 1023 - 16 << 9
"""A cut-off travels as a 16-bit float with nine bits of mantissa. It spans 2 ** -16 to 2 ** 112."""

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
    warm: bool = True
    """Whether the model has read every session that is under way, and so could take any of them over."""
    backlog_s: float = 0.0
    """The work that this pass left for later ones, over all coordinators. Exactly 0 if there is none."""
    token_s: float = 0.0
    """How much longer one more token makes a pass, or 0 until passes of enough sizes have been timed."""
    elsewhere: int = 0
    """How many of other coordinators' sessions have their home at this server."""
    leaving: bool = False
    """Whether the server is about to stop, and would have its sessions moved to the firm's others."""
    unproven: bool = False
    """Whether its lists still await a probe. The mirror's next answer comes only if that is passed."""


class Columns(NamedTuple):
    nodes: I64
    digests: I64
    levels: I64
    lists: Lists
    remarks: Records


@kernel
def _sizes(count: int, total: int, distinct: int) -> I64:
    """Of the columns of numbers: node steps, levels, lengths, token gaps, codes and the dictionary."""
    return np.array([count, count, count, total, total, distinct])


@kernel
def _cut(numbers: I64, count: int, total: int) -> tuple[I64, I64, I64, I64, I64, I64]:
    lists, entries = numbers[: 3 * count].reshape(3, count), numbers[3 * count :]
    return lists[0], lists[1], lists[2], entries[:total], entries[total : 2 * total], entries[2 * total :]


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


@kernel
def _split(columns: Columns, order: I64, rows: Records, numbers: I64) -> int:
    """Fill in `rows` and `numbers`, with the lists in that order. Returns the dictionary's size."""
    ends, entries, cutoffs = columns.lists
    steps, levels, lengths, gaps, codes, dictionary = _cut(numbers, len(rows), ends[-1])
    places, distinct = _index(entries[: ends[-1]], dictionary)
    node = at = 0
    for row, index in enumerate(order):
        rounded_up = np.float64(cutoffs[index]).view(np.int64) + (1 << _CUTOFF_SHIFT) - 1 >> _CUTOFF_SHIFT
        rows[row]["cutoff"] = max(rounded_up - _CUTOFF_BIAS, int(cutoffs[index] > 0))
        rows[row]["digest"] = columns.digests[index] & DIGEST_MASK
        steps[row], node = columns.nodes[index] - node, columns.nodes[index]
        levels[row], lengths[row] = columns.levels[index] - 1, ends[index + 1] - ends[index]
        previous = -1
        for entry in entries[ends[index] : ends[index + 1]]:
            place = places[entry_token(entry)]
            gaps[at], codes[at] = place - previous - 1, MAX_CODE - entry & 0xFFFF
            at, previous = at + 1, place
    return distinct


@kernel
def _join(rows: Records, numbers: I64, total: int, cutoffs: F64, ends: I64, digests: I64) -> bool:
    """Undo `_split`, in place: the steps become the nodes, and the gaps the entries."""
    nodes, levels, lengths, entries, codes, dictionary = _cut(numbers, len(rows), total)
    node, ends[0], token = 0, 0, -1
    for row in range(len(rows)):
        code, digests[row] = np.int64(rows[row]["cutoff"]), rows[row]["digest"]
        cutoffs[row] = np.int64(code + _CUTOFF_BIAS << _CUTOFF_SHIFT).view(np.float64) if code else 0
        nodes[row] = node = node + nodes[row]
        levels[row], ends[row + 1] = levels[row] + 1, ends[row] + lengths[row]
    for place in range(len(dictionary)):
        dictionary[place] = token = token + dictionary[place] + 1
    if ends[-1] != total or token >= 1 << 31:
        return False
    for row in range(len(rows)):
        place = -1
        for at in range(np.uint64(ends[row]), np.uint64(ends[row + 1])):
            place += entries[at] + 1
            if place >= len(dictionary):
                return False
            entries[at] = dictionary[np.uint64(place)] << 16 | MAX_CODE - codes[at] & 0xFFFF
    return True


@kernel
def _unpack(
    data: U8, start: int, count: int, total: int, distinct: int
) -> tuple[bool, I64, I64, I64, I64, I64, F64]:
    """Whether the numbers from `start` on add up; then the nodes, digests and levels, and the `Lists`."""
    numbers, whole = rice.unpack(data[start:], _sizes(count, total, distinct))
    rows = np.frombuffer(data[_ROWS_AT : _ROWS_AT + count * _ROW_BYTES], _LIST)
    cutoffs, ends, digests = np.empty(count), np.empty(count + 1, np.int64), np.empty(count, np.int64)
    whole = whole and _join(rows, numbers, total, cutoffs, ends, digests)
    entries = numbers[3 * count : 3 * count + total]
    return whole, numbers[:count], digests, numbers[count : 2 * count], ends, entries, cutoffs


@kernel
def _remarked(remarks: Records, order: I64) -> I64:
    rows, count = np.empty(len(order), np.int64), 0
    for row, index in enumerate(order):
        rows[count] = row
        count += remarks[index]["outcome"] != SCORED or remarks[index]["missing"] != 0
    return rows[:count]


@kernel
def _pack(
    nodes: I64, digests: I64, levels: I64, ends: I64, entries: I64, cutoffs: F64, remarks: Records
) -> tuple[U8, U8, int, int]:
    """The rows with the remarks after them, the numbers, and how many tokens and remarks there are."""
    count, total, order = len(nodes), ends[-1], np.argsort(nodes)
    remarked, remarks_at = _remarked(remarks, order), count * _ROW_BYTES
    front = np.empty(remarks_at + len(remarked) * _REMARK_BYTES, np.uint8)
    rows, sent = np.frombuffer(front[:remarks_at], _LIST), np.frombuffer(front[remarks_at:], _REMARK_AT)
    for at, row in enumerate(remarked):
        sent[at]["row"], remark = row, remarks[order[row]]
        sent[at]["outcome"], sent[at]["missing"] = remark["outcome"], remark["missing"]
    numbers = np.empty(3 * (count + total), np.int64)
    distinct = _split(
        Columns(nodes, digests, levels, Lists(ends, entries, cutoffs), remarks), order, rows, numbers
    )
    return front, rice.pack(numbers, _sizes(count, total, distinct)), distinct, len(remarked)


def encode(head: Head, columns: Columns) -> bytes:
    front, numbers, distinct, remarks = _pack(*columns[:3], *columns.lists, columns.remarks)
    sizes = len(columns.nodes), columns.lists.ends.item(-1), distinct, remarks
    return _HEAD.pack(*head, *sizes) + front.tobytes() + numbers.tobytes()


def decode(payload: bytes) -> tuple[Head, Columns]:
    """The lists come in order of node."""
    try:
        *fields, count, total, distinct, remarked = _HEAD.unpack_from(payload)
        remarks_at = _ROWS_AT + count * _ROW_BYTES
        if (start := remarks_at + remarked * _REMARK_AT.itemsize) > len(payload):
            raise ValueError("they are cut short")
        remarks = np.zeros(count, REMARK)
        if remarked:
            sent = np.frombuffer(payload, _REMARK_AT, remarked, remarks_at)
            remarks[sent["row"]] = sent[["outcome", "missing"]]
    except (struct.error, ValueError, IndexError) as error:
        raise ProtocolError(f"malformed scores: {error}") from None
    head = Head._make(fields)
    if not (0 <= head.backlog_s < math.inf and 0 <= head.token_s < math.inf):
        raise ProtocolError("an answer's times are not lengths of time")
    if distinct <= total <= len(payload):  # no part of a distribution packs into less than a byte an entry
        whole, nodes, digests, levels, *lists = _unpack(
            np.frombuffer(payload, np.uint8), start, count, total, distinct
        )
        if whole:
            return head, Columns(nodes, digests, levels, Lists._make(lists), remarks)
    raise ProtocolError("the lists' lengths do not add up")
