"""A store that the last release kept on a PostgreSQL without checksums of pages."""

import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

from enbanc.store import Damaged, StoreError, open_store
from enbanc.store.integrity import repair
from tests.store.samples import accepts, append, tokens
from tests.store.server import Server
from tests.upgrade.releases import unpack
from tests.upgrade.stores import enbanc

pytestmark = pytest.mark.heavy

RELEASE = "15a38c7f"
_FURNISH = """
import asyncio, sys
from enbanc.store import open_store
from tests.store.samples import ROSTER, append, request

async def main():
    async with await open_store(sys.argv[1]) as store:
        await store.rosters.add(ROSTER)
        await store.accounts.add_user("Ann", "firm-00", user_id="ann")
        await store.accounts.add_key("ann", "key")
        await store.precedents.publish("Lease", "The Rent is 100")
        for name, ending in ("ended", "stop"), ("open", None):
            session, _ = await store.sessions.create(request(), session_id=name, owner="first")
            await store.ledger.append([append(session, 0, list(range(500)))])
            await store.ledger.append([append(session, 500, [500], finish_reason=ending)])

asyncio.run(main())
"""
_SHAPE = """SELECT table_name || column_name || is_generated FROM information_schema.columns
            WHERE table_schema = 'enbanc' UNION ALL SELECT tgname FROM pg_trigger WHERE NOT tgisinternal
            UNION ALL SELECT proname FROM pg_proc WHERE pronamespace = 'enbanc'::regnamespace ORDER BY 1"""


@pytest.fixture
def server(request: pytest.FixtureRequest) -> Iterator[Server]:
    with Server() as made:
        if not getattr(request, "param", False):
            made.checksums(on=False)
        command = [sys.executable, "-c", _FURNISH, made.address()]
        subprocess.run(command, env=os.environ | unpack(RELEASE), cwd=Path(__file__).parents[2], check=True)
        yield made


async def assert_whole(server: Server) -> None:
    async with await open_store(server.address()) as store:
        assert (await store.accounts.authenticate("key")).firm == "firm-00"
        session = await store.sessions.get("open")
        assert await accepts(store, append(session, 501, [501], finish_reason="stop"))
        assert await tokens(store, session) == list(range(502))
        assert await tokens(store, await store.sessions.get("ended")) == list(range(501))
        await store.database.write("UPDATE precedents SET title = 'Let'")
        await store.database.write("UPDATE users SET name = 'Anne'")
    assert await repair.check(server.address()) == []


@pytest.mark.parametrize("server", [False, True], indirect=True, ids=["without", "with"])
async def test_it_opens_whole_and_is_then_like_a_new_one(server: Server) -> None:
    if server.sql("SHOW data_checksums").strip() == "off":
        with pytest.raises(StoreError, match="data_checksums = off"):
            await open_store(server.address())
        server.checksums(on=True)
    await assert_whole(server)
    upgraded = server.sql(_SHAPE)
    server.sql("DROP SCHEMA enbanc CASCADE")
    await (await open_store(server.address())).close()
    assert server.sql(_SHAPE) == upgraded


@pytest.mark.parametrize(
    ("table", "old", "new"), [("users", b"firm-00", b"firm-01"), ("precedents", b"is 100", b"is 900")]
)
async def test_a_bit_that_flipped_earlier_stops_the_upgrade_until_it_is_repaired(
    server: Server, tmp_path: Path, table: str, old: bytes, new: bytes
) -> None:
    store, released = ("--store", server.address()), unpack(RELEASE)
    enbanc("store", "backup", tmp_path / "backup", *store, env=released)
    server.change(f"enbanc.{table}", old, new)
    server.checksums(on=True)
    with pytest.raises(Damaged, match=f"a row of {table} .* earlier release's `enbanc store repair`"):
        await open_store(server.address())
    enbanc("store", "repair", "--from", tmp_path / "backup", *store, env=released)
    await assert_whole(server)
