"""Gives each history a timeline number that no other has, and that is higher than every earlier one's.

A recess names the number that its winner will use, and a node votes only once its disk has promised that
number to that recess alone. Any later electorate includes a disk that remembers the promise.

If most disks are old or lost, a number can be taken twice, and at the same place. So a winner that cannot
rule that out *marks* its timeline, with a comment that PostgreSQL copies into every later history.

It has no checksum of a history, and would pass a flipped bit on in the same way. So each has a copy beside
it, whose name ends with their checksum, and the one that matches that mends the other.
"""

import contextlib
import fnmatch
import functools
import itertools
import os
import re
import zlib
from pathlib import Path
from typing import NamedTuple

from enbanc.files import sync_folder
from enbanc.replica.election import records
from enbanc.replica.election.rules import Promise, Term

SEGMENT = records.SEGMENT
_PREFIX = "promised-"
_FORK = re.compile(r"^(\d+)\t([0-9A-F]+/[0-9A-F]+)", re.MULTILINE)
_HISTORY = re.compile(rb"((\d+\t[0-9A-F]+/[0-9A-F]+\t[ -~]*|# \w+)\n+)+")
_MARK = re.compile(r"^# (\w+)\n+(\d+)\t", re.MULTILINE)
_REASON = re.compile(rb"^(\d+\t[0-9A-F]+/[0-9A-F]+\t).*[^ -~\n].*", re.MULTILINE)
"""A fork whose free text is not printable."""
_HISTORY_NAME = "[0-9A-F]" * 8 + ".history"
_ARCHIVED = "archive/archive/*/*"
"""Where the node's archive has them. That mends one which was garbled before it had a copy."""
_GUARDED = 3
"""So many of the newest histories. Each includes the earlier ones."""


