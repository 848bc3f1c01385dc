"""No node gives up what it may hold alone, and the status says so."""

import asyncio
import os
import shutil
import signal
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest

from enbanc.replica.election.timelines import SEGMENT
from enbanc.replica.integrity import pages, rewriting
from enbanc.replica.integrity.inspector import Inspector
from enbanc.store import open_store
from tests.replica.load import loaded
from tests.replica.test_broken_logs import BLOCK, commit_past_a_block, log_file, next_vote, spoil, status
from tests.replica.test_obstacles import reported
from tests.replica.test_rejoining import superuser
from tests.replica.test_unverified import sealed
from tests.replica.trio import Trio, until


async def replayed(trio: Trio, primary: int, *others: int) -> None:
    """Waits until these have all of the primary's log, and each has flushed its pulse twice since."""
    goal = (await status(trio, primary)).position
    await trio.shows(lambda statuses: all(statuses[n] and statuses[n].position >= goal for n in others))
    for pulse in [trio.folder(index) / "run/pulse" for index in (primary, *others)] * 2:
        await until(lambda pulse=pulse, last=pulse.stat().st_mtime_ns: pulse.stat().st_mtime_ns != last)  # noqa: B008


async def test_a_table_is_not_rewritten_over_the_only_copy_of_its_rows(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """No archive has them. The operator then takes the other damaged disk away."""
    member = MagicMock(reading=SimpleNamespace(recovering=False), reign="term", reprieved=True, damaged=False)
    member.hears_checked_primary, member.verification.attempt = False, AsyncMock(return_value="")
    monkeypatch.setattr(pages, "damage", AsyncMock(return_value=pages.LostPage("a blank page", "keys")))
    monkeypatch.setattr(rewriting, "rewrite", rewrite := AsyncMock())
    monkeypatch.setattr("enbanc.replica.integrity.inspector._RETRY_S", 0)
    inspecting = asyncio.create_task(Inspector(MagicMock(), MagicMock(), member).run(MagicMock()))
    await until(lambda: member.plead.called or rewrite.called)
    assert not rewrite.called
    member.hears_damaged_copy = False
    await until(lambda: rewrite.called)
    inspecting.cancel()
    await asyncio.wait([inspecting])


@pytest.mark.heavy
async def test_a_standby_with_a_bad_block_that_it_has_replayed_does_not_win(trio: Trio) -> None:
    """The other would fetch that block from it, and then both would be damaged."""
    await trio.archived()
    await sealed(trio)
    async with loaded(trio.address) as load:
        primary, ahead, behind = await trio.healthy()
        block = await commit_past_a_block(trio, load, primary)
        await replayed(trio, primary, ahead, behind)
        spoil(trio, ahead, block)
        async with superuser(trio, primary) as admin:
            sender = "SELECT pid FROM pg_stat_replication WHERE application_name = $1"
            os.kill(await admin.fetchval(sender, (await status(trio, behind)).name), signal.SIGSTOP)
        await load.advance()
        last = (await status(trio, ahead)).vote
        trio.kill(primary)
        assert (await next_vote(trio, ahead, last)).damaged
        trio.start(primary)
        await trio.healthy()


@pytest.mark.heavy
async def test_a_standby_that_reconnects_copies_no_bad_block(tmp_path: Path) -> None:
    with Trio(tmp_path, check_pages=False) as trio:
        await trio.archived()
        async with loaded(trio.address) as load:
            primary, standby, restarted = await trio.healthy()
            async with superuser(trio, primary) as admin:
                await admin.execute("SELECT pg_switch_wal()")
            block = await commit_past_a_block(trio, load, primary)
            await replayed(trio, primary, standby, restarted)
            good = log_file(trio, primary, block).read_bytes()[: block.lsn % SEGMENT + BLOCK]
            spoil(trio, primary, block)
            trio.drop_intake(standby)
            trio.kill(restarted)
            trio.start(restarted)
            await trio.healthy()
        await replayed(trio, primary, standby, restarted)
        files = [log_file(trio, index, block) for index in (standby, restarted)]
        await until(lambda: all(file.read_bytes().startswith(good) for file in files), 0.2)
        trio.kill(standby)  # as if it had crashed just after fetching the block
        files[0].write_bytes(good[:-BLOCK] + bytes(BLOCK) + files[0].read_bytes()[len(good) :])
        trio.start(standby)
        await trio.healthy()
        assert "copying the database" not in trio.log(standby).partition("caught up")[2]


@pytest.mark.heavy
async def test_two_logs_that_were_cut_short_do_not_pass_for_old_ones(trio: Trio) -> None:
    await trio.healthy()
    async with loaded(trio.address) as load:
        primary, witness, absent = await trio.healthy()
        trio.kill(absent)
        block = await commit_past_a_block(trio, load, primary)
        await replayed(trio, primary, witness)
        trio.kill()
        whole = log_file(trio, primary, block).read_bytes()
        for index in primary, witness:
            spoil(trio, index, block)
        trio.start()
        await trio.shows(
            lambda statuses: any(s and (s.disk == "damaged" or s.role == "primary") for s in statuses)
        )
        assert "primary" not in await trio.roles()
        await reported(trio, "the last commits may be only here")
        trio.kill(primary)
        log_file(trio, primary, block).write_bytes(whole)
        trio.start(primary)
        await trio.healthy()


@pytest.mark.heavy
async def test_a_disk_that_returns_with_commits_that_were_given_up_is_kept(trio: Trio) -> None:
    primary, witness, absent = await trio.healthy()
    trio.kill(absent)
    async with await open_store(trio.address) as store:
        await store.registry.put("note", b"only on two disks")
    await replayed(trio, primary)
    await replayed(trio, primary, witness)
    trio.kill()
    shutil.rmtree(kept := trio.folder(witness) / "postgres.damaged", ignore_errors=True)
    trio.folder(witness).rename(trio.root / f"old {witness}")
    trio.swap_disk(primary, "empty")
    trio.start()
    await trio.healthy()
    trio.kill(witness)
    trio.swap_disk(witness, "old")
    trio.start(witness)
    await trio.healthy()
    assert any(b"only on two disks" in file.read_bytes() for file in kept.glob("pg_wal/0*"))
    await reported(trio, "may have been confirmed")
    shutil.rmtree(kept)
    await reported(trio, "may have been confirmed", present=False)
