"""A store node's settings."""

from collections.abc import Sequence
from enum import IntEnum
from typing import Annotated

from msgspec import Meta

from enbanc.config import Config, ConfigError
from enbanc.replica.archive.location import locate
from enbanc.wire import address

SIZES = 3, 5
"""How many nodes a store may have. The first is the default."""


class Port(IntEnum):
    """A node's ports, as offsets from the one in its address."""

    POSTGRES = 0
    STATUS = 1
    ETCD = 2
    ETCD_PEERS = 3


PORTS = len(Port)


def endpoint(node: str, port: Port, host: str | None = None) -> str:
    own_host, first = address.split(node)
    return address.join(host or own_host, first + port)


def member_name(index: int) -> str:
    return f"store-{index}"


def check_nodes(nodes: Sequence[str]) -> None:
    if len(nodes) not in SIZES:
        raise ConfigError(f"nodes: a store has three nodes or five, not {len(nodes)}")
    try:
        places = [endpoint(node, port) for node in nodes for port in Port]
    except ValueError as error:
        raise ConfigError(f"nodes: {error}") from None
    if len(set(places)) < len(places) or not all(0 < address.split(n)[1] <= 65536 - PORTS for n in nodes):
        raise ConfigError(f"nodes: each store node needs {PORTS} ports of its own, from the one given")


class StoreConfig(Config, frozen=True, kw_only=True):
    nodes: Annotated[
        list[str],
        Meta(
            description="The three or five store nodes' host:port, in the same order on each.",
            min_length=min(SIZES),
            max_length=max(SIZES),
            extra={"kind": "address"},
        ),
    ]
    index: Annotated[int, Meta(description="Which of the nodes this is, from 0.", ge=0)]
    data_dir: Annotated[str, Meta(description="The folder for this node's data.", extra={"kind": "path"})]
    identity: Annotated[str, Meta(description="The folder of its certificate.", extra={"kind": "path"})]
    bind: Annotated[str | None, Meta(description="The IP address to listen on, if not its host's.")] = None
    cache_mb: Annotated[int, Meta(description="Megabytes for PostgreSQL's shared buffers.", ge=16)] = 64
    failover_after_s: Annotated[
        float, Meta(description="Seconds of silence after which the primary is replaced.", ge=0.5)
    ] = 1.5
    check_pages: Annotated[
        bool, Meta(description="Look for damaged pages. Turn it off only to rescue data from such disks.")
    ] = True
    archive_days: Annotated[
        float,
        Meta(
            description="Days of history to keep. Deleted text stays up to a third longer, "
            "and more while archives fail.",
            ge=0.01,
        ),
    ] = 3.0
    archive_gb: Annotated[
        Annotated[float, Meta(ge=0.1)] | None,
        Meta(description="Gigabytes that the archive may take, if not a quarter of its disk."),
    ] = None
    offsite: Annotated[
        str | None,
        Meta(
            description="A folder or s3://HOST/BUCKET/PREFIX to ship history to.", extra={"kind": "archive"}
        ),
    ] = None
    """With this, the loss of every node costs seconds of work, and not all since the last backup. It is off
    because only the operator can name a place elsewhere. Set it in production. See journal/offsite.md."""

    def __post_init__(self) -> None:
        if self.offsite is not None:
            locate(self.offsite)
        check_nodes(self.nodes)
        if self.index >= len(self.nodes):
            raise ConfigError(f"index: with {len(self.nodes)} nodes it is at most {len(self.nodes) - 1}")

    @property
    def name(self) -> str:
        return member_name(self.index)

    @property
    def node(self) -> str:
        return self.nodes[self.index]
