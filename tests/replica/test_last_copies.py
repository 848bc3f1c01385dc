"""No node gives up what it may hold alone, and the status says so."""

import asyncio
import os
import shutil
import signal
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest

from enbanc.replica.archive.archiver import Archiver, Place
from enbanc.replica.archive.catalog import Backup, Catalog
from enbanc.replica.election.member import Member
from enbanc.replica.election.members import Members
from enbanc.replica.election.rules import EMPTY, Position, Term
from enbanc.replica.election.timelines import SEGMENT, History, file_name
from enbanc.replica.health.status import Status
from enbanc.replica.integrity import catalogue, pages, rewriting
from enbanc.replica.integrity.inspector import Inspector
from enbanc.replica.postgres.disk import Disk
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
    monkeypatch.setattr(catalogue, "mend", AsyncMock())
    monkeypatch.setattr(rewriting, "rewrite", rewrite := AsyncMock())
    monkeypatch.setattr("enbanc.replica.integrity.inspector._RETRY_S", 0)
    inspecting = asyncio.create_task(Inspector(MagicMock(), MagicMock(), member).run(MagicMock()))
    await until(lambda: member.plead.called or rewrite.called)
    assert not rewrite.called
    member.hears_damaged_copy = False
    await until(lambda: rewrite.called)
    inspecting.cancel()
    await asyncio.wait([inspecting])


def member_among(nodes: str, heard: dict[int, Status]) -> tuple[Member, MagicMock]:
    """The first of them, as a standby of the second on timeline 3, and its disk."""
    disk = MagicMock(confirmed=EMPTY, confirmed_in="", surplus=False)
    disk.timelines.history.return_value = History(3, {2: 100})
    peers = MagicMock(members=Members.of(nodes), nodes=dict(enumerate(nodes[1:], 1)), current=heard.copy)
    member = Member(MagicMock(failover_after_s=1.5), 0, disk, MagicMock(), peers)
    member.term, member._proven = Term("reign", False, 1, 3), True
    member.reading = MagicMock(primary=False, timeline=3, position=Position(3, 500))
    heard[1] = Status(name="", role="primary", leads="reign", position=Position(3, 900))
    return member, disk


@pytest.mark.parametrize(
    ("nodes", "others", "known"),
    [
        ("abc", [], 500),
        ("abcde", [], 0),
        ("abcde", [300, 200], 300),
        ("abcde", [700], 500),
        ("abcde", [90], 0),
    ],
)
def test_a_node_knows_how_much_of_its_log_a_quorum_had(nodes: str, others: list[int], known: int) -> None:
    heard = {n: Status(name="", role="standby", position=Position(3, lsn)) for n, lsn in enumerate(others, 2)}
    member, disk = member_among(nodes, heard)
    member._note_confirmed()
    assert disk.confirmed == (Position(3, known) if known else EMPTY)


@pytest.mark.parametrize(
    ("theirs", "lacks"),
    [
        (History(3, {2: 100}), False),
        (History(4, {2: 100, 3: 500}), False),
        (History(4, {2: 100, 3: 499}), True),
        (History(4, {2: 100}), True),
        (History(4, {2: 90, 3: 900}), True),
        (History.parse(4, "2\t0/64\twhy\n# cold\n\n3\t0/900\twhy\n"), False),
        (History.parse(4, "# cold\n\n2\t0/64\twhy\n\n3\t0/900\twhy\n"), True),
    ],
)
def test_a_history_that_lacks_confirmed_log_is_known(theirs: History, lacks: bool) -> None:
    member, disk = member_among("abc", {})
    member._note_confirmed()
    assert Disk.has_commits_beyond(disk, theirs) == lacks


def test_a_disk_confirms_nothing_on_another_timeline_of_the_same_number() -> None:
    member, _ = member_among("abc", {})
    member._note_confirmed()
    assert (member.has_rival_timeline, member._condition().position) == (False, (3, 500))
    member.term = Term("of old disks", False, 1, 3)
    assert (member.has_rival_timeline, member._condition().position) == (True, EMPTY)


def test_a_disk_does_not_follow_what_descends_from_another_timeline_of_the_same_number() -> None:
    member, _ = member_among("abc", heard := {})
    member._note_confirmed()
    member.term = Term("later", False, 1, 4)
    for marked, rival in (3, False), (2, True):
        heard[1] = Status(name="", role="primary", marks={marked: "cold"})
        assert member.has_rival_timeline == rival


