"""The operator's side of a change of members. The primary carries it out, so this only asks and waits."""

import asyncio
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from enbanc.replica.config import check_nodes
from enbanc.replica.election.members import Members
from enbanc.replica.health import fitness
from enbanc.replica.health.status import IN_SERVICE, Status, discover, https, survey, tell
from enbanc.store import StoreError
from enbanc.store.postgres.servers import parse_address, postgres_address

CHANGE, FORCE = "/members", "/members/force"
_POLL_S = 0.3
_PATIENCE_S = 20.0
"""How long an obstacle may last. An election or a node's restart is over by then."""


async def change(store: str, wanted: Sequence[str], report: Callable[[str], None], *, force: bool) -> None:
    """Returns once just these nodes are the members, and all are in service."""
    check_nodes(wanted)
    identity, said, hopeful_at = parse_address(store)[1], "", time.monotonic()
    while True:
        members, heard = await _present(store)
        theirs = dict(zip(wanted, await survey(wanted, identity), strict=True))
        primaries = [members.nodes[index] for index, status in heard.items() if status.role == "primary"]
        awaited = {node: s.role for node, s in theirs.items() if s and not _settled(s, members)}
        obstacle = _obstacle(members, theirs) if heard else "no store node answers"
        begun, late = members.addresses(members.wanted) == set(wanted), time.monotonic() - hopeful_at
        if primaries and not obstacle:
            if begun and not (members.changing or awaited):
                return
            if not begun:
                await _tell_all(primaries, identity, CHANGE, wanted)
            hopeful_at = time.monotonic()
        elif late > _PATIENCE_S:
            if obstacle:
                raise StoreError(obstacle)
            if members.electorate - heard.keys():
                forced = _forced(members, heard, wanted, allowed=force)
                await _tell_all(wanted, identity, FORCE, forced)
            hopeful_at = time.monotonic()
        busy = [f"{node} is {role}" for node, role in awaited.items() if role not in IN_SERVICE]
        doing = ", ".join(busy) or "the nodes are recording the change"
        if said != (said := obstacle or (doing if primaries else "there is no primary")) and said:
            report(f"Waiting: {said}.")
        await asyncio.sleep(_POLL_S)


async def _present(store: str) -> tuple[Members, dict[int, Status]]:
    """Until the first change no list has a version, so the address's would pass for the store's own."""
    members, heard = await discover(store)
    for own in (each.members for each in heard.values() if each.recorded or each.role in IN_SERVICE):
        if own and own.version == members.version and own.nodes != members.nodes:
            return await discover(postgres_address(list(own.nodes.values()), parse_address(store)[1]))
    return members, heard


def _settled(status: Status, members: Members) -> bool:
    return status.role in IN_SERVICE and status.members == members and not status.stray_seats


def _obstacle(members: Members, theirs: dict[str, Status | None]) -> str:
    for node, status in theirs.items():
        if not (status and status.members):
            return f"{node} does not answer: start it, or name another node in its place"
        if status.address != node:
            return f"{node} calls itself {status.address}: write its address as its `nodes` does"
        strange = set(status.members.nodes.values()).isdisjoint(members.nodes.values())
        if members.index(node) is None and (strange or status.role not in ("starting", "waiting")):
            return f"{node} is not waiting to join: give it a new data_dir, and a member in its `nodes`"
    if members.joint and set(theirs) not in map(members.addresses, members.groups):
        return "another change is half done: first give its list to end it, or the former one to call it off"
    wanted = {
        n: status for node, status in theirs.items() if status and (n := members.index(node)) is not None
    }
    return " ".join(fitness.cuts(wanted)).removesuffix(".")


def _forced(members: Members, heard: dict[int, Status], wanted: Sequence[str], *, allowed: bool) -> Members:
    """A minority cannot be serving elsewhere, and dropping it is like giving it empty disks."""
    silent = ", ".join(sorted(members.addresses(members.electorate - heard.keys())))
    staying = {index for index in members.electorate if members.nodes[index] in wanted}
    trouble = f"no primary can be chosen without {silent}. "
    if staying != members.electorate.intersection(heard) or not members.quorum(staying):
        raise StoreError(trouble + "Start a node at each such address, on an empty disk if need be")
    if not allowed:
        raise StoreError(trouble + "If its disk is lost for good, add --force")
    return members.forced(wanted, max(status.promised for status in heard.values()))


async def _tell_all(nodes: Sequence[str], identity: Path, path: str, body: object) -> None:
    async with https(identity, 5) as client:
        await asyncio.gather(*(tell(client, node, path, body) for node in nodes))
