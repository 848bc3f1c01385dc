"""Which standbys may confirm a primary's commits."""

import asyncio
from collections.abc import Callable

from enbanc.replica.health.status import POLL_S, Peers
from enbanc.replica.postgres.probe import Probe, Reading
from enbanc.replica.postgres.settings import any_one_of


async def admit(probe: Probe, latest: Callable[[], Reading | None], peers: Peers) -> None:
    """As primary, admits only those that have been seen on its timeline. As standby, admits none.

    PostgreSQL believes whatever position a standby reports, even one on a branch that was abandoned.
    Each node has one name at a time, so a machine that was replaced but still runs confirms nothing.
    """
    admitted: dict[int, str] = {}
    timeline = 0
    while True:
        if (reading := latest()) and reading.primary:
            if reading.timeline != timeline:
                admitted, timeline = {}, reading.timeline
            for index, peer in peers.current().items():
                if peer.position.timeline == reading.timeline:
                    admitted[index] = peer.name
                elif not peer.proven:
                    admitted.pop(index, None)
            if reading.witnesses != any_one_of(admitted.values()):
                now = await probe.read()
                if now and now.primary and now.timeline == timeline:
                    await probe.accept_witnesses(admitted.values())
        elif reading and reading.witnesses != any_one_of([]):
            await probe.accept_witnesses([])
        await asyncio.sleep(POLL_S / 2)
