"""A gateway's connections to all coordinators."""

import asyncio
import itertools
import math
import random
import time
from collections.abc import Callable, Iterable, Iterator
from functools import partial

import msgspec

from enbanc.chores import persist
from enbanc.domain import events
from enbanc.wire.cells import Affinity, Bid, choose
from enbanc.wire.channel import Channel, Guard, encode
from enbanc.wire.dialling import dial
from enbanc.wire.evaluation import Passage, PassageLoss
from enbanc.wire.feed import (
    Audit,
    AuditResult,
    Beat,
    Cancel,
    Commits,
    Gone,
    Nudge,
    SavedTokens,
    ServerFigures,
    ServerName,
    ServerNews,
    ServerStatus,
    Spenders,
    Status,
    Survey,
    ToGateway,
    View,
)
from enbanc.wire.identity.credentials import Credentials, Role
from enbanc.wire.link import Revocations
from enbanc.wire.silences import Silences
from enbanc.wire.versions import OtherVersions

_INBOX: msgspec.msgpack.Decoder[ToGateway] = msgspec.msgpack.Decoder(ToGateway)
_DOUBT_S = 0.75
_SURVEY_S = 0.4
"""How long a report waits for a coordinator's figures."""
_FRESH_S = 0.25
"""Figures so recent are used again, so that no client can keep the coordinators busy with surveys."""
_BEST_FIRST = "serving", "silent", "refused"


