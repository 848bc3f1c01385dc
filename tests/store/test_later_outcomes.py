"""A restore, repair or undelete keeps what happened after its copy was taken, or owns up to losing it."""

from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest

from enbanc.store import Store, StoreError, open_store
from enbanc.store.backup import backups, copying, filling
from enbanc.store.backup.undeleting import Selection, undeleting
from enbanc.store.database import closing
from enbanc.store.integrity import repair
from enbanc.store.migrations import MIGRATIONS
from enbanc.store.opening import connect
from enbanc.store.schema import migrate
from enbanc.store.tables.forgotten import Forgotten
from tests.store.furnished import LINE, NEST, OUTPUT, begin_batch, finish_batch, hide
from tests.store.harm import lose
from tests.store.samples import ROSTER, accepts, append, create, request

ANN = Selection(user="ann")
OLD, NEW, BACKUP = "store.db", "new.db", Path("backup")


@pytest.fixture
def address(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> str:
    monkeypatch.chdir(tmp_path)
    return OLD


async def restored(removals: str = "record") -> Store:
    if removals != OLD:
        await backups.back_up(OLD, Path(removals), removals_only=removals == "record")
    await backups.restore(BACKUP, NEW, removals=removals)
    return await open_store(NEW)


async def hidden(store: Store) -> set[str]:
    choices = (await store.scopes.read("ann", [NEST])).scopes[NEST].choices
    return {term for each in choices if each.hidden_at for term in each.spellings}


async def undelete(address: str = OLD, copy: str = str(BACKUP)) -> None:
    async with undeleting(address, copy) as undeleter:
        for each in await undeleter.find(ANN):
            assert await undeleter.bring_back(each)


@pytest.mark.parametrize("expired", [False, True])
async def test_a_restore_keeps_the_undeleted_sessions_of_a_deleted_file(store: Store, expired: bool) -> None:
    await begin_batch(store)
    await finish_batch(store)
    await backups.back_up(OLD, BACKUP)
    assert await store.sessions.delete_older(int(expired)) == expired
    await store.erasures.erase(OUTPUT)
    await undelete()
    async with await restored() as new:
        assert (await new.sessions.read(LINE)).tokens == [7, 8]
        assert await new.files.get(OUTPUT) is None


async def test_a_file_still_takes_a_session_that_was_undeleted_before(store: Store) -> None:
    await begin_batch(store)
    await finish_batch(store)
    await backups.back_up(OLD, BACKUP)
    await store.sessions.delete(LINE)
    await undelete()
    await store.erasures.erase(OUTPUT)
    assert await store.sessions.get(LINE) is None


async def test_a_record_knows_what_expired(store: Store) -> None:
    await store.sessions.cancel(name := (await create(store)).id)
    await backups.back_up(OLD, BACKUP)
    await store.sessions.delete_older(1)
    async with await restored(), undeleting(NEW, str(BACKUP)) as undeleter:
        assert [each.id for each in await undeleter.find(Selection(expired=True))] == [name]


@pytest.mark.parametrize("removals", ["record", "later backup", OLD])
async def test_a_revocation_that_missed_its_row_is_restored(store: Store, removals: str) -> None:
    key = await store.accounts.add_key((await store.accounts.add_user("Ann", "firm-00")).id)
    await backups.back_up(OLD, BACKUP)
    await store.database.write("UPDATE inventory SET revoked_at = 1 WHERE kind = 'keys'")
    async with await restored(removals) as new:
        assert await new.accounts.authenticate(key) is None


@pytest.mark.parametrize("removals", ["record", OLD])
async def test_a_store_that_has_lost_keys_still_tells_of_removals(store: Store, removals: str) -> None:
    users = [await store.accounts.add_user(name, "firm-00") for name in ("Ann", "Bob")]
    keys = [await store.accounts.add_key(each.id) for each in users]
    await backups.back_up(OLD, BACKUP)
    await store.accounts.revoke(users[1].id)
    await lose(store, OLD, "keys")
    async with await restored(removals) as new:
        ann = msgspec.structs.replace(users[0], always_masked=removals == "record")
        assert [await new.accounts.authenticate(key) for key in keys] == [ann, None]


async def upgraded(*later_hides: str) -> Store:
    """A store of schema 6 that had a draft in Nest, then a backup, then these Hides."""
    async with closing(connect(OLD)) as old:
        await migrate(old, MIGRATIONS[:6])
        await old.write(
            """INSERT INTO sessions (id, user_id, roster, matter, matter_key, created_at, request)
               VALUES ('first', 'ann', $1, 'Nest', $2, 1, $3)""",
            *(ROSTER.id, NEST, msgspec.msgpack.encode(request(matter="Nest"))),
        )
        await backups.back_up(OLD, BACKUP)
        for term in later_hides:
            await old.write("INSERT INTO terms VALUES ('ann', $1, $2, $2, 'hide', '[1]')", NEST, term)
    return await open_store(OLD)


async def test_no_repair_takes_a_converted_copy_for_the_latest(address: str) -> None:
    async with await upgraded("heron") as store:
        await lose(store, address, "scopes")
    assert [loss.kind for loss in (await repair.merge(address, BACKUP)).missing] == ["scopes"]


@pytest.mark.parametrize("copy", [str(BACKUP), "restored.db"])
async def test_an_undelete_from_a_converted_copy_keeps_a_later_hide(address: str, copy: str) -> None:
    async with await upgraded("heron") as store:
        await store.sessions.delete("first")
    await backups.restore(BACKUP, "restored.db", removals=None)
    await undelete(address, copy)
    async with await open_store(address) as store:
        assert await store.sessions.get("first") and await hidden(store) == {"heron"}


async def test_an_undelete_from_an_abandoned_history_keeps_the_hides_of_both(store: Store) -> None:
    first = await hide(store, "kite")
    await backups.back_up(OLD, BACKUP)
    await hide(store, "kite", "stork")
    await backups.back_up(OLD, Path("abandoned"))
    await backups.restore(BACKUP, NEW, removals=None)
    async with await open_store(NEW) as new:
        for session in first, await hide(new, "kite", "heron"):
            await new.sessions.delete(session)
        await undelete(NEW, "abandoned")
        assert await hidden(new) == {"kite", "stork", "heron"}


async def test_an_undelete_heeds_a_hide_that_came_after_it_looked(store: Store) -> None:
    first = await hide(store, "kite")
    await backups.back_up(OLD, BACKUP)
    await store.sessions.delete(first)
    async with undeleting(OLD, str(BACKUP)) as undeleter:
        [found] = await undeleter.find(ANN)
        await store.sessions.delete(await hide(store, "heron"))
        assert (found.obstacle, await undeleter.bring_back(found)) == (None, True)
    assert await hidden(store) == {"kite", "heron"}


async def test_an_undelete_lowers_no_revision(address: str) -> None:
    async with await upgraded() as store:
        await backups.back_up(address, BACKUP)
        await store.sessions.delete("first")
        await undelete()
    async with await restored(address):
        assert await repair.check(NEW) == []


async def test_no_restore_fills_a_store_on_which_a_node_beats(
    store: Store, monkeypatch: pytest.MonkeyPatch
) -> None:
    await backups.back_up(OLD, BACKUP)
    async with await open_store(NEW) as served:
        await served.registry.heartbeat("first", "here")
        beating = SimpleNamespace(sleep=lambda _: served.registry.heartbeat("first", "here"))
        monkeypatch.setattr(filling, "asyncio", beating, raising=False)
        with pytest.raises(StoreError, match="is running"):
            await backups.restore(BACKUP, NEW, removals=OLD)


async def test_no_key_works_in_a_half_restored_store(store: Store, monkeypatch: pytest.MonkeyPatch) -> None:
    key = await store.accounts.add_key(user := (await store.accounts.add_user("Ann", "firm-00")).id)
    await backups.back_up(OLD, BACKUP)
    await store.accounts.revoke(user)
    monkeypatch.setattr(copying, "repeat_removals", AsyncMock(side_effect=InterruptedError))
    async with await open_store(NEW) as served:
        with pytest.raises(InterruptedError):
            await backups.restore(BACKUP, NEW, removals=OLD)
        with pytest.raises(StoreError, match="has not finished"):
            await served.accounts.authenticate(key)


@pytest.mark.parametrize("ended", [False, True])
async def test_a_rescue_keeps_all_else_of_a_session_whose_row_is_lost(store: Store, ended: bool) -> None:
    session = await store.sessions.get(await hide(store, "heron"))
    await backups.back_up(OLD, BACKUP)
    assert await accepts(store, append(session, 0, [7] * 200))
    assert await accepts(store, append(session, 200, [8], finish_reason="stop" if ended else None))
    await lose(store, OLD, "sessions")
    with pytest.raises(StoreError, match="has lost session"):
        await backups.back_up(OLD, Path("rescue"))
    await backups.restore(Path("rescue"), NEW, removals=None)
    async with await open_store(NEW) as new:
        await create(new)
        assert (await repair.merge(NEW, BACKUP)).missing == []
        assert (await new.sessions.read(session.id)).tokens == [7] * 200 + [8]
        [choice] = (await new.scopes.read("ann", [NEST])).scopes[NEST].choices
        assert choice.spellings == ("heron",)


async def test_she_is_told_of_a_matter_that_lived_on_only_in_later_drafts(store: Store) -> None:
    first = await hide(store, "heron")
    await backups.back_up(OLD, BACKUP)
    await create(store, matter="Nest")
    await store.sessions.delete(first)
    async with await restored() as new:
        assert await Forgotten(new.database).is_news_to("ann", telling=False)
