"""Runs one batch: starts its lines as bulk sessions, and records each one's result once they have ended.

All that it holds comes from the store, and each step can be repeated. So any gateway can take over at any
moment, and two that run a batch at once only waste work.
"""

import asyncio
import hashlib
import time
from collections.abc import Iterable, Sequence

from enbanc.gateway.batches import lines, results
from enbanc.gateway.batches.lines import Line
from enbanc.gateway.context import Gateway
from enbanc.gateway.http.replies import ApiError
from enbanc.gateway.starting.intake import Asker
from enbanc.store import NoSuchSession, User
from enbanc.store.tables import batch_ids
from enbanc.store.tables.batches import BatchLine, BatchProgress, BatchRecord, LineResult

BEAT_S = 1.0
WAITING = 500
"""The sessions of a batch that are kept in the queue. Those that run do not count."""
_REST_S = 0.5
_LINES_A_WAVE, _BYTES_A_WAVE = 64, 1 << 16
"""Lines that share their reads of the store, and may start in any order."""
_IDS_AT_ONCE, _CANCELS_AT_ONCE = 256, 32


class Turns:
    """All of a gateway's batches share these, so their number costs the lawyers nothing."""

    def __init__(self) -> None:
        self.waves = asyncio.Semaphore(3)
        self.starts = asyncio.Semaphore(8)
        """Fewer than the store has connections for writing, so no other write waits for one."""


