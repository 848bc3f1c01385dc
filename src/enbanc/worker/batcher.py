"""Fixes the tokens of each pass, from what all the mirrors want. It has no clock and no socket."""

from collections.abc import Mapping

import numpy as np

from enbanc.decoding.arrays import F64, I64, Flags
from enbanc.forest.scores import Head
from enbanc.jit import kernel, lean_kernel
from enbanc.tuning import Tuning
from enbanc.wire.leases import DRAFTS
from enbanc.worker.budget import Budget
from enbanc.worker.cache import Caches
from enbanc.worker.disclosure import Disclosure
from enbanc.worker.long_reads import LongReads
from enbanc.worker.meter import Meter
from enbanc.worker.mirror import TAIL, Demands, Mirror
from enbanc.worker.parking import Parking
from enbanc.worker.passes import Pass, Share
from enbanc.worker.recovery import Recovery

_LEAST_TOKEN_S = 1e-9
"""So that a backlog shows before any pass has been timed."""
_SILENT_S = 0.4
"""A server whose work has no room still answers this often."""
_STALL_S = 0.15
"""After a pass that wrote and was this late, the next writes too."""
_NO_NODES = np.zeros(0, np.int64), np.zeros(0, np.int64), np.zeros(0, np.int64)


@lean_kernel
def _left(nodes: I64, unread: I64, reads: I64, served: Flags, drafts: bool) -> int:
    """The tokens that a pass leaves for later ones."""
    left = 0
    for at in range(len(nodes)):
        left += unread[at] - reads[at] + nodes[at] * (reads[at] < unread[at] or not (served[at] and drafts))
    return left


@kernel
def _readers(reads: I64) -> I64:
    """The slots that are read.

    The longest come first, so that of sessions with one prompt the others can borrow all that is read.
    """
    slots = np.flatnonzero(reads)
    return slots[np.argsort(-reads[slots], kind="mergesort")]


