"""How `enbanc worker status` reaches a running server, with no setting.

The server listens on a free port of loopback, and notes that and a secret in its identity folder. So only
those who could read its key can ask. A socket file there would not fit a long path, nor survive a copy.
"""

import asyncio
import contextlib
import secrets
from collections.abc import Awaitable, Callable
from pathlib import Path

import msgspec
import structlog

from enbanc.config import WorkerConfig
from enbanc.errors import Explained
from enbanc.files import write_private
from enbanc.wire.frames import VERSION
from enbanc.worker.status.snapshot import Snapshot

_HOST = "127.0.0.1"
_PATIENCE_S = 20.0


class NoAnswer(Explained):
    exit_status = 3


class _Contact(msgspec.Struct):
    port: int
    secret: bytes


def contact_file(identity: Path, server: int) -> Path:
    """A server that waits for an upgrade shares the folder and the number with the one that it replaces."""
    return identity / f"status-{server}.v{VERSION}.json"


async def answer_locally(file: Path, look: Callable[[], Awaitable[Snapshot]]) -> None:
    secret = secrets.token_bytes(32)

    async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            async with asyncio.timeout(_PATIENCE_S):
                if secrets.compare_digest(await reader.readexactly(len(secret)), secret):
                    writer.write(msgspec.json.encode(await look()))

    try:
        with contextlib.closing(await asyncio.start_server(answer, _HOST, 0)) as server:
            contact = _Contact(server.sockets[0].getsockname()[1], secret)
            await asyncio.to_thread(write_private, file, msgspec.json.encode(contact))
            await asyncio.Event().wait()
    except OSError as error:
        structlog.get_logger().warning("`enbanc worker status` will not find this server", reason=str(error))


async def ask_locally(config: WorkerConfig) -> Snapshot:
    name, file = f"{config.firm}/{config.server}", contact_file(Path(config.identity), config.server)
    try:
        contact = msgspec.json.decode(file.read_bytes(), type=_Contact)
        async with asyncio.timeout(_PATIENCE_S):
            reader, writer = await asyncio.open_connection(_HOST, contact.port)
            with contextlib.closing(writer):
                writer.write(contact.secret)
                return msgspec.json.decode(await reader.readline(), type=Snapshot)
    except PermissionError:
        raise NoAnswer(f"{file} cannot be read; run this as the server's own user") from None
    except TimeoutError:
        raise NoAnswer(f"{name} has not answered for {_PATIENCE_S:g} s; it may be frozen") from None
    except (OSError, ValueError):
        raise NoAnswer(f"{name} is not running on this machine, or is still loading its model") from None
