"""Fixes the tokens of each pass, from what all the mirrors want. It has no clock and no socket."""

from collections.abc import Iterator, Mapping

import numpy as np

from enbanc.decoding.arrays import I64, Flags
from enbanc.forest.scores import Head
from enbanc.jit import kernel, lean_kernel
from enbanc.tuning import Tuning
from enbanc.worker.budget import TAIL, Allotment, Budget, MakeReady, Wants
from enbanc.worker.cache import Caches
from enbanc.worker.disclosure import Disclosure
from enbanc.worker.meter import Meter
from enbanc.worker.mirror import TREE, Demands, Mirror
from enbanc.worker.passes import Pass, Share

_LEAST_TOKEN_S = 1e-9
"""So that a backlog shows before any pass has been timed."""
_SILENT_S = 0.4
"""A server whose work has no room still answers this often."""
_NOTICEABLE_S = 1.0
"""A short text's progress is reported if reading it takes this long."""
_NO_NODES = np.zeros(0, np.int64), np.zeros(0, np.int64), np.zeros(0, np.int64)

_Feeds = dict[int, tuple[Mirror, Demands]]


@lean_kernel
def _left(nodes: I64, unread: I64, reads: I64, depths: I64, waiting: Flags) -> tuple[int, bool]:
    """The tokens that a pass leaves for the next of its kind, and whether any other work waits."""
    left, others = 0, False
    for at in range(len(nodes)):
        own = unread[at] - reads[at] + nodes[at] * (reads[at] < unread[at] or depths[at] != TREE)
        left, others = left + own * (not waiting[at]), others or (own > 0 and waiting[at])
    return left, others


@kernel
def _readers(reads: I64) -> I64:
    """The slots that are read.

    The longest come first, so that of sessions with one prompt the others can borrow all that is read.
    """
    slots = np.flatnonzero(reads)
    return slots[np.argsort(-reads[slots], kind="mergesort")]


def _parts(feeds: _Feeds) -> Iterator[tuple[int, Mirror, Demands, slice]]:
    """Each with its rows of the `Wants`."""
    start = 0
    for feed, (mirror, demand) in feeds.items():
        yield feed, mirror, demand, slice(start, start := start + len(demand.unread))


