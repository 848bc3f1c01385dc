"""What a node and a cluster's directory remember of the members."""

from functools import partial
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
from enbanc.replica.health.status import Status
from enbanc.replica.postgres.disk import Lineage
from tests.store.samples import ROSTER


def settings(nodes: str) -> MagicMock:
    return MagicMock(nodes=list(nodes), node="a")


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


class Machines:
    """Disks a, b and c have been a store at the addresses of those names. Any other is empty."""

    def __init__(self, root: Path) -> None:
        self._root = root

    async def start(self, **places: str) -> dict[str, str]:
        """Gives each disk a list, with its own address in capitals. Returns whom each may sit with."""
        running: dict[str, tuple[str, Membership, MagicMock]] = {}

        def heard(peers: MagicMock, own: str) -> dict[int, Status]:
            others = {n: running[at] for n, at in peers.members.nodes.items() if at in running and at != own}
            return {n: Status(name="", members=p.members, origin=m.origin) for n, (_, m, p) in others.items()}

        for name, nodes in places.items():
            config = MagicMock(nodes=list(nodes.lower()), node=min(nodes).lower())
            disk = MagicMock(members=self._root / name, lineage=AsyncMock(return_value=Lineage("ours", 1)))
            disk.timelines.promise.number = 1
            peers = MagicMock(members=recall(config, disk))
            peers.follow, peers.current = (
                partial(setattr, peers, "members"),
                partial(heard, peers, config.node),
            )
            running[config.node] = name, Membership(config, disk, peers), peers
        for _, membership, _ in [*running.values()] * 2:
            await membership.learn()
        seated = {}
        for at, (name, membership, peers) in running.items():
            if not membership.origin and peers.members.index(at) is not None:
                seated[name] = "".join(peers.members.nodes.values())
                if name in "abc":
                    await membership.confirm(MagicMock())
        return seated


@pytest.fixture
async def machines(tmp_path: Path) -> Machines:
    await (machines := Machines(tmp_path)).start(a="Abc", b="aBc", c="abC")
    return machines


@pytest.mark.parametrize("nodes", ["Xyz", "Xbc", "Xyc", "aBc", "Abx", "Abxyz", "Abcxy"])
async def test_no_list_gives_one_disk_other_members(machines: Machines, nodes: str) -> None:
    empty = {f"new_{at}": nodes.lower().replace(at, at.upper()) for at in nodes if at.islower()}
    assert (await machines.start(a=nodes, **empty)).get("a") in (None, "abc")
    assert await machines.start(a="Abc") == {"a": "abc"}


async def test_most_disks_move_the_store_and_one_cannot_move_it_back(machines: Machines) -> None:
    assert await machines.start(a="Xyz", b="xYz", new="xyZ") == dict.fromkeys(["a", "b", "new"], "xyz")
    assert "a" not in await machines.start(a="Abc", other="aBc", c="abC")
    assert await machines.start(a="Abc", b="aBc", c="abC") == dict.fromkeys("abc", "abc")


async def test_a_slip_in_a_new_list_can_be_corrected(machines: Machines) -> None:
    assert await machines.start(a="Xyq", b="xYq") == dict.fromkeys("ab", "xyq")
    assert await machines.start(a="Xyz", b="xYz", c="xyZ") == dict.fromkeys("abc", "xyz")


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
