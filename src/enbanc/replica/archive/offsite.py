"""The pgBackRest repository that outlives the nodes. It is encrypted, and only the primary writes to it.

No restore may depend on one object. So each small file that all of them need has a copy, and the shipper
keeps two backups.
"""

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

COPY = ".copy"
"""Ends the name of a file's copy. pgBackRest writes those of its own files."""
_SILENCE_S = 10
_UNREADABLE = 99
"""The status that `info` gives in place of an error."""
_MISSING, _GARBLED = 55, 95
"""Those of a file that is not there, and of one that cannot be deciphered."""
_TEXT = re.compile(r"[\t\n -~]+")
"""The cipher has no checksum, but one changed bit turns 16 bytes into noise."""
_OF_A_TIMELINE = r"^[0-9A-F]{8}(\.history(\.copy)?|[0-9A-F]{8})$"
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
    history_file: str = ""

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
        history, text = History(1, {}), ""
        names = (await self._run("repo-ls", f"--filter={_OF_A_TIMELINE}", self._log)).split()
        for name in [each.removesuffix(COPY) for each in names if ".history" in each][-1:]:
            text = await self._either(f"{self._log}/{name}")  # If it is empty, a descendant ships its own.
            history = History.parse(int(name[:8], 16), text if is_history(text.encode()) else "")
        starts = [parse_lsn(each["lsn"]["start"]) for each in stanza["backup"]]
        latest = max((int(name[:8], 16) for name in names), default=1)
        return Holdings(starts, history, stanza["archive"][-1]["max"], latest, text)

    async def _either(self, path: str) -> str:
        """A file's text, or else its copy's. Nothing, if both are missing or damaged."""
        failure = None
        for each in path, path + COPY:
            try:
                if _TEXT.fullmatch(text := await self._run("repo-get", each)):
                    return text + "\n"
            except ProgramFailed as error:
                failure = failure if error.status in (_MISSING, _GARBLED) else error
        if failure:
            raise failure
        return ""

    async def _listing(self) -> Catalog:
        listing = json.loads(await self._run("repo-ls", "--recurse", "--output=json"))
        sizes = {path: facts["size"] for path, facts in listing.items() if facts["type"] == "file"}
        if not (info := await self._either(INFO)):
            raise Hindrance("its list of backups is missing or damaged")
        return Catalog.of(sizes, info)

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
