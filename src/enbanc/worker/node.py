"""A firm's server: it dials its cells' coordinators and merges their requests into passes."""

import asyncio
import contextlib
import gc
import itertools
import math
import sys
import time
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import NoReturn

import msgspec
import structlog
from msgspec.structs import replace

from enbanc.config import WorkerConfig
from enbanc.forest.errors import ProtocolError
from enbanc.forest.work import DRAFTS
from enbanc.memory import return_freed_memory
from enbanc.models.bans import with_bans
from enbanc.models.probe import score_one_token
from enbanc.wire import link
from enbanc.wire.cells import Cell
from enbanc.wire.channel import Channel, Guard, encode
from enbanc.wire.evaluation import Evaluate, Evaluated
from enbanc.wire.feed import SILENCE_S
from enbanc.wire.fleet import Allotted, Apply, Leaving
from enbanc.wire.frames import frame
from enbanc.wire.hearing import Summons
from enbanc.wire.identity.credentials import Credentials, Role
from enbanc.wire.link import (
    Accused,
    Certificate,
    Doubts,
    Echo,
    Hello,
    Linked,
    MayLeave,
    Needed,
    Notice,
    Offers,
    Release,
    Revocations,
    Serve,
    ServerReport,
    Settled,
    ToWorker,
    Welcome,
)
from enbanc.wire.reuse import Erased, Published, Reused
from enbanc.wire.texts import Part, Sought
from enbanc.wire.ticks import until_tick
from enbanc.wire.twins import Doubt
from enbanc.wire.versions import RELEASE
from enbanc.wire.window import Window
from enbanc.worker.accusations import Accusations
from enbanc.worker.cache import Bounds, Caches, run_chores
from enbanc.worker.drain import Drain
from enbanc.worker.effort import Effort, reading
from enbanc.worker.evaluations import Evaluations
from enbanc.worker.holdings import Holdings
from enbanc.worker.joining.dialler import Dialler
from enbanc.worker.kept_doubts import keep_doubt, kept_doubts
from enbanc.worker.long_passes import excused_s
from enbanc.worker.marks import marks_of
from enbanc.worker.notes_folder import notes_folder
from enbanc.worker.pacer import Pacer
from enbanc.worker.passes import Answer
from enbanc.worker.record import DisclosureLog
from enbanc.worker.scorer import Scorer, warm
from enbanc.worker.status.timesheet import Timesheet
from enbanc.worker.status.watch import Watch
from enbanc.worker.testimony import disputed_text, give_testimony, read_ahead
from enbanc.worker.twins.network import Twins
from enbanc.worker.watched import Calls, Unsound

_INBOX: msgspec.msgpack.Decoder[ToWorker] = msgspec.msgpack.Decoder(ToWorker)
_REPORT_S = 0.5
_FOLLOW_S = 1.0
_PROBE_S = 10.0
"""How often all the probes are scored, busy or idle. A short one follows every pass."""
_WEIGHTS_S = 10.0
"""Between two digests of all the weights. Each reads as much memory as one pass does."""
_QUIET_S = 3.0
"""A coordinator that has been silent for this long keeps only the room that no other wants."""
_LEAST_PASSES = 3
_PROMPT_ECHO_S = 0.005
_MOST_SUMMONSES = 256
_STUCK_S = 0.75
"""A coordinator that works is heard more often than this."""
_FAREWELL_S = 1.0
"""How long a server that has drained waits to hear that its stop is on record."""
_BUSY_S = 30.0
"""Hanging up on an overloaded coordinator would only make it send every session again."""
_log = structlog.get_logger()