class Feeds:
    """Follows coordinators. The callbacks run on the event loop and must not block.

    `on_status` is called after each status and each lost connection. `on_gap` is called whenever
    commits may have been missed: the gateway should then look in the store for its open streams.
    """

    def __init__(
        self,
        on_commits: Callable[[list[SavedTokens]], None],
        on_status: Callable[[], None],
        on_gap: Callable[[], None],
        credentials: Credentials | None = None,
    ) -> None:
        self.credentials = credentials
        self.on_commits = on_commits
        self.on_status = on_status
        self.on_gap = on_gap
        self.live: dict[_Feed, Status] = {}
        self.silences = Silences()
        self.paused: dict[str, list[str]] = {}
        """Every coordinator's `paused`. It is replaced, and never changed."""
        self.servers: dict[ServerName, ServerStatus] = {}
        """Each connected server, as the coordinator with the best view sees it. Its `FIGURES` may be old."""
        self.revision = 0
        """Counts the changes to what any coordinator says of a server."""
        self._named: dict[str | None, Status] = {}
        """By coordinator, as of the last review."""
        self.names: dict[str, str] = {}
        """Who was last heard at each address."""
        self.other_versions = OtherVersions()
        self._dialers: dict[str, asyncio.Task[None]] = {}
        self._passages = itertools.count()

    def follow(self, addresses: Iterable[str]) -> None:
        """Hold a connection to each of these feed addresses, and to no other."""
        wanted = set(addresses)
        for address in self._dialers.keys() - wanted:
            self._dialers.pop(address).cancel()
            self.names.pop(address, None)
        for address in wanted - self._dialers.keys():
            self._dialers[address] = asyncio.create_task(
                persist(partial(dial, address, partial(_Feed, self, address)))
            )

    async def close(self) -> None:
        dialers = list(self._dialers.values())
        self.follow(())
        await asyncio.gather(*dialers, return_exceptions=True)

    @property
    def statuses(self) -> list[Status]:
        """The last word of every connected coordinator."""
        return list(self.live.values())

    @property
    def views(self) -> list[View]:
        return [View(status, feed.servers.values()) for feed, status in self.live.items()]

    def links(self) -> Iterator[ServerStatus]:
        """Each server, once for each coordinator that it is connected to."""
        return itertools.chain.from_iterable(feed.servers.values() for feed in self.live)

    async def survey(self) -> list[View]:
        """As `views`, with the servers' present figures. It does not wait long for a coordinator."""
        since = time.monotonic() - _FRESH_S
        asked = [feed.ask() for feed in self.live if feed.surveyed_at < since and feed.quiet_s <= _DOUBT_S]
        if asked:
            await asyncio.wait(asked, timeout=_SURVEY_S)
        return [
            View(status, list(feed.servers.values()), feed.earlier if feed.surveyed_at >= since else None)
            for feed, status in self.live.items()
        ]

    def absent(self, roster: str) -> list[str] | None:
        """Why a session could not start now: [] if it could, None if no coordinator serves the roster.

        A firm that heartbeats and answers nothing seems well to an idle coordinator.
        """
        known = [status.absent[roster] for status in self.live.values() if roster in status.absent]
        return (min(known, key=len) or self.silences.everywhere.get(roster, [])) if known else None

    def waiting_for(self, session: str, roster: str, owner: str | None = None) -> list[str]:
        """The firms that an open session is paused for. Where coordinators differ, its `owner` decides."""
        status = self._named.get(owner)
        silent = self.silences.at(status, roster) if status else self.silences.everywhere.get(roster, [])
        if silent and status:
            silent = [firm for firm in silent if firm in status.absent.get(roster, ())] or silent
        own = self.paused.get(session)
        return sorted({*own, *silent}) if own else silent

    def note_servers(self, names: Iterable[ServerName]) -> None:
        """What some coordinator says of these has changed."""
        self.revision += 1
        for name in names:
            if seen := [feed.servers[name] for feed in self.live if name in feed.servers]:
                self.servers[name] = min(seen, key=lambda server: _BEST_FIRST.index(server.state))
            else:
                self.servers.pop(name, None)

    def review(self) -> None:
        """Take in a change to `_bearing`, or a lost connection."""
        statuses = self.statuses
        self.silences.review(self.views, time.monotonic())
        self._named = {status.coordinator: status for status in statuses}
        self.paused = {}
        for session, firms in (each for status in statuses for each in status.paused.items()):
            self.paused[session] = [*self.paused.get(session, ()), *firms]

    def place(self, session: str, *, begun: bool = False) -> events.Queued | None:
        """Counted from 1 over all coordinators, or None if the session is in no queue.

        One that has `begun` awaits no first token, whatever an old status says.
        """
        queues = [status.queue for status in self.live.values()]
        own = next((queue[session] for queue in queues if session in queue), None)
        if own is None or (begun and not (own.held_back or own.lacks_room)):
            return None
        place = 1 + sum(other < own for queue in queues for other in queue.values())
        return events.Queued(
            place, None, "share" if own.held_back else "room" if own.lacks_room else "reading"
        )

    def choose(self, roster: str, affinity: Affinity | None = None) -> str | None:
        """The coordinator that should own a new session, among those best able to serve it."""
        feed = self._best(roster, affinity)
        if feed is None:
            return None
        feed.chosen += 1
        return self.live[feed].coordinator

    def tell(self, owner: str | None, message: Nudge | Cancel) -> None:
        self._write(owner, encode(message))

    def _write(self, owner: str | None, frames: bytes) -> None:
        for feed, status in self.live.items():
            if status.coordinator == owner:
                feed.write(frames)

    def cancel(self, session: str, *, deleted: bool = False) -> None:
        """Tell whoever owns a session that it was closed in the store."""
        for feed in self.live:
            feed.send(Cancel(session, deleted))

    def tell_all(self, message: Beat) -> None:
        for feed in self.live:
            feed.send(message)

    def tell_spenders(self) -> None:
        spenders = Spenders.of(status.spending for status in self.live.values())
        for feed in self.live if spenders.users else ():
            feed.send(spenders)

    async def audit(self, session: str, roster: str) -> AuditResult:
        """Replay a session through the live firms. It takes a round trip for each token."""
        feed = self._best(roster) or next(iter(self.live), None)
        if feed is None:
            return AuditResult(session, "unavailable", "no coordinator is running")
        if session not in feed.audits:
            feed.audits[session] = asyncio.get_running_loop().create_future()
            feed.send(Audit(session))
        return await asyncio.shield(feed.audits[session])

    async def evaluate(self, roster: str, tokens: list[int]) -> PassageLoss:
        """If no coordinator answers, the firms count as unavailable, and none is named."""
        number, feed = next(self._passages), self._best(roster) or next(iter(self.live), None)
        if feed is None:
            return PassageLoss(number, refusal="firm_unavailable")
        feed.losses[number] = asyncio.get_running_loop().create_future()
        feed.send(Passage(number, roster, tokens))
        return await asyncio.shield(feed.losses[number])

    def _best(self, roster: str, affinity: Affinity | None = None) -> "_Feed | None":
        def flaws(feed: _Feed) -> tuple[int, int, bool]:
            status = self.live[feed]
            doubtful = feed.quiet_s > _DOUBT_S or status.draining or not status.fit
            return len(status.absent[roster]), len(self.silences.at(status, roster)), doubtful

        def bid(feed: _Feed) -> Bid:
            status = self.live[feed]
            return Bid(status.sessions + feed.chosen, status.lag_s, status.cell, status.place)

        able = {feed: flaws(feed) for feed, status in self.live.items() if roster in status.absent}
        least = min(able.values(), default=None)
        best = [feed for feed, each in able.items() if each == least]
        random.shuffle(best)  # or all gateways would break a tie alike
        return best[choose([*map(bid, best)], affinity)] if best else None


