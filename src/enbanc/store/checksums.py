"""A stored checksum beside every text and blob of content, on both databases.

SQLite keeps the end of a long row on pages of its own, and reads a blank last one as zeros. PostgreSQL may
piece a long value together from another's. The database makes a checksum whenever it writes the value. Every
read goes through `checked`, and so does a write that builds on the old value, so no damage gets a new one.
On SQLite the checksum is an ordinary column, so an INSERT must name its columns.
"""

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
MISMATCH = "XXE01"
"""PostgreSQL's code for the error that `checked` raises."""


def checksum_column(table: str, column: str) -> str:
    return "checksum" if column == CHECKED[table][0] else f"{column}_checksum"


def unsound(table: str, *columns: str, alias: str = "") -> str:
    """SQL for whether one of these values of a row, or else any, differs from its checksum."""
    row = alias or table
    tests = (
        f"{row}.{checksum_column(table, column)} <> {{checksum}}({row}.{column})"
        for column in columns or CHECKED[table]
    )
    return f"(({' OR '.join(tests)}) IS TRUE)"


def checked(table: str, column: str, alias: str = "") -> str:
    """SQL for a value. If that is not as it was written, the statement raises `Damaged`."""
    value, complaint = f"{alias or table}.{column}", f"a value of {table}.{column} differs from its checksum"
    return f"""(CASE WHEN NOT {unsound(table, column, alias=alias)} THEN {value}
                WHEN damaged('{complaint}') THEN {value} END)"""
