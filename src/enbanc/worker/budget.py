"""One budget of time for each pass, spent in one order: roots, paused texts, drafts, new prompts.

Usually everything that waits fits, and prompts are spread over a few passes. Two backlogs do not fit:

- Paused texts, whose home was lost. Nothing shortens their sum, so they get all of each pass but the roots.
- A long reading. It gets every second pass, so the answers of the pass that writes travel, and the next
  drafts are made, while the server reads. Each of those passes ends on a beat that all firms share, so they
  answer together, and no draft rests on the word of a few.

It has no clock. journal/one-budget.md has the trials.
"""

import math
import statistics
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import F64, I64, Flags
from enbanc.jit import lean_kernel
from enbanc.tuning import Tuning
from enbanc.worker.effort import Effort, reading
from enbanc.worker.meter import Meter
from enbanc.worker.mirror import NOTHING, ROOT, TREE

TAIL = 128
"""So few unread tokens are read with the pass that scores them, whatever else waits."""
_PASSES = 32
"""How many recent passes say what is usual."""
_MOST_HURRIED = 2
"""A pass that writes reads a share of the queued prompts, up to this multiple of the usual reading."""
_PAUSED = 8.0
"""An urgency that shows a pause. A session that moves here while another server stands in has less."""
_PAUSED_READINGS, _BESIDE_PAUSED = 3, 1 / 16
"""What a pass gives paused texts, in usual readings, and the share on top of that for new prompts."""
_LONG_WAIT, _ELDEST_SHARE = 60_000, 1 / 4
"""A first token has this urgency after about 30 s. Its text then ranks as one of half its length, and the
eldest of such texts gets this share of the reading, or a long one could wait for ever behind short ones."""
_FIRST_TOKENS, _SAFE_S, _TOO_LONG_S = 16, 0.7, 1.0
"""A server answers only between passes, so a pass of 2 s would have its firm named as silent."""
_STALL_S = 0.15
"""After a pass that wrote and was this late, the next writes too."""
_BURST = 16
"""With so many texts to read, a pass reads until every second beat, which halves the passes' fixed time."""
_SMOOTHING = 0.15

MakeReady = Callable[[int, int], bool]
"""Makes room for the session at an index to be served, with so many more tokens. False if there is none."""


class Wants(NamedTuple):
    """A column each, with a row for each slot of the mirrors that have work."""

    nodes: I64
    unread: I64
    """The tokens that must be read before those nodes are scored."""
    new: Flags
    """Whether they are a prompt. Otherwise the session is under way."""
    held: I64
    """The tokens before them."""
    parked: Flags
    urgency: F64


class Allotment(NamedTuple):
    """For each row of the `Wants`, the tokens to read, and how deep to score it if that reads it all."""

    reads: I64
    depths: I64
    waiting: Flags
    """Those that no pass of this kind would serve now. They hold up no draft."""
    writes: bool = True


@lean_kernel
def _backlog(unread: I64, new: Flags, held: I64, urgency: F64, pairs: float) -> tuple[float, int]:
    """The reading that waits, in tokens of a short text, and the tokens that paused texts lack."""
    whole, paused = 0.0, 0
    for at in range(len(unread)):
        if unread[at] > TAIL:
            whole += unread[at] * (1 + pairs * (held[at] + unread[at] / 2))
            paused += unread[at] * (not new[at] and urgency[at] >= _PAUSED)
    return whole, paused


@lean_kernel
def _totals(nodes: I64, unread: I64, new: Flags, usual: int) -> tuple[int, int, int]:
    """The prompts' tokens, the nodes that one pass's reading could reach, and all tokens of both kinds."""
    queued = ready = total = 0
    for at in range(len(nodes)):
        queued += unread[at] * new[at]
        ready += nodes[at] * (unread[at] <= usual)
        total += unread[at] + nodes[at]
    return queued, ready, total


