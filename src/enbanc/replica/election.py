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
    timeline: int = 0
    """The appointee's timeline before its promotion."""

    @property
    def primary(self) -> int | None:
        return None if self.in_recess else self.appointee


class Vote(msgspec.Struct, frozen=True):
    recess: str
    position: Position
    proven: bool
    """Whether the node has caught up with a primary since it started. If not, its disk may be an old one."""
    system: str = ""
    """The identifier that a database gets when it is created."""
    damaged: bool = False
    """Whether it votes as empty because its database does not open."""


def winners(recess: Term, ballots: Mapping[int, Vote | None]) -> set[int]:
    """The nodes that are known to hold every acknowledged commit. Any one of them may take office."""
    votes = _counted(recess, ballots)
    if not votes or rival_databases(recess, ballots):
        return set()
    best = max(vote.position for vote in votes.values())
    if best == EMPTY or not (len(votes) == NODES or _majority_suffices(recess, votes, best)):
        return set()
    return {node for node, vote in votes.items() if vote.position == best}


def all_empty(recess: Term, ballots: Mapping[int, Vote | None]) -> bool:
    return [vote.position for vote in _counted(recess, ballots).values()] == [EMPTY] * NODES


def rival_databases(recess: Term, ballots: Mapping[int, Vote | None]) -> bool:
    return len({vote.system for vote in _counted(recess, ballots).values() if vote.system}) > 1


def _majority_suffices(recess: Term, votes: Mapping[int, Vote], best: Position) -> bool:
    """Two proven nodes do, unless the absent one may have begun a timeline that neither has seen.

    The winner would then number its own timeline the same, and two histories could not be told apart.
    """
    proven = {node for node, vote in votes.items() if vote.proven}
    return len(proven) > NODES // 2 and (recess.appointee in proven or best.timeline > recess.timeline)


def too_much_damage(recess: Term, ballots: Mapping[int, Vote | None]) -> bool:
    return _counted(recess, ballots) != _cast(recess, ballots)


def _counted(recess: Term, ballots: Mapping[int, Vote | None]) -> dict[int, Vote]:
    """A damaged disk counts as empty only if no other is. Giving up two disks is the operator's decision."""
    votes = _cast(recess, ballots)
    several = sum(vote.position == EMPTY for vote in votes.values()) > 1
    return {node: vote for node, vote in votes.items() if not (vote.damaged and several)}


def _cast(recess: Term, ballots: Mapping[int, Vote | None]) -> dict[int, Vote]:
    return {node: vote for node, vote in ballots.items() if vote and vote.recess == recess.id}
