"""The firm's open disputes. A server holds them, since a coordinator can die and a store be restored."""

from pathlib import Path

import msgspec
import structlog

from enbanc.files import write_private
from enbanc.wire.link import Accused

_log = structlog.get_logger()


class Accusations:
    """Each is also a file in `folder`, for a power cut. Servers of one firm may share the folder."""

    def __init__(self, folder: Path) -> None:
        self.held: set[Accused] = set()
        self._settled: set[Accused] = set()
        self._folder = folder
        for file in folder.glob("dispute-*.json"):
            try:
                self.held.add(msgspec.json.decode(file.read_bytes(), type=Accused))
            except (OSError, msgspec.DecodeError) as error:
                _log.error("a dispute cannot be read", file=str(file), reason=str(error))

    def is_news(self, accused: Accused) -> bool:
        return accused not in self.held and accused not in self._settled

    def hold(self, accused: Accused) -> None:
        self.held.add(accused)
        try:
            write_private(self._file(accused), msgspec.json.encode(accused))
        except OSError as error:
            _log.error("a dispute is held in memory only", reason=str(error))

    def drop(self, accused: Accused) -> None:
        """A coordinator that cannot reach the store may go on repeating it, which is no news."""
        self._settled.add(accused)
        self.held.discard(accused)
        try:
            self._file(accused).unlink(missing_ok=True)
        except OSError as error:
            _log.error("a settled dispute cannot be removed", reason=str(error))

    def _file(self, accused: Accused) -> Path:
        return self._folder / f"dispute-{accused.server}-{accused.dispute}.json"
