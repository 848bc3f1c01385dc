"""The chunks of long prompts, each stored once for its user. See journal/storing-once.md.

A session writes the chunks that its user does not have yet as one new *pack*, and they never change. For each
pack that it uses, it has a row in `chunk_refs` that says which chunks it holds. Its tombstone removes those
rows, and with them every chunk that no other session holds. Both happen under the user's lock.
"""

import asyncio
import contextlib
import hashlib
import re
import secrets
import zlib
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Iterable, Mapping, Sequence
from itertools import chain, groupby
from typing import NamedTuple, TypeVar

import msgspec

from enbanc.domain.search import distinct_words
from enbanc.domain.session import Detail, NewSession
from enbanc.store.database import Batch, Reader, Row, Statement, same
from enbanc.store.migrations.chunks import held_by
from enbanc.store.tables import recipes
from enbanc.store.tables.recipes import Address, Recipe

_MOST_PACKS = 16
"""Each edit adds one. A session that would use more keeps to the largest, and writes the rest as one."""
_MOST_WORDS = 2400
"""Bytes, so that a row always fits a page. The index keeps any others with the session."""
_IN_A_READ = 2000
_IN_A_TURN = 128
"""Of the event loop, for zlib. A thread would have to win the interpreter back after every chunk."""
_RAW = -11
_ESCAPE = re.compile(rb'\\(?:([\\"])|.)')
_ROW = "pack TEXT, place INTEGER, user_id TEXT, digest {blob}, words TEXT, content {blob}"
_REF = "session_id TEXT, user_id TEXT, pack TEXT, held TEXT, chunks INTEGER"
_Item = TypeVar("_Item")


class Ref(NamedTuple):
    session: str
    user: str
    pack: str
    held: str
    chunks: int


class Record(NamedTuple):
    """What a session's row holds."""

    request: bytes
    packs: int | None
    """How many it uses. None if `request` is the whole record, and no recipe."""


def of(ref: str) -> str:
    """SQL for whether a row of `chunks` is held by the row `ref`."""
    return f"{same('chunks.pack', f'{ref}.pack')} AND {held_by(f'{ref}.held')}"


LACKS_SOME = f"batch.chunks > (SELECT count(*) FROM chunks WHERE {of('batch')})"


async def plan(database: Reader, sessions: Mapping[str, NewSession]) -> tuple[list[Record], list[Statement]]:
    """How to store a user's sessions. The statements undo the write if a chunk that they count on is gone."""
    records, refs, rows = [], list[Ref](), list[Row]()
    for session, new in sessions.items():
        if recipes.is_long(new):
            recipe, added = await _recipe(database, new, rows)
            records.append(Record(recipe.encode(), len(recipe.packs)))
            refs += refs_of(session, recipe)
            rows += added
        else:
            records.append(Record(msgspec.msgpack.encode(new), None))
    return records, holding(refs, rows) if refs else []


async def _recipe(database: Reader, new: NewSession, planned: Sequence[Row]) -> tuple[Recipe, list[Row]]:
    """With the rows of those of its chunks that are neither stored nor `planned`."""
    cuts, digests, salt = [], [], new.user.encode() + b"\0"
    for part in recipes.parts(new):
        cuts.append(cut := recipes.cut(part))
        digests.append([hashlib.sha256(salt + chunk).digest()[:16] for chunk in cut.chunks])
        if len(cut.chunks) >= _IN_A_TURN:
            await asyncio.sleep(0)
    known = await _stored(database, new.user, set(chain(*digests)), planned)
    pack, rows = secrets.token_urlsafe(12), list[Row]()
    unknown = [
        (number, digest, chunk)
        for number, cut in enumerate(cuts)
        for digest, chunk in zip(digests[number], cut.chunks, strict=True)
        if digest not in known
    ]
    async for number, digest, chunk in _in_turns(unknown):
        if digest not in known:
            known[digest] = Address(pack, len(rows))
            words = _words(chunk) if number == recipes.TEXT else ""
            rows.append((*known[digest], new.user, digest, words, zlib.compress(chunk, wbits=_RAW)))
    return Recipe.of(new, cuts, [[known[digest] for digest in some] for some in digests]), rows


def holding(refs: Sequence[Ref], rows: Sequence[Row]) -> list[Statement]:
    """Adds these references and chunks, on condition that all that they hold is then there."""
    whole = f"SELECT 1 WHERE NOT EXISTS (SELECT 1 FROM {{batch}} WHERE {LACKS_SOME})"
    return [
        referring(refs),
        *[adding(rows)] * bool(rows),
        Statement(whole, (), _batch(refs), guard=True),
    ]


