"""The unsaved time of one roster's sessions: a row for each, and a column for each cause and each firm."""

from collections.abc import Collection
from typing import NamedTuple

import numpy as np

from enbanc.coordinator.engine import Engine
from enbanc.coordinator.placement.states import State
from enbanc.coordinator.timing.charging import CAUSES, PHASES, charge
from enbanc.decoding.arrays import F64, Flags
from enbanc.domain.timing import MOST_FIRMS, Cause, Timing
from enbanc.forest.arena import grown
from enbanc.forest.trees import NONE

_READING = int(Cause.READING)
_UNSEATED = {
    State.HELD_BACK: Cause.SHARE,
    State.AWAITING_STORE: Cause.STORE,
}


class Moment(NamedTuple):
    """What a sample finds outside the engine."""

    now: float
    late_s: float
    """For how long the coordinator itself kept the sample waiting."""
    rounds: Cause
    """What the time of a round is put to."""
    unsaved: Collection[str]
    """The sessions whose tokens wait for a write that is taking long."""
    blamed: dict[str, list[str]]
    """The firm for which each resting session rests."""


class Sheet:
    def __init__(self, engine: Engine, firms: list[str]) -> None:
        self.rows: dict[str, int] = {}
        """Of the sessions that are being timed."""
        self.phases: F64 = np.zeros(len(PHASES))
        """The seconds of each in the latest sample."""
        self._engine, self._firms = engine, firms
        self._spent: F64 = np.zeros((0, CAUSES + len(firms)))
        self._counted_at: F64 = np.zeros(0)
        self._free: list[int] = []

    def open(self, session: str, now: float, cause: Cause, waited_s: float) -> int:
        if not self._free:
            rows = len(self._spent)
            self._free = list(range(rows, 2 * rows + 8))
            self._spent, self._counted_at = (grown(x, 2 * rows + 8) for x in (self._spent, self._counted_at))
        row = self.rows[session] = self._free.pop()
        self._spent[row, cause], self._counted_at[row] = waited_s, now
        return row

    def close(self, session: str, now: float, cause: Cause) -> None:
        """Its row stays until it is released."""
        row = self.rows.pop(session)
        self._spent[row, cause] += now - self._counted_at[row]

    def release(self, row: int) -> None:
        self._free.append(row)

    def take(self, rows: list[int]) -> list[Timing]:
        """Empties those rows."""
        spent = np.rint(1000 * self._spent[rows]).astype(np.int64)
        self._spent[rows] = 0
        causes, waits = spent[:, :CAUSES], spent[:, CAUSES:]
        worst = np.argsort(-waits)[:, :MOST_FIRMS]
        longest = np.take_along_axis(waits, worst, 1)
        causes[:, Cause.OTHER_FIRMS] = waits.sum(1) - longest.sum(1)
        return [
            Timing(own, {firm: wait for firm, wait in zip(firms, theirs, strict=True) if wait})
            for own, firms, theirs in zip(causes.tolist(), worst.tolist(), longest.tolist(), strict=True)
        ]

    def sample(self, moment: Moment, mute: Flags) -> F64:
        """Put each session's time since the last sample to what it waits for now. Returns the sums."""
        surveyed, sums = np.array(self._survey(moment)).reshape(-1, 3), np.zeros(self._spent.shape[1])
        owed = self._engine.owed(surveyed[surveyed[:, 2] != NONE, 2])
        self.phases[:] = 0
        charge(
            self._spent,
            self._counted_at,
            surveyed,
            owed,
            mute,
            float(moment.now),
            float(moment.late_s),
            sums,
            self.phases,
        )
        return sums

    def _survey(self, moment: Moment) -> list[int]:
        """For each session: its row, its column unless a firm holds it up, and its slot if one may."""
        entries, unsaved, blamed = self._engine.states.entries, moment.unsaved, moment.blamed
        writing, found = int(moment.rounds), list[int]()
        roomless = self._engine.lacking_room()
        for session, row in self.rows.items():
            if (entry := entries.get(session)) is None or session in unsaved:
                found += row, Cause.STORE, NONE
            elif session in blamed:
                found += row, CAUSES + self._firms.index(blamed[session][0]), NONE
            elif session in roomless:
                found += row, Cause.ROOM, NONE
            elif entry.slot is None:
                found += row, _UNSEATED.get(entry.state, Cause.QUEUE), NONE
            else:
                found += (
                    row,
                    writing if len(entry.tokens) > len(entry.arrival.prefix) else _READING,
                    entry.slot,
                )
        return found
