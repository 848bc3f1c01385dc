"""Gives each history a timeline number that no other has, and that is higher than every earlier one's.

A recess names the number that its winner will use, and a node votes only once its disk has promised that
number to that recess alone. Any later electorate includes a disk that remembers the promise.
"""

import re
from pathlib import Path

from enbanc.files import sync_folder
from enbanc.replica.election import Promise, Term

_PREFIX = "promised-"


class Timelines:
    def __init__(self, folder: Path, data: Path) -> None:
        self.promise = Promise()
        self._folder = folder
        self._log = data / "pg_wal"
        self._recall()

    def pledge(self, recess: Term) -> bool:
        """Whether the promise is on the disk. It is all in a file's name, which a full disk still takes."""
        self._recall()
        if not self.promise.allows(recess):
            return False
        path = self._folder / f"{_PREFIX}{recess.number}-{recess.id}"
        if earlier := next(self._folder.glob(f"{_PREFIX}*"), None):
            earlier.rename(path)
        else:
            path.touch()
        sync_folder(self._folder)
        self.promise = Promise(recess.number, recess.id)
        return True

    def gaps(self, own: int, number: int) -> list[Path]:
        """The files that, left empty, make PostgreSQL skip to `number`. It takes the first with no file."""
        return [path for n in range(own + 1, number) if not (path := self._history(n)).exists()]

    def forget_unentered(self, checkpointed: int) -> None:
        """Removes the histories of timelines on which this log has nothing. A standby fetches them again.

        PostgreSQL aims for the newest, and refuses to start if that branched off before the log's end.
        """
        logged = {timeline for timeline, _ in self._files()} & set(self._known())
        own = max([checkpointed, *(n for n in logged if self._history(n).stat().st_size)])
        for number in self._known():
            if number > own:
                self._history(number).unlink()

    def unbroken(self, first_file: str, timeline: int) -> bool:
        """Whether every file of log is here, from this one to the last on the timeline."""
        ends, files, first = self._ends(timeline), self._files(), _parsed(first_file)[1]
        last = max([first, *(end for _, end in ends), *(number for on, number in files if on == timeline)])
        return len(self.leading_to(last << 24, timeline)) > last - first

    def leading_to(self, lsn: int, timeline: int) -> list[Path]:
        """The files of log from the one with this place backwards, until one is missing."""
        ends, found = self._ends(timeline), []
        for number in range(lsn >> 24, 0, -1):
            on = next((parent for parent, end in ends if number < end), timeline)
            if not (file := self._log / file_name(on, number << 24)).exists():
                break
            found.append(file)
        return found

    def _ends(self, timeline: int) -> list[tuple[int, int]]:
        """Each earlier timeline in its history, and the number of the file in which that ends."""
        return [(parent, end >> 24) for parent, end in forks(self._log, timeline).items()]

    def _files(self) -> set[tuple[int, int]]:
        return {_parsed(path.name) for path in self._log.glob("[0-9A-F]" * 24)}

    def _recall(self) -> None:
        names = [path.name.split("-") for path in self._folder.glob(f"{_PREFIX}[0-9]*-*")]
        promises = [Promise(int(name[1]), name[2]) for name in names]
        self.promise = max([self.promise, *promises, *map(Promise, self._known())])

    def _known(self) -> list[int]:
        return [int(path.stem, 16) for path in self._log.glob("[0-9A-F]" * 8 + ".history")]

    def _history(self, number: int) -> Path:
        return self._log / f"{number:08X}.history"


def forks(log: Path, timeline: int) -> dict[int, int]:
    """Where each earlier timeline in this one's history ends."""
    text = (log / f"{timeline:08X}.history").read_text() if timeline > 1 else ""
    return {int(parent): parse_lsn(end) for parent, end in re.findall(r"^(\d+)\t(\S+)", text, re.MULTILINE)}


def file_name(timeline: int, lsn: int) -> str:
    return f"{timeline:08X}{lsn >> 32:08X}{lsn >> 24 & 0xFF:08X}"


def parse_lsn(text: str) -> int:
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def _parsed(file: str) -> tuple[int, int]:
    """The timeline and the number of a file of log, which holds 16 MiB."""
    return int(file[:8], 16), int(file[8:16], 16) << 8 | int(file[16:], 16)
