"""What a backup, a restore and a move must refuse, and what they must survive."""

import asyncio
import contextlib
import fcntl
import json
import math
import os
import random
import shutil
import signal
import sqlite3
import subprocess
import sys
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from pathlib import Path
from typing import Any

import pytest

from enbanc.config import ConfigError, GatewayConfig, load
from enbanc.files import locked
from enbanc.gateway.reading import retention
from enbanc.gateway.status import servers
from enbanc.store import Store, StoreError, Unavailable, open_store
from enbanc.store.backup import backups, copying, fence, reading
from enbanc.store.backup.filling import Filling
from enbanc.store.database import Statement, Trigger
from enbanc.store.layout import layout
from enbanc.store.migrations import MIGRATIONS
from enbanc.store.opening import connect
from enbanc.store.schema import migrate, version
from enbanc.store.sqlite.database import SqliteDatabase, _Child
from enbanc.store.sqlite.executor import Connection
from enbanc.store.tables.scopes import choices_in, matter_key
from enbanc.store.tables.standing import Cap, ServerId, Standings, Tenure
from enbanc.wire.identity.certificates import Root
from enbanc.wire.identity.credentials import AUTHORITY_DOCUMENT, REVOCATIONS_DOCUMENT
from tests.store.samples import ROSTER, append, create, request, roster, tokens
from tests.store.server import Server
from tests.store.test_terms import chosen, hide

Step = Callable[[], Awaitable[object]]


@pytest.fixture
async def old(tmp_path: Path) -> AsyncIterator[Store]:
    """The SQLite store `old.db`, with a user whose key is "key"."""
    async with await open_store(tmp_path / "old.db") as store:
        await store.rosters.add(ROSTER)
        await store.accounts.add_key((await store.accounts.add_user("ann", "firm-00")).id, "key")
        yield store


@pytest.fixture(autouse=True)
def _in_its_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def drafted(monkeypatch: pytest.MonkeyPatch, words: str, step: Step, *, once: bool = True) -> None:
    """Runs `step` after a write with these words to the draft of a backup."""
    real, steps = _Child.ask, [step]

    async def ask(child: _Child, request: object, *patience: float) -> object:
        reply = await real(child, request, *patience)
        if steps and child._path.name == "backup" and words in repr(request):
            await (steps.pop() if once else step)()
        return reply

    monkeypatch.setattr(_Child, "ask", ask)


def after(monkeypatch: pytest.MonkeyPatch, name: str, step: Step) -> None:
    """Runs `step` when this function of `copying` has next done its work."""
    real = getattr(copying, name)

    async def then_step(*arguments: object, **options: object) -> object:
        monkeypatch.setattr(copying, name, real)
        result = await real(*arguments, **options)
        await step()
        return result

    monkeypatch.setattr(copying, name, then_step)


def content(name: str) -> bytes:
    return Path(name).read_bytes()


async def terms(store: Store) -> set[str]:
    rows = await store.database.read("SELECT choices, revision FROM scopes")
    return {term for row in rows for choice in choices_in(*row) for term in choice.spellings}


async def ids(store: Store, **page: str) -> list[str]:
    return [session.id for session in await store.sessions.history("ann", limit=1000, **page)]


@pytest.mark.parametrize("removals_only", [False, True])
async def test_a_store_that_was_made_anew_or_put_back_replaces_no_backup(removals_only: bool) -> None:
    async with await open_store("old.db") as store:
        await store.rosters.add(ROSTER)
    await backups.back_up("old.db", Path("backup"), removals_only=removals_only)
    await asyncio.to_thread(shutil.copy, "old.db", "disk image.db")
    async with await open_store("old.db") as store, await open_store("anew.db"):
        await create(store)
    await backups.back_up("old.db", Path("backup"), removals_only=removals_only)
    good = content("backup")
    for source, complaint in ("anew.db", "another installation"), ("disk image.db", "newer than this store"):
        with pytest.raises(StoreError, match=complaint):
            await backups.back_up(source, Path("backup"), removals_only=removals_only)
    assert content("backup") == good


async def test_a_restored_store_replaces_only_the_backups_that_it_knows_all_of(old: Store) -> None:
    await backups.back_up("old.db", Path("monday"))
    await create(old)
    await backups.back_up("old.db", Path("tuesday"))
    await backups.restore(Path("monday"), "new.db", removals="old.db")
    await backups.back_up("new.db", Path("monday"))
    for source, file in ("new.db", "tuesday"), ("old.db", "monday"):
        with pytest.raises(StoreError, match="newer than this store"):
            await backups.back_up(source, Path(file))
    await backups.back_up("new.db", Path("removals"), removals_only=True)
    mended = await backups.restore(Path("tuesday"), "mended.db", removals="removals")
    assert (mended.sessions, mended.live_keys, mended.removals_at) == (1, 1, mended.taken_at)


def image(store: str, name: str) -> None:
    with contextlib.closing(sqlite3.connect(store)) as file:
        file.execute("VACUUM INTO ?", [name])


@pytest.mark.parametrize("route", ["put back", "moved", "given as removals"])
@pytest.mark.parametrize("change", ["user", "revocation", "deletion", "cancellation", "short-lived session"])
async def test_a_stale_store_replaces_no_backup_that_holds_what_it_has_lost(
    old: Store, address: str, route: str, change: str
) -> None:
    session = await create(old)
    await backups.back_up("old.db", Path("monday"))
    image("old.db", "image.db")
    match change:
        case "user":
            await old.accounts.add_user("bob", "firm-01")
        case "revocation":
            await old.accounts.revoke((await old.accounts.users())[0].id)
        case "deletion":
            await old.sessions.delete(session.id)
        case _:
            await old.sessions.cancel((session if change == "cancellation" else await create(old)).id)
    for name in "full", "record":
        await backups.back_up("old.db", Path(name), removals_only=name == "record")
    if route == "moved":
        await backups.move("image.db", address)
    elif route == "given as removals":
        await backups.restore(Path("monday"), address, removals="image.db")
    async with await open_store(stale := "image.db" if route == "put back" else address) as store:
        for name in "cy", "di":  # It overtakes the backups in every total.
            await store.accounts.add_user(name, "firm-02")
            await store.sessions.delete((await create(store)).id)
    for name in "full", "record":
        good = content(name)
        with pytest.raises(StoreError, match="newer than this store"):
            await backups.back_up(stale, Path(name), removals_only=name == "record")
        assert content(name) == good
    with pytest.raises(StoreError, match="no newer"):
        await backups.restore(Path("full"), "last.db", removals="image.db")


