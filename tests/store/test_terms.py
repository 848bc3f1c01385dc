"""What masking asks of each database."""

from enbanc.store import Store
from tests.store.samples import create


async def test_choices_overrule_detection_and_go_with_the_last_session(store: Store) -> None:
    first, second, other = [await create(store, matter=matter) for matter in ("Sale", "Sale", "Lease")]
    await store.terms.remember(first.id, {"Acme": "Party", "Roe": "release"})
    await store.terms.remember(second.id, {"ACME": "release", "Roe": "Person", "heron": "hide"})
    await store.terms.remember(other.id, {"Beta": "Party"})
    await store.sessions.delete(second.id)
    assert await store.terms.get("ann", "Sale") == {"ACME": "release", "Roe": "release", "heron": "hide"}
    assert await store.terms.get("bob", "Sale") == {}
    await store.sessions.delete(first.id)
    await store.terms.remember(first.id, {"Late": "hide"})
    assert [await store.terms.get("ann", matter) for matter in ("Sale", "Lease")] == [{}, {"Beta": "Party"}]


async def test_published_texts_are_found_by_their_start(store: Store) -> None:
    long = "É" * 300
    for text in ("The fee", "The term", long):
        await store.precedents.publish("Form", text)
    assert await store.precedents.starting_like("The fee is\0") == ["The fee"]
    assert await store.precedents.starting_like(long[:250]) == [long]
