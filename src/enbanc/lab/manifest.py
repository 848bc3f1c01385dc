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

    def process(self, name: str) -> Process:
        return {process.name: process for process in self.processes}[name]

    def role(self, role: str) -> list[Process]:
        return [process for process in self.processes if process.role == role]


def manifest_path(directory: Path) -> Path:
    return directory / "cluster.json"


def read_manifest(directory: Path) -> Manifest:
    return msgspec.json.decode(manifest_path(directory).read_bytes(), type=Manifest)


def write_json(path: Path, value: object) -> None:
    write_private(path, msgspec.json.format(msgspec.json.encode(value)) + b"\n")
