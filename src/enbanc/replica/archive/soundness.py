"""Checks log before it is archived. pgBackRest would give a block that had gone bad a checksum of its own."""

from pathlib import Path

import structlog

from enbanc.replica.election.records import HEADER, PAGE
from enbanc.replica.election.timelines import SEGMENT, format_lsn, parse_name
from enbanc.replica.postgres.programs import ProgramFailed, Programs

_NO_RECORD = "could not find a valid record"


async def is_sound(programs: Programs, file: Path, start: int = 0, stop: int = SEGMENT) -> bool:
    if found := await flaw(programs, file, start, stop):
        structlog.get_logger().error("a file of log is damaged, and is not archived", reason=found)
    return not found


async def flaw(programs: Programs, file: Path, start: int, stop: int) -> str:
    """Nothing, if each record that lies wholly in that part of the file matches its checksum."""
    base = parse_name(file.name)[1] * SEGMENT
    span = "-s", format_lsn(base + start), "-e", format_lsn(base + stop)
    try:
        await programs.run(programs.postgres / "pg_waldump", "--quiet", *span, file)
    except ProgramFailed as error:
        if not (_NO_RECORD in error.output and _has_no_whole_record(file, base, start, stop)):
            return str(error)
    return ""


def last_page(file: Path) -> int:
    """The place of the last that was written, or 0. A file that is reused has pages of an earlier place."""
    content, base = file.read_bytes().ljust(SEGMENT, b"\0"), parse_name(file.name)[1] * SEGMENT
    places = range(base, base + SEGMENT, PAGE)
    return max((at for at in places if HEADER.unpack_from(content, at - base)[0] == at), default=0)


def _has_no_whole_record(file: Path, base: int, start: int, stop: int) -> bool:
    """Then its pages are all there, and a record runs through the last or began before the first."""
    content, places = file.read_bytes().ljust(SEGMENT, b"\0"), range(start - start % PAGE, stop, PAGE)
    named, left = zip(*(HEADER.unpack_from(content, at) for at in places), strict=True)
    runs_through = left[-1] and places[-1] + 2 * HEADER.size + left[-1] >= stop
    return list(named) == [base + at for at in places] and bool(runs_through or left[0] > SEGMENT // 2)
