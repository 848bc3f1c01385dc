"""Lets a database open although its last checkpoint met a transaction with over 64 savepoints.

A standby lets nobody in until it has replayed a complete list of running transactions, and such a
checkpoint's is not. With no primary, none follows. So replay begins at an earlier checkpoint, as it does
after a rewind: it ends at the same place, and adds nothing to the log.
"""

import re
from pathlib import Path

from enbanc.replica.election.timelines import Timelines, file_name, parse_lsn
from enbanc.replica.postgres.programs import ProgramFailed, Programs

_LAST = re.compile(r"REDO location:\s+(\S+).*?checkpoint's TimeLineID:\s+(\d+)", re.DOTALL)
_RECORD = re.compile(r"lsn: (\S+), prev \S+ desc: (RUNNING_XACTS|CHECKPOINT_ONLINE|CHECKPOINT_SHUTDOWN) (.*)")
"""The first is a list of running transactions, and the last says that there are none."""
_CHECKPOINT = re.compile(r"redo (\S+); tli (\d+);")
_INCOMPLETE = "; subxid ov"
"""PostgreSQL 15 goes on with "f", and later ones with "erflowed"."""


async def shut_out(programs: Programs, data: Path, control: str) -> bool:
    """Whether replay from the last checkpoint meets only incomplete lists. `control` is pg_controldata's."""
    if not (last := _LAST.search(control)) or (data / "backup_label").exists():
        return False
    # Given only the folder, pg_waldump fails if the first file that it meets there is a blank spare.
    first = data / "pg_wal" / file_name(int(last[2]), parse_lsn(last[1]))
    newest = max(first.parent.glob(first.name[:8] + "?" * 16), default=first)
    records = await _records(programs, "-s", last[1], first, newest)
    lists = [text for _, kind, text in records if kind != "CHECKPOINT_ONLINE"]
    return bool(lists) and all(_INCOMPLETE in text for text in lists)


async def earlier_start(programs: Programs, timelines: Timelines, control: str) -> str | None:
    """A `backup_label` that names the last checkpoint with a complete list, if its log is still here."""
    if not (last := _LAST.search(control)):
        return None
    end, timeline = parse_lsn(last[1]), int(last[2])
    files, start = timelines.leading_to(end, timeline), None
    for file in files:
        for place, kind, text in reversed(await _records(programs, file)):
            if parse_lsn(place) < end and (checkpoint := _CHECKPOINT.match(text)):
                start = place, checkpoint[1], int(checkpoint[2])
            if start and kind != "CHECKPOINT_ONLINE" and _INCOMPLETE not in text:
                at, redo, on = start
                name = file_name(on, parse_lsn(redo))
                if parse_lsn(redo) <= parse_lsn(place) and name[8:] >= files[-1].name[8:]:
                    return (
                        f"START WAL LOCATION: {redo} (file {name})\nCHECKPOINT LOCATION: {at}\n"
                        "BACKUP METHOD: pg_rewind\nBACKUP FROM: standby\n"
                    )
    return None


async def _records(programs: Programs, *where: str | Path) -> list[tuple[str, str, str]]:
    try:
        text = await programs.run(programs.postgres / "pg_waldump", "-r", "XLOG", "-r", "Standby", *where)
    except ProgramFailed as error:  # it takes the end of the log for an error
        text = error.output
    return _RECORD.findall(text)
