"""What a pgBackRest repository holds, and how much of that is worth keeping."""

import configparser
import json
import math
import re
from collections import Counter
from collections.abc import Collection, Iterator, Mapping
from typing import NamedTuple

from enbanc.replica.election.timelines import SEGMENT, History, parse_lsn, parse_name

STANZA = "enbanc"
BACKUPS = f"backup/{STANZA}"
INFO = f"{BACKUPS}/backup.info"
MANIFEST = "backup.manifest"
"""The last file of a backup to be written."""
_RECORDS = f"{BACKUPS}/backup.history"
_CLOCKS_DIFFER_S = 60.0
_BACKUP = re.compile(rf"{BACKUPS}/[\d-]+F(?=/)")
_LOG_FILE = re.compile(
    rf"archive/{STANZA}/[\d-]+/(?:[0-9A-F]{{16}}/([0-9A-F]{{24}})-\w+\.zst|(\w+\.history))"
)


class Backup(NamedTuple):
    label: str
    """Labels sort by time."""
    timeline: int
    start: int
    stop: int
    """The first place in the log that it can be restored to."""
    began_at: float
    size: int
    """In the repository."""
    restored_size: int
    ended_by: float = 0.0
    """The first moment that it is sure to be restorable to."""
    bad_page: bool = False
    """Whether it met a page with a wrong checksum."""
    spoiled: bool = False
    """Whether a file of it is missing, short or could not be read back."""

    @property
    def damaged(self) -> bool:
        return self.bad_page or self.spoiled

    def is_misdated(self, now: float) -> bool:
        """Until its date has come, pgBackRest refuses to take another."""
        return self.began_at > now + _CLOCKS_DIFFER_S

    def is_sound(self, now: float) -> bool:
        return not (self.damaged or self.is_misdated(now))


class Catalog(NamedTuple):
    backups: list[Backup]
    """Oldest first."""
    log: dict[str, str]
    """The path in the repository of each file of log, by its name in `pg_wal`."""
    sizes: Mapping[str, int]
    """Of every file, by its path in the repository."""

    @classmethod
    def of(cls, sizes: Mapping[str, int], info: str) -> "Catalog":
        """`info` is the text of `backup.info`."""
        backups = [each for each in _listed(info) if f"{BACKUPS}/{each.label}/{MANIFEST}" in sizes]
        log = {found[1] or found[2]: found[0] for found in map(_LOG_FILE.fullmatch, sizes) if found}
        stored = Counter[str]()
        for path, size in sizes.items():
            if (folder := _BACKUP.match(path)) and MANIFEST not in path:
                stored[folder[0]] += size
        short = {each.label for each in backups if stored[f"{BACKUPS}/{each.label}"] < each.size}
        return cls(sorted(backups), log, sizes).despite(short)

    def __or__(self, other: "Catalog") -> "Catalog":
        log = other.log | self.log
        return Catalog(sorted({*self.backups, *other.backups}), log, {**other.sizes, **self.sizes})

    def despite(self, spoiled: Collection[str]) -> "Catalog":
        """These backups count as damaged, and these files of log as missing."""
        backups = [each._replace(spoiled=each.spoiled or each.label in spoiled) for each in self.backups]
        return Catalog(
            backups, {name: at for name, at in self.log.items() if name not in spoiled}, self.sizes
        )

    @property
    def size(self) -> int:
        return sum(self.sizes.values())

    @property
    def histories(self) -> list[str]:
        """The paths of the timelines' histories."""
        return [path for name, path in self.log.items() if name.endswith(".history")]

    def log_from(self, lsn: int) -> dict[str, str]:
        """With the timelines' histories."""
        return {
            name: path
            for name, path in self.log.items()
            if name.endswith(".history") or parse_name(name)[1] >= lsn // SEGMENT
        }

    def log_size(self, lsn: int) -> int:
        return sum(self.sizes[path] for path in self.log_from(lsn).values())

    def reach(self, backup: Backup, history: History) -> int:
        """Where the unbroken log after a backup ends."""
        lsn = backup.start - backup.start % SEGMENT
        while history.file(lsn) in self.log:
            lsn += SEGMENT
        return lsn

    def usable(self, history: History) -> list[Backup]:
        """The backups that can be restored, and that lead to this history."""
        return [
            backup
            for backup in self.backups
            if history.includes(backup.timeline, backup.stop) and self.reach(backup, history) > backup.stop
        ]

    def leftovers(self) -> list[str]:
        """Unfinished backups, and the records of removed ones. Their labels may be in the next one's way."""
        folders = {found[0] for found in map(_BACKUP.match, self.sizes) if found}
        return [_RECORDS, *(folder for folder in folders if f"{folder}/{MANIFEST}" not in self.sizes)]

    def worth_keeping(self, history: History, aged: int, now: float, room: float = math.inf) -> list[Backup]:
        """Those that the log after the place `aged` needs, as far as they fit with it. One always stays.

        An unsound one goes if the log of a sound one leads past it, so a wrong `now` costs no history.
        """
        sound = [each for each in self.usable(history) if each.is_sound(now)]
        spans = [range(each.stop, self.reach(each, history) + SEGMENT) for each in sound]
        first = max((each.start for each in sound if each.stop <= aged), default=0)
        needed = [
            each
            for each in self.backups
            if each.start >= first and (each.is_sound(now) or not any(each.start in span for span in spans))
        ]
        kept = needed[-1:]
        for backup in reversed(needed[:-1]):
            if sum(each.size for each in (backup, *kept)) + self.log_size(backup.start) > room:
                break
            kept.insert(0, backup)
        return kept


def _listed(info: str) -> Iterator[Backup]:
    sections = configparser.ConfigParser(interpolation=None, strict=False)
    sections.optionxform = str  # type: ignore[assignment, method-assign]
    try:
        sections.read_string(info)
        listed = {label: json.loads(text) for label, text in sections.items("backup:current")}
    except (configparser.Error, ValueError):  # It lists none, or is being rewritten.
        return
    for label, facts in listed.items():
        yield Backup(
            label,
            timeline=parse_name(facts["backup-archive-stop"])[0],
            start=parse_lsn(facts["backup-lsn-start"]),
            stop=parse_lsn(facts["backup-lsn-stop"]),
            began_at=facts["backup-timestamp-start"],
            size=facts["backup-info-repo-size"],
            restored_size=facts["backup-info-size"],
            ended_by=facts["backup-timestamp-stop"] + 1,
            bad_page=bool(facts.get("backup-error")),
        )
