"""The contract of appends and ownership, which every database must keep."""

import asyncio
import random
from functools import partial
from pathlib import Path

import pytest

from enbanc.domain.session import Span
from enbanc.store import Lease, Store, Unavailable, open_store
from enbanc.store.backup import backups
from enbanc.store.tables.registry import Heard, Registry
from enbanc.store.tables.standing import ServerId, Standings
from tests.store.samples import FIRMS, ROSTER, accepts, append, claim, create, expected, tokens


async def test_tokens_and_provenance_read_back_from_any_position(store: Store) -> None:
    rng, session = random.Random(1), await create(store)
    written, rows = [], []
    while len(written) < 600:
        new = [rng.randrange(rng.choice([32000, 200000])) for _ in range(rng.randint(1, 30))]
        top = rng.choice([1, 2, 7, 256])
        new_rows = [bytes(rng.randrange(top) for _ in range(FIRMS)) for _ in new]
        assert await accepts(store, append(session, len(written), new, servers=b"".join(new_rows)))
        written += new
        rows += new_rows
    for _ in "open", "ended":
        for after in [*range(0, len(written), 7), len(written), len(written) + 5]:
            assert await tokens(store, session, after) == written[after:]
        spans = await store.sessions.provenance(session.id)
        assert [span.servers for span in spans for _ in range(span.count)] == rows
        assert (await store.sessions.read(session.id)).servers == rows[-1]
        assert [span.start + span.count for span in spans[:-1]] == [span.start for span in spans[1:]]
        await store.sessions.cancel(session.id)


async def test_provenance_joins_equal_neighbours_across_appends(store: Store) -> None:
    session = await create(store)
    await store.ledger.append([append(session, 0, [7, 8])])
    await store.ledger.append([append(session, 2, [9, 10], servers=bytes([0, 0, 0, 0, 1, 0]))])
    assert await store.sessions.provenance(session.id) == [Span(0, 3, bytes(3)), Span(3, 1, b"\0\1\0")]


