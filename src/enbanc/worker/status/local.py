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
from enbanc.worker.notes_folder import notes_folder
from enbanc.worker.status.snapshot import Snapshot
from enbanc.worker.status.words import name_of

_HOST = "127.0.0.1"
_PATIENCE_S = 20.0


class NoAnswer(Explained):
    exit_status = 3


class _Contact(msgspec.Struct):
    port: int
    secret: bytes


def contact_file(folder: Path, server: int | str | None) -> Path:
    """A server that waits for an upgrade shares the folder and the number with the one that it replaces."""
    return folder / f"status-{'new' if server is None else server}.v{VERSION}.json"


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
    """Settings with no number will do if only one server here runs from their identity."""
    name, folder = name_of(config.firm, config.server), notes_folder(Path(config.identity))
    pattern = contact_file(folder, "*" if config.server is None else config.server).name
    try:
        files = await asyncio.to_thread(lambda: [x for x in folder.iterdir() if x.match(pattern)])
        async with asyncio.timeout(_PATIENCE_S):
            found = [each for each in await asyncio.gather(*map(_ask, files)) if each]
    except PermissionError as error:
        raise NoAnswer(f"{error.filename} cannot be read; run this as the server's own user") from None
    except TimeoutError:
        raise NoAnswer(f"{name} has not answered for {_PATIENCE_S:g} s; it may be frozen") from None
    except OSError:
        found = []
    if not found:
        raise NoAnswer(f"{name} is not running on this machine, or is still loading its model")
    if len(found) > 1:
        numbers = ", ".join(map(str, sorted(each.server for each in found if each.server is not None)))
        raise NoAnswer(f"several servers of {config.firm} run here; give --server one of {numbers}")
    return found[0]


async def _ask(file: Path) -> Snapshot | None:
    """None if the file is of a server that has ended."""
    try:
        contact = msgspec.json.decode(await asyncio.to_thread(file.read_bytes), type=_Contact)
        reader, writer = await asyncio.open_connection(_HOST, contact.port)
        with contextlib.closing(writer):
            writer.write(contact.secret)
            return msgspec.json.decode(await reader.readline(), type=Snapshot)
    except PermissionError:
        raise
    except (OSError, ValueError):
        return None