class Batcher:
    def __init__(
        self, mirrors: Mapping[int, Mirror], caches: Caches, disclosure: Disclosure, tuning: Tuning
    ) -> None:
        """`mirrors` is a live view, by feed."""
        self._mirrors, self._caches, self._disclosure, self._tuning = mirrors, caches, disclosure, tuning
        self.budget, self.meter, self._recovery = Budget(tuning), Meter(tuning.long_text), Recovery(tuning)
        self.long_reads, self._long = LongReads(self.meter, tuning), int(tuning.long_text)
        self.parks = False
        """Set it once any model that serves here parks sessions."""
        self.probed = False
        """As in `Scorer`."""
        self.only_probe_left = False
        """Whether the last pass gave lists that await their probe, and left nothing else to do."""
        self.leaving = False
        """Set it to have the coordinators move this server's sessions to the firm's others."""
        self.lacks_room = False
        """Whether work waits although there is no pass. `plan` should then be called now and again."""
        self._wrote_at, self._has_finished, self._is_catching_up = 0.0, False, False
        self._running: tuple[Pass, float] | None = None
        """The pass under way, and when it began."""

    def plan(self, now: float, idle: list[Mirror]) -> Pass | None:
        """The mirrors that need nothing are added to `idle`."""
        mirrors, self.only_probe_left = self._mirrors.values(), False
        held, homes = sum(x.held for x in mirrors), sum(x.homes for x in mirrors)
        self._long = self._tuning.long_among(held, homes, self.meter.sure_token_s)
        if self._has_finished:  # Other sessions may be waiting to read the same text.
            self._has_finished = False
            for mirror in self._mirrors.values():
                for slot in np.flatnonzero(mirror.demands(self._long).long).tolist():
                    self._caches.lend(mirror, slot)
        feeds, demands = {}, []
        for feed, mirror in self._mirrors.items():
            if not mirror.rests:
                demand = mirror.demands(self._long)
                if mirror.owes or mirror.scored or demand.tokens:
                    feeds[feed] = mirror
                    demands.append(demand)
                else:
                    idle.append(mirror)
        if not self.parks and not self.long_reads.queue and not any(x.long_tokens for x in demands):
            return self._write(feeds, demands, None, now)
        for mirror, demand in (pairs := list(zip(feeds.values(), demands, strict=True))):
            idle_at = mirror.clocks["idle_at"]
            idle_at[:] = np.where(demand.unscored, np.nan, np.fmin(idle_at, now))
        self.long_reads.line_up([(x, at) for x, of in pairs for at in np.flatnonzero(of.long).tolist()], now)
        parking = Parking(self._mirrors.values(), self._caches, self._long, now)
        work = self._read_long(parking, now) if self.long_reads.is_turn else None
        if not work and not (work := self._write(feeds, demands, parking, now)):
            work = self._read_long(parking, now)
        if work and not work.writes and now >= self._wrote_at + _SILENT_S / 2:
            self._show_life(work, feeds, demands)
        elif not work and self.long_reads.queue and now >= self._wrote_at + _SILENT_S:
            self._show_life(work := self._begin(Pass(self._disclosure), now), feeds, demands)
        self.long_reads.is_turn = not work or work.writes
        self.lacks_room = not work and any(demand.tokens for demand in demands)
        return work

    def _write(
        self, feeds: dict[int, Mirror], demands: list[Demands], parking: Parking | None, now: float
    ) -> Pass | None:
        """A pass for all but the long reads."""
        mirrors = feeds.values()
        owes = any(mirror.owes for mirror in mirrors)
        if not (owes or any(demand.tokens > demand.long_tokens for demand in demands)):
            return None
        nodes, unread, new = map(np.concatenate, zip(*(demand[:3] for demand in demands), strict=True))
        urgencies = np.concatenate([mirror.urgencies for mirror in mirrors])
        able = self._make_room(list(mirrors), demands, urgencies, parking) if parking else None
        if able is not None:
            nodes, unread = nodes * able, unread * able
            if not (owes or able.any()):
                return None
        reading = self.budget.reading(min(mirror.model.read_tokens for mirror in mirrors), self.meter.token_s)
        if (reads := self._recovery.reads(unread, new, urgencies, reading)) is None:
            (reads, served), drafts = self.budget.fit(nodes, unread, new, urgencies, reading), True
        else:
            served, drafts = np.ones(len(nodes), np.bool_), False
        left = _left(nodes, unread, reads, served, drafts) + sum(demand.awaited for demand in demands)
        backlog_s = left * max(self.meter.token_s, _LEAST_TOKEN_S)
        if able is not None:  # What is put off holds up no draft, but must not look omitted.
            served &= able
            backlog_s += _LEAST_TOKEN_S * (sum(x.tokens for x in demands) > nodes.sum() + unread.sum())
        work, start = Pass(self._disclosure), 0
        for (feed, mirror), demand in zip(feeds.items(), demands, strict=True):
            part = slice(start, start := start + len(mirror.mine))
            if mirror.owes or demand.tokens:  # Even an empty answer shows life.
                own = reads[part]
                self._read(work, mirror, own, _readers(own).tolist())
                chosen, effort = mirror.claim(served[part], own, drafts=drafts)
                work.add(effort)
                work.shares.append(self._share(feed, mirror, chosen, backlog_s))
        self.only_probe_left = not backlog_s and any(share.head.unproven for share in work.shares)
        if (precedents := self._caches.read_precedents(max(work.tokens, 1))).tokens:
            work.read += int(precedents.tokens)
            work.add(precedents)
        return self._begin(work, now)

    def _make_room(
        self, mirrors: list[Mirror], demands: list[Demands], urgencies: F64, parking: Parking
    ) -> Flags:
        """The slots that a writing pass can serve. It brings back the most urgent of the parked ones."""
        places = [(mirror, slot) for mirror in mirrors for slot in range(len(mirror.mine))]
        nodes, unread, _, long = map(np.concatenate, zip(*(demand[:4] for demand in demands), strict=True))
        wanted = (nodes + unread > 0) & ~long
        needy = np.flatnonzero(wanted & (np.concatenate([x.parked for x in mirrors]) | (unread > DRAFTS)))
        left_s, granted = self._tuning.turn_s / 2, np.zeros(len(wanted), np.bool_)
        for at in needy[np.argsort(-urgencies[needy], kind="stable")].tolist():
            mirror, slot = places[at]
            if left_s > 0 and parking.make_room(
                mirror, slot, unread[at], urgent=parking.is_due(mirror, slot)
            ):
                left_s -= mirror.parked[slot] * mirror.forest.slots[slot]["read"] * self.meter.each_s.restored
                granted[at] = True
        wanted[needy] = False
        return np.asarray(granted | (wanted & ~np.concatenate([mirror.parked for mirror in mirrors])))

    def _read_long(self, parking: Parking, now: float) -> Pass | None:
        work = Pass(self._disclosure, writes=False)
        for text, size in (chosen := self.long_reads.choose(parking, now)):
            if self._caches.lend(text.mirror, text.slot):  # It now needs more room than was made.
                continue
            reads = np.zeros(len(text.mirror.mine), np.int64)
            reads[text.slot] = size
            self._read(work, text.mirror, reads, [text.slot])
            work.add(text.mirror.claim(np.zeros(len(reads), np.bool_), reads, drafts=False)[1])
        self._has_finished = any(text.end - text.read - size < TAIL for text, size in chosen)
        return self._begin(work, now) if chosen else None

    def _show_life(self, work: Pass, feeds: dict[int, Mirror], demands: list[Demands]) -> None:
        """Answer, with no lists, the coordinators that wait only for long reads."""
        for (feed, mirror), demand in zip(feeds.items(), demands, strict=True):
            if demand.tokens == demand.long_tokens and (demand.tokens or mirror.owes):
                work.shares.append(self._share(feed, mirror, _NO_NODES, _LEAST_TOKEN_S))

    def _begin(self, work: Pass, now: float) -> Pass:
        self._running, work.chores = (work, now), self._caches.take_chores()
        self._wrote_at = now if work.writes else self._wrote_at
        return work

    def _read(self, work: Pass, mirror: Mirror, reads: I64, order: list[int]) -> None:
        """`reads` is cut to what is left after any loan."""
        forest = mirror.forest
        for slot in order:
            self._caches.lend(mirror, slot)
            row = forest.slots[slot]
            unread = int(row["size"] - 1 - row["read"])
            reads[slot] = size = min(int(reads[slot]), unread)
            if size:
                row["read"] += size
                work.read += size
                scored = work.writes and size == unread and (mirror.mine[slot] or row["opened"])
                if not scored:  # else scoring reads it
                    work.reads.append((mirror.model, int(row["handle"]), forest.trunk(slot)[: row["read"]]))

    def end_pass(self, now: float) -> None:
        if self._running:
            (work, started), self._running = self._running, None
            if (lasted_s := now - started) > _STALL_S and self.long_reads.queue and not self._is_catching_up:
                self._is_catching_up = work.writes and lasted_s > self.meter.lasts_s(work.effort) + _STALL_S
                self.long_reads.is_turn &= not self._is_catching_up
            else:
                self._is_catching_up = False
            if not work.writes:
                self.long_reads.record(work.effort, lasted_s)
            if work.tokens or not self.probed:  # An empty one lasts as long as a probe, or no time at all.
                self.meter.record(work.effort, lasted_s)
            self.meter.apportion(work.effort, lasted_s, writes=work.writes)

    def _share(self, feed: int, mirror: Mirror, chosen: tuple[I64, I64, I64], backlog_s: float) -> Share:
        unproven = self.probed and len(chosen[0]) > 0
        load = backlog_s, self.meter.sure_token_s, self.leaving
        head = Head(*mirror.next_head(unproven=unproven)[:4], *load, unproven)
        questions = self._disclosure.questions(mirror.forest, chosen[0], mirror.model.vocabulary.size)
        return Share(feed, mirror, head, chosen, questions)
