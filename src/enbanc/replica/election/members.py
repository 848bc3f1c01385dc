"""Which nodes make up the store, and the steps by which a primary changes that.

Newcomers first catch up as *learners*, which neither vote nor confirm commits. Then the members are *joint*:
commits and elections need a majority of the old voters and one of the new. Then the old ones are dropped.
So the quorums of any two neighbouring steps overlap. See journal/members.md.
"""

import itertools
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple, Self

import msgspec
from msgspec.structs import replace


class Version(NamedTuple):
    """These compare as tuples, so a later primary's word overrides a step that few nodes heard of."""

    timeline: int = 0
    step: int = 0


CONFIGURED = Version()
"""The version of a list that comes from a node's settings, and from no primary."""
_FORCED_STEPS = 1000


class Members(msgspec.Struct, frozen=True):
    nodes: dict[int, str]
    """The address of every node that takes part, by a number that it keeps for as long as it does."""
    voters: frozenset[int]
    wanted: frozenset[int]
    """The voters once the change that is under way has ended."""
    joint: bool = False
    version: Version = CONFIGURED
    system: str = ""
    """The identifier of the database whose primary wrote this."""

    @classmethod
    def of(cls, nodes: Sequence[str]) -> Self:
        everyone = frozenset(range(len(nodes)))
        return cls(dict(enumerate(nodes)), everyone, everyone)

    @property
    def changing(self) -> bool:
        return self.voters != self.wanted

    @property
    def groups(self) -> tuple[frozenset[int], ...]:
        """A quorum has a majority of each."""
        return (self.voters, self.wanted) if self.joint else (self.voters,)

    @property
    def electorate(self) -> frozenset[int]:
        return frozenset[int]().union(*self.groups)

    @property
    def announcement(self) -> str:
        """What clients are told. Until the first change, they go by their own settings."""
        return "" if self.version == CONFIGURED else ",".join(self.nodes.values())

    def index(self, node: str) -> int | None:
        return next((index for index, each in self.nodes.items() if each == node), None)

    def addresses(self, indexes: Iterable[int]) -> set[str]:
        return {self.nodes[index] for index in indexes}

    def drops(self, earlier: Self) -> bool:
        """Whether a node has lost its vote. If it was primary, its standbys may be ahead of every voter."""
        return not earlier.addresses(earlier.electorate) <= self.addresses(self.electorate)

    def quorum(self, nodes: Collection[int]) -> bool:
        return all(2 * len(group.intersection(nodes)) > len(group) for group in self.groups)

    def confirmations(self, primary: int, standbys: Collection[int]) -> int | None:
        """How many of these standbys, whichever they are, make a quorum with the primary."""
        for count in range(1, len(standbys) + 1):
            if all(self.quorum({primary, *some}) for some in itertools.combinations(standbys, count)):
                return count
        return None

    def towards(self, wanted: Sequence[str], timeline: int) -> Self:
        """The first step of a change, by the primary of this timeline.

        One that is joint can only turn round, which leaves the quorums as they are.
        """
        if timeline < self.version.timeline or set(wanted) == self.addresses(self.wanted):
            return self
        if not self.joint:
            return self._wanting(wanted)._issued(timeline)
        back = replace(self, voters=self.wanted, wanted=self.voters)
        return back._issued(timeline) if set(wanted) == self.addresses(self.voters) else self

    def forced(self, wanted: Sequence[str], timeline: int) -> Self:
        """The operator's word, with no primary. It outranks any step that a cut-off one took by itself."""
        members, version = self._wanting(wanted), Version(timeline, self.version.step + _FORCED_STEPS)
        return replace(members, voters=members.wanted, joint=False, version=version)._issued(timeline)

    def moved(self, nodes: Sequence[str], timeline: int) -> Self:
        """The same store at other addresses, once a quorum of its disks is there."""
        return replace(self.of(nodes), version=self.forced(nodes, timeline).version)

    def _wanting(self, wanted: Sequence[str]) -> Self:
        free = (index for index in itertools.count() if index not in self.nodes)
        chosen = {next(free) if (index := self.index(node)) is None else index: node for node in wanted}
        return replace(self, nodes=self.nodes | chosen, wanted=frozenset(chosen))

    def advanced(self, timeline: int, holders: Mapping[int, Version]) -> Self:
        """The next step, if it is due. A new primary first makes the present one its own.

        `holders` have every commit that was confirmed under an earlier step, and are yet to vote against
        this primary. Each is given with the version on its disk.
        """
        if self.version == CONFIGURED or timeline < self.version.timeline:
            return self
        if timeline > self.version.timeline:
            return self._issued(timeline)
        ready = {node for node, version in holders.items() if version == self.version}
        if not (self.changing and self.quorum(ready)):
            return self
        if self.joint:
            return replace(self, voters=self.wanted, joint=False)._issued(timeline)
        return replace(self, joint=True)._issued(timeline) if self.wanted - self.voters <= ready else self

    def _issued(self, timeline: int) -> Self:
        nodes = {index: self.nodes[index] for index in sorted(self.voters | self.wanted)}
        return replace(self, nodes=nodes, version=Version(timeline, self.version.step + 1))


class Origin(msgspec.Struct, frozen=True):
    """Where a disk comes from, whose node has been started with a list that it does not know."""

    members: Members
    address: str


def vacated(origins: Collection[Origin]) -> Members | None:
    """The members that these disks have left, if the rest have no quorum and so can confirm nothing."""
    members = max((origin.members for origin in origins), key=lambda each: each.version)
    left = {origin.address for origin in origins if origin.address in origin.members.nodes.values()}
    return members if members.quorum([n for n, node in members.nodes.items() if node in left]) else None
