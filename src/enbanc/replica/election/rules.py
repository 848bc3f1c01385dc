"""Who may become primary. No clock decides it: timers only choose when to ask.

A commit is acknowledged once the primary and either standby hold it, so any two nodes hold every
acknowledged commit between them. A new primary is chosen in a *recess*: each voter first stops taking
the old primary's log, and then says how far its own reaches. The longest log wins.
"""

from collections.abc import Mapping
from typing import NamedTuple

import msgspec

from enbanc.replica.config import NODES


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
    proven: bool
    """Whether the node has caught up with a primary since it started. If not, its disk may be an old one."""
    system: str = ""
    """The identifier that a database gets when it is created."""
    damaged: bool = False
    """Whether it votes as empty although it had a database, which may have held the last commits."""
    surplus: bool = False
    """Whether it votes as empty because it gave its database up, having seen both others hold all of it."""
    followed: Position = EMPTY
    """If it is damaged, how far it had replayed a primary's log. That primary's disk had as much."""


def others_suffice(primary: Position, third: Position) -> bool:
    """Whether a node that has stopped may give its database up, given what the others say after that.

    Every acknowledged commit is then on both of them, and so is each later one until this node is back.
    """
    return third.timeline == primary.timeline and third.lsn >= primary.lsn


def winners(recess: Term, ballots: Mapping[int, Vote | None]) -> set[int]:
    """The nodes that are known to hold every acknowledged commit. Any one of them may take office."""
    votes = _counted(recess, ballots)
    if not votes or rival_databases(recess, ballots):
        return set()
    best = max(vote.position for vote in votes.values())
    proven = sum(vote.proven for vote in votes.values())
    if best == EMPTY or not (len(votes) == NODES or proven > NODES // 2):
        return set()
    return {node for node, vote in votes.items() if vote.position == best}


def all_empty(recess: Term, ballots: Mapping[int, Vote | None]) -> bool:
    """Whether no node has ever had a database."""
    votes = _cast(recess, ballots).values()
    return [(vote.position, vote.damaged or vote.surplus) for vote in votes] == [(EMPTY, False)] * NODES


def all_lost(recess: Term, ballots: Mapping[int, Vote | None]) -> bool:
    return [vote.position for vote in _cast(recess, ballots).values()] == [EMPTY] * NODES


def rival_databases(recess: Term, ballots: Mapping[int, Vote | None]) -> bool:
    return len({vote.system for vote in _counted(recess, ballots).values() if vote.system}) > 1


def too_much_damage(recess: Term, ballots: Mapping[int, Vote | None]) -> bool:
    return _counted(recess, ballots) != _cast(recess, ballots)


def _counted(recess: Term, ballots: Mapping[int, Vote | None]) -> dict[int, Vote]:
    """A damaged disk counts as empty only if no other is lost, or shown to be old.

    Giving up two is the operator's decision.
    """
    votes = _cast(recess, ballots)
    several = sum(vote.position == EMPTY and not vote.surplus for vote in votes.values()) > 1
    if len(votes) == NODES:
        several |= max(vote.followed for vote in votes.values()) > max(v.position for v in votes.values())
    return {node: vote for node, vote in votes.items() if not (vote.damaged and several)}


def _cast(recess: Term, ballots: Mapping[int, Vote | None]) -> dict[int, Vote]:
    return {node: vote for node, vote in ballots.items() if vote and vote.recess == recess.id}
