"""A store that has silently lost or changed text replaces no sound backup. A sound one does."""

import contextlib
import sqlite3
import time
from collections.abc import AsyncIterator
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from enbanc.domain.session import Session
from enbanc.store import Store, StoreError, open_store
from enbanc.store.backup import backups
from enbanc.store.backup.scratch import sole_replacer
from enbanc.store.sqlite.executor import Connection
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
        with pytest.raises(StoreError, match=f"lost part of the text of session {ended.id}"):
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
    with contextlib.closing(sqlite3.connect(file, isolation_level=None, factory=Connection)) as backup:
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


@pytest.mark.parametrize("way", ["restore", "move"])
@pytest.mark.parametrize(
    "damage",
    [
        "UPDATE rosters SET content = CAST(replace(content, 'context\":', 'context\":1') AS BLOB)",
        "UPDATE rosters SET content = substr(content, 2)",
        "UPDATE tokenizers SET content = x'00'",
        "DELETE FROM tokenizers",
    ],
    ids=["roster", "unreadable roster", "tokenizer", "lost tokenizer"],
)
async def test_the_first_backup_of_a_new_store_compares_rosters_and_tokenizers(
    store: Store, address: str, tmp_path: Path, way: str, damage: str
) -> None:
    [record] = await store.rosters.all()
    await store.rosters.add_tokenizer(record.roster.vocabulary.tokenizer, b"pieces")
    await backups.back_up(address, file := tmp_path / "nightly")
    good, new_address = file.read_bytes(), str(tmp_path / "new.db")
    if way == "move":
        await backups.move(address, new_address)
    else:
        await backups.restore(file, new_address, removals=address)
    with contextlib.closing(sqlite3.connect(new_address, isolation_level=None, factory=Connection)) as new:
        new.execute(damage)
    with pytest.raises(StoreError, match="may be damaged"):
        await backups.back_up(new_address, file)
    assert file.read_bytes() == good


async def test_a_restored_store_may_spell_a_roster_otherwise_and_lack_an_unused_tokenizer(
    store: Store, address: str, tmp_path: Path
) -> None:
    await backups.back_up(address, tmp_path / "monday")
    await store.rosters.add_tokenizer("unused", b"pieces")
    await backups.back_up(address, tmp_path / "tuesday")
    await backups.restore(tmp_path / "monday", new_address := str(tmp_path / "new.db"), removals=None)
    async with await open_store(new_address) as new:
        [record] = await new.rosters.all()
        content = msgspec.json.encode(record.roster, order="sorted")
        await new.database.write("UPDATE rosters SET content = $1", content)
    await backups.back_up(new_address, tmp_path / "tuesday")


async def test_a_backup_that_another_has_crossed_says_to_run_it_again(
    store: Store, address: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The other notes its date first, but takes its moment of the store later, and finishes first."""
    session, file, written_meanwhile = await create(store), tmp_path / "nightly", []

    @contextlib.asynccontextmanager
    async def crossed(path: Path) -> AsyncIterator[None]:
        monkeypatch.setattr(backups, "sole_replacer", sole_replacer)
        assert await accepts(store, append(session, 0, TEXT[:10]))
        with monkeypatch.context() as patch:
            patch.setattr(backups, "time", SimpleNamespace(time=lambda: began))
            await backups.back_up(address, path)
        written_meanwhile.append(file.read_bytes())
        async with sole_replacer(path):
            yield

    began = time.time() - 60
    monkeypatch.setattr(backups, "sole_replacer", crossed)
    with pytest.raises(StoreError, match=r"^another backup was written meanwhile, so run this again"):
        await backups.back_up(address, file)
    assert [file.read_bytes()] == written_meanwhile
    await backups.back_up(address, file)
