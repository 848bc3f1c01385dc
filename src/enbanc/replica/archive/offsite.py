"""The pgBackRest repository that outlives the nodes. It is encrypted, and only the primary writes to it."""

import json
import re
import zlib
from pathlib import Path
from typing import NamedTuple

from enbanc.replica.archive.backrest import BackRest, beyond_reserve
from enbanc.replica.archive.catalog import INFO, STANZA, Catalog
from enbanc.replica.archive.failures import Hindrance, NoRoom
from enbanc.replica.archive.location import Location
from enbanc.replica.archive.plan import Part, Plan, covering
from enbanc.replica.election.timelines import SEGMENT, History, is_history, parse_lsn, parse_name
from enbanc.replica.postgres.programs import ProgramFailed, Programs

_SILENCE_S = 10
_UNREADABLE = 99
"""The status that `info` gives in place of an error."""
_GARBLED = 95
"""That of a file which cannot be deciphered."""
_OF_A_TIMELINE = r"^[0-9A-F]{8}(\.history|[0-9A-F]{8})$"
"""Its history, or a folder of its log."""


class Holdings(NamedTuple):
    starts: list[int]
    """Where each backup begins in the log."""
    history: History | None
    """The newest. A primary ships only what is confirmed, so this includes all the log that is there."""
    last: str | None
    """The name of the newest whole file of log."""
    latest: int = 1
    """The highest timeline that it has any file of. That one's history may be missing."""

    def leads_to(self, history: History) -> bool:
        return not self.history or self.history.leads_to(history)

    def whole_until(self, history: History) -> int:
        """Where its whole files of that history's log end, or 0 if it has none."""
        if not self.last:
            return 0
        timeline, number = parse_name(self.last)
        end = (number + 1) * SEGMENT
        return min(end, history.forks.get(timeline, end) // SEGMENT * SEGMENT)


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
        names = (await self._run("repo-ls", f"--filter={_OF_A_TIMELINE}", self._log)).split()
        for name in [each for each in names if each.endswith(".history")][-1:]:
            history = History.parse(int(name[:8], 16), await self._read_history(name))
        starts = [parse_lsn(each["lsn"]["start"]) for each in stanza["backup"]]
        latest = max((int(name[:8], 16) for name in names), default=1)
        return Holdings(starts, history, stanza["archive"][-1]["max"], latest)

    async def _read_history(self, name: str) -> str:
        """Nothing, if it is damaged. A primary that descends from it then ships its own."""
        try:
            await self._run("repo-get", f"{self._log}/{name}", into=(fetched := self._scratch / name))
        except ProgramFailed as error:
            if error.status != _GARBLED:
                raise
            return ""
        return content.decode() if is_history(content := fetched.read_bytes()) else ""

    async def _listing(self) -> Catalog:
        listing = json.loads(await self._run("repo-ls", "--recurse", "--output=json"))
        sizes = {path: facts["size"] for path, facts in listing.items() if facts["type"] == "file"}
        return Catalog.of(sizes, await self._run("repo-get", INFO))

    def path(self, part: Part) -> str:
        return f"{self._log}/{part.file[:16]}/{part.name}"

    async def exceeds(self, held: Holdings, lsn: int) -> bool:
        """Whether it has log beyond this place. A failover waits for this, so it reads only the last part."""
        if not (held.history and (whole := held.whole_until(held.history))):
            return False
        if not whole <= lsn < whole + SEGMENT:
            return whole > lsn
        file = held.history.file(whole)
        names = await self._run("repo-ls", rf"--filter=^{file}\..*\.part$", f"{self._log}/{file[:16]}")
        if not (parts := [part for part in map(Part.named, names.split()) if part]):
            return False
        last = max(parts, key=lambda part: part.reach)
        if not (last.stop or (content := await self._read(last))):
            raise Hindrance("the end of its log cannot be read; if this lasts, give this store a new place")
        return whole + (last.stop or last.start + len(content)) > lsn

    async def tail(self, plan: Plan) -> bytes:
        """The log after the whole files, up to the first part that is missing or cannot be read."""
        tail = b""
        while len(tail) < plan.listed:
            for part in covering(plan.parts, len(tail)):
                if content := await self._read(part):
                    tail = tail[: part.start] + content
                    break
            else:
                break
        return tail[: plan.limit]

    async def _read(self, part: Part) -> bytes:
        """Nothing, if it cannot be read."""
        try:
            await self._run("repo-get", self.path(part), into=(fetched := self._scratch / "part"))
            return zlib.decompress(fetched.read_bytes())
        except (ProgramFailed, zlib.error):
            return b""
