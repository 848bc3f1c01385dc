"""Which standbys may confirm a primary's commits."""

import asyncio
from collections.abc import Callable

from enbanc.replica.probe import Probe, Reading
from enbanc.replica.settings import any_one_of
from enbanc.replica.status import POLL_S, Peers


async def admit(probe: Probe, latest: Callable[[], Reading | None], peers: Peers) -> None:
    """As primary, admits only those that have been seen on its timeline. As standby, admits none.

    PostgreSQL believes whatever position a standby reports, even one on a branch that was abandoned.
    """
    admitted: set[str] = set()
    timeline = 0
    while True:
        if (reading := latest()) and reading.primary:
            if reading.timeline != timeline:
                admitted, timeline = set(), reading.timeline
            for peer in peers.current().values():
                if peer.position.timeline == reading.timeline:
                    admitted.add(peer.name)
                elif not peer.proven:
                    admitted.discard(peer.name)
            if reading.witnesses != any_one_of(admitted):
                now = await probe.read()
                if now and now.primary and now.timeline == timeline:
                    await probe.accept_witnesses(admitted)
        elif reading and reading.witnesses != any_one_of([]):
            await probe.accept_witnesses([])
        await asyncio.sleep(POLL_S / 2)
