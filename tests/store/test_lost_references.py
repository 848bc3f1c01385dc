"""A scope of Hides goes with the last session that refers to it, whichever record of a reference is lost."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from enbanc.store import Store, StoreError, open_store
from enbanc.store.backup import backups
from enbanc.store.integrity import repair
from enbanc.store.integrity.inventory import Loss
from enbanc.store.tables.families import kin_of
from enbanc.store.tables.scopes import NEW, Change, Choice
from enbanc.store.tables.sessions import Conditions
from tests.store.harm import lose, unrepaired
from tests.store.samples import request
from tests.store.test_terms import is_all_erased

RECORDS = {"session_scopes": "session_id = $1", "inventory": "id = $1 AND kind <> 'sessions'"}


@pytest.fixture(params=["sqlite", pytest.param("own", marks=pytest.mark.heavy)])
def address(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[str]:
    yield from unrepaired(request.param, tmp_path)


async def family(store: Store) -> list[str]:
    """Two sessions with no matter that share one Hide."""
    changes = Change({"nest": 0}, [Choice(("heron",), NEW)], {"Acme": "Party"}), Change({"nest": 1})
    made = [await store.sessions.create(request(), conditions=Conditions(change=each)) for each in changes]
    return [session.id for session, _ in made]


async def is_hidden(store: Store) -> bool:
    scopes = (await store.scopes.read("ann", ["nest"], ["nest"])).scopes
    return scopes == {"nest": (1, (Choice(("heron",), 1),), {"Acme": "Party"})}


@pytest.mark.parametrize("table", RECORDS)
@pytest.mark.parametrize("repaired", [False, True])
async def test_hides_last_as_long_as_a_session_whose_reference_is_lost(
    store: Store, address: str, table: str, repaired: bool
) -> None:
    other, harmed = await family(store)
    await lose(store, address, table, RECORDS[table], harmed)
    await store.sessions.delete(other)
    assert await is_hidden(store)
    if repaired:
        assert await repair.merge(address, None) == (1, [])
    await store.sessions.delete(harmed)
    assert await is_all_erased(store)
    assert not await store.database.read("SELECT 1 FROM inventory WHERE kind = 'scopes' OR user_id = 'ann'")
    assert await repair.check(address) == []


@pytest.mark.parametrize("table", ["scopes", *RECORDS])
async def test_a_family_is_found_by_its_origin_whichever_record_is_lost(
    store: Store, address: str, table: str
) -> None:
    change = Change({"nest": 0, "origin-a": None}, [Choice(("heron",), NEW)])
    session, _ = await store.sessions.create(request(), conditions=Conditions(change=change))
    await lose(
        store, address, table, RECORDS.get(table, "scope = $1"), session.id if table in RECORDS else "nest"
    )
    assert await kin_of(store.database, "ann", ["origin-a"]) == {"nest": 1}


@pytest.mark.parametrize("deleted_before", [False, True])
async def test_a_backup_that_lacks_a_reference_restores_its_hides(
    store: Store, address: str, tmp_path: Path, deleted_before: bool
) -> None:
    other, harmed = await family(store)
    await lose(store, address, "session_scopes", RECORDS["session_scopes"], harmed)
    if deleted_before:
        await store.sessions.delete(other)
    with pytest.raises(StoreError, match="reference"):
        await backups.back_up(address, tmp_path / "backup")
    await store.sessions.delete(other)
    await backups.restore(tmp_path / "backup", str(tmp_path / "new.db"), removals=address)
    async with await open_store(tmp_path / "new.db") as restored:
        assert await is_hidden(restored)
        await restored.sessions.delete(harmed)
        assert await is_all_erased(restored)


async def test_a_reference_that_returns_after_its_sessions_deletion_is_removed(
    store: Store, address: str
) -> None:
    """As when a standby takes over with the page that the deletion found blank."""
    other, harmed = await family(store)
    await lose(store, address, "session_scopes", RECORDS["session_scopes"], harmed)
    for session in other, harmed:
        await store.sessions.delete(session)
    await store.database.write("INSERT INTO session_scopes VALUES ($1, 'nest', 'ann', 1)", harmed)
    assert Loss("deletion", harmed) in await repair.check(address)
    assert (await repair.merge(address, None)).missing == []
    assert await is_all_erased(store)
