"""Long texts are read in passes of their own, which take turns with the passes that write.

The answers of a writing pass travel, and the next drafts are made, while the server reads. So each turn is a
whole round, however much there is to read. Each read ends on a beat that all firms share, so they answer
together, and no draft rests on the word of a few. It has no clock. journal/long-texts.md has the trials.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple

from enbanc.tuning import Tuning
from enbanc.worker.effort import Effort, reading
from enbanc.worker.meter import Meter
from enbanc.worker.mirror import Mirror
from enbanc.worker.parking import Parking

_LEAST_TOKENS = 128
_FIRST_TOKENS, _SAFE_S, _TOO_LONG_S = 16, 0.7, 1.0
"""A server answers only between passes, so a pass of 2 s would have its firm named as silent."""
_SMOOTHING = 0.15


class Unread(NamedTuple):
    mirror: Mirror
    slot: int
    read: int
    end: int
    left_s: float


class LongReads:
    def __init__(self, meter: Meter, tuning: Tuning) -> None:
        self._meter, self._tuning = meter, tuning
        self.queue: list[Unread] = []
        """In order, as of the last pass."""
        self.is_turn = True
        self.offset_s = 0.0
        """What the coordinators' clock is ahead of `now`."""
        self.most_tokens = _FIRST_TOKENS
        """In a pass. The meter cannot give it: of passes of one size, it takes the whole time for fixed."""
        self._stretch = 1.0
        """How long a second of reading has lately taken, with the passes in between."""
        self._last: tuple[float, float] | None = None
        """When the last of these passes began, and what it read in seconds, if it left any reading."""
        self._put_off_s: dict[tuple[Mirror, int], float] = {}
        """For the texts that last found no room, how much longer that may last."""

    @property
    def backlog_s(self) -> float:
        return sum(text.left_s for text in self.queue)

    def line_up(self, slots: Iterable[tuple[Mirror, int]], now: float) -> None:
        """Sessions under way go first. Then the shortest, though a long wait makes up for length."""
        ranked, tuning = [], self._tuning
        for mirror, slot in slots:
            row, clock = mirror.forest.slots[slot], mirror.clocks[slot]
            if math.isnan(clock["queued_at"]):
                clock["queued_at"] = clock["fitted_at"] = now
            read, end = int(row["read"]), int(row["size"] - 1)
            left_s = reading(read, end).lasts_s(self._each_s)
            waited_s = now - clock["queued_at"] + tuning.long_patience_s
            ranked.append(((row["opened"], left_s / waited_s), Unread(mirror, slot, read, end, left_s)))
        self.queue = [text for _, text in sorted(ranked, key=lambda each: each[0])]
        if not self.queue:
            self._last, self._put_off_s = None, {}

    def choose(self, parking: Parking, now: float) -> list[tuple[Unread, int]]:
        """What one pass reads, in tokens. Nothing if there is no room."""
        chosen, spent_s, tokens = list[tuple[Unread, int]](), 0.0, 0
        beat_s, fixed_s = self._tuning.turn_s, self._meter.lasts_s(Effort())
        least_s = max(self._tuning.least_turn * beat_s, 2 * fixed_s, self._meter.writing_s / 2)
        least_s = max(least_s, _LEAST_TOKENS * self._meter.token_s)
        most_s = least_s + -(now + self.offset_s + fixed_s + least_s) % beat_s
        self._put_off_s = {}
        for text in self.queue:
            most, clock = min(text.mirror.model.read_tokens, self.most_tokens), text.mirror.clocks[text.slot]
            first_s = Effort(0, text.read, 0, text.read * text.mirror.parked[text.slot]).lasts_s(self._each_s)
            left_s = most_s - spent_s - first_s
            fitting = self._fitting(text.read, left_s if chosen or left_s > 0 else left_s % beat_s)
            size = min(text.end - text.read, max(fitting, not chosen), most - tokens)
            overdue = bool(parking.overdue(text.mirror)[text.slot])
            urgent = overdue and parking.is_due(text.mirror, text.slot)
            later = 0 if overdue else text.end - text.read
            fitted_at = clock["fitted_at"] if overdue else now
            if size <= 0 or (chosen and chosen[-1][0].read + chosen[-1][1] < chosen[-1][0].end):
                clock["fitted_at"] = fitted_at
            elif parking.make_room(text.mirror, text.slot, size, urgent=urgent, later=later):
                chosen.append((text, size))
                spent_s += first_s + reading(text.read, text.read + size)._replace(context=0).lasts_s(
                    self._each_s
                )
                clock["fitted_at"], tokens = fitted_at, tokens + size
            else:
                self._put_off_s[text.mirror, text.slot] = parking.overdue_in_s(text.mirror, text.slot)
        if self._last and chosen:
            self._stretch += _SMOOTHING * (min((now - self._last[0]) / self._last[1], 10) - self._stretch)
        self._last = (now, spent_s) if chosen else self._last
        return chosen

    def record(self, effort: Effort, lasted_s: float) -> None:
        """One of these passes has ended."""
        safe = max(int(effort.tokens * _SAFE_S / max(lasted_s, 1e-6)), _FIRST_TOKENS)
        too_long = lasted_s > _TOO_LONG_S and not effort.restored
        self.most_tokens = safe if too_long else max(safe, self.most_tokens)

    def progress(self, mirror: Mirror) -> dict[int, tuple[int, float]]:
        """By handle, the tokens that are read and the seconds until all will be, or 0 if unknown."""
        found, wait_s = {}, 0.0
        for text in self.queue:
            wait_s += text.left_s * self._stretch * self._meter.is_sure
            if text.mirror is mirror:
                own_s = min(wait_s + self._put_off_s.get((mirror, text.slot), 0), 3600.0)
                found[int(mirror.forest.slots[text.slot]["handle"])] = text.read, own_s
        return found

    @property
    def _each_s(self) -> Effort:
        return self._meter.each_s._replace(tokens=max(self._meter.token_s, 1e-9))

    def _fitting(self, start: int, seconds: float) -> int:
        """The tokens that can be read in that time."""
        each_s = self._each_s
        first_s = each_s.tokens + start * each_s.pairs
        seconds = max(seconds, 0)
        return int(2 * seconds / (first_s + math.sqrt(first_s**2 + 2 * each_s.pairs * seconds)))