class Worker:
    def __init__(
        self,
        config: WorkerConfig,
        credentials: Credentials,
        holdings: Holdings,
        listed: Callable[[], Sequence[str]] | None = None,
    ) -> None:
        """`listed` gives the model folders that the settings name now."""
        warm()
        self.config = config
        self.credentials = credentials
        self.holdings = holdings
        self.connections: set[Uplink] = set()
        """Every open connection, whether or not it has a lane."""
        self._listed = listed or (lambda: config.models)
        self.caches = Caches(Bounds(config.cache_tokens, config.cache_mib << 20), holdings.pool)
        self.scorer = Scorer(
            max_entries=config.max_entries,
            audits=config.audits,
            guided_entries=config.guided_entries,
            caches=self.caches,
            probed=True,
        )
        self.feed_ids = itertools.count()
        self.routes: dict[int, tuple[Uplink, int, str]] = {}
        """Where each of the scorer's feeds leads: a connection, a lane and the model that serves it."""
        self.relieved: set[int] = set()
        """The feeds whose coordinators have let this server leave."""
        self.summonses: deque[tuple[Uplink, Summons]] = deque(maxlen=_MOST_SUMMONSES)
        self._testimony_read = 0
        """Of the first one's text."""
        self.notices: dict[str, str] = {}
        self.spent = asyncio.Event()
        """As in a coordinator's `Notice`."""
        self.has_served = False
        self.number = config.server
        """None until a coordinator has allotted one. It never changes."""
        self.former: int | None = None
        """The number of the process that restarted as this one."""
        self.numbered = asyncio.Event()
        self.on_number: Callable[[int], None] = lambda _: None
        self.excused = False
        """Whether the store knows that it is leaving."""
        self.marks, self.folder = marks_of(config), notes_folder(credentials.folder)
        self.accusations = Accusations(self.folder, self.marks[0])
        self._taken_and_dropped = 0
        self.dialler = Dialler(config, self.folder)
        self.asked = asyncio.Event()
        self.twins = Twins(
            config, self.scorer.exchange, self._tell, self.asked.set, lambda: bool(self.scorer.homes)
        )
        self.twins.on_doubts = self.doubt
        self._pacer = Pacer(config, self._prove)
        self.evaluations = Evaluations(config, self._pacer, self.routes.__contains__, self._send_evaluated)
        self._report = ServerReport()
        self._long_pass_until = 0.0
        self.timesheet = Timesheet(time.monotonic())
        self._record = DisclosureLog(Path(config.record)) if config.record else None

    async def run(self, stop: asyncio.Event) -> bool:
        """Returns whether a new process must take this one's place."""
        gc.freeze()
        sys.setswitchinterval(0.0005)  # a pass must not wait long for the interpreter lock
        timing, stopped = asyncio.create_task(self._time_least_pass()), asyncio.create_task(stop.wait())
        await asyncio.wait([timing, stopped], return_when=asyncio.FIRST_COMPLETED)
        stopped.cancel()
        if timing.cancel():  # The model may hang in its very first pass.
            return False
        await timing
        _log.info("serving", models=",".join(self.holdings.models))
        self.doubt(kept_doubts(self.folder))
        async with asyncio.TaskGroup() as group:
            twins = group.create_task(self.twins.run(self.credentials))
            dialling = group.create_task(self.dialler.run(lambda: Uplink(self)))
            try:
                await self._serve(stop)
            except* Unsound:
                if self.number is not None:  # Otherwise it has given nobody anything.
                    self.witness((self.number, self.dialler.process))
                for uplink in list(self.connections):
                    uplink.close("it has failed its probes", flush=True)
                dialling.cancel()
                await self.twins.disown()
                raise
            dialling.cancel()
            twins.cancel()
        return not stop.is_set()

    def take_number(self, number: int) -> None:
        if self.number is None:
            self.number = number
            self.on_number(number)
            self.numbered.set()
            _log.info("numbered", server=number)
            for uplink in list(self.connections):
                uplink.say_hello(number)

    def witness(self, doubt: Doubt) -> None:
        """It has just arisen, so nobody else may ever hear of it but from here."""
        self.doubt(frozenset([doubt]))
        keep_doubt(self.folder, self.number or 0, doubt)

    def doubt(self, doubts: frozenset[Doubt]) -> None:
        """Any session may rest on states from a twin. Not every twin or coordinator need know of it yet."""
        exchange, now = self.scorer.exchange, time.monotonic()
        if not (news := doubts - exchange.doubts):
            return
        exchange.doubt(news)
        named = {server for server, _ in news}
        for server in named if self.routes else ():
            if server == self.number:
                exchange.withhold(now)
            else:
                exchange.shun(server, now)
        if exchange.taken > self._taken_and_dropped or self.number in named:
            self._taken_and_dropped = exchange.taken
            _log.info("a server of this firm has been in doubt, so all states are dropped")
            self.caches.forget_sessions()
        self.twins.tell_doubts()
        for uplink in self._greeted():
            uplink.report(replace(self._report, doubts=news), self._pacer.shortest_s)

    async def _serve(self, stop: asyncio.Event) -> None:
        async with asyncio.TaskGroup() as group:
            jobs = [self._passes(), self._reports(), self._pacer.stall_at_random(), return_freed_memory()]
            jobs += [self._follow_settings(), Watch(self, self._report).run(), self._probes()]
            jobs += [self._check_weights(), *([self._record.keep()] if self._record else [])]
            tasks = [group.create_task(job) for job in jobs]
            ends = [group.create_task(event.wait()) for event in (stop, self.spent)]
            await asyncio.wait(ends, return_when=asyncio.FIRST_COMPLETED)
            if not self.spent.is_set():
                await self._drain()
            for task in *tasks, *ends:
                task.cancel()

    async def _time_least_pass(self) -> None:
        """A busy server sees no short pass. With a long one as its shortest, drafts would look free."""
        least_pass = partial(score_one_token, next(iter(self.holdings.models.values())))
        for _ in range(_LEAST_PASSES):
            await self._pacer.run(least_pass, Effort(1), self._pacer.now(), later=True)

    async def _drain(self) -> None:
        """Go on answering for as long as sessions are leaving for the firm's other servers."""
        scorer, report = self.scorer, self._report
        scorer.leaving, drain = True, Drain(time.monotonic(), scorer.sessions, report.scored)
        _log.info("draining", sessions=scorer.sessions)
        self._send_reports()
        self._tell(Leaving())
        while scorer.in_use - self.relieved:
            if drain.is_stuck(time.monotonic(), scorer.sessions, report.scored):
                break
            await asyncio.sleep(0.05)
        deadline = time.monotonic() + _FAREWELL_S
        while self._greeted() and not self.excused and time.monotonic() < deadline:  # noqa: ASYNC110
            await asyncio.sleep(0.02)

    async def _follow_settings(self) -> NoReturn:
        while True:
            before = self.holdings.offers
            await asyncio.sleep(until_tick(_FOLLOW_S))
            await self.holdings.follow(self._listed, self._in_use(), time.monotonic())
            if self.holdings.offers != before:
                self.caches.keep_only(self.holdings.models.keys())
                self._tell(Offers(self.holdings.offers))

    def _prove(self, later: bool) -> Calls:
        """States outlive this process at a twin, which may never hear of a later probe."""
        exchange = self.scorer.exchange
        calls = self.holdings.prove(fully=exchange.givers, later=later)
        exchange.end_packing(proven=not self.holdings.owes_probe)
        return calls

    async def _probes(self) -> NoReturn:
        while True:
            await asyncio.sleep(until_tick(_PROBE_S))
            while not await self._prove_fully():
                pass

    async def _prove_fully(self) -> bool:
        """False if a model that no roster needs has failed. That is no reason to stop serving the others."""
        try:
            await self._pacer.aside(partial(self.scorer.exchange.givers.update, self.holdings.models))
        except Unsound as error:
            if not self.holdings.withdraw(error.model, self._in_use()):
                raise
            return False
        return True

    async def _check_weights(self) -> NoReturn:
        while True:
            await asyncio.sleep(_WEIGHTS_S)  # Not at a tick, so that servers on one machine take turns.
            try:
                await asyncio.to_thread(self.holdings.check_weights)
            except Unsound as error:
                if not self.holdings.withdraw(error.model, self._in_use()):
                    raise

    def _in_use(self) -> set[str] | None:
        """None unless a coordinator has said which models are. To be asked for none is no such word."""
        said = [uplink.needed for uplink in self.connections if uplink.needed is not None]
        return {model for *_, model in self.routes.values()}.union(*said) if said else None

    def _uplinks(self) -> set["Uplink"]:
        return {uplink for uplink, *_ in self.routes.values()}

    def _greeted(self) -> list["Uplink"]:
        """Without a number it has said no hello, and nothing else may come first."""
        return [] if self.number is None else list(self.connections)

    def _tell(self, message: msgspec.Struct) -> None:
        for uplink in self._greeted():
            uplink.send(message)

    async def _passes(self) -> NoReturn:
        while True:
            while sum(uplink.congested() for uplink in self._uplinks()):
                self.timesheet.begin("link", time.monotonic())
                await asyncio.sleep(0.002)
            while self.summonses and await self._testify(*self.summonses[0]):
                self.summonses.popleft()
                self._testimony_read = 0
                self.caches.table.reserved.clear()
            while wait_s := self.scorer.linger(time.monotonic()):
                self.timesheet.begin("idle", time.monotonic())
                self.asked.clear()
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(wait_s):
                        await self.asked.wait()
            started, began = self._pacer.now(), time.monotonic()
            self.twins.deliver()
            work = self.scorer.next_pass(time.monotonic())
            self._report_reuse()
            if work is None:
                self.timesheet.begin("other", began)
                if not await self.evaluations.take_turn(idle=True):
                    await self._idle(started)
                continue
            self.timesheet.begin_pass(began, work.read, work.scored, self.scorer.token_s)
            self.twins.begin_pass(expected_s := self.scorer.lasts_s(work))
            self._long_pass_until = began + excused_s(
                expected_s or self._pacer.usual_s, work.read + work.restored, self._pacer.shortest_s
            )
            for answer in work.finish(await self._pacer.run(work.run, work.effort, started, later=True)):
                if route := self.routes.get(answer.feed):
                    uplink, lane, model = route
                    uplink.answer(frame(lane, answer.payload))
                    if self._record:
                        self._record.add(uplink.identity.name, model, answer)
            self.twins.end_pass()
            self._long_pass_until = 0.0
            self.timesheet.begin("other", time.monotonic())
            self._report.passes += 1
            self._report.scored += work.scored
            self._report.read += work.read
            self._report.read_apart += 0 if work.writes else work.read
            await self.evaluations.take_turn(idle=False)
            # Two turns of the loop span one poll of the sockets, so what came during a stall joins in.
            await asyncio.sleep(0)
            await asyncio.sleep(0)

    async def _idle(self, started: float) -> None:
        """Do some of the prefix cache's own work, or else wait to be asked."""
        self.twins.flush()
        read = self.caches.read_precedents(0)
        if (chores := self.caches.take_chores()) or self.holdings.owes_probe:
            run, self.twins.unproven = partial(run_chores, chores), True
            await (self._pacer.run(run, read, started) if read.tokens else self._pacer.aside(run))
            self.twins.unproven = False
            self._report.read += int(read.tokens)
        elif not self.summonses:
            self.timesheet.begin("idle", time.monotonic())
            self.asked.clear()
            await self.asked.wait()

    async def _testify(self, uplink: "Uplink", summons: Summons) -> bool:
        """Returns whether it is done. Sessions make room for the text, and get a pass after each slice."""
        try:
            model, start = self.holdings.models[summons.model], self._testimony_read
            text = disputed_text(model, summons)
            end = start + self.scorer.batcher.budget.reading(model.read_tokens, self.scorer.token_s)
            if (pool := self.holdings.pool(summons.model)) and not start:
                self.caches.table.reserved[pool] = len(text) + DRAFTS
                self.caches.fit()
                self.caches.table.survey(time.monotonic())
                await self._pacer.aside(partial(run_chores, self.caches.take_chores()))
            if end < len(text):
                await self._pacer.run(
                    partial(read_ahead, model, text[:end]), reading(start, end), self._pacer.now()
                )
                self._testimony_read = end
                return False
            work, effort = partial(give_testimony, model, summons), reading(min(start, len(text)), len(text))
            uplink.send(await self._pacer.run(work, effort, self._pacer.now()))
        except Unsound:
            raise
        except Exception as error:  # The error's message may quote the text.
            _log.error("a disputed position could not be scored", error=type(error).__name__)
        return True

    def _send_evaluated(self, feed: int, answer: Evaluated) -> None:
        (uplink, _, model), frames, count = self.routes[feed], encode(answer), len(answer.codes)
        uplink.answer(frames)
        if self._record and count:
            self._record.add(uplink.identity.name, model, Answer(feed, frames, count, count))

    def _report_reuse(self) -> None:
        for feed, tokens in self.caches.take_reused().items():
            self.routes[feed][0].send(Reused(tokens))

    async def _reports(self) -> NoReturn:
        while True:
            self.caches.tick(time.monotonic())
            self.scorer.texts.tick(time.monotonic())
            self.scorer.note_silent(feed for feed, (x, *_) in self.routes.items() if x.quiet_s >= _QUIET_S)
            has_news = self.scorer.inventory.survey()
            if has_news or self.caches.has_chores or self.scorer.batcher.lacks_room or self.summonses:
                self.asked.set()
            await asyncio.sleep(until_tick(_REPORT_S))
            self._send_reports()

    def _send_reports(self) -> None:
        self._report.cache, self._report.pass_s = self.caches.use, self._pacer.usual_s
        self._report.load, self._report.taken = self.scorer.load, self.scorer.exchange.taken
        self._report.alarms, self._report.false_alarms = self.twins.alarms, self.twins.false_alarms
        self._report.twin_faults = self.twins.faults()
        self._report.in_long_pass = time.monotonic() < self._long_pass_until
        self._report.hung = 0 < self._long_pass_until < time.monotonic() - SILENCE_S
        for uplink in self._uplinks():
            uplink.report(self._report, self._pacer.shortest_s)