async def test_what_was_confirmed_is_recalled_by_a_copy_of_the_disk_and_by_no_other_database(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The copy has new times, as after `cp -r`."""
    monkeypatch.setattr("enbanc.replica.postgres.disk.Programs", lambda *_: MagicMock(run=AsyncMock()))
    monkeypatch.setattr("enbanc.replica.postgres.disk.postgres_for", MagicMock())
    disk = Disk(tmp_path / "disk", tmp_path)
    async with disk._replacing() as database:
        database.mkdir()
        (database / "PG_VERSION").touch()
    disk.confirmed, disk.confirmed_in = Position(3, 500), "reign"
    disk.pulse.write_bytes(disk.note())
    copy = shutil.copytree(tmp_path / "disk", tmp_path / "copy", copy_function=shutil.copy)
    os.utime(copy / "lock", (1, 1))
    assert Disk(copy, tmp_path).confirmed == (3, 500)
    async with disk._replacing() as database:
        shutil.copytree(disk.data, database)
    assert Disk(tmp_path / "disk", tmp_path).confirmed == EMPTY


def test_a_damaged_copy_counts_while_its_node_restarts() -> None:
    member, _ = member_among("abc", heard := {2: Status(name="", role="voting", reprieved=True, edition="x")})
    member._note_damaged_copies()
    del heard[2]
    seen = [member.hears_damaged_copy]
    for role, edition in ("waiting", ""), ("catching up", "x"), ("catching up", ""):
        heard[2] = Status(name="", role=role, edition=edition)
        member._note_damaged_copies()
        seen.append(member.hears_damaged_copy)
    assert seen == [True, True, True, False]


@pytest.mark.parametrize(
    ("rotten", "whole"), [("", True), ("backup", False), (file_name(1, 2 * SEGMENT), False)]
)
async def test_an_archive_is_read_back_before_a_rewrite_relies_on_it(
    tmp_path: Path, rotten: str, whole: bool
) -> None:
    backup = Backup("backup", 1, SEGMENT, SEGMENT + 1, 1.0, 0, 0)
    held = Catalog([backup], {file_name(1, number * SEGMENT): "" for number in (1, 2)}, {})
    archiver = Archiver(MagicMock(archive_days=3), MagicMock(data=tmp_path / "postgres"), *[MagicMock()] * 2)
    archiver._usable, archiver._in_service = [backup], lambda: Place(History(1, {}), 3 * SEGMENT + 1)
    archiver.repository._listing = AsyncMock(return_value=held)
    archiver.repository.verify = AsyncMock(side_effect=lambda: archiver.repository.spoiled.add(rotten))
    assert await archiver.restores_all() == whole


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
        async with superuser(trio, primary) as admin, asyncio.timeout(120):
            sender = "SELECT pid FROM pg_stat_replication WHERE application_name = $1"
            while not (pid := await admin.fetchval(sender, (await status(trio, behind)).name)):  # noqa: ASYNC110
                await asyncio.sleep(0.05)
            os.kill(pid, signal.SIGSTOP)
        await load.advance()
        last = (await status(trio, ahead)).vote
        trio.kill(primary)
        spoil(trio, ahead, block)  # A slow disk makes a standby reconnect, and so fetch the block anew.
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
            await trio.stop_intake(standby)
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
        await until(lambda: files[0].read_bytes().startswith(good), 0.2)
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
    """First a standby's, and then the primary's."""
    primary, witness, absent = await trio.healthy()
    trio.kill(absent)
    async with await open_store(trio.address) as store:
        await store.registry.put("note", b"only on two disks")
    await replayed(trio, primary)
    await replayed(trio, primary, witness)
    trio.kill()
    for index in witness, primary:
        shutil.rmtree(trio.folder(index) / "postgres.damaged", ignore_errors=True)
        trio.folder(index).rename(trio.root / f"old {index}")
    trio.start()
    await trio.healthy()
    for index in witness, primary:
        trio.kill(index)
        trio.swap_disk(index, "old")
        trio.start(index)
        await trio.healthy()
        kept = trio.folder(index) / "postgres.damaged"
        assert any(b"only on two disks" in file.read_bytes() for file in kept.glob("pg_wal/0*"))
        await reported(trio, "may have been confirmed")
        shutil.rmtree(kept)
        await reported(trio, "may have been confirmed", present=False)
