"""Each firm's totals by day.

The write that ends a session also inserts an entry, and updates nothing that another session's does.
Gateways move the entries into the totals, with what they have observed of the firms. Each such write replaces
the *turn*, a random value, and holds only if that is still the one that its gateway read. So of the writes
that were worked out from one state at most one lands, however late or often it is sent.
"""

import secrets
from collections import defaultdict
from collections.abc import Mapping
from datetime import date

import msgspec

from enbanc.domain.usage import FirmUsage, Period, Totals
from enbanc.store.checksums import checked
from enbanc.store.database import Batch, Database, Statement, same
from enbanc.store.integrity.inventory import in_batch, lost, lost_row, read_whole

MOST_ENTRIES = 10_000
"""That one write moves."""
_TABLE, _TURN = "usage_totals", "turn"
"""Every other id is a day, a space and a firm."""
_DAY = len("2027-01-08")
_PERIODS: dict[Period, int] = {"day": _DAY, "month": len("2027-01"), "year": len("2027"), "all": 0}
_decode = msgspec.msgpack.Decoder(Totals).decode


class Usage:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def turn(self) -> bytes:
        return (await self._contents([_TURN])).get(_TURN, b"")

    async def add(self, turn: bytes, day: date, observed: Mapping[str, Totals]) -> bytes | None:
        """Adds these and the entries to a day. Returns the next turn, or None if this one is over."""
        entries = await self._database.read(f"SELECT * FROM usage_entries LIMIT {MOST_ENTRIES}")
        totals = defaultdict(Totals, {f"{day} {firm}": each for firm, each in observed.items()})
        tokens = defaultdict(list)
        for _, firm, *counts in entries:
            tokens[firm].append(counts)
        for firm, rows in tokens.items():
            totals[f"{day} {firm}"] += Totals(len(rows), *map(sum, zip(*rows, strict=True)))
        for name, content in (await self._contents(list(totals))).items():
            totals[name] += _decode(content)
        following = secrets.token_bytes(16)
        put = (
            f"ON CONFLICT (id) DO UPDATE SET content = excluded.content WHERE {_TABLE}.id || '' = excluded.id"
        )
        encoded = [(name, msgspec.msgpack.encode(each)) for name, each in totals.items()]
        moved = "IN (SELECT id FROM {batch})"
        landed = await self._database.transact(
            Statement(
                f"INSERT INTO {_TABLE} (id, content) VALUES ($1, $2) {put} "
                f"AND {_TABLE}.content = $3 RETURNING 1",
                (_TURN, following, turn),
                guard=True,
            ),
            Statement(
                f"INSERT INTO {_TABLE} (id, content) SELECT * FROM {{batch}} WHERE TRUE {put}",
                batch=Batch("id TEXT, content {blob}", encoded),
            ),
            Statement(
                f"DELETE FROM usage_entries WHERE id {moved} AND id || '' {moved}",
                batch=Batch("id TEXT", [entry[:1] for entry in entries]),
            ),
            lock=_TABLE,
        )
        return following if landed else None

    async def report(self, first: date, last: date, by: Period, today: date) -> list[FirmUsage]:
        """For these days and those between. Entries count for today."""
        within = f"substr({{}}, 1, {_DAY}) BETWEEN $1 AND $2"
        rows = await read_whole(
            self._database,
            f"""SELECT id, {checked(_TABLE, "content")}, 0 AS n, 0 AS prompt, 0 AS cached, 0 AS output
                FROM {_TABLE} WHERE {within.format("id")} UNION ALL
                SELECT CAST($3 AS TEXT) || ' ' || firm, NULL, count(*),
                       sum(prompt_tokens), sum(cached_tokens), sum(output_tokens)
                FROM usage_entries WHERE $3 BETWEEN $1 AND $2 GROUP BY firm""",
            [lost(_TABLE, within.format("i.id"))],
            *map(str, (first, last, today)),
        )
        totals: defaultdict[tuple[str, str], Totals] = defaultdict(Totals)
        for name, content, *counts in rows:
            period, firm = name[: _PERIODS[by]] or by, name[_DAY + 1 :]
            totals[period, firm] += Totals(*counts) if content is None else _decode(content)
        return [FirmUsage(*key, totals[key]) for key in sorted(totals)]

    async def _contents(self, names: list[str]) -> dict[str, bytes]:
        rows = await read_whole(
            self._database,
            f"SELECT t.id, {checked(_TABLE, 'content', 't')} "
            f"FROM {{batch}} CROSS JOIN {_TABLE} AS t WHERE {same('t.id', 'batch.id')}",
            [in_batch(lost_row(_TABLE, "batch.id"))],
            batch=Batch("id TEXT", [(name,) for name in names]),
        )
        return {name: bytes(content) for name, content in rows}
