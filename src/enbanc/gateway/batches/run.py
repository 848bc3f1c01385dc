"""Runs one batch: starts its lines as bulk sessions, and records each one's result once they have ended.

A line's row is saved with its sessions, and its input is read only while it has no row. Each step
can be repeated. So any gateway can take over at any moment, and two that run a batch at once only waste work.
"""

import asyncio
import contextlib
import hashlib
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from weakref import WeakValueDictionary

from msgspec.structs import replace

from enbanc.gateway.batches import lines, results
from enbanc.gateway.batches.lines import Line
from enbanc.gateway.context import Gateway
from enbanc.gateway.http.replies import ApiError, store_damaged
from enbanc.gateway.starting.intake import Asker
from enbanc.store import Damaged, NoSuchSession, User
from enbanc.store.database import Row
from enbanc.store.integrity.inventory import apart
from enbanc.store.tables import batch_ids
from enbanc.store.tables.batches import BatchLine, BatchProgress, BatchRecord, LineResult, Obstacle

BEAT_S = 1.0
WAITING = 500
"""The sessions of a batch that are kept in the queue. Those that run do not count."""
_REST_S = 0.5
_LINES_A_WAVE, _BYTES_A_WAVE = 64, 1 << 16
"""Lines that share their reads of the store, and may start in any order."""
_IDS_AT_ONCE, _CANCELS_AT_ONCE = 256, 32
_Turn = contextlib.AbstractAsyncContextManager[None]


class Turns:
    """All of a gateway's batches share these, so their number costs the lawyers nothing."""

    def __init__(self) -> None:
        self.waves = asyncio.Semaphore(3)
        self.starts = asyncio.Semaphore(8)
        """Fewer than the store has connections for writing, so no other write waits for one."""
        self.masking = WeakValueDictionary[str, asyncio.Lock]()
        """By user. Finding names can take minutes, so a line that may be masked holds only this."""


