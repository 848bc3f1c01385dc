"""What a node and a cluster's directory remember of the members."""

import contextlib
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from unittest.mock import AsyncMock, MagicMock

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from enbanc.cli.main import build
from enbanc.lab import up
from enbanc.lab.cluster import ClusterError
from enbanc.lab.home import Home
from enbanc.lab.ports import Ports
from enbanc.replica.election.members import CONFIGURED, Members
from enbanc.replica.election.membership import Membership, recall
from enbanc.replica.health.status import Status
from enbanc.replica.postgres.disk import MEMBERS, Lineage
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

        def ask(at: str) -> Status | None:
            if at not in running:
                return None
            _, membership, peers = running[at]
            return Status(
                name="", members=peers.members, origin=membership.origin, recorded=membership.recorded
            )

        def heard(peers: MagicMock, own: str) -> dict[int, Status]:
            return {n: said for n, at in peers.members.nodes.items() if at != own and (said := ask(at))}

        for name, nodes in places.items():
            config = MagicMock(nodes=list(nodes.lower()), node=min(nodes).lower())
            disk = MagicMock(members=self._root / name, lineage=AsyncMock(return_value=Lineage("ours", 1)))
            disk.timelines.promise.number = 1
            peers = MagicMock(members=recall(config, disk), ask=AsyncMock(side_effect=ask))
            peers.follow, peers.current = (
                partial(setattr, peers, "members"),
                partial(heard, peers, config.node),
            )
            running[config.node] = name, Membership(config, disk, peers), peers
        for _, membership, _ in [*running.values()] * 2:
            await membership.learn()
        seated = {}
        for at, (name, membership, peers) in running.items():
            if not membership.objection() and peers.members.index(at) is not None:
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


class Directory:
    """The records of three store nodes, which `enbanc up` gives new ports at each start."""

    def __init__(self, home: Home, ports: Ports) -> None:
        self._home, self._ports, self._names = home, ports, [f"store-{index}" for index in range(3)]
        self.records = [home.node(name) / MEMBERS for name in self._names]
        for record in self.records:
            record.parent.mkdir(parents=True, exist_ok=True)
        self.restart()

    def restart(self) -> None:
        addresses = up._addresses(self._home, self._names, self._ports, up.Options(port=0))
        self.nodes = [f"{each.host}:{each.port}" for each in addresses.values()]

    async def join(self, index: int, hearing: Members | None = None) -> Members:
        """Starts a node, which must take a seat. Returns the members that it then has on its disk."""
        config = MagicMock(nodes=self.nodes, node=self.nodes[index])
        disk = MagicMock(members=self.records[index], lineage=AsyncMock(return_value=Lineage("ours", 1)))
        heard = {other: Status(name="", members=hearing) for other in range(3) if other != index}
        peers = MagicMock(members=recall(config, disk), current=heard.copy)
        peers.follow = partial(setattr, peers, "members")
        await (membership := Membership(config, disk, peers)).learn()
        members: Members = peers.members
        assert (membership.origin, list(members.nodes.values())) == (None, self.nodes)
        await membership.confirm(MagicMock())
        return members


@pytest.fixture
def directory(tmp_path: Path) -> Iterator[Directory]:
    with contextlib.closing(Ports()) as ports:
        yield Directory(Home(tmp_path), ports)


async def test_a_disk_from_before_any_restart_of_a_directory_rejoins(directory: Directory) -> None:
    for index in range(3):
        assert (await directory.join(index)).version == CONFIGURED  # or none would create the database
    copies = []
    for timeline in range(2, 5):
        copies.append(directory.records[0].read_bytes())
        directory.restart()
        members = await directory.join(1)
        assert await directory.join(2) == members
        for copy in copies:
            directory.records[0].write_bytes(copy)
            assert await directory.join(0, members) == members
        await directory.join(0, members.advanced(timeline, {}))  # A step that only this disk has.


async def test_a_directory_restarts_with_one_disk_and_after_a_start_that_failed(directory: Directory) -> None:
    await directory.join(2)
    directory.restart()
    directory.restart()
    members = await directory.join(2)
    assert await directory.join(0, members) == members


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
