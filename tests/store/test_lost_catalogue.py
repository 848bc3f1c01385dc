"""A page of PostgreSQL's own catalogue is blank."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from enbanc.store import Damaged, open_store
from enbanc.store.database import closing
from enbanc.store.integrity import catalogue, repair
from enbanc.store.opening import connect
from tests.store.samples import ROSTER, accepts, append, create, tokens
from tests.store.server import Server
from tests.store.test_every_page import blank

pytestmark = pytest.mark.heavy

_PAGE = "SELECT pg_relation_filenode(tableoid), (ctid::text::point)[0] FROM {} LIMIT 1"
_FILL = """DO $$ BEGIN FOR n IN 1..1000 LOOP
           EXECUTE format('CREATE FUNCTION f%s() RETURNS int LANGUAGE sql AS %L', n, 'SELECT 1');
           END LOOP; END $$"""
"""So that the store's functions share no page with built-in ones, which nothing can make again."""
_OF_A_NEW_SESSION = """pg_proc WHERE proname IN ('list_for_search', 'list_sessions', 'open_session')
    AND (ctid::text::point)[0] NOT IN (SELECT (ctid::text::point)[0] FROM pg_proc WHERE proname = 'sha256')"""
"""Nor can a repair put that one back into the generated columns."""


@pytest.fixture(scope="module")
def server() -> Iterator[Server]:
    with Server() as made:
        made.sql(_FILL)
        yield made


async def harmed(server: Server, place: str, owner: str = "drafting") -> str:
    """The address of a copy of the store, in which the page that this query names is blank."""
    async with await open_store(server.address()) as store:
        await store.rosters.add(ROSTER)
    file, page = server.sql(place).strip().split("|")
    *_, database = server.sql(
        "DROP DATABASE IF EXISTS harmed WITH (FORCE)",
        f"CREATE DATABASE harmed OWNER {owner} TEMPLATE postgres STRATEGY FILE_COPY",
        "SELECT oid FROM pg_database WHERE datname = 'harmed'",
    ).split()
    blank(Path(server.root, "data", "base", database, file), int(page), 8192)
    return server.address().removesuffix("postgres") + "harmed"


async def assert_serves(address: str) -> None:
    assert await repair.check(address) == []
    async with await open_store(address) as store:
        assert await accepts(store, append(session := await create(store), 0, [7, 8], finish_reason="stop"))
        assert await tokens(store, session) == [7, 8]


async def test_a_lost_function_is_named_and_made_again(server: Server) -> None:
    address = await harmed(server, _PAGE.format(_OF_A_NEW_SESSION))
    assert {name.split()[0] for _, name in await repair.check(address)} == {"function"}
    async with await open_store(address) as store:
        with pytest.raises(Damaged):
            await create(store)
    assert (await repair.merge(address, None)).missing == []
    await assert_serves(address)


async def test_no_function_is_made_under_indexes_that_cannot_be_rebuilt(server: Server) -> None:
    address = await harmed(server, _PAGE.format(_OF_A_NEW_SESSION), owner="boss")
    assert (await repair.merge(address, None)).missing == await repair.check(address) != []


async def test_a_repair_hides_no_lost_trigger(server: Server) -> None:
    address = await harmed(server, _PAGE.format("pg_proc WHERE proname = 'erase_file'"))
    server.sql("\\connect harmed", "DELETE FROM pg_trigger WHERE tgname = 'erase_file'")
    assert ("database", "trigger erase_file") in (await repair.merge(address, None)).missing


async def test_an_index_of_the_catalogue_is_rebuilt(server: Server) -> None:
    address = await harmed(server, "SELECT pg_relation_filenode('pg_collation_oid_index'), 2")
    assert await repair.check(address) == [("database", "index pg_collation_oid_index")]
    assert (await repair.merge(address, None)).missing == []
    await assert_serves(address)


@pytest.mark.parametrize(
    "row",
    [
        "pg_proc WHERE proname = 'pg_advisory_xact_lock'",
        "pg_attrdef WHERE adrelid = 'enbanc.live'::regclass",
        "pg_attribute WHERE attrelid = 'enbanc.coordinators'::regclass",
        "pg_constraint WHERE conname = 'live_pkey'",
        "pg_index WHERE indexrelid = 'enbanc.inventory_open'::regclass",
        "pg_sequence",
        "pg_collation",
        "pg_depend WHERE objid = 'enbanc.live'::regclass",
    ],
    ids=lambda row: row.split()[0],
)
async def test_any_other_loss_is_named(server: Server, row: str) -> None:
    async with closing(connect(await harmed(server, _PAGE.format(row)))) as database:
        found = [loss async for some in catalogue.losses(database) for loss in some]
    assert ("database", f"rows of {row.split()[0]}") in found
