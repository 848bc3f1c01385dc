"""The terms that a matter remembers. They are private to one user.

Labels that differ only in case or spacing name one matter. Rows go with the last session of their own label,
so every label that is in use has a copy of them.
"""

from collections.abc import Iterable, Mapping

from enbanc.domain.spelling import label_key, term_key
from enbanc.store.database import Batch, Database, Row

HIDE, RELEASE = "hide", "release"
"""The kinds of term that the user chose. Any other kind was detected, and never overrules these."""
_MOST_DETECTED = 2000


def merged(terms: Iterable[tuple[str, str]]) -> dict[str, tuple[str, str]]:
    """One term and kind for each key. With no telling which choice came last, Hide wins."""
    ranks = {HIDE: 2, RELEASE: 1}
    ordered = sorted(terms, key=lambda each: (ranks.get(each[1], 0), not each[0].islower()))
    return {term_key(term): (term, kind) for term, kind in ordered}


class MatterTerms:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def get(self, user: str, matter: str) -> dict[str, str]:
        """Each term's kind."""
        rows = await self._rows(user, await self._labels(user, matter))
        return dict(merged((term, kind) for _, _, term, kind in rows).values())

    async def remember(
        self, user: str, matter: str, known: Mapping[str, str], chosen: Mapping[str, str]
    ) -> None:
        """Adds terms to a matter that has a session. Only those just `chosen` overrule an earlier choice."""
        labels = await self._labels(user, matter)
        rows = await self._rows(user, labels)
        stored, latest = merged((term, kind) for _, _, term, kind in rows), merged(_storable(chosen))
        terms = stored | latest
        for key, (term, kind) in merged(_storable(known)).items():
            if kind in (HIDE, RELEASE) and key in terms and terms[key][1] not in (HIDE, RELEASE):
                del terms[key]
            if key not in terms and (kind in (HIDE, RELEASE) or len(terms) < _MOST_DETECTED):
                terms[key] = term, kind
        kept = {(label, key): kind for label, key, _, kind in rows}
        changes = {
            (label, key): (term, kind, key in latest)
            for label in labels
            for key, (term, kind) in terms.items()
            if key in latest or kept.get((label, key)) != kind
        }
        # A row's key is the one of the release that wrote it, so a term may have several.
        changes |= {
            (label, key): (*latest[now], True)
            for label, key, term, _ in rows
            if (now := term_key(term)) in latest
        }
        for overrules in (False, True):
            if batch := [(*row, *change[:2]) for row, change in changes.items() if change[2] == overrules]:
                await self._write(user, batch, overrules=overrules)

    async def _write(self, user: str, rows: list[tuple[str, str, str, str]], *, overrules: bool) -> None:
        choice = f"IN ('{HIDE}', '{RELEASE}')"
        await self._database.write(
            f"""INSERT INTO terms (user_id, matter, folded, term, kind)
                SELECT $1, batch.matter, batch.folded, batch.term, batch.kind FROM {{batch}}
                WHERE EXISTS (SELECT 1 FROM sessions AS s WHERE s.user_id = $1 AND s.matter = batch.matter)
                ON CONFLICT (user_id, matter, folded) DO UPDATE SET term = excluded.term, kind = excluded.kind
                WHERE {"TRUE" if overrules else f"excluded.kind {choice} AND terms.kind NOT {choice}"}
                RETURNING 1""",
            user,
            batch=Batch("matter TEXT, folded TEXT, term TEXT, kind TEXT", rows),
        )

    async def _labels(self, user: str, matter: str) -> list[str]:
        rows = await self._database.read("SELECT DISTINCT matter FROM sessions WHERE user_id = $1", user)
        key = label_key(matter)
        return [label for (label,) in rows if label and label_key(label) == key]

    async def _rows(self, user: str, labels: list[str]) -> list[Row]:
        sql = """SELECT terms.matter, folded, term, kind FROM {batch} JOIN terms
                 ON user_id = $1 AND terms.matter = batch.matter ORDER BY folded, terms.matter"""
        batch = Batch("matter TEXT", [(label,) for label in labels])
        return list(await self._database.read(sql, user, batch=batch)) if labels else []


def _storable(terms: Mapping[str, str]) -> list[tuple[str, str]]:
    """PostgreSQL's text cannot hold NUL, and no match depends on one."""
    return [(term.replace("\0", ""), kind) for term, kind in terms.items() if term_key(term)]