class Run:
    def __init__(self, gateway: Gateway, batch: BatchRecord, turns: Turns) -> None:
        self._gateway, self._store, self._batch, self._turns = gateway, gateway.store, batch, turns
        self._progress: BatchProgress | None = None
        self._settled: set[int] = set()
        self._names: dict[bytes, int] = {}
        """The place of the first line with each `custom_id`, by its digest."""
        self._unread = lines.read(self._store, batch_ids.input_file(batch.id), batch.order.requests)
        self._ahead: Line | None = None
        self._wave: list[Line] = []
        """The lines that are being started."""
        self._started: dict[int, tuple[LineResult, list[str]]] = {}
        """Those with sessions and no result yet."""
        self._waiting = 0
        self._unsaved_hides: dict[str, LineResult] = {}
        """The first line with each `LineResult.unsaved_hides`."""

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
                elif await self._user() is None:
                    await self._store.batches.stop(batch.id, "key_revoked")
            await asyncio.sleep(BEAT_S)

    async def _work(self) -> None:
        self._progress = await self._recount()
        self._ahead = await self._next_line()
        while self._ahead or self._wave or self._started:
            until = time.monotonic() + _REST_S
            while time.monotonic() < until and await self._feed():
                pass
            await asyncio.sleep(until - time.monotonic())
            await self._settle()
        await self._cancel(await self._open_sessions())  # the other choices of lines that failed
        progress = await self._recount()
        if progress.completed + progress.failed == self._batch.order.requests:
            await self._store.batches.finish(self._batch, progress)

    async def _recount(self) -> BatchProgress:
        progress = BatchProgress()
        async for page in self._store.batches.results(self._batch.id):
            for result in page:
                progress.add(result)
                self._settled.add(result.place)
                self._repeats(result)
                self._note_unsaved_hides(result)
        return progress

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
            if line.result.place not in self._settled:
                await asyncio.sleep(0)
                line.check(self._batch.order.endpoint)
                if self._repeats(line.result):
                    message = "an earlier line has this custom_id"
                    line.refuse(ApiError(400, "duplicate_custom_id", message, "custom_id"))
                return line
        return None

    async def _user(self) -> User | None:
        key = self._batch.order.key_id
        return (await self._store.accounts.holders([key])).get(key)

    async def _feed(self) -> bool:
        """Takes one wave of lines. False if there is nothing to do just now."""
        if not (self._ahead or self._wave) or not (self._batch.stop_reason or self._waiting < WAITING):
            return False
        async with self._turns.waves:
            return await self._take_wave()

    async def _take_wave(self) -> bool:
        stop = self._batch.stop_reason
        if (user := await self._user()) is None and not stop:
            return False
        if not self._wave:
            await self._gather(one_by_one=not stop and user is not None and user.always_masked)
        wave = self._wave
        fresh = await self._not_started([line for line in wave if not line.result.failure])
        self._wave = []
        if erased := [line for line in wave if not line.content]:
            reason = await self._why_erased()
            for line in erased:
                line.refuse(reason)
        if stop:
            for line in fresh:
                line.refuse(results.stopped(stop))
        elif user:
            hiding = [line for line in wave if line.result.failure and line.may_hide and line.content]
            for line in fresh:
                line.heed(self._unsaved_hides)
            self._wave = await self._start(user, fresh + hiding)
        postponed = {line.result.place for line in self._wave}
        for result in (line.result for line in wave):
            if not result.failure and result.place not in postponed:
                self._started[result.place] = result, results.sessions_of(self._batch, result)
                self._waiting += result.choices
        await self._record([x.result for x in wave if x.result.failure and x.result.place not in postponed])
        return not postponed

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

    async def _not_started(self, wave: list[Line]) -> list[Line]:
        """A line's sessions are saved in order, so its last one tells."""
        by_last = {results.sessions_of(self._batch, line.result)[-1]: line for line in wave}
        found = await self._store.history.progress(list(by_last)) if wave else {}
        return [line for session, line in by_last.items() if session not in found]

    async def _start(self, user: User, wave: list[Line]) -> list[Line]:
        """Returns the lines that must be tried again."""
        batch = self._batch

        async def start(line: Line) -> bool:
            asker = Asker(user, batch.order.key_id, line=BatchLine(batch.id, line.result.place))
            try:
                async with self._turns.starts:
                    await line.start(self._gateway, asker, batch.order.endpoint)
            except NoSuchSession:
                if not await self._store.files.is_erased(batch_ids.input_file(batch.id), line.result.place):
                    return False  # The batch has been stopped, as the next beat will tell.
                line.refuse(await self._why_erased())
            except ApiError:
                return False
            return True

        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(start(line)) for line in wave]
        return [line for line, task in zip(wave, tasks, strict=True) if not task.result()]

    async def _settle(self) -> None:
        """Records the lines whose sessions have all ended."""
        if not self._started:
            return
        owners = {} if self._batch.stop_reason else await self._open_sessions()
        running, self._waiting = set(owners), sum(owner is None for owner in owners.values())
        doubtful = [each for each in self._started.values() if running.isdisjoint(each[1])]
        ids = [session for _, sessions in doubtful for session in sessions]
        for at in range(0, len(ids), _IDS_AT_ONCE):
            progress = await self._store.history.progress(ids[at : at + _IDS_AT_ONCE])
            running.update(session for session, (_, reason, _) in progress.items() if reason is None)
        if self._batch.stop_reason:
            await self._cancel(running)
        await self._record([result for result, sessions in doubtful if running.isdisjoint(sessions)])

    async def _record(self, ended: Sequence[LineResult]) -> None:
        assert self._progress
        for at in range(0, len(ended), _IDS_AT_ONCE):
            rendered = results.render(self._gateway, self._batch, ended[at : at + _IDS_AT_ONCE])
            final = [result async for result, _ in rendered]
            await self._store.batches.record(self._batch.id, final)
            for result in final:
                self._progress.add(result)
                self._note_unsaved_hides(result)
                self._started.pop(result.place, None)

    async def _open_sessions(self) -> dict[str, str | None]:
        return await self._store.batches.open_sessions(self._batch.id, results.id_prefix(self._batch))

    async def _cancel(self, sessions: Iterable[str]) -> None:
        async def cancel(session: str) -> None:
            await self._store.sessions.cancel(session)
            self._gateway.sessions.closed(session)

        ids = sorted(sessions, reverse=True)  # Those that wait go first, or they would take the freed places.
        for at in range(0, len(ids), _CANCELS_AT_ONCE):
            await asyncio.gather(*map(cancel, ids[at : at + _CANCELS_AT_ONCE]))


def _may_be_masked(line: Line) -> bool:
    asked = line.delivery
    return line.may_hide or bool(
        asked
        and (
            asked.mask
            or (asked.matter and asked.mask is None)
            or getattr(asked, "previous_response_id", None)
        )
    )
