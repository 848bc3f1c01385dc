"""A write that is held up in SQLite until its node has gone."""

import asyncio
import fcntl
from pathlib import Path

from enbanc.files import locked
from enbanc.store import open_store
from enbanc.store.database import closing
from enbanc.store.sqlite.database import SqliteDatabase
from tests.gateway.rig import until
from tests.store.samples import request


async def test_a_write_that_outwaits_its_node_does_not_land(tmp_path: Path) -> None:
    node = SqliteDatabase(tmp_path / "store")
    await node.define(["CREATE TABLE notes (text TEXT)"])
    with locked(tmp_path / "store-lock", fcntl.LOCK_EX):
        write = asyncio.create_task(node.write("INSERT INTO notes VALUES ('late')"))
        await until(lambda: node._writer.waiting)
        stopping = asyncio.create_task(node.close())
        await asyncio.wait([write])
        assert write.exception()
    await stopping
    async with closing(SqliteDatabase(tmp_path / "store")) as other:
        assert await other.read("SELECT text FROM notes") == []


async def test_an_undoing_that_outwaits_its_node_still_lands(tmp_path: Path) -> None:
    node = await open_store(str(tmp_path / "store"))
    with locked(tmp_path / "store-lock", fcntl.LOCK_EX):
        writes = []
        for write in node.database.write("DELETE FROM terms"), node.sessions.bar("refused", request(), None):
            writes.append(asyncio.create_task(write))
            await until(lambda: len(node.database._writer.waiting) == len(writes))
        stopping = asyncio.create_task(node.database.close())
        assert all(await asyncio.gather(*writes, return_exceptions=True))
    await stopping
    async with await open_store(str(tmp_path / "store")) as other:
        assert await other.sessions.deleted_at("refused")
