"""Each session's tokens and each observed second count once, whatever then happens."""

import asyncio
from datetime import date
from pathlib import Path

import pytest

from enbanc.domain.session import Session
from enbanc.domain.usage import Totals
from enbanc.store import Damaged, Store, open_store
from enbanc.store.backup.backups import back_up, restore
from enbanc.store.backup.undeleting import Selection, undeleting
from enbanc.store.integrity import repair
from tests.store.samples import ROSTER, append, create, roster

DAY = date(2027, 1, 31)


async def begun(store: Store, tokens: int, firm: str = "Ash", **fields: object) -> Session:
    """Its prompt has three tokens, of which two were cached."""
    session = await create(store, user=(await store.accounts.add_user("Ann", firm)).id)
    await store.ledger.append([append(session, 0, [7] * tokens, cached_tokens=2, **fields)])
    return session


async def totals(store: Store) -> dict[str, Totals]:
    return {row.firm: row.totals for row in await store.usage.report(date.min, date.max, "all", DAY)}


async def add(store: Store, day: date = DAY, **observed: Totals) -> None:
    assert await store.usage.add(await store.usage.turn(), day, observed)


async def test_a_session_counts_once_however_it_ends(store: Store) -> None:
    await begun(store, 1, "Birch & Co", finish_reason="stop")
    finished, cancelled, deleted, failed, _ = [
        await begun(store, size) for size in (1, 20, 300, 4000, 50_000)
    ]
    await store.sessions.cancel((await create(store)).id)
    await store.rosters.add(roster("b"))
    for _ in range(2):
        await store.ledger.append([append(finished, 1, [8], finish_reason="length")])
        await store.sessions.cancel(cancelled.id)
        await store.sessions.delete(deleted.id)
        await store.ledger.fail(failed.id, "first", "damaged")
        await store.rosters.retire(ROSTER.id)
        expected = {"Ash": Totals(5, 15, 10, 54_322), "Birch & Co": Totals(1, 3, 2, 1)}
        assert await totals(store) == expected
        await add(store)
        assert await totals(store) == expected
    assert not await store.database.read("SELECT * FROM usage_entries")


async def test_deleting_and_undeleting_leave_the_totals(store: Store, address: str, tmp_path: Path) -> None:
    sessions = await begun(store, 5, finish_reason="stop"), await begun(store, 30)
    await back_up(address, copy := tmp_path / "copy")
    for _ in range(2):
        for session in sessions:
            await store.sessions.delete(session.id)
        await add(store)
        async with undeleting(address, str(copy)) as undeleter:
            assert [await undeleter.bring_back(each) for each in await undeleter.find(Selection())] == [
                True
            ] * 2
        assert await totals(store) == {"Ash": Totals(2, 6, 4, 35)}


async def test_a_session_that_a_restore_opens_again_counts_once(
    store: Store, address: str, tmp_path: Path
) -> None:
    await begun(store, 1, finish_reason="stop")
    await add(store)
    await begun(store, 20, finish_reason="stop")
    session, deleted = await begun(store, 300), await begun(store, 4000)
    await back_up(address, copy := tmp_path / "copy")
    await store.ledger.append([append(session, 300, [], finish_reason="stop")])
    await store.sessions.delete(deleted.id)
    await add(store)
    await restore(copy, new := f"sqlite://{tmp_path}/new.db", removals=address)
    async with await open_store(new) as restored:
        await restored.sessions.cancel(session.id)
        assert await totals(restored) == await totals(store) == {"Ash": Totals(4, 12, 8, 4321)}


async def test_one_of_the_writes_of_a_turn_lands(store: Store) -> None:
    for rounds in (1, 2):
        await begun(store, 5, finish_reason="stop")
        turn, observed = await store.usage.turn(), {"Ash": Totals(up_s=1)}
        turns = await asyncio.gather(*(store.usage.add(turn, DAY, observed) for _ in range(5)))
        assert list(filter(None, turns)) == [await store.usage.turn()]
        assert await totals(store) == {"Ash": Totals(rounds, 3 * rounds, 2 * rounds, 5 * rounds, up_s=rounds)}


async def test_days_add_up_to_periods(store: Store) -> None:
    days = date(2026, 12, 31), date(2027, 1, 1), DAY, date(2027, 2, 1)
    for power, day in enumerate(days):
        await add(store, day, Ash=Totals(pauses=10**power))
    await begun(store, 5, finish_reason="stop")

    async def rows(first: date, last: date, by: str) -> list[tuple[str, int, int]]:
        found = await store.usage.report(first, last, by, days[-1])
        return [(row.period, row.totals.pauses, row.totals.output_tokens) for row in found]

    assert await rows(days[1], DAY, "day") == [("2027-01-01", 10, 0), ("2027-01-31", 100, 0)]
    assert await rows(days[1], date.max, "month") == [("2027-01", 110, 0), ("2027-02", 1000, 5)]
    assert await rows(date.min, date.max, "year") == [("2026", 1, 0), ("2027", 1110, 5)]


async def test_a_lost_total_is_an_error_until_a_repair_brings_it_back(store: Store, address: str) -> None:
    for _ in range(2):
        await add(store, Ash=Totals(pauses=1))
    await store.database.write("DELETE FROM usage_totals WHERE id <> 'turn'")
    for attempt in totals(store), add(store, Ash=Totals(pauses=1)):
        with pytest.raises(Damaged, match="usage 2027-01-31 Ash"):
            await attempt
    assert await repair.merge(address, None) == (1, [])
    assert await totals(store) == {"Ash": Totals(pauses=2)}