@pytest.mark.parametrize("route", ["put back", "moved"])
@pytest.mark.parametrize("change", ["publication", "withdrawal", "retention", "used kit"])
async def test_a_stale_store_replaces_no_backup_for_the_sake_of_one_setting_or_precedent(
    old: Store, address: str, route: str, change: str
) -> None:
    precedent = await old.precedents.publish("Lease", "The tenant shall")
    await retention.save(old, retention.Retention(30), "first")
    image("old.db", "image.db")
    match change:
        case "publication":
            await old.precedents.publish("Sale", "The buyer shall")
        case "withdrawal":
            await old.precedents.withdraw(precedent.id)
        case "retention":
            await retention.save(old, retention.Retention(None), "second")
        case _:
            await old.registry.put_once("kit/7", b"its key")
    for name in "full", "record":
        await backups.back_up("old.db", Path(name), removals_only=name == "record")
    if route == "moved":
        await backups.move("image.db", address)
    async with await open_store(stale := "image.db" if route == "put back" else address) as store:
        await store.precedents.publish("Loan", "The borrower shall")  # It has changes of its own.
        await retention.save(store, retention.Retention(7), "third")
        await create(store)
    for name in "full", "record":
        good = content(name)
        with pytest.raises(StoreError, match=r"has lost a (setting|change)"):
            await backups.back_up(stale, Path(name), removals_only=name == "record")
        assert content(name) == good
    if change != "used kit":
        with pytest.raises(StoreError, match="no newer"):
            await backups.restore(Path("full"), "last.db", removals=stale)


@pytest.mark.parametrize("change", ["return", "forget"])
async def test_a_stale_store_replaces_no_backup_after_a_change_that_added_no_row(
    old: Store, change: str
) -> None:
    await old.rosters.add(roster("b"))
    await Standings(old).note_cap(ServerId("firm-00", 1), Cap(8, True, frozenset()))
    image("old.db", "image.db")
    await (old.rosters.add(ROSTER) if change == "return" else servers.forget(old, "firm-00", 1))
    async with await open_store("image.db") as stale:
        await stale.rosters.add(roster("c"))  # It has made as many changes.
    for name in "full", "record":
        await backups.back_up("old.db", Path(name), removals_only=name == "record")
        with pytest.raises(StoreError, match="has lost a change"):
            await backups.back_up("image.db", Path(name), removals_only=name == "record")
    with pytest.raises(StoreError, match="no newer"):
        await backups.restore(Path("full"), "last.db", removals="image.db")
    await old.rosters.add(roster("b"))
    await old.rosters.add(ROSTER)
    await backups.back_up("old.db", Path("full"))


async def test_a_restored_store_replaces_no_backup_with_a_term_that_it_lacks(
    old: Store, address: str
) -> None:
    await hide(old, "Lease", "Quillon")
    await hide(old, "Sale", "Heron")
    [sale, _] = await ids(old)
    await backups.back_up("old.db", Path("monday"))
    await backups.back_up("old.db", Path("tuesday"))
    await hide(old, "Lease", "Okonkwo")
    await old.sessions.delete((await ids(old))[0])
    await backups.back_up("old.db", Path("wednesday"))
    await old.sessions.delete(sale)
    await backups.back_up("old.db", Path("record"), removals_only=True)
    await backups.restore(Path("monday"), address, removals="record")
    async with await open_store(address) as restored:
        await restored.scopes.erase("ann", matter_key("Sale"), 2)
    await backups.back_up(address, Path("tuesday"))
    with pytest.raises(StoreError, match="has lost a term"):
        await backups.back_up(address, Path("wednesday"))


async def test_a_restored_store_replaces_no_backup_with_a_later_hide_of_a_term(
    old: Store, address: str
) -> None:
    await hide(old, "Lease", "Quillon")
    await backups.back_up("old.db", Path("monday"))
    await old.sessions.delete((await hide(old, "Lease", "Heron")).id)
    await backups.back_up("old.db", Path("tuesday"))
    await backups.back_up("old.db", Path("record"), removals_only=True)
    await backups.restore(Path("monday"), address, removals="record")
    with pytest.raises(StoreError, match="has lost a term"):
        await backups.back_up(address, Path("tuesday"))
    async with await open_store(address) as store:
        await hide(store, "Lease", "Heron")
    await backups.back_up(address, Path("tuesday"))


async def set_period_as_of_old(store: Store, days: int | None) -> None:
    """As 0.2.0 did, with no mark."""
    await store.registry.put("retention", json.dumps({"days": days}).encode())


@pytest.mark.parametrize("route", ["restored", "put back"])
@pytest.mark.parametrize(
    ("first", "second", "kept", "in_doubt"),
    [(30, None, None, True), (30, 90, 90, True), (30, 7, 30, True), ("unset", 7, 7, False)],
)
async def test_a_restore_does_not_shorten_a_period_that_an_earlier_release_set(
    old: Store, route: str, first: int | str, second: int | None, kept: int | None, in_doubt: bool
) -> None:
    if isinstance(first, int):
        await set_period_as_of_old(old, first)
    await backups.back_up("old.db", Path("monday"))
    if route == "put back":
        image("old.db", "stale.db")
    await set_period_as_of_old(old, second)
    await backups.back_up("old.db", Path("tuesday"))
    if route == "restored":
        await backups.restore(Path("monday"), "stale.db", removals=None)
    done = await backups.restore(Path("tuesday"), "new.db", removals="stale.db")
    async with await open_store("new.db") as store:
        assert (await retention.load(store)).days == kept
    assert done.period_in_doubt == in_doubt


@pytest.mark.parametrize("upgraded", [False, True])
async def test_a_restore_repeats_a_later_shortening_only_if_it_can_date_it(upgraded: bool) -> None:
    async with Store(connect("early.db")) as early:
        await migrate(early.database, MIGRATIONS[:5])
        await set_period_as_of_old(early, 30)
        if upgraded:
            await migrate(early.database)
        await backups.back_up("early.db", Path("backup"))
        await (
            retention.save(early, retention.Retention(7), "id")
            if upgraded
            else set_period_as_of_old(early, 7)
        )
    done = await backups.restore(Path("backup"), "new.db", removals="early.db")
    async with await open_store("new.db") as store:
        kept = (await retention.load(store)).days, done.period_in_doubt
    assert kept == ((7, False) if upgraded else (30, True))


