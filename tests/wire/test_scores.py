import tracemalloc

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from enbanc.decoding.arrays import Lists
from enbanc.decoding.coarse import LEAST_CODE
from enbanc.decoding.codes import MAX_CODE
from enbanc.forest import rice, scores
from enbanc.forest.errors import ProtocolError

HEAD = scores.Head(5, 6, b"a model!", 7)
NUMBERS = st.integers(0, 3) | st.integers(0, 2**31 - 1)
TOKENS = st.integers(0, 200_000)
FINE = st.tuples(st.integers(1, 5), st.dictionaries(TOKENS, st.integers(0, MAX_CODE - 6000), max_size=40))
COARSE = st.tuples(st.just(0), st.dictionaries(TOKENS, st.sampled_from(range(LEAST_CODE, MAX_CODE + 1, 64))))


def answer(lists):
    """The payload for a list at each node, and what it should say of each."""
    nodes = np.array(list(lists), np.int64)
    entries = [[token << 16 | code for token, code in sorted(codes.items())] for _, codes in lists.values()]
    flat = np.array([entry for listed in entries for entry in listed], np.int64)
    body = Lists(np.cumsum([0, *map(len, entries)]), flat, 2.0 ** (nodes % 9) * (nodes % 5 > 0))
    remarks = np.array([(node % 3, node % 2 << 39) for node in lists], scores.REMARK)
    columns = scores.Columns(
        nodes, 77, np.array([level for level, _ in lists.values()], np.int64), body, remarks
    )
    return scores.encode(HEAD, columns), by_node(columns)


def by_node(columns):
    ends, entries, cutoffs = columns.lists
    return {
        node: (
            columns.seal,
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
@given(st.dictionaries(st.integers(0, 2**21), FINE | COARSE, max_size=20))
def test_an_answer_survives_the_wire(lists):
    payload, expected = answer(lists)
    head, columns, refinement = scores.decode(payload)
    assert (head, by_node(columns), refinement) == (HEAD, expected, None)
    if lists:
        head, own, refinement = scores.decode(scores.with_refinement(payload, scores.Refinement(9, columns)))
        assert (head, by_node(own), refinement.serial, by_node(refinement.scores)) == (
            HEAD,
            expected,
            9,
            expected,
        )


@settings(deadline=None, derandomize=True)
@given(st.lists(st.tuples(st.integers(0, 1), st.just(0.0) | st.floats(2**-16, 2**100)), min_size=1))
def test_a_cut_off_is_rounded_up_and_only_a_little(lists):
    levels, cutoffs = map(np.array, zip(*lists, strict=True))
    empty = Lists(np.zeros(len(lists) + 1, np.int64), np.zeros(0, np.int64), cutoffs)
    columns = scores.Columns(np.arange(len(lists)), 0, levels, empty, np.zeros(len(lists), scores.REMARK))
    sent = scores.decode(scores.encode(HEAD, columns))[1].lists.cutoffs
    assert (cutoffs <= sent).all() and (sent <= cutoffs * np.where(levels, 1.004, 1.13)).all()


def test_an_answer_cut_short_or_padded_is_refused():
    payload, _ = answer({9: (1, {3: 30000, 700: 20000}), 2: (0, {3: 32000})})
    for whole, checked in (payload, bytes), (payload[:-4], scores.with_checksum):
        for damaged in [whole + b"\0", *(whole[:size] for size in range(len(whole)))]:
            with pytest.raises(ProtocolError):
                scores.decode(checked(damaged))


def test_an_answer_far_longer_than_its_header_says_is_refused_before_it_is_expanded() -> None:
    payload = scores.with_checksum(bytes(16 << 20))
    tracemalloc.start()
    try:
        with pytest.raises(ProtocolError, match="malformed"):
            scores.decode(payload)
        assert tracemalloc.get_traced_memory()[1] < 1 << 20
    finally:
        tracemalloc.stop()
