"""Part of version 8: the checksums of the `FIELDS` that `store/checksums.py` names.

A write adds the difference that it makes. So no write gives damage a valid checksum, and the order in which
triggers change a row does not matter.
"""

from collections.abc import Iterator, Mapping

from enbanc.store.checksums import CHECKED, FIELDS, checksum_column, row_sum
from enbanc.store.database import Definition, DropTrigger, Migration, Only, Trigger, on_postgres
from enbanc.store.migrations.inventory import LISTED


def _relisting(table: str, key: str, kept: Mapping[str, str]) -> Iterator[Definition]:
    """An entry takes only the columns that changed, since a repair mends the others from it."""
    stays = f"IS {on_postgres('NOT DISTINCT FROM')}"
    changes = (
        f"{name} = CASE WHEN NEW.row_checksum IS NOT NULL AND NEW.{column} {stays} OLD.{column} "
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


def _adding_on_postgres(table: str, columns: list[str]) -> str:
    """Beside a BEFORE trigger, any update makes every generated column anew, which would bless damage.

    So triggers make the values' checksums too. A row whose header has lost count of its last columns reads
    the default that the column was added with, and so fails its checksum.
    """
    earlier = f"CASE TG_OP WHEN 'INSERT' THEN 0 ELSE NEW.row_checksum - {row_sum(table, 'OLD')} END"
    adding = f"ALTER TABLE {table} ADD COLUMN row_checksum BIGINT"
    steps = [
        f"{adding} DEFAULT 0;",
        f"UPDATE {table} SET row_checksum = {row_sum(table, table)};",
        _setting(table, "row_checksum", f"{row_sum(table, 'NEW')} + {earlier}", columns),
    ]
    for column in CHECKED.get(table, ()):
        steps.append(f"ALTER TABLE {table} ALTER {(name := checksum_column(table, column))} DROP EXPRESSION;")
        steps.append(_setting(table, name, f"{{checksum}}(NEW.{column})", [column]))
    return f"""DO $$ BEGIN IF current_setting('data_checksums') = 'off' THEN {" ".join(steps)}
               ELSE {adding}; END IF; END $$"""


def _setting(table: str, column: str, value: str, written: list[str]) -> str:
    return f"""CREATE FUNCTION make_{table}_{column}() RETURNS trigger LANGUAGE plpgsql
               AS $body$ BEGIN NEW.{column} := {value}; RETURN NEW; END $body$;
               CREATE TRIGGER make_{table}_{column} BEFORE INSERT OR UPDATE OF {", ".join(written)} ON {table}
               FOR EACH ROW EXECUTE FUNCTION make_{table}_{column}();"""


STEPS: Migration = (
    *(
        step
        for table, (key, kept, _) in LISTED.items()
        if kept and table != "sessions" and "content" not in kept
        for step in _relisting(table, f"NEW.{key}", {column: column for column in kept})
    ),
    *_relisting("scopes", "NEW.user_id || ' ' || NEW.scope", {"revision": "number", "names": "count"}),
    *(Only("sqlite", step) for table, columns in FIELDS.items() for step in _adding(table, columns.split())),
    Only("postgres", "SELECT hash_record(ROW(1))"),  # A server before version 14 fails here, unchanged.
    *(Only("postgres", _adding_on_postgres(table, columns.split())) for table, columns in FIELDS.items()),
)
