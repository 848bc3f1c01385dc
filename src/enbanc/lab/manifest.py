"""`cluster.json`: how outside programs find a running cluster."""

from pathlib import Path

import msgspec

from enbanc.files import write_private


class Process(msgspec.Struct, frozen=True, kw_only=True):
    role: str
    """`gateway`, `coordinator`, `worker`, `store` or `link`."""
    name: str
    """Such as `gateway-0`, `coordinator-0` or `firm-07/0`."""
    firm: int | None = None
    pid: int
    data_dir: str
    log: str


class Hollow(msgspec.Struct, frozen=True):
    """Which nodes are hollow. A figure that rests on any must say so."""

    servers: int = 0
    """So many share each process."""
    speed: float = 0
    """The tokens a second that coordinators invent for each session, in place of asking the firms."""

    def __str__(self) -> str:
        """Empty if all are real."""
        servers = [f"hollow servers, {self.servers} a process"] * bool(self.servers)
        return "; ".join(servers + [f"hollow coordinators at {self.speed:g} tokens/s"] * bool(self.speed))


class Manifest(msgspec.Struct, frozen=True, kw_only=True):
    url: str
    urls: list[str] = []
    """Every gateway, the first of which is `url`."""
    admin_key: str
    user_key: str
    processes: list[Process] = []
    supervisor: int | None = None
    links: str | None = None
    """The address of the link emulator's controls."""
    hollow: Hollow = Hollow()
    hosts: dict[str, str] = {}
    """In a cluster of several machines, the address of each one's meters."""

    def process(self, name: str) -> Process:
        return {process.name: process for process in self.processes}[name]

    def role(self, role: str) -> list[Process]:
        return [process for process in self.processes if process.role == role]


def manifest_path(directory: Path) -> Path:
    return directory / "cluster.json"


def settings_path(directory: Path, node: str) -> Path:
    """The file is outside the node's folder, so that wiping the folder loses only what a disk would."""
    return directory / "config" / f"{node.replace('/', '-')}.toml"


def read_manifest(directory: Path) -> Manifest:
    return msgspec.json.decode(manifest_path(directory).read_bytes(), type=Manifest)


def write_json(path: Path, value: object) -> None:
    write_private(path, msgspec.json.format(msgspec.json.encode(value)) + b"\n")
