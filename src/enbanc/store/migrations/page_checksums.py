"""Part of version 9: PostgreSQL must have checksums of its pages, so its rows lose theirs.

Version 8 gave them to a server that had none, by triggers. `pg_checksums` takes each page as it finds it, so
those rows are held against their checksums one last time, and their indexes are built again.
"""

from enbanc.store.checksums import CHECKED, FIELDS, NEVER_IN_PIECES, checksum_column
from enbanc.store.database import Migration, Only, Trigger
from enbanc.store.migrations import row_checksums, stored_checksums

_ADVICE = "nothing was changed: run the earlier release''s `enbanc store repair`"


def _dropping(table: str) -> str:
    columns = {checksum_column(table, column): column for column in CHECKED.get(table, ())}
    flawed = f"row_checksum <> hash_record(ROW({', '.join(FIELDS[table].split())}))"
    flawed += "".join(f" OR {name} <> sha256({column})" for name, column in columns.items())
    generated = "".join(
        f"""DROP FUNCTION make_{table}_{name} CASCADE;
            ALTER TABLE {table} DROP {name},
                ADD {name} BYTEA GENERATED ALWAYS AS (sha256({column})) STORED;"""
        for name, column in columns.items()
    )
    return f"""DO $$ BEGIN IF to_regproc('make_{table}_row_checksum') IS NOT NULL THEN
                   PERFORM damaged('a row of {table} differs from its checksum, and {_ADVICE}')
                   FROM {table} WHERE {flawed};
                   DROP FUNCTION make_{table}_row_checksum CASCADE; {generated} REINDEX TABLE {table};
               END IF; END $$;
               ALTER TABLE {table} DROP IF EXISTS row_checksum"""


STEPS: Migration = (
    *(Only("postgres", _dropping(table)) for table in FIELDS),
    Only("postgres", f"ALTER TABLE {NEVER_IN_PIECES} DROP checksum"),
    *(  # As version 8 was released, these read those columns.
        Only("postgres", step)
        for step in (*stored_checksums.STEPS, *row_checksums.STEPS)
        if isinstance(step, Trigger) and "/*sqlite" in step.body
    ),
)
