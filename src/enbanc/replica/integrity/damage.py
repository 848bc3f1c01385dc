"""Tells a damaged database from one that only its machine keeps from starting.

A damaged one counts as a lost disk, of which the store survives only one at a time. So it takes evidence
in the files: a port that is in use, a full disk or a lack of memory is no damage.
"""

import asyncio
import contextlib
import re
import signal
from pathlib import Path
from typing import NamedTuple

from enbanc.replica.health.status import POLL_S
from enbanc.replica.integrity import pages
from enbanc.replica.postgres.disk import Disk
from enbanc.replica.postgres.programs import Process, ProgramFailed
from enbanc.store.postgres.servers import LOST

_PREFIX = "--log_line_prefix=%b|%e|"
_BAD_FILES = re.compile(
    r"^(?:startup|client backend|not initialized)\|"
    r"(?:XX...|58P01|58030|3D000|22023|28000(?=.*does not exist))\|"
    rf"(?!.*{pages.NO_ROOM})(?:FATAL|PANIC): +(.*)",
    re.MULTILINE,
)
"""Recovery or a login met corrupt, missing or unreadable files. The postmaster is left out, since it gives
the same codes for the machine's troubles."""
_CRASH = re.compile(r"(?:server process|client backend) .* terminated by signal (?:6|7|11)\b.*")
"""A bad catalogue can do this. A lack of memory ends a process with another signal."""
_CONSISTENT, _OUT_OF_LOG = "consistent recovery state reached", "waiting for WAL to become available"


class Damage(NamedTuple):
    cause: str
    lacks_only_log: bool = False
    """Whether a primary could still send what is missing."""


async def examine(disk: Disk, node: str, *, to_the_end: bool = False) -> Damage | None:
    """Starts the database once more, and reads its log.

    A standby's replay goes on after it has let clients in, and `to_the_end` waits for all of that.
    """
    postgres, log = disk.programs.postgres / "postgres", disk.write(disk.scratch / "examination.log", "")
    try:  # This reads the control file, and needs none of our settings, no port and no shared memory.
        await disk.programs.run(postgres, "-C", "data_checksums", "-D", disk.data, "--config-file=/dev/null")
    except ProgramFailed as error:
        return None if "lock file" in str(error) else Damage(str(error))
    await disk.forget_unentered_timelines()
    with log.open("ab") as output:
        server = disk.programs.start(postgres, "-D", disk.data, disk.config, _PREFIX, output=output.fileno())
    found = await _verdict(disk, node, server, log, to_the_end=to_the_end)
    server.send_signal(signal.SIGQUIT)
    while server.poll() is None:  # noqa: ASYNC110
        await asyncio.sleep(POLL_S)
    return found


async def _verdict(disk: Disk, node: str, server: Process, log: Path, *, to_the_end: bool) -> Damage | None:
    text = ""
    while True:
        await asyncio.sleep(POLL_S)
        over = server.poll() is not None or _OUT_OF_LOG in text  # before the login, which is then a fair try
        refusal = await disk.refusal(node)
        text = await asyncio.to_thread(log.read_text, errors="replace")
        if found := _BAD_FILES.search(text):
            return Damage(found[1])
        if _OUT_OF_LOG in text and _CONSISTENT not in text:
            return Damage("its log ends before its tables are consistent", lacks_only_log=True)
        if (not refusal and (over or not to_the_end)) or _CRASH.search(text):
            return await _crash(disk, node, log)
        if over:
            return None


async def _crash(disk: Disk, node: str, log: Path) -> Damage | None:
    """Whether reading the pages crashes the server."""
    with contextlib.suppress(pages.NoInspector):
        try:
            await pages.damage(node, disk)
        except LOST:
            await asyncio.sleep(1)  # until the postmaster has logged why
    found = _CRASH.search(await asyncio.to_thread(log.read_text, errors="replace"))
    return Damage(found[0]) if found else None
