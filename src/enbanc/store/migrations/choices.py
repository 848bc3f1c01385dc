"""Part of version 6: what keeps a deletion final, and a user's choices with her sessions.

SQL cannot tell which labels name one matter, so older rows get their `matter_key` in version 7.
"""

from enbanc.store.database import DropTrigger, Migration, Trigger

_BURIED = "id IN (SELECT id FROM tombstones)"

STEPS: Migration = (
    # Version 5 let a late write bring a deleted session back.
    f"DELETE FROM live WHERE {_BURIED}",
    f"DELETE FROM pages WHERE session IN (SELECT number FROM sessions WHERE {_BURIED})",
    f"DELETE FROM sessions WHERE {_BURIED}",
    "ALTER TABLE tombstones ADD COLUMN once {blob}",
    "CREATE INDEX tombstones_once ON tombstones (once) WHERE once IS NOT NULL",
    "ALTER TABLE sessions ADD COLUMN matter_key TEXT",
    "CREATE INDEX sessions_by_matter_key ON sessions (user_id, matter_key) WHERE matter <> ''",
    DropTrigger("erase_terms"),
    """CREATE TABLE matter_terms (
        user_id TEXT NOT NULL, matter TEXT NOT NULL, id TEXT NOT NULL,
        term TEXT NOT NULL, kind TEXT NOT NULL, stamps TEXT NOT NULL, PRIMARY KEY (user_id, matter, id))""",
    """INSERT INTO matter_terms
       SELECT user_id, matter, CAST(row_number() OVER () AS TEXT), term, kind, '[]' FROM terms WHERE EXISTS
       (SELECT 1 FROM sessions AS s WHERE s.user_id = terms.user_id AND s.matter = terms.matter)""",
    "DROP TABLE terms",
    "ALTER TABLE matter_terms RENAME TO terms",
    Trigger(
        "erase_terms",
        after="DELETE ON sessions",
        when="OLD.matter <> ''",
        body="""DELETE FROM terms WHERE user_id = OLD.user_id AND matter = OLD.matter_key AND NOT EXISTS
                (SELECT 1 FROM sessions
                 WHERE user_id = OLD.user_id AND matter_key = OLD.matter_key AND matter <> '');""",
    ),
)
