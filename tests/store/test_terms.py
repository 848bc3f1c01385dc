"""What masking asks of each database."""

import asyncio
import contextlib

import pytest

from enbanc.domain.session import Session
from enbanc.store import NoSuchSession, Store
from enbanc.store.tables import names
from enbanc.store.tables.scopes import NEW, Change, Choice, Scope, choices_in, matter_key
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
    """A scope's row stays, with no name in it."""
    rows = await store.database.read("SELECT choices FROM scopes")
    return not (
        any(choices_in(each, 1) for (each,) in rows) or await store.database.read("SELECT 1 FROM terms")
    )


async def forget_names(store: Store) -> None:
    for user, matter, *_ in await names.unused(store.database):
        await names.forget(store.database, user, [matter])


async def test_all_spellings_of_a_label_share_one_copy_whose_choices_outlast_its_sessions(
    store: Store,
) -> None:
    first, second = await hide(store, "Éclair  Sale", "heron"), await hide(store, "ÉCLAIR SALE", "He\0n")
    unmasked = await create(store, matter="eclair sale")
    await hide(store, "Lease", "elk")
    for session in first, second, unmasked:
        assert (await scope(store, "Éclair sale")).detected == {"Acme": "Party"}
        await store.sessions.delete(session.id)
        await forget_names(store)
    assert await chosen(store, "Éclair sale") == ["He\0n", "heron"]
    assert (await scope(store, "Éclair sale")).detected == {}
    assert await scope(store, "Éclair sale", "bob") == Scope()
    await store.scopes.erase("ann", matter_key("eclair sale"), 3)
    assert await scope(store, "Éclair sale") == Scope(4)
    assert await scope(store, "Lease") == (3, (Choice(("elk",), 3),), {"Acme": "Party"})


async def test_an_erasure_spares_a_hide_that_races_it(store: Store) -> None:
    async def hide_surely(term: str) -> None:
        with contextlib.suppress(Outdated):
            await hide(store, "Sale", term)
            return
        await hide(store, "Sale", term)

    for turn in range(25):
        seen = (await store.scopes.read("ann", [])).counted
        await asyncio.gather(store.scopes.erase("ann", matter_key("Sale"), seen), hide_surely(f"elk {turn}"))
        assert await chosen(store, "Sale") == [f"elk {turn}"]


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