class _Feed(Channel[ToGateway]):
    def __init__(self, feeds: Feeds, address: str) -> None:
        guard = Guard(feeds.credentials, (Role.COORDINATOR,)) if feeds.credentials else None
        super().__init__(_INBOX, guard, timeout_s=2.0, max_message=1 << 26, max_queue=1 << 26)
        self.chosen = 0
        self.servers: dict[ServerName, ServerStatus] = {}
        self.earlier: list[ServerStatus] = []
        self.surveyed_at = -math.inf
        self._answer: asyncio.Future[None] | None = None
        self.audits: dict[str, asyncio.Future[AuditResult]] = {}
        self.losses: dict[int, asyncio.Future[PassageLoss]] = {}
        self._feeds = feeds
        self._address = address

    def ask(self) -> asyncio.Future[None]:
        if self._answer is None:
            self._answer = asyncio.get_running_loop().create_future()
            self.send(Survey())
        return self._answer

    def on_nobody(self) -> None:
        if name := self._feeds.names.pop(self._address, None):
            for feed in self._feeds.live:
                feed.send(Gone(name))

    def on_message(self, message: ToGateway) -> None:
        feeds = self._feeds
        match message:
            case Commits(commits):
                feeds.on_commits(commits)
            case Status():
                before = feeds.live.get(self)
                feeds.live[self], self.chosen = message, 0
                feeds.names[self._address] = message.coordinator
                if before is None:
                    feeds.note_servers(self.servers)
                if before is None or _bearing(before) != _bearing(message):
                    feeds.review()
                feeds.on_status()
                if before is None:
                    feeds.on_gap()
            case ServerNews():
                self._hear(message)
            case ServerFigures(servers, earlier):
                self.servers = {(each.firm, each.server): each for each in servers}
                self.earlier, self.surveyed_at = earlier, time.monotonic()
                if answer := self._answer:
                    self._answer = None
                    answer.set_result(None)
            case AuditResult(session) if session in self.audits:
                self.audits.pop(session).set_result(message)
            case PassageLoss(number) if number in self.losses:
                self.losses.pop(number).set_result(message)
            case Revocations(pem) if feeds.credentials:
                feeds.credentials.learn(pem)

    def on_close(self, reason: str) -> None:
        self._feeds.other_versions.note(self)
        for session, finding in self.audits.items():
            finding.set_result(AuditResult(session, "unavailable", "the coordinator was lost; try again"))
        for number, loss in self.losses.items():
            loss.set_result(PassageLoss(number, refusal="firm_unavailable"))
        if self._feeds.live.pop(self, None):
            self._feeds.note_servers(self.servers)
            self._feeds.review()
            self._feeds.on_status()
            self._feeds.on_gap()

    def _hear(self, news: ServerNews) -> None:
        feeds, changed = self._feeds, {(each.firm, each.server): each for each in news.changed}
        for name in news.gone:
            self.servers.pop(name, None)
        self.servers |= changed
        if changed or news.gone:
            feeds.note_servers([*news.gone, *changed])
            if feeds.silences.in_cells:  # An idle cell's verdict depends on which servers it has.
                feeds.review()


def _bearing(status: Status) -> tuple[object, ...]:
    """All of a status that bears on which sessions are paused. It seldom changes."""
    held = {roster: count > 0 for roster, count in status.rosters.items()}
    return status.absent, status.silent, status.paused, status.fit, status.cell, held