class Budget:
    def __init__(self, meter: Meter, tuning: Tuning) -> None:
        self._meter, self._tuning = meter, tuning
        self._demands: deque[int] = deque(maxlen=_PASSES)
        self.offset_s = 0.0
        """What the coordinators' clock is ahead of `now`."""
        self.most_tokens = _FIRST_TOKENS
        """Of a backlog in one pass. Of passes of one size, the meter would take the whole time for fixed."""
        self._has_paused = self._is_long = False
        """Each backlog lasts until nothing is left of it."""
        self._reads_next, self._is_catching_up = True, False
        self._stretch = 1.0
        """How long a second of reading has lately taken, with the passes in between."""
        self._last: tuple[float, float] | None = None
        """When the last pass that read the backlog began, and for how many seconds it read."""

    @property
    def is_behind(self) -> bool:
        """Whether there is a backlog, so that no pass should wait for more work."""
        return self._has_paused or self._is_long

    def reading(self, most: int, token_s: float) -> int:
        """The tokens that a pass may usually read. `most` is the model's own limit."""
        return max(min(int(self._tuning.read_s / token_s), most), most // 8, 1) if token_s else most

    def allot(
        self, wants: Wants, most: int, now: float, make_ready: MakeReady | None, *, owed: bool
    ) -> Allotment | None:
        """None if nothing can be done, and no answer is `owed`. `make_ready` is for models that park."""
        usual, each_s = self.reading(most, self._meter.token_s), self._each_s
        pairs = each_s.pairs / each_s.tokens
        whole, paused = _backlog(wants.unread, wants.new, wants.held, wants.urgency, pairs)
        self._has_paused = paused > (0 if self._has_paused else _PAUSED_READINGS * usual)
        self._is_long = whole > (0 if self._is_long else self._tuning.long_text)
        if not self.is_behind:
            self._last = None
        if self._has_paused:
            return self._recover(wants, usual, most, now, make_ready)
        if self._is_long and self._reads_next and (turn := self._read(wants, most, now, make_ready)):
            return turn
        few = max(self._tuning.least_reading * usual, TAIL) if self._is_long else math.inf
        if turn := self._write(wants, wants.unread <= few, usual, make_ready, owed=owed):
            return turn
        return self._read(wants, most, now, make_ready) if self._is_long else None

    def rest(self) -> None:
        """No mirror has any work."""
        self._has_paused = self._is_long = False

    def fit(self, nodes: I64, unread: I64, new: Flags, urgency: F64, usual: int) -> tuple[I64, I64]:
        """The reads and depths of a pass that writes. After a stall, drafts go by urgency for each token."""
        tuning, (queued, ready, total) = self._tuning, _totals(nodes, unread, new, usual)
        hurried = min(int(tuning.read_share * queued), _MOST_HURRIED * usual)
        allowance = min(queued, max(math.ceil(tuning.least_reading * usual), hurried))
        self._demands.append(ready + allowance)
        budget = max(int(tuning.catch_up * statistics.median(self._demands)), usual, allowance)
        if total - queued - ready > _PAUSED_READINGS * usual:  # Drafts must not starve the reading of copies.
            budget = max(budget, ready + usual)
        if queued == allowance and total <= budget:
            return unread, np.full(len(nodes), TREE)
        order = np.argsort(-urgency / (nodes + unread + tuning.session_tokens), kind="stable")
        read = np.diff(np.minimum(np.cumsum((prompts := unread * new)[order]), allowance), prepend=0)
        read += (unread - prompts)[order]
        used = read + nodes[order] * (read == unread[order])
        left, going = budget - (np.cumsum(used) - used), ~new[order]
        # New sessions never crowd out those under way. One that a twin began is under way with its prompt
        # unread, and could use up that reserve alone.
        for group in going, going & (unread[order] <= tuning.session_tokens):
            left[group] = np.maximum(left[group], usual - (np.cumsum(used[group]) - used[group]))
        reads, depths = np.empty_like(unread), np.empty_like(unread)
        reads[order], depths[order] = np.clip(left, 0, read), np.where(left > 0, TREE, ROOT)
        return reads, depths

    def record(self, effort: Effort, lasted_s: float, *, writes: bool) -> None:
        """A pass has ended. Call it before the meter hears of that."""
        is_late = self._is_long and writes and lasted_s > self._meter.lasts_s(effort) + _STALL_S
        self._is_catching_up = is_late and not self._is_catching_up
        self._reads_next = writes and not self._is_catching_up
        safe = max(int(effort.tokens * _SAFE_S / max(lasted_s, 1e-6)), _FIRST_TOKENS)
        too_long = lasted_s > _TOO_LONG_S and (self._has_paused or not writes) and not effort.restored
        self.most_tokens = safe if too_long else max(safe, self.most_tokens)

    def left_s(self, wants: Wants) -> F64:
        """For each row, the time of its reading."""
        each_s = self._each_s
        return np.asarray(wants.unread * (each_s.tokens + each_s.pairs * (wants.held + wants.unread / 2)))

    def waits_s(self, wants: Wants) -> F64:
        """For each row, about how long it will be until it is read, or 0 if that is unknown."""
        waits_s, order = np.zeros(len(wants.unread)), self._order(wants)
        waits_s[order] = np.cumsum(self.left_s(wants)[order]) * self._stretch * self._meter.is_sure
        return waits_s

    def _order(self, wants: Wants) -> I64:
        """The backlog. Sessions under way go first, and then those that have waited longest.

        Beside a long text the shortest go first, though a wait makes up for length.
        Of paused texts that are less than half read the longest goes first, since it will be the last to end
        and the coordinator can move the others.
        """
        rows = np.flatnonzero(wants.unread > TAIL)
        unread, new, held, urgency = (
            wants.unread[rows],
            wants.new[rows],
            wants.held[rows],
            wants.urgency[rows],
        )
        paused, keys = ~new & (urgency >= _PAUSED), -urgency
        if (held + unread >= self._tuning.long_text).any():
            keys = self.left_s(wants)[rows] / (urgency + _LONG_WAIT)
        lost = paused & (unread > held)
        return np.asarray(rows[np.lexsort((np.where(lost, -held - unread, keys), lost, ~paused, new))])

    def _write(
        self, wants: Wants, able: Flags, usual: int, make_ready: MakeReady | None, *, owed: bool
    ) -> Allotment | None:
        able = self._bring_back(wants, able, make_ready) if make_ready else able
        nodes, unread = wants.nodes * able, wants.unread * able
        if not (owed or nodes.any() or unread.any()):
            return None
        reads, depths = self.fit(nodes, unread, wants.new, wants.urgency, usual)
        return Allotment(reads, np.where(able, depths, NOTHING), ~able)

    def _recover(
        self, wants: Wants, usual: int, most: int, now: float, make_ready: MakeReady | None
    ) -> Allotment:
        able = wants.unread <= TAIL * ~wants.new
        able = self._bring_back(wants, able, make_ready) if make_ready else able
        reads, order = wants.unread * able, self._order(wants)
        tokens = min(_PAUSED_READINGS * usual, most, self.most_tokens)
        seconds = _PAUSED_READINGS * usual * self._each_s.tokens
        self._note(now, self._spend(wants, order[~wants.new[order]], seconds, tokens, make_ready, reads))
        prompts = np.flatnonzero(wants.new & (wants.unread > 0))
        prompts = prompts[np.argsort(wants.unread[prompts], kind="stable")]
        tokens, seconds = max(int(_BESIDE_PAUSED * tokens), 1), _BESIDE_PAUSED * seconds
        self._spend(wants, prompts, seconds, tokens, make_ready, reads)
        return Allotment(reads, np.where(able | (reads > 0), ROOT, NOTHING), np.zeros(len(reads), np.bool_))

    def _read(self, wants: Wants, most: int, now: float, make_ready: MakeReady | None) -> Allotment | None:
        """A pass that only reads, until a beat."""
        meter, reads, order = self._meter, np.zeros_like(wants.unread), self._order(wants)
        beat_s, fixed_s = self._tuning.turn_s * (1 + (len(order) >= _BURST)), meter.lasts_s(Effort())
        least_s = max(self._tuning.least_turn * beat_s, 2 * fixed_s, meter.writing_s / 2)
        least_s = max(least_s, TAIL * meter.token_s)
        seconds = least_s + -(now + self.offset_s + fixed_s + least_s) % beat_s
        tokens, spent_s = min(most, self.most_tokens), 0.0
        if wants.urgency[eldest := order[wants.urgency[order].argmax()]] >= _LONG_WAIT:
            share = _ELDEST_SHARE * seconds, int(_ELDEST_SHARE * tokens)
            spent_s = self._spend(wants, np.array([eldest]), *share, make_ready, reads)
        spent_s += self._spend(wants, order, seconds - spent_s, tokens - reads[eldest], make_ready, reads)
        if not reads.any():
            return None
        self._note(now, spent_s)
        return Allotment(reads, np.full(len(reads), NOTHING), np.ones(len(reads), np.bool_), writes=False)

    def _spend(
        self, wants: Wants, order: I64, seconds: float, tokens: int, make_ready: MakeReady | None, reads: I64
    ) -> float:
        """Add to `reads`, one text after another, within both bounds. Returns the seconds that this takes."""
        each_s, spent_s = self._each_s, 0.0
        for at in order.tolist():
            start, unread = int(wants.held[at] + reads[at]), int(wants.unread[at] - reads[at])
            first_s = 0 if reads[at] else start * (each_s.context + each_s.restored * wants.parked[at])
            if (left_s := seconds - spent_s - first_s) <= 0 and not spent_s:
                left_s %= self._tuning.turn_s  # Bringing it back takes a pass to a later beat.
            size = min(unread, tokens, max(self._fitting(start, left_s), not spent_s))
            if unread and not size:
                break
            if size and (make_ready is None or make_ready(at, int(reads[at]) + size)):
                spent_s += first_s + reading(start, start + size)._replace(context=0).lasts_s(each_s)
                reads[at], tokens = reads[at] + size, tokens - size
                if size < unread:
                    break
        return spent_s

    def _bring_back(self, wants: Wants, able: Flags, make_ready: MakeReady) -> Flags:
        """Those of the `able` that have room. The most urgent of the parked ones come back first."""
        needy = able & (wants.nodes + wants.unread > 0) & (wants.parked | (wants.unread > TAIL // 2))
        able, left_s, rows = able & ~needy & ~wants.parked, self._tuning.turn_s / 2, np.flatnonzero(needy)
        for at in rows[np.argsort(-wants.urgency[rows], kind="stable")].tolist():
            if left_s > 0 and make_ready(at, int(wants.unread[at])):
                left_s -= wants.parked[at] * wants.held[at] * self._meter.each_s.restored
                able[at] = True
        return able

    def _note(self, now: float, spent_s: float) -> None:
        if self._last and spent_s:
            self._stretch += _SMOOTHING * (min((now - self._last[0]) / self._last[1], 10) - self._stretch)
        self._last = (now, spent_s) if spent_s else self._last

    @property
    def _each_s(self) -> Effort:
        return self._meter.each_s._replace(tokens=max(self._meter.token_s, 1e-9))

    def _fitting(self, start: int, seconds: float) -> int:
        """The tokens that can be read in that time."""
        each_s, seconds = self._each_s, max(seconds, 0)
        first_s = each_s.tokens + start * each_s.pairs
        return round(2 * seconds / (first_s + math.sqrt(first_s**2 + 2 * each_s.pairs * seconds)))
