"""Part of version 7: each firm's usage, which `tables/usage.py` explains.

A session leaves `live` once, when it ends or is deleted while open. Undeleting and repairing bring an ended
one back without that row, so neither counts it again.
"""

from enbanc.store.database import Migration, Trigger, same

TABLES: Migration = (
    "ALTER TABLE sessions ADD COLUMN prompt_tokens INTEGER NOT NULL DEFAULT 0",
    "CREATE TABLE usage_totals (id TEXT PRIMARY KEY, content {blob} NOT NULL)",
    """CREATE TABLE usage_entries (
        id TEXT PRIMARY KEY, firm TEXT NOT NULL,
        prompt_tokens INTEGER NOT NULL, cached_tokens INTEGER NOT NULL, output_tokens INTEGER NOT NULL)""",
)
TRIGGERS: Migration = (
    Trigger(
        "enter_usage",
        after="DELETE ON live",
        when="OLD.count > 0",
        # If one append both starts and ends a session, `note_cached` may not have run yet.
        body=f"""INSERT INTO usage_entries
                 SELECT OLD.id, coalesce((SELECT firm FROM users WHERE {same("id", "OLD.user_id")}), ''),
                        coalesce(s.prompt_tokens, 0), coalesce(nullif(OLD.cached, 0), s.cached, 0), OLD.count
                 FROM (SELECT 1) AS one LEFT JOIN sessions AS s ON {same("s.number", "OLD.number")}
                 WHERE OLD.finish_reason IS NOT NULL OR EXISTS (SELECT 1 FROM tombstones WHERE id = OLD.id)
                 ON CONFLICT DO NOTHING;""",
    ),
)
