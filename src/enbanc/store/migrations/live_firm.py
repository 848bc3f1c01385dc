"""Part of version 8: an open session keeps its user's firm, so its end needs no row of hers."""

from enbanc.store.database import DropTrigger, Migration, Trigger, same

_HERS = same("id", "OLD.user_id")

STEPS: Migration = (
    "ALTER TABLE live ADD COLUMN user_firm TEXT",
    DropTrigger("open_session"),
    Trigger(
        "open_session",
        after="INSERT ON sessions",
        when="NEW.finish_reason IS NULL",
        body=f"""INSERT INTO live (id, number, roster, owner, user_id, tier, warm, unread, tag, user_firm)
                 VALUES (NEW.id, NEW.number, NEW.roster, NEW.owner, NEW.user_id,
                         NEW.tier, NEW.warm, NEW.unread, NEW.tag,
                         (SELECT firm FROM users WHERE {same("id", "NEW.user_id")} LIMIT 1));""",
    ),
    DropTrigger("enter_usage"),
    Trigger(
        "enter_usage",
        after="DELETE ON live",
        when="OLD.count > 0",
        # If one append both starts and ends a session, `note_cached` may not have run yet.
        body=f"""INSERT INTO usage_entries
                 SELECT OLD.id,
                        coalesce(OLD.user_firm, (SELECT firm FROM users WHERE {_HERS}), ''),
                        coalesce(s.prompt_tokens, 0), coalesce(nullif(OLD.cached, 0), s.cached, 0), OLD.count
                 FROM (SELECT 1) AS one LEFT JOIN sessions AS s ON {same("s.number", "OLD.number")}
                 WHERE OLD.finish_reason IS NOT NULL OR EXISTS (SELECT 1 FROM tombstones WHERE id = OLD.id)
                 ON CONFLICT DO NOTHING;""",
    ),
)
