"""The search index, on every database."""

import asyncio
import random

from enbanc.store import Store
from enbanc.store.tables.search import BLOCK
from tests.store.samples import create


async def indexed(store: Store, texts: list[str], user: str = "ann") -> dict[str, str]:
    """One ended session for each text, newest first. Two gateways race to index them."""
    await asyncio.gather(*(create(store, user=user) for _ in texts))
    await store.database.write("UPDATE live SET finish_reason = 'stop'")
    by_id = dict(
        zip([each.id for each in await store.sessions.history(user, limit=len(texts))], texts, strict=True)
    )
    while unread := await store.search.unread(None, 50):
        read = [(each, by_id[each.session]) for each in unread]
        await asyncio.gather(store.search.add(read), store.search.add(read))
    return by_id


async def candidates(store: Store, *words: str, **where: str) -> list[str]:
    scan, found = store.search.scan("ann", words, **where), []
    while not scan.done:
        found += await scan.step()
    return found


async def test_the_index_finds_exactly_what_reading_everything_would(store: Store) -> None:
    chance = random.Random(1)
    words = ["".join(chance.choices("abcdef契約%_'", k=chance.randint(1, 9))) for _ in range(900)]
    await indexed(store, [" ".join(words)], user="bob")
    texts = await indexed(store, [" ".join(chance.sample(words, 8)) for _ in range(5 * BLOCK + 9)])
    assert len(await store.database.read("SELECT DISTINCT block FROM search_words WHERE block > 0")) >= 4
    for _ in range(40):
        query = [
            word[chance.randrange(len(word)) :][: chance.randint(1, 9)]
            for word in chance.sample(words, chance.randint(1, 2))
        ]
        expected = [name for name, text in texts.items() if all(word in text for word in query)]
        assert await candidates(store, *query) == expected, query
    everything = await candidates(store, "a")
    await store.sessions.delete(everything[2])
    assert await candidates(store, "a", before=everything[2]) == everything[3:]


async def test_a_block_that_cannot_match_is_not_read(store: Store) -> None:
    await indexed(store, ["lease"] * (BLOCK + 3))
    await store.database.write("UPDATE search_words SET words = 'planted'")
    assert len(await candidates(store, "planted")) == 3


async def test_the_loser_of_a_race_seals_no_short_block(store: Store) -> None:
    await indexed(store, ["lease"] * (BLOCK + 3))
    await store.search._seal("ann")  # It had counted the rows before the winner sealed them.
    assert len(await store.database.read("SELECT 1 FROM search_words WHERE block = 0")) == 3


async def test_a_session_that_is_not_indexed_is_a_candidate_for_anything(store: Store) -> None:
    running, ended = await create(store, matter="Bank"), await create(store)
    await store.sessions.cancel(ended.id)
    assert await candidates(store, "lease") == [ended.id, running.id]
    assert await candidates(store, "lease", matter="Bank") == [running.id]
    assert [each.session for each in await store.search.unread(None, 9)] == [ended.id]


async def test_deleting_sessions_erases_their_words_and_filters(store: Store) -> None:
    await indexed(store, ["lease"] * BLOCK)
    assert await store.sessions.delete_older(1) == BLOCK
    assert not await store.database.read("SELECT 1 FROM search_words UNION ALL SELECT 1 FROM search_blocks")
