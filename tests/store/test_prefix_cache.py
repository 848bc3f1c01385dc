"""What the store holds for the prefix cache, in every database."""

import time

import pytest

from enbanc.store import Store
from enbanc.store.tables import precedents
from tests.store.samples import accepts, append, create


@pytest.mark.parametrize("finish_reason", [None, "length"])
async def test_cached_tokens_are_saved_with_the_first_commit(store: Store, finish_reason: str | None) -> None:
    session = await create(store)
    assert await accepts(store, append(session, 0, [7], cached_tokens=2, finish_reason=finish_reason))
    await store.ledger.append([append(session, 1, [8], cached_tokens=3)])
    assert (await store.sessions.cancel(session.id)).cached_tokens == 2


async def test_recent_deletions_are_listed(store: Store) -> None:
    began, session = time.time(), await create(store)
    await store.sessions.delete(session.id)
    assert await store.sessions.deleted_since(began - 1, limit=5) == [session.id]
    assert await store.sessions.deleted_since(began + 600, limit=5) == []


async def test_precedents_stay_within_their_limits(store: Store, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(precedents, "MOST_PRECEDENTS", 2)
    monkeypatch.setattr(precedents, "MOST_CHARACTERS", 10)
    texts = "Hush now", "too long", "ab", "", "Hush now"
    first, long, second, third, again = [await store.precedents.publish("Form", text) for text in texts]
    assert (long, third, again) == (None, None, first)
    assert await store.precedents.ids() == [first.id, second.id]
    assert [each.id for each in await store.precedents.search("form HUSH")] == [first.id]