class Run:
    def __init__(self, gateway: Gateway, batch: BatchRecord, turns: Turns) -> None:
        self._gateway, self._store, self._batch, self._turns = gateway, gateway.store, batch, turns
        self._progress: BatchProgress | None = None
        self._known: set[int] = set()
        """The places of the lines that have a row."""
        self._names: dict[bytes, int] = {}
        """The place of the first line with each `custom_id`, by its digest."""
        self._unread = lines.read(self._store, batch_ids.input_file(batch.id), batch.order.requests)
        self._ahead: Line | None = None
        self._wave: list[Line] = []
        """The lines that are being started."""
        self._open: dict[int, LineResult] = {}
        """The rows that say that a line has started."""
        self._room = 0
        """For more sessions in the queue, as the store had it in this turn."""
        self._refusal: Obstacle | None = None
        """Why the wave must be tried again."""
        self._unmaskable: Obstacle | None = None
        """Set once this gateway could not mask a line. It leaves all such lines to the next run."""
        self._left_hides = False
        self._unsaved_hides: dict[str, LineResult] = {}
        """The first line with each `LineResult.unsaved_hides`."""
        self._deleted: set[int] = set()
        """The places of the lines that are known to have been erased with a session, leaving their Hides."""
        self._old_hides: dict[int, LineResult] = {}
        """The results that have `LineResult.hides`, by place."""

    async def run(self) -> None:
        """Until the batch has ended, or another gateway has taken it."""
        tasks = [asyncio.create_task(self._work()), asyncio.create_task(self._beat())]
        try:
            for task in (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[0]:
                task.result()
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    async def _beat(self) -> None:
        """Saves the counts, and learns whether the batch has been stopped."""
        while batch := await self._store.batches.beat(self._batch.id, self._batch.beats, self._progress):
            self._batch = batch
            if not batch.stop_reason:
                if await self._store.uptime.minutes() > batch.minute + batch.order.window_s // 60:
                    await self._store.batches.stop(batch.id, "expired")
                elif await self._user() is None and await self._key_has_ended():
                    await self._store.batches.stop(batch.id, "key_revoked")
            elif batch.cuts_short:  # `_work` may be waiting for a line's names.
                await self._cancel(name for name, *_ in await self._open_sessions())
            await asyncio.sleep(BEAT_S)

    async def _key_has_ended(self) -> bool:
        """Any date may be wrong for a while, so an expiry counts once the minutes of service agree."""
        batch, accounts = self._batch, self._store.accounts
        served_s = 60 * (await self._store.uptime.minutes() - batch.minute + 1)
        return not any(
            key.id == batch.order.key_id
            and key.revoked_at is None
            and (key.expires_at or 0) > batch.created_at + served_s
            for key in await accounts.keys(batch.user)
        )

    async def _work(self) -> None:
        self._progress = await self._recount()
        self._ahead = await self._next_line()
        while self._ahead or self._wave or self._open:
            await self._settle()
            until = time.monotonic() + _REST_S
            while time.monotonic() < until and await self._feed():
                pass
            if self._ahead or self._wave or self._open:
                await asyncio.sleep(until - time.monotonic())
            else:
                self._progress = await self._recount()  # Another gateway may have started a line.
        if self._progress.completed + self._progress.failed == self._batch.order.requests:
            await self._cancel(name for name, *_ in await self._open_sessions())  # whose line has failed
            await self._store.batches.finish(self._batch, replace(self._progress, obstacles=[]))
        elif self._unmaskable:
            self._progress.obstacles = [self._unmaskable]
            while self._batch.progress != self._progress:  # noqa: ASYNC110
                await asyncio.sleep(_REST_S)

    async def _recount(self) -> BatchProgress:
        progress = BatchProgress(obstacles=self._batch.progress.obstacles)
        async for page in self._store.batches.results(self._batch.id):
            self._learn(page, progress)
        return progress

    def _learn(self, rows: Iterable[LineResult], progress: BatchProgress | None = None) -> None:
        progress = progress or self._progress
        assert progress
        for result in rows:
            self._known.add(result.place)
            self._repeats(result)
            self._note_unsaved_hides(result)
            if result.hides:
                self._old_hides[result.place] = result
            if result.open:
                self._open[result.place] = result
            else:
                self._open.pop(result.place, None)
                progress.add(result)

    def _note_unsaved_hides(self, result: LineResult) -> None:
        if result.unsaved_hides is not None:
            self._unsaved_hides.setdefault(result.unsaved_hides, result)

    def _repeats(self, result: LineResult) -> bool:
        if result.custom_id is None:
            return False
        name = hashlib.sha256(result.custom_id.encode()).digest()[:16]
        self._names[name] = first = min(self._names.get(name, result.place), result.place)
        return first != result.place

    async def _next_line(self) -> Line | None:
        async for line in self._unread:
            if line.result.place not in self._known:
                await asyncio.sleep(0)
                line.check(self._batch.order.endpoint)
                if self._repeats(line.result):
                    message = "an earlier line has this custom_id"
                    line.refuse(ApiError(400, "duplicate_custom_id", message, "custom_id"))
                return line
            if not line.content and (old := self._old_hides.get(line.result.place)):
                self._note_unsaved_hides(replace(old, unsaved_hides=old.hides))
        return None

    async def _user(self) -> User | None:
        key = self._batch.order.key_id
        return (await self._store.accounts.holders([key])).get(key)

    async def _feed(self) -> bool:
        """Takes one wave of lines. False if there is nothing to do just now."""
        if not (self._ahead or self._wave) or not (self._batch.stop_reason or self._room > 0):
            return False
        stop = self._batch.stop_reason
        if (user := await self._user()) is None and not stop:
            self._refusal = _obstacle(results.stopped("key_revoked"))
            return False
        always = not stop and user is not None and user.always_masked
        if not self._wave:
            async with self._turns.waves:
                await self._gather(one_by_one=always)
        if len(self._wave) == 1 and not stop and (always or _may_be_masked(self._wave[0])):
            async with self._turns.masking.setdefault(self._batch.user, asyncio.Lock()):
                return await self._take_wave(user, contextlib.nullcontext())
        async with self._turns.waves:
            return await self._take_wave(user, self._turns.starts)

    async def _take_wave(self, user: User | None, turn: _Turn) -> bool:
        stop = self._batch.stop_reason
        places = {line.result.place for line in self._wave}
        async for page in self._store.batches.results(self._batch.id, min(places), max(places)):
            self._learn(result for result in page if result.place in places)
        wave = [x for x in self._wave if x.result.place not in self._known and (stop or not self._leaves(x))]
        self._wave, self._refusal = [], None
        saved = await self._saved_choices(wave)
        whole = [x.result for x in wave if 0 < saved[x.result.place] == x.result.choices]
        await self._add([replace(result, open=True) for result in whole])
        fresh = [x for x in wave if not x.result.failure and x.result.place not in self._known]
        if erased := [line for line in wave if not line.content]:
            await self._refuse_erased(erased)
        if stop:
            for line in fresh:
                line.refuse(results.stopped(stop))
        elif user:
            for line in fresh:
                line.heed(self._unsaved_hides)
            hiding = [line for line in wave if line.result.failure and line.may_hide and line.content]
            wave = [line for line in wave if line.result.failure and not (line.may_hide and line.content)]
            wave += await self._start(user, [x for x in fresh if not x.result.failure] + hiding, saved, turn)
        await self._add(await self._rendered([line.result for line in wave if line.result.failure]))
        return not self._wave

    async def _refuse_erased(self, erased: list[Line]) -> None:
        """Lines that had no content when they were read."""
        file = await self._store.files.get(batch_ids.input_file(self._batch.id))
        if file and file.hides_last and any(line.result.place not in self._deleted for line in erased):
            self._deleted = await self._store.files.deleted_places(file.id)
        reason = await self._why_erased()
        for line in erased:
            line.refuse_as_erased(reason, is_lost=bool(file) and line.result.place not in self._deleted)
            self._note_unsaved_hides(line.result)

    def _leaves(self, line: Line) -> bool:
        """Whether it may need masking, or rely on what a line that was left would have hidden."""
        if not self._unmaskable:
            return False
        self._left_hides |= line.may_hide
        return self._left_hides or _may_be_masked(line) or bool(line.delivery and line.delivery.matter)

    async def _why_erased(self) -> ApiError:
        file = await self._store.files.get(batch_ids.input_file(self._batch.id))
        return lines.deleted() if file else results.stopped("file_deleted")

    async def _gather(self, *, one_by_one: bool) -> None:
        """A line that may be masked starts alone, so what it hides in its matter holds for later lines."""
        size = count = 0
        while (line := self._ahead) and count < _LINES_A_WAVE and size < _BYTES_A_WAVE:
            alone = one_by_one or (_may_be_masked(line) and not self._batch.stop_reason)
            if alone and self._wave:
                return
            self._wave.append(line)
            size, count = size + len(line.content), count + max(line.result.choices, 1)
            self._ahead = await self._next_line()
            if alone:
                return

    async def _saved_choices(self, wave: list[Line]) -> Counter[int]:
        """By place. A line has sessions and no row if version 0.4.0 started it, or its row was given up.

        It then takes their attempt, and otherwise a new one.
        """
        if not (places := [line.result.place for line in wave]):
            return Counter()
        batch, attempts = self._batch, defaultdict[int, list[str]](list)
        async for name in self._store.batches.sessions(
            batch.id, results.id_prefix(batch), min(places), max(places)
        ):
            attempts[batch_ids.place_of(name)].append(batch_ids.attempt_of(name))
        saved = Counter[int]()
        for line in wave:
            its = [] if line.result.failure else attempts[line.result.place]
            attempt = max(its, default="") or batch_ids.new_attempt()
            line.result = replace(line.result, attempt=attempt, bare=its.count(""))
            saved[line.result.place] = len(its)
        return saved

    async def _start(self, user: User, wave: list[Line], saved: Counter[int], turn: _Turn) -> list[Line]:
        """Returns the lines that have failed. Those that must be tried again are the next wave."""
        batch, failed = self._batch, []

        async def start(line: Line) -> None:
            place = line.result.place
            origin = BatchLine(batch.id, line.result, saved[place])
            asker = Asker(user, batch.order.key_id, line=origin)
            try:
                async with turn:
                    await line.start(self._gateway, asker, batch)
            except NoSuchSession:
                if not await self._store.files.is_erased(batch_ids.input_file(batch.id), place):
                    self._wave.append(line)  # It has a row by now, or its batch has ended.
                    return
                line.refuse_as_erased(await self._why_erased())
            except ApiError as error:
                self._postpone(line, _obstacle(error, line.result))
                return
            if line.result.failure:
                failed.append(line)
            else:
                self._learn([replace(line.result, open=True)])
                self._room -= line.result.choices

        async with asyncio.TaskGroup() as group:
            for line in wave:
                group.create_task(start(line))
        return failed

    def _postpone(self, line: Line, obstacle: Obstacle) -> None:
        if obstacle.code == "masking_unavailable":
            self._unmaskable = self._unmaskable or obstacle
            self._left_hides |= line.may_hide
        else:
            self._refusal = obstacle
            self._wave.append(line)

    async def _settle(self) -> None:
        """Concludes the lines whose sessions have all ended, and notes what holds up others."""
        live = [] if self._batch.cuts_short else await self._open_sessions()
        obstacles = [each for each in (self._refusal, self._unmaskable) if each]
        # Sessions that wait for a firm that has since been removed must not keep out the later lines.
        current, feeds = await self._store.rosters.current(), self._gateway.coordinators.feeds
        absent = {roster: feeds.absent(roster) for roster in sorted({roster for *_, roster in live})}
        moving = {roster for roster, firms in absent.items() if firms == []} | {current and current.id}
        self._room = WAITING - sum(owner is None and roster in moving for _, owner, roster in live)
        for roster, firms in absent.items():
            if firms != []:
                code = "firm_unavailable" if firms else "coordinator_unavailable"
                whom = ", ".join(firms or ["a coordinator"])
                obstacles.append(Obstacle(code, f"its sessions on roster {roster} wait for {whom}"))
        running = {batch_ids.place_of(name) for name, *_ in live}
        doubtful = [result for place, result in self._open.items() if place not in running]
        if self._batch.cuts_short:
            await self._cancel(name for name, *_ in await self._open_sessions())
        for at in range(0, len(doubtful), _IDS_AT_ONCE):
            _, damaged = await apart(self._conclude, doubtful[at : at + _IDS_AT_ONCE])
            for result, error in list(damaged.items())[:1]:
                self._gateway.damage.note(error)
                obstacles.append(_obstacle(store_damaged(), result))
        assert self._progress
        self._progress.obstacles = obstacles

    async def _conclude(self, doubtful: list[LineResult]) -> None:
        ids = [name for result in doubtful for name in results.sessions_of(self._batch, result)]
        running = []
        for at in range(0, len(ids), _IDS_AT_ONCE):
            progress = await self._store.history.progress(ids[at : at + _IDS_AT_ONCE])
            running += [name for name, (_, reason, _) in progress.items() if reason is None]
        if self._batch.cuts_short:
            await self._cancel(running)
        places = set(map(batch_ids.place_of, running))
        if ended := [result for result in doubtful if result.place not in places]:
            final = await self._rendered([replace(result, open=False) for result in ended])
            await self._store.batches.conclude(self._batch.id, list(zip(ended, final, strict=True)))
            self._learn(final)

    async def _rendered(self, ended: Sequence[LineResult]) -> list[LineResult]:
        return [result async for result, _ in results.render(self._gateway, self._batch, ended)]

    async def _add(self, rows: Sequence[LineResult]) -> None:
        if rows:
            await self._store.batches.record(self._batch.id, rows)
            self._learn(rows)

    async def _open_sessions(self) -> Sequence[Row]:
        return await self._store.batches.open_sessions(self._batch.id, results.id_prefix(self._batch))

    async def _cancel(self, sessions: Iterable[str]) -> None:
        async def cancel(session: str) -> None:
            with contextlib.suppress(Damaged):  # Its line says so.
                await self._store.sessions.cancel(session)
            self._gateway.sessions.closed(session)

        ids = sorted(sessions, reverse=True)  # Those that wait go first, or they would take the freed places.
        for at in range(0, len(ids), _CANCELS_AT_ONCE):
            await asyncio.gather(*map(cancel, ids[at : at + _CANCELS_AT_ONCE]))


def _obstacle(error: ApiError, result: LineResult | None = None) -> Obstacle:
    return Obstacle(error.body.error.code, error.body.error.message, result.line if result else None)


def _may_be_masked(line: Line) -> bool:
    asked = line.delivery
    return line.may_hide or bool(
        asked and (asked.mask or (asked.matter and asked.mask is None) or line.sources)
    )
