"""The firms' connections. A server is seated on a panel only if it is the very model in the roster."""

import asyncio
import itertools
import shlex
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Collection, Coroutine, Iterable, Sequence
from typing import Any, NamedTuple, get_args

import msgspec
import structlog

from enbanc.coordinator import costs
from enbanc.coordinator.cells.table import Table
from enbanc.coordinator.firms.delays import with_sample
from enbanc.coordinator.firms.directory import Directory
from enbanc.coordinator.firms.fleet import Fleet
from enbanc.coordinator.firms.panel import Line, Panel
from enbanc.coordinator.firms.trust import Trust
from enbanc.coordinator.firms.waits import Waits
from enbanc.coordinator.placement.carrier import Carrier, link_window
from enbanc.coordinator.prefix_cache.publisher import Publisher
from enbanc.coordinator.verify.events import Evidence
from enbanc.domain.outline import Outline
from enbanc.domain.roster import Roster
from enbanc.forest.errors import ProtocolError
from enbanc.store import StoreError
from enbanc.store.tables.registry import Heard, Seated
from enbanc.store.tables.standing import Cap, ServerId, Tenure
from enbanc.wire import link
from enbanc.wire.cells import Cell
from enbanc.wire.channel import BEAT_S, Channel, Guard
from enbanc.wire.evaluation import Evaluated
from enbanc.wire.feed import SILENCE_S, Delays, ServerState, ServerStatus
from enbanc.wire.fleet import Allotted, Apply, Leaving
from enbanc.wire.frames import LANES
from enbanc.wire.hearing import Testimony
from enbanc.wire.identity.credentials import Role
from enbanc.wire.link import (
    Accused,
    Certificate,
    Cover,
    Describe,
    Description,
    Doubts,
    Echo,
    Enrol,
    FromWorker,
    Frozen,
    Hello,
    Linked,
    MayLeave,
    Needed,
    Notice,
    Offer,
    Offers,
    Release,
    Serve,
    ServerReport,
    Welcome,
)
from enbanc.wire.reuse import Erased, Reused
from enbanc.wire.texts import Found
from enbanc.wire.twins import Doubt
from enbanc.wire.versions import OtherVersions

_INBOX: msgspec.msgpack.Decoder[FromWorker] = msgspec.msgpack.Decoder(FromWorker)
_REPLACEABLE_S = 1.0
_AWAY_S = 1.25
"""Longer than a stall, which must not change the table of cells."""
_NUMBER_TRIES, _NUMBER_S = 12, 0.25
"""A server waits so long for its number, since other coordinators say only later that its holder left."""
_WITNESSES = 4
_MOST_DOUBTS = 1 << 14
"""So many of a firm's are remembered. Any more are news each time."""
_RENEW_EVERY_S = 3600.0
_log = structlog.get_logger()
_Claim = tuple[str, int, str, str, str]


class DisputeCase(NamedTuple):
    """A dispute, with all that a hearing needs."""

    parties: list[ServerId]
    model: str
    banned: tuple[int, ...]
    evidence: Evidence


