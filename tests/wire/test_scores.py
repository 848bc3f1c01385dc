import tracemalloc

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from enbanc.decoding.arrays import Lists
from enbanc.decoding.codes import MAX_CODE
from enbanc.forest import rice, scores
from enbanc.forest.errors import ProtocolError

HEAD = scores.Head(5, 6, b"a model!", 7)
NUMBERS = st.integers(0, 3) | st.integers(0, 2**31 - 1)
LISTS = st.dictionaries(st.integers(0, 200_000), st.integers(0, MAX_CODE - 6000), max_size=40)


def answer(lists):
    """The payload for a list at each node, and what it should say of each."""
    nodes = np.array(list(lists), np.int64)
    entries = [[token << 16 | code for token, code in sorted(codes.items())] for codes in lists.values()]
    flat = np.array([entry for listed in entries for entry in listed], np.int64)
    body = Lists(np.cumsum([0, *map(len, entries)]), flat, nodes % 9 * 1024.0)
    remarks = np.array([(node % 3, node % 2 << 39) for node in lists], scores.REMARK)
    columns = scores.Columns(nodes, nodes * 77, nodes % 4 + 1, body, remarks)
    return scores.encode(HEAD, columns), by_node(columns)


def by_node(columns):
    ends, entries, cutoffs = columns.lists
    return {
        node: (
            columns.digests[at],
            columns.levels[at],
            cutoffs[at],
            columns.remarks[at].item(),
            entries[ends[at] : ends[at + 1]].tolist(),
        )
        for at, node in enumerate(columns.nodes.tolist())
    }


@settings(deadline=None, derandomize=True)
@given(st.lists(st.lists(NUMBERS, max_size=200), min_size=1, max_size=4))
def test_columns_survive_rice_coding(columns):
    numbers = np.array([number for column in columns for number in column], np.int64)
    sizes = np.array(list(map(len, columns)))
    unpacked, whole = rice.unpack(np.frombuffer(rice.pack(numbers, sizes), np.uint8), sizes)
    assert (whole, unpacked.tolist()) == (True, numbers.tolist())


@settings(deadline=None, derandomize=True)
@given(st.dictionaries(st.integers(0, 2**21), LISTS, max_size=20))
def test_an_answer_survives_the_wire(lists):
    payload, expected = answer(lists)
    head, columns = scores.decode(payload)
    assert (head, by_node(columns)) == (HEAD, expected)


def test_an_answer_cut_short_or_padded_is_refused():
    payload, _ = answer({9: {3: 30000, 700: 20000}, 2: {3: 31000}})
    for damaged in [payload + b"\0", *(payload[:size] for size in range(len(payload)))]:
        with pytest.raises(ProtocolError):
            scores.decode(damaged)


def test_an_answer_far_longer_than_its_header_says_is_refused_before_it_is_expanded() -> None:
    payload = bytes(16 << 20)
    tracemalloc.start()
    try:
        with pytest.raises(ProtocolError, match="do not add up"):
            scores.decode(payload)
        assert tracemalloc.get_traced_memory()[1] < 1 << 20
    finally:
        tracemalloc.stop()