async def test_a_record_of_a_stale_store_does_not_shorten_an_earlier_releases_period() -> None:
    """That release's restores left no lineage, and a record does not show which sessions its store lacks."""
    async with Store(connect("early.db")) as early:
        await migrate(early.database, MIGRATIONS[:5])
        await set_period_as_of_old(early, 30)
        await backups.back_up("early.db", Path("monday"))  # It gives the installation its id.
        image("early.db", "stale.db")
        await set_period_as_of_old(early, 90)
        await backups.back_up("early.db", Path("tuesday"))
    await backups.back_up("stale.db", Path("record"), removals_only=True)
    done = await backups.restore(Path("tuesday"), "new.db", removals="record")
    async with await open_store("new.db") as store:
        assert ((await retention.load(store)).days, done.period_in_doubt) == (90, True)


async def test_a_stale_image_does_not_shorten_the_period_of_an_earlier_releases_backup() -> None:
    async with Store(connect("early.db")) as early:
        await migrate(early.database, MIGRATIONS[:5])
        await set_period_as_of_old(early, 30)
        await backups.back_up("early.db", Path("first"))  # It gives the installation its id.
        image("early.db", "stale.db")
        await set_period_as_of_old(early, 90)
        await backups.back_up("early.db", Path("backup"))
    await backups.restore(Path("backup"), "new.db", removals="stale.db")
    async with await open_store("new.db") as store:
        assert (await retention.load(store)).days == 90


async def test_a_store_that_changes_and_drops_things_itself_replaces_its_backups(old: Store) -> None:
    standings, server = Standings(old), ServerId("firm-00", 0)
    precedent = await old.precedents.publish("Lease", "The tenant shall")
    await hide(old, "Lease", "Quillon")
    await standings.dispute(server, "it scores wrongly", 1)
    for change in (
        lambda: retention.save(old, retention.Retention(30), "first"),
        lambda: retention.save(old, retention.Retention(None), "second"),
        lambda: old.precedents.withdraw(precedent.id),
        lambda: standings.settle(server),
        lambda: old.database.write("UPDATE scopes SET revision = 2, choices = {no_bytes}"),
    ):
        await change()
        for name in "full", "record":
            await backups.back_up("old.db", Path(name), removals_only=name == "record")
    await backups.restore(Path("full"), "new.db", removals="record")
    async with await open_store("new.db") as restored:
        assert await restored.precedents.ids() == []


async def test_a_record_keeps_revoked_certificates_until_their_authority_is_replaced(old: Store) -> None:
    async def record(root: Root, *revoked: int) -> None:
        await old.registry.put(AUTHORITY_DOCUMENT, root.pem())
        await old.registry.put(REVOCATIONS_DOCUMENT, root.revocations(revoked))
        await backups.back_up("old.db", Path("record"), removals_only=True)

    await record(first := Root.create("consortium"), 1)
    await record(first, 1, 2)
    with pytest.raises(StoreError, match="certificate's revocation"):
        await record(first, 1, 3, 4)
    await record(Root.create("consortium"), 5)


async def test_the_list_of_a_replaced_authority_holds_up_no_backup_or_restore(old: Store) -> None:
    async def scheduled() -> None:
        for name in "full", "record":
            await backups.back_up("old.db", Path(name), removals_only=name == "record")

    first, second = Root.create("consortium"), Root.create("consortium")
    await old.registry.put(REVOCATIONS_DOCUMENT, left_over := first.revocations([1]))
    for root in first, second:
        await old.registry.put(AUTHORITY_DOCUMENT, root.pem())
        await scheduled()
    await backups.back_up("old.db", Path("between"))
    await old.registry.put(REVOCATIONS_DOCUMENT, listing := second.revocations([2]))
    await scheduled()
    for number, later in enumerate(["old.db", "record"]):
        await backups.restore(Path("between"), f"{number}.db", removals=later)
        async with await open_store(f"{number}.db") as restored:
            assert await restored.registry.get(REVOCATIONS_DOCUMENT) == listing
    await old.registry.put(REVOCATIONS_DOCUMENT, left_over)
    with pytest.raises(StoreError, match="certificate's revocation"):
        await scheduled()


@pytest.mark.parametrize("how", ["restore", "move"])
async def test_the_schedules_go_on_after_a_plain_restore_or_move(old: Store, address: str, how: str) -> None:
    async def scheduled(store: str) -> None:
        for name in "full", "record":
            await backups.back_up(store, Path(name), removals_only=name == "record")

    user = await old.accounts.sign_in("issuer", "bob", name="bob", firm="firm-01", email="")
    await old.accounts.add_key(user.id, origin="sign_in", expires_at=1)
    await old.sessions.cancel((await create(old)).id)
    session, precedent = await create(old), await old.precedents.publish("Lease", "The tenant shall")
    await scheduled("old.db")
    if how == "move":
        await backups.move("old.db", address)
    else:
        await backups.restore(Path("full"), address, removals="old.db")
        await scheduled("old.db")
    async with await open_store(address) as new:
        await new.sessions.delete(session.id)
        await new.accounts.sign_in("issuer", "bob", name="bob", firm="firm-01", email="")
        assert not await new.accounts.keys(user.id)
        await scheduled(address)
        await new.precedents.withdraw(precedent.id)
        await scheduled(address)
    assert (await backups.restore(Path("full"), "last.db", removals="record")).sessions == 1


async def test_the_cancellation_of_a_session_that_a_restore_lost_is_kept(old: Store, address: str) -> None:
    await backups.back_up("old.db", Path("monday"))
    session = await create(old)
    await backups.back_up("old.db", Path("tuesday"))
    await old.sessions.cancel(session.id)
    await backups.back_up("old.db", Path("record"), removals_only=True)
    await backups.restore(Path("monday"), address, removals="record")
    for _ in range(2):
        await backups.back_up(address, Path("record"), removals_only=True)
    await backups.restore(Path("tuesday"), "last.db", removals="record")
    async with await open_store("last.db") as restored:
        assert (await restored.sessions.get(session.id)).finish_reason == "cancelled"
    await backups.back_up("last.db", Path("record"), removals_only=True)


async def test_the_records_go_on_after_a_second_restore_finds_a_retired_session(
    old: Store, address: str
) -> None:
    await backups.back_up("old.db", Path("monday"))
    session = await create(old)
    await backups.back_up("old.db", Path("tuesday"))
    await old.rosters.add(roster("b"))
    await old.rosters.retire(ROSTER.id)
    await backups.back_up("old.db", Path("record"), removals_only=True)
    for file, store in ("monday", "first.db"), ("tuesday", address):
        await backups.restore(Path(file), store, removals="record")
        for _ in range(2):
            await backups.back_up(store, Path("record"), removals_only=True)
    async with await open_store(address) as restored:
        assert (await restored.sessions.get(session.id)).finish_reason == "roster_retired"


