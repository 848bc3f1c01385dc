import struct

import pytest
from hypothesis import given
from hypothesis import strategies as st

from enbanc.forest.errors import ProtocolError
from enbanc.wire.frames import CONTROL, PREAMBLE, Deframer, frame


def deframer() -> Deframer:
    frames = Deframer(max_message=100)
    frames.max_payload = 1000
    return frames


@given(st.lists(st.tuples(st.integers(0, 255), st.binary(max_size=100))), st.integers(1, 200))
def test_frames_survive_any_cutting(sent: list[tuple[int, bytes]], size: int) -> None:
    data = PREAMBLE + b"".join(frame(lane, body) for lane, body in sent)
    frames = deframer()
    assert [got for at in range(0, len(data), size) for got in frames.feed(data[at : at + size])] == sent


@given(st.binary(max_size=300))
def test_noise_gives_frames_within_the_limits_or_a_protocol_error(noise: bytes) -> None:
    try:
        assert all(len(body) <= 1000 for _, body in deframer().feed(PREAMBLE + noise))
    except ProtocolError as error:
        assert "over the limit" in str(error)


@pytest.mark.parametrize(("lane", "size"), [(CONTROL, 101), (1, 1001), (255, 2**32 - 1)])
def test_an_oversized_frame_is_refused_on_its_header(lane: int, size: int) -> None:
    with pytest.raises(ProtocolError, match="over the limit"):
        list(deframer().feed(PREAMBLE + struct.pack("<BI", lane, size)))


@pytest.mark.parametrize(
    ("data", "cause"), [(b"G", "does not speak"), (PREAMBLE[:-1] + b"\x63", "version 99")]
)
def test_another_protocol_or_version_is_named(data: bytes, cause: str) -> None:
    with pytest.raises(ProtocolError, match=cause):
        list(deframer().feed(data))
