"""Part of version 6: what names an installation."""

from enbanc.store.database import Migration

STEPS: Migration = (
    # So that a backup needs no write, and a store that was made anew is not taken for the one that was lost.
    "INSERT INTO documents (name, content) VALUES ('installation', {random_bytes}) ON CONFLICT DO NOTHING",
)
