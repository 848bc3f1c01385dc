"""What a restore would take from a listing of a repository. The off-site status is drawn from the same plan.

pgBackRest archives whole files of log. The one that is still being written is kept beside them in *parts*,
each named after that file, so that they expire with it. A name also says where its part starts and stops.
So no name ever gets two contents, and an upload may land late or twice.
"""

import re
import zlib
from pathlib import Path
from typing import NamedTuple, Self

from enbanc.replica.archive.catalog import Catalog
from enbanc.replica.election.timelines import SEGMENT, History, file_name, parse_name

_PART = re.compile(r"([0-9A-F]{24})\.([0-9A-F]{8})(?:\.([0-9A-F]{8}))?\.part$")


class Part(NamedTuple):
    file: str
    start: int = 0
    stop: int = 0
    """0.4.0's names leave it out, and it is then 0."""

    @classmethod
    def named(cls, path: str) -> Self | None:
        found = _PART.search(path)
        return cls(found[1], int(found[2], 16), int(found[3] or "0", 16)) if found else None

    @property
    def name(self) -> str:
        return f"{self.file}.{self.start:08X}{f'.{self.stop:08X}' if self.stop else ''}.part"

    @property
    def reach(self) -> int:
        """It goes at least so far."""
        return self.stop or self.start + 1

    def cut(self, log: Path, folder: Path) -> Path:
        with (log / self.file).open("rb") as file:
            file.seek(self.start)
            (folder / self.name).write_bytes(zlib.compress(file.read(self.stop - self.start), 1))
        return folder / self.name


def covering(parts: list[Part], at: int) -> list[Part]:
    """Those of one file's parts that have the byte at this place, the one that goes furthest first."""
    return sorted((each for each in parts if each.start <= at < each.reach), key=lambda each: -each.reach)


def parts_in(held: Catalog) -> list[Part]:
    return [part for part in map(Part.named, held.sizes) if part]


class Plan(NamedTuple):
    whole: int
    """The log before this place must come from whole files."""
    parts: list[Part]
    """Those of the file that begins there."""
    limit: int
    """How much of that file belongs to the history. The last primary may not have come to ship any."""

    @classmethod
    def of(cls, held: Catalog, history: History) -> Self:
        parts, ends = parts_in(held), history.forks | {history.timeline: 1 << 64}
        starts = {name: parse_name(name)[1] * SEGMENT for name in held.log if "." not in name}
        whole = max((at + SEGMENT for name, at in starts.items() if name == history.file(at)), default=0)
        for timeline, number in {parse_name(each.file) for each in parts}:
            if whole < number * SEGMENT < ends.get(timeline, 0):
                whole = number * SEGMENT
        for timeline, end in reversed(ends.items()):
            if end > whole and (own := [each for each in parts if each.file == file_name(timeline, whole)]):
                return cls(whole, own, min(end - whole, SEGMENT))
        return cls(whole, [], 0)

    @property
    def listed(self) -> int:
        """How many bytes of the last file were shipped, at least."""
        return min(self.limit, max((each.reach for each in self.parts), default=0))

    @property
    def unbroken(self) -> int:
        """How many of them come before any gap, by the parts' names."""
        at = 0
        while found := covering(self.parts, at):
            at = found[0].reach
        return min(self.limit, at)