class Uplink(Channel[ToWorker]):
    """The connection to one coordinator."""

    def __init__(self, worker: Worker) -> None:
        super().__init__(
            _INBOX,
            Guard(worker.credentials, (Role.COORDINATOR,)),
            timeout_s=worker.config.link_timeout_s,
            max_message=link.MAX_MESSAGE,
            max_queue=link.MAX_QUEUE,
        )
        self.needed: frozenset[str] | None = None
        self.echo = Echo(-math.inf)
        """The latest."""
        self._worker = worker
        self._feeds: dict[int, int] = {}
        self._window = Window(least=16 << 10, first=32 << 10, most=link.MAX_ANSWER, target_s=0.25)
        """For answers, in bytes. What waits here and not on the link can still be dropped or overtaken."""
        self._round_trip_s = math.inf

    def report(self, work: ServerReport, pass_s: float) -> None:
        if (quickest_s := self._round_trip_s + pass_s) < math.inf:
            work = replace(work, quickest_s=quickest_s, round_trip_s=self._round_trip_s)
        unread = self._worker.scorer.progress(self._feeds.values())
        self.send(replace(work, sent_at=time.monotonic(), unread=unread))

    def answer(self, frames: bytes) -> None:
        self.write(frames)
        self._window.spend(len(frames))
        if self._window.wants_mark:
            self._window.mark(time.monotonic())
            self.ping()

    def on_pong(self) -> None:
        self._window.acknowledge(self.heard_at)

    def congested(self) -> bool:
        """Whether another pass would only queue behind earlier answers. A stuck link holds up nobody."""
        return not self._window.room and self.quiet_s < _STUCK_S

    def on_open(self) -> None:
        self.bear_with(_BUSY_S)
        (worker := self._worker).connections.add(self)
        if worker.number is None:
            accused_as = worker.accusations.own_numbers()
            self.send(Apply(worker.dialler.process, worker.marks, accused_as, worker.former))
        else:
            self.say_hello(worker.number)

    def say_hello(self, number: int) -> None:
        worker, config = self._worker, self._worker.config
        hello = Hello(
            firm=config.firm,
            server=number,
            offers=worker.holdings.offers,
            max_entries=config.max_entries,
            audits=config.audits,
            release=RELEASE,
            process=worker.dialler.process,
            has_served=worker.has_served,
            evaluations=config.evaluations,
            guided=config.guided_entries != 0,
            accused=tuple(worker.accusations.held),
            linked=worker.dialler.linked,
            doubts=worker.scorer.exchange.doubts,
            marks=worker.marks,
        )
        self.send(hello)
        if worker.scorer.leaving:
            self.send(Leaving())

    def on_message(self, message: ToWorker) -> None:
        worker = self._worker
        match message:
            case Serve(lane, model, banned) if lane not in self._feeds and model in worker.holdings.models:
                served = with_bans(worker.holdings.models[model], banned)
                self.frames.max_payload = link.MAX_REQUEST
                feed = self._feeds[lane] = next(worker.feed_ids)
                worker.routes[feed], worker.has_served = (self, lane, model), True
                worker.scorer.attach(feed, served)
                _log.info("attached", to=self.identity.name, model=model)
            case Allotted(number):
                worker.take_number(number)
            case Leaving():
                worker.excused = True
            case Welcome(firms_root) if worker.number is not None:
                worker.twins.trust(firms_root, worker.number)
                self.send(Linked(worker.scorer.exchange.linked))
            case Cell():
                worker.dialler.hear(self, message)
                worker.twins.keep_to(worker.dialler.twins)
            case Release(lane) if lane in self._feeds:
                self._release(lane)
            case MayLeave(lane) if lane in self._feeds:
                worker.relieved.add(self._feeds[lane])
            case Sought(lane) if lane in self._feeds:
                self.send(worker.scorer.texts.seek(self._feeds[lane], message))
            case Part(lane) if lane in self._feeds:
                worker.scorer.texts.add(self._feeds[lane], message)
            case Summons():
                worker.summonses.append((self, message))
                worker.asked.set()
            case Needed(models):
                self.needed = models
            case Erased(handles):
                worker.scorer.texts.erase(handles, worker.routes.keys() - self._feeds.values())
                worker.caches.hear(message)
                worker.asked.set()
            case Published(lane) if lane in self._feeds:
                news = worker.scorer.texts.complete_precedent(feed := self._feeds[lane], message)
                worker.caches.publish(feed, worker.scorer.model(feed), news)
                worker.asked.set()
            case Evaluate(lane=lane) if lane in self._feeds:
                worker.evaluations.ask(self._feeds[lane], worker.scorer.model(self._feeds[lane]), message)
                worker.asked.set()
            case Echo(sent_at):
                self.echo = message
                self._round_trip_s = min(self._round_trip_s, trip_s := max(time.monotonic() - sent_at, 0))
                if trip_s < self._round_trip_s + _PROMPT_ECHO_S:
                    worker.scorer.batcher.budget.offset_s = message.clock - sent_at - trip_s / 2
            case Doubts(doubts):
                worker.doubt(doubts)
            case Notice(reason, successors, spent, taken):
                if spent or (taken and worker.config.server is None):
                    worker.spent.set()
                worker.holdings.successors |= successors
                if worker.notices.get(self.identity.name) != reason:
                    _log.error("not in use", by=self.identity.name, reason=reason)
                worker.notices[self.identity.name] = reason
            case Accused():
                if worker.accusations.is_news(message):
                    for uplink in worker.connections - {self}:
                        uplink.send(message)
                    worker.accusations.hold(message, is_own=message.server == worker.number)
                    worker.witness((message.server, message.dispute))
            case Settled(accused):
                worker.accusations.drop(accused)
            case Revocations(pem):
                worker.credentials.learn(pem)
            case Certificate(pem):
                self._renew(pem)
            case _:
                raise ProtocolError(f"unexpected {message}")

    def on_payload(self, lane: int, payload: bytes) -> None:
        if lane not in self._feeds:
            raise ProtocolError(f"a request on lane {lane}, which is not open")
        self._worker.scorer.receive(self._feeds[lane], payload, time.monotonic())
        self._worker.asked.set()

    def on_close(self, reason: str) -> None:
        self._worker.connections.discard(self)
        for lane in list(self._feeds):
            self._release(lane)

    def _renew(self, pem: bytes) -> None:
        try:
            self._worker.credentials.renew(pem)
        except (OSError, ValueError) as error:
            _log.error("the certificate could not be renewed", reason=str(error))
        else:
            self.close("reconnecting with a renewed certificate")

    def _release(self, lane: int) -> None:
        feed = self._feeds.pop(lane)
        del self._worker.routes[feed]
        self._worker.scorer.detach(feed)
