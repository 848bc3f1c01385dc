"""Part of version 7: which gateway holds the connection of each OpenAI request that had to wait."""

from enbanc.store.database import Migration

STEPS: Migration = (
    "CREATE TABLE gateways (name TEXT PRIMARY KEY, beats BIGINT NOT NULL)",
    """CREATE TABLE waiting_requests (
        id TEXT PRIMARY KEY, digest TEXT NOT NULL, sessions TEXT NOT NULL, gateway TEXT NOT NULL)""",
    "CREATE INDEX waiting_requests_by_digest ON waiting_requests (digest)",
)
