"""A server's latest doubts, on its disk. Its next process repeats them to whoever has missed them."""

from pathlib import Path

import msgspec
import structlog

from enbanc.files import write_private
from enbanc.wire.twins import Doubt

_KEPT = 8
_log = structlog.get_logger()


class KeptDoubts:
    def __init__(self, folder: Path, server: int) -> None:
        self.latest: list[Doubt] = []
        self._file = folder / f"doubts-{server}.json"
        try:
            self.latest = msgspec.json.decode(self._file.read_bytes(), type=list[Doubt])
        except FileNotFoundError:
            pass
        except (OSError, msgspec.DecodeError) as error:
            _log.error("earlier doubts cannot be read", file=str(self._file), reason=str(error))

    def add(self, doubt: Doubt) -> None:
        self.latest = list(dict.fromkeys((doubt, *self.latest)))[:_KEPT]
        try:
            write_private(self._file, msgspec.json.encode(self.latest))
        except OSError as error:
            _log.error("a doubt is held in memory only", reason=str(error))
