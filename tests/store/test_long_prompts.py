"""A user's long prompts share their chunks, and each is still as safe and as erasable as if it were alone."""

import asyncio
import contextlib
import random
import zlib
from collections.abc import Iterator
from pathlib import Path

import msgspec
import pytest

from enbanc.domain.masks import Mask, Masking, Terms
from enbanc.domain.search import distinct_words
from enbanc.domain.session import Detail, NewSession, Session
from enbanc.domain.turn import Turn
from enbanc.store import Damaged, Store, StoreError, open_store
from enbanc.store.backup import backups
from enbanc.store.backup.undeleting import Selection, undeleting
from enbanc.store.integrity import repair
from enbanc.store.integrity.inventory import Loss
from enbanc.store.layout import layout
from enbanc.store.migrations import MIGRATIONS
from enbanc.store.tables import chunks, search
from enbanc.store.tables.sessions import Outdated
from tests.gateway.contracts import contract
from tests.store.harm import lose, unrepaired
from tests.store.samples import request
from tests.store.test_search import candidates

TEXT = contract(5000)


@pytest.fixture(params=["sqlite", pytest.param("own", marks=pytest.mark.heavy)])
def address(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[str]:
    yield from unrepaired(request.param, tmp_path)


def record(text: str, user: str = "ann") -> NewSession:
    """The largest kind: masked messages, with many masks."""
    sent = text.replace("license", "[Party 1]")
    masks = tuple(Mask(f"[Party {n}]", f"Company {n**5} Ltd") for n in range(1, 500))
    return request(
        user=user,
        prompt=[zlib.crc32(word.encode()) % 32000 for word in sent.split()],
        prompt_text=f"user\n{text}\nassistant\n",
        messages=(Turn("user", text),),
        masking=Masking(f"user\n{sent}\nassistant\n", (Turn("user", sent),), masks, Terms(("a",)), ("a",), 2),
        absent_names=(("Ida", "Person"),),
    )


async def save(store: Store, text: str, user: str = "ann") -> Session:
    while True:
        with contextlib.suppress(Outdated):
            return (await store.sessions.create(record(text, user)))[0]


def edited(text: str, share: float, words: str) -> str:
    at = text.index(" ", int(share * len(text)))
    return f"{text[:at]} {words}{text[at:]}"


async def size(store: Store) -> int:
    rows = [
        row for table in layout(MIGRATIONS) for row in await store.database.read(f"SELECT * FROM {table}")
    ]
    return sum(len(msgspec.msgpack.encode(tuple(row))) for row in rows)


async def stored(store: Store) -> str:
    rows = await store.database.read("SELECT words, content FROM chunks ORDER BY pack, place")
    return "".join(row[0] for row in rows) + "".join(str(zlib.decompress(row[1], -15)) for row in rows)


async def index(store: Store) -> None:
    await store.database.write("UPDATE live SET finish_reason = 'stop'")
    unread = await store.search.unread(None, 50)
    texts = [(await store.sessions.get(each.session)).prompt_text for each in unread]
    await store.search.add(list(zip(unread, map(distinct_words, texts), strict=True)))


async def require_whole(store: Store, *sessions: Session) -> None:
    for session in sessions:
        found = await store.sessions.get(session.id)
        assert all(getattr(found, name) == getattr(session, name) for name in NewSession.__struct_fields__)


async def test_a_contract_is_stored_once_for_each_user(store: Store) -> None:
    text, sizes = contract(100_000), [await size(store)]
    changed = edited(text, 0.4, "five other words go here")
    for each, user in [
        (text, "ann"),
        (text + "The fee", "ann"),
        (changed + "The term", "ann"),
        (text, "bob"),
    ]:
        await require_whole(store, await save(store, each, user))
        await index(store)
        sizes.append(await size(store) - sum(sizes))
    _, first, second, after_an_edit, his = sizes
    assert second < 5600
    assert after_an_edit < 8800
    assert his == pytest.approx(first, rel=0.01)


async def test_a_read_brings_only_what_is_asked_for(store: Store) -> None:
    whole = await save(store, "As Party 777 says. " + TEXT)
    state, text = [await store.sessions.get(whole.id, detail) for detail in (Detail.STATE, Detail.TEXT)]
    assert (state.prompt_text, text.prompt_text, text.messages) == ("", whole.prompt_text, whole.messages)
    assert (await store.sessions.get(whole.id, Detail.MASKING)).masking == whole.masking
    for part in state, text:
        assert (part.preview, part.masking.masks) == (whole.preview, whole.masking.masks)
        assert (len(part.prompt), part.prompt[-240:]) == (len(whole.prompt), whole.prompt[-240:])
        assert part.masking.own_labels() == {"Party 777"}
        with pytest.raises(KeyError):
            list(part.prompt)


async def test_a_deletion_erases_just_what_no_other_session_has(store: Store, address: str) -> None:
    first, second = await save(store, edited(TEXT, 0.5, "Quillon Quillon")), await save(store, TEXT)
    assert "Quillon" in await stored(store)
    await store.sessions.delete(first.id)
    assert "uillon" not in await stored(store)
    await require_whole(store, second)
    await store.sessions.cancel(second.id)
    assert await store.sessions.delete_older(1) == 1
    assert await stored(store) == ""
    assert await repair.check(address) == []


async def test_many_edits_leave_few_packs(store: Store) -> None:
    text = contract(12_000)
    for edit in range(20):
        text = edited(text, edit / 21, f"edit {edit}")
        await require_whole(store, await save(store, text))
    packs = [row[0] for row in await store.database.read("SELECT packs FROM sessions ORDER BY number")]
    assert max(packs) == 16 > packs[-1]


async def test_a_deletion_may_come_between_any_two_statements(
    store: Store, monkeypatch: pytest.MonkeyPatch
) -> None:
    doomed = [await save(store, TEXT)]

    def then_delete(read):
        async def reading(*arguments, **options):
            rows = await read(*arguments, **options)
            while doomed:
                await store.sessions.delete(doomed.pop().id)
            return rows

        return reading

    monkeypatch.setattr(store.database, "read", then_delete(store.database.read))
    await require_whole(store, second := await save(store, TEXT + "The fee"))
    doomed.append(second)
    assert await store.sessions.read(second.id) is None


async def test_gateways_race_to_save_and_delete(store: Store, address: str) -> None:
    async def churn(own: Store, seed: int) -> None:
        chance = random.Random(seed)
        for _ in range(20):
            session = await save(own, edited(TEXT, chance.randrange(3) / 3, "and"))
            await require_whole(own, session)
            await own.sessions.delete(session.id)

    async with await open_store(address) as other:
        await asyncio.gather(churn(store, 1), churn(other, 2))
    assert await stored(store) == ""


async def test_backups_restores_and_undeleting_carry_it(store: Store, address: str, tmp_path: Path) -> None:
    first, second = await save(store, edited(TEXT, 0.5, "Quillon Quillon")), await save(store, TEXT)
    await backups.back_up(address, backup := tmp_path / "backup")
    await store.sessions.delete(first.id)
    await backups.restore(backup, copy := str(tmp_path / "restored.db"), removals=address)
    async with await open_store(copy) as restored:
        await require_whole(restored, second)
        assert "uillon" not in await stored(restored)
    await store.sessions.delete(second.id)
    third = await save(store, TEXT)
    async with undeleting(address, str(backup)) as undeleter:
        assert [await undeleter.bring_back(each) for each in await undeleter.find(Selection())] == [True] * 2
    await store.sessions.delete(third.id)
    await require_whole(store, first, second)
    assert await repair.check(address) == await repair.check(copy) == []


async def test_a_search_finds_each_sessions_own_words(
    store: Store, address: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(search, "BLOCK", 2)
    named = edited(TEXT, 0.5, 'or\n"Quillón"')
    texts = named, TEXT + "zebra", named + "zebra"
    first, second, third = [(await save(store, text)).id for text in texts]
    await index(store)
    assert await candidates(store, "quillon") == [third, first]
    assert await candidates(store, "zebra") == [third, second]
    assert await candidates(store, "zebra", "quillon") == [third]
    await lose(store, address, "chunks", "words LIKE '%quillon%'")
    assert await candidates(store, "quillon") == [third, first]


async def test_losses_are_seen_and_repaired(store: Store, address: str, tmp_path: Path) -> None:
    first, second, third = [await save(store, edited(TEXT, share, "and")) for share in (0.3, 0.5, 0.7)]
    await backups.back_up(address, backup := tmp_path / "backup")
    await lose(store, address, "chunk_refs", "session_id = $1", second.id)
    await lose(store, address, "inventory", "id = $1 AND kind <> 'sessions'", third.id)
    await store.sessions.delete(first.id)
    await require_whole(store, second, third)
    assert await repair.merge(address, None) == (2, [])

    await lose(store, address, "chunks", "place > 30")
    with pytest.raises(Damaged, match="part of the prompt"):
        await store.sessions.get(second.id)
    with pytest.raises(StoreError, match="may be damaged"):
        await backups.back_up(address, backup)
    assert await repair.merge(address, backup) == (2, [])
    await require_whole(store, second, third)

    rows = await store.database.read("SELECT * FROM chunks")
    await lose(store, address, "chunks", "place > 30")
    await lose(store, address, "chunk_refs")
    lost = {Loss("chunks", each.id) for each in (second, third)}
    assert await repair.lost_in(store.database, lost, store.database) == lost  # as a copy from the archive
    assert set(await repair.write_off(address)) == lost
    await store.database.transact(chunks.adding(rows))  # as on a standby whose pages were whole
    assert {loss.kind for loss in await repair.check(address)} == {"erasure"}
    assert (await repair.merge(address, None)).missing == []
    assert await stored(store) == ""


async def test_an_altered_chunk_is_never_served(store: Store) -> None:
    session = await save(store, TEXT)
    await store.database.write(
        "UPDATE chunks SET content = $1 WHERE words <> ''", zlib.compress(b"a", wbits=-11)
    )
    with pytest.raises(Damaged):
        await store.sessions.get(session.id)
