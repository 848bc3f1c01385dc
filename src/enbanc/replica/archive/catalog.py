"""What a pgBackRest repository holds, and how much of that is worth keeping."""

import configparser
import json
import re
from collections.abc import Iterator, Mapping
from typing import NamedTuple, Self

from enbanc.replica.election.timelines import SEGMENT, History, parse_lsn, parse_name

STANZA = "enbanc"
BACKUPS = f"backup/{STANZA}"
INFO = f"{BACKUPS}/backup.info"
MANIFEST = "backup.manifest"
"""The last file of a backup to be written."""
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


class Catalog(NamedTuple):
    backups: list[Backup]
    """Oldest first."""
    log: dict[str, str]
    """The path in the repository of each file of log, by its name in `pg_wal`."""
    sizes: Mapping[str, int]
    """Of every file, by its path in the repository."""

    @classmethod
    def of(cls, sizes: Mapping[str, int], info: str) -> Self:
        """`info` is the text of `backup.info`."""
        backups = [each for each in _listed(info) if f"{BACKUPS}/{each.label}/{MANIFEST}" in sizes]
        log = {found[1] or found[2]: found[0] for found in map(_LOG_FILE.fullmatch, sizes) if found}
        return cls(sorted(backups), log, sizes)

    def __or__(self, other: "Catalog") -> "Catalog":
        log = other.log | self.log
        return Catalog(sorted({*self.backups, *other.backups}), log, {**other.sizes, **self.sizes})

    @property
    def size(self) -> int:
        return sum(self.sizes.values())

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

    def worth_keeping(self, not_before: float, room: int) -> list[Backup]:
        """The newest backups that are young enough and fit, with their log. The last always stays."""
        kept = self.backups[-1:]
        for backup in reversed(self.backups[:-1]):
            size = sum(each.size for each in (backup, *kept)) + self.log_size(backup.start)
            if backup.began_at < not_before or size > room:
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
        )
