"""The firm's open disputes. A server holds them, since a coordinator can die and a store be restored."""

from pathlib import Path

import msgspec
import structlog

from enbanc.files import write_private
from enbanc.wire.link import Accused

_log = structlog.get_logger()


class Accusations:
    """Each is also a file in `folder`, for a power cut. Servers of one firm may share the folder."""

    def __init__(self, folder: Path, mark: str = "own") -> None:
        """`mark` tells this server from the others that share it."""
        self.held: set[Accused] = set()
        self._settled: set[Accused] = set()
        self._folder, self._mark = folder, mark
        for file in folder.glob("dispute-*.json"):
            try:
                self.held.add(msgspec.json.decode(file.read_bytes(), type=Accused))
            except (OSError, msgspec.DecodeError) as error:
                _log.error("a dispute cannot be read", file=str(file), reason=str(error))

    def is_news(self, accused: Accused) -> bool:
        return accused not in self.held and accused not in self._settled

    def own_numbers(self) -> frozenset[int]:
        """Those under which an earlier process here was itself accused, and is not cleared."""
        return frozenset(each.server for each in self.held if self._own(each, self._mark).exists())

    def hold(self, accused: Accused, *, is_own: bool = False) -> None:
        self.held.add(accused)
        try:
            if is_own:
                write_private(self._own(accused, self._mark), b"")
            write_private(self._file(accused), msgspec.json.encode(accused))
        except OSError as error:
            _log.error("a dispute is held in memory only", reason=str(error))

    def drop(self, accused: Accused) -> None:
        """A coordinator that cannot reach the store may go on repeating it, which is no news."""
        self._settled.add(accused)
        self.held.discard(accused)
        try:
            for file in self._file(accused), *self._folder.glob(self._own(accused, "*").name):
                file.unlink(missing_ok=True)
        except OSError as error:
            _log.error("a settled dispute cannot be removed", reason=str(error))

    def _own(self, accused: Accused, mark: str) -> Path:
        return self._folder / f"accused-{accused.server}-{accused.dispute}.{mark}"

    def _file(self, accused: Accused) -> Path:
        return self._folder / f"dispute-{accused.server}-{accused.dispute}.json"
