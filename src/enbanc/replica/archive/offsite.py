"""The pgBackRest repository that outlives the nodes. It is encrypted, and only the primary writes to it.

pgBackRest archives whole files of log. The one that is still being written is kept beside them in *parts*,
each named after that file and the place where the last one stops, so that they expire with it.
"""

import json
import re
import zlib
from pathlib import Path
from typing import Any, NamedTuple

from enbanc.replica.archive.backrest import BackRest, beyond_reserve
from enbanc.replica.archive.catalog import STANZA, Backup
from enbanc.replica.archive.failures import Hindrance, NoRoom
from enbanc.replica.archive.location import Location
from enbanc.replica.election.timelines import SEGMENT, History, file_name, forks, parse_lsn, parse_name
from enbanc.replica.postgres.programs import ProgramFailed, Programs

_SILENCE_S = 10
_UNREADABLE = 99
"""The status that `info` gives in place of an error."""


class Holdings(NamedTuple):
    backups: list[Backup]
    """Oldest first."""
    history: History | None
    """The newest. A primary ships only what is confirmed, so this includes all the log that is there."""
    last: str | None
    """The name of the newest whole file of log."""

    def leads_to(self, history: History) -> bool:
        own = self.history
        return not own or (history.includes(own.timeline, 0) and own.forks.items() <= history.forks.items())

    def whole_until(self, history: History) -> int:
        """Where its whole files of that history's log end, or 0 if it has none."""
        if not self.last:
            return 0
        timeline, number = parse_name(self.last)
        end = (number + 1) * SEGMENT
        return min(end, history.forks.get(timeline, end) // SEGMENT * SEGMENT)


class Part(NamedTuple):
    file: str
    start: int = 0
    stop: int = 0

    @property
    def name(self) -> str:
        return f"{self.file}.{self.start:08X}.part"

    def cut(self, log: Path, folder: Path) -> Path:
        with (log / self.file).open("rb") as file:
            file.seek(self.start)
            (folder / self.name).write_bytes(zlib.compress(file.read(self.stop - self.start), 1))
        return folder / self.name


class Tail(NamedTuple):
    content: bytes = b""
    is_cut: bool = False
    """Whether a further part could not be read."""


class Offsite(BackRest):
    def __init__(self, programs: Programs, scratch: Path, location: Location) -> None:
        super().__init__(programs, scratch / "offsite.conf")
        self.location = location
        self._scratch = scratch
        self._log = ""
        """The folder of the log in the repository, which `holdings` finds."""

    def options(self, key: str | None) -> dict[str, object]:
        cipher = {"repo1-cipher-type": "aes-256-cbc", "repo1-cipher-pass": key} if key is not None else {}
        # A backup holds a lock in the database that it connects to. The node's own archive has `postgres`.
        return {**self.location.options, **cipher, "io-timeout": _SILENCE_S, "pg1-database": "enbanc"}

    async def require_room(self, size: int) -> None:
        """Another process asks, since a folder on a network can hang whoever touches it."""
        if folder := self.location.folder:
            try:
                usage = await self._programs.run("stat", "--file-system", "--format=%S %a %b", folder)
            except ProgramFailed:
                raise Hindrance("its folder is missing or out of reach") from None
            block, free, total = map(int, usage.split())
            if size > beyond_reserve(block * free, block * total):
                raise NoRoom("its disk is nearly full")

    async def holdings(self) -> Holdings:
        """It takes a few requests, however much is there."""
        [stanza] = json.loads(await self._run("info", "--output=json"), strict=False)
        if (status := stanza["repo"][0]["status"])["code"] == _UNREADABLE:
            if re.search("CryptoError|FormatError", status["message"]):
                raise Hindrance("it was not encrypted with this authority's key")
            raise ProgramFailed(status["message"])
        if not stanza["archive"]:
            return Holdings([], None, None)
        self._log = f"archive/{STANZA}/{stanza['archive'][-1]['id']}"
        history = History(1, {})
        for name in (await self._run("repo-ls", r"--filter=\.history$", self._log)).split()[-1:]:
            await self._run("repo-get", f"{self._log}/{name}", into=self._scratch / name)
            history = History(timeline := int(name[:8], 16), forks(self._scratch, timeline))
        return Holdings(sorted(map(_backup, stanza["backup"])), history, stanza["archive"][-1]["max"])

    async def exceeds(self, held: Holdings, lsn: int) -> bool:
        """Whether it has log beyond this place. A failover waits for this, so it reads only the last part."""
        if not (held.history and (whole := held.whole_until(held.history))):
            return False
        if not whole <= lsn < whole + SEGMENT:
            return whole > lsn
        file = held.history.file(whole)
        names = await self._run("repo-ls", rf"--filter=^{file}\..*\.part$", f"{self._log}/{file[:16]}")
        start = max((int(name.split(".")[1], 16) for name in names.split()), default=0)
        last = await self._parts(file, start)
        if last.is_cut:
            raise Hindrance("the end of its log cannot be read; if this lasts, give this store a new place")
        return whole + start + len(last.content) > lsn

    async def tail(self, history: History, lsn: int) -> Tail:
        """The log from the end of the whole files. The last primary may not have come to ship any."""
        for timeline, end in reversed([*history.forks.items(), (history.timeline, lsn + SEGMENT)]):
            if end > lsn and (found := await self._parts(file_name(timeline, lsn))) != Tail():
                return found._replace(content=found.content[: end - lsn])
        return Tail()

    async def _parts(self, file: str, start: int = 0) -> Tail:
        content, fetched = b"", self._scratch / "part"
        while True:
            path = f"{self._log}/{file[:16]}/{Part(file, start + len(content)).name}"
            try:
                if not await self._found("repo-get", "--ignore-missing", path, into=fetched):
                    return Tail(content)
                content += zlib.decompress(fetched.read_bytes())
            except (ProgramFailed, zlib.error):
                return Tail(content, is_cut=True)


def _backup(facts: dict[str, Any]) -> Backup:
    return Backup(
        facts["label"],
        timeline=parse_name(facts["archive"]["stop"])[0],
        start=parse_lsn(facts["lsn"]["start"]),
        stop=parse_lsn(facts["lsn"]["stop"]),
        began_at=facts["timestamp"]["start"],
        size=facts["info"]["repository"]["delta"],
        restored_size=facts["info"]["size"],
        ended_by=facts["timestamp"]["stop"] + 1,
    )
