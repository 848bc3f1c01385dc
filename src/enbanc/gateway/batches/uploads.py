"""From a form to an input file. Its bytes go to the store as they come."""

import asyncio
import contextlib
import re
import time
import warnings
from collections.abc import Iterator
from email.message import Message
from email.utils import collapse_rfc2231_value
from functools import partial

from aiohttp import BadContentDispositionHeader, BadContentDispositionParam, BodyPartReader, web
from aiohttp.http import HttpProcessingError

from enbanc.domain.request import RequestError, convert
from enbanc.gateway.batches.shapes import NewFile
from enbanc.gateway.cluster.outage import outwait
from enbanc.gateway.context import GATEWAY
from enbanc.gateway.http.replies import ApiError
from enbanc.gateway.limits.shares import visit
from enbanc.store import StoreError, User
from enbanc.store.tables import batch_ids
from enbanc.store.tables.files import LARGEST_PIECE, FileRecord, Piece

MOST_REQUESTS, MOST_BYTES = 50_000, 200 << 20
"""In one file, as at OpenAI."""
MOST_FILES_PER_USER, MOST_BYTES_PER_USER = 1000, 2 << 30
"""Of input files. They share the store's disk with everybody's sessions."""
_FORM_BYTES = 1 << 16
_MOST_FIELDS = 8
_PIECES_A_WRITE, _BYTES_A_WRITE = 256, 1 << 18
_SILENCE_S = 60.0
BLANK = b" \t\r\n\xef\xbb\xbf"
"""With the bytes of UTF-8's byte order mark."""
_FILLED = re.compile(b"[^%b]" % BLANK)
_NESTED = re.compile(r"expires_after\[(\w+)\]")

for _quoting_a_files_name in BadContentDispositionHeader, BadContentDispositionParam:
    warnings.filterwarnings("ignore", category=_quoting_a_files_name)


class Cutter:
    """Cuts a file, as it comes, into pieces that each belong to one request."""

    def __init__(self) -> None:
        self.requests = self.size = 0
        self._part = 0
        self._line = self._began = 1
        self._in_line = False
        self._held = bytearray()

    def feed(self, chunk: bytes) -> Iterator[Piece]:
        if self.size < 16 and 0 in chunk[: 16 - self.size]:
            raise RequestError("the file is binary or UTF-16; save it as JSON Lines in UTF-8", "file")
        self.size += len(chunk)
        if self.size > MOST_BYTES:
            raise _too_large()
        at = 0
        while at < len(chunk):
            if self._in_line:
                stop = chunk.find(b"\n", at)
            else:
                stop = filled.start() if (filled := _FILLED.search(chunk, at)) else -1
            end = len(chunk) if stop < 0 else stop
            self._held += chunk[at:end]
            self._line += chunk.count(b"\n", at, end)
            at = end
            while len(self._held) > LARGEST_PIECE:
                yield from self.flush()
            if stop >= 0:
                self._in_line = not self._in_line
                if self._in_line:
                    yield from self.flush()
                    self.requests, self._part, self._began = self.requests + 1, 0, self._line
        if self.requests > MOST_REQUESTS:
            raise ApiError(
                413, "file_too_large", f"the file has over {MOST_REQUESTS:,} lines; split it", "file"
            )

    def flush(self) -> Iterator[Piece]:
        if self._held:
            yield Piece(self.requests, self._part, self._began, bytes(self._held[:LARGEST_PIECE]))
            del self._held[:LARGEST_PIECE]
            self._part += 1