class Links:
    """`on_work` is called when an engine has something new, `on_change` when a server comes or goes."""

    def __init__(
        self, trust: Trust, timeout_s: float, on_work: Callable[[], None], on_change: Callable[[], None]
    ) -> None:
        self.trust = trust
        self.timeout_s = timeout_s
        self.on_work = on_work
        self.on_change = on_change
        self.on_reuse: Callable[[str, Reused], None] = lambda _firm, _reused: None
        self.on_evaluated: Callable[[Line, Evaluated], None] = lambda _line, _answer: None
        self.on_dispute: Callable[[dict[ServerId, str], DisputeCase | None], None] = lambda _reasons, _case: (
            None
        )
        self.on_testimony: Callable[[ServerId, Testimony], None] = lambda _server, _testimony: None
        self.on_accused: Callable[[str, Iterable[Accused]], None] = lambda _firm, _accused: None
        self.on_distrust: Callable[[str], None] = lambda _firm: None
        self.on_doubts: Callable[[str, frozenset[Doubt]], None] = lambda _firm, _news: None
        self.disputed: dict[ServerId, str] = {}
        """The servers that get no seat because an answer of theirs was contradicted, each with the story."""
        self.caps: dict[ServerId, Cap] = {}
        """Of every server that has connected and was not forgotten, but for those at work in other cells."""
        self._all_caps = self.caps
        self.tenures: dict[ServerId, Tenure] = {}
        self.elsewhere: frozenset[int] = frozenset()
        """The processes that other coordinators hear."""
        self._tenure_at: dict[ServerId, float] = {}
        self.panels: dict[str, Panel] = {}
        self.current = ""
        """The id of the roster that new sessions get."""
        self.servers: dict[tuple[str, int], Downlink] = {}
        self.answered_at: dict[str, float] = {}
        """For each firm, when one of its servers last answered work."""
        self.pinged_at: defaultdict[str, deque[float]] = defaultdict(lambda: deque(maxlen=_WITNESSES))
        """And when the latest few of its idle ones were asked for an echo."""
        self.left_at: dict[ServerId, float] = {}
        """When each server that has left was last heard."""
        self.doubts: defaultdict[str, set[Doubt]] = defaultdict(set)
        """By firm."""
        self.unvetted: dict[ServerId, float] = {}
        """When each was named in a doubt that we had missed. The store may have a dispute of it."""
        self.probes: dict[_Claim, bool] = {}
        """For a firm, server, model, probe digest and successor, whether the last two are the pinned ones."""
        self.other_versions = OtherVersions()
        self.directory = Directory()
        self.fleet = Fleet(self)
        self.ids = itertools.count()
        self._past: Counter[str] = Counter()

    def counters(self) -> Counter[str]:
        """The sum of all engines' counters, those of drained rosters included."""
        total = self._past.copy()
        for panel in self.panels.values():
            total.update(panel.engine.counters)
        return total

    def require(self, rosters: Collection[Roster]) -> None:
        """Tell each server which of its firm's models are in these rosters, which are all that are in use."""
        for (firm, _), server in list(self.servers.items()):
            models = frozenset(
                each.model for roster in rosters for each in roster.members if each.firm == firm
            )
            if server.needed != models:
                server.needed = models
                server.send(Needed(models))

    def add(self, panel: Panel) -> None:
        self.panels[panel.id] = panel
        panel.expect(self.caps)
        self.assign(panel)
        heard = self.left_at | {ServerId(*name): server.heard_at for name, server in self.servers.items()}
        for name in sorted(heard, key=heard.__getitem__):
            panel.backdate(name.firm, heard[name])
        for server in list(self.servers.values()):
            server.review()

    def publish(self, table: Table, sound: Sequence[str]) -> None:
        """Act on the table of cells. The `sound` coordinators of our cell get its new sessions."""
        if self.directory.publish(table, sound, self.servers.values()):
            self.expect(self._all_caps)
            self.on_change()
            for panel in self.panels.values():
                self.assign(panel)

    def assign(self, panel: Panel) -> None:
        """The table needs the store to learn of a server. In a lone cell, that has copies meanwhile."""
        shares = self.directory.shares(panel.firms)
        for seat in panel.seats.values():
            if shares[seat.firm] and not self.directory.is_guest(panel.firms[seat.firm], seat.number):
                shares[seat.firm].setdefault(seat.number, 0.0)
        panel.engine.assign(shares, self.directory.positions)

    def expect(self, caps: dict[ServerId, Cap]) -> None:
        self._all_caps = caps
        caps = {server: cap for server, cap in caps.items() if not self.directory.serves_others(*server)}
        if caps != self.caps:
            self.caps = caps
            for panel in self.panels.values():
                panel.expect(caps)

    def hear_disputes(self, panel: Panel) -> None:
        """Nobody can tell which of two answers is the wrong one, so both servers go, until a hearing."""
        reasons: dict[ServerId, str] = {}
        while panel.engine.disputes:
            (firm, numbers), evidence = panel.engine.disputes.popitem()
            servers = [ServerId(panel.firms[firm], number) for number in sorted(numbers)]
            story = f"{' and '.join(map(str, servers))} gave two different answers for one position"
            _log.error("servers are in dispute", reason=story, roster=panel.id)
            reasons |= dict.fromkeys(servers, story)
            case = DisputeCase(
                servers, panel.roster.members[firm].model, panel.roster.vocabulary.banned, evidence
            )
            self.on_dispute(dict.fromkeys(servers, story), case)
        self.suspend(self.disputed | reasons)

    def doubt(self, firm: str, doubts: Iterable[Doubt]) -> bool:
        """Its servers hear of them before any further work, so no score from the states they void counts.

        Returns whether any was news.
        """
        heard = self.doubts[firm]
        if news := frozenset(doubts) - heard:
            heard.update(itertools.islice(news, _MOST_DOUBTS - len(heard)))
            for (its_firm, _), server in list(self.servers.items()):
                if its_firm == firm:
                    server.tell_doubts(news)
            self._distrust(firm)
        return bool(news)

    def hear_doubts(self, firm: str, doubts: frozenset[Doubt]) -> None:
        """From a server. One that they name gets no work, whose states would spread, until it is `vetted`."""
        if not (news := doubts - self.doubts[firm]):
            return
        named = {ServerId(firm, number) for number, _ in news}
        self.unvetted |= dict.fromkeys(named, time.monotonic())
        self.doubt(firm, news)
        self.on_doubts(firm, news)
        for server in named & self.servers.keys():
            self.servers[server].review()

    def vetted(self, read_at: float) -> None:
        """We have heeded a reading of the store that began then."""
        for server in [server for server, at in self.unvetted.items() if at <= read_at]:
            del self.unvetted[server]
            if server in self.servers:
                self.servers[server].review()

    def suspend(self, disputed: dict[ServerId, str]) -> None:
        """Unseat exactly these servers, and discard all that their firms have answered."""
        before, self.disputed = self.disputed, disputed
        for server in dict(before.items() ^ disputed.items()):
            if server not in before:
                self._distrust(server.firm)
            if server in self.servers:
                self.servers[server].review()
            self.on_change()

    def note_tenure(self, server: ServerId, tenure: Tenure, at: float) -> None:
        """The store's answers may cross. That a process is spent always counts, and otherwise the later."""
        doubted = self.doubt(
            server.firm, [(server.number, number) for number in tenure.disputes + tenure.doubts]
        )
        before = self.tenures.get(server, Tenure())
        if before.holder in tenure.spent:  # The whole dispute may have come between two readings.
            if not doubted:
                self._distrust(server.firm)
        elif tenure.holder in before.spent or at < self._tenure_at.get(server, at):
            return
        self.tenures[server], self._tenure_at[server] = tenure, at
        if tenure != before and server in self.servers:
            self.servers[server].review()

    def processes(self) -> frozenset[int]:
        """Those that we hear."""
        heard = (each.hello for each in self.servers.values() if each.quiet_s < _REPLACEABLE_S)
        return frozenset(hello.process for hello in heard if hello)

    def heard(self) -> Heard:
        seated = (server.seated for server in self.servers.values())
        return Heard(self.processes(), frozenset(filter(None, seated)))

    def _distrust(self, firm: str) -> None:
        for panel in self.panels.values():
            if firm in panel.firms:
                panel.engine.distrust()
        self.on_distrust(firm)
        self.on_work()

    def remove(self, roster: str) -> None:
        self._past.update(self.panels.pop(roster).engine.counters)
        for server in list(self.servers.values()):
            server.review()


