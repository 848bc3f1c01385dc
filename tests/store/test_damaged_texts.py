"""A store that has silently lost or changed text replaces no sound backup. A sound one does."""

import contextlib
import sqlite3
from pathlib import Path

import pytest

from enbanc.domain.session import Session
from enbanc.store import Store, StoreError, backups, open_store
from tests.store.samples import FIRMS, accepts, append, claim, create, tokens

TEXT = list(range(1000, 1400))


@pytest.fixture
def address(tmp_path: Path) -> str:
    """What is compared is the copy, which is a SQLite file whatever the store is."""
    return str(tmp_path / "store.db")


async def written(store: Store) -> tuple[Session, Session]:
    """An ended session and an open one. Each has two pages or a page and a tail."""
    ended, running = await create(store), await create(store)
    for session in ended, running:
        assert await accepts(store, append(session, 0, TEXT[:300]))
        assert await accepts(store, append(session, 300, TEXT[300:]))
    await store.sessions.cancel(ended.id)
    return ended, running


@pytest.mark.parametrize(
    ("damage", "change"),
    [
        ("DELETE FROM pages WHERE start = 300", None),
        ("DELETE FROM live", None),
        ("UPDATE pages SET data = $1 WHERE start = 300", ("SELECT data FROM pages WHERE start = 300", 9)),
        ("UPDATE pages SET data = $1 WHERE start = 300", ("SELECT data FROM pages WHERE start = 300", 4)),
        ("UPDATE pages SET data = $1 WHERE start = 300", ("SELECT data FROM pages WHERE start = 300", 2)),
        ("UPDATE live SET tail = $1", ("SELECT tail FROM live", 9)),
        ("UPDATE sessions SET request = $1", ("SELECT request FROM sessions", 9)),
        ("UPDATE rosters SET content = $1", ("SELECT content FROM rosters", 9)),
    ],
    ids=["page", "open session", "token", "header", "provenance", "tail", "prompt", "roster"],
)
async def test_a_damaged_store_replaces_no_sound_backup(
    store: Store, address: str, tmp_path: Path, damage: str, change: tuple[str, int] | None
) -> None:
    await written(store)
    await backups.back_up(address, file := tmp_path / "nightly")
    good, arguments = file.read_bytes(), []
    if change:
        data = bytearray((await store.database.read(change[0]))[0][0])
        data[change[1]] ^= 0x10
        arguments.append(bytes(data))
    await store.database.write(damage, *arguments)
    with pytest.raises(StoreError, match="may be damaged"):
        await backups.back_up(address, file)
    assert file.read_bytes() == good


async def test_a_store_that_lost_a_short_open_text_replaces_no_sound_backup(
    store: Store, address: str, tmp_path: Path
) -> None:
    assert await accepts(store, append(await create(store), 0, TEXT[:10]))
    await backups.back_up(address, file := tmp_path / "nightly")
    await store.database.write("DELETE FROM live")
    with pytest.raises(StoreError, match="may be damaged"):
        await backups.back_up(address, file)


async def test_a_store_that_lacks_text_is_saved_but_the_backup_fails(
    store: Store, address: str, tmp_path: Path
) -> None:
    ended, running = await written(store)
    await store.database.write("DELETE FROM pages WHERE start = 300")
    for _ in range(2):
        with pytest.raises(StoreError, match=f"missing from 1 sessions, such as {ended.id}"):
            await backups.back_up(address, tmp_path / "nightly")
    await backups.restore(tmp_path / "nightly", str(tmp_path / "new.db"), removals=None)
    async with await open_store(tmp_path / "new.db") as new:
        assert await tokens(new, running) == TEXT
    await store.sessions.delete(ended.id)
    await backups.back_up(address, tmp_path / "nightly")


async def test_a_sound_store_replaces_a_backup_that_has_rotted(
    store: Store, address: str, tmp_path: Path
) -> None:
    ended, _ = await written(store)
    await backups.back_up(address, file := tmp_path / "nightly")
    with contextlib.closing(sqlite3.connect(file, isolation_level=None)) as backup:
        backup.execute("UPDATE sessions SET request = x'00'")
    await backups.back_up(address, file)
    await backups.restore(file, str(tmp_path / "new.db"), removals=None)
    async with await open_store(tmp_path / "new.db") as new:
        assert await tokens(new, ended) == TEXT


async def test_text_that_grows_or_is_written_again_after_a_restore_is_no_damage(
    store: Store, address: str, tmp_path: Path
) -> None:
    session, new_address = await create(store), str(tmp_path / "new.db")
    assert await accepts(store, append(session, 0, TEXT[:10]))
    for name in "monday", "tuesday":
        await backups.back_up(address, tmp_path / name)
    assert await accepts(store, append(session, 10, TEXT[10:]))
    await backups.back_up(address, tmp_path / "tuesday")
    await backups.restore(tmp_path / "monday", new_address, removals=address)
    async with await open_store(new_address) as new:
        [claimed] = await claim(new, "second", await new.ledger.leases())
        again = append(session, 10, TEXT[10:50], epoch=claimed.session.epoch, servers=b"\1" * FIRMS * 40)
        assert await accepts(new, again)
    await backups.back_up(new_address, tmp_path / "tuesday")
