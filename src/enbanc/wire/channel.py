"""One connection: typed messages, opaque payloads, heartbeats and a bounded queue."""

import asyncio
import time
from collections.abc import Callable
from typing import Any, Generic, NoReturn, TypeVar, cast

import msgspec
import structlog

from enbanc.wire import address
from enbanc.wire.errors import ProtocolError
from enbanc.wire.frames import CONTROL, HEARTBEAT, PREAMBLE, Deframer, frame

BEAT_S = 0.25
_CONNECT_S = 1.5
_REDIAL_S = 0.2

_Message = TypeVar("_Message")
_log = structlog.get_logger()


def encode(message: msgspec.Struct) -> bytes:
    """A message as a frame, ready to be written to any number of channels."""
    return frame(CONTROL, msgspec.msgpack.encode(message))


class Channel(asyncio.Protocol, Generic[_Message]):
    """Subclasses fill in the `on_` methods. Any doubt about the peer ends the connection.

    Silence is counted in our own beats without a byte from the peer. So a long frame on a thin link
    is not silence, and neither is the time for which this process itself stood still.
    """

    def __init__(
        self, inbox: msgspec.msgpack.Decoder[_Message], *, timeout_s: float, max_message: int, max_queue: int
    ) -> None:
        self.frames = Deframer(max_message)
        self.peer = ""
        self.bytes_in = 0
        self.quiet_s = 0.0
        self.heard_at = self.payload_at = 0.0
        """When any byte, and a byte of a payload, last arrived. They use the monotonic clock."""
        self.ended: asyncio.Future[str] = asyncio.get_running_loop().create_future()
        self._inbox = inbox
        self._timeout_s = timeout_s
        self._max_queue = max_queue
        self._transport: asyncio.Transport | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._spoke = False

    def on_open(self) -> None:
        pass

    def on_message(self, message: _Message) -> None:
        raise NotImplementedError

    def on_payload(self, lane: int, payload: bytes) -> None:
        raise ProtocolError("this connection carries no payloads")

    def on_close(self, reason: str) -> None:
        pass

    def send(self, message: msgspec.Struct) -> None:
        self.write(encode(message))

    def write(self, frames: bytes) -> None:
        transport = self._transport
        if transport is None or transport.is_closing():
            return
        if transport.get_write_buffer_size() > self._max_queue:
            # Closing later keeps `on_close` out of the sender's loop. Nothing may follow the lost frame.
            asyncio.get_running_loop().call_soon(self.close, "the peer does not read what it is sent")
            transport.abort()
            return
        transport.write(frames)
        self._spoke = True

    def close(self, reason: str, *, flush: bool = False) -> None:
        transport, self._transport = self._transport, None
        if transport is None:
            return
        if self._timer:
            self._timer.cancel()
        if flush:
            transport.close()
        else:
            transport.abort()
        self.on_close(reason)
        if not self.ended.done():
            self.ended.set_result(reason)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)  # the loop has set TCP_NODELAY
        self.peer = address.join(*(transport.get_extra_info("peername") or ("", 0))[:2])
        self.write(PREAMBLE)
        self._timer = asyncio.get_running_loop().call_later(BEAT_S, self._beat)
        self.on_open()

    def connection_lost(self, exc: Exception | None) -> None:
        self.close(str(exc or "") or "the peer hung up")

    def data_received(self, data: bytes) -> None:
        self.bytes_in += len(data)
        self.quiet_s = 0.0
        self.heard_at = time.monotonic()
        try:
            for lane, body in self.frames.feed(data):
                if self._transport is None:
                    return
                if lane != CONTROL:
                    self.payload_at = self.heard_at
                    self.on_payload(lane, body)
                elif body:
                    self.on_message(self._decode(body))
        except ProtocolError as error:
            self.close(f"protocol error: {error}")
        if self.frames.arriving != CONTROL:
            self.payload_at = self.heard_at

    def _decode(self, body: bytes) -> _Message:
        try:
            return self._inbox.decode(body)
        except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
            raise ProtocolError(f"a malformed message: {error}") from None

    def _beat(self) -> None:
        if self.quiet_s >= self._timeout_s:
            self.close(f"the peer sent nothing for {self._timeout_s:g} s")
            return
        self.quiet_s += BEAT_S
        self._timer = asyncio.get_running_loop().call_later(BEAT_S, self._beat)
        if not self._spoke:
            self.write(HEARTBEAT)
        self._spoke = False


async def dial(target: str, make: Callable[[], Channel[Any]]) -> NoReturn:
    """Keep a channel to `target` open until cancelled."""
    loop = asyncio.get_running_loop()
    host, port = address.split(target)
    last = ""
    while True:
        channel = make()
        try:
            async with asyncio.timeout(_CONNECT_S):
                await loop.create_connection(lambda: channel, host, port)  # noqa: B023
            reason = await channel.ended
        except OSError as error:
            reason = str(error) or "no answer"
        finally:
            channel.close("shutting down")
        if reason != last:
            _log.warning("no connection; trying again", to=target, reason=reason)
        last = reason
        await asyncio.sleep(_REDIAL_S)
