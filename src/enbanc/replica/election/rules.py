"""Who may become primary. No clock decides it: timers only choose when to ask.

A commit is acknowledged once a majority holds it, so any majority holds every acknowledged commit
between them. A new primary is chosen in a *recess*: each voter first stops taking the old primary's log,
and then says how far its own reaches. The longest log wins.
"""

from collections.abc import Mapping
from typing import NamedTuple

import msgspec

from enbanc.replica.election.members import CONFIGURED, Members, Version


class Position(NamedTuple):
    """How far a log reaches. Every promotion starts a higher timeline, so these compare as tuples."""

    timeline: int
    lsn: int


EMPTY = Position(0, 0)


class Term(msgspec.Struct, frozen=True):
    """One primary's reign, or one recess."""

    id: str
    in_recess: bool
    appointee: int | None = None
    """The node that was last made primary."""
    number: int = 0
    """The timeline that the winner of this recess begins."""

    @property
    def primary(self) -> int | None:
        return None if self.in_recess else self.appointee


class Promise(NamedTuple):
    """The highest timeline that a disk knows of, and the recess to which it has promised that, if any."""

    number: int = 1
    recess: str = ""

    def allows(self, recess: Term) -> bool:
        return recess.number > self.number or self == (recess.number, recess.id)


class Vote(msgspec.Struct, frozen=True):
    recess: str
    position: Position
    """The end of what it has replayed."""
    proven: bool
    """Whether the node has caught up with a primary since it started. If not, its disk may be an old one."""
    system: str = ""
    """The identifier that a database gets when it is created."""
    damaged: bool = False
    """Whether it votes as empty although it had a database, which may have held the last commits."""
    surplus: bool = False
    """Whether it votes as empty because it gave its database up, having seen a quorum hold all of it."""
    followed: Position = EMPTY
    """If it is damaged, how far it had replayed a primary's log. That primary's disk had as much."""
    members: Version = CONFIGURED
    """Of the members on its disk. Nobody who knows only earlier ones may count the votes."""
    received: int = 0
    """It may have part of one more record, up to here."""


Ballots = Mapping[int, Vote | None]


def holders(goal: Position, positions: Mapping[int, Position]) -> set[int]:
    """The nodes that have a primary's log up to `goal`.

    A node that has stopped may give its database up once a quorum without it has all that the primary then
    had. Every acknowledged commit is on those, and each later one on a quorum too.
    """
    return {node for node, at in positions.items() if at.timeline == goal.timeline and at.lsn >= goal.lsn}


def confirmed(primary: int, standbys: Mapping[int, Position], members: Members) -> Position:
    """How far a quorum has the log. A primary has all that its standbys have."""
    held = (at for at in standbys.values() if members.quorum({primary, *holders(at, standbys)}))
    return max(held, default=EMPTY)


def winners(recess: Term, ballots: Ballots, members: Members) -> set[int]:
    """The nodes that are known to hold every acknowledged commit. Any one of them may take office."""
    votes = _counted(recess, ballots, members)
    if rival_databases(recess, ballots, members) or any(v.members > members.version for v in votes.values()):
        return set()
    proven = {node for node, vote in votes.items() if vote.proven}
    if not all(group <= votes.keys() or 2 * len(group & proven) > len(group) for group in members.groups):
        return set()
    best = max(vote.position for vote in votes.values())
    return {node for node, vote in votes.items() if vote.position == best != EMPTY}


def may_be_old(recess: Term, ballots: Ballots, members: Members) -> bool:
    """Whether the winner rests only on there being few old disks. A new database is on timeline 1."""
    votes = _counted(recess, ballots, members)
    used = any(vote.position.timeline > 1 for vote in votes.values())
    return used and not members.quorum([node for node, vote in votes.items() if vote.proven])


def all_empty(recess: Term, ballots: Ballots, members: Members) -> bool:
    """Whether no node has ever had a database."""
    had_one = any(vote.damaged or vote.surplus for vote in _cast(recess, ballots, members).values())
    return all_lost(recess, ballots, members) and not had_one and members.version == CONFIGURED


def all_lost(recess: Term, ballots: Ballots, members: Members) -> bool:
    votes = _cast(recess, ballots, members)
    return {node for node, vote in votes.items() if vote.position == EMPTY} == members.electorate


def rival_databases(recess: Term, ballots: Ballots, members: Members) -> bool:
    return len({vote.system for vote in _counted(recess, ballots, members).values() if vote.system}) > 1


def too_much_damage(recess: Term, ballots: Ballots, members: Members) -> bool:
    return _counted(recess, ballots, members) != _cast(recess, ballots, members)


def _counted(recess: Term, ballots: Ballots, members: Members) -> dict[int, Vote]:
    """A damaged disk counts as empty only while a minority is lost, or shown to be old.

    Giving up more is the operator's decision.
    """
    votes = _cast(recess, ballots, members)
    lost = {node for node, vote in votes.items() if vote.position == EMPTY and not vote.surplus}
    old = votes.keys() == members.electorate and (
        max(vote.followed for vote in votes.values()) > max(vote.position for vote in votes.values())
    )
    least = 2 * old  # the damaged disk, and that of the primary which it followed
    too_many = any(2 * max(len(group & lost), least) > len(group) for group in members.groups)
    return {node: vote for node, vote in votes.items() if not (vote.damaged and too_many)}


def _cast(recess: Term, ballots: Ballots, members: Members) -> dict[int, Vote]:
    votes = {node: ballots.get(node) for node in members.electorate}
    return {node: vote for node, vote in votes.items() if vote and vote.recess == recess.id}
