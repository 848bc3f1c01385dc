"""Whether a store's texts are damaged. A database may silently answer without a lost page's rows."""

import contextlib
import struct
from collections.abc import Sequence
from itertools import chain
from typing import NamedTuple

import msgspec

from enbanc.domain.roster import Roster
from enbanc.store.database import Batch, Reader
from enbanc.store.tables import chunks, segments
from enbanc.store.tables.recipes import Recipe

_AT_ONCE = 200
_SESSIONS = "sessions AS s LEFT JOIN live ON live.id = s.id"
_SEALED = "coalesce(live.sealed, s.count)"
_WHOLE = f"{_SEALED} = (SELECT coalesce(sum(stop - start), 0) FROM pages WHERE session = s.number)"


class _Text(NamedTuple):
    request: bytes
    length: int
    whole: bool
    pieces: list[tuple[int, bytes]]
    """Segments, and the position at which they start."""

    def by_position(self, *, provenance: bool) -> dict[int, tuple[int, bytes]]:
        found = {}
        for start, data in self.pieces:
            with contextlib.suppress(struct.error, KeyError, ValueError):
                tokens = segments.tokens(data)  # First, since it fails early on a header that is garbage.
                servers = [span.servers for span in segments.spans(data) for _ in range(span.count)]
                for at, (token, by) in enumerate(zip(tokens, servers, strict=True), start):
                    found[at] = token, by if provenance else b""
        return found

    def spoils(self, earlier: "_Text", *, same_store: bool) -> bool:
        """In a restored store it may be shorter, since that writes the rest again."""
        if self.request != earlier.request or (earlier.whole and not self.whole):
            return True
        if same_store and self.length < earlier.length:
            return True
        if self.pieces == earlier.pieces:
            return False
        now, then = (each.by_position(provenance=same_store) for each in (self, earlier))
        return any(now.get(at) != then[at] for at in then if at < self.length)


async def incomplete(backup: Reader) -> list[str]:
    """The sessions whose pages do not add up to their count of tokens."""
    [(last,)] = await backup.read("SELECT coalesce(max(number), 0) FROM sessions")
    sql = f"SELECT s.id FROM {_SESSIONS} WHERE s.number > $1 AND s.number <= $2 AND NOT ({_WHOLE})"
    step = 100 * _AT_ONCE
    return [name for at in range(0, last, step) for (name,) in await backup.read(sql, at, at + step)]


async def spoilt(later: Reader, backup: Reader, same_store: bool, *, sessions: bool) -> str | None:
    """Names something that never changes, and that the later state has otherwise than the backup.

    After a restore, other servers may have written the same tokens, and another release the same roster.
    A tokenizer that no roster names may be newer than what was restored.
    """
    after = ""
    while sessions and (
        rows := await backup.read(
            f"SELECT id FROM sessions WHERE id > $1 ORDER BY id LIMIT {_AT_ONCE}", after
        )
    ):
        then, after = await _texts(backup, rows), rows[-1][0]
        for session, text in (await _texts(later, rows)).items():
            if text.spoils(then[session], same_store=same_store) or await _lacks_chunks(later, backup, text):
                return f"session {session}"
    in_use = set()
    for name, content in await backup.read("SELECT id, content FROM rosters"):
        found, roster = await later.read("SELECT content FROM rosters WHERE id = $1", name), _roster(content)
        if not (found and (found[0][0] == content or (roster and roster == _roster(found[0][0])))):
            return f"roster {name}"
        if roster:
            in_use.add(roster.vocabulary.tokenizer)
    for (name,) in await backup.read("SELECT fingerprint FROM tokenizers"):
        found = await later.read(sql := "SELECT content FROM tokenizers WHERE fingerprint = $1", name)
        if (found or same_store or name in in_use) and found != await backup.read(sql, name):
            return f"tokenizer {name}"
    return None


async def _lacks_chunks(later: Reader, backup: Reader, text: _Text) -> bool:
    if (recipe := Recipe.decode(text.request)) is None:
        return False
    now, then = [await chunks.read(each, chain(*recipe.addresses())) for each in (later, backup)]
    return not set(then) <= set(now)


def _roster(content: bytes) -> Roster | None:
    with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
        return msgspec.json.decode(content, type=Roster)
    return None


async def _texts(database: Reader, ids: Sequence[Sequence[str]]) -> dict[str, _Text]:
    batch, chosen = Batch("id TEXT", ids), "s.id IN (SELECT id FROM {batch})"
    rows = await database.read(
        f"""SELECT s.id, s.request, coalesce(live.count, s.count), {_WHOLE},
                   {_SEALED}, coalesce(live.tail, {{no_bytes}}) FROM {_SESSIONS} WHERE {chosen}""",
        batch=batch,
    )
    found = {row[0]: _Text(row[1], row[2], bool(row[3]), [(row[4], row[5])]) for row in rows}
    pages = (
        f"SELECT s.id, start, data FROM sessions AS s CROSS JOIN pages WHERE session = s.number AND {chosen}"
    )
    for session, start, data in await database.read(pages, batch=batch):
        found[session].pieces.append((start, data))
    return found