class History(NamedTuple):
    timeline: int
    forks: dict[int, int]
    """Each earlier timeline, and the place at which it was left."""
    marks: dict[int, str] = {}  # noqa: RUF012
    """For some of those, the mark of the timeline that followed it."""

    @classmethod
    def parse(cls, timeline: int, text: str) -> "History":
        forks = {int(parent): parse_lsn(end) for parent, end in _FORK.findall(text)}
        return cls(timeline, forks, {int(parent): mark for mark, parent in _MARK.findall(text)})

    def leads_to(self, later: "History") -> bool:
        forks_agree = later.includes(self.timeline, 0) and self.forks.items() <= later.forks.items()
        return forks_agree and self.agrees_with(later.marks)

    def agrees_with(self, marks: dict[int, str]) -> bool:
        return all(self.marks.get(parent) == marks.get(parent) for parent in self.forks)

    def file(self, lsn: int) -> str:
        """The name of the file of log with this place. One in which a timeline begins is that timeline's."""
        earlier = (parent for parent, end in self.forks.items() if lsn // SEGMENT < end // SEGMENT)
        return file_name(next(earlier, self.timeline), lsn)

    def includes(self, timeline: int, lsn: int) -> bool:
        return timeline == self.timeline or lsn <= self.forks.get(timeline, -1)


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
        return [path for n in range(own + 1, number) if not (path := self.history_file(n)).exists()]

    def last_entered(self, least: int) -> int:
        """The latest timeline on which this log has a record, if that is later than `least`."""
        return max([least, *(n for n in self._known() if n > least and self._entered(n))])

    def forget_unentered(self, checkpointed: int) -> None:
        """Removes the timelines on which this log has nothing. A standby fetches them again.

        PostgreSQL aims for the newest, and refuses to start if that branched off before the log's end.
        Its first file begins with a copy of the parent's, which it hides even while it is half fetched.
        """
        own = self.last_entered(checkpointed)
        for number in self._known():
            if number > own:
                for file in self._log.glob(f"{number:08X}{'[0-9A-F]' * 16}"):
                    file.unlink()
                for file in *self._copies(number), self.history_file(number):
                    file.unlink()

    def aims_beyond(self, timeline: int) -> bool:
        """Whether PostgreSQL has fetched the history of a later one."""
        return any(n > timeline and self.history_file(n).stat().st_size for n in self._known())

    def accounts_for(self, replayed: int, lsn: int) -> bool:
        """Whether a replay that ends there has met every commit before `lsn`.

        PostgreSQL flushes and sends part of a record only by whole pages.
        """
        return replayed >= lsn or (not lsn % records.PAGE and self.torn_to(replayed) >= lsn)

    def torn_to(self, replayed: int) -> int:
        return records.torn_to(functools.cache(self.newest_file), replayed)

    def newest_file(self, number: int) -> Path:
        """Of the files with this number, PostgreSQL reads the latest timeline's."""
        timeline = max((on for on, each in self._files() if each == number), default=1)
        return self._log / file_name(timeline, number * SEGMENT)

    def room(self) -> int:
        """The end of the last file, beyond which no log can have been written."""
        return SEGMENT * (1 + max((number for _, number in self._files()), default=0))

    def unbroken(self, first_file: str, timeline: int) -> bool:
        """Whether every file of log is here, from this one to the last on the timeline."""
        ends = [end // SEGMENT for end in self.history(timeline).forks.values()]
        first = parse_name(first_file)[1]
        last = max([first, *ends, *(number for on, number in self._files() if on == timeline)])
        return len(self.leading_to(last * SEGMENT, timeline)) > last - first

    def leading_to(self, lsn: int, timeline: int) -> list[Path]:
        """The files of log from the one with this place backwards, until one is missing."""
        history, found = self.history(timeline), []
        for number in range(lsn // SEGMENT, 0, -1):
            if not (file := self._log / history.file(number * SEGMENT)).exists():
                break
            found.append(file)
        return found

    def history(self, timeline: int) -> History:
        return History.parse(timeline, self._read(timeline).decode(errors="replace") if timeline > 1 else "")

    def history_file(self, number: int) -> Path:
        return self._log / f"{number:08X}.history"

    def mark_next(self, own: int, mark: str) -> None:
        if not (content := self._read(own)).endswith(line := f"# {mark}\n".encode()):
            self._keep(own, content + line)

    def mend_histories(self) -> bool:
        """Also copies those that are new. False if one is damaged, and its copy too."""
        names = fnmatch.filter(_listing(self._log), f"{_HISTORY_NAME}*")
        numbers = sorted({int(name[:8], 16) for name in names}, reverse=True)
        used = (n for n in numbers if _content(self.history_file(n)) or self._copies(n))
        return all([*map(self._mend, itertools.islice(used, _GUARDED))])

    def _mend(self, number: int) -> bool:
        if not (content := self._sound(number)):
            if self._copies(number):
                return False
            file = self.history_file(number)
            sources = itertools.chain([file], self._folder.glob(f"{_ARCHIVED}/{file.name}"))
            texts = (_REASON.sub(rb"\1?", _content(each)) for each in sources)
            if not (content := next(filter(is_history, texts), b"")):
                return True  # PostgreSQL judges it.
        with contextlib.suppress(OSError):  # a full disk goes without
            self._keep(number, content)
        return True

    def _read(self, number: int) -> bytes:
        return self._sound(number) or self.history_file(number).read_bytes()

    def _copies(self, number: int) -> list[Path]:
        prefix = f"{self.history_file(number).name}."
        return [self._log / name for name in _listing(self._log) if name.startswith(prefix)]

    def _sound(self, number: int) -> bytes:
        """Nothing, unless the history or a copy matches its checksum."""
        copies = self._copies(number)
        contents = map(_content, [self.history_file(number), *copies])
        return next((each for each in contents if self._copy_of(number, each) in copies), b"")

    def _copy_of(self, number: int, content: bytes) -> Path:
        return self._log / f"{self.history_file(number).name}.{zlib.crc32(content):08x}"

    def _keep(self, number: int, content: bytes) -> None:
        """Only the history is flushed. It mends a copy that a power cut has torn."""
        file, copy = self.history_file(number), self._copy_of(number, content)
        for path in copy, file:
            if _content(path) != content:
                (new := self._log / "xlogtemp.kept").write_bytes(content)
                os.chown(new, self._log.stat().st_uid, -1)
                if path == file:
                    sync_folder(new)
                new.replace(path)
        for outdated in set(self._copies(number)) - {copy}:
            outdated.unlink()

    def _entered(self, timeline: int) -> bool:
        numbers = [number for on, number in self._files() if on == timeline]
        if not (numbers and self.history_file(timeline).stat().st_size):
            return False
        fork = max(self.history(timeline).forks.values(), default=0)
        places = (max(fork, number * SEGMENT) for number in numbers if number >= fork // SEGMENT)
        return any(records.begins(self._log / file_name(timeline, place), place) for place in places)

    def _files(self) -> set[tuple[int, int]]:
        return {parse_name(path.name) for path in self._log.glob("[0-9A-F]" * 24)}

    def _recall(self) -> None:
        names = [path.name.split("-") for path in self._folder.glob(f"{_PREFIX}[0-9]*-*")]
        promises = [Promise(int(name[1]), name[2]) for name in names]
        self.promise = max([self.promise, *promises, *map(Promise, self._known())])

    def _known(self) -> list[int]:
        return [int(path.stem, 16) for path in self._log.glob(_HISTORY_NAME)]


def _listing(folder: Path) -> list[str]:
    with contextlib.suppress(OSError):
        return os.listdir(folder)
    return []


def _content(file: Path) -> bytes:
    with contextlib.suppress(OSError):
        return file.read_bytes()
    return b""


def is_history(content: bytes) -> bool:
    return bool(_HISTORY.fullmatch(content))


def file_name(timeline: int, lsn: int) -> str:
    return f"{timeline:08X}{lsn >> 32:08X}{lsn >> 24 & 0xFF:08X}"


def parse_lsn(text: str) -> int:
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def format_lsn(lsn: int) -> str:
    return f"{lsn >> 32:X}/{lsn & 0xFFFFFFFF:X}"


def parse_name(file: str) -> tuple[int, int]:
    """The timeline and the number of a file of log."""
    return int(file[:8], 16), int(file[8:16], 16) << 8 | int(file[16:], 16)
