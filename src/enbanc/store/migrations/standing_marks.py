"""Part of version 9: marks by which a node sees whose caps and tenures have changed.

Each firm has a mark for its caps and one for its tenures, which any change to one of them replaces. A mark
is random and not a count, since a store that has gone back in time would give a count a second meaning.
One mark for all would do for readers, but its lock would make all servers' writes wait for each other.
"""

from collections.abc import Iterator
from typing import Literal

from enbanc.store.database import Definition, Migration, Only, Trigger


def prefix_of(name: str) -> str:
    """SQL for a document's name without its server's number."""
    return f"rtrim({name}, '0123456789')"


def _is_marked(name: str) -> str:
    return f"substr({name}, 1, 13) IN ('standing/cap/', 'standing/tenu')"


def _marking(dialect: Literal["sqlite", "postgres"], random: str) -> Iterator[Definition]:
    prefixes = f"SELECT DISTINCT {prefix_of('name')} AS prefix FROM documents WHERE {_is_marked('name')}"
    yield Only(dialect, f"INSERT INTO standing_marks SELECT prefix, {random} FROM ({prefixes}) AS marked")
    for name, event, row, when in (
        ("mark_new_standing", "INSERT", "NEW", "TRUE"),
        ("mark_changed_standing", "UPDATE OF content", "NEW", "NEW.content <> OLD.content"),
        ("mark_deleted_standing", "DELETE", "OLD", "TRUE"),
    ):
        body = f"""INSERT INTO standing_marks VALUES ({prefix_of(f"{row}.name")}, {random})
                   ON CONFLICT (prefix) DO UPDATE SET mark = excluded.mark
                   WHERE standing_marks.prefix || '' = excluded.prefix;"""
        condition = f"{_is_marked(f'{row}.name')} AND {when}"
        yield Only(dialect, Trigger(name, f"{event} ON documents", condition, body))


STEPS: Migration = (
    "CREATE TABLE standing_marks (prefix TEXT PRIMARY KEY, mark TEXT NOT NULL)",
    *_marking("sqlite", "hex(randomblob(6))"),
    *_marking("postgres", "right(gen_random_uuid()::text, 12)"),
)
