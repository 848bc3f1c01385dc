"""The firms' connections. A server is seated on a panel only if it is the very model in the roster."""

import itertools
import time
from collections import Counter
from collections.abc import Callable

import msgspec
import structlog

from enbanc.coordinator.panel import Panel
from enbanc.wire import link
from enbanc.wire.channel import Channel
from enbanc.wire.errors import ProtocolError
from enbanc.wire.feed import SILENCE_S, ServerStatus
from enbanc.wire.frames import LANES
from enbanc.wire.link import FromWorker, Hello, Notice, Release, Report, Serve

_INBOX: msgspec.msgpack.Decoder[FromWorker] = msgspec.msgpack.Decoder(FromWorker)
_REPLACEABLE_S = 1.0
_log = structlog.get_logger()


class Links:
    """`on_work` is called when an engine has something new, `on_change` when a server comes or goes."""

    def __init__(self, timeout_s: float, on_work: Callable[[], None], on_change: Callable[[], None]) -> None:
        self.timeout_s = timeout_s
        self.on_work = on_work
        self.on_change = on_change
        self.panels: dict[str, Panel] = {}
        self.servers: dict[tuple[str, int], Downlink] = {}
        self.ids = itertools.count()
        self._probes: dict[str, str] = {}
        self._past: Counter[str] = Counter()

    def counters(self) -> Counter[str]:
        """The sum of all engines' counters, those of drained rosters included."""
        total = self._past.copy()
        for panel in self.panels.values():
            total.update(panel.engine.counters)
        return total

    def add(self, panel: Panel) -> None:
        self.panels[panel.id] = panel
        for server in list(self.servers.values()):
            server.review()

    def remove(self, roster: str) -> None:
        self._past.update(self.panels.pop(roster).engine.counters)
        for server in list(self.servers.values()):
            server.review()

    def objection(self, hello: Hello, panel: Panel) -> str | None:
        """Why a server may not sit on a panel."""
        roster = panel.roster
        if hello.firm not in panel.firms:
            return f"{hello.firm} is not in roster {panel.id}"
        wanted = roster.members[panel.firms.index(hello.firm)].model
        offer = next((offer for offer in hello.offers if offer.model == wanted), None)
        if offer is None:
            return f"roster {panel.id} needs model {wanted}, which this server does not hold"
        if offer.vocabulary != roster.vocabulary:
            return f"model {wanted} does not use the tokenizer of roster {panel.id}"
        if offer.context < roster.context:
            return f"model {wanted} has a shorter context than roster {panel.id}"
        if self._probes.setdefault(f"{hello.firm}/{wanted}", offer.probe) != offer.probe:
            return f"model {wanted} scores the probes differently here than it did before"
        return None


class Downlink(Channel[FromWorker]):
    """The connection from one server."""

    def __init__(self, links: Links) -> None:
        timeout_s = links.timeout_s
        super().__init__(_INBOX, timeout_s=timeout_s, max_message=link.MAX_MESSAGE, max_queue=link.MAX_QUEUE)
        self._links = links
        self._hello: Hello | None = None
        self._report = Report()
        self._lanes: dict[int, tuple[Panel, int]] = {}
        self._next_lane = LANES[0]
        self._objection = ""

    def on_message(self, message: FromWorker) -> None:
        if isinstance(message, Hello) == (self._hello is not None):
            raise ProtocolError("a server says hello first, and once")
        if isinstance(message, Hello):
            self._admit(message)
        else:
            self._report = message

    def on_payload(self, lane: int, payload: bytes) -> None:
        if lane >= self._next_lane:
            raise ProtocolError(f"an answer on lane {lane}, which was never opened")
        if lane in self._lanes:  # otherwise it crossed our release
            panel, seat = self._lanes[lane]
            panel.receive(seat, payload, self.heard_at)
            self._links.on_work()

    def on_close(self, reason: str) -> None:
        if self._hello is None:
            return
        _log.warning("server left", server=f"{self._hello.firm}/{self._hello.server}", reason=reason)
        del self._links.servers[self._hello.firm, self._hello.server]
        for panel, seat in self._lanes.values():
            panel.unseat(seat)
        self._lanes.clear()
        self._links.on_change()

    def review(self) -> None:
        """Sit on exactly the panels that this server may sit on."""
        assert self._hello is not None
        links, hello = self._links, self._hello
        for lane, (panel, seat) in list(self._lanes.items()):
            if links.panels.get(panel.id) is not panel:
                del self._lanes[lane]
                panel.unseat(seat)
                self.send(Release(lane))
        seated = {panel.id for panel, _ in self._lanes.values()}
        objections = []
        for panel in links.panels.values():
            if objection := links.objection(hello, panel):
                objections.append(objection)
            elif panel.id not in seated:
                if self._next_lane not in LANES:
                    self.close("its lanes are used up")
                    return
                self._sit(panel, hello)
        self._object("; ".join(objections), hello)
        links.on_change()

    def status(self) -> ServerStatus:
        assert self._hello is not None
        hello, report = self._hello, self._report
        well_at = [panel.well_at(seat) for panel, seat in self._lanes.values()]
        well = bool(well_at) and time.monotonic() - min(well_at) < SILENCE_S
        return ServerStatus(
            firm=hello.firm,
            server=hello.server,
            state="serving" if well else "silent" if well_at else "refused",
            detail=self._objection,
            models=[offer.model for offer in hello.offers],
            bytes_in=self.bytes_in,
            passes=report.passes,
            scored=report.scored,
            read=report.read,
        )

    def _admit(self, hello: Hello) -> None:
        name = f"{hello.firm}/{hello.server}"
        if rival := self._links.servers.get((hello.firm, hello.server)):
            if rival.quiet_s < _REPLACEABLE_S:
                self.send(Notice(f"{name} is already connected; give each server its own number"))
                self.close("a duplicate", flush=True)
                return
            rival.close("it has connected again")
        _log.info("server joined", server=name)
        self._hello = hello
        self._links.servers[hello.firm, hello.server] = self
        self.review()

    def _sit(self, panel: Panel, hello: Hello) -> None:
        lane, seat = self._next_lane, next(self._links.ids)
        self._next_lane += 1
        self._lanes[lane] = panel, seat
        self.frames.max_payload = link.MAX_PAYLOAD
        self.send(Serve(lane, panel.roster.members[panel.firms.index(hello.firm)].model))
        panel.seat(seat, self, lane, hello)

    def _object(self, objection: str, hello: Hello) -> None:
        if objection and objection != self._objection:
            _log.warning("server refused", server=f"{hello.firm}/{hello.server}", reason=objection)
            self.send(Notice(objection))
        self._objection = objection
