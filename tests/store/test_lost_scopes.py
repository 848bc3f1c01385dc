"""No Hide or name is forgotten in silence, whichever witness of its scope is lost."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from enbanc.store import Damaged, Store, StoreError, open_store
from enbanc.store.backup import backups
from enbanc.store.integrity import repair
from enbanc.store.tables.scopes import NEW, NO_MATTER, Change, Choice, matter_key
from enbanc.store.tables.sessions import Conditions
from tests.store.furnished import NEST, hide
from tests.store.harm import lose, unrepaired
from tests.store.samples import request
from tests.store.test_terms import forget_names, scope

RECORDS = {"scopes": "TRUE", "inventory": "kind = 'scopes'"}


@pytest.fixture(params=["sqlite", pytest.param("own", marks=pytest.mark.heavy)])
def address(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[str]:
    yield from unrepaired(request.param, tmp_path)


@pytest.mark.parametrize("table", RECORDS)
async def test_a_hide_with_no_session_left_outlasts_the_loss_of_its_row_or_its_entry(
    store: Store, address: str, tmp_path: Path, table: str
) -> None:
    await store.sessions.delete(await hide(store, "heron"))
    await backups.back_up(address, tmp_path / "backup")
    await lose(store, address, table, RECORDS[table])
    if table == "scopes":
        with pytest.raises(Damaged):
            await scope(store, "Nest")
    assert await repair.merge(address, tmp_path / "backup" if table == "scopes" else None) == (1, [])
    assert (await scope(store, "Nest")).choices == (Choice(("heron",), 1),)


@pytest.mark.parametrize("name", [NO_MATTER, NEST])
async def test_a_session_is_a_witness_if_both_are_lost(store: Store, address: str, name: str) -> None:
    change = Change({name: 0}, [Choice(("heron",), NEW)])
    await store.sessions.create(request(), conditions=Conditions(change=change))
    for table, where in RECORDS.items():
        await lose(store, address, table, where)
    await store.sessions.create(
        request(), conditions=Conditions(change=Change(dict.fromkeys([NEST, NO_MATTER])))
    )
    with pytest.raises(Damaged):
        await store.scopes.read("ann", [name])
    assert [loss.kind for loss in await repair.write_off(address)] == ["scopes"]
    assert (await store.scopes.read("ann", [name])).scopes[name].choices == ()


async def test_a_backup_of_a_row_that_is_older_than_its_entry_lacks_it(
    store: Store, address: str, tmp_path: Path
) -> None:
    await store.sessions.delete(await hide(store, "heron"))
    await store.database.write("UPDATE inventory SET number = 2 WHERE kind = 'scopes'")
    with pytest.raises(StoreError, match="hidden terms"):
        await backups.back_up(address, tmp_path / "backup")
    await backups.restore(tmp_path / "backup", str(tmp_path / "new.db"), removals=None)
    async with await open_store(tmp_path / "new.db") as restored:
        with pytest.raises(Damaged):
            await scope(restored, "Nest")


@pytest.mark.parametrize("keeper", ["a lost session", "a continuation"])
async def test_a_matters_names_stay_while_a_session_may_need_them(
    store: Store, address: str, keeper: str
) -> None:
    first = await hide(store, Acme="Party")
    change = Change(dict.fromkeys([matter_key("Lease"), NEST]))
    last, _ = await store.sessions.create(request(matter="Lease"), conditions=Conditions(change=change))
    if keeper == "a lost session":
        await lose(store, address, "sessions", "id = $1", last.id)
    for session, names in (first, {"Acme": "Party"}), (last.id, {}):
        await store.sessions.delete(session)
        await forget_names(store)
        assert (await scope(store, "Nest")).detected == names
