"""Checks log before it is archived. pgBackRest would give a block that had gone bad a checksum of its own."""

from pathlib import Path

import structlog

from enbanc.replica.election.records import PAGE
from enbanc.replica.election.timelines import SEGMENT, format_lsn, parse_name
from enbanc.replica.postgres.programs import ProgramFailed, Programs

_NO_RECORD = "could not find a valid record"


async def is_sound(programs: Programs, file: Path, start: int = 0, stop: int = SEGMENT) -> bool:
    """Whether each record that lies wholly in that part of the file matches its checksum."""
    base = parse_name(file.name)[1] * SEGMENT
    span = "-s", format_lsn(base + start), "-e", format_lsn(base + stop)
    try:
        await programs.run(programs.postgres / "pg_waldump", "--quiet", *span, file)
    except ProgramFailed as error:
        if _NO_RECORD in error.output and _has_its_pages(file, base, start, stop):  # It may have none whole.
            return True
        structlog.get_logger().error("a file of log is damaged, and is not archived", reason=str(error))
        return False
    return True


def _has_its_pages(file: Path, base: int, start: int, stop: int) -> bool:
    """Each page has its own place in the log as its second word."""
    words = memoryview(file.read_bytes().ljust(SEGMENT, b"\0")).cast("Q")
    return all(words[at // 8 + 1] == base + at for at in range(start - start % PAGE, stop, PAGE))