class Downlink(Channel[FromWorker]):
    """The connection from one server, or from a firm that is joining."""

    def __init__(self, links: Links) -> None:
        super().__init__(
            _INBOX,
            Guard(links.trust.credentials, (Role.FIRM, Role.INVITED), passes_on_revocations=True),
            timeout_s=links.timeout_s,
            max_message=link.MAX_MESSAGE,
            max_queue=link.MAX_QUEUE,
        )
        self.hello: Hello | None = None
        self.needed: frozenset[str] | None = None
        self.cell: Cell | None = None
        self._seated: Seated | None = None
        self.window = link_window()
        """For the bulk that it is sent. Pings are the marks."""
        self.publishers: dict[int, Publisher] = {}
        """By lane."""
        self.working_at = 0.0
        """When it last said that it was in a long pass."""
        self.is_leaving = False
        self._links = links
        self._carriers: dict[int, Carrier] = {}
        self._linked: frozenset[int] = frozenset()
        self._report = ServerReport()
        self._delays = Delays()
        self._answered: tuple[Panel, int] | None = None
        """The seat of its latest answer, if one has come since its last report."""
        self._lanes: dict[int, tuple[Panel, int]] = {}
        self._past_waits = Waits()
        """Of the seats that it has left."""
        self._next_lane = LANES[0]
        self._objection = ""
        self._compared: dict[_Claim, bool] = {}
        """As `Links.probes`, for its offers that no roster in use has pinned."""
        self._errand: asyncio.Task[None] | None = None
        self._application: asyncio.Task[None] | None = None
        self._renew_at = 0.0

    def on_message(self, message: FromWorker) -> None:
        match message:
            case ServerReport() if self.hello:
                self._report = message
                self.working_at = self.heard_at if message.in_long_pass else self.working_at
                self._links.hear_doubts(self.hello.firm, message.doubts)
                self._echo(message)
                for lane, (panel, seat) in self._lanes.items():
                    panel.engine.expect(seat, message.quickest_s)
                    panel.engine.set_clock(time.time() - time.monotonic())
                    panel.engine.overhear(seat, message.load, message.unread, self.working_at)
                    if panel.engine.may_leave(seat) and self._has_heirs():
                        self.send(MayLeave(lane))
                self._sample()
                self._renew()
            case Found(lane) if self.hello:
                if lane in self._lanes:
                    self._carriers[lane].hear(message)
                    self._carry()
            case Testimony() if self.hello:
                self._links.on_testimony(ServerId(self.hello.firm, self.hello.server), message)
            case Linked(twins) if self.hello:
                self._linked = twins
                for panel, seat in self._lanes.values():
                    panel.engine.note_twins(seat, twins)
                self._links.on_work()
            case Frozen(twin) if self.hello:
                if sum(panel.engine.alarm(seat, twin) for panel, seat in self._lanes.values()):
                    self._links.on_work()
            case Reused() if self.hello:
                self._links.on_reuse(self.hello.firm, message)
            case Evaluated() if self.hello:
                self._links.on_evaluated(self, message)
            case Accused() if self.hello:
                self._links.on_accused(self.hello.firm, [message])
            case Hello() if not self.hello and self.identity.role == Role.FIRM:
                self._admit(message)
            case Apply() if not (self.hello or self._application) and self.identity.role == Role.FIRM:
                self._application = asyncio.create_task(self._allot(message))
            case Leaving() if self.hello:
                self.is_leaving = True
                self._links.fleet.hear_leaving(
                    ServerId(self.hello.firm, self.hello.server), self.hello.process
                )
            case Offers(offers) if self.hello:
                self.hello = msgspec.structs.replace(self.hello, offers=offers)
                self.review()
            case Describe() if not self.hello and self.identity.role == Role.FIRM:
                current = self._links.panels.get(self._links.current)
                outline = Outline.of(current.tokenizer) if current else None
                self.send(Description(outline, self._links.directory.describe()))
                self.close("described", flush=True)
            case Enrol(public_key) if not self._errand and self.identity.role == Role.INVITED:
                self._run(self._enrol(public_key))
            case _:
                raise ProtocolError(f"an unexpected {type(message).__name__}")

    def on_payload(self, lane: int, payload: bytes) -> None:
        if lane >= self._next_lane:
            raise ProtocolError(f"an answer on lane {lane}, which was never opened")
        if self.hello and lane in self._lanes:  # otherwise it crossed our release
            self._links.answered_at[self.hello.firm] = self.heard_at
            panel, seat = self._answered = self._lanes[lane]
            if panel.receive(seat, payload, self.heard_at):
                self._links.on_work()
            if panel.engine.disputes:
                self._links.hear_disputes(panel)

    def write(self, frames: bytes) -> None:
        super().write(frames)
        if self.window.wants_mark:
            self.ping()

    def ping(self) -> None:
        self.window.mark(time.monotonic())
        super().ping()

    def on_pong(self) -> None:
        self.window.acknowledge(self.heard_at)
        self._carry()

    def erase(self, handles: list[int]) -> None:
        self.send(Erased(handles))
        for carrier in self._carriers.values():
            carrier.erase(handles)

    def wants_echo(self) -> bool:
        """Any one link that works vouches for its firm, but one that owes an answer must vouch for itself."""
        if self.hello is None:
            return False
        owes = any(panel.seats[seat].waits.since is not None for panel, seat in self._lanes.values())
        answered_at = max(self.payload_at, 0 if owes else self._links.answered_at.get(self.hello.firm, 0))
        if (now := time.monotonic()) - answered_at <= BEAT_S:
            return False
        if not owes and self.quiet_s < _REPLACEABLE_S:
            pinged_at = self._links.pinged_at[self.hello.firm]
            if len(pinged_at) == _WITNESSES and now - pinged_at[0] < BEAT_S / 2:
                return False
            pinged_at.append(now)
        return True

    def on_close(self, reason: str) -> None:
        if self._application:
            self._application.cancel()
        if self.hello is None:
            self._links.other_versions.note(self)
            return
        if not self.released:
            _log.warning("server left", server=f"{self.hello.firm}/{self.hello.server}", reason=reason)
        del self._links.servers[self.hello.firm, self.hello.server]
        self._links.left_at[ServerId(self.hello.firm, self.hello.server)] = self.heard_at
        for panel, seat in self._lanes.values():
            panel.unseat(seat)
        self._lanes.clear()
        self._links.on_change()

    def tell_doubts(self, doubts: frozenset[Doubt]) -> None:
        if doubts:
            self.send(Doubts(doubts))

    def refuse(self, reason: str) -> None:
        self.send(Notice(reason))
        self.close(reason, flush=True)

    def review(self) -> None:
        """Sit on exactly the panels that this server may sit on."""
        assert self.hello is not None
        links, hello = self._links, self.hello
        name = ServerId(hello.firm, hello.server)
        disputed, tenure = name in links.disputed, links.tenures.get(name, Tenure())
        spent = hello.process in tenure.spent
        barred = disputed or name in links.unvetted
        entitled = not barred and hello.process == tenure.holder
        for lane, (panel, seat) in list(self._lanes.items()):
            if not entitled or panel not in links.panels.values() or isinstance(panel.match(hello), str):
                del self._lanes[lane], self._carriers[lane], self.publishers[lane]
                self._past_waits.absorb(panel.seats[seat].waits)
                panel.unseat(seat)
                self.send(Release(lane))
        seated, objections = {panel for panel, _ in self._lanes.values()}, []
        successors: dict[str, str] = {}
        for panel in links.panels.values():
            offer = panel.match(hello)
            if isinstance(offer, str):
                objections.append(offer)
            elif (claim := self._claim(offer)) not in links.probes:
                if not (barred or spent):  # What it pinned would bind its firm's sound servers for good.
                    self._run(self._compare(claim, pin=True))
            elif not links.probes[claim]:
                differs = "scores the probes differently" + ", or is configured otherwise," * bool(claim[-1])
                objections.append(f"model {offer.model} {differs} here than it first did")
                for other in filter(self._is_usable, hello.offers):
                    if other.model == offer.model and other.successor:
                        successors[other.model] = other.successor
                        objections.append(f"its model {other.successor} will take that place")
            elif not (entitled or barred or spent):
                self._run(self._take_number(name, hello))
            elif entitled and panel not in seated:
                if self._next_lane not in LANES:
                    self.close("its lanes are used up")
                    return
                self._sit(panel, hello, offer)
        for claim in map(self._claim, hello.offers):
            if claim not in links.probes and claim not in self._compared:
                self._run(self._compare(claim, pin=False))
        if disputed:
            command = shlex.join(["enbanc", "status", "--trust", str(name)])
            objections.append(f"{links.disputed[name]}. Once the firm has found this server sound: {command}")
        if spent:
            objections.append("this process has been in dispute, so the server must restart")
        self._object(Notice("; ".join(objections), successors, spent), hello)
        served = (panel.roster.members[panel.seats[seat].firm] for panel, seat in self._lanes.values())
        models = frozenset(member.model[-8:] for member in served)
        self._seated = Seated(*name, models, hello.max_entries, hello.audits) if models else None
        links.on_change()

    @property
    def seated(self) -> Seated | None:
        """What the table of cells needs to know of it, if it can take new sessions."""
        able = self.quiet_s < _AWAY_S and not (self._report.load.leaving or self._report.hung)
        return self._seated if able else None

    @property
    def in_use(self) -> bool:
        return any(panel.engine.uses(seat) for panel, seat in self._lanes.values())

    @property
    def released(self) -> bool:
        """Whether it serves other cells, so that the end of this link is no loss."""
        return self.cell is not None and self.cell.released

    @property
    def state(self) -> ServerState:
        if not self._lanes:
            return "refused"
        well_at = min([panel.well_at(seat) for panel, seat in self._lanes.values()])
        return "serving" if time.monotonic() - well_at < SILENCE_S and not self._report.hung else "silent"

    @property
    def is_refused(self) -> bool:
        return bool(self._objection)

    def for_costs(self) -> list[costs.Server]:
        """Nothing unless it has a seat."""
        lags = [lag for panel, seat in self._lanes.values() if (lag := panel.engine.lag(seat))]
        if not (lags and self.hello):
            return []
        part = self._links.directory.part(self.hello.firm, self.hello.server)
        return [costs.Server(self.hello.firm, self._report, lags[-1], part)]

    def status(self) -> ServerStatus:
        assert self.hello is not None
        hello, report = self.hello, self._report
        waits = [self._past_waits, *(panel.seats[seat].waits for panel, seat in self._lanes.values())]
        for wait in waits:
            wait.note_stall(time.monotonic())
        shown = (hello.firm, hello.server) not in self._links.disputed
        offers = [offer for offer in hello.offers if shown and self._is_usable(offer)]
        return ServerStatus(
            firm=hello.firm,
            server=hello.server,
            state=self.state,
            detail=self._objection,
            models=[offer.model for offer in hello.offers],
            bytes_in=self.bytes_in,
            passes=report.passes,
            scored=report.scored,
            read=report.read,
            read_apart=report.read_apart,
            token_s=report.load.token_s,
            answers=sum(wait.count for wait in waits),
            waited_s=sum(wait.total_s for wait in waits),
            stalls=sum(wait.stalls for wait in waits),
            expires_at=self.identity.expires_at,
            offers=offers,
            cache=report.cache,
            max_entries=hello.max_entries,
            evaluations=hello.evaluations,
            guided=hello.guided,
            delays=self._delays,
            taken=report.taken,
            alarms=report.alarms,
            false_alarms=report.false_alarms,
            release=hello.release,
            twin_faults=report.twin_faults,
            guest=self._links.directory.is_guest(hello.firm, hello.server),
        )

    def _has_heirs(self) -> bool:
        assert self.hello is not None
        return self._links.directory.has_heirs(self.hello, self._links.servers.values())

    def _claim(self, offer: Offer) -> _Claim:
        assert self.hello is not None
        return self.hello.firm, self.hello.server, offer.model, offer.probe, offer.successor

    def _is_usable(self, offer: Offer) -> bool:
        """Whether the store has shown that it would be seated. Only then may it enter a roster."""
        return self._links.probes.get(claim := self._claim(offer), self._compared.get(claim, False))

    def _echo(self, report: ServerReport) -> None:
        cover = self._cover() if report.asks_cover else None
        self.send(Echo(report.sent_at, cover, time.time()))

    def _cover(self) -> Cover:
        assert self.hello is not None
        servers = self._links.servers.items()
        hung = [number for (firm, number), each in servers if firm == self.hello.firm and each._report.hung]
        covers = [panel.cover(seat, self.heard_at, hung) for panel, seat in self._lanes.values()]
        return max(covers, key=get_args(Cover).index) if covers else "covered"

    def _carry(self) -> None:
        for lane, (panel, _) in self._lanes.items():
            if self._carriers[lane].carry():
                panel.engine.want_batch()
                self._links.on_work()
        for lane in self._lanes:
            self.publishers[lane].carry()

    def _sample(self) -> None:
        answered, self._answered = self._answered, None
        if answered and answered in self._lanes.values() and self._report.quickest_s is not None:
            panel, seat = answered
            if (lag := panel.engine.lag(seat)) and lag.answer_s:
                full = panel.engine.full_firm == panel.seats[seat].firm
                self._delays = with_sample(self._delays, lag, self._report, full=full)

    def _admit(self, hello: Hello) -> None:
        name = ServerId(hello.firm, hello.server)
        if self._application:  # Another coordinator may have been quicker.
            self._application.cancel()
        if hello.firm != self.identity.name:
            self.refuse(f"this certificate is {self.identity.name}'s, so it cannot answer for {hello.firm}")
            return
        self.send(Welcome(self._links.trust.credentials.firms_root.pem()))
        rival = self._links.servers.get((hello.firm, hello.server))
        if self._links.directory.greet(
            self, hello, rival if rival and rival.quiet_s < _REPLACEABLE_S else None
        ):
            self.close("it is spare", flush=True)
            return
        if rival:
            holder = self._links.tenures.get(name, Tenure()).holder
            outranks = rival.hello and hello.process == holder != rival.hello.process
            if rival.quiet_s < _REPLACEABLE_S and not outranks:
                self._refuse_number(name, taken=bool(rival.hello and rival.hello.process != hello.process))
                return
            rival.close("it has connected again")
        _log.info("server joined", server=str(name))
        self.hello, self.ponged_at = hello, self.heard_at
        self._links.hear_doubts(hello.firm, hello.doubts)
        self.tell_doubts(frozenset(self._links.doubts[hello.firm]) - hello.doubts)
        self._links.servers[hello.firm, hello.server] = self
        self.ping()  # to time the link while it is empty
        self._links.on_accused(hello.firm, hello.accused)
        self._renew()
        self.review()

    def _sit(self, panel: Panel, hello: Hello, offer: Offer) -> None:
        lane, seat = self._next_lane, next(self._links.ids)
        self._next_lane += 1
        self._lanes[lane], hello.has_served = (panel, seat), True
        self.frames.max_payload = link.MAX_ANSWER
        banned = panel.roster.vocabulary.banned
        self.send(Serve(lane, offer.model, None if banned == offer.vocabulary.banned else banned))
        carrier = self._carriers[lane] = Carrier(self.window, lane, self.send)
        self.publishers[lane] = Publisher(self.window, self.send)
        panel.seat(seat, self, lane, hello, offer.open_tokens, carrier)
        panel.engine.note_twins(seat, self._linked)
        self._links.assign(panel)

    def _object(self, notice: Notice, hello: Hello) -> None:
        if notice.reason and notice.reason != self._objection:
            _log.warning("server refused", server=f"{hello.firm}/{hello.server}", reason=notice.reason)
            self.send(notice)
        self._objection = notice.reason

    def _refuse_number(self, name: ServerId, *, taken: bool = True) -> None:
        reason = f"{name} is already connected; give each server its own number, or none"
        self.send(Notice(reason, taken=taken))
        self.close(reason, flush=True)

    def _renew(self) -> None:
        if self.heard_at >= self._renew_at:
            self._renew_at = self.heard_at + _RENEW_EVERY_S
            if pem := self._links.trust.renewal(self.identity, self.public_key):
                self.send(Certificate(pem))

    def _run(self, errand: Coroutine[Any, Any, None]) -> None:
        """One errand to the store at a time. A pin ends with another review, which finds the next."""
        if self._errand:
            errand.close()
        else:
            self._errand = asyncio.create_task(errand)

    async def _compare(self, claim: _Claim, *, pin: bool) -> None:
        links, (firm, server, model, probe, successor) = self._links, claim
        offers = self.hello.offers if self.hello else []
        aliases = [x.model for x in offers if x.successor == successor]
        own = ((x.bare_probe, x.earlier_probes) for x in offers if self._claim(x) == claim)
        bare, earlier = next(own, ("", ()))
        try:
            probe = await links.trust.as_pinned(firm, model, probe, earlier)
            if pin:
                links.probes[claim] = await links.trust.pin(
                    firm, server, model, probe, successor, aliases, bare
                )
                self._compared = {other: same for other, same in self._compared.items() if other[2] != model}
            else:
                self._compared[claim] = await links.trust.would_pin(
                    firm, model, probe, successor, aliases, bare
                )
        except Exception as error:  # or the server would never be looked at again
            _log.warning("a server waits for its probes to be checked", firm=firm, reason=str(error))
            await asyncio.sleep(1.0)
        self._errand = None
        if not self.ended.done():
            self.review()

    async def _allot(self, applicant: Apply) -> None:
        try:
            self.send(Allotted(await self._links.fleet.allot(self.identity.name, applicant)))
        except Exception as error:  # It dials again.
            _log.warning("a server waits for a number", firm=self.identity.name, reason=str(error))
            if isinstance(error, ValueError):
                self.refuse(str(error))
            else:
                self.close("it could not be given a number")

    async def _take_number(self, name: ServerId, hello: Hello) -> None:
        links, process, tries = self._links, hello.process, 0
        while links.servers.get(name) is self and name not in links.disputed:
            try:
                tenure = await links.trust.standings.take_number(name, process, links.elsewhere, hello.marks)
            except Exception as error:  # or the server would never be looked at again
                _log.warning(
                    "a server waits for its number to be checked", server=str(name), reason=str(error)
                )
            else:
                links.note_tenure(name, tenure, time.monotonic())
                if process == tenure.holder or process in tenure.spent:
                    break
                if (tries := tries + 1) == _NUMBER_TRIES:
                    self._refuse_number(name)
                    return
            await asyncio.sleep(_NUMBER_S)
        self._errand = None
        if links.servers.get(name) is self:
            self.review()

    async def _enrol(self, public_key: bytes) -> None:
        try:
            self.send(Certificate(await self._links.trust.enrol(self.identity, public_key)))
            self.close("enrolled", flush=True)
        except (ValueError, StoreError) as error:
            self.refuse(str(error))
