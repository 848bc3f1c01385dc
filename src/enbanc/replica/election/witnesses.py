"""Which standbys may confirm a primary's commits, and how many must."""

import asyncio
from collections.abc import Callable, Iterable
from typing import NamedTuple, NoReturn

import structlog

from enbanc.replica.election.members import Version
from enbanc.replica.election.rules import Position, Vote
from enbanc.replica.health.status import POLL_S, Peers, Status
from enbanc.replica.postgres.probe import Probe, Reading
from enbanc.replica.postgres.settings import NOBODY, any_of

log = structlog.get_logger()


class Mark(NamedTuple):
    """Every commit beyond this place waits for a quorum of these members."""

    members: Version
    position: Position


class Cover(NamedTuple):
    """Each commit that this node has confirmed is before this place, or one of these confirmed it too."""

    position: Position
    names: frozenset[str]

    def proves(self, vote: Vote, others: Iterable[Status]) -> bool:
        """Whether a primary whose PostgreSQL crashed, and so cannot say where its log ended, has them all."""
        theirs = {peer.name: peer.vote for peer in others if peer.vote and peer.vote.recess == vote.recess}
        passed = {name for name, each in theirs.items() if each.proven and each.position <= vote.position}
        same = vote.position.timeline == self.position.timeline
        return same and vote.position >= self.position and self.names <= passed


class Witnesses:
    def __init__(self, index: int, peers: Peers) -> None:
        self.mark: Mark | None = None
        self.cover: Cover | None = None
        self._index = index
        self._peers = peers
        self._admitted: dict[int, str] = {}

    async def admit(
        self, probe: Probe, latest: Callable[[], Reading | None], serving: Callable[[], bool]
    ) -> NoReturn:
        """As primary, admits only those that have been seen on its timeline. As standby, admits none.

        PostgreSQL believes whatever position a standby reports, even one on a branch that was abandoned.
        Each node has one name at a time, so a machine that was replaced but still runs confirms nothing.
        """
        timeline, sent = 0, NOBODY
        while True:
            if (reading := latest()) and reading.primary and serving():
                if reading.timeline != timeline:
                    self._admitted, self.mark, timeline = {}, None, reading.timeline
                version, present = self._peers.members.version, self._present(reading)
                count = self._peers.members.confirmations(self._index, present)
                setting = any_of(count, present.values()) if count else NOBODY
                marked = self.mark and self.mark.members == version
                if not (reading.witnesses == setting == sent and marked and self.cover):
                    now = await probe.read()
                    if now and now.primary and now.timeline == timeline and serving():
                        if reading.witnesses == now.witnesses == setting == sent:
                            self.mark = self.mark if marked else Mark(version, now.position)
                            self.cover = Cover(now.position, frozenset(present.values() if count else ()))
                            log.info("admitted", witnesses=len(self.cover.names))
                        else:
                            self.cover = None
                            await probe.accept_witnesses(sent := setting)
            elif reading and reading.witnesses != NOBODY:
                await probe.accept_witnesses(sent := NOBODY)
            await asyncio.sleep(POLL_S / 2)

    def note(self, reading: Reading | None) -> None:
        """Under another primary this node confirms more, but not before its status shows that it follows."""
        if reading and self.cover and (reading.streaming or reading.timeline > self.cover.position.timeline):
            self.cover = None

    def _present(self, reading: Reading) -> dict[int, str]:
        """PostgreSQL knows no joint quorums. Leaving the silent out keeps the count for one within reach.

        One that is neither heard nor connected is always left out, so that the cover does without it.
        """
        members, heard = self._peers.members, self._peers.current()
        for index, peer in heard.items():
            if peer.position.timeline == reading.timeline:
                self._admitted[index] = peer.name
            elif not peer.proven:
                self._admitted.pop(index, None)
        eligible = members.electorate.intersection(heard) if members.joint else members.electorate
        self._admitted = {index: name for index, name in self._admitted.items() if index in eligible}
        return {n: name for n, name in self._admitted.items() if n in heard or name in reading.followers}
