"""Sessions' accounts of their time, on both databases."""

import asyncio
import time
from pathlib import Path

import pytest

from enbanc.domain.session import Session
from enbanc.domain.timing import Cause, Timing
from enbanc.store import Store, open_store
from enbanc.store.backup.backups import back_up, restore
from enbanc.store.backup.undeleting import Selection
from enbanc.store.tables.timings import Addition, Preparation, Timed
from tests.store.samples import append, create, request
from tests.store.test_undelete import undelete


async def timed(store: Store, owner: str | None = "first", user: str = "ann") -> Session:
    return (await store.sessions.create(request(user=user), owner=owner, preparation=Preparation(20, 480)))[0]


def spent(session: Session, cause: Cause, seconds: int, epoch: int = 0) -> Addition:
    return Addition(session.id, epoch, session.created_at + seconds, Timing([0] * cause + [1000 * seconds]))


async def account(store: Store, session: Session) -> Timed:
    found = await store.timings.get(session.id, time.time(), 10)
    assert found
    return found


async def test_owners_add_up_but_one_that_was_frozen_through_a_takeover_adds_nothing(store: Store) -> None:
    session = await timed(store)
    await store.timings.add([spent(session, Cause.READING, 30)])
    await store.ledger.transfer("second", await store.ledger.leases())
    both = spent(session, Cause.ROUNDS, 2), spent(session, Cause.ROUNDS, 40, epoch=1)
    for crossed in await asyncio.gather(*(store.timings.add([each]) for each in both)):
        assert not crossed or await store.timings.add(crossed) == []
    await store.timings.add([spent(session, Cause.COORDINATOR, 600)])
    found = await account(store, session)
    assert (found.timing.causes[:4], found.seconds) == ([42_000, 30_000, 0, 0], pytest.approx(40.5))


async def test_slow_sessions_are_listed_by_time_and_user_with_the_most_delayed_first(store: Store) -> None:
    async def ended(cause: Cause, seconds: int, tokens: int, user: str = "ann") -> str:
        session = await timed(store, user=user)
        await store.ledger.append([append(session, 0, [7] * tokens, finish_reason="stop")])
        await store.timings.add([spent(session, cause, seconds)])
        return session.id

    async def listed(
        user: str | None = None, since: float = 0, later_s: float = 0, floor: int = 10
    ) -> list[str]:
        found = await store.timings.slow(queued.created_at + later_s, floor, (since, time.time()), user, 10)
        return [each.id for each in found]

    await ended(Cause.ROUNDS, 50, 2000)
    await ended(Cause.QUEUE, 2, 10)
    waited, crawled = await ended(Cause.QUEUE, 9, 100), await ended(Cause.ROUNDS, 50, 100, "bob")
    queued = await timed(store, None)
    assert (await listed(), await listed("ann"), await listed(floor=0)) == (
        [crawled, waited],
        [waited],
        [waited],
    )
    assert await listed(later_s=20) == [crawled, queued.id, waited]
    assert await listed(since=queued.created_at, later_s=20) == [queued.id]
    for period, count in ((queued.created_at, queued.created_at), 1), ((-1e300, 1e300), 3):
        assert len(await store.timings.slow(queued.created_at + 20, 10, period, None, 10)) == count


async def test_a_session_that_is_cancelled_in_the_queue_keeps_its_wait(store: Store) -> None:
    session = await timed(store, None)
    await store.database.write("UPDATE timings SET created_at = created_at - 60, until_at = until_at - 60")
    await store.sessions.cancel(session.id)
    assert 60.4 < (await account(store, session)).seconds < 60.6 + time.time() - session.created_at


async def test_an_account_is_backed_up_deleted_and_undeleted_with_its_session(
    store: Store, address: str, tmp_path: Path
) -> None:
    session, old = await timed(store), await create(store)
    await store.sessions.cancel(session.id)
    await store.timings.add([spent(session, Cause.STORE, 9), spent(old, Cause.STORE, 9)])
    before = await account(store, session)
    await back_up(address, copy := tmp_path / "copy")
    await restore(copy, elsewhere := f"sqlite://{tmp_path}/restored.db", removals=address)
    async with await open_store(elsewhere) as restored:
        assert await account(restored, session) == before
    await store.sessions.delete(session.id)
    assert await store.timings.add([spent(session, Cause.STORE, 1)]) == []
    assert not await store.database.read("SELECT 1 FROM timings")
    await undelete(address, copy, Selection([session.id]))
    assert await account(store, session) == before


async def test_an_account_stays_small_with_96_firms_and_loses_no_time(store: Store) -> None:
    session, hour = await timed(store), 3_600_000
    timing = Timing([hour] * len(Cause), {firm: hour + firm for firm in range(96)})
    await store.timings.add([Addition(session.id, 0, 0.0, timing)])
    found = (await account(store, session)).timing
    assert (sorted(found.firms), found.total_s) == ([*range(90, 96)], pytest.approx(timing.total_s))
    assert (await store.database.read("SELECT length(content) FROM timings"))[0][0] == 61


@pytest.mark.heavy
@pytest.mark.parametrize("address", ["own"], indirect=True)
async def test_the_largest_account_takes_under_300_bytes_just_before_a_vacuum(store: Store) -> None:
    """With 400 sessions open, each account grows until it has an hour for every cause and firm."""
    database, hour, sessions = store.database, 3_600_000, list[Session]()
    await database.write("ALTER TABLE timings SET (autovacuum_enabled = false)")
    sizes, dead = [], 0
    for _ in range(40):
        if dead > 50 + len(sessions) / 5:  # When PostgreSQL's defaults call for one.
            await database.read("VACUUM timings")
            dead = 0
        dead += 600
        sessions += await asyncio.gather(*(timed(store) for _ in range(200)))
        for some, ms in (sessions[-400:], 200), (sessions[-400:-200], hour):
            timing = Timing([ms] * len(Cause), dict.fromkeys(range(900, 996), ms))
            await store.timings.add([Addition(each.id, 0, time.time(), timing) for each in some or sessions])
        sizes += (await database.read("SELECT pg_total_relation_size('timings')"))[0]
    in_its_session = 8
    print(each := (sizes[-1] - sizes[0]) / 7800 + in_its_session)
    assert each < 300
