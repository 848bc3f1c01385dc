"""What a node and a cluster's directory remember of the members."""

from pathlib import Path
from unittest.mock import AsyncMock, MagicMock

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from enbanc.cli.main import build
from enbanc.lab.cluster import ClusterError
from enbanc.lab.home import Home
from enbanc.replica.election.members import Members
from enbanc.replica.election.membership import Membership, recall
from enbanc.replica.postgres.disk import Lineage
from tests.store.samples import ROSTER


def settings(nodes: str) -> MagicMock:
    return MagicMock(nodes=list(nodes), node=nodes[0])


def started(tmp_path: Path) -> tuple[Membership, MagicMock]:
    disk = MagicMock(members=tmp_path / "members.json", lineage=AsyncMock(return_value=Lineage("ours", 1)))
    return Membership(settings("abc"), disk, MagicMock(members=Members.of("abc"))), disk


async def test_settings_may_lag_by_any_change_and_only_a_new_list_overrides(tmp_path: Path) -> None:
    membership, disk = started(tmp_path)
    first = Members.of("abc").forced("abd", 1)
    second = first.forced("ade", 1)
    for members in first, second:
        assert await membership.adopt(members)
    assert [recall(settings(nodes), disk) for nodes in ("abc", "dba", "ade")] == [second] * 3
    assert recall(settings("adx"), disk) == Members.of("adx")
    removed = second.forced("def", 1)
    assert await membership.adopt(removed)
    assert recall(settings("axy"), disk) == removed


async def test_an_edit_takes_no_node_away_from_a_majority(tmp_path: Path) -> None:
    """With two newcomers it would choose a second primary."""
    membership, disk = started(tmp_path)
    assert recall(settings("axy"), disk) == Members.of("axy")
    await membership.confirm(MagicMock())
    assert recall(settings("axy"), disk) == Members.of("abc")
    for moved in "abx", "xyz":
        assert recall(settings(moved), disk) == Members.of(moved)
    await Membership(settings("xyz"), disk, MagicMock(members=Members.of("xyz"))).confirm(MagicMock())
    assert recall(settings("abc"), disk) == Members.of("abc")


async def test_another_databases_members_are_not_adopted(tmp_path: Path) -> None:
    membership, disk = started(tmp_path)
    assert not await membership.adopt(replace(Members.of("abc").forced("xyz", 9), system="theirs"))
    assert recall(settings("abc"), disk) == Members.of("abc")


@pytest.mark.parametrize(
    ("nodes", "advice"),
    [("a:1,b:1", "three nodes or five"), ("a:1,b:1,a:1", "ports of its own"), ("a:1,b:1,c", "host:port")],
)
def test_a_bad_list_is_refused_before_any_node_is_asked(nodes: str, advice: str) -> None:
    result = CliRunner().invoke(
        build("store"), ["store", "members", nodes, "--store=postgres://a:1?identity=x"]
    )
    assert result.exit_code
    assert advice in result.output + str(result.exception)


def test_a_directory_keeps_its_number_of_store_nodes(tmp_path: Path) -> None:
    home = Home(tmp_path)
    assert [home.settle_store_nodes(asked) for asked in (None, 5, None)] == [3, 5, 5]
    home.remember(replace(home.identity(), roster=ROSTER))
    with pytest.raises(ClusterError, match="has 5 store nodes"):
        home.settle_store_nodes(3)
