"""One connection: typed messages, opaque payloads, heartbeats and a bounded queue."""

import asyncio
import socket
import sys
import time
from typing import Generic, NamedTuple, TypeVar, cast

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec

from enbanc.forest.errors import ProtocolError
from enbanc.wire import address
from enbanc.wire.frames import CONTROL, HEARTBEAT, PING, PONG, PREAMBLE, Deframer, frame
from enbanc.wire.identity.certificates import Identity, public_pem
from enbanc.wire.identity.credentials import Credentials, Role
from enbanc.wire.link import Revocations
from enbanc.wire.ticks import TICK_S, until_tick

BEAT_S = TICK_S
_PATIENT_S = 4.0
"""With such a timeout a heartbeat goes only at every other beat, which is under the least timeout that a peer
may have. So a firm's link that carries only reports needs none."""

_Message = TypeVar("_Message")


def encode(message: msgspec.Struct) -> bytes:
    """A message as a frame, ready to be written to any number of channels."""
    return frame(CONTROL, msgspec.msgpack.encode(message))


class Guard(NamedTuple):
    """Who may be at the other end. TLS has checked the signature; this checks the rest, again and again."""

    credentials: Credentials
    roles: tuple[Role, ...]
    passes_on_revocations: bool = False


class Channel(asyncio.Protocol, Generic[_Message]):
    """Subclasses fill in the `on_` methods. Any doubt about the peer ends the connection.

    Silence is counted in our own beats without a byte from the peer. So a long frame on a thin link
    is not silence, and neither is the time for which this process itself stood still.
    """

    def __init__(
        self,
        inbox: msgspec.msgpack.Decoder[_Message],
        guard: Guard | None = None,
        *,
        timeout_s: float,
        max_message: int,
        max_queue: int,
    ) -> None:
        self.guard = guard
        self.identity = Identity("", "", 0, 0.0)
        """The peer's, from its certificate."""
        self.public_key = b""
        self.timeout_s = timeout_s
        self.frames = Deframer(max_message)
        self.peer = ""
        self.preamble = b""
        """The peer's, as far as it has come. Its last byte is the version of the protocol."""
        self.bytes_in = 0
        self.quiet_s = 0.0
        self.heard_at = self.payload_at = 0.0
        """When any byte, and a byte of a payload, last arrived. They use the monotonic clock."""
        self.ponged_at = 0.0
        self.ended: asyncio.Future[str] = asyncio.get_running_loop().create_future()
        self._inbox = inbox
        self._max_queue = max_queue
        self._transport: asyncio.Transport | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._silent_s = 0.0
        """For how long we will have written nothing by the next beat, in whole beats."""
        self._revocations = b""

    def on_open(self) -> None:
        pass

    def on_message(self, message: _Message) -> None:
        raise NotImplementedError

    def on_payload(self, lane: int, payload: bytes) -> None:
        raise ProtocolError("this connection carries no payloads")

    def on_close(self, reason: str) -> None:
        pass

    def ping(self) -> None:
        self.write(frame(CONTROL, PING))

    def on_pong(self) -> None:
        """The peer has read all that was written before the oldest ping that it had not answered."""

    def wants_echo(self) -> bool:
        """Whether to ping the peer at this beat."""
        return False

    def on_nobody(self) -> None:
        """The machine that we dialled answered that no process listens there."""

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
        self._silent_s = 0.0

    def bear_with(self, busy_s: float) -> None:
        """Allow `busy_s` of silence while the peer's machine still acknowledges our heartbeats.

        A lost path is found as soon as before, by the kernel. Only Linux can tell the two apart.
        """
        if self._transport and sys.platform == "linux":
            connection = self._transport.get_extra_info("socket")
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(self.timeout_s * 1000))
            self.timeout_s = max(self.timeout_s, busy_s)

    def refuse(self, reason: str) -> None:
        self.close(reason)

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
        self._timer = asyncio.get_running_loop().call_later(until_tick(), self._beat)
        if self.guard:
            der = transport.get_extra_info("ssl_object").getpeercert(binary_form=True)
            certificate = x509.load_der_x509_certificate(der)
            self.identity = Identity.of(certificate)
            self.public_key = public_pem(cast(ec.EllipticCurvePublicKey, certificate.public_key()))
        if self._trusted():
            self.on_open()

    def connection_lost(self, exc: Exception | None) -> None:
        self.close(str(exc or "") or "the peer hung up")

    def data_received(self, data: bytes) -> None:
        if self.bytes_in < len(PREAMBLE):
            self.preamble += data[: len(PREAMBLE) - self.bytes_in]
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
                elif body == PING:
                    self.write(frame(CONTROL, PONG))
                elif body == PONG:
                    self.ponged_at = self.heard_at
                    self.on_pong()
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

    def _trusted(self) -> bool:
        if self.guard is None:
            return True
        credentials, roles, passes_on_revocations = self.guard
        objection = credentials.objection(self.identity)
        if self.identity.role not in roles:
            objection = f"{self.identity.name} has the role {self.identity.role}, not {roles[0]}"
        if objection:
            self.refuse(objection)
        elif passes_on_revocations and self._revocations is not credentials.revocations:
            self._revocations = credentials.revocations
            if self._revocations:
                self.send(Revocations(self._revocations))
        return objection is None

    def _beat(self) -> None:
        if not self._trusted():
            return
        if self.quiet_s >= self.timeout_s:
            self.close(f"the peer sent nothing for {self.timeout_s:g} s")
            return
        self.quiet_s += BEAT_S
        self._timer = asyncio.get_running_loop().call_later(until_tick(), self._beat)
        if self.wants_echo():
            self.ping()
        elif self._silent_s >= (2 * BEAT_S if self.timeout_s >= _PATIENT_S else BEAT_S):
            self.write(HEARTBEAT)
        self._silent_s += BEAT_S
