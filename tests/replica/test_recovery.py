"""A node whose database has crashed. Stand-ins play the rest of the node."""

import asyncio
import os
import signal
from pathlib import Path
from unittest.mock import AsyncMock, MagicMock, PropertyMock

import pytest
from structlog.testing import capture_logs

from enbanc.replica import stopping
from enbanc.replica.election import member as member_module
from enbanc.replica.election.etcd import EtcdError
from enbanc.replica.election.member import Member
from enbanc.replica.election.members import Members
from enbanc.replica.election.rules import Position, Term, Vote
from enbanc.replica.election.timelines import file_name, format_lsn
from enbanc.replica.postgres import keeper
from enbanc.replica.postgres.disk import Disk
from enbanc.replica.postgres.probe import End
from tests.replica.test_records import END, START, log_with


@pytest.mark.parametrize(("peers", "ending"), [(2, "mute"), (1, "restart")])
async def test_a_database_that_is_slow_to_open_is_not_stopped_while_a_node_is_away(
    monkeypatch: pytest.MonkeyPatch, peers: int, ending: str
) -> None:
    """Its vote as a node that has caught up is then the only way to a primary."""
    monkeypatch.setattr(keeper, "_MUTE_S", -1)
    config, disk = MagicMock(failover_after_s=1.5, node="db:1"), MagicMock(surplus=False)
    disk.wish.is_symlink.return_value = False
    type(disk).exists = PropertyMock(side_effect=[True, True, False])
    heard = MagicMock(nodes={}, current=lambda: dict.fromkeys(range(peers), MagicMock()))
    heard.members = Members.of(["a", "b", "c"])
    member = Member(config, 2, disk, MagicMock(), heard)
    member.term = Term("recess", in_recess=True)
    monkeypatch.setattr(member, "duty", lambda: "standby")
    patroni = MagicMock(poll=lambda: None)
    assert await keeper.Keeper(config, "", disk, member, MagicMock())._watch(patroni) == ending


async def test_a_new_primary_covers_a_torn_record_that_its_vote_left_out() -> None:
    member, probe = Member(MagicMock(failover_after_s=1.5), 0, *[MagicMock(nodes={})] * 3), AsyncMock()
    member._vote = Vote("recess", Position(6, 0x58B01D8), proven=False)
    member.reading = MagicMock(primary=True, lsn=0x58B0208, received=0x6000000)
    await member._cover_torn_record(probe)
    probe.pad_log.assert_awaited_once_with(0x6000000 - 0x58B0208)


async def test_a_half_fetched_timeline_does_not_make_a_torn_record_look_like_damage(tmp_path: Path) -> None:
    timelines = log_with(tmp_path, 100_000)
    timelines.history_file(2).write_text(f"1\t{format_lsn(START)}\n")
    (tmp_path / "pg_wal" / file_name(2, START)).touch()
    disk = MagicMock(
        timelines=timelines, flushed=END, spare=AsyncMock(), has_record=AsyncMock(return_value=False)
    )
    member = Member(MagicMock(failover_after_s=1.5), 0, disk, *[MagicMock(nodes={})] * 2)
    probe, recess = AsyncMock(), Term("recess", in_recess=True)
    probe.final_position.return_value = End("ours", Position(1, START), 0)
    await member._vote_with_log(recess, probe)
    assert (member.broken_log, member.astray) == ("", True)
    timelines.forget_unentered(1)  # as the restart does
    await member._vote_with_log(recess, probe)
    assert member._vote.position == (1, START)


def test_a_process_that_has_a_dead_postmasters_number_is_not_taken_for_it(tmp_path: Path) -> None:
    (tmp_path / "postmaster.pid").write_text(f"{os.getpid()}\n")
    assert not Disk.has_postmaster.fget(MagicMock(data=tmp_path))


async def test_a_node_says_which_signal_ends_it() -> None:
    before = signal.signal(signal.SIGHUP, signal.SIG_DFL)
    try:
        with capture_logs() as said:
            stopping.heed_signals(stop := asyncio.Event())
            signal.raise_signal(signal.SIGHUP)
            await stop.wait()
    finally:
        asyncio.get_running_loop().remove_signal_handler(signal.SIGHUP)
        signal.signal(signal.SIGHUP, before)
    assert [line["signal"] for line in said] == ["SIGHUP"]


async def test_one_failed_read_after_a_long_freeze_costs_no_seat(monkeypatch: pytest.MonkeyPatch) -> None:
    """Answers from before the freeze arrive after it, so all the others seem to be heard."""
    monkeypatch.setattr(member_module, "time", clock := MagicMock(monotonic=lambda: 0.0))

    async def read() -> None:
        if clock.monotonic():
            raise EOFError
        clock.monotonic = lambda: 60.0
        raise EtcdError

    heard = MagicMock(nodes={}, members=Members.of(["a", "b", "c"]), current=lambda: {0: None, 1: None})
    member = Member(MagicMock(failover_after_s=1.5), 2, MagicMock(), MagicMock(read=read), heard)
    with pytest.raises(EOFError):
        await member._follow_terms()
