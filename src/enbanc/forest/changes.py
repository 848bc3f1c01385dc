"""The bytes of what changes in a mirror: the edits to its trees, and its slots' roles and sources."""

import numpy as np

from enbanc.decoding.arrays import I64, U8
from enbanc.forest import rice, varint
from enbanc.forest.errors import ProtocolError
from enbanc.forest.work import ADD, CLOSE, Edits
from enbanc.jit import kernel

NO_EDITS: I64 = np.zeros((0, 4), np.int64)


@kernel
def _pack(edits: I64) -> tuple[int, int, U8]:
    """Four columns: kinds, nodes, children and tokens.

    Most edits act on the node that the last one made or acted on. The kind says so, and the node is left out.
    """
    columns, named, added, last = np.empty((4, len(edits)), np.int64), 0, 0, -1
    for at, (kind, node, child, token) in enumerate(edits):
        columns[0, at], columns[1, named] = 2 * kind + (node != last), node
        columns[2, added], columns[3, added] = child, token
        named, added, last = named + (node != last), added + (kind == ADD), child if kind == ADD else node
    numbers = np.concatenate((columns[0], columns[1, :named], columns[2, :added], columns[3, :added]))
    return named, added, rice.pack(numbers, np.array([len(edits), named, added, added]))


@kernel
def _unpack(data: U8, count: int, named: int, added: int) -> tuple[I64, bool]:
    numbers, whole = rice.unpack(data, np.array([count, named, added, added]))
    edits, node, child, last = np.zeros((count * whole, 4), np.int64), count, count + named, -1
    for at, edit in enumerate(edits):
        edit[0], is_named = numbers[at] >> 1, numbers[at] & 1
        if node + is_named > count + named or child + (edit[0] == ADD) > count + named + added:
            return edits, False
        edit[1] = last = numbers[node] if is_named else last
        node += is_named
        if edit[0] > CLOSE or last < 0:
            return edits, False
        if edit[0] == ADD:
            edit[2] = last = numbers[child]
            edit[3], child = numbers[child + added], child + 1
    return edits, whole and (node, child) == (count + named, count + named + added)


def pack_edits(edits: I64) -> Edits | None:
    if not len(edits):
        return None
    named, added, data = _pack(edits)
    return Edits(len(edits), named, added, data.tobytes())


def unpack_edits(packed: Edits | None) -> I64:
    if packed is None:
        return NO_EDITS
    edits, whole = _unpack(np.frombuffer(packed.data, np.uint8), packed.count, packed.named, packed.added)
    if not whole:
        raise ProtocolError("the edits do not add up")
    return edits


@kernel
def _differences(before: U8, after: U8, usual: int) -> I64:
    pairs, count = np.empty((max(len(before), len(after)), 2), np.int64), 0
    for slot in range(len(pairs)):
        pairs[count, 0], pairs[count, 1] = slot, after[slot] if slot < len(after) else usual
        count += pairs[count, 1] != (before[slot] if slot < len(before) else usual)
    return pairs[:count]


def pack_changes(before: bytes, after: bytes, usual: int) -> bytes:
    """Each has a byte for a slot. Slots beyond its end have the `usual` one."""
    if before == after:
        return b""
    return varint.pack(_differences(np.frombuffer(before, np.uint8), np.frombuffer(after, np.uint8), usual))


def with_changes(values: U8, packed: bytes, slots: int, usual: int) -> U8:
    if not packed and len(values) == slots:
        return values
    changed, numbers = np.full(slots, usual, np.uint8), varint.unpack(packed)
    changed[: len(values)] = values
    if len(numbers) % 2 or (numbers[::2] >= slots).any() or (numbers[1::2] > 255).any():
        raise ProtocolError("a change is for no slot")
    changed[numbers[::2]] = numbers[1::2]
    return changed
