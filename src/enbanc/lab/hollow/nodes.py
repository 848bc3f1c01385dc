"""Which of a cluster's nodes are hollow, and how those are started."""

import sys
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

from enbanc.lab.cluster import ClusterError
from enbanc.lab.home import Home
from enbanc.lab.manifest import Hollow
from enbanc.lab.supervisor import Node

_MARK = "invented"


def holds_invented_text(directory: Path) -> bool:
    return (directory / _MARK).exists()


def keep_apart(home: Home, hollow: Hollow) -> None:
    """Invented texts and the firms' never share a store."""
    if (invented := holds_invented_text(home.root)) != bool(hollow.speed):
        if invented or home.identity().store:
            kind = "hollow" if invented else "real"
            raise ClusterError(f"{home.root} is for {kind} coordinators; choose another directory")
        (home.root / _MARK).touch()


def hollowed(home: Home, nodes: Sequence[Node], hollow: Hollow) -> list[Node]:
    """The processes that run in place of these."""

    def command(*words: object) -> list[str]:
        return [sys.executable, "-m", "enbanc", "hollow", *map(str, words), "--dir", str(home.root)]

    servers = [node for node in nodes if node.role == "worker" and hollow.servers]
    found = [
        replace(node, command=command("coordinator", node.name, hollow.speed))
        if node.role == "coordinator" and hollow.speed
        else node
        for node in nodes
        if not (node.role == "worker" and hollow.servers)
    ]
    for number, first in enumerate(range(0, len(servers), hollow.servers or 1)):
        name, hosted = f"hive-{number}", servers[first : first + hollow.servers]
        found.append(
            Node(
                role="worker",
                name=name,
                command=command("servers", *(node.name for node in hosted)),
                data_dir=home.node(name),
                log=home.log(name),
                hosted=hosted,
            )
        )
    return found
