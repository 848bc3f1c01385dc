"""The contract of sessions as users see them, which every database must keep."""

import asyncio

import pytest

from enbanc.domain.settings import Reconstruction, Settings
from enbanc.store import NoSuchSession, RosterRetired, Store, open_store
from tests.store.samples import accepts, append, create, request, tokens


async def test_a_session_reads_back_as_it_was_given(store: Store, address: str) -> None:
    settings = Settings(seed=2**53 - 1, temperature=0.1, reconstruction=Reconstruction.UNIFORM, stop=("\0",))
    new = request(prompt_text="§ 4.2 \0 “É” 🙂 '; --", matter="M-1 {x} $1", parent="p", settings=settings)
    session, created = await store.sessions.create(new)
    assert created
    assert (session.state, session.prompt_text, session.settings) == ("queued", new.prompt_text, settings)
    async with await open_store(address) as other:
        assert await other.sessions.get(session.id) == session


async def test_an_unknown_session_is_none_everywhere(store: Store) -> None:
    assert await store.sessions.get("no\0pe") is None
    assert await store.sessions.read("nope") is None
    assert await store.sessions.cancel("nope") is None
    with pytest.raises(NoSuchSession):
        await store.sessions.provenance("nope")
    assert not await store.sessions.delete("nope")


async def test_one_idempotency_key_makes_one_session_for_each_user(store: Store, address: str) -> None:
    async with await open_store(address) as other:
        racing = [each.sessions.create(request(), idempotency_key="k") for each in [store, other] * 10]
        results = await asyncio.gather(*racing)
    assert len({session.id for session, _ in results}) == 1
    assert sum(created for _, created in results) == 1
    assert await store.sessions.by_idempotency_key("ann", "k") == results[0][0]
    assert await store.sessions.by_idempotency_key("bob", "k") is None
    assert (await store.sessions.create(request(user="bob"), idempotency_key="k"))[1]


async def test_a_refused_session_leaves_nothing(store: Store) -> None:
    with pytest.raises(RosterRetired):
        await create(store, roster="unknown")
    assert await store.sessions.history("ann") == []
    assert await store.ledger.leases() == []


async def test_history_is_private_and_paged_from_the_newest(store: Store) -> None:
    made = [(await create(store, user=user)).id for user in ["ann", "bob"] * 5]
    newest = made[::2][::-1]
    first = await store.sessions.history("ann", limit=3)
    assert [session.id for session in first] == newest[:3]
    await store.sessions.delete(first[-1].id)
    assert [session.id for session in await store.sessions.history("ann", before=first[-1].id)] == newest[3:]


async def test_a_session_with_no_tokens_has_no_spans_whether_open_or_ended(store: Store) -> None:
    session = await create(store)
    assert await store.sessions.provenance(session.id) == []
    await store.sessions.cancel(session.id)
    assert await store.sessions.provenance(session.id) == []


async def test_history_is_filtered_by_matter(store: Store) -> None:
    await create(store, matter="Énergie")
    loan = await create(store, matter="Bank")
    assert [session.id for session in await store.sessions.history("ann", matter="Bank")] == [loan.id]
    assert await store.sessions.matters("ann") == ["Bank", "Énergie"]


async def test_open_sessions_are_counted_by_user(store: Store) -> None:
    sessions = [await create(store, user=user) for user in ("ann", "ann", "bob", "cy")]
    await store.sessions.cancel(sessions[-1].id)
    assert sorted(each.user for each in await store.queue.page(0, 9, running=True)) == ["ann", "ann", "bob"]


async def test_cancelling_keeps_the_committed_tokens(store: Store) -> None:
    session = await create(store)
    await store.ledger.append([append(session, 0, [7, 8])])
    cancelled = await store.sessions.cancel(session.id)
    assert (cancelled.state, cancelled.count) == ("cancelled", 2)
    assert await tokens(store, session) == [7, 8]


async def test_deleting_erases_a_running_session_and_leaves_a_tombstone(store: Store) -> None:
    doomed, kept = await create(store), await create(store)
    await store.ledger.append([append(each, 0, list(range(500))) for each in (doomed, kept)])
    assert await store.sessions.delete(doomed.id)
    assert await store.sessions.delete(doomed.id)
    assert await store.sessions.read(doomed.id) is None
    assert await store.sessions.deleted_at(doomed.id) is not None
    assert not await accepts(store, append(doomed, 500, [1]))
    assert len(await store.database.read("SELECT DISTINCT session FROM pages")) == 1
    assert await tokens(store, kept) == list(range(500))


async def test_retention_spares_open_and_recent_sessions(store: Store) -> None:
    old, running = await create(store), await create(store)
    await store.uptime.advance(1)
    recent = await create(store)
    for session in old, recent:
        await store.sessions.cancel(session.id)
    assert await store.sessions.delete_older(1) == 1
    assert [session.id for session in await store.sessions.history("ann")] == [recent.id, running.id]


async def test_prefills_are_found_by_their_ids_in_any_collation(store: Store) -> None:
    prefills = [f"prefill_{digit * 24}" for digit in "0f"]
    for name in (*prefills, "resp_0", "f0"):
        await store.sessions.create(request(), session_id=name)
        await store.sessions.cancel(name)
    assert [each.id for each in await store.sessions.history("ann")] == ["f0", "resp_0"]
    assert sorted(await store.sessions.prefills("ann")) == prefills
    assert await store.sessions.delete_prefills_older(1) == 2