async def test_the_records_keep_the_cancellation_of_a_session_that_a_second_restore_finds_finished(
    old: Store, address: str
) -> None:
    session = await create(old)
    await backups.back_up("old.db", Path("monday"))
    await old.ledger.append([append(session, 0, [7], finish_reason="length")])
    await backups.back_up("old.db", Path("tuesday"))
    await backups.restore(Path("monday"), "first.db", removals="old.db")
    async with await open_store("first.db") as first:
        await first.sessions.cancel(session.id)
    await backups.back_up("first.db", Path("record"), removals_only=True)
    for file, store, ending in ("tuesday", address, "length"), ("monday", "third.db", "cancelled"):
        await backups.restore(Path(file), store, removals="record")
        for _ in range(2):
            await backups.back_up(store, Path("record"), removals_only=True)
        async with await open_store(store) as restored:
            assert (await restored.sessions.get(session.id)).finish_reason == ending


@pytest.mark.parametrize("early_backup", [False, True])
async def test_an_early_record_restores_though_it_has_no_uptime(old: Store, early_backup: bool) -> None:
    await create(old)
    await old.uptime.advance(90)
    await backups.back_up("old.db", Path("backup"))
    await old.accounts.revoke((await old.accounts.users())[0].id)
    await backups.back_up("old.db", Path("record"), removals_only=True)
    for name in ["record", "backup"][: 1 + early_backup]:
        with contextlib.closing(sqlite3.connect(name)) as file:
            file.executescript(
                "DROP TABLE seal; PRAGMA user_version = 0; DELETE FROM documents WHERE name = 'backup counts'"
            )
    done = await backups.restore(Path("backup"), "new.db", removals="record")
    assert (done.live_keys, done.removals_at > done.taken_at) == (0, True)


async def test_a_moved_store_that_had_no_id_is_of_its_successors_installation(address: str) -> None:
    async with Store(connect("early.db")) as early:
        await migrate(early.database, MIGRATIONS[:5])
        user = await early.accounts.add_user("ann", "firm-00")
        await early.database.write("INSERT INTO keys (id, user_id, created_at) VALUES ('a', $1, 0)", user.id)
    await backups.move("early.db", address)
    await backups.back_up(address, Path("record"), removals_only=True)
    assert (await backups.restore(Path("early.db"), "last.db", removals="record")).live_keys == 1


