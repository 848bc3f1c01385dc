"""Part of version 7: the chunks that a user's long prompts share, which `store/tables/chunks.py` explains."""

from enbanc.store.database import Migration, Trigger, same

IS_REF = "substr(kind, 1, 6) = 'holds '"
"""Whether an entry of the inventory repeats a row of `chunk_refs`. Its kind names the pack."""
LIST_REFS = """INSERT INTO inventory (kind, id, user_id, name)
               SELECT 'holds ' || NEW.pack, NEW.session_id, NEW.user_id, NEW.held"""


def held_by(held: str) -> str:
    """SQL for whether the chunk's bit is set in `held`, which has four places to a hexadecimal digit."""
    digit = f"{{position}}('0123456789abcdef', substr({held}, chunks.place / 4 + 1, 1)) - 1"
    return f"((({digit}) >> (chunks.place % 4)) & 1) = 1"


def _no_ref(pack: str, row: str, entry: str) -> str:
    return f"""(SELECT 1 FROM chunk_refs AS r WHERE {same("r.pack", pack)} AND {row} LIMIT 1) IS NULL
        AND (SELECT 1 FROM inventory AS i WHERE {same("i.kind || ''", f"'holds ' || {pack}")} AND {entry}
             LIMIT 1) IS NULL"""


UNHELD = _no_ref("chunks.pack", held_by("r.held"), held_by("i.name"))
"""A reference counts while it or its entry is left."""


def _erasing(session: str, pack: str, held: str) -> str:
    """Mostly another session holds the very same chunks, and then none is looked at."""
    needed = f"""EXISTS (SELECT 1 FROM tombstones WHERE id = {session})
                 AND {_no_ref(pack, f"r.held = {held}", f"i.name = {held}")}"""
    return f"""DELETE FROM chunks WHERE pack = (SELECT {pack} WHERE {needed})
               AND pack || '' = {pack} AND {UNHELD};"""


STEPS: Migration = (
    "ALTER TABLE sessions ADD COLUMN packs INTEGER",
    "ALTER TABLE search_words ADD COLUMN chunks INTEGER NOT NULL DEFAULT 0",
    """CREATE TABLE chunks (
        pack TEXT NOT NULL, place INTEGER NOT NULL, user_id TEXT NOT NULL, digest {blob} NOT NULL,
        words TEXT NOT NULL, content {blob} NOT NULL, PRIMARY KEY (pack, place)) {unsplit}""",
    "CREATE INDEX chunks_by_digest ON chunks (digest)",
    """CREATE TABLE chunk_refs (
        session_id TEXT NOT NULL, user_id TEXT NOT NULL, pack TEXT NOT NULL, held TEXT NOT NULL,
        chunks INTEGER NOT NULL, PRIMARY KEY (session_id, pack)) {unsplit}""",
    "CREATE INDEX chunk_refs_by_pack ON chunk_refs (pack)",
    Trigger("list_refs", "INSERT ON chunk_refs", "TRUE", f"{LIST_REFS} WHERE TRUE ON CONFLICT DO NOTHING;"),
    Trigger(
        "leave_chunks",
        after="INSERT ON tombstones",
        when="TRUE",
        body=f"""DELETE FROM chunk_refs WHERE {same("session_id", "NEW.id")};
                 DELETE FROM inventory WHERE {same("id", "NEW.id")} AND {IS_REF};""",
    ),
    Trigger(
        "erase_chunks", "DELETE ON chunk_refs", "TRUE", _erasing("OLD.session_id", "OLD.pack", "OLD.held")
    ),
    Trigger(
        "erase_listed_chunks",
        after="DELETE ON inventory",
        when=IS_REF.replace("kind", "OLD.kind"),
        body=_erasing("OLD.id", "substr(OLD.kind, 7)", "OLD.name"),
    ),
)
