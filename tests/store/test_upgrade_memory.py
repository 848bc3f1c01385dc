"""The memory that a migration takes."""

import re
from pathlib import Path

import pytest

from enbanc.store.database import closing
from enbanc.store.migrations import MIGRATIONS
from enbanc.store.schema import migrate
from enbanc.store.sqlite.database import SqliteDatabase

MEGABYTES = 80


def peak_megabytes(database: SqliteDatabase) -> float:
    status = Path(f"/proc/{database._writer._process.pid}/status").read_text(encoding="ascii")
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) / 1000


@pytest.mark.heavy
async def test_upgrading_sqlite_takes_less_memory_than_half_the_store(tmp_path: Path) -> None:
    async with closing(SqliteDatabase(tmp_path / "store.db")) as old:
        await migrate(old, MIGRATIONS[:7])
        for number in range(MEGABYTES):
            await old.write("INSERT INTO pages VALUES ($1, 0, 1, zeroblob(1000000))", number)
        before = peak_megabytes(old)
        await migrate(old)
        assert peak_megabytes(old) - before < MEGABYTES / 2