class Batcher:
    def __init__(
        self, mirrors: Mapping[int, Mirror], caches: Caches, disclosure: Disclosure, tuning: Tuning
    ) -> None:
        """`mirrors` is a live view, by feed."""
        self._mirrors, self._caches, self._disclosure, self._tuning = mirrors, caches, disclosure, tuning
        self.meter = Meter(tuning.long_text)
        self.budget = Budget(self.meter, tuning)
        self.probed = False
        """As in `Scorer`."""
        self.only_probe_left = False
        """Whether the last pass gave lists that await their probe, and left nothing else to do."""
        self.leaving = False
        """Set it to have the coordinators move this server's sessions to the firm's others."""
        self.lacks_room = False
        """Whether work waits although there is no pass. `plan` should then be called now and again."""
        self._wrote_at, self._has_finished = 0.0, False
        self._wanted: tuple[_Feeds, Wants] | None = None
        """As of the last pass."""
        self._running: tuple[Pass, float] | None = None
        """The pass under way, and when it began."""

    @property
    def reading_s(self) -> float:
        """The reading that it has yet to do."""
        return float(self.budget.left_s(self._wanted[1]).sum()) if self._wanted else 0.0

    def progress(self, feed: int) -> dict[int, tuple[int, float]]:
        """As `ServerReport.unread`."""
        if not self._wanted or feed not in self._wanted[0]:
            return {}
        feeds, wants = self._wanted
        mirror, part = next((mirror, part) for each, mirror, _, part in _parts(feeds) if each == feed)
        long = min(self._tuning.long_text, _NOTICEABLE_S / max(self.meter.sure_token_s, _LEAST_TOKEN_S))
        held, unread = wants.held[part], wants.unread[part]
        if not (slots := np.flatnonzero((unread > TAIL) & (held + unread >= long)).tolist()):
            return {}
        waits_s, handles = self.budget.waits_s(wants)[part], mirror.forest.slots["handle"]
        put_off_s = (self._caches.table.put_off_s(mirror, slot) for slot in slots)
        return {
            int(handles[slot]): (int(held[slot]), min(float(waits_s[slot]) + more_s, 3600.0))
            for slot, more_s in zip(slots, put_off_s, strict=True)
        }

    def plan(self, now: float, idle: list[Mirror]) -> Pass | None:
        """The mirrors that need nothing are added to `idle`."""
        self.only_probe_left = self.lacks_room = False
        self._caches.fit()
        if self._has_finished:  # Other sessions may be waiting to read the same text.
            self._has_finished = False
            for mirror in self._mirrors.values():
                for slot in np.flatnonzero(mirror.demands().unread >= self._tuning.long_text).tolist():
                    self._caches.lend(mirror, slot)
        parks = self._caches.table.survey(now)
        feeds: _Feeds = {}
        for feed, mirror in self._mirrors.items():
            if not mirror.rests:
                demand = mirror.demands()
                if mirror.owes or mirror.scored or demand.tokens:
                    feeds[feed] = mirror, demand
                else:
                    idle.append(mirror)
        owed = any(mirror.owes for mirror, _ in feeds.values())
        if not (owed or any(demand.tokens or demand.evicted for _, demand in feeds.values())):
            self._wanted = None
            self.budget.rest()
            return None
        columns = ((*x[:4], mirror.parked[: len(x.unread)], mirror.urgencies) for mirror, x in feeds.values())
        self._wanted = feeds, (wants := Wants(*map(np.concatenate, zip(*columns, strict=True))))
        most = min(mirror.model.read_tokens for mirror, _ in feeds.values())
        allotted = self.budget.allot(wants, most, now, self._readier(feeds) if parks else None, owed=owed)
        if allotted and parks:  # Some may have been parked to make room for others.
            ready = np.concatenate([self._caches.table.is_ready(mirror) for mirror, _ in feeds.values()])
            reads, depths, waiting, writes = allotted
            allotted = Allotment(reads * ready, depths * ready, waiting | ~ready, writes)
        if allotted and allotted.writes:
            return self._begin(self._write(feeds, wants, allotted), now)
        if not allotted and now < self._wrote_at + _SILENT_S:
            self.lacks_room = True
            return None
        work = Pass(self._disclosure, writes=not allotted)
        for feed, mirror, demand, part in _parts(feeds):
            if allotted and (own := allotted.reads[part]).any():
                self._read(work, mirror, own, _readers(own).tolist())
                work.add(mirror.claim(allotted.depths[part], own)[1])
            is_quiet = now >= self._wrote_at + _SILENT_S / 2 and (demand.tokens or demand.evicted)
            if mirror.owes or is_quiet:  # With no lists, it vouches for the last ones and shows life.
                work.shares.append(self._share(feed, mirror, _NO_NODES, _LEAST_TOKEN_S))
        return self._begin(work, now)

    def end_pass(self, now: float) -> None:
        if self._running:
            (work, started), self._running = self._running, None
            self.budget.record(work.effort, lasted_s := now - started, writes=work.writes)
            if work.tokens or not self.probed:  # An empty one lasts as long as a probe, or no time at all.
                self.meter.record(work.effort, lasted_s)
            self.meter.apportion(work.effort, lasted_s, writes=work.writes)

    def _readier(self, feeds: _Feeds) -> MakeReady:
        places = [(mirror, slot) for mirror, demand in feeds.values() for slot in range(len(demand.unread))]
        return lambda at, more: self._caches.table.make_ready(*places[at], more)

    def _write(self, feeds: _Feeds, wants: Wants, allotted: Allotment) -> Pass:
        reads, depths, waiting, _ = allotted
        left, others = _left(wants.nodes, wants.unread, reads, depths, waiting)
        left += sum(demand.awaited for _, demand in feeds.values())
        others = others or any(demand.evicted for _, demand in feeds.values())
        # What waits for room or for a pass of its own holds up no draft, but must not look omitted.
        backlog_s = left * max(self.meter.token_s, _LEAST_TOKEN_S) + _LEAST_TOKEN_S * others
        work = Pass(self._disclosure)
        for feed, mirror, demand, part in _parts(feeds):
            if mirror.owes or demand.tokens or demand.evicted:  # Even an empty answer shows life.
                own = reads[part]
                self._read(work, mirror, own, _readers(own).tolist())
                chosen, effort = mirror.claim(depths[part], own)
                work.add(effort)
                work.shares.append(self._share(feed, mirror, chosen, backlog_s))
        self.only_probe_left = not backlog_s and any(share.head.unproven for share in work.shares)
        if (precedents := self._caches.read_precedents(max(work.tokens, 1))).tokens:
            work.read += int(precedents.tokens)
            work.add(precedents)
        return work

    def _begin(self, work: Pass, now: float) -> Pass:
        self._running, work.chores = (work, now), self._caches.take_chores()
        self._wrote_at = now if work.writes else self._wrote_at
        work.carries_probe = self.probed and not work.scored
        return work

    def _read(self, work: Pass, mirror: Mirror, reads: I64, order: list[int]) -> None:
        """`reads` is cut to what is left after any loan."""
        forest = mirror.forest
        for slot in order:
            row = forest.slots[slot]
            is_whole = reads[slot] >= row["size"] - 1 - row["read"]
            if self._caches.lend(mirror, slot) and not is_whole and self._caches.table.parks(mirror.model):
                reads[slot] = 0  # It now needs more room than was made.
            unread = int(row["size"] - 1 - row["read"])
            reads[slot] = size = min(int(reads[slot]), unread)
            if size:
                row["read"] += size
                work.read += size
                self._has_finished |= bool(
                    unread - size <= TAIL < unread and row["size"] >= self._tuning.long_text
                )
                scored = work.writes and size == unread and (mirror.mine[slot] or row["opened"])
                if not scored:  # else scoring reads it
                    work.reads.append((mirror.model, int(row["handle"]), forest.trunk(slot)[: row["read"]]))

    def _share(self, feed: int, mirror: Mirror, chosen: tuple[I64, I64, I64], backlog_s: float) -> Share:
        unproven = self.probed and len(chosen[0]) > 0
        load = backlog_s, self.meter.sure_token_s, self.leaving
        head = Head(*mirror.next_head(unproven=unproven)[:4], *load, unproven)
        questions = self._disclosure.questions(mirror.forest, chosen[0], mirror.model.vocabulary.size)
        return Share(feed, mirror, head, chosen, questions)
