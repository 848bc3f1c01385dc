"""What each user hides from the firms in each of her matters. It goes with the matter's last session."""

from enbanc.store.database import Migration, Trigger

STEPS: Migration = (
    """CREATE TABLE terms (
        user_id TEXT NOT NULL, matter TEXT NOT NULL, folded TEXT NOT NULL,
        term TEXT NOT NULL, kind TEXT NOT NULL, PRIMARY KEY (user_id, matter, folded))""",
    Trigger(
        "erase_terms",
        after="DELETE ON sessions",
        when="OLD.matter <> ''",
        body="""DELETE FROM terms WHERE user_id = OLD.user_id AND matter = OLD.matter AND NOT EXISTS
                (SELECT 1 FROM sessions WHERE user_id = OLD.user_id AND matter = OLD.matter);""",
    ),
)
