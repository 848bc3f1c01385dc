"""A write that is held up in SQLite until its node has gone."""

import asyncio
import fcntl
from pathlib import Path

from enbanc.files import locked
from enbanc.store.database import closing
from enbanc.store.sqlite.database import SqliteDatabase
from tests.gateway.rig import until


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
