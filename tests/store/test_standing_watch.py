"""A node that reads only what has changed of the servers' standing knows all that a whole reading would."""

import random
from collections.abc import Sequence

import pytest

from enbanc.store import Store, open_store
from enbanc.store.database import Row
from enbanc.store.errors import Damaged
from enbanc.store.migrations import MIGRATIONS
from enbanc.store.opening import connect
from enbanc.store.schema import migrate
from enbanc.store.tables import standing
from enbanc.store.tables.standing import Cap, ServerId, Standings, StandingWatch

SERVER = ServerId("a", 0)


def cap(entries: int) -> Cap:
    return Cap(entries, True, frozenset("m"))


class Counting:
    """Counts the documents that a watch is sent."""

    def __init__(self, store: Store) -> None:
        self._store, self._documents = store, 0
        self.watch = StandingWatch(self._read)

    async def _read(self, sql: str, *arguments: str) -> Sequence[Row]:
        rows = await self._store.database.read_urgently(sql, *arguments)
        self._documents += sum(row[0] is not None and row[2] is None for row in rows)
        return rows

    async def reading(self) -> int:
        self._documents = 0
        assert await self.watch.read() == await Standings(self._store).read()
        return self._documents


async def test_a_watch_misses_no_change(store: Store) -> None:
    rng, standings, reader = random.Random(65), Standings(store), Counting(store)
    changes = (
        lambda server, n: standings.note_cap(server, cap(n)),
        lambda server, _: standings.forget_cap(server),
        lambda server, n: standings.take_number(server, n, ()),
        lambda server, n: standings.dispute(server, "it disagreed", n),
        lambda server, _: standings.settle(server),
        lambda server, _: store.registry.delete(f"standing/tenure/{server}"),
    )
    for number in range(40):
        for _ in range(rng.randrange(3)):
            server = ServerId(rng.choice(["a", "a1", "a/1", "Müller_%"]), rng.choice([0, 1, 9, 10, 99, 255]))
            await rng.choice(changes)(server, number)
        await reader.reading()
    tenures = (await standings.read()).tenures
    for firm in "a", "a/1", "Müller_%":
        assert (await standings.of_firm(firm)).tenures == {k: v for k, v in tenures.items() if k.firm == firm}


async def test_only_the_disputes_and_a_changed_firm_are_read(store: Store) -> None:
    standings, reader = Standings(store), Counting(store)
    for server in (ServerId(firm, number) for firm in "abc" for number in range(2)):
        await standings.note_cap(server, cap(8))
    assert [await reader.reading(), await reader.reading()] == [6, 0]
    await standings.note_cap(SERVER, cap(8))
    assert await reader.reading() == 0
    await standings.note_cap(SERVER, cap(9))
    assert await reader.reading() == 2
    await standings.dispute(SERVER, "it disagreed", 7)
    assert [await reader.reading(), await reader.reading()] == [2, 1]


@pytest.mark.parametrize("later_changes", [0, 1])
async def test_a_store_that_went_back_is_not_taken_for_unchanged(store: Store, later_changes: int) -> None:
    """With one change before and one after, a count of changes would be the same again."""
    standings, reader = Standings(store), Counting(store)
    await standings.note_cap(SERVER, cap(1))
    [(mark,)] = await store.database.read("SELECT mark FROM standing_marks")
    await reader.reading()
    await standings.note_cap(SERVER, cap(2))
    await reader.reading()
    await standings.note_cap(SERVER, cap(1))
    await store.database.write("UPDATE standing_marks SET mark = $1", mark)
    for _ in range(later_changes):
        await standings.note_cap(SERVER, cap(3))
    assert await reader.reading() == 1


async def test_a_lost_mark_hides_nothing(store: Store) -> None:
    standings, reader = Standings(store), Counting(store)
    for entries in range(3):
        await standings.note_cap(SERVER, cap(entries))
        if entries:
            await store.database.write("DELETE FROM standing_marks")
        assert await reader.reading() == await Counting(store).reading() == 1


async def test_what_no_mark_shows_is_found_in_the_end(store: Store, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(standing, "_READINGS_BY_MARKS", 2)
    watch = StandingWatch(store.database.read)
    await watch.read()
    await Standings(store).note_cap(SERVER, cap(1))
    await store.database.write("DELETE FROM standing_marks")
    assert [len((await watch.read()).caps) for _ in range(3)] == [0, 0, 1]


async def test_a_lost_dispute_is_an_error_at_the_next_reading(store: Store) -> None:
    watch = StandingWatch(store.database.read)
    await Standings(store).dispute(SERVER, "it disagreed", 7)
    await watch.read()
    await store.database.write("DELETE FROM documents WHERE name = $1", f"standing/dispute/{SERVER}")
    with pytest.raises(Damaged, match="standing/dispute/a/0"):
        await watch.read()


async def test_marks_that_cannot_be_read_hide_no_dispute(store: Store) -> None:
    async def read(sql: str, *arguments: str) -> Sequence[Row]:
        if "standing_marks" in sql:
            raise Damaged("a blank page")
        return await store.database.read(sql, *arguments)

    await Standings(store).dispute(SERVER, "it disagreed", 7)
    assert await StandingWatch(read).read() == await Standings(store).read()


async def test_the_servers_of_an_earlier_release_get_their_marks(address: str) -> None:
    async with Store(connect(address)) as old:
        await migrate(old.database, MIGRATIONS[:8])
        await old.database.write(
            "INSERT INTO documents (name, content) VALUES ('standing/tenure/a/0', $1)", b'{"seated":[5]}'
        )
    async with await open_store(address) as store:
        reader = Counting(store)
        assert [await reader.reading(), await reader.reading()] == [1, 0]
        assert (await reader.watch.read()).tenures[SERVER].holder == 5
