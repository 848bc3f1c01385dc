"""A repair brings back what was lost, as it last was, and nothing that was removed."""

import asyncio
import contextlib
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import msgspec
import pytest

from enbanc.domain.session import Session
from enbanc.store import Damaged, Store, StoreError, open_store
from enbanc.store.backup import backups
from enbanc.store.integrity import repair
from enbanc.store.integrity.inventory import Loss
from enbanc.store.tables.accounts import key_id
from enbanc.store.tables.sessions import Conditions
from enbanc.store.tables.standing import ServerId, Standings
from tests.replica.by_hand import repaired_by_hand
from tests.store.harm import lose, unrepaired
from tests.store.samples import ROSTER, accepts, append, claim, create, request, roster, tokens
from tests.store.server import Server

TEXT = list(range(1000, 1610))


@pytest.fixture(
    params=["sqlite", *(pytest.param(kind, marks=pytest.mark.heavy) for kind in ("own", "replicated"))]
)
def address(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[str]:
    if request.param == "replicated":
        yield from repaired_by_hand(request.getfixturevalue("replicated"))
    else:
        yield from unrepaired(request.param, tmp_path)


async def written(store: Store, user: str = "ann") -> Session:
    """Two pages and a tail."""
    session = await create(store, user=user)
    for start in 0, 300, 600:
        assert await accepts(store, append(session, start, TEXT[start : start + 300]))
    return session


async def test_nothing_that_was_removed_comes_back(store: Store, address: str, tmp_path: Path) -> None:
    deleted, expired, kept = [await written(store) for _ in range(3)]
    precedent = await store.precedents.publish("Lease", "The Tenant")
    await Standings(store).dispute(server := ServerId("firm-00", 0), "it disagrees", 1)
    user = await store.accounts.sign_in("issuer", "ann", name="Ann", firm="firm-00", email="")
    await store.accounts.add_key(user.id, origin="sign_in", expires_at=1)
    await backups.back_up(address, tmp_path / "backup")
    await store.sessions.delete(deleted.id)
    await store.sessions.cancel(expired.id)
    assert await store.sessions.delete_older(1) == 1
    await store.precedents.withdraw(precedent.id)
    await Standings(store).settle(server)
    await store.accounts.sign_in("issuer", "ann", name="Ann", firm="firm-00", email="")
    assert await repair.check(address) == []
    for table in "tombstones", "sessions", "pages":
        await lose(store, address, table)
    assert await repair.merge(address, tmp_path / "backup") == (4, [])
    assert [each.id for each in await store.sessions.history("ann")] == [kept.id]
    assert await tokens(store, kept) == TEXT
    assert await store.sessions.deleted_at(deleted.id)
    assert len(await store.database.read("SELECT 1 FROM pages")) == 2
    assert await store.precedents.ids() == await store.accounts.keys() == []
    assert (await Standings(store).read()).disputes == {}


@pytest.mark.parametrize("lost_first", [False, True])
async def test_a_row_comes_back_as_it_last_was(
    store: Store, address: str, tmp_path: Path, lost_first: bool
) -> None:
    """The changes come after the copy, and either before the loss or while the rows are gone."""
    session, user = await written(store), await store.accounts.add_user("Ann", "firm-00")
    key, precedent = await store.accounts.add_key(user.id), await store.precedents.publish("Lease", "The")
    await store.registry.put("retention", b"old")
    await backups.back_up(address, tmp_path / "backup")
    await store.rosters.add(roster("b"))
    for table in ("sessions", "keys", "precedents", "documents") * lost_first:
        await lose(store, address, table)
    await store.ledger.fail(session.id, "first", "a reason")
    assert await store.accounts.revoke(user.id) == 1
    with pytest.raises(Damaged) if lost_first else contextlib.nullcontext():
        await store.precedents.withdraw(precedent.id)
    await store.registry.put("retention", b"new")
    await store.rosters.retire(ROSTER.id)
    for table in ("sessions", "keys", "documents") * (not lost_first):
        await lose(store, address, table)
    await lose(store, address, "rosters", "id = $1", ROSTER.id)
    assert (await repair.merge(address, tmp_path / "backup")).missing == []
    back = await store.sessions.read(session.id)
    assert (back.tokens, back.session.finish_reason, back.session.failure) == (TEXT, "failed", "a reason")
    assert [(each.id, each.valid) for each in await store.accounts.keys()] == [(key_id(key), False)]
    assert [bool(each.retired_at) for each in await store.rosters.all()] == [True, False]
    assert await store.registry.get("retention") == b"new"
    assert await store.precedents.ids() == [precedent.id] * lost_first
    await store.precedents.withdraw(precedent.id)
    assert (await repair.merge(address, tmp_path / "backup")).missing == []
    assert await store.precedents.ids() == await store.ledger.leases() == []


@pytest.mark.parametrize("table", ["keys", "rosters"])
async def test_a_start_takes_no_lost_row_for_a_revoked_one(store: Store, address: str, table: str) -> None:
    key = await store.accounts.add_key((await store.accounts.add_user("Ann", "firm-00")).id)
    await lose(store, address, table)
    with pytest.raises(Damaged):
        await store.sessions.create(request(), conditions=Conditions(key_id=key_id(key)))


async def test_an_open_session_goes_on_under_a_new_owner_only(
    store: Store, address: str, tmp_path: Path
) -> None:
    await backups.back_up(address, tmp_path / "too old")
    session = await written(store)
    await backups.back_up(address, tmp_path / "backup")
    for table in "live", "sessions", "pages":
        await lose(store, address, table)
    assert (await repair.merge(address, tmp_path / "too old")).missing == [Loss("sessions", session.id)]
    assert (await repair.merge(address, tmp_path / "backup")).missing == []
    assert not await accepts(store, append(session, len(TEXT), [7]))
    [claimed] = await claim(store, "second", await store.ledger.leases())
    assert await accepts(store, append(session, len(TEXT), [7], epoch=claimed.session.epoch))
    assert await tokens(store, session) == [*TEXT, 7]


async def test_a_deletion_that_races_a_repair_is_final(store: Store, address: str, tmp_path: Path) -> None:
    sessions = [await written(store) for _ in range(20)]
    await backups.back_up(address, tmp_path / "backup")
    for table in "sessions", "pages":
        await lose(store, address, table)

    async def delete() -> None:
        while not await store.database.read("SELECT 1 FROM sessions"):
            pass
        for session in sorted(sessions, key=lambda each: each.id):
            assert await store.sessions.delete(session.id)

    await asyncio.gather(repair.merge(address, tmp_path / "backup"), delete())
    for table in "sessions", "pages", "live", "search_words":
        assert not await store.database.read(f"SELECT 1 FROM {table}")
    assert await repair.check(address) == []


async def test_only_a_full_copy_of_the_same_installation_is_taken(
    store: Store, address: str, tmp_path: Path
) -> None:
    await (await open_store(tmp_path / "other.db")).close()
    await backups.back_up(address, tmp_path / "record", removals_only=True)
    for copy, reason in ("other.db", "another installation"), ("record", "holds no texts"), ("no", "no such"):
        with pytest.raises(StoreError, match=reason):
            await repair.merge(address, tmp_path / copy)


async def test_a_backup_and_a_restore_remember_what_is_lost(
    store: Store, address: str, tmp_path: Path
) -> None:
    session, new = await written(store), str(tmp_path / "new.db")
    await store.sessions.cancel(session.id)
    await backups.back_up(address, tmp_path / "monday")
    await lose(store, address, "sessions")
    with pytest.raises(Damaged, match=f"lost session {session.id}"):
        await backups.back_up(address, tmp_path / "tuesday")
    await backups.restore(tmp_path / "tuesday", new, removals=None)
    assert await repair.check(new) == [Loss("sessions", session.id)]
    assert (await repair.merge(new, tmp_path / "monday")).missing == []
    async with await open_store(new) as restored:
        assert await tokens(restored, session) == TEXT


async def test_a_lost_user_stops_no_backup_and_needs_none(store: Store, address: str, tmp_path: Path) -> None:
    user, new = await store.accounts.add_user("Ann", "firm-00", admin=True), str(tmp_path / "new.db")
    key = await store.accounts.add_key(user.id)
    await lose(store, address, "users")
    await backups.back_up(address, tmp_path / "backup")
    await backups.back_up(address, tmp_path / "record", removals_only=True)
    await backups.restore(tmp_path / "backup", new, removals=str(tmp_path / "record"))
    async with await open_store(new) as restored:
        assert await restored.accounts.authenticate(key) == msgspec.structs.replace(user, always_masked=True)
    assert await repair.merge(address, None) == (1, [])
    assert await store.accounts.authenticate(key) == user


@pytest.mark.parametrize("later", ["the store", "a record", "a backup"])
async def test_rows_that_a_later_state_has_lost_neither_undo_a_removal_nor_feign_one(
    store: Store, address: str, tmp_path: Path, later: str
) -> None:
    precedent, removals = await store.precedents.publish("Lease", "The Tenant"), str(tmp_path / "later")
    await store.registry.put("rule", b"old")
    await backups.back_up(address, tmp_path / "early")
    deleted, _ = await written(store), await written(store)
    await backups.back_up(address, tmp_path / "backup")
    await store.sessions.delete(deleted.id)
    await store.registry.put("rule", b"new")
    for table, where in ("tombstones", "TRUE"), ("precedents", "TRUE"), ("documents", "name = 'rule'"):
        await lose(store, address, table, where)
    with contextlib.suppress(Damaged):
        await backups.back_up(address, Path(removals), removals_only=later == "a record")
    file, removals = ("early", address) if later == "the store" else ("backup", removals)
    await backups.restore(tmp_path / file, str(tmp_path / "new.db"), removals=removals)
    async with await open_store(tmp_path / "new.db") as new:
        assert await new.sessions.get(deleted.id) is None and await new.sessions.deleted_at(deleted.id)
        assert await new.precedents.get(precedent.id) == precedent
        assert await new.registry.get("rule") == b"new"


async def test_the_commands_name_what_is_lost_and_can_give_it_up(store: Store, address: str) -> None:
    holed, gone, running = [await written(store) for _ in range(3)]
    await store.precedents.publish("Lease", "The Tenant")
    await lose(store, address, "pages", "session = (SELECT number FROM sessions WHERE id = $1)", holed.id)
    await lose(store, address, "sessions", "id = $1", gone.id)
    await lose(store, address, "live", "id = $1", running.id)
    await lose(store, address, "precedents")

    async def run(*words: str) -> tuple[int, str]:
        command = sys.executable, "-m", "enbanc", "store", *words, "--store", address
        done = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
        return done.returncode, done.stdout + done.stderr

    for command in "check", "repair":
        code, said = await run(command)
        assert (code, said.count("Lost: ")) == (1, 4), said
    code, said = await run("repair", "--write-off")
    assert (code, said.count("Given up: ")) == (0, 4), said
    assert [each.id for each in await store.sessions.history("ann")] == [running.id]
    assert await tokens(store, running) == TEXT[:600]


@pytest.mark.heavy
@pytest.mark.parametrize("relation", ["sessions", "pages", "live", "inventory", "sessions_id_key"])
async def test_a_blank_page_that_is_used_again_gives_nobody_anothers_rows(
    tmp_path: Path, relation: str
) -> None:
    """The indexes still point at the page, and so at the rows that Bob then writes there."""
    with Server() as server:
        async with await open_store(address := server.address()) as store:
            await store.rosters.add(ROSTER)
            hers = [await written(store) for _ in range(3)]
            await backups.back_up(address, tmp_path / "backup")
            for page in {"sessions_id_key": [1], "live": range(3)}.get(relation, [0]):  # all that are hers
                server.blank(f"enbanc.{relation}", page)
            his = [] if relation.endswith("_key") else [await written(store, "bob") for _ in range(6)]
            for session in hers:
                if relation == "inventory":
                    assert await tokens(store, session) == TEXT
                    continue
                with pytest.raises(Damaged):
                    await tokens(store, session)
            if relation in ("sessions", "live"):
                with pytest.raises(Damaged):
                    await store.sessions.history("ann")
                with pytest.raises(Damaged):
                    await store.sessions.cancel(hers[0].id)
            assert await repair.check(address)
            assert (await repair.merge(address, tmp_path / "backup")).missing == []
            for user, sessions in ("ann", hers), ("bob", his):
                assert [each.id for each in await store.sessions.history(user)][::-1] == [
                    each.id for each in sessions
                ]
                assert [await tokens(store, each) for each in sessions] == [TEXT] * len(sessions)
            assert {each.session for each in await store.ledger.leases()} >= {each.id for each in his}
