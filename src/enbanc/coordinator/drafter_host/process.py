"""Starts a drafter's process, and carries its briefs and guesses."""

import asyncio
import math
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from enbanc.drafter.messages import LENGTH, Failure, Hello
from enbanc.drafter.pace import Pace
from enbanc.drafter.remote import Remote
from enbanc.models.errors import ModelError

_LOADING_S = 900.0
_SILENCE_S = 30.0
"""A drafter that leaves a brief unanswered for this long has frozen. A pass takes a small part of that."""
_BEAT_S = 1.0
_READ_LIMIT = 16 << 20


class DrafterProcess:
    def __init__(self, name: str, folder: Path, pace: Pace) -> None:
        """Blocks until the drafter has loaded. Raises ModelError."""
        self._socket, theirs = socket.socketpair()
        with theirs:
            arguments = name, theirs.fileno(), folder, *pace
            command = [sys.executable, "-m", "enbanc.drafter", *map(str, arguments)]
            self._process = subprocess.Popen(command, stdin=subprocess.DEVNULL, pass_fds=[theirs.fileno()])
        self._writer: asyncio.StreamWriter | None = None
        self.owed_since = math.inf
        """Since when it has sent nothing although it has a brief to answer."""
        self._silent_s = 0.0
        self._early: list[bytes] = []
        """Briefs that came before `run`."""
        try:
            self.remote = Remote(self._hello(folder), self._send)
        except BaseException:
            self.end()
            self._socket.close()
            raise

    async def run(self, on_guesses: Callable[[], None]) -> str:
        """Pass on its guesses until it dies or freezes, and return which. It has ended when this returns."""
        try:
            reader, self._writer = await asyncio.open_connection(sock=self._socket, limit=_READ_LIMIT)
            self._writer.writelines(self._early)
            self._early.clear()
            listening = asyncio.create_task(self._listen(reader, on_guesses))
            try:
                return await self._watch(listening)
            finally:
                listening.cancel()
                self._writer.transport.abort()
        finally:
            self.end()

    def end(self) -> None:
        self._process.kill()
        self._process.wait()

    def _hello(self, folder: Path) -> Hello:
        self._socket.settimeout(_LOADING_S)
        try:
            with self._socket.makefile("rb") as stream:  # Nothing follows it until a brief has been sent.
                header = stream.read(LENGTH.size)
                payload = header and stream.read(*LENGTH.unpack(header))
            hello: Hello | Failure = msgspec.msgpack.decode(payload, type=Hello | Failure)
        except (OSError, msgspec.DecodeError):
            raise ModelError(f"the process that was loading {folder} died or froze") from None
        if isinstance(hello, Failure):
            raise ModelError(hello.reason)
        return hello

    def _send(self, payload: bytes) -> None:
        self.owed_since = min(self.owed_since, time.monotonic())
        framed = LENGTH.pack(len(payload)) + payload
        if self._writer is None:
            self._early.append(framed)
        elif not self._writer.is_closing():
            self._writer.write(framed)

    async def _listen(self, reader: asyncio.StreamReader, on_guesses: Callable[[], None]) -> None:
        while True:
            self.remote.receive(
                await reader.readexactly(*LENGTH.unpack(await reader.readexactly(LENGTH.size)))
            )
            self._silent_s, self.owed_since = 0.0, time.monotonic() if self.remote.owes else math.inf
            on_guesses()

    async def _watch(self, listening: asyncio.Task[None]) -> str:
        """Silence is counted in our own beats, so a pause of the whole machine is not the drafter's."""
        while self._silent_s < _SILENCE_S:
            if (await asyncio.wait([listening], timeout=_BEAT_S))[0]:
                listening.exception()
                return "died"
            self._silent_s = (self._silent_s + _BEAT_S) * self.remote.owes
        return "froze"
