"""A gateway's connections to all coordinators."""

import asyncio
import random
from collections.abc import Callable, Iterable
from typing import NoReturn

import msgspec

from enbanc.wire.channel import Channel, dial
from enbanc.wire.feed import Cancel, Commit, Commits, Nudge, Status, ToGateway

_INBOX: msgspec.msgpack.Decoder[ToGateway] = msgspec.msgpack.Decoder(ToGateway)
_DOUBT_S = 0.75


class Feeds:
    """Follows coordinators. The callbacks run on the event loop and must not block.

    `on_status` is called after each status and each lost connection. `on_gap` is called whenever
    commits may have been missed: the gateway should then look in the store for its open streams.
    """

    def __init__(
        self,
        on_commits: Callable[[list[Commit]], None],
        on_status: Callable[[], None],
        on_gap: Callable[[], None],
    ) -> None:
        self.on_commits = on_commits
        self.on_status = on_status
        self.on_gap = on_gap
        self.live: dict[_Feed, Status] = {}
        self._dialers: dict[str, asyncio.Task[NoReturn]] = {}

    def follow(self, addresses: Iterable[str]) -> None:
        """Hold a connection to each of these feed addresses, and to no other."""
        wanted = set(addresses)
        for address in self._dialers.keys() - wanted:
            self._dialers.pop(address).cancel()
        for address in wanted - self._dialers.keys():
            self._dialers[address] = asyncio.create_task(dial(address, lambda: _Feed(self)))

    async def close(self) -> None:
        dialers = list(self._dialers.values())
        self.follow(())
        await asyncio.gather(*dialers, return_exceptions=True)

    @property
    def statuses(self) -> list[Status]:
        """The last word of every connected coordinator."""
        return list(self.live.values())

    def absent(self, roster: str) -> list[str] | None:
        """Why a session could not start now: [] if it could, None if no coordinator serves the roster."""
        known = [status.absent[roster] for status in self.live.values() if roster in status.absent]
        return min(known, key=len, default=None)

    def waiting_for(self, session: str, roster: str) -> list[str]:
        """The firms that an open session is paused for. Sessions move to a coordinator that lacks none."""
        for status in self.live.values():
            if session in status.paused:
                return status.paused[session]
        known = [status.silent[roster] for status in self.live.values() if roster in status.silent]
        return min(known, key=len, default=[])

    def choose(self, roster: str) -> str | None:
        """The coordinator that should own a new session: the least busy of those best able to serve it."""

        def burden(feed: _Feed) -> tuple[bool, int, int, float]:
            status = self.live[feed]
            doubtful = feed.quiet_s > _DOUBT_S
            return doubtful, len(status.absent[roster]), status.sessions + feed.chosen, random.random()

        able = [feed for feed, status in self.live.items() if roster in status.absent]
        if not able:
            return None
        feed = min(able, key=burden)
        feed.chosen += 1
        return self.live[feed].coordinator

    def nudge(self, session: str, coordinator: str | None) -> None:
        """Tell the chosen coordinator that a new session is in the store."""
        for feed, status in self.live.items():
            if status.coordinator == coordinator:
                feed.send(Nudge(session))

    def cancel(self, session: str) -> None:
        """Tell whoever owns a session that it was closed in the store."""
        for feed in self.live:
            feed.send(Cancel(session))


class _Feed(Channel[ToGateway]):
    def __init__(self, feeds: Feeds) -> None:
        super().__init__(_INBOX, timeout_s=2.0, max_message=1 << 26, max_queue=1 << 22)
        self.chosen = 0
        self._feeds = feeds

    def on_message(self, message: ToGateway) -> None:
        if isinstance(message, Commits):
            self._feeds.on_commits(message.commits)
            return
        new = self not in self._feeds.live
        self._feeds.live[self] = message
        self.chosen = 0
        self._feeds.on_status()
        if new:
            self._feeds.on_gap()

    def on_close(self, reason: str) -> None:
        if self._feeds.live.pop(self, None):
            self._feeds.on_status()
            self._feeds.on_gap()
