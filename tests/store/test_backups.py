"""Backup, restore and the move, into and out of every database."""

import asyncio
from pathlib import Path

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from enbanc.cli.main import build
from enbanc.store import Store, StoreError, open_store
from enbanc.store.backup import backups, copying
from tests.store.samples import ROSTER, accepts, append, claim, create, request, roster, tokens


async def furnish(store: Store) -> tuple[list[str], str]:
    """More sessions than are copied at once, in every state, and one user's key."""
    await store.rosters.add(ROSTER)
    await store.rosters.add_tokenizer("pieces", b"\0pieces")
    await store.uptime.advance(500)
    sessions = await asyncio.gather(*(create(store, prompt_text=f"clause {n}") for n in range(230)))
    for start in range(0, 300, 60):
        await store.ledger.append(
            [
                append(each, start, [n + start] * 60, servers=bytes([n % 2, 0, 1] * 60), dropped=0.5)
                for n, each in enumerate(sessions[1:])
            ]
        )
    await asyncio.gather(*(store.sessions.cancel(each.id) for each in sessions[100:]))
    once, _ = await store.sessions.create(request(), idempotency_key="once")
    await store.accounts.add_user("admin", "", admin=True)
    key = await store.accounts.add_key((await store.accounts.add_user("ann", "firm-00")).id)
    return [each.id for each in (*sessions, once)], key


async def contents(store: Store) -> list[object]:
    sessions = await store.sessions.history("ann", limit=1000)
    transcripts = {
        each.session.id: each.tokens for each in await store.sessions.read_many([s.id for s in sessions])
    }
    return [
        [replace(session, owner=None, epoch=0) for session in sessions],
        transcripts,
        [await store.sessions.provenance(session.id) for session in sessions[::10]],
        [each.session for each in await store.search.unread(None, 1000)],
        (await store.sessions.by_idempotency_key("ann", "once")).id,
        await store.uptime.minutes(),
        await store.sessions.delete_older(500),
        await store.accounts.keys(),
        await store.accounts.users(),
        await store.rosters.all(),
        await store.rosters.tokenizer("pieces"),
    ]


async def test_a_restore_gives_back_everything(store: Store, address: str, tmp_path: Path) -> None:
    await furnish(store)
    await backups.back_up(address, tmp_path / "backup")
    done = await backups.restore(tmp_path / "backup", f"{tmp_path}/new.db", removals=address)
    assert (done.sessions, done.live_keys) == (231, 1)
    async with await open_store(tmp_path / "new.db") as restored:
        assert await contents(restored) == await contents(store)


async def test_a_move_carries_everything_over_and_closes_the_old_store(address: str, tmp_path: Path) -> None:
    async with await open_store(tmp_path / "old.db") as old:
        ids, key = await furnish(old)
        before, running = await contents(old), await old.sessions.get(ids[1])
        await backups.move(f"{tmp_path}/old.db", address)
        with pytest.raises(StoreError, match="has moved"):
            await old.ledger.append([append(running, 300, [7])])
    with pytest.raises(StoreError, match="was moved"):
        await open_store(tmp_path / "old.db")
    async with await open_store(address) as new:
        assert await contents(new) == before
        assert (await new.accounts.authenticate(key)).name == "ann"
        assert not await accepts(new, append(running, 300, [7]))
        claimed = await claim(new, "next", await new.ledger.leases())
        assert len(claimed) == 101
        assert await accepts(new, append(running, 300, [7], epoch=2, finish_reason="stop"))
        assert (await tokens(new, running, 299)) == [240, 7]
        assert (await create(new)).id == (await new.sessions.history("ann", limit=1))[0].id


async def test_a_restore_repeats_later_removals(store: Store, address: str, tmp_path: Path) -> None:
    ids, key = await furnish(store)
    await backups.back_up(address, tmp_path / "backup")
    await store.sessions.delete(ids[5])
    await store.accounts.revoke((await store.accounts.authenticate(key)).id)
    await store.rosters.add(roster("b"))
    await store.rosters.retire(ROSTER.id)
    await backups.back_up(address, tmp_path / "removals", removals_only=True)
    await backups.restore(tmp_path / "backup", f"{tmp_path}/new.db", removals=f"{tmp_path}/removals")
    async with await open_store(tmp_path / "new.db") as restored:
        assert await restored.sessions.get(ids[5]) is None
        assert await restored.sessions.deleted_at(ids[5]) == await store.sessions.deleted_at(ids[5])
        assert await restored.accounts.authenticate(key) is None
        assert await contents(restored) == await contents(store)


