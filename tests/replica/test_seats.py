"""etcd must have the three nodes as its members, and no other."""

import subprocess
import sys
from pathlib import Path

import pytest

from enbanc.lab.ports import Ports
from enbanc.replica.config import PORTS, Port, StoreConfig, endpoint
from enbanc.replica.election.etcd import Etcd, OtherNodes
from enbanc.replica.election.members import Members
from enbanc.replica.health import fitness
from enbanc.replica.health.status import Status, https
from enbanc.wire.identity.credentials import Role
from tests.replica.test_blank_outcomes import reports
from tests.replica.trio import HOST, Trio, until


def test_nodes_with_different_lists_are_named() -> None:
    lists = ("a", "b", "c"), (), ("a", "b", "d")
    statuses = {
        index: Status(name="", members=Members.of(nodes) if nodes else None)
        for index, nodes in enumerate(lists)
    }
    assert fitness.OTHER_NODES in fitness.problems(statuses)
    del statuses[2]
    assert fitness.OTHER_NODES not in fitness.problems(statuses)


def test_a_fourth_seat_is_a_problem() -> None:
    statuses = {index: Status(name="", role="standby" if index else "primary") for index in range(3)}
    assert fitness.problems(statuses) == []
    [problem] = fitness.problems(statuses | {1: Status(name="", role="standby", stray_seats=1)})
    assert "none of the store's nodes" in problem


@pytest.mark.heavy
async def test_a_node_with_another_list_gets_no_seat_and_keeps_none(trio: Trio, tmp_path: Path) -> None:
    await trio.healthy()
    ports, identity = Ports(), trio.issue(Role.STORE, "stray")
    nodes = [*trio.nodes[:2], f"{HOST}:{ports.reserve_run(PORTS)}"]
    config = StoreConfig(nodes=nodes, index=2, data_dir=str(trio.root / "node stray"), identity=str(identity))
    (file := tmp_path / "stray.toml").write_text(config.toml())
    async with https(identity, 10) as client:
        etcd = Etcd(config, HOST, client)
        with (log := tmp_path / "stray.log").open("w") as output:
            command = sys.executable, "-m", "enbanc", "store", "node", "--config", file
            stray = subprocess.Popen(command, stdout=output, stderr=output)  # noqa: ASYNC220
        try:
            await until(lambda: "same `nodes`" in log.read_text())
        finally:
            stray.terminate()
            stray.wait(60)
        with pytest.raises(OtherNodes):  # as beside nodes of an earlier release, which publish no list
            await etcd.take_seat(nodes[0], nodes, nodes[:2])
        assert len(await etcd.seats(nodes[0])) == 3

        seat = f"https://{endpoint(config.node, Port.ETCD_PEERS)}"
        await etcd._call("cluster/member/add", {"peerURLs": [seat]}, nodes[0])  # as such a node would
        await until(lambda: "removing a member of etcd" in trio.logs())
        for node in range(3):
            await reports(trio, node, lambda status: not status.stray_seats)
        assert config.node not in await etcd.seats(nodes[0])
    ports.close()
    primary, *_ = await trio.healthy()
    trio.kill(primary)
    await trio.wait_for(lambda roles: {"primary", "standby"} <= set(roles))
