"""Tells the servers which coordinators run, so that a firm needs the address of only one."""

from collections.abc import Iterable
from typing import Protocol

from msgspec.structs import replace

from enbanc.wire.link import Coordinators, Hello


class Line(Protocol):
    hello: Hello | None

    def send(self, message: Coordinators) -> None: ...


class Directory:
    def __init__(self, name: str = "") -> None:
        """One without a name tells nothing."""
        self.listing = Coordinators(name, None) if name else None

    def publish(self, running: dict[str, str] | None, servers: Iterable[Line]) -> None:
        if self.listing and running != self.listing.running:
            self.listing = replace(self.listing, running=running)
            for server in list(servers):
                server.send(self.listing)

    def greet(self, server: Line, hello: Hello, rival: Line | None) -> bool:
        """Returns whether the connection is spare. `rival` is a live one with the same firm and number."""
        if self.listing is None:
            return False
        doubled = bool(rival and rival.hello and rival.hello.process == hello.process)
        spare = doubled or self.listing.speaker in hello.linked
        server.send(replace(self.listing, spare=spare))
        return spare
