"""Edits, roles and sources reach a mirror as they were meant, or are refused."""

import contextlib

import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from enbanc.forest.changes import pack_changes, pack_edits, unpack_edits, with_changes
from enbanc.forest.errors import ProtocolError
from enbanc.forest.work import ADD, ADVANCE, CLOSE, Edits

NODES = st.integers(0, 3) | st.integers(0, 2**21)
ADDS = st.tuples(st.just(ADD), NODES, NODES, st.integers(0, 2**31 - 1))
OTHERS = st.tuples(st.integers(ADVANCE, CLOSE), NODES, st.just(0), st.just(0))
FEW = st.integers(0, 6)


@settings(deadline=None, derandomize=True)
@given(st.lists(ADDS | OTHERS))
def test_edits_survive_the_wire(edits):
    sent = np.array(edits, np.int64).reshape(-1, 4)
    assert unpack_edits(pack_edits(sent)).tolist() == sent.tolist()


@settings(deadline=None, derandomize=True, max_examples=1000)
@given(st.integers(1, 6), FEW, FEW, st.binary(max_size=8))
def test_any_bytes_are_edits_of_known_kinds_or_refused(count, named, added, data):
    with contextlib.suppress(ProtocolError):
        edits = unpack_edits(Edits(count, named, added, data))
        assert len(edits) == count and edits.min() >= 0 and edits[:, 0].max() <= CLOSE


@settings(deadline=None, derandomize=True)
@given(st.lists(st.binary(max_size=12)))
def test_a_mirror_that_follows_the_changes_has_the_latest_values(told):
    before, values = b"", np.zeros(0, np.uint8)
    for after in told:
        values = with_changes(
            values, pack_changes(before, after, 3), slots := max(len(values), len(after)), 3
        )
        assert values.tobytes() == after.ljust(slots, b"\3")
        before = after
