"""What is wrong with a store node, judged from what those that answer say of themselves.

Nothing here bears on safety. It only decides when to call an election, who had better not win it, and
what the operator is told.
"""

import itertools
from collections.abc import Collection, Mapping
from typing import Literal, NamedTuple

from enbanc.replica.config import SIZES, member_name
from enbanc.replica.election.members import CONFIGURED, Members
from enbanc.replica.health.status import IN_SERVICE, Status, newest_members

_LOSSY, _CLEAN = 0.07, 0.02
"""Shares of segments resent. The gap keeps a network that is bad everywhere from causing elections."""
_SLOW_FLUSH_S = 0.03
_SLOWER = 4
"""A disk is slow if a flush takes `_SLOW_FLUSH_S`, and this many times as long as on the best one."""

OTHER_NODES = (
    "The store nodes were not all started with the same `nodes`: "
    "correct that list, or take a new node in with `enbanc store members`."
)
MOVING = (
    "A store node has a new list of `nodes`, and waits until most of the former members' disks have it too: "
    "start those with it, or put the former list back and use `enbanc store members`. "
    "If this lasts while the others serve under the new list, move that node's data_dir aside."
)
COPIED = (
    "A store node with a new list of `nodes` has a copy of a disk that still serves at its former address. "
    "Stop the nodes that have the new list, discard the copy, and put the former list back."
)
UNREADABLE = (
    "A store node cannot read its members.json, and waits for another that knows the same members: check "
    "its `nodes`, and start the others. Only if no other disk is left, delete that file and restart it."
)
SURPASSED = (
    "The store went on without commits that its disk had, and that may have been confirmed. It keeps them "
    "in postgres.damaged in its data_dir: move that folder elsewhere, and tell the users."
)
_STRAY_SEAT = (
    "etcd has a member that is none of the store's nodes, so the loss of one could stop the store: "
    "stop the node that has another list of `nodes`. If this lasts, stop all nodes and start them."
)

Statuses = Mapping[int, Status]
"""The nodes that answer, by index."""


class Ailment(NamedTuple):
    kind: Literal["silent", "disk", "shut out", "lossy", "slow"]
    sentence: str

    @property
    def stops_commits(self) -> bool:
        """Whether a primary is worth replacing for it. A slow disk is not: any disk is slow at times."""
        return self.kind != "slow"


def ailment(node: int, statuses: Statuses) -> Ailment | None:
    name = member_name(node)
    if node not in statuses:
        if any(node in status.hears for status in statuses.values()):
            return Ailment(
                "silent", f"The other store nodes hear {name}, but it cannot be reached from here."
            )
        return Ailment("silent", f"There is no word from {name}: it is down or cut off.")
    own, others = statuses[node], [status for index, status in statuses.items() if index != node]
    if own.disk != "sound":
        return Ailment("disk", f"The disk of {name} is {own.disk}.")
    sought = {role for other in others for role in other.seekers}
    if own.callers is not None and (roles := sorted(sought.difference(own.callers))):
        return Ailment("shut out", f"No {' or '.join(roles)} can reach {name}.")
    if len(rest := statuses.keys() - {node}) > 1:
        loss = min(_loss(statuses, node, other) for other in rest)
        if loss > _LOSSY and all(_loss(statuses, *pair) < _CLEAN for pair in itertools.combinations(rest, 2)):
            return Ailment("lossy", f"The network of {name} loses packets: {loss:.0%} are sent again.")
    if is_slow(node, statuses):
        return Ailment("slow", f"The disk of {name} is slow: a flush takes {own.flush_s * 1000:,.0f} ms.")
    return None


def is_slow(node: int, statuses: Statuses) -> bool:
    best_s = min(status.flush_s for status in statuses.values())
    return statuses[node].flush_s > max(_SLOW_FLUSH_S, _SLOWER * best_s)


def unverified(node: int) -> str:
    return (
        f"Nothing has verified the record of transactions on {member_name(node)}, so it cannot take office: "
        "start any store node that is down, and let them compare. If this lasts, run `enbanc store trust` "
        "on its machine to accept that record, or move its data_dir aside to give up what only it holds."
    )


def cuts(statuses: Statuses) -> list[str]:
    """The links that are down between nodes that answer."""
    pairs = {
        (min(node, other), max(node, other))
        for node, status in statuses.items()
        for other, reached in (status.reaches or {}).items()
        if other in statuses and not reached and status.role in IN_SERVICE
    }
    return [
        f"The link between {member_name(one)} and {member_name(other)} is down, and an election may need it: "
        "check that all four ports of each are open to the other."
        for one, other in sorted(pairs)
    ]


def could_vote(node: int, statuses: Statuses, voters: Collection[int]) -> bool:
    """Whether it is in service, has a sound disk, and is known to be linked to each voter that serves."""
    serving = {n: statuses[n] for n in {node, *voters} if n in statuses and statuses[n].role in IN_SERVICE}
    links = [pair for pair in itertools.permutations(serving, 2) if node in pair]
    linked = all((known := serving[one].reaches) is None or known.get(other) for one, other in links)
    return node in serving and serving[node].disk == "sound" and linked


def problems(statuses: Statuses) -> list[str]:
    """What the operator must know, causes first. Empty if all nodes are in service and well."""
    if not statuses:
        return ["No store node answers."]
    lists = [status.members for status in statuses.values() if status.members]
    members = newest_members(statuses.values(), lists[0] if lists else Members.of([""] * SIZES[0]))
    configured = [status.members for index, status in statuses.items() if index in members.voters]
    causes = [OTHER_NODES] * any(
        each and each.version == CONFIGURED and each != members for each in configured
    )
    causes += [MOVING] * any(status.origin for status in statuses.values())
    causes += [_STRAY_SEAT] * any(status.stray_seats for status in statuses.values())
    effects = []
    for node in members.nodes:
        if found := ailment(node, statuses):
            causes.append(found.sentence)
        elif statuses[node].unverified:
            causes.append(unverified(node))
        elif statuses[node].reprieved:
            causes.append(f"The database of {member_name(node)} has lost a page, and is being mended.")
        elif statuses[node].role not in ("primary", "standby"):
            effects.append(f"Not in service yet: {member_name(node)} is {statuses[node].role}.")
    causes += cuts(statuses)
    troubles = ((node, status.trouble) for node, status in sorted(statuses.items()))
    causes += [
        f"{member_name(node)} needs help. {said}" for node, said in troubles if said and said not in causes
    ]
    serving = {node: s.role for node, s in statuses.items() if s.role in ("primary", "standby")}
    if not ("primary" in serving.values() and members.quorum(serving)):
        needed = "a standby" if len(members.electorate) == SIZES[0] else "two standbys"
        effects.append(f"Nothing can be saved without a primary and {needed}.")
    effects += ["The store's members are being changed."] * members.changing
    for node, status in sorted(statuses.items()):
        effects += status.archive.problems(member_name(node)) if status.archive else []
        if status.offsite:
            effects += status.offsite.problems(member_name(node))
        elif status.archive and any(other.offsite for other in statuses.values()):
            effects.append(f"{member_name(node)} lacks the setting offsite, so as primary it ships nothing.")
    return causes + effects


def _loss(statuses: Statuses, one: int, another: int) -> float:
    return max(statuses[one].resent.get(another, 0.0), statuses[another].resent.get(one, 0.0))