@pytest.mark.parametrize("record", ["store", "full backup", "removals"])
async def test_a_session_that_was_cut_short_after_the_backup_stays_ended(
    store: Store, address: str, tmp_path: Path, record: str
) -> None:
    cancelled, failed, finished, running = sessions = [
        await create(store, prompt_text="secret") for _ in range(4)
    ]
    await store.ledger.append([append(each, 0, [7, 8]) for each in sessions])
    await backups.back_up(address, tmp_path / "backup")
    await store.sessions.cancel(cancelled.id)
    await store.ledger.append(
        [
            append(failed, 2, [], finish_reason="failed", failure="why"),
            append(finished, 2, [9], finish_reason="stop"),
        ]
    )
    await backups.back_up(address, later := tmp_path / "later", removals_only=record == "removals")
    assert (b"secret" in later.read_bytes()) == (record != "removals")
    await backups.restore(
        tmp_path / "backup", f"{tmp_path}/new.db", removals=address if record == "store" else str(later)
    )
    async with await open_store(tmp_path / "new.db") as restored:
        assert [lease.session for lease in await restored.ledger.leases()] == [finished.id, running.id]
        ends = [await restored.sessions.get(each.id) for each in (cancelled, failed)]
        assert [(each.finish_reason, each.failure) for each in ends] == [
            ("cancelled", None),
            ("failed", "why"),
        ]
        assert await tokens(restored, cancelled) == [7, 8]


async def test_a_backup_taken_under_load_holds_whole_prefixes(
    store: Store, address: str, tmp_path: Path
) -> None:
    sessions, count = await asyncio.gather(*(create(store) for _ in range(250))), 0
    backing_up = asyncio.create_task(backups.back_up(address, tmp_path / "backup"))
    while not backing_up.done():
        await store.ledger.append([append(each, count, list(range(count, count + 70))) for each in sessions])
        count += 70
    await backing_up
    await backups.restore(tmp_path / "backup", f"{tmp_path}/new.db", removals=address)
    async with await open_store(tmp_path / "new.db") as restored:
        transcripts = await restored.sessions.read_many([each.id for each in sessions])
    assert len(transcripts) == 250
    assert all(each.tokens == list(range(each.session.count)) for each in transcripts)


@pytest.fixture
async def backup(tmp_path: Path) -> Path:
    async with await open_store(tmp_path / "old.db") as old:
        await old.rosters.add(ROSTER)
        await create(old)
        await old.accounts.add_key((await old.accounts.add_user("ann", "firm-00")).id, "key")
    await backups.back_up(f"{tmp_path}/old.db", tmp_path / "backup")
    return tmp_path / "backup"


def test_a_restore_with_no_record_of_removals_must_be_asked_for_and_revokes_every_key(backup: Path) -> None:
    command = ["restore", str(backup), "--store", f"{backup.parent}/new.db"]
    refused = CliRunner().invoke(build("store"), ["store", *command])
    assert (refused.exit_code, "--removals" in refused.output) == (1, True)
    assert not (backup.parent / "new.db").exists()
    done = CliRunner().invoke(build("store"), ["store", *command, "--revive-deleted"])
    assert "Restored 1 sessions" in done.output
    assert "0 keys are valid" in done.output


async def test_a_restore_refuses_the_wrong_inputs(backup: Path, tmp_path: Path) -> None:
    old, new = f"{tmp_path}/old.db", f"{tmp_path}/new.db"
    await (await open_store(tmp_path / "other.db")).close()
    for file, target, removals, complaint in [
        (backup, old, old, "not empty"),
        (backup, new, f"{tmp_path}/other.db", "another installation"),
        (backup, new, str(backup), "no newer"),
        (backup, new, f"{tmp_path}/typo.db", "no such file"),
        (Path(old), new, old, "not a full backup"),
    ]:
        with pytest.raises(StoreError, match=complaint):
            await backups.restore(file, target, removals=removals)
    async with await open_store(old) as untouched:
        assert await untouched.accounts.authenticate("key")


async def test_a_backup_is_never_served_and_replaces_only_its_like(backup: Path, tmp_path: Path) -> None:
    old = tmp_path / "old.db"
    await backups.back_up(str(old), backup)
    for file, removals_only in (old, False), (backup, True):
        with pytest.raises(StoreError, match="nothing was changed"):
            await backups.back_up(str(old), file, removals_only=removals_only)
    with pytest.raises(StoreError, match="it is a backup"):
        await open_store(backup)


async def test_an_interrupted_restore_is_not_served_and_can_be_run_again(
    backup: Path, address: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    old = f"{backup.parent}/old.db"
    with monkeypatch.context() as patch, pytest.raises(TypeError):
        patch.setattr(copying, "repeat_removals", None)
        await backups.restore(backup, address, removals=old)
    with pytest.raises(StoreError, match="has not finished"):
        await open_store(address)
    assert (await backups.restore(backup, address, removals=old)).sessions == 1
