"""The search of an archive, whose copies here are files that were set aside at places in a made-up log."""

import contextlib
import sqlite3
from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from enbanc.replica.archive.catalog import Backup
from enbanc.replica.archive.search import Search, Stretch
from enbanc.store import Store, open_store
from enbanc.store.database import Database
from enbanc.store.integrity import repair
from tests.store.harm import lose
from tests.store.samples import ROSTER, accepts, append, create, tokens
from tests.store.test_repair import TEXT, written

END = 1 << 24


class Past:
    def __init__(self, store: Store, file: Path, stack: contextlib.AsyncExitStack) -> None:
        self.store = store
        self.visits = 0
        self._file = file
        self._stack = stack
        self._states: dict[int, Path] = {}
        self._opened: dict[Path, Store] = {}

    def record(self, lsn: int) -> None:
        """The record at that place made the store what it is now."""
        self._states[lsn] = self._file.with_name(f"state {lsn}")
        with contextlib.closing(sqlite3.connect(self._file)) as file:
            file.execute("VACUUM INTO ?", [str(self._states[lsn])])

    async def lose(self, table: str, lsn: int) -> None:
        await lose(self.store, str(self._file), table)
        self.record(lsn)

    async def search(self, *marks: int) -> None:
        async def landmarks(*_: object) -> list[int]:
            return list(marks)

        live = self.store.database
        search = Search(live, self._restore, landmarks, (await repair.merge_from(live, None)).missing)
        await search.run([Stretch(Backup("", 1, 0, 1, 0, 0, 0), END)])
        assert search.missing == set()

    @contextlib.asynccontextmanager
    async def _restore(self, _: Backup, lsn: int) -> AsyncIterator[Database]:
        self.visits += 1
        state = self._states[max(place for place in self._states if place < lsn)]
        if state not in self._opened:
            self._opened[state] = await self._stack.enter_async_context(await open_store(state, few=True))
        yield self._opened[state].database


@pytest.fixture
async def past(tmp_path: Path) -> AsyncIterator[Past]:
    async with await open_store(file := tmp_path / "store.db") as store, contextlib.AsyncExitStack() as stack:
        await store.rosters.add(ROSTER)
        made = Past(store, file, stack)
        made.record(0)
        yield made


@pytest.mark.parametrize(("marks", "most"), [((900, 5100, 70_000), 5), ((900, 70_000), 22), ((), 23)])
async def test_a_tail_comes_from_the_last_copy_that_has_it_and_landmarks_only_save_time(
    past: Past, marks: tuple[int, ...], most: int
) -> None:
    session = await written(past.store)
    past.record(1000)
    assert await accepts(past.store, append(session, len(TEXT), [7]))
    past.record(5000)
    await past.lose("live", 5100)
    await past.search(*marks)
    assert await tokens(past.store, session) == [*TEXT, 7]
    assert past.visits <= most


async def test_a_text_that_was_lost_before_its_session_comes_back(past: Past) -> None:
    """A copy that lacks the session's row does not miss its text."""
    session = await written(past.store)
    await past.store.sessions.cancel(session.id)
    past.record(1000)
    await past.lose("pages", 2000)
    await past.lose("sessions", END // 3)
    await past.search()
    assert await tokens(past.store, session) == TEXT


@pytest.mark.parametrize("tables", ["sessions live", "live sessions"])
async def test_the_copy_that_has_a_sessions_row_does_not_give_it_an_old_tail(past: Past, tables: str) -> None:
    session = await create(past.store)
    past.record(1000)
    assert await accepts(past.store, append(session, 0, [7, 8]))
    past.record(END - 3000)
    for table, lsn in zip(tables.split(), (END - 2900, END - 2800), strict=True):
        await past.lose(table, lsn)
    await past.search()
    assert await tokens(past.store, session) == [7, 8]
