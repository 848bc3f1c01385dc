"""The terms that a matter remembers. They are private to one user."""

from collections.abc import Mapping

from enbanc.domain.masks import fold
from enbanc.store.database import Batch, Database

HIDE, RELEASE = "hide", "release"
"""The kinds of term that the user chose. Any other kind was detected, and never overrules these."""
_MOST_DETECTED = 1000


class MatterTerms:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def get(self, user: str, matter: str) -> dict[str, str]:
        """Each term's kind."""
        rows = await self._database.read(
            "SELECT term, kind FROM terms WHERE user_id = $1 AND matter = $2 ORDER BY folded", user, matter
        )
        return {row[0]: row[1] for row in rows}

    async def remember(self, session: str, terms: Mapping[str, str]) -> None:
        """Adds them to the matter of that session, unless it has been deleted."""
        rows = {fold(term): (fold(term), term, kind) for term, kind in terms.items() if "\0" not in term}
        chosen = f"IN ('{HIDE}', '{RELEASE}')"
        await self._database.write(
            f"""INSERT INTO terms (user_id, matter, folded, term, kind)
                SELECT s.user_id, s.matter, batch.folded, batch.term, batch.kind
                FROM sessions AS s CROSS JOIN {{batch}} WHERE s.id = $1 AND (batch.kind {chosen} OR
                    (SELECT count(*) FROM terms WHERE user_id = s.user_id AND matter = s.matter)
                    < {_MOST_DETECTED})
                ON CONFLICT (user_id, matter, folded) DO UPDATE SET term = excluded.term, kind = excluded.kind
                WHERE excluded.kind {chosen} RETURNING 1""",
            session,
            batch=Batch("folded TEXT, term TEXT, kind TEXT", list(rows.values())),
        )
