"""Users who sign in through their firm, emails that tell namesakes apart, and where each key came from."""

from enbanc.store.database import Migration

STEPS: Migration = (
    "ALTER TABLE users ADD COLUMN email TEXT NOT NULL DEFAULT ''",
    "ALTER TABLE users ADD COLUMN issuer TEXT",
    "ALTER TABLE keys ADD COLUMN origin TEXT NOT NULL DEFAULT 'operator'",
    "ALTER TABLE keys ADD COLUMN label TEXT NOT NULL DEFAULT ''",
    "ALTER TABLE keys ADD COLUMN expires_at FLOAT",
)
