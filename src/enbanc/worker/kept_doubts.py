"""Servers' latest doubts, on disk. The next process repeats them to whoever has missed them."""

from pathlib import Path

import msgspec
import structlog

from enbanc.files import write_private
from enbanc.wire.twins import Doubt

_KEPT = 8
_log = structlog.get_logger()


def kept_doubts(folder: Path) -> frozenset[Doubt]:
    """Of every server that has used the folder, since a new process does not know its number yet."""
    return frozenset(doubt for file in folder.glob("doubts-*.json") for doubt in _read(file))


def keep_doubt(folder: Path, server: int, doubt: Doubt) -> None:
    file = folder / f"doubts-{server}.json"
    try:
        write_private(file, msgspec.json.encode(list(dict.fromkeys((doubt, *_read(file))))[:_KEPT]))
    except OSError as error:
        _log.error("a doubt is held in memory only", reason=str(error))


def _read(file: Path) -> list[Doubt]:
    try:
        return msgspec.json.decode(file.read_bytes(), type=list[Doubt])
    except FileNotFoundError:
        return []
    except (OSError, msgspec.DecodeError) as error:
        _log.error("earlier doubts cannot be read", file=str(file), reason=str(error))
        return []
