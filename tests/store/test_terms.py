"""What masking asks of each database."""

from enbanc.store import Store
from tests.store.samples import create


async def test_choices_overrule_detection_and_go_with_the_last_session(store: Store) -> None:
    first, second, other = [await create(store, matter=matter) for matter in ("Sale", "Sale", "Lease")]
    await store.terms.remember("ann", "Sale", {"Acme": "Party"}, {"Roe": "release"})
    await store.terms.remember("ann", "Sale", {"Roe": "Person", "heron": "hide"}, {"ACME": "release"})
    await store.terms.remember("ann", "Lease", {"Beta": "Party"}, {})
    await store.sessions.delete(second.id)
    assert await store.terms.get("ann", "Sale") == {"ACME": "release", "Roe": "release", "heron": "hide"}
    assert await store.terms.get("bob", "Sale") == {}
    await store.sessions.delete(first.id)
    await store.terms.remember("ann", "Sale", {}, {"Late": "hide"})
    assert [row[0] for row in await store.database.read("SELECT term FROM terms")] == ["Beta"]
    assert await store.terms.get("ann", other.matter) == {"Beta": "Party"}


async def test_a_choice_that_was_only_inherited_does_not_undo_a_later_one(store: Store) -> None:
    await create(store, matter="Sale")
    await store.terms.remember("ann", "Sale", {}, {"Roe": "hide", "He\0ron": "hide"})
    await store.terms.remember("ann", "Sale", {"ROE": "release"}, {})
    assert await store.terms.get("ann", "Sale") == {"Roe": "hide", "Heron": "hide"}


async def test_labels_that_differ_in_case_share_their_terms_until_the_last_goes(store: Store) -> None:
    first = await create(store, matter="Éclair  Sale")
    await store.terms.remember("ann", first.matter, {"Acme": "Party"}, {})
    second = await create(store, matter="éclair sale")
    await store.terms.remember("ann", second.matter, {}, {"heron": "hide"})
    third = await create(store, matter="ÉCLAIR SALE")
    await store.terms.remember("ann", third.matter, {}, {"Roe": "hide"})
    for session in (first, third):
        await store.sessions.delete(session.id)
    assert await store.terms.get("ann", "Éclair sale") == {"Acme": "Party", "heron": "hide", "Roe": "hide"}
    await store.sessions.delete(second.id)
    assert await store.database.read("SELECT term FROM terms") == []


async def test_where_stored_terms_merge_hide_wins_until_she_chooses_again(store: Store) -> None:
    for matter in ("Sale", "sale"):
        await create(store, matter=matter)
    for row in [
        ("Sale", "heron", "Heron", "hide"),
        ("sale", "heron", "heron", "release"),
        ("Sale", "zoe roe", "Zoe Roe", "release"),
        ("Sale", "zoë roe", "Zoë Roe", "hide"),
    ]:
        await store.database.write("INSERT INTO terms VALUES ('ann', $1, $2, $3, $4) RETURNING 1", *row)
    for _ in range(2):
        assert await store.terms.get("ann", "sale") == {"Heron": "hide", "Zoë Roe": "hide"}
        await store.terms.remember("ann", "sale", {"heron": "release"}, {})
    await store.terms.remember("ann", "sale", {}, {"HERON": "release", "zoe roe": "release"})
    assert await store.terms.get("ann", "Sale") == {"HERON": "release", "zoe roe": "release"}


async def test_published_texts_are_found_by_their_start(store: Store) -> None:
    long = "É" * 300
    for text in ("The fee", "The term", long):
        await store.precedents.publish("Form", text)
    assert await store.precedents.starting_like("The fee is\0") == ["The fee"]
    assert await store.precedents.starting_like(long[:250]) == [long]
