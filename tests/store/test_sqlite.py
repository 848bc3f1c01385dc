"""What is particular to SQLite: its file, and the processes that share it."""

import asyncio
import random
import signal
import sys
from pathlib import Path

import psutil
import pytest

from enbanc.store import StoreError, Unavailable, open_store
from tests.store.samples import ROSTER, accepts, append, create, tokens

WRITER = """
import asyncio, itertools, sys
from enbanc.store import Append, open_store

async def main(path, session, start):
    store = await open_store(path)
    for at in itertools.count(int(start), 3):
        if (await store.ledger.append([Append(session, 0, at, [at, at + 1, at + 2], bytes(9))])).refused:
            return
        print(at + 3, flush=True)

asyncio.run(main(*sys.argv[1:]))
"""


async def start_writer(path: Path, session: str, start: int) -> asyncio.subprocess.Process:
    command = sys.executable, "-c", WRITER, str(path), session, str(start)
    return await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.PIPE)


async def test_every_acknowledged_token_survives_a_kill(tmp_path: Path) -> None:
    path, count, rng = tmp_path / "store.db", 0, random.Random(1)
    async with await open_store(path) as store:
        await store.rosters.add(ROSTER)
        session = await create(store)
    for _ in range(4):
        writer = await start_writer(path, session.id, count)
        for _ in range(rng.randint(1, 80)):
            acknowledged = await writer.stdout.readline()
        writer.send_signal(signal.SIGSTOP)
        for child in psutil.Process(writer.pid).children():
            child.kill()
        writer.kill()
        acknowledged += (await writer.communicate())[0]
        async with await open_store(path) as store:
            saved = await tokens(store, session)
        count = len(saved)
        assert saved == list(range(count))
        assert count >= int(acknowledged.split()[-1])


async def test_a_frozen_writer_holds_nobody_up(tmp_path: Path) -> None:
    async with await open_store(tmp_path / "store.db") as store:
        await store.rosters.add(ROSTER)
        theirs, ours = await create(store), await create(store)
        writer = await start_writer(tmp_path / "store.db", theirs.id, 0)
        try:
            for at in range(30):
                await writer.stdout.readline()
                writer.send_signal(signal.SIGSTOP)
                async with asyncio.timeout(20):
                    assert await accepts(store, append(ours, at, [at]))
                writer.send_signal(signal.SIGCONT)
        finally:
            writer.kill()
            await writer.communicate()


async def test_appends_outlive_the_executor_process(tmp_path: Path) -> None:
    others = set(psutil.Process().children())
    async with await open_store(tmp_path / "store.db") as store:
        await store.rosters.add(ROSTER)
        session = await create(store)
        for child in set(psutil.Process().children()) - others:
            child.kill()
        assert await accepts(store, append(session, 0, [7]))
        assert await tokens(store, session) == [7]


@pytest.mark.skipif(sys.platform != "linux", reason="needs prlimit")
async def test_a_full_disk_pauses_appends_and_refuses_new_sessions(tmp_path: Path) -> None:
    others = set(psutil.Process().children())
    async with await open_store(tmp_path / "store.db") as store:
        await store.rosters.add(ROSTER)
        session = await create(store)
        [writer] = (
            child for child in set(psutil.Process().children()) - others if "write" in child.cmdline()
        )
        room = writer.rlimit(psutil.RLIMIT_FSIZE)
        writer.rlimit(psutil.RLIMIT_FSIZE, ((tmp_path / "store.db-wal").stat().st_size, room[1]))
        with pytest.raises(Unavailable):
            await create(store)
        appending = asyncio.create_task(accepts(store, append(session, 0, [7])))
        assert not (await asyncio.wait([appending], timeout=0.5))[0]
        assert await tokens(store, session) == []
        writer.rlimit(psutil.RLIMIT_FSIZE, room)
        assert await appending
        assert [each.count for each in await store.sessions.history("ann")] == [1]


async def test_one_bad_write_does_not_spoil_its_group(tmp_path: Path) -> None:
    async with await open_store(tmp_path / "store.db") as store:
        writes = [
            store.registry.put("a", b"1"),
            store.accounts.add_key("nobody"),
            store.registry.put("b", b"2"),
        ]
        _, failure, _ = await asyncio.gather(*writes, return_exceptions=True)
        assert type(failure) is StoreError
        assert [await store.registry.get(name) for name in "ab"] == [b"1", b"2"]


async def test_the_file_is_private_and_fully_synced(tmp_path: Path) -> None:
    async with await open_store(tmp_path / "new folder" / "a?b#c.db") as store:
        assert await store.database.write("PRAGMA journal_mode") == [("wal",)]
        assert await store.database.write("PRAGMA synchronous") == [(2,)]
        assert (tmp_path / "new folder" / "a?b#c.db").stat().st_mode & 0o077 == 0


async def test_a_file_that_is_no_database_is_named_and_left_alone(tmp_path: Path) -> None:
    notes = tmp_path / "notes.txt"
    notes.write_text("not a database\n" * 100)
    with pytest.raises(StoreError, match=r"notes\.txt: file is not a database"):
        await open_store(notes)
    assert notes.read_text() == "not a database\n" * 100
