"""A node whose database has crashed. Stand-ins play the rest of the node."""

from unittest.mock import AsyncMock, MagicMock, PropertyMock

import pytest

from enbanc.replica.election import member as member_module
from enbanc.replica.election.etcd import EtcdError
from enbanc.replica.election.member import Member
from enbanc.replica.election.members import Members
from enbanc.replica.election.rules import Position, Term, Vote
from enbanc.replica.postgres import keeper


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
