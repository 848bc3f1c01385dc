"""The tables of a schema version, worked out from its migrations, so that a copy misses none.

A table that a migration adds needs a primary key that the application chooses, and no foreign key.
If it has a column `session_id`, its rows belong to that session: they are copied with it, and the migration
must add a trigger on `tombstones` that erases them. A full backup holds every other table too, and a
restore keeps the newest copy of it. A record of removals holds only what `copying.IN_A_RECORD` names.
"""

import contextlib
import functools
import sqlite3
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from enbanc.store.checksums import CHECKED, checked
from enbanc.store.database import Conversion, Migration
from enbanc.store.sqlite.database import definition
from enbanc.store.sqlite.executor import Connection

SESSION_ID = "session_id"


class Table(NamedTuple):
    name: str
    columns: dict[str, str]
    """Each column's type, as a `Batch` spells it."""
    key: list[str]
    required: list[str]
    """The columns that an INSERT must name."""
    checked: Sequence[str]
    """Those that have checksums. The database makes these, so they are not among `columns`."""
    summed: bool
    """Whether the rest of each row has a checksum too."""

    def select(self, names: Iterable[str], alias: str = "") -> str:
        """SQL for these columns, which raises `Damaged` rather than give a damaged value.

        The key alone is not checked, so that it can name a damaged row.
        """
        row, names = alias or self.name, list(names)
        tested = [x for x in names if x in self.checked] or [x for x in names if x not in self.key][
            : self.summed
        ]
        return ", ".join(checked(self.name, x, row) if x in tested else f"{row}.{x}" for x in names)

    def declare(self, names: Iterable[str]) -> str:
        return ", ".join(f"{name} {self.columns[name]}" for name in names)


Layout = dict[str, Table]


def layout(migrations: Sequence[Migration]) -> Layout:
    """The tables by name, in the order of their creation."""
    return dict(_layout(tuple(map(tuple, migrations))))


@functools.cache
def _layout(migrations: Sequence[Migration]) -> Layout:
    with contextlib.closing(sqlite3.connect(":memory:", factory=Connection)) as scratch:
        for migration in migrations:
            for step in migration:
                if not isinstance(step, Conversion):
                    scratch.execute(definition(step))
        names = scratch.execute(
            "SELECT name FROM sqlite_master WHERE type = 'table' AND name NOT LIKE 'sqlite%'"
        )
        return {name: _table(scratch, name) for (name,) in names.fetchall()}


def _table(scratch: sqlite3.Connection, name: str) -> Table:
    found = scratch.execute("SELECT name, type, pk FROM pragma_table_info(?)", [name]).fetchall()
    columns = [each for each in found if not each[0].endswith("checksum")]
    required = 'SELECT name FROM pragma_table_info(?) WHERE "notnull" AND dflt_value IS NULL'
    return Table(
        name,
        {column: "{blob}" if kind == "BLOB" else kind for column, kind, _ in columns},
        [column for column, _, place in sorted(columns, key=lambda each: each[2]) if place],
        [column for (column,) in scratch.execute(required, [name])],
        CHECKED.get(name, ()) if columns != found else (),
        summed=columns != found,
    )