async def test_high_server_numbers_take_no_more_room_and_outlast_a_backup(
    store: Store, address: str, tmp_path: Path
) -> None:
    sessions, sizes = {top: await create(store) for top in (0, 200)}, {}
    written = {top: [bytes([top, top // 2 * (at < 201), top]) for at in range(400)] for top in sessions}
    for at in range(0, 400, 2):
        batch = [
            append(
                session, at, [at, at + 1], servers=b"".join(rows[at : at + 2]), before=rows[at - 1] * (at > 0)
            )
            for session, rows in zip(sessions.values(), written.values(), strict=True)
        ]
        assert await store.ledger.append(batch) == expected(batch, [])
    for top, session in sessions.items():
        sql = """SELECT length(tail) + (SELECT sum(length(data)) FROM pages WHERE session = live.number)
                 FROM live WHERE id = $1"""
        [(sizes[top],)] = await store.database.read(sql, session.id)
    assert sizes[200] < 1.05 * sizes[0]
    await backups.back_up(address, tmp_path / "backup")
    await backups.restore(tmp_path / "backup", f"{tmp_path}/restored.db", removals=address)
    async with await open_store(f"{tmp_path}/restored.db") as restored:
        for each in store, restored:
            spans = await each.sessions.provenance(sessions[200].id)
            assert [span.servers for span in spans for _ in range(span.count)] == written[200]
            for after in range(0, 400, 33):
                transcript = await each.sessions.read(sessions[200].id, after)
                assert (transcript.tokens, transcript.servers) == ([*range(after, 400)], written[200][-1])


async def test_provenance_does_not_build_on_an_append_that_was_only_found_to_be_there(
    store: Store, monkeypatch: pytest.MonkeyPatch
) -> None:
    session, first, second = await create(store), b"\20\21\22", b"\30\31\32"
    await store.ledger.append([append(session, 0, [7], servers=first)])

    async def lost(*_: object, **__: object) -> None:
        monkeypatch.undo()
        raise Unavailable("no answer")

    monkeypatch.setattr(store.database, "write", lost)
    assert await accepts(store, append(session, 0, [7], servers=second))
    assert await accepts(store, append(session, 1, [8], servers=second, before=second))
    assert await store.sessions.provenance(session.id) == [Span(0, 1, first), Span(1, 1, second)]


async def test_tokens_without_full_provenance_are_not_saved(store: Store) -> None:
    session = await create(store)
    for servers in b"", bytes(5):
        with pytest.raises(ValueError, match="provenance"):
            await store.ledger.append([append(session, 0, [7, 8], servers=servers)])
    assert await tokens(store, session) == []


async def test_an_append_must_continue_at_the_next_position(store: Store) -> None:
    session = await create(store)
    assert await accepts(store, append(session, 0, [7, 8]))
    for start in 0, 1, 3:
        assert not await accepts(store, append(session, start, [9, 9]))
    assert await tokens(store, session) == [7, 8]


async def test_a_batch_refuses_only_its_stale_appends(store: Store) -> None:
    sessions = await asyncio.gather(*(create(store) for _ in range(300)))
    batch = [append(session, 0, [n], epoch=n % 2) for n, session in enumerate(sessions)]
    receipt = await store.ledger.append(batch)
    assert receipt == expected(batch[::2], batch[1::2])
    progress = await store.sessions.progress([session.id for session in sessions])
    assert [progress[session.id][:2] for session in sessions] == [(1, None), (0, None)] * 150


async def test_a_batch_cannot_name_a_session_twice(store: Store) -> None:
    session = await create(store)
    with pytest.raises(ValueError, match="at most one"):
        await store.ledger.append([append(session, 0, [1]), append(session, 0, [2])])


async def test_finishing_is_part_of_the_last_append_and_final(store: Store) -> None:
    session = await create(store)
    assert await accepts(store, append(session, 0, [7], dropped=0.25))
    assert await accepts(store, append(session, 1, [8], dropped=0.5, finish_reason="length"))
    assert not await accepts(store, append(session, 2, [9]))
    ended = await store.sessions.cancel(session.id)
    assert (ended.state, ended.finish_reason, ended.count, ended.dropped) == ("finished", "length", 2, 0.75)
    assert await store.ledger.leases() == []


async def test_a_session_can_fail_without_a_token(store: Store) -> None:
    session = await create(store)
    assert await accepts(store, append(session, 0, [], finish_reason="failed", failure="cap too low"))
    failed = await store.sessions.get(session.id)
    assert (failed.state, failed.failure, failed.count) == ("failed", "cap too low", 0)


async def test_a_census_names_only_ones_own_sessions_and_every_owner(store: Store) -> None:
    sessions = [(await create(store)).id for _ in range(4)]
    leases = await store.ledger.leases()
    await store.ledger.transfer("second", leases[1:3])
    await store.ledger.transfer(None, leases[3:])
    census = await store.ledger.census("second")
    assert list(census.epochs.items()) == [(sessions[1], 1), (sessions[2], 1)]
    assert (census.held, census.owners) == ({ROSTER.id: 2}, {"first", "second"})
    for name in "a", "first", "g", "z":
        await store.registry.heartbeat(name, "")
    assert (await store.ledger.census("g")).owners == {"a", "first", "g", "second", "z"}
    assert await store.ledger.leases_of(["second", "g", "first"]) == (await store.ledger.leases())[:3]
    assert [each.session for each in await store.ledger.leases_of(["first"])] == sessions[:1]
    assert [[x.open_sessions for x in await store.rosters.all(most)] for most in (1, 9)] == [[1], [4]]
    assert [each.id for each in await store.queue.page(0, 9) if not each.owner] == sessions[3:]


async def test_a_claim_fences_off_the_old_owner(store: Store) -> None:
    session = await create(store)
    await store.ledger.append([append(session, 0, [7, 8])])
    leases = await store.ledger.leases()
    assert leases == [Lease(session.id, "first", 0, ROSTER.id)]
    [claimed] = await claim(store, "second", leases)
    assert (claimed.session.owner, claimed.session.epoch, claimed.tokens) == ("second", 1, [7, 8])
    assert not await accepts(store, append(session, 2, [666]))
    assert await accepts(store, append(session, 2, [9], epoch=1))
    assert await claim(store, "third", leases) == []


async def test_racing_claims_give_each_session_one_owner(store: Store, address: str) -> None:
    sessions = await asyncio.gather(*(create(store) for _ in range(50)))
    leases = await store.ledger.leases()
    async with await open_store(address) as other:
        won = await asyncio.gather(claim(store, "a", leases), claim(other, "b", leases[::-1]))
    assert sorted(each.session.id for each in won[0] + won[1]) == sorted(each.id for each in sessions)


async def test_a_cancel_that_races_appends_keeps_exactly_what_was_acknowledged(
    store: Store, address: str
) -> None:
    session, count = await create(store), 0
    async with await open_store(address) as gateway:
        cancelling = None
        while await accepts(store, append(session, count, [count])):
            count += 1
            if count == 5:
                cancelling = asyncio.create_task(gateway.sessions.cancel(session.id))
        assert cancelling is not None
        assert (await cancelling).count == count
    assert await tokens(store, session) == list(range(count))


@pytest.mark.parametrize("took_effect", [False, True])
async def test_an_unknown_outcome_is_settled_and_never_doubled(
    store: Store, monkeypatch: pytest.MonkeyPatch, took_effect: bool
) -> None:
    going, ending, stale = [await create(store) for _ in range(3)]
    write, failures = store.database.write, iter([True, True])

    async def flaky(sql, *arguments, **options):
        if next(failures, False):
            if took_effect:
                await write(sql, *arguments, **options)
            raise Unavailable("connection lost")
        return await write(sql, *arguments, **options)

    monkeypatch.setattr(store.database, "write", flaky)
    batch = [
        append(going, 0, [7]),
        append(ending, 0, [8], finish_reason="stop"),
        append(stale, 0, [9], epoch=4),
    ]
    receipt = await store.ledger.append(batch)
    assert receipt == expected(batch[:2], batch[2:])
    assert [await tokens(store, session) for session in (going, ending, stale)] == [[7], [8], []]


@pytest.mark.parametrize(
    ("heeded", "saved"),
    [([], False), (["a/1"], False), (["a/10", "b_a/1"], False), (["c/2", "a/1", "a/10"], True)],
)
async def test_an_append_must_have_heeded_every_dispute(store: Store, heeded: list[str], saved: bool) -> None:
    session = await create(store)
    for number in 1, 10:
        await Standings(store).dispute(ServerId("a", number), "it disagreed", 7)
    batch = [append(session, 0, [7])]
    assert await store.ledger.append(batch, heeded) == (expected(batch, []) if saved else expected([], batch))
    assert await tokens(store, session) == [7] * saved


async def test_an_append_that_a_dispute_refused_in_an_outage_cannot_land_later(
    store: Store, monkeypatch: pytest.MonkeyPatch
) -> None:
    session, server = await create(store), ServerId("a", 0)
    write, held = store.database.write, []

    async def holding(*arguments, **options):
        monkeypatch.setattr(store.database, "write", write)
        held.append(partial(write, *arguments, **options))
        await Standings(store).dispute(server, "it disagreed", 7)
        raise Unavailable("connection lost")

    monkeypatch.setattr(store.database, "write", holding)
    batch = [append(session, 0, [7])]
    assert await store.ledger.append(batch) == expected([], batch)
    await Standings(store).settle(server)
    await held[0]()
    assert await tokens(store, session) == []


async def test_peers_know_each_others_processes_through_changes_removal_and_damage(store: Store) -> None:
    async def beat(name: str, *processes: int) -> dict[str, frozenset[int]]:
        await store.registry.heartbeat(name, "", heard=Heard(frozenset(processes)))
        listed = await store.registry.peers()
        assert listed == await Registry(store.database).peers()
        return {each.name: each.heard.processes for each in listed}

    many = {2**62 + 7919**3 * n for n in range(720)}
    assert await beat("a", *many) == await beat("a", *many) == {"a": many}
    assert await beat("b", *many) == {"a": many, "b": many}
    assert await beat("a") == {"a": set(), "b": many}
    await store.registry.remove("b")
    assert await beat("b", *many) == {"a": set(), "b": many}
    await store.database.write("UPDATE coordinators SET processes = $1, beats = 16", b"\x91\x05")
    assert [each.heard.processes for each in await Registry(store.database).peers()] == [set(), set()]
    assert (await beat("b", *many))["b"] == many


async def test_a_listing_of_some_peers_also_has_any_other_with_news(store: Store) -> None:
    for number, name in enumerate(["c-1", "c-10", "c-2"]):
        await store.registry.heartbeat(name, "", heard=Heard(frozenset([number])))
    await store.registry.peers()
    assert [each.name for each in await store.registry.peers(["c-10"])] == ["c-10"]
    await store.registry.heartbeat("c-2", "", heard=Heard(frozenset([2]), ailing=True))
    for _ in range(2):
        assert [each.name for each in await store.registry.peers(["c-10"])] == ["c-10", "c-2"]
    await store.registry.peers()
    assert [each.name for each in await store.registry.peers(["c-10"])] == ["c-10"]
