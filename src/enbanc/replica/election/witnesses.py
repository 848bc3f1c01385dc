"""Which standbys may confirm a primary's commits, and how many must."""

import asyncio
from collections.abc import Callable
from typing import NamedTuple, NoReturn

from enbanc.replica.election.members import Version
from enbanc.replica.election.rules import Position
from enbanc.replica.health.status import POLL_S, Peers
from enbanc.replica.postgres.probe import Probe, Reading
from enbanc.replica.postgres.settings import NOBODY, any_of


class Mark(NamedTuple):
    """Every commit beyond this place waits for a quorum of these members."""

    members: Version
    position: Position


class Witnesses:
    def __init__(self, index: int, peers: Peers) -> None:
        self.mark: Mark | None = None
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
        timeline = 0
        while True:
            if (reading := latest()) and reading.primary and serving():
                if reading.timeline != timeline:
                    self._admitted, self.mark, timeline = {}, None, reading.timeline
                version, setting = self._peers.members.version, self._setting(timeline)
                if reading.witnesses != setting or not (self.mark and self.mark.members == version):
                    now = await probe.read()
                    if now and now.primary and now.timeline == timeline and serving():
                        if reading.witnesses == now.witnesses == setting:
                            self.mark = Mark(version, now.position)
                        else:
                            await probe.accept_witnesses(setting)
            elif reading and reading.witnesses != NOBODY:
                await probe.accept_witnesses(NOBODY)
            await asyncio.sleep(POLL_S / 2)

    def _setting(self, timeline: int) -> str:
        """PostgreSQL knows no joint quorums. Leaving the silent out keeps the count for one within reach."""
        members, heard = self._peers.members, self._peers.current()
        for index, peer in heard.items():
            if peer.position.timeline == timeline:
                self._admitted[index] = peer.name
            elif not peer.proven:
                self._admitted.pop(index, None)
        eligible = members.electorate.intersection(heard) if members.joint else members.electorate
        self._admitted = {index: name for index, name in self._admitted.items() if index in eligible}
        count = members.confirmations(self._index, self._admitted)
        return any_of(count, self._admitted.values()) if count else NOBODY
