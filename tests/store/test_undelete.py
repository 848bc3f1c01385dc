"""Deleted sessions come back from a copy: only the chosen ones, and with every Hide."""

from pathlib import Path
from typing import Any

import pytest

from enbanc.domain.session import Session
from enbanc.gateway.masking.choices import Choices
from enbanc.gateway.reading import retention
from enbanc.store import Store, StoreError, open_store
from enbanc.store.backup.backups import back_up, restore
from enbanc.store.backup.undeleting import Obstacle, Selection, undeleting
from enbanc.store.integrity.repair import check_database
from enbanc.store.tables.scopes import Change, Scope, Scopes, matter_key
from enbanc.store.tables.sessions import Conditions
from tests.store.samples import append, create, request, tokens
from tests.store.test_terms import forget_names

HERON = matter_key("Heron")


async def written(store: Store, **fields: Any) -> Session:
    session = await create(store, **fields)
    await store.ledger.append([append(session, 0, [*range(300)])])
    await store.ledger.append([append(session, 300, [7], finish_reason="length")])
    return session


async def choosing(store: Store, matter: str = "Heron", *, hide: str = "", release: str = "") -> Session:
    """As a gateway would."""
    known = await Scopes(store.database).read("ann", [key := matter_key(matter)])
    scope = known.scopes.get(key, Scope())
    choices = Choices(scope.choices, {})
    choices.release(release.split(), lambda _: known.counted)
    choices.hide(hide.split())
    change = Change({key: scope.revision}, choices.changed(), {f"{hide} Ltd": "party"})
    return (await store.sessions.create(request(matter=matter), conditions=Conditions(change=change)))[0]


async def hidden(store: Store) -> set[str]:
    scope = (await Scopes(store.database).read("ann", [HERON], [HERON])).scopes[HERON]
    return set(Choices(scope.choices, {}).hidden())


async def undelete(address: str, copy: Path, selection: Selection) -> dict[str, object]:
    async with undeleting(address, str(copy)) as undeleter:
        found = await undeleter.find(selection)
        return {each.id: each.obstacle or await undeleter.bring_back(each) for each in found}


async def test_what_a_wrong_period_removed_comes_back_and_nothing_that_anybody_deleted(
    store: Store, address: str, tmp_path: Path
) -> None:
    first, by_her, by_admin, last = [await written(store) for _ in range(4)]
    before = await store.sessions.read_many([first.id, last.id])
    await back_up(address, copy := tmp_path / "copy")
    await store.uptime.advance(2 * 24 * 60)
    await store.sessions.delete(by_her.id)
    await retention.save(store, retention.Retention(1), "wrong")
    assert await retention.expire(store) == 3
    assert await store.sessions.delete(by_admin.id)
    newer = await written(store)

    chosen = first.id, last.id
    assert await undelete(address, copy, Selection(expired=True)) == dict.fromkeys(chosen, Obstacle.OVERDUE)
    await retention.save(store, retention.Retention(3), "right")
    assert await undelete(address, copy, Selection(expired=True)) == dict.fromkeys(chosen, True)
    assert await store.sessions.read_many(chosen) == before
    assert [each.id for each in await store.sessions.history("ann")] == [newer.id, last.id, first.id]
    assert {each.session for each in await store.search.unread(None, 9)} == {newer.id, *chosen}
    assert await check_database(store.database) == []

    await store.uptime.advance(4 * 24 * 60)  # They keep their age.
    assert await retention.expire(store) == 2


async def test_a_selection_narrows_and_an_open_session_is_not_written_on(
    store: Store, address: str, tmp_path: Path
) -> None:
    early, bobs = await written(store), await written(store, user="bob")
    running, _ = await store.sessions.create(request(), owner="first", idempotency_key="k")
    await store.ledger.append([append(running, 0, [*range(300)])])
    await store.ledger.append([append(running, 300, [4, 5])])
    await back_up(address, copy := tmp_path / "copy")
    for each in early, bobs, running, (unknown := await written(store)):
        await store.sessions.delete(each.id)
    heir, _ = await store.sessions.create(request(), idempotency_key="k")

    selection = Selection(user="ann", after=await store.sessions.deleted_at(bobs.id))
    assert await undelete(address, copy, selection) == {running.id: True}
    assert (await store.sessions.get(running.id)).finish_reason == "cancelled"
    assert await tokens(store, running) == [*range(300), 4, 5]
    assert (await store.sessions.by_idempotency_key("ann", "k")).id == heir.id
    assert await undelete(address, copy, Selection([unknown.id, heir.id])) == {unknown.id: Obstacle.ABSENT}


@pytest.mark.parametrize("since", ["nothing", "a release", "an erasure", "an old deletion"])
async def test_it_brings_back_a_matters_names_and_the_hides_that_she_has_not_ended(
    store: Store, address: str, tmp_path: Path, since: str
) -> None:
    wanted, other = await choosing(store, hide="Quillon"), await choosing(store, hide="Marlow")
    await back_up(address, copy := tmp_path / "copy")
    for each in wanted, other:
        await store.sessions.delete(each.id)
    await forget_names(store)
    if since == "an erasure":
        await store.scopes.erase("ann", HERON, 2)
    elif since == "an old deletion":  # Before schema 9, the scope went with its last session.
        for rows in "scopes", "inventory WHERE kind = 'scopes'":
            await store.database.write(f"DELETE FROM {rows}")
    await choosing(store, hide="Vane", release="quillon" * (since == "a release"))

    assert await undelete(address, copy, Selection([wanted.id])) == {wanted.id: True}
    expected = {"a release": "Marlow Vane", "an erasure": "Vane"}.get(since, "Quillon Marlow Vane")
    assert await hidden(store) == set(expected.split())
    assert "Quillon Ltd" in (await store.scopes.read("ann", [HERON], [HERON])).scopes[HERON].detected
    assert await check_database(store.database) == []


async def test_a_copy_from_before_a_hide_takes_none_back(store: Store, address: str, tmp_path: Path) -> None:
    first = await choosing(store, hide="Quillon", release="Marlow")
    await back_up(address, early := tmp_path / "early")
    for each in first, await choosing(store, hide="Marlow"):
        await store.sessions.delete(each.id)
    assert await undelete(address, early, Selection([first.id])) == {first.id: True}
    assert await hidden(store) == {"Quillon", "Marlow"}


async def test_backups_go_on_after_it(store: Store, address: str, tmp_path: Path) -> None:
    session, full, record = await written(store), tmp_path / "full", tmp_path / "record"
    await back_up(address, copy := tmp_path / "copy")
    await store.sessions.delete(session.id)
    await back_up(address, full)
    await back_up(address, record, removals_only=True)
    await undelete(address, copy, Selection([session.id]))

    await back_up(address, record, removals_only=True)
    assert (await restore(full, str(tmp_path / "a.db"), removals=str(record))).sessions == 0
    assert (await restore(copy, str(tmp_path / "b.db"), removals=str(record))).sessions == 1
    await back_up(address, full)


async def test_another_installations_copy_is_refused(store: Store, address: str, tmp_path: Path) -> None:
    await (await open_store(tmp_path / "other.db")).close()
    with pytest.raises(StoreError, match="another installation"):
        await undelete(address, tmp_path / "other.db", Selection(expired=True))
