"""A page of PostgreSQL's own catalogue goes blank on the primary, which uses it before its next check."""

import asyncio
import contextlib
import os
from unittest.mock import AsyncMock, MagicMock

import asyncpg
import pytest

from enbanc.replica.integrity import catalogue, pages
from enbanc.store import open_store
from enbanc.store.postgres.servers import LOST
from tests.replica.test_blank_outcomes import administrator, condemned_since
from tests.replica.test_pages import EVICT, PAGE, evict, overwritten
from tests.replica.trio import Trio
from tests.store.server import Server

_COUNT = "SELECT count(*) FROM pg_trigger WHERE tgrelid > 0"
_BY_INDEX = "SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_indexonlyscan = off"
_TRIGGER = "BEFORE UPDATE ON added FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()"
_TRIGGERS = "".join(f"CREATE TRIGGER added_{n} {_TRIGGER};" for n in range(200))
_COMMIT = "pg_logical_emit_message(true, '', '')"
USES = {"read": _COUNT, "write": f"CREATE TEMP TABLE added (n int); {_TRIGGERS} DROP TABLE added"}


@pytest.mark.heavy
@pytest.mark.parametrize("use", USES)
async def test_the_next_primary_has_every_row_of_a_blank_page_that_was_used(trio: Trio, use: str) -> None:
    await trio.healthy()
    await (await open_store(trio.address)).close()
    await trio.archived()
    primary, *others = await trio.healthy()
    since = [len(trio.log(index)) for index in range(3)]
    with contextlib.ExitStack() as stack:
        stack.callback((admin := await administrator(trio, primary)).terminate)
        for statement in "VACUUM FREEZE pg_trigger", _BY_INDEX:
            await admin.execute(statement)
        before = await admin.fetchval(_COUNT)
        file = await admin.fetchval("SELECT pg_relation_filepath('pg_trigger')")
        await admin.execute("CHECKPOINT")
        with contextlib.suppress(*LOST):  # The check may come first, and a write may be refused.
            while any(await admin.fetchval("SELECT get_raw_page('pg_trigger', 0)")):
                overwritten(0, bytes(PAGE))(trio.folder(primary) / "postgres" / file)
                await evict(trio, primary)
            await admin.execute(USES[use])
        with contextlib.suppress(*LOST):
            await admin.execute(f"SELECT {_COMMIT}")
    trio.kill(primary)
    await trio.wait_for(lambda roles: "primary" in roles)
    trio.start(primary)
    await trio.healthy()
    await trio.shows(lambda statuses: all(each and not each.unchecked for each in statuses))
    with contextlib.ExitStack() as stack:
        stack.callback((admin := await administrator(trio, (await trio.healthy())[0])).terminate)
        await admin.execute(_BY_INDEX)
        assert await admin.fetchval(_COUNT) == before
    assert set(others).isdisjoint(condemned_since(trio, since))


@pytest.mark.parametrize(("role", "is_damage"), [("postgres", True), ("another", False)])
def test_a_database_that_has_lost_its_superuser_is_damaged(role: str, is_damage: bool) -> None:
    refusal = asyncpg.InvalidAuthorizationSpecificationError(f'role "{role}" does not exist')
    assert pages.shows_damage(refusal) == is_damage


@pytest.mark.heavy
@pytest.mark.parametrize("role", ["oid = 10", "rolname = 'postgres'"])
async def test_the_next_primary_finds_roles_and_long_values_whose_blank_pages_were_read(
    trio: Trio, role: str
) -> None:
    """No check of the store's rows reads this table, so nothing else would rebuild its index."""
    await trio.healthy()
    await (await open_store(trio.address)).close()
    await trio.archived()
    primary, *others = await trio.healthy()
    since, value = [len(trio.log(index)) for index in range(3)], os.urandom(6000)
    with contextlib.ExitStack() as stack:
        stack.callback((admin := await administrator(trio, primary)).terminate)
        await admin.execute("DROP TABLE IF EXISTS enbanc.wide; CREATE TABLE enbanc.wide (value bytea)")
        await admin.execute("INSERT INTO enbanc.wide VALUES ($1)", value)
        toast = "SELECT reltoastrelid::regclass::text FROM pg_class WHERE relname = 'wide'"
        tables = [await admin.fetchval(toast), "pg_authid"]
        await admin.execute(f"VACUUM FREEZE {', '.join(tables)}")
        await admin.execute("CHECKPOINT")
        with contextlib.suppress(*LOST):  # The check may come first.
            for table in tables:
                file = await admin.fetchval("SELECT pg_relation_filepath($1::text::regclass)", table)
                while any(await admin.fetchval("SELECT get_raw_page($1, 0)", table)):
                    overwritten(0, bytes(PAGE))(trio.folder(primary) / "postgres" / file)
                    await admin.execute(EVICT)
        for read in "md5(value) FROM enbanc.wide", f"FROM pg_authid WHERE {role}", _COMMIT:
            with contextlib.suppress(*LOST):
                await admin.execute(f"{_BY_INDEX}; SELECT {read}")
    trio.kill(primary)
    await trio.wait_for(lambda roles: "primary" in roles)
    trio.start(primary)
    found = None
    async with asyncio.timeout(120):
        while not found:
            await asyncio.sleep(0.2)
            with contextlib.suppress(*LOST), contextlib.ExitStack() as stack:
                stack.callback((admin := await administrator(trio, (await trio.healthy())[0])).terminate)
                found = await admin.fetchval("SELECT value FROM enbanc.wide")
    assert found == value
    assert set(others).isdisjoint(condemned_since(trio, since))


@pytest.mark.heavy
async def test_an_index_is_rebuilt_though_analyze_has_doubled_a_row(monkeypatch: pytest.MonkeyPatch) -> None:
    index = "pg_statistic_relid_att_inh_index"
    itself = f"indexrelid = '{index}'::regclass"
    with Server() as server:
        server.sql(f"UPDATE pg_index SET indisready = false, indisvalid = false WHERE {itself}")
        rows = server.sql("SELECT count(*) FROM pg_statistic")
        server.sql("INSERT INTO pg_statistic SELECT * FROM pg_statistic LIMIT 1")

        async def login(*_: object, **__: object) -> asyncpg.Connection:
            return await asyncpg.connect(
                host=str(server.root), port=server.port, user="boss", database="postgres"
            )

        monkeypatch.setattr(pages, "login", login)
        monkeypatch.setattr(pages, "damage", AsyncMock(return_value=None))
        monkeypatch.setattr(catalogue, "logins_without_indexes", contextlib.nullcontext)
        monkeypatch.setattr(catalogue, "_broken_indexes", AsyncMock(return_value=[index]))
        await catalogue.mend("node", MagicMock())
        assert server.sql(f"SELECT count(*) FROM pg_index WHERE indisvalid AND {itself}").split() == ["1"]
        assert server.sql("SELECT count(*) FROM pg_statistic") == rows
