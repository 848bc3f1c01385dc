"""A stored checksum beside every text and blob of content, and on SQLite one of the rest of its row.

SQLite keeps the end of a long row on pages of its own, and reads a blank last one as zeros. PostgreSQL may
piece a long value together from another's. The database makes a checksum whenever it writes the value. Every
read goes through `checked`, and so does a write that builds on the old value, so no damage gets a new one.
On SQLite the checksum is an ordinary column, so an INSERT must name its columns.

PostgreSQL must have checksums of whole pages, so it has no `row_checksum`, and no row of it is `flawed`.
"""

from enbanc.store.database import on_sqlite, true_on_sqlite_if

CHECKED = {
    "sessions": ("request",),
    "live": ("tail",),
    "pages": ("data",),
    "scopes": ("choices",),
    "terms": ("term",),
    "search_words": ("words",),
    "search_blocks": ("bits",),
    "precedents": ("content", "title", "preview", "words"),
    **dict.fromkeys(("rosters", "tokenizers", "documents", "inventory", "usage_totals"), ("content",)),
    **dict.fromkeys(("files", "file_pieces", "batches", "batch_results"), ("content",)),
}
"""The columns, by table. A long prompt's chunks have their digests in its `request`.

A later schema that checks more must leave the steps of version 8 as they are.
"""
NEVER_IN_PIECES = "live"
"""Its value is short, so on PostgreSQL the page's checksum does. Its own cost a third of each append."""
_SCHEDULED = "owner epoch count dropped finish_reason failure cached tier warm unread tag"
FIELDS = {
    "users": "id name firm admin email issuer",
    "keys": "id user_id created_at revoked_at origin label expires_at",
    "rosters": "id adopted created_at retired_at",
    "tokenizers": "fingerprint",
    "documents": "name",
    "uptime": "minutes",
    "sessions": f"""id number once user_id roster matter matter_key scopes created_at minute {_SCHEDULED}
                    prompt_tokens packs accepting_ms masking_ms""",
    "live": f"id number roster user_id user_firm sealed {_SCHEDULED}",
    "pages": "session start stop",
    "tombstones": "id number deleted_at once",
    "search_words": "session user_id block chunks",
    "search_blocks": "user_id block",
    "precedents": "id characters created_at",
    "terms": "user_id matter id kind",
    "choice_versions": "user_id version",
    "scopes": "user_id scope revision names",
    "files": "id user_id created_at minute due purpose",
    "file_pieces": "id line",
    "batches": "id user_id created_at minute progress stop_reason stopped_at finish_reason had_completed",
    "batch_results": "id",
    "usage_totals": "id",
    "inventory": """id kind user_id number once count dropped finish_reason failure deleted_at name firm admin
                    email issuer origin expires_at revoked_at adopted retired_at created_at version progress
                    stop_reason stopped_at choices_sum""",
}
"""The columns that `row_checksum` covers. A migration that adds one must make those checksums again."""
MISMATCH = "XXE01"
"""PostgreSQL's code for the error that `checked` raises."""


def checksum_column(table: str, column: str) -> str:
    return "checksum" if column == CHECKED[table][0] else f"{column}_checksum"


def row_sum(table: str, row: str) -> str:
    """SQL for what `row_checksum` should be. SQLite's versions spell a float differently as text."""
    fields = [f"{row}.{name}" for name in FIELDS[table].split()]
    values = (f"{x} + 0.0" if x.endswith(("_at", "dropped")) else f"CAST({x} AS BLOB)" for x in fields)
    return f"sum_of({', '.join(values)})"


def flawed(table: str, alias: str = "") -> str:
    """SQL for whether one of a row's `FIELDS` is not as it was written."""
    row = alias or table
    return true_on_sqlite_if(f"{row}.row_checksum <> {row_sum(table, row)}")


def stray(table: str) -> str:
    """SQL for whether a row is one whose key has changed, and which is back under its right key."""
    twin = f"SELECT 1 FROM {table} AS twin WHERE twin.row_checksum = {table}.row_checksum"
    return true_on_sqlite_if(f"{flawed(table)} AND EXISTS ({twin} AND NOT {flawed(table, 'twin')})")


def unsound(table: str, *columns: str, alias: str = "") -> str:
    """SQL for whether a row is flawed, or one of these values, or else any, differs from its checksum."""
    row = alias or table
    tests = [
        f"{row}.{checksum_column(table, column)} <> {{checksum}}({row}.{column})"
        for column in CHECKED.get(table, ())
        if column in columns or not columns
    ]
    if table == NEVER_IN_PIECES:
        tests = [true_on_sqlite_if(each) for each in tests]
    return f"(({' OR '.join([*tests, flawed(table, row)])}) IS TRUE)"


def checked(table: str, column: str, alias: str = "") -> str:
    """SQL for a value. If that or its row is not as it was written, the statement raises `Damaged`."""
    value, complaint = f"{alias or table}.{column}", f"a value of {table}.{column} differs from its checksum"
    if column not in CHECKED.get(table, ()):
        complaint = f"a row of {table} differs from its checksum"
    return f"""(CASE WHEN NOT {unsound(table, column, alias=alias)} THEN {value}
                WHEN damaged('{complaint}') THEN {value} END)"""


def summed_anew(table: str) -> str:
    """Ends the assignments of an UPDATE of a row that is known to be right."""
    made = [f", {checksum_column(table, x)} = {{checksum}}({x})" for x in CHECKED.get(table, ())]
    return on_sqlite(f", row_checksum = {row_sum(table, table)}{''.join(made)}")