async def receive(request: web.Request, user: User) -> FileRecord:
    """A body can be read only once, so from its first byte on each write waits out an outage by itself."""
    gateway = request.app[GATEWAY]
    files, file, cutter = gateway.store.files, batch_ids.new_file(), Cutter()
    if request.content_type != "multipart/form-data" or "Content-Encoding" in request.headers:
        raise RequestError("send file and purpose as multipart/form-data, uncompressed", "file")
    if (request.content_length or 0) > MOST_BYTES + _FORM_BYTES:
        raise _too_large()
    sizes = [each.size for each in await files.of_user(user.id) if each.purpose == "batch"]
    if len(sizes) >= MOST_FILES_PER_USER or sum(sizes) >= MOST_BYTES_PER_USER:
        limit = f"{MOST_FILES_PER_USER:,} input files, or {MOST_BYTES_PER_USER >> 30} GB of them"
        raise RequestError(f"you have {limit}; delete some first", "file", "too_many_files")
    try:
        form = await _read_form(request, file, cutter)
        if not cutter.requests:
            raise RequestError("the file is empty", "file")
        about = form.file[:255], cutter.size, cutter.requests, form.expires_after.seconds
        record = FileRecord(file, user.id, time.time(), "batch", *about, hides_last=True)
        if not await outwait(partial(files.add, record), gateway.config.store_wait_s):
            raise _too_slow()
    except BaseException:
        if cutter.size:  # If this fails too, the pieces are erased when they fall due.
            with contextlib.suppress(StoreError):
                await files.delete(file)
        raise
    return record


async def _read_form(request: web.Request, file: str, cutter: Cutter) -> NewFile:
    """Saves the file's pieces, and gives its name in its place."""
    given: dict[str, object] = {}
    lifetime: dict[str, object] = {}
    try:
        async with asyncio.timeout(_SILENCE_S) as silence:
            form = await request.multipart()
            for _ in range(_MOST_FIELDS):
                if (field := await form.next()) is None:
                    break
                if not isinstance(field, BodyPartReader):
                    raise ValueError
                name, filename = _names(field)
                if not name or name in given:
                    raise ValueError
                if name == "file":
                    given["file"] = filename or "file"
                    await _save(request, file, field, cutter, silence)
                    continue
                value = await _short_text(field)
                if nested := _NESTED.fullmatch(name):
                    lifetime[nested[1]] = int(value) if value.isdecimal() else value
                    given["expires_after"] = lifetime
                else:
                    given[name] = value
                if given.get("purpose", "batch") != "batch":
                    raise RequestError('the only purpose is "batch"', "purpose")
            else:
                raise ValueError
    except RequestError:
        raise
    except TimeoutError:
        raise _too_slow() from None
    except (ValueError, RuntimeError, HttpProcessingError, web.RequestPayloadError):
        raise RequestError("the body is not a whole form with one file", "file") from None
    return convert(given, NewFile)


def _names(field: BodyPartReader) -> tuple[str, str | None]:
    """Its own, and its file's. aiohttp's parser fails on semicolons inside quotes."""
    part, header = Message(), "Content-Disposition"
    part[header] = field.headers.get(header, "")
    return collapse_rfc2231_value(part.get_param("name", "", header)), part.get_filename()


async def _short_text(field: BodyPartReader) -> str:
    value = b""
    while not field.at_eof():
        if len(value := value + await field.read_chunk()) > _FORM_BYTES:
            raise ValueError
    return value.decode()


async def _save(
    request: web.Request, file: str, field: BodyPartReader, cutter: Cutter, silence: asyncio.Timeout
) -> None:
    gateway, pieces, size = request.app[GATEWAY], list[Piece](), 0

    async def write() -> None:
        silence.reschedule(None)
        await outwait(partial(gateway.store.files.add_pieces, file, pieces), gateway.config.store_wait_s)
        await visit().pace()

    def listen() -> None:
        silence.reschedule(asyncio.get_running_loop().time() + _SILENCE_S)

    while not field.at_eof():
        listen()
        for piece in cutter.feed(await field.read_chunk(LARGEST_PIECE)):
            pieces.append(piece)
            size += len(piece.content)
            if len(pieces) >= _PIECES_A_WRITE or size >= _BYTES_A_WRITE:
                await write()
                pieces, size = [], 0
    pieces += cutter.flush()
    if pieces:
        await write()
    listen()


def _too_large() -> ApiError:
    return ApiError(413, "file_too_large", f"the file is over {MOST_BYTES >> 20} MB; split it", "file")


def _too_slow() -> ApiError:
    return ApiError(408, "upload_too_slow", "the upload stalled; send the file again")
