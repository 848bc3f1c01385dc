"""Part of version 7: an open session with no owner waits in the queue."""

from enbanc.store.database import DropTrigger, Migration, Trigger, same

_TICKET = *(f"{name} INTEGER NOT NULL DEFAULT 0" for name in ("tier", "warm", "unread")), "tag BIGINT"

STEPS: Migration = (
    *(f"ALTER TABLE {table} ADD COLUMN {column}" for table in ("sessions", "live") for column in _TICKET),
    "ALTER TABLE live ADD COLUMN user_id TEXT NOT NULL DEFAULT ''",
    "UPDATE live SET user_id = coalesce((SELECT user_id FROM sessions WHERE number = live.number), '')",
    "CREATE INDEX live_running ON live (number) WHERE owner IS NOT NULL",
    "CREATE INDEX live_waiting ON live (number) WHERE owner IS NULL",
    "CREATE INDEX live_by_roster ON live (roster)",
    DropTrigger("retire_roster"),
    Trigger(
        "retire_roster",
        after="UPDATE OF retired_at ON rosters",
        when="NEW.retired_at IS NOT NULL",
        body=f"UPDATE live SET finish_reason = 'roster_retired' WHERE {same('roster', 'NEW.id')};",
    ),
    DropTrigger("open_session"),
    Trigger(
        "open_session",
        after="INSERT ON sessions",
        when="NEW.finish_reason IS NULL",
        body="""INSERT INTO live (id, number, roster, owner, user_id, tier, warm, unread, tag)
                VALUES (NEW.id, NEW.number, NEW.roster, NEW.owner, NEW.user_id,
                        NEW.tier, NEW.warm, NEW.unread, NEW.tag);""",
    ),
)
