"""Finds a moment in a log whose commits may be stamped out of order, as after a wrong clock."""

import re
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

from enbanc.replica.election.timelines import parse_lsn
from enbanc.replica.postgres.programs import ProgramFailed, Programs

_COMMIT = re.compile(r"lsn: (\w+/\w+),.*? desc: COMMIT (\S+ \S+) UTC")


class Commit(NamedTuple):
    at: float
    lsn: int


async def commits(programs: Programs, postgres: Path, file: Path) -> list[Commit]:
    """Those that lie wholly in this file of log. `postgres` is the folder of its version's programs."""
    try:
        text = await programs.run(postgres / "pg_waldump", "--rmgr=Transaction", file, env={"TZ": "UTC"})
    except ProgramFailed as error:  # It takes the end of the log for an error.
        text = error.output
    return [
        Commit(datetime.fromisoformat(f"{stamp}Z").timestamp(), parse_lsn(lsn))
        for lsn, stamp in _COMMIT.findall(text)
    ]
