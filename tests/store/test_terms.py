"""What masking asks of each database."""

import asyncio

import pytest

from enbanc.domain.session import Session
from enbanc.store import NoSuchSession, Store
from enbanc.store.tables.scopes import NEW, Change, Choice, Scope, matter_key
from enbanc.store.tables.sessions import Conditions, Outdated, new_id
from tests.store.samples import create, request


async def scope(store: Store, matter: str, user: str = "ann") -> Scope:
    key = matter_key(matter)
    return (await store.scopes.read(user, [key], [key])).scopes.get(key, Scope())


async def hiding(store: Store, matter: str, term: str) -> Conditions:
    before = await scope(store, matter)
    after = [*before.choices, Choice((term,), NEW)]
    return Conditions(change=Change({matter_key(matter): before.revision}, after, {"Acme": "Party"}))


async def hide(store: Store, matter: str, term: str) -> Session:
    conditions = await hiding(store, matter, term)
    return (await store.sessions.create(request(matter=matter), conditions=conditions))[0]


async def chosen(store: Store, matter: str) -> list[str]:
    return sorted(term for each in (await scope(store, matter)).choices for term in each.spellings)


async def is_all_erased(store: Store) -> bool:
    return not await store.database.read(
        "SELECT term FROM terms UNION ALL SELECT scope FROM scopes UNION ALL SELECT scope FROM session_scopes"
    )


async def test_all_spellings_of_a_label_share_one_copy_until_the_last_session_goes(store: Store) -> None:
    first, second = await hide(store, "Éclair  Sale", "heron"), await hide(store, "ÉCLAIR SALE", "He\0n")
    unmasked, other = await create(store, matter="eclair sale"), await hide(store, "Lease", "elk")
    for session in (first, second):
        await store.sessions.delete(session.id)
    assert await chosen(store, "Éclair sale") == ["He\0n", "heron"]
    assert await scope(store, "Éclair sale", "bob") == Scope()
    await store.sessions.delete(unmasked.id)
    assert await scope(store, "Éclair sale") == Scope()
    assert await scope(store, "Lease") == (3, (Choice(("elk",), 3),), {"Acme": "Party"})
    await store.sessions.delete(other.id)
    assert await is_all_erased(store)
    assert (await store.scopes.read("ann", [])).version == 3


async def test_the_last_two_sessions_erase_their_terms_when_deleted_together(store: Store) -> None:
    for _ in range(25):
        both = [await hide(store, "Sale", term) for term in ("heron", "elk")]
        await asyncio.gather(*(store.sessions.delete(session.id) for session in both))
        assert await is_all_erased(store)


async def test_a_session_drawn_up_from_outdated_choices_writes_nothing(store: Store) -> None:
    stale = await hiding(store, "Sale", "elk")
    first = await hide(store, "Sale", "heron")
    with pytest.raises(Outdated):
        await store.sessions.create(request(matter="Sale"), conditions=stale)
    assert [each.id for each in await store.sessions.history("ann")] == [first.id]
    assert await chosen(store, "Sale") == ["heron"]


async def test_a_write_that_races_its_own_undoing_leaves_nothing(store: Store) -> None:
    for _ in range(25):
        name, new = new_id(), request()
        racing = store.sessions.create(new, session_id=name), store.sessions.bar(name, new, None)
        await asyncio.gather(*racing, return_exceptions=True)
        with pytest.raises(NoSuchSession):
            await store.sessions.create(new, session_id=name)
    assert await store.sessions.history("ann") == []


async def test_no_term_or_label_makes_a_key_too_long_for_an_index(store: Store) -> None:
    """One of these characters folds to 18, and PostgreSQL's index takes 2,704 bytes."""
    await hide(store, "\ufdfa" * 200, "\ufdfa" * 200)
    assert (
        max(len(key.encode()) for (key,) in await store.database.read("SELECT matter || id FROM terms")) < 99
    )


async def test_published_texts_are_found_by_their_start(store: Store) -> None:
    long = "É" * 300
    for text in ("The fee", "The term", long):
        await store.precedents.publish("Form", text)
    assert await store.precedents.starting_like("The fee is\0") == ["The fee"]
    assert await store.precedents.starting_like(long[:250]) == [long]
