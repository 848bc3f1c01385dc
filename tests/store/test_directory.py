"""The contract of users, rosters and the registry, which every database must keep."""

import asyncio

import pytest

from enbanc.store import Coordinator, RosterRetired, Store, StoreError
from enbanc.store.tables.accounts import key_id
from tests.store.samples import ROSTER, accepts, append, create, roster, tokens


async def test_a_key_names_its_user_until_it_is_revoked(store: Store) -> None:
    ann = await store.accounts.add_user("Ann O'Neil", "firm-00")
    first, second = await store.accounts.add_key(ann.id), await store.accounts.add_key(ann.id)
    assert await store.accounts.authenticate(first) == ann
    assert await store.accounts.authenticate(first + "\udc80") is None
    assert await store.accounts.revoke(key_id(first)) == 1
    await store.accounts.add_key(ann.id, first)
    assert [await store.accounts.authenticate(key) for key in (first, second)] == [None, ann]
    assert await store.accounts.revoke(ann.id) == 2
    assert await store.accounts.authenticate(second) is None
    assert all(key.revoked_at for key in await store.accounts.keys())


async def test_keys_are_stored_only_as_hashes(store: Store) -> None:
    key = await store.accounts.add_key((await store.accounts.add_user("ann", "firm-00")).id)
    [row] = await store.database.read("SELECT * FROM keys")
    assert key[4:] not in str(tuple(row))
    assert await store.accounts.authenticate(key_id(key)) is None


async def test_a_user_named_like_the_admin_is_not_the_admin(store: Store) -> None:
    admin = await store.accounts.add_user("admin", "", admin=True)
    user = await store.accounts.add_user("admin", "")
    assert await store.accounts.add_user("admin", "") == user
    assert not (await store.accounts.authenticate(await store.accounts.add_key(user.id))).admin
    assert set(await store.accounts.users()) == {admin, user}


async def test_namesakes_with_ids_of_their_own_stay_apart(store: Store) -> None:
    smiths = [await store.accounts.add_user("John Smith", "firm-00", user_id=name) for name in "ab"]
    assert set(await store.accounts.users()) == set(smiths)
    assert len(set(smiths)) == 2


async def test_the_roster_adopted_last_is_current(store: Store) -> None:
    await store.rosters.add(roster("b"), current=False)
    assert await store.rosters.current() == ROSTER
    await store.rosters.make_current(roster("b").id)
    assert await store.rosters.current() == roster("b")
    await store.rosters.add(ROSTER)
    assert [(each.roster, each.current) for each in await store.rosters.all()] == [
        (ROSTER, True),
        (roster("b"), False),
    ]


async def test_retiring_a_roster_ends_its_sessions_and_no_others(store: Store) -> None:
    with pytest.raises(StoreError, match="current"):
        await store.rosters.retire(ROSTER.id)
    await store.rosters.add(roster("b"))
    old, new = await create(store), await create(store, roster=roster("b").id)
    await store.ledger.append([append(old, 0, [7])])
    await store.rosters.retire(ROSTER.id)
    assert (await store.sessions.get(old.id)).finish_reason == "roster_retired"
    assert await tokens(store, old) == [7]
    assert not await accepts(store, append(old, 1, [8]))
    assert await accepts(store, append(new, 0, [8]))
    assert await store.rosters.get(ROSTER.id) == ROSTER
    with pytest.raises(RosterRetired):
        await store.rosters.make_current(ROSTER.id)


async def test_no_session_slips_past_a_retirement(store: Store) -> None:
    await store.rosters.add(roster("b"))

    async def create_until_refused() -> None:
        with pytest.raises(RosterRetired):
            while True:
                await create(store)

    creating = asyncio.gather(*(create_until_refused() for _ in range(4)))
    await create(store)
    await store.rosters.retire(ROSTER.id)
    await creating
    assert await store.ledger.leases() == []


async def test_tokenizers_and_documents_keep_every_byte(store: Store) -> None:
    content = bytes(range(256)) * 4000
    await store.rosters.add_tokenizer("pieces", content)
    await store.registry.put("note", b"old")
    await store.registry.put("note", b"\0new")
    assert await store.rosters.tokenizer("pieces") == content
    assert await store.registry.get("note") == b"\0new"
    assert await store.registry.get("other") is None


async def test_the_first_writer_of_a_document_wins_until_it_is_deleted(store: Store) -> None:
    stored = await asyncio.gather(*(store.registry.put_once("kit", bytes([n])) for n in range(8)))
    assert set(stored) == {await store.registry.get("kit")}
    await store.registry.delete("kit")
    assert await store.registry.put_once("kit", b"again") == b"again"


async def test_a_coordinator_that_beat_again_is_not_struck_off(store: Store) -> None:
    await store.registry.heartbeat("one", "host:1")
    await store.registry.heartbeat("one", "host:2", draining=True, note=b"\0")
    await store.registry.remove("one", beats=1)
    assert await store.registry.coordinators() == [Coordinator("one", "host:2", True, 2, b"\0")]
    await store.registry.remove("one")
    assert await store.registry.coordinators() == []


async def test_signing_in_again_keeps_the_user_and_drops_only_her_expired_sign_ins(store: Store) -> None:
    ann = await store.accounts.sign_in("https://a", "1", name="Ann", firm="a", email="ann@a.test")
    rival = await store.accounts.sign_in("https://b", "1", name="Ann", firm="a", email="ann@a.test")
    await store.accounts.add_key(rival.id)
    for origin in ("sign_in", "user"):
        assert not await store.accounts.authenticate(
            await store.accounts.add_key(ann.id, origin=origin, expires_at=1.0)
        )
    renamed = await store.accounts.sign_in("https://a", "1", name="Ann Li", firm="a", email="")
    assert (renamed.id, renamed.name, renamed.issuer) == (ann.id, "Ann Li", "https://a")
    assert [(key.user, key.origin) for key in await store.accounts.keys(ann.id)] == [(renamed, "user")]
