import tracemalloc

import pytest

from enbanc.wire import scores
from enbanc.wire.errors import ProtocolError


def test_an_answer_far_longer_than_its_header_says_is_refused_before_it_is_expanded() -> None:
    payload = bytes(16 << 20)
    tracemalloc.start()
    try:
        with pytest.raises(ProtocolError, match="do not add up"):
            scores.decode(payload)
        assert tracemalloc.get_traced_memory()[1] < 1 << 20
    finally:
        tracemalloc.stop()
