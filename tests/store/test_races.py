"""Changes to the directory that are made at once from two nodes, on both databases."""

import asyncio
from collections.abc import AsyncIterator, Awaitable

import pytest

from enbanc.store import Store, StoreError, open_store
from enbanc.store.errors import KeyRevoked, LastAdminKey, RosterChanged, RosterRetired, TooManyKeys
from enbanc.store.tables import precedents
from enbanc.store.tables.accounts import MOST_OWN_KEYS, key_id, new_key
from tests.store.samples import roster

ROUNDS = 20


@pytest.fixture
async def other(address: str, store: Store) -> AsyncIterator[Store]:
    async with await open_store(address) as opened:
        yield opened


async def refusals(*calls: Awaitable[object]) -> list[type[StoreError]]:
    outcomes = await asyncio.gather(*calls, return_exceptions=True)
    return [type(outcome) for outcome in outcomes if isinstance(outcome, BaseException)]


async def test_no_key_that_a_user_makes_outlives_her_revocation(store: Store, other: Store) -> None:
    for turn in range(ROUNDS):
        user = await store.accounts.add_user(f"ann {turn}", "firm-00")
        by = key_id(await store.accounts.add_key(user.id))
        making = [store.accounts.add_key(user.id, origin="user", by=by) for _ in range(4)]
        assert set(await refusals(*making, other.accounts.revoke(user.id))) <= {KeyRevoked}
        assert not any(key.valid for key in await store.accounts.keys(user.id))


async def test_keys_made_at_once_keep_to_the_limit(store: Store, other: Store) -> None:
    user = await store.accounts.add_user("ann", "firm-00")
    making = (node.accounts.add_key(user.id, origin="user") for node in [store, other] * MOST_OWN_KEYS)
    assert await refusals(*making) == [TooManyKeys] * MOST_OWN_KEYS


async def test_revocations_at_once_leave_an_admin_key(store: Store, other: Store) -> None:
    admin = await store.accounts.add_user("admin", "", admin=True)
    await store.accounts.add_key(admin.id)
    for _ in range(ROUNDS):
        await store.accounts.add_key(admin.id)
        first, second = [key.id for key in await store.accounts.keys(admin.id) if key.valid]
        assert await refusals(store.accounts.revoke(first), other.accounts.revoke(second)) == [LastAdminKey]


async def test_enrolling_is_whole_can_be_repeated_and_takes_nobodys_key(store: Store) -> None:
    by = key_id(admin_key := await store.accounts.add_key((await store.accounts.add_user("admin", "")).id))
    ann, bob = {new_key(): ("Ann", "a", "")}, {new_key(): ("Bob", "a", "bob@a.test")}
    assert await store.accounts.enrol(ann, by=by) == await store.accounts.enrol(ann, by=by)
    for taken in admin_key, *ann:
        assert await store.accounts.enrol(bob | {taken: ("Cy", "a", "")}, by=by) is None
    await store.accounts.revoke(by)
    with pytest.raises(KeyRevoked):
        await store.accounts.enrol(bob, by=by)
    assert sorted(user.name for user in await store.accounts.users()) == ["Ann", "admin"]
    assert (await store.accounts.authenticate(*ann)).name == "Ann"


async def test_of_two_changes_to_one_roster_one_is_refused(store: Store, other: Store) -> None:
    for turn in range(ROUNDS):
        seen = await store.rosters.adoptions()
        changes = (
            node.rosters.add(roster(f"{turn}{n}"), after=seen) for n, node in enumerate([store, other])
        )
        assert await refusals(*changes) == [RosterChanged]
    assert len(await store.rosters.all()) == 1 + ROUNDS


async def test_a_roster_is_not_both_adopted_and_retired(store: Store, other: Store) -> None:
    for turn in range(ROUNDS):
        await store.rosters.add(spare := roster(str(turn)), current=False)
        refused = await refusals(store.rosters.make_current(spare.id), other.rosters.retire(spare.id))
        assert refused == [RosterChanged if await store.rosters.current() == spare else RosterRetired]


async def test_precedents_published_at_once_keep_to_the_limit(
    store: Store, other: Store, monkeypatch: pytest.MonkeyPatch
) -> None:
    for most in range(1, 6):
        monkeypatch.setattr(precedents, "MOST_PRECEDENTS", most)
        nodes = enumerate([store, other] * 8)
        await asyncio.gather(
            *(node.precedents.publish(f"{most} {n}", "The Tenant shall") for n, node in nodes)
        )
        assert len(await store.precedents.ids()) == most