async def test_only_the_move_that_closed_a_file_can_be_finished(
    old: Store, address: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def hand_over_and_fail(path: Path) -> None:
        await real(path)
        raise InterruptedError

    real = fence.hand_over
    await stopped(signal.SIGKILL, "move old.db --store abandoned.db")
    with monkeypatch.context() as patch:
        patch.setattr(fence, "hand_over", hand_over_and_fail)
        for _ in range(2):
            with pytest.raises(InterruptedError):
                await backups.move("old.db", address)
    with pytest.raises(StoreError, match="moved before"):
        await backups.move("old.db", "abandoned.db")
    await backups.move("old.db", address)
    async with await open_store(address) as new:
        assert await new.accounts.authenticate("key")


def test_a_backup_ends_while_its_caller_locks_the_folder(tmp_path: Path) -> None:
    enbanc = [sys.executable, "-m", "enbanc"]
    subprocess.run([*enbanc, "users", "admin", "--store", "old.db"], check=True)
    (folder := tmp_path / "backups").mkdir()
    with locked(folder, fcntl.LOCK_EX):
        subprocess.run(
            [*enbanc, "store", "backup", "--store", "old.db", folder / "a"], check=True, timeout=120
        )
    assert [file.name for file in folder.iterdir()] == ["a"]


@pytest.mark.parametrize("record", ["old.db", "removals"])
async def test_a_server_that_was_forgotten_or_trusted_stays_so(old: Store, address: str, record: str) -> None:
    standings, gone, kept = Standings(old), ServerId("firm-00", 0), ServerId("firm-01", 0)
    for server in gone, kept:
        await standings.dispute(server, "it disagreed", 1)
        await standings.note_cap(server, Cap(8, False, frozenset()))
    await backups.back_up("old.db", Path("backup"))
    await standings.settle(gone)
    await standings.forget_cap(gone)
    await backups.back_up("old.db", Path("removals"), removals_only=True)
    await backups.restore(Path("backup"), address, removals=record)
    async with await open_store(address) as restored:
        disputes, caps, tenures = await Standings(restored).read()
        assert (list(disputes), list(caps)) == ([kept], [kept])
        assert tenures == dict.fromkeys([gone, kept], Tenure(disputes=(1,)))


async def test_a_slow_backup_does_not_replace_one_that_overtook_it(
    old: Store, monkeypatch: pytest.MonkeyPatch
) -> None:
    session = await create(old)

    async def overtake() -> None:
        await old.ledger.append([append(session, 0, [7])])
        await backups.back_up("old.db", Path("backup"))

    drafted(monkeypatch, "('backup taken at', b", overtake)
    with pytest.raises(StoreError, match="newer backup"):
        await backups.back_up("old.db", Path("backup"))
    await backups.restore(Path("backup"), "new.db", removals=None)
    async with await open_store("new.db") as restored:
        assert await tokens(restored, session) == [7]


async def test_a_backup_writes_nothing_to_its_source(store: Store, address: str) -> None:
    await create(store)
    failing = "INSERT INTO uptime VALUES (0, 0);"
    await store.database.define(
        [Trigger(f"no_{event}", f"{event} ON documents", "TRUE", failing) for event in ("INSERT", "UPDATE")]
    )
    await backups.back_up(address, Path("backup"))
    assert (await backups.restore(Path("backup"), "new.db", removals=address)).sessions == 1


@pytest.mark.parametrize("removals_only", [False, True])
async def test_a_backup_ends_and_is_one_moment_while_sessions_keep_starting_and_ending(
    store: Store, address: str, monkeypatch: pytest.MonkeyPatch, removals_only: bool
) -> None:
    """Whenever the backup has copied some sessions, the oldest open one is cancelled and another starts."""
    for module in copying, reading:
        monkeypatch.setattr(module, "ROWS_AT_ONCE", 2)
    chain, cancelled_at = [await create(store) for _ in range(6)], {}
    await backups.back_up(address, Path("first"))
    waiting = [session.id for session in chain]

    async def go_on() -> None:
        assert len(chain) < 50, "the backup follows the store for ever"
        await store.sessions.cancel(session := waiting.pop(0))
        cancelled_at[session] = time.time()
        chain.append(await create(store))
        waiting.append(chain[-1].id)

    with monkeypatch.context() as patch:
        drafted(patch, "INSERT INTO sessions (", go_on, once=False)
        await backups.back_up(address, Path("later"), removals_only=removals_only)
    done = await backups.restore(Path("first"), "new.db", removals="later")
    async with await open_store("new.db") as restored:
        for session in await restored.sessions.history("ann"):
            in_time = cancelled_at.get(session.id, math.inf) < done.removals_at
            assert (session.finish_reason == "cancelled") == in_time
    if not removals_only:
        await backups.restore(Path("later"), "whole.db", removals=None)
        async with await open_store("whole.db") as restored:
            held = (await ids(restored))[::-1]
            assert held == [session.id for session in chain[: len(held)]]
            endings = [each.finish_reason for each in await restored.sessions.get_many(held)]
            assert endings == ["cancelled"] * (len(held) - 6) + ["failed"] * 6  # The open ones had no token.


async def test_a_backup_holds_a_session_that_committed_after_one_with_a_higher_number(
    store: Store, address: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """PostgreSQL hands numbers out before the commit."""
    late, early = [await store.sessions.cancel((await create(store)).id) for _ in range(2)]
    columns = ", ".join(layout(MIGRATIONS)["sessions"].columns)
    row = f"SELECT {columns} FROM sessions WHERE number = 1"
    await store.database.define([f"CREATE TABLE uncommitted AS {row}"])
    await store.database.write("DELETE FROM sessions WHERE number = 1")
    drafted(
        monkeypatch,
        "INSERT INTO sessions (",
        lambda: store.database.write(f"INSERT INTO sessions({columns}) SELECT * FROM uncommitted"),
    )
    await backups.back_up(address, Path("backup"))
    await backups.restore(Path("backup"), "new.db", removals=None)
    async with await open_store("new.db") as restored:
        assert await ids(restored) == [early.id, late.id]


async def test_an_idempotency_key_can_pass_to_a_new_session_during_a_backup(
    old: Store, monkeypatch: pytest.MonkeyPatch
) -> None:
    sessions = [(await old.sessions.create(request(), idempotency_key="once"))[0]]
    await old.sessions.cancel(sessions[0].id)

    async def send_again() -> None:
        await old.sessions.delete(sessions[0].id)
        sessions.append((await old.sessions.create(request(), idempotency_key="once"))[0])

    drafted(monkeypatch, "INSERT INTO sessions (", send_again)
    await backups.back_up("old.db", Path("backup"))
    await backups.restore(Path("backup"), "new.db", removals=None)
    async with await open_store("new.db") as restored:
        assert await ids(restored) == [sessions[1].id]


@pytest.mark.parametrize("record", ["old.db", "removals"])
async def test_a_retirement_ends_only_the_sessions_that_it_ended(old: Store, record: str) -> None:
    finished, retired = await create(old), await create(old)
    await backups.back_up("old.db", Path("backup"))
    await old.ledger.append([append(finished, 0, [7], finish_reason="length")])
    await old.rosters.add(roster("b"))
    await old.rosters.retire(ROSTER.id)
    await backups.back_up("old.db", Path("removals"), removals_only=True)
    done = await backups.restore(Path("backup"), "new.db", removals=record)
    async with await open_store("new.db") as restored:
        ends = [(await restored.sessions.get(each.id)).finish_reason for each in (finished, retired)]
        assert ends == [None, "roster_retired"]
        assert done.reopened_rosters == [ROSTER.id]
        assert [each.retired_at for each in await restored.rosters.all()] == [
            each.retired_at for each in await old.rosters.all()
        ]


@pytest.mark.parametrize(
    ("file", "victim"),
    [("backup", b"\x07\x00\x08\x00"), ("backup", b"a prompt"), ("backup", b"seal"), ("removals", b"firm-00")],
)
async def test_one_wrong_bit_is_found_before_anything_is_restored(
    old: Store, file: str, victim: bytes
) -> None:
    await old.ledger.append([append(await create(old, prompt_text="a prompt"), 0, [7, 8])])
    await backups.back_up("old.db", Path("backup"))
    await backups.back_up("old.db", Path("removals"), removals_only=True)
    with contextlib.closing(sqlite3.connect(file)) as harmless:
        harmless.execute("VACUUM")
    good = await backups.restore(Path("backup"), "good.db", removals="removals")
    damaged = bytearray(content(file))
    damaged[damaged.index(victim)] ^= 1
    await asyncio.to_thread(Path(file).write_bytes, damaged)
    with pytest.raises(StoreError, match="damaged"):
        await backups.restore(Path("backup"), "new.db", removals="removals")
    assert not (good.unsealed or await asyncio.to_thread(Path("new.db").exists))


async def test_a_record_of_removals_holds_nothing_that_was_typed(store: Store, address: str) -> None:
    user = await store.accounts.add_user("ann", "firm-00")
    await store.accounts.add_key(user.id, origin="user", label="For Okonkwo")
    await hide(store, "Okonkwo v Quillon", "Marguerite Okonkwo")
    await store.sessions.cancel((await create(store, matter="Okonkwo", prompt_text="Okonkwo shall")).id)
    withdrawn, kept = [await store.precedents.publish(f"Okonkwo {n}", "Okonkwo must") for n in range(2)]
    await backups.back_up(address, Path("backup"))
    await store.precedents.withdraw(withdrawn.id)
    await store.precedents.publish("Okonkwo 2", "Okonkwo may")
    await hide(store, "Okonkwo v Quillon", "Okonkwo's son")
    await backups.back_up(address, Path("removals"), removals_only=True)
    assert b"okonkwo" not in content("removals").lower()
    command = "store restore backup --store new.db --removals removals"
    said = await asyncio.to_thread(
        subprocess.check_output, [sys.executable, "-m", "enbanc", *command.split()]
    )
    as_of = said.decode().splitlines()[0].partition(" as of ")[2].rstrip(".")
    assert f"hidden after {as_of} may be forgotten" in said.decode()
    assert "Publish again the 1 precedents" in said.decode()
    async with await open_store("new.db") as restored:
        assert await terms(restored) == {"Marguerite Okonkwo"}
        assert [key.label for key in await restored.accounts.keys()] == ["For Okonkwo"]
        assert [await restored.precedents.get(each) for each in await restored.precedents.ids()] == [kept]


async def test_a_restore_keeps_later_hides_but_no_names_of_a_matter_that_it_lacks(
    old: Store, address: str
) -> None:
    await hide(old, "Lease", "Quillon")
    await backups.back_up("old.db", Path("backup"))
    await hide(old, "Lease", "Heron")
    await hide(old, "Divorce", "Okonkwo")
    await backups.restore(Path("backup"), address, removals="old.db")
    async with await open_store(address) as restored:
        assert await terms(restored) == {"Quillon", "Heron", "Okonkwo"}
        assert await restored.database.read("SELECT matter FROM terms") == [(matter_key("Lease"),)]


@pytest.mark.parametrize("later", ["record", "early.db", "not upgraded"])
async def test_a_restore_keeps_the_terms_of_a_label_whose_matter_has_another_spelling(
    address: str, later: str
) -> None:
    """Before version 6, terms were stored under the label as it was typed."""

    async def hide_under(label: str, term: str) -> None:
        await early.database.write(
            """INSERT INTO sessions (id, user_id, roster, matter, created_at, request)
               VALUES ($1, 'ann', 'r', $1, 0, {no_bytes})""",
            label,
        )
        for each in term, "Elk":
            await early.database.write("INSERT INTO terms VALUES ('ann', $1, $2, $2, 'hide')", label, each)

    async with Store(connect("early.db")) as early:
        await migrate(early.database, MIGRATIONS[:5])
        for label, term in ("Lease", "Heron"), ("LEASE", "Quillon"), ("Sale", "Okonkwo"):
            await hide_under(label, term)
        if later == "not upgraded":
            await backups.back_up("early.db", Path("backup"))
            await hide_under("lease", "Zorbex")
            expected, later = ["Elk", "Heron", "Quillon", "Zorbex"], "early.db"
            others = {"Okonkwo"}
        else:
            await migrate(early.database)
            await backups.back_up("early.db", Path("backup"))
            for session in "Lease", "Sale":
                await early.sessions.delete(session)
            await backups.back_up("early.db", Path("record"), removals_only=True)
            expected, others = ["Elk", "Heron", "Quillon"], {"Okonkwo"}
    await backups.restore(Path("backup"), address, removals=later)
    async with await open_store(address) as restored:
        assert await chosen(restored, "Lease") == expected
        assert await terms(restored) == {*expected, *others}


async def test_a_store_vouches_only_for_the_time_in_which_it_was_in_use(old: Store) -> None:
    await backups.back_up("old.db", Path("before"))
    last = await create(old)
    assert (await backups.restore(Path("before"), "a.db", removals="old.db")).removals_at == last.created_at
    await backups.move("old.db", "new.db")
    moved_at = time.time()
    assert (await backups.restore(Path("before"), "b.db", removals="old.db")).removals_at < moved_at
    await backups.back_up("new.db", Path("since"))
    for stale in "old.db", "a.db":
        with pytest.raises(StoreError, match="no newer"):
            await backups.restore(Path("since"), "c.db", removals=stale)


async def test_a_backup_with_no_digest_restores_and_knows_a_stale_store(old: Store) -> None:
    """Releases before 0.3.0 wrote such backups."""
    with contextlib.closing(sqlite3.connect("old.db")) as store:
        store.execute("VACUUM INTO 'stale.db'")
    await old.sessions.delete((await create(old)).id)
    await backups.back_up("old.db", Path("backup"))
    with contextlib.closing(sqlite3.connect("backup")) as backup:
        backup.executescript(
            "DROP TABLE seal; PRAGMA user_version = 0; DELETE FROM documents WHERE name = 'backup counts'"
        )
    with pytest.raises(StoreError, match="no newer"):
        await backups.restore(Path("backup"), "new.db", removals="stale.db")
    assert (await backups.restore(Path("backup"), "new.db", removals="old.db")).unsealed == ["backup"]


async def test_of_two_restores_at_once_the_earlier_stops_and_opens_nothing(
    old: Store, address: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    await create(old)
    await backups.back_up("old.db", Path("backup"))

    async def interrupt() -> None:
        raise InterruptedError

    async def begin_again() -> None:
        after(monkeypatch, "clear", interrupt)
        with pytest.raises(InterruptedError):
            await backups.restore(Path("backup"), address, removals="old.db")

    after(monkeypatch, "copy_sessions", begin_again)
    with pytest.raises(StoreError, match=r"taken .* over"):
        await backups.restore(Path("backup"), address, removals="old.db")
    with pytest.raises(StoreError, match="has not finished"):
        await open_store(address)
    assert (await backups.restore(Path("backup"), address, removals="old.db")).sessions == 1


async def test_a_refusal_migrates_nothing(old: Store, address: str) -> None:
    await backups.back_up("old.db", Path("backup"))
    async with Store(connect(address)) as in_use:
        await migrate(in_use.database, MIGRATIONS[:2])
        await in_use.accounts.add_user("bob", "firm-01")
        with pytest.raises(StoreError, match="not empty"):
            await backups.restore(Path("backup"), address, removals=None)
        with pytest.raises(StoreError, match="not empty"):
            await backups.move("old.db", address)
        assert await version(in_use.database) == 2
    await backups.back_up(address, Path("early"))
    before = content("early")
    with pytest.raises(StoreError, match="it is a backup"):
        await open_store("early")
    assert content("early") == before
    assert await old.accounts.authenticate("key")


async def test_a_move_that_fails_leaves_the_old_store_in_use(
    old: Store, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def fail() -> None:
        with pytest.raises(Unavailable, match="has moved"):
            await old.accounts.authenticate("key")
        with pytest.raises(StoreError, match="is copying it"):
            await open_store("old.db")
        with pytest.raises(StoreError, match="another `enbanc store move`"):
            await backups.move("old.db", "other.db")
        await backups.back_up("old.db", Path("backup"))
        raise InterruptedError

    after(monkeypatch, "copy_sessions", fail)
    with pytest.raises(InterruptedError):
        await backups.move("old.db", "new.db")
    later = await create(old)
    await backups.move("old.db", "new.db")
    with pytest.raises(StoreError, match="moved before"):
        await backups.move("old.db", "other.db")
    await backups.restore(Path("old.db"), "other.db", removals="new.db")
    for name in "new.db", "other.db":
        async with await open_store(name) as store:
            assert await ids(store) == [later.id]


_STOP_ITSELF = """
import asyncio, os, sys
from enbanc.cli.main import build
from enbanc.store.backup import copying

real = copying.copy_all
async def copy_and_stop(*arguments):
    await real(*arguments)
    os.kill(os.getpid(), int(sys.argv[1]))
    await asyncio.Event().wait()
copying.copy_all = copy_and_stop
build("store")(["store", *sys.argv[2:]])
"""


async def stopped(how: signal.Signals, command: str) -> None:
    """Runs a command that gets this signal once it has copied everything."""
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-c", _STOP_ITSELF, str(int(how)), *command.split()
    )
    assert await process.wait() == (-how if how == signal.SIGKILL else 1)


async def test_the_old_store_opens_after_its_move_was_killed(old: Store) -> None:
    await stopped(signal.SIGKILL, "move old.db --store new.db")
    with pytest.raises(StoreError, match="has not finished"):
        await open_store("new.db")
    async with await open_store("old.db") as reopened:
        assert await ids(reopened) == [] and await create(reopened)


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs root")
async def test_a_move_by_root_leaves_nothing_that_the_stores_owner_cannot_open(old: Store) -> None:
    for file in Path().glob("old.db*"):  # noqa: ASYNC240
        os.chown(file, 65534, 65534)
    await stopped(signal.SIGKILL, "move old.db --store new.db")
    assert {file.stat().st_uid for file in Path().glob("old.db*")} == {65534}  # noqa: ASYNC240


async def test_one_store_opens_after_a_move_ends_between_its_last_two_writes(
    old: Store, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def fail(*arguments: object) -> None:
        raise InterruptedError

    monkeypatch.setattr(Filling, "open", fail)
    with pytest.raises(InterruptedError):
        await backups.move("old.db", "new.db")
    opened = []
    for name in "old.db", "new.db":
        with contextlib.suppress(StoreError):
            async with await open_store(name):
                opened.append(name)
    assert len(opened) == 1


async def test_a_whole_copy_opens_only_if_its_own_move_handed_over(
    old: Store, address: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def fail(*arguments: object) -> None:
        raise InterruptedError

    async def move_until(owner: object, step: str, target: str) -> None:
        with monkeypatch.context() as patch, pytest.raises(InterruptedError):
            patch.setattr(owner, step, fail)
            await backups.move("old.db", target)

    async def stays_closed(target: str) -> None:
        with pytest.raises(StoreError, match="has not finished"):
            await open_store(target)

    await move_until(fence, "hand_over", "abandoned.db")
    await stays_closed("abandoned.db")
    session = await create(old)
    await move_until(Filling, "open", address)
    await stays_closed("abandoned.db")
    await move_until(copying, "copy_all", address)
    await stays_closed(address)

    async def a_node_is_quicker(path: Path) -> None:
        await real(path)
        await (await open_store(address)).close()

    real = fence.hand_over
    monkeypatch.setattr(fence, "hand_over", a_node_is_quicker)
    await backups.move("old.db", address)
    async with await open_store(address) as new:
        later = await create(new)
        assert await ids(new) == [later.id, session.id]


async def test_no_page_of_history_is_wrong_around_deleted_sessions_in_an_early_backup(
    old: Store, address: str
) -> None:
    """Releases before 0.3.0 numbered a backup's sessions anew, but not its tombstones."""
    made = [(await old.sessions.cancel((await create(old)).id)).id for _ in range(5)]
    first, second, deleted, deleted_since, last = made
    for session in first, deleted:
        await old.sessions.delete(session)
    await backups.back_up("old.db", Path("backup"))
    with contextlib.closing(sqlite3.connect("backup", factory=Connection)) as backup:
        backup.executescript(
            f"""DROP TABLE seal; PRAGMA user_version = 0; DELETE FROM documents WHERE name = 'backup counts';
                UPDATE sessions SET number = 1 WHERE id = '{second}';
                UPDATE sessions SET number = 2 WHERE id = '{deleted_since}';
                UPDATE sessions SET number = 3 WHERE id = '{last}'"""
        )
    await old.sessions.delete(deleted_since)
    await backups.restore(Path("backup"), address, removals="old.db")
    async with await open_store(address) as restored:
        assert await ids(restored, before=deleted_since) == [second]
        assert await restored.sessions.has_place("ann", deleted_since)
        assert not await restored.sessions.has_place("ann", deleted)
    await backups.restore(Path("backup"), "revived.db", removals=None)
    async with await open_store("revived.db") as revived:
        assert await ids(revived, before=deleted_since) == [second]
        assert not await revived.sessions.has_place("ann", deleted)


async def test_a_backup_that_is_stopped_leaves_no_copy(old: Store, tmp_path: Path) -> None:
    def drafts() -> list[Path]:
        return list(tmp_path.glob(".*/backup"))

    await stopped(signal.SIGTERM, "backup monday --store old.db")
    assert not drafts()
    await stopped(signal.SIGKILL, "backup monday --store old.db")
    assert drafts()
    await backups.back_up("old.db", Path("tuesday"))
    assert not drafts()


async def test_history_keeps_its_order_around_deleted_sessions(old: Store, address: str) -> None:
    sessions = [(await create(old)).id for _ in range(8)]
    for deleted in *sessions[:3], sessions[5], sessions[7]:
        await old.sessions.delete(deleted)
    await backups.move("old.db", address)
    async with await open_store(address) as new:
        await create(new)
        assert await ids(new, before=sessions[5]) == [sessions[4], sessions[3]]
        assert await ids(new, before=sessions[7]) == [sessions[6], sessions[4], sessions[3]]


async def test_no_page_of_history_is_wrong_around_a_deletion_in_a_store_that_gave_numbers_again(
    old: Store, address: str
) -> None:
    first, second = [(await create(old)).id for _ in range(2)]
    await old.sessions.delete(second)
    await backups.back_up("old.db", Path("monday"))
    later = [(await create(old)).id for _ in range(3)]
    await backups.back_up("old.db", Path("tuesday"))
    await backups.restore(Path("monday"), "between.db", removals="old.db")
    async with await open_store("between.db") as between:
        await between.sessions.delete(newest := (await create(between)).id)
    await backups.back_up("between.db", Path("record"), removals_only=True)
    await backups.restore(Path("tuesday"), address, removals="record")
    async with await open_store(address) as new:
        assert await ids(new) == [*reversed(later), first]
        assert await ids(new, before=second) == [first]
        assert not await new.sessions.has_place("ann", newest)


async def test_a_restored_store_replaces_no_backup_with_more_of_a_cancelled_text(
    old: Store, address: str
) -> None:
    session = await create(old)
    await backups.back_up("old.db", Path("monday"))
    await old.ledger.append([append(session, 0, [7, 8])])
    await old.sessions.cancel(session.id)
    await backups.back_up("old.db", Path("tuesday"))
    await backups.restore(Path("monday"), address, removals="tuesday")
    with pytest.raises(StoreError, match="lost the end of a cancelled"):
        await backups.back_up(address, Path("tuesday"))
    await backups.back_up(address, Path("monday"))


async def test_writers_take_turns_whatever_name_they_reach_the_file_by(old: Store, tmp_path: Path) -> None:
    await asyncio.to_thread(Path("alias.db").symlink_to, "old.db")
    alias = SqliteDatabase(Path("alias.db"))
    await alias.write("UPDATE uptime SET minutes = 1")
    await alias.close()
    assert await asyncio.to_thread(lambda: [lock.name for lock in tmp_path.glob("*-lock")]) == ["old.db-lock"]


_STOPPED_ON_A_BAD_DISK = """
set -e; mkdir disk; mount -t tmpfs -o size=4m none disk; cp old.db disk
if [ $1 = full ]; then cat /dev/zero > disk/filler || true; else mount -o remount,ro disk; fi
if [ "$2" ]; then exec "$0" -m enbanc store restore disk/old.db --store new.db --revive-deleted; fi
"$0" -m enbanc store backup backup --store disk/old.db
"$0" -m enbanc store restore backup --store new.db --removals disk/old.db
"""


@pytest.mark.parametrize("fault", ["full", "read-only"])
@pytest.mark.parametrize("moved", [False, True])
def test_a_stopped_store_is_backed_up_from_a_disk_that_takes_no_write(fault: str, moved: bool) -> None:
    """A store that has moved is a backup as it is."""

    async def furnish() -> None:
        async with await open_store("old.db") as store:
            await store.rosters.add(ROSTER)
            await create(store)
        if moved:
            await backups.move("old.db", "elsewhere.db")

    own_mounts = ["unshare", "--map-root-user", "--mount"]
    if not shutil.which("unshare") or subprocess.run([*own_mounts, "true"]).returncode:
        pytest.skip("it needs a mount namespace")
    asyncio.run(furnish())
    said = subprocess.check_output(
        [*own_mounts, "sh", "-c", _STOPPED_ON_A_BAD_DISK, sys.executable, fault, "moved" * moved]
    )
    assert b"Restored 1 sessions" in said


@pytest.mark.heavy
async def test_a_backup_begins_again_when_it_loses_its_moment(monkeypatch: pytest.MonkeyPatch) -> None:
    async def crash() -> None:
        await asyncio.to_thread(server.crash)
        await asyncio.to_thread(server.start)
        sessions.append(await create(store))

    with Server() as server:
        async with await open_store(server.address()) as store:
            await store.rosters.add(ROSTER)
            sessions = [await create(store)]
            drafted(monkeypatch, "INSERT INTO sessions (", crash)
            await backups.back_up(server.address(), Path("backup"))
    assert (await backups.restore(Path("backup"), "new.db", removals=None)).sessions == len(sessions) == 2


@pytest.mark.parametrize("command", ["restore", "move"])
async def test_no_write_of_a_restore_or_move_is_too_large_for_a_thin_link(
    old: Store, address: str, monkeypatch: pytest.MonkeyPatch, command: str
) -> None:
    """A write has 15 s, in which 1 Mbit/s carries under 2 MB."""
    sessions = [
        await create(old, prompt=random.Random(n).choices(range(30_000), k=40_000)) for n in range(20)
    ]
    for n, session in enumerate(sessions):
        await old.ledger.append([append(session, 0, [n] * 200, finish_reason="length")])
        await old.precedents.publish(f"Lease {n}", "The tenant shall pay. " * 4500)
    await backups.back_up("old.db", Path("backup"))
    real, sizes = Filling.transact, []

    async def weighed(target: Filling, *statements: Statement, **options: Any) -> object:
        values = [value for each in statements if each.batch for row in each.batch.rows for value in row]
        sizes.append(sum(len(value) for value in values if isinstance(value, str | bytes)))
        return await real(target, *statements, **options)

    monkeypatch.setattr(Filling, "transact", weighed)
    if command == "move":
        await backups.move("old.db", address)
    else:
        await backups.restore(Path("backup"), address, removals=None)
    assert max(sizes) < 1_000_000
    async with await open_store(address) as new:
        assert [await tokens(new, session) for session in sessions] == [[n] * 200 for n in range(20)]
        assert len(await new.database.read("SELECT id FROM precedents")) == 20


async def test_a_restore_owns_up_to_the_terms_that_it_may_lose(old: Store) -> None:
    await backups.back_up("old.db", Path("backup"))
    with contextlib.closing(sqlite3.connect("backup", isolation_level=None, factory=Connection)) as backup:
        backup.execute("UPDATE documents SET content = ? WHERE name = 'backup taken at'", [b"86400"])
        backup.executescript("DROP TABLE seal; PRAGMA user_version = 0")
    await hide(old, "Merger", "bluebell")
    command = "-m enbanc store restore backup --store new.db --removals old.db"
    process = await asyncio.create_subprocess_exec(sys.executable, *command.split(), stdout=subprocess.PIPE)
    said = (await process.communicate())[0].decode()
    assert "hidden after 1970-01-0" in said and "may be forgotten" in said


async def test_a_move_fills_the_file_that_nodes_open(
    old: Store, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    await backups.move("old.db", address := "sqlite://~/new.db")
    async with await open_store(load(GatewayConfig, None, {"store": address}).store) as new:
        assert await new.accounts.authenticate("key")
    assert (tmp_path / "home/new.db").stat().st_size


@pytest.mark.parametrize("meant", ["host=db password=secret", "db-1:8500,db-2:8500", "postgresql:/db/enbanc"])
async def test_a_mistyped_database_is_not_taken_for_a_new_file(old: Store, meant: str) -> None:
    with pytest.raises(StoreError, match="neither a file that exists nor a URL") as refusal:
        await backups.move("old.db", meant)
    assert meant not in str(refusal.value) and await create(old)
    with pytest.raises(ConfigError, match="neither a file that exists nor a URL"):
        load(GatewayConfig, None, {"store": meant})
    await backups.move("old.db", f"sqlite://{meant}")
    async with await open_store(load(GatewayConfig, None, {"store": meant}).store) as made_earlier:
        assert await made_earlier.accounts.authenticate("key")


async def test_a_restore_keeps_the_choices_that_a_damaged_store_has_lost(old: Store, address: str) -> None:
    await hide(old, "Lease", "Heron")
    await backups.back_up("old.db", Path("backup"))
    for table in "scopes", "terms":
        await old.database.write(f"DELETE FROM {table}")
    await backups.restore(Path("backup"), address, removals="old.db")
    async with await open_store(address) as restored:
        assert await chosen(restored, "Lease") == ["Heron"]
