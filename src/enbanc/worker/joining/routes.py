"""Where a server should look for each coordinator. No clock and no socket."""

import contextlib
import ipaddress
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import structlog

from enbanc.files import write_private
from enbanc.wire import address

FILE = "coordinators.json"
"""In the identity folder. With it a server finds the coordinators after all those listed have retired."""
_FORMER = 8
"""How many are remembered besides those that run, in case only they return after an outage."""
_log = structlog.get_logger()


class Route(NamedTuple):
    address: str
    seeking: str = ""
    """The coordinator, if the address is not its own and may lead to others."""


class _Known(msgspec.Struct, frozen=True):
    address: str
    """As it gives it."""
    via: str = ""
    """The listed address that last led to it."""


class Routes:
    def __init__(self, listed: Sequence[str]) -> None:
        self.listed = list(dict.fromkeys(listed))
        self.known: dict[str, _Known] = {}
        """By name, the last named first."""
        self._former: set[str] = set()
        """Those of them that no longer run. Their addresses may have been put to another use."""
        self._file: Path | None = None

    def recall(self, folder: Path, *, keep: bool = False) -> None:
        """Start from what was learnt before. With `keep`, what is learnt now is saved there too."""
        self._file = folder / FILE if keep else None
        with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
            known = msgspec.json.decode((folder / FILE).read_bytes(), type=dict[str, _Known])
            self.known = {name: each for name, each in known.items() if address.split(each.address)}

    def learn(self, running: Mapping[str, str]) -> None:
        """Take in the coordinators' addresses, by name."""
        known = {}
        for name, where in running.items():
            before = self.known.get(name)
            with contextlib.suppress(ValueError):
                address.split(where)
                known[name] = before if before and before.address == where else _Known(where)
        former = [each for each in self.known.items() if each[0] not in running]
        self._former = {name for name, _ in former}
        self._keep(known | dict(former[:_FORMER]))

    def led(self, target: str, name: str) -> None:
        if name in self.known and target in self.listed:
            self._keep(self.known | {name: _Known(self.known[name].address, target)})

    def to(self, name: str) -> list[list[Route]]:
        """The likeliest routes, and then the rest.

        Any listed address that is no running coordinator's may be a front or a balancer. A firm whose list
        has led to this one keeps to its list, since that may be the only way that it means to use.
        """
        own, via = self.known[name].address, self.known[name].via
        taken = {own} | {each.address for other, each in self.known.items() if other not in self._former}
        shared = [
            Route(target, name) for target in self.listed if target not in taken or target == via != own
        ]
        if own in self.listed:
            return [[Route(own)], shared]
        if via in self.listed:
            return [[Route(via, name)], [route for route in shared if route.address != via]]
        return [shared, [Route(own)]] if shared else [[Route(own)]]

    def listed_to(self, name: str, free: Sequence[str]) -> list[Route]:
        """For a server that keeps to its list: those of these addresses that may lead to the coordinator."""
        running = [each for other, each in self.known.items() if other not in self._former]
        taken = {target for each in running for target in (each.address, each.via)}
        own = [target for target in free if target in (self.known[name].address, self.known[name].via)]
        return [Route(target) for target in own or free if own or target not in taken]

    def label(self, route: Route, turn: int) -> str:
        """What a front routes by: the first part of the coordinator's own host name.

        Two dials in four go without, for a firewall that lets only the listed name through.
        """
        if not route.seeking or route.seeking not in self.known or turn % 4 >= 2:
            return ""
        host = address.split(self.known[route.seeking].address)[0]
        with contextlib.suppress(ValueError):
            ipaddress.ip_address(host)
            return ""
        return host.partition(".")[0]

    def _keep(self, known: dict[str, _Known]) -> None:
        changed, self.known = known != self.known, known
        if changed and self._file:
            try:
                write_private(self._file, msgspec.json.encode(known))
            except OSError as error:
                _log.error("the coordinators' addresses are not saved", reason=str(error))
