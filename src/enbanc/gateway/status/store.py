"""What ails the replicated store, as a gateway sees it. It asks the nodes, so it needs no working store."""

import asyncio
from typing import NoReturn

import structlog

from enbanc.replica.config import member_name
from enbanc.replica.election.members import Members
from enbanc.replica.health.fitness import problems
from enbanc.replica.health.status import Peers, Status, discover, https, newest_members
from enbanc.store.address import is_replicated
from enbanc.store.postgres import moves
from enbanc.store.postgres.servers import parse_address

_POLL_S = 0.5
_STALE_S = 2.0


class StoreWatch:
    def __init__(self, address: str) -> None:
        self._address = address
        self._nodes: Peers | None = None

    def problems(self) -> list[str]:
        """Sentences that name nodes by index and never by address, since a caller's key may be unchecked."""
        return problems(self._nodes.current()) if self._nodes else []

    def nodes(self) -> dict[str, Status | None]:
        """Every member by name, with None if it does not answer."""
        heard, members = (self._nodes.current(), self._nodes.members.nodes) if self._nodes else ({}, {})
        return {member_name(index): heard.get(index) for index in members}

    def grants(self) -> set[tuple[str, int]]:
        heard = self._nodes.current().values() if self._nodes else ()
        return {(each.grant[0], int(each.grant[1], 16)) for each in heard if each.grant}

    async def run(self) -> None:
        if not is_replicated(self._address):
            return
        addresses, identity = parse_address(self._address)
        async with https(identity, _STALE_S) as client:
            nodes = Peers(client, identity, Members.of(moves.recall(addresses, identity)), _STALE_S)
            nodes.every_s = _POLL_S
            await asyncio.gather(nodes.poll(), self._log_changes(nodes))

    async def _log_changes(self, nodes: Peers) -> NoReturn:
        known: list[str] = []
        while True:
            await asyncio.sleep(_POLL_S)
            if (members := newest_members(nodes.current().values(), nodes.members)) != nodes.members:
                nodes.follow(members)
                continue
            self._nodes = nodes  # only now has each had time to answer
            found = self.problems()
            if known != (known := [problem.partition(":")[0] for problem in found]):  # figures follow colons
                structlog.get_logger().warning("the store's state", problems=" ".join(found) or "none")
            if not nodes.current() and (elsewhere := await discover(self._address))[1]:
                nodes.follow(elsewhere[0])
