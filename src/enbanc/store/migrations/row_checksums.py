"""Part of version 8: SQLite's checksums of the `FIELDS` that `store/checksums.py` names.

A write adds the difference that it makes. So no write gives damage a valid checksum, and the order in which
triggers change a row does not matter.
"""

from collections.abc import Iterator, Mapping

from enbanc.store.checksums import FIELDS, row_sum
from enbanc.store.database import Definition, DropTrigger, Migration, Only, Trigger, true_on_sqlite_if
from enbanc.store.migrations.inventory import LISTED


def _relisting(table: str, key: str, kept: Mapping[str, str]) -> Iterator[Definition]:
    """An entry takes only the columns that changed, since a repair mends the others from it."""
    changes = (
        f"{name} = CASE WHEN {true_on_sqlite_if(f'NEW.{column} IS OLD.{column}')} "
        f"THEN inventory.{name} ELSE excluded.{name} END"
        for column, name in kept.items()
    )
    yield DropTrigger(f"relist_{table}")
    yield Trigger(
        f"relist_{table}",
        after=f"UPDATE OF {', '.join(kept)} ON {table}",
        when="TRUE",
        body=f"""INSERT INTO inventory (kind, id, {", ".join(kept.values())})
                 VALUES ('{table}', {key}, {", ".join(f"NEW.{column}" for column in kept)})
                 ON CONFLICT (id, kind) DO UPDATE SET {", ".join(changes)}
                 WHERE inventory.id || '' = excluded.id;""",
    )


def _adding(table: str, columns: list[str]) -> Iterator[str | Trigger]:
    key = "id" if table == "live" else "rowid"
    add = f"UPDATE {table} SET row_checksum = row_checksum + {row_sum(table, 'NEW')}"
    yield f"ALTER TABLE {table} ADD COLUMN row_checksum BIGINT NOT NULL DEFAULT 0"
    yield f"UPDATE {table} SET row_checksum = {row_sum(table, table)}"
    yield Trigger(f"sum_{table}", f"INSERT ON {table}", "TRUE", f"{add} WHERE {key} = NEW.{key};")
    yield Trigger(
        f"resum_{table}",
        after=f"UPDATE OF {', '.join(columns)} ON {table}",
        when="TRUE",
        body=f"{add} - {row_sum(table, 'OLD')} WHERE {key} = NEW.{key};",
    )


STEPS: Migration = (
    *(
        step
        for table, (key, kept, _) in LISTED.items()
        if kept and table != "sessions" and "content" not in kept
        for step in _relisting(table, f"NEW.{key}", {column: column for column in kept})
    ),
    *_relisting("scopes", "NEW.user_id || ' ' || NEW.scope", {"revision": "number", "names": "count"}),
    *(Only("sqlite", step) for table, columns in FIELDS.items() for step in _adding(table, columns.split())),
)
