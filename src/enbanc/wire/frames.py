"""Frames: a lane number, a length and that many bytes. No socket is needed to read or write them."""

import struct
from collections.abc import Iterator

from enbanc.forest.errors import ProtocolError

VERSION = 5
_MAGIC = b"enbanc\x00"
PREAMBLE = _MAGIC + bytes([VERSION])

CONTROL = 0
"""The lane of messages. An empty frame on it is a heartbeat. The other lanes carry opaque payloads."""
LANES = range(1, 256)

_HEADER = struct.Struct("<BI")
HEARTBEAT = _HEADER.pack(CONTROL, 0)
PING, PONG = b"?", b"!"
"""Bodies on the lane of messages. A ping is answered at once, which shows that both directions work."""


def frame(lane: int, body: bytes) -> bytes:
    return _HEADER.pack(lane, len(body)) + body


class Deframer:
    """Cuts a byte stream into frames. A frame over its limit is refused on its header alone."""

    def __init__(self, max_message: int) -> None:
        self.max_message = max_message
        self.max_payload = 0
        self._buffer = bytearray()
        self._greeted = False

    @property
    def arriving(self) -> int:
        """The lane of the frame that has begun to arrive, or CONTROL if none has."""
        return self._buffer[0] if self._greeted and self._buffer else CONTROL

    @property
    def is_amid_frame(self) -> bool:
        return bool(self._buffer)

    def feed(self, data: bytes) -> Iterator[tuple[int, bytes]]:
        """The frames that `data` completes, as (lane, body)."""
        buffer = self._buffer
        buffer += data
        if not (self._greeted or self._greet()):
            return
        while len(buffer) >= _HEADER.size:
            lane, size = _HEADER.unpack_from(buffer)
            limit = self.max_message if lane == CONTROL else self.max_payload
            if size > limit:
                raise ProtocolError(f"a frame of {size} bytes is over the limit of {limit}")
            end = _HEADER.size + size
            if len(buffer) < end:
                return
            body = bytes(memoryview(buffer)[_HEADER.size : end])
            del buffer[:end]
            yield lane, body

    def _greet(self) -> bool:
        if not _MAGIC.startswith(self._buffer[: len(_MAGIC)]):
            raise ProtocolError("the peer does not speak the enbanc protocol")
        if len(self._buffer) < len(PREAMBLE):
            return False
        if (version := self._buffer[len(_MAGIC)]) != VERSION:
            raise ProtocolError(f"the peer speaks version {version} of the protocol, not {VERSION}")
        del self._buffer[: len(PREAMBLE)]
        self._greeted = True
        return True