def referring(refs: Sequence[Ref]) -> Statement:
    sql = "INSERT INTO chunk_refs SELECT * FROM {batch} WHERE TRUE ON CONFLICT DO NOTHING"
    return Statement(sql, batch=_batch(refs))


def _batch(refs: Sequence[Ref]) -> Batch:
    return Batch(_REF, [[*ref] for ref in refs])


def adding(rows: Sequence[Row]) -> Statement:
    sql = "INSERT INTO chunks SELECT * FROM {batch} WHERE TRUE ON CONFLICT DO NOTHING"
    return Statement(sql, batch=Batch(_ROW, rows))


def refs_of(session: str, recipe: Recipe) -> list[Ref]:
    bits = Counter[str]()
    for pack, place in chain(*recipe.addresses()):
        bits[pack] |= 1 << place
    user = recipe.short.user
    return [Ref(session, user, pack, f"{held:x}"[::-1], held.bit_count()) for pack, held in bits.items()]


async def join(database: Reader, wanted: Sequence[Recipe], detail: Detail) -> list[NewSession | None]:
    """None for a record whose chunks are not all there, as they were written."""
    addresses, contents = [recipe.addresses(detail) for recipe in wanted], {}
    needed = {each for parts in addresses for some in parts for each in some}
    async for pack, place, content in _in_turns(await read(database, needed, "chunks.pack, place, content")):
        with contextlib.suppress(zlib.error):
            contents[pack, place] = zlib.decompress(content, _RAW)
    joined = []
    for recipe, parts in zip(wanted, addresses, strict=True):
        joined.append(recipe.join([[contents.get(each, b"") for each in some] for some in parts]))
        if sum(map(len, parts)) >= _IN_A_TURN:
            await asyncio.sleep(0)
    return joined


async def read(database: Reader, addresses: Iterable[Address], columns: str = "chunks.*") -> list[Row]:
    """Those that are there."""
    sql = f"""SELECT {columns} FROM {{batch}} CROSS JOIN chunks
              WHERE chunks.pack {{is_batch_id}} AND (chunks.pack = batch.id) IS TRUE
              AND place BETWEEN batch.low AND batch.high AND place + 0 BETWEEN batch.low AND batch.high"""
    ordered, rows = sorted(set(addresses)), list[Row]()
    for at in range(0, len(ordered), _IN_A_READ):
        runs = []
        for _, run in groupby(enumerate(ordered[at : at + _IN_A_READ]), lambda x: (x[1][0], x[1][1] - x[0])):
            (_, first), *others = run
            runs.append((*first, first.place + len(others)))
        rows += map(tuple, await database.read(sql, batch=Batch("id TEXT, low INTEGER, high INTEGER", runs)))
    return rows


async def lacked_by(target: Reader, source: Reader, recipe: Recipe) -> list[Row]:
    """The source's rows for the recipe's chunks that the target lacks."""
    wanted = set(chain(*recipe.addresses()))
    present = {Address(*row) for row in await read(target, wanted, "chunks.pack, place")}
    return await read(source, wanted - present)


async def _stored(
    database: Reader, user: str, digests: set[bytes], planned: Sequence[Row]
) -> dict[bytes, Address]:
    """Where she has these chunks already, in as few packs as may be. A read must be able to find each."""
    packs = defaultdict[str, dict[bytes, Address]](dict)
    for digest, pack, place in await database.read(
        f"""SELECT digest, pack, place FROM {{batch}} CROSS JOIN chunks
            WHERE digest {{is_batch_id}} AND (digest = batch.id) IS TRUE AND user_id = $1
            AND (SELECT 1 FROM chunks AS c WHERE {same("c.pack", "chunks.pack")}
                 AND c.place = chunks.place LIMIT 1) = 1""",
        user,
        batch=Batch("id {blob}", [(digest,) for digest in digests]),
    ):
        packs[pack][digest] = Address(pack, place)
    for pack, place, _, digest, *_ in planned:
        if digest in digests:
            packs[pack][digest] = Address(pack, place)
    ranked, known = sorted(packs, key=lambda pack: (len(packs[pack]), pack)), dict[bytes, Address]()
    for pack in ranked:
        known |= packs[pack]
    return known if len({each.pack for each in known.values()}) < _MOST_PACKS else packs[ranked[-1]]


def _words(chunk: bytes) -> str:
    text = _ESCAPE.sub(lambda escape: escape[1] or b" ", chunk).decode(errors="ignore")
    return distinct_words(text).encode()[:_MOST_WORDS].decode(errors="ignore")


async def _in_turns(items: Iterable[_Item]) -> AsyncIterator[_Item]:
    for count, item in enumerate(items, 1):
        yield item
        if count % _IN_A_TURN == 0:
            await asyncio.sleep(0)
