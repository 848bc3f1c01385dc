"""Part of version 7: checksums of the long values that PostgreSQL could silently piece together wrongly.

Once a blank page of such pieces is used again, a value may get another's. One that is compressed then fails
to decompress, but these may not be. The database writes the checksums itself, and no copy carries them.
"""

from enbanc.store.database import Migration

STEPS: Migration = tuple(
    f"ALTER TABLE {table} ADD COLUMN checksum {{blob}} "
    f"GENERATED ALWAYS AS ({{checksum_in_7}}({value})) {{generated}}"
    for table, value in [("sessions", "request"), ("search_blocks", "bits"), ("scopes", "choices")]
)
