"""Which log is old enough to expire. It ages while nodes run, since any date may be wrong."""

import contextlib
from pathlib import Path

import msgspec

from enbanc.files import write_private

_STEPS = 200
"""The age is counted, and saved, in so many steps."""


class Ageing:
    def __init__(self, file: Path, kept_s: float) -> None:
        self.aged = 0
        """A place that the log had reached at least `kept_s` ago."""
        self._file = file
        self._kept_s = kept_s
        self._uncounted_s = 0.0
        self._marks: list[tuple[int, float]] = []
        """Places in the log and their ages, oldest first. If the file is lost, history only stays longer."""
        with contextlib.suppress(OSError, msgspec.DecodeError):
            self._marks = msgspec.json.decode(file.read_bytes(), type=list[tuple[int, float]])

    def advance(self, seconds: float, lsn: int) -> None:
        """The node has run that much longer, and its log has come to this place."""
        self._uncounted_s += seconds
        if self._uncounted_s >= self._kept_s / _STEPS:
            marks = [(place, age + self._uncounted_s) for place, age in self._marks if place <= lsn]
            old = sum(age >= self._kept_s for _, age in marks)
            self._marks, self._uncounted_s = [*marks[max(0, old - 1) :], (lsn, 0.0)], 0.0
            with contextlib.suppress(OSError):  # On a full disk, history must expire all the more.
                write_private(self._file, msgspec.json.encode(self._marks))
        self.aged = max((at for at, age in self._marks if age >= self._kept_s and at <= lsn), default=0)
