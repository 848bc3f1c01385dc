"""The firm's own record of what it has disclosed: counts, and no text, token or score."""

import asyncio
import datetime
import os
from collections import Counter, defaultdict
from pathlib import Path
from typing import NoReturn

import msgspec
import structlog

from enbanc.errors import ConfigError
from enbanc.worker.passes import Answer

_EVERY_S = 5.0
_log = structlog.get_logger()


class DisclosureLog:
    """Appends a JSON line for each coordinator and model that got anything since the last lines."""

    def __init__(self, file: Path) -> None:
        self._file = file
        self._counts: defaultdict[tuple[str, str], Counter[str]] = defaultdict(Counter)
        self._since = _now()
        try:
            file.parent.mkdir(parents=True, exist_ok=True)
            file.open("ab").close()
        except OSError as error:
            raise ConfigError(
                f"record: cannot write {file} ({error.strerror}); choose another file"
            ) from None

    def add(self, coordinator: str, model: str, answer: Answer) -> None:
        counts = self._counts[coordinator, model]
        counts.update(positions=answer.lists, entries=answer.entries, bytes=len(answer.payload))

    async def keep(self) -> NoReturn:
        try:
            while True:
                await asyncio.sleep(_EVERY_S)
                self._flush()
        finally:
            self._flush()

    def _flush(self) -> None:
        until = _now()
        lines = [
            {"from": self._since, "until": until, "to": coordinator, "model": model, **counts}
            for (coordinator, model), counts in self._counts.items()
        ]
        try:
            _append(self._file, msgspec.json.Encoder().encode_lines(lines))
        except OSError as error:
            _log.error("the record cannot be written; its counts are carried forward", reason=str(error))
            return
        self._counts.clear()
        self._since = until


def _append(path: Path, lines: bytes) -> None:
    """All of them or none. The file is opened afresh, so that it can be rotated."""
    with path.open("ab", buffering=0) as file:
        size = os.fstat(file.fileno()).st_size
        if size and lines and _torn(path, size):
            lines = b"\n" + lines
        try:
            while lines:
                lines = lines[file.write(lines) :]
        except OSError:
            file.truncate(size)
            raise


def _torn(path: Path, size: int) -> bool:
    """Whether a crash is seen to have cut the last line. A firm may let its worker only write."""
    try:
        with path.open("rb") as file:
            return os.pread(file.fileno(), 1, size - 1) != b"\n"
    except PermissionError:
        return False


def _now() -> str:
    return datetime.datetime.now(datetime.UTC).isoformat(timespec="seconds")
